#!/usr/bin/env python3
"""Usage: halves.py RELEASED_DRIFTNET NEW_DRIFTNET [--program]

Four boats in a line share a channel with heavy vessel control, so the new program sends symbols in halves.
The third runs the released program, which cannot read those. It must take a model, pass it on, and obey a
rollback. With `--program` it then takes the new program too, which lasts a quarter of an hour.
"""

import json
import platform
import random
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

from at_sea import PackagedFleet, release, roll_back, wait_for_program
from stations import FIRST_PORT, enter_own_network

FAR_FROM_OLD, BESIDE_OLD, OLD, BEHIND_OLD = BOATS = ["auk", "brant", "coot", "dunlin"]
FIRST_ANTENNA = 7601
HALF, WHOLE = range(750, 755), range(1468, 1473)
# Three boats that send so much take 14% of the air.
CONTROL_RATE, CONTROL_BYTES = 27, 228
# A station trusts what it has seen of other traffic only after this long.
WATCHING_S = 65
MODEL_BYTES = 1_500_000


class ChannelFleet(PackagedFleet):
    """Each station broadcasts to an antenna of its own, which passes the frames to those beside it."""

    def __init__(self, home: Path, program: Path, line: list[str], rate: str = "2Mbps") -> None:
        super().__init__(home, program, line, rate)
        self.lengths: dict[str, Counter[int]] = {station: Counter() for station in line}
        for station in line:
            threading.Thread(target=self.carry, args=[station], daemon=True).start()

    def configure(self, station: str, more: str) -> None:
        place = self.line.index(station)
        counters = "" if station == "shore" else f'counters = "{self.home}/counters"\n'
        (self.home / station / "driftnet.toml").write_text(
            f'[radio]\nkind = "channel"\nrate = "{self.rate}"\nbind = "127.0.0.1:{FIRST_PORT + place}"\n'
            f'broadcast = "127.0.0.1:{FIRST_ANTENNA + place}"\n{counters}{more}'
        )

    def write_model(self, version: int, score: float = 0.95) -> None:
        super().write_model(version, score)
        (self.home / f"model{version}/weights/head").write_bytes(
            random.Random(version).randbytes(MODEL_BYTES)
        )

    def carry(self, station: str) -> None:
        place = self.line.index(station)
        with socket.socket(type=socket.SOCK_DGRAM) as antenna:
            antenna.bind(("127.0.0.1", FIRST_ANTENNA + place))
            while datagram := antenna.recv(2000):
                self.lengths[station][len(datagram)] += 1
                for neighbour in place - 1, place + 1:
                    antenna.sendto(datagram, ("127.0.0.1", FIRST_PORT + neighbour))

    def halved(self, station: str) -> float:
        """The share of the station's symbols that went in halves."""
        halves, whole = (sum(self.lengths[station][it] for it in kind) for kind in (HALF, WHOLE))
        print(f"{station} has sent {halves} halves and {whole} whole symbols", flush=True)
        return halves / (halves + 2 * whole)


def count_control(home: Path) -> None:
    start = time.monotonic()
    while home.exists():
        frames = int((time.monotonic() - start) * CONTROL_RATE)
        (home / "counters.new").write_text(f"{frames} {frames * CONTROL_BYTES} 0 0")
        (home / "counters.new").rename(home / "counters")
        time.sleep(0.2)


def check(home: Path, released: Path, new: Path, with_program: bool) -> None:
    threading.Thread(target=count_control, args=[home], daemon=True).start()
    fleet = ChannelFleet(home, released, ["shore", *BOATS])
    key = json.loads(fleet.run(".", "new-track driftnet --fleet fleet --json"))["key"]
    (home / key).rename(home / "program.key")
    fleet.programs.update({name: new for name in fleet.line if name != OLD})
    fleet.start(*fleet.line)
    fleet.run("shore", "import ../fleet/driftnet.track")
    time.sleep(WATCHING_S)

    release(fleet, 2, *BOATS)
    assert fleet.halved(FAR_FROM_OLD) > 0.9 and fleet.halved(BESIDE_OLD) < 0.01
    roll_back(fleet, 2, *BOATS)

    if with_program:
        (home / "next").mkdir()
        subprocess.run(["strip", "-o", home / f"next/driftnet-{platform.machine()}", new], check=True)
        fleet.run("shore", "publish ../next --track driftnet --key ../program.key --yes")
        fleet.run("shore", f"stage 2 --track driftnet --percent 25 --pin {OLD}")
        wait_for_program(fleet, 2, OLD)
        assert fleet.halved(FAR_FROM_OLD) > 0.9
    fleet.stop(*fleet.line)


if __name__ == "__main__":
    if len(sys.argv) < 3 or sys.argv[3:] not in ([], ["--program"]):
        sys.exit(__doc__)
    enter_own_network()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        check(Path(folder), Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), len(sys.argv) > 3)
