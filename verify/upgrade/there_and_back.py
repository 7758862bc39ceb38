#!/usr/bin/env python3
"""Usage: there_and_back.py RELEASED_DRIFTNET NEW_DRIFTNET

One boat's folders are used by the new program and the released one in turn, as when a boat falls back to
its package. Each must go on from the other's last load, hold and rollback, and no change of program may
stop the detector.
"""

import json
import sys
import tempfile
from pathlib import Path

from at_sea import release, roll_back, upgrade
from stations import DETECTOR, Fleet, enter_own_network, wait_until

HELD = "auk"
# This boat is never held, and shows that a release has come.
FREE = "brant"


def is_held(fleet: Fleet) -> bool:
    return bool(fleet.status(HELD)["held_for_s"] > 0)


def change_program(fleet: Fleet, program: Path) -> None:
    """Shore is off meanwhile, so it cannot repeat an order. `recover` and `guard` must agree too."""
    had, was_held = int(fleet.loaded(HELD)), is_held(fleet)
    fleet.stop("shore")
    upgrade(fleet, program, HELD)
    fleet.stop(HELD)
    for command in "guard", "recover":
        assert json.loads(fleet.run(HELD, f"{command} --json"))["current"] == had, command
    fleet.start(HELD)
    wait_until("it has its model again", lambda: fleet.status(HELD)["running"] == had)
    assert is_held(fleet) == was_held, "the change of program began or ended a hold"
    fleet.start("shore")


def take_a_turn(fleet: Fleet, good: int) -> None:
    """Ends the last hold, loads a version, leaves the next at its rollback, and is held back from a third."""
    fleet.run("shore", f"hold 0s {HELD} --wait --timeout 3m")
    for version in good, good + 1:
        release(fleet, version, HELD, FREE)
    roll_back(fleet, good + 1, HELD, FREE)
    fleet.run("shore", f"hold 6h {HELD} --wait --timeout 3m")
    release(fleet, good + 2, FREE)
    wait_until(
        "the held boat has built it", lambda: any((fleet.home / HELD).glob(f"data/versions/{good + 2}-*"))
    )
    assert fleet.loaded(HELD) == str(good)


def check(home: Path, released: Path, new: Path) -> None:
    fleet = Fleet(home, released, [FREE, "shore", HELD], rate="50Mbps")
    fleet.programs.update({"shore": new, HELD: new})
    for boat in HELD, FREE:
        # With no `health`, a boat measures no baseline before it switches.
        fleet.configure(boat, DETECTOR.split("health")[0])
    fleet.start(*fleet.line)
    for good, next_program in (2, released), (5, new):
        take_a_turn(fleet, good)
        change_program(fleet, next_program)
        assert fleet.loaded(HELD) == str(good)
        print(f"{next_program} goes on from version {good} and its hold", flush=True)
    fleet.run("shore", f"hold 0s {HELD} --wait --timeout 3m")
    fleet.wait_loaded(7, HELD)
    fleet.run("shore", "rollback 7")
    fleet.wait_loaded(5, HELD)
    assert not (home / HELD / "stopped").exists(), "the detector was stopped"


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    enter_own_network()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        check(Path(folder), Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
