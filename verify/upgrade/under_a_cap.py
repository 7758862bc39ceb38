#!/usr/bin/env python3
"""Usage: under_a_cap.py RELEASED_DRIFTNET NEW_DRIFTNET

Boats on the released program share a capped channel with vessel control. They cannot read a schedule with
short rests, and must take the new program by radio all the same.
"""

import json
import platform
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

from at_sea import assert_none_stopped, release, roll_back, upgrade, wait_for_program
from halves import ChannelFleet, count_control
from stations import Fleet, enter_own_network, wait_until

BOATS = ["auk", "brant"]
CAP = 0.5


class CappedFleet(ChannelFleet):
    def configure(self, station: str, more: str) -> None:
        super().configure(station, f"share = {CAP}\n{more}")


def foretold_share(fleet: Fleet) -> float | None:
    """A forecast counts spells between long rests as a lower cap, and short rests as a slower radio."""
    radio = fleet.status("shore")["fleet"].get("radios_as_one")
    return None if radio is None else float(radio["share"])


def check(home: Path, released: Path, new: Path) -> None:
    threading.Thread(target=count_control, args=[home], daemon=True).start()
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
