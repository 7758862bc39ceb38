#!/usr/bin/env python3
"""Usage: commands.py TOO_OLD_DRIFTNET RELEASED_DRIFTNET NEW_DRIFTNET

The new shore and commands work with those of the last release. With an older one, each refuses and says
what to install. A boat answers the commands of any release.
"""

import sys
import tempfile
from pathlib import Path

from stations import Fleet, enter_own_network, wait_until


def check(home: Path, old: Path, shore: Path, command: Path, is_refused: bool) -> None:
    # No earlier release can read a fleet that the new program has made.
    fleet = Fleet(home, old, ["shore", "auk"])
    fleet.programs.update(shore=shore, auk=shore)
    fleet.start(*fleet.line)
    fleet.publish(2)
    wait_until(
        "it is staged", lambda: fleet.attempt("shore", "stage 2 --percent 50 --soak 1h").returncode == 0
    )

    fleet.programs.update(shore=command, auk=command)
    fleet.run("auk", "status")
    for line in ["status", "stage 2 --percent 100", "rollout 2 --stages 100"]:
        done = fleet.attempt("shore", line)
        outcome = (done.returncode, "too old" in done.stderr and "install" in done.stderr)
        assert outcome == (int(is_refused), is_refused), f"`{line}` by {command} at {shore}: {done}"
    if not is_refused:
        fleet.run("shore", "hold 1h auk --wait --timeout 3m")
        fleet.run("shore", "status --audit")

    fleet.programs["shore"] = shore
    trial = fleet.status("shore")["fleet"]["trial"]
    assert (trial["percent"], trial["watch"]["soak_s"]) == (50 if is_refused else 100, 3600), trial
    fleet.stop(*fleet.line)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    enter_own_network()
    too_old, released, new = (Path(program).resolve() for program in sys.argv[1:])
    for old in too_old, released:
        for pair in (new, old), (old, new):
            with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
                check(Path(folder), old, *pair, is_refused=old == too_old)
    print("Shores and commands meet the last release, and refuse an older one.")
