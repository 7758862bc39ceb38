#!/usr/bin/env python3
"""Usage: under_a_cap.py RELEASED_DRIFTNET NEW_DRIFTNET

Boats on the released program share a capped channel with vessel control. They cannot read a schedule with
short rests, and must take the new program by radio all the same.
"""

import json
import platform
import random
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from at_sea import PackagedFleet, assert_none_stopped, roll_back, upgrade, wait_for_program
from stations import FIRST_PORT, Fleet, enter_own_network, wait_until

BOATS = ["auk", "brant"]
CAP = 0.5
MODEL_BYTES = 4_000_000
MODEL_LIMIT_S = 600


class CappedFleet(PackagedFleet):
    def configure(self, station: str, more: str) -> None:
        port = FIRST_PORT + self.line.index(station)
        counters = "" if station == "shore" else 'counters = "../counters"\n'
        (self.home / station / "driftnet.toml").write_text(
            f'[radio]\nkind = "channel"\nrate = "{self.rate}"\nshare = {CAP}\nbind = "127.0.0.1:{port}"\n'
            f'neighbours = ["127.0.0.1:{port - 1}", "127.0.0.1:{port + 1}"]\n{counters}{more}'
        )

    def write_model(self, version: int, score: float = 0.95) -> None:
        super().write_model(version, score)
        head = self.home / f"model{version}/weights/head"
        head.write_bytes(random.Random(version).randbytes(MODEL_BYTES))


def count_heartbeats(home: Path) -> None:
    """Each boat's host seems to send ten messages a second, which go one hop."""
    start = time.monotonic()
    while True:
        frames = int(10 * (time.monotonic() - start))
        (home / "counters.new").write_text(f"{frames} {frames * 200} 0 0")
        (home / "counters.new").replace(home / "counters")
        time.sleep(0.2)


def foretold_share(fleet: Fleet) -> float | None:
    """A forecast counts spells between long rests as a lower cap, and short rests as a slower radio."""
    radio = fleet.status("shore")["fleet"].get("radios_as_one")
    return None if radio is None else float(radio["share"])


def release(fleet: Fleet, version: int, *boats: str) -> None:
    fleet.publish(version)
    stage = f"stage {version} --percent 100"
    wait_until("shore stages it", lambda: fleet.attempt("shore", stage).returncode == 0)
    took = fleet.wait_loaded(version, *boats, limit_s=MODEL_LIMIT_S)
    print(f"{', '.join(boats)} took version {version} in {took:.0f} s", flush=True)


def check(home: Path, released: Path, new: Path) -> None:
    threading.Thread(target=count_heartbeats, args=[home], daemon=True).start()
    fleet = CappedFleet(home, released, ["shore", *BOATS], rate="11Mbps")
    key = json.loads(fleet.run(".", "new-track driftnet --fleet fleet --json"))["key"]
    (home / key).rename(home / "program.key")
    fleet.start(*fleet.line)
    fleet.run("shore", "import ../fleet/driftnet.track")
    upgrade(fleet, new, "shore")
    wait_until("shore yields", lambda: foretold_share(fleet) == CAP / 2)

    (home / "next").mkdir()
    subprocess.run(["strip", "-o", home / f"next/driftnet-{platform.machine()}", new], check=True)
    fleet.run("shore", "publish ../next --track driftnet --key ../program.key --yes")
    fleet.run("shore", "stage 2 --track driftnet --percent 50 --pin auk")
    wait_for_program(fleet, 2, "auk")
    release(fleet, 2, *BOATS)
    assert foretold_share(fleet) == CAP / 2, "shore would shorten the rests beside an old boat"
    roll_back(fleet, 2, *BOATS)

    fleet.run("shore", "stage 2 --track driftnet --percent 100")
    wait_for_program(fleet, 2, *BOATS)
    wait_until("shore would shorten the rests", lambda: foretold_share(fleet) == CAP)
    release(fleet, 3, *BOATS)

    # Shore learns that the boats have fallen back only after it has begun the next schedule.
    fleet.run("shore", "rollback 2 --track driftnet")
    release(fleet, 4, *BOATS)
    wait_for_program(fleet, 1, *BOATS)
    assert_none_stopped(fleet)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    enter_own_network()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        check(Path(folder), Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
