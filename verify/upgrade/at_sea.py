#!/usr/bin/env python3
"""Usage: at_sea.py RELEASED_DRIFTNET NEW_DRIFTNET

A fleet on an earlier release takes the new program by radio, under that release's launcher, and then goes
back. No detector may be stopped on the way, and models and rollbacks must cross every mix of the two
programs.
"""

import json
import platform
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

from stations import Fleet, enter_own_network, wait_until

BOATS = ["auk", "brant", "cormorant"]
# The limit only ends a run that hangs.
UPGRADE_LIMIT_S = 1200
REVERT_LIMIT_S = 30


class PackagedFleet(Fleet):
    """Each boat starts as the package's unit starts it, by the launcher that lies beside its program."""

    def command(self, station: str) -> list[str]:
        daemon = super().command(station)
        return daemon if station == "shore" else [f"{self.programs[station]}-launcher", *daemon]


def is_rid_of_rollbacks(fleet: Fleet, station: str) -> bool:
    """A daemon that starts beside a rolled-back model rightly runs `stop`, as after a crash in a revert."""
    rolled_back = [it["version"] for it in fleet.status(station)["releases"] if it["rolled_back"]]
    versions = fleet.home / station / "data/versions"
    return station == "shore" or not any(any(versions.glob(f"{version}-*")) for version in rolled_back)


def upgrade(fleet: Fleet, new: Path, *stations: str) -> None:
    """Each boat must give its detector the version that it had, without ever stopping it."""
    for station in stations:
        wait_until(f"{station} has finished any revert", partial(is_rid_of_rollbacks, fleet, station))
        had, stopped = fleet.loaded(station), fleet.home / station / "stopped"
        fleet.stop(station)
        for file in [stopped, fleet.home / station / "loaded"]:
            file.unlink(missing_ok=True)
        fleet.programs[station] = new
        fleet.start(station)
        if station != "shore":
            fleet.wait_loaded(int(had), station)
        assert not stopped.exists(), f"the upgrade of {station} stopped its detector"


def release(fleet: Fleet, version: int, *boats: str) -> None:
    fleet.publish(version)
    wait_until(
        "shore stages it", lambda: fleet.attempt("shore", f"stage {version} --percent 100").returncode == 0
    )
    fleet.wait_loaded(version, *boats)


def roll_back(fleet: Fleet, version: int, *boats: str) -> None:
    """The boats must be running that version."""
    assert all(fleet.loaded(boat) == str(version) for boat in boats)
    fleet.run("shore", f"rollback {version}")
    took = fleet.wait_loaded(version - 1, *boats, limit_s=REVERT_LIMIT_S)
    print(f"{', '.join(boats)} left version {version} within {took:.1f} s", flush=True)


def wait_for_program(fleet: Fleet, version: int, *boats: str) -> None:
    def runs_it(boat: str) -> bool:
        asked = fleet.attempt(boat, "status --json --track driftnet")
        return asked.returncode == 0 and json.loads(asked.stdout)["running"] == version

    took = wait_until(f"{boats} run program {version}", lambda: all(map(runs_it, boats)), UPGRADE_LIMIT_S)
    print(f"{', '.join(boats)} took program {version} in {took:.0f} s", flush=True)


def wait_for_reverts(fleet: Fleet) -> None:
    wait_until("the reverts are over", lambda: all(is_rid_of_rollbacks(fleet, boat) for boat in BOATS))


def try_models(fleet: Fleet, good: int) -> None:
    """Releases two models, and rolls the second back."""
    for version in good, good + 1:
        release(fleet, version, *BOATS)
    roll_back(fleet, good + 1, *BOATS)
    wait_for_reverts(fleet)


def upgrade_shore_under_a_hold(fleet: Fleet, new: Path) -> None:
    """The old shore's hold must stand, and the old boats must obey the new shore's holds."""
    fleet.run("shore", "hold 6h auk --wait --timeout 3m")
    upgrade(fleet, new, "shore")
    fleet.run("shore", "hold 6h cormorant --wait --timeout 3m")
    wait_until(
        "auk confirms its hold", lambda: fleet.status("shore")["fleet"]["boats"][0]["hold"]["confirmed"]
    )
    assert all(fleet.status(boat)["held_for_s"] > 5 * 3600 for boat in ["auk", "cormorant"])
    fleet.run("shore", "hold 0s --all --wait --timeout 3m")


def roll_back_around_a_canary(fleet: Fleet) -> None:
    """Every boat has run versions 2, 4 and 5 under the released program, and only brant has the new one."""
    old = ["auk", "cormorant"]
    # This puts the new program's stages and reports on the air, around the old boats.
    fleet.publish(6)
    fleet.run("shore", f"rollout 6 --stages 25,100 --gate --soak 1h --pin brant --exclude {','.join(old)}")
    fleet.wait_loaded(6, "brant")
    roll_back(fleet, 5, *old)

    wait_for_reverts(fleet)
    fleet.stop(*old)
    fleet.run("shore", "rollback 4")
    fleet.start(*old)
    took = fleet.wait_loaded(2, *old, limit_s=REVERT_LIMIT_S)
    print(f"Boats that were off left version 4 within {took:.1f} s of their start", flush=True)

    # The new program returns to a version that the released one built.
    fleet.run("shore", "rollback 6")
    fleet.wait_loaded(2, "brant", limit_s=REVERT_LIMIT_S)


def assert_none_stopped(fleet: Fleet) -> None:
    stopped = [boat for boat in BOATS if (fleet.home / boat / "stopped").exists()]
    assert not stopped, f"these boats stopped their detectors: {stopped}"


def check(home: Path, released: Path, new: Path) -> None:
    fleet = PackagedFleet(home, released, ["shore", *BOATS], rate="50Mbps")
    key = json.loads(fleet.run(".", "new-track driftnet --fleet fleet --json"))["key"]
    (home / key).rename(home / "program.key")
    fleet.start(*fleet.line)
    fleet.run("shore", "import ../fleet/driftnet.track")
    try_models(fleet, 2)
    for version in 4, 5:
        release(fleet, version, *BOATS)

    fleet.run("shore", "backup ../backup")
    upgrade_shore_under_a_hold(fleet, new)
    (home / "next").mkdir()
    subprocess.run(["strip", "-o", home / f"next/driftnet-{platform.machine()}", new], check=True)
    fleet.run("shore", "publish ../next --track driftnet --key ../program.key --yes")
    fleet.run("shore", "stage 2 --track driftnet --percent 30 --pin brant")
    wait_for_program(fleet, 2, "brant")
    roll_back_around_a_canary(fleet)
    try_models(fleet, 7)

    fleet.run("shore", "stage 2 --track driftnet --percent 100")
    wait_for_program(fleet, 2, *BOATS)
    try_models(fleet, 9)

    fleet.run("shore", "rollback 2 --track driftnet")
    wait_for_program(fleet, 1, *BOATS)
    assert [fleet.loaded(boat) for boat in BOATS] == ["9"] * len(BOATS)
    try_models(fleet, 11)
    assert_none_stopped(fleet)

    # In port, each boat gets the new package.
    upgrade(fleet, new, *BOATS)
    release(fleet, 13, *BOATS)
    fleet.stop(*fleet.line)
    assert_none_stopped(fleet)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    enter_own_network()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        check(Path(folder), Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
