#!/usr/bin/env python3
"""Usage: further_radios.py RELEASED_DRIFTNET NEW_DRIFTNET

Two boats whose package knows only one radio take the new program, and then a second radio: one boat by a
config release, and the other in its own file. The program is then rolled back. Neither may be stranded.
"""

import json
import platform
import subprocess
import sys
import tempfile
from pathlib import Path

from at_sea import PackagedFleet, release, roll_back, wait_for_program
from stations import DETECTOR, Fleet, enter_own_network, wait_until

BY_RELEASE, BY_HAND = BOATS = ["auk", "brant"]
PORTS = {BY_RELEASE: 7601, "shore": 7602, BY_HAND: 7603}


def second_radio(station: str) -> str:
    beside = [f"127.0.0.1:{port}" for port in PORTS.values() if abs(port - PORTS[station]) == 1]
    return (
        f'[radios.2]\nkind = "links"\nrate = "50Mbps"\nbind = "127.0.0.1:{PORTS[station]}"\n'
        f"neighbours = {json.dumps(beside)}\n"
    )


def add_track(fleet: Fleet, track: str) -> None:
    key = json.loads(fleet.run(".", f"new-track {track} --fleet fleet --json"))["key"]
    (fleet.home / key).rename(fleet.home / f"{track}.key")
    fleet.run("shore", f"import ../fleet/{track}.track")


def runs(fleet: Fleet, boat: str, track: str, version: int) -> bool:
    asked = fleet.attempt(boat, f"status --json --track {track}")
    return asked.returncode == 0 and json.loads(asked.stdout)["running"] == version


def fit_second_radios(fleet: Fleet) -> None:
    (fleet.home / "second.toml").write_text(second_radio(BY_RELEASE))
    fleet.run("shore", "publish ../second.toml --track driftnet-config --key ../driftnet-config.key --yes")
    fleet.run("shore", f"stage 2 --track driftnet-config --percent 50 --pin {BY_RELEASE}")
    fleet.configure(BY_HAND, DETECTOR + second_radio(BY_HAND))
    # The second start has only the copy of the config that the new program kept.
    for _ in range(2):
        fleet.stop(BY_HAND)
        fleet.start(BY_HAND)
        wait_for_program(fleet, 2, BY_HAND)
    wait_until("the config has passed its trial", lambda: runs(fleet, BY_RELEASE, "driftnet-config", 2))
    wait_until("shore hears both on radio 2", lambda: fleet.status("shore")["radios"][1]["neighbours"] == 2)


def check(home: Path, released: Path, new: Path) -> None:
    fleet = PackagedFleet(home, released, list(PORTS), rate="50Mbps")
    fleet.programs["shore"] = new
    fleet.configure("shore", second_radio("shore"))
    fleet.start(*fleet.line)
    for track in "driftnet", "driftnet-config":
        add_track(fleet, track)
    release(fleet, 2, *BOATS)

    (home / "next").mkdir()
    subprocess.run(["strip", "-o", home / f"next/driftnet-{platform.machine()}", new], check=True)
    fleet.run("shore", "publish ../next --track driftnet --key ../driftnet.key --yes")
    fleet.run("shore", "stage 2 --track driftnet --percent 100")
    wait_for_program(fleet, 2, *BOATS)
    fit_second_radios(fleet)

    fleet.run("shore", "rollback 2 --track driftnet")
    wait_for_program(fleet, 1, *BOATS)
    fleet.stop(*BOATS)
    fleet.start(*BOATS)
    assert [fleet.loaded(boat) for boat in BOATS] == ["2", "2"]
    release(fleet, 3, *BOATS)
    roll_back(fleet, 3, *BOATS)
    fleet.stop(*fleet.line)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    enter_own_network()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        check(Path(folder), Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
