#!/usr/bin/env python3
"""Usage: safe_moment.py RELEASED_DRIFTNET NEW_DRIFTNET

A boat with a `may_switch` command lies behind a relay that runs the released program,
which knows no such command.
"""

import sys
import tempfile
from pathlib import Path

from at_sea import PackagedFleet, release, roll_back
from further_radios import add_track, runs
from stations import DETECTOR, Fleet, enter_own_network, wait_until

RELAY, ASKING = BOATS = ["auk", "brant"]


def put_off(fleet: Fleet, version: int, shown: str) -> None:
    release(fleet, version, RELAY)
    wait_until(f"shore says {shown!r}", lambda: f"{shown} {version}" in fleet.run("shore", "status"))
    assert fleet.loaded(ASKING) == str(version - 1)


def as_released(fleet: Fleet, released: Path, line: str) -> str:
    """Gives the running shore a command of the released program."""
    own, fleet.programs["shore"] = fleet.programs["shore"], released
    printed = fleet.run("shore", line)
    fleet.programs["shore"] = own
    return printed


def check(home: Path, released: Path, new: Path) -> None:
    fleet = PackagedFleet(home, released, ["shore", *BOATS], rate="50Mbps")
    fleet.programs[ASKING] = new
    fleet.configure(ASKING, DETECTOR + 'may_switch = "exit 3"\nmay_switch_limit = "30s"\n')
    fleet.start(*fleet.line)
    fleet.wait_loaded(1, *BOATS)
    put_off(fleet, 2, "holding off")

    fleet.stop("shore")
    fleet.programs["shore"] = new
    fleet.start("shore")
    wait_until("shore signs the waiver", lambda: fleet.attempt("shore", f"waive 2 {ASKING}").returncode == 0)
    fleet.wait_loaded(2, ASKING)
    put_off(fleet, 3, "waiting for a safe moment to switch to")
    assert "holding off 3" in as_released(fleet, released, "status")
    assert "told to try again" in as_released(fleet, released, "status --audit")

    # The command is broken, and the config that mends it does not wait for it.
    add_track(fleet, "driftnet-config")
    (home / "mend.toml").write_text('[detector]\nmay_switch = "true"\n')
    fleet.run("shore", "publish ../mend.toml --track driftnet-config --key ../driftnet-config.key --yes")
    fleet.run("shore", f"stage 2 --track driftnet-config --percent 50 --pin {ASKING}")
    wait_until("the config has passed its trial", lambda: runs(fleet, ASKING, "driftnet-config", 2))
    fleet.wait_loaded(3, ASKING)

    # The released program refuses both the boat's own file and that config.
    fleet.stop(ASKING)
    fleet.programs[ASKING] = released
    fleet.start(ASKING)
    release(fleet, 4, *BOATS)
    roll_back(fleet, 4, *BOATS)
    fleet.stop(*fleet.line)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    enter_own_network()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        check(Path(folder), Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
