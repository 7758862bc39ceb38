#!/usr/bin/env python3
"""Usage: check.py OLD_DRIFTNET NEW_DRIFTNET [mixed-fleet] [old-manual]

mixed-fleet  upgrades part of a running fleet, and checks that boats left on 0.1.0 hear every rollback.
old-manual   types the tutorial and the runbook of 0.1.0 into the new program.

With neither name, both run side by side. The old manual comes from this repository's history.
"""

import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

from stations import Fleet, enter_own_network, wait_until

OLD_COMMIT = "67f477dd"
REPOSITORY = Path(__file__).resolve().parents[2]
REVERT_LIMIT_S = 30

# The steps of the old manual that the changelog says have changed: the page, the old text, and the new.
CHANGED_STEPS: list[tuple[str, str, str]] = [
    # Shore's doctor now fails unless alerts have a route.
    (
        "tutorial.md",
        "port=$((port + 1))\ndone\n",
        "port=$((port + 1))\ndone\nprintf '[notify]\\ncommand = \"true\"\\n' >> shore/driftnet.toml\n",
    ),
    # A restored or replaced shore now waits until most boats have reported.
    *(
        ("drill", f'runbook.md "{heading}"\n', f'runbook.md "{heading}"\neventually is_current\n')
        for heading in ["From a backup", "Making another"]
    ),
    (
        "drill",
        "\nrestored_shore() {",
        "\nis_current() { on shore status --json | grep 'may_be_old.:false' >/dev/null; }\n"
        "restored_shore() {",
    ),
]

# `auk` hears the new shore itself, and `cormorant` only through `brant`.
# `dunlin` is upgraded, and hears only the old `cormorant`.
LINE = ["auk", "shore", "brant", "cormorant", "dunlin"]
BOATS = [station for station in LINE if station != "shore"]
LEFT_OLD = ["auk", "cormorant"]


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


def mixed_fleet(old: Path, new: Path, home: Path) -> None:
    fleet = Fleet(home, old, LINE)
    fleet.start(*LINE)
    for version in [2, 3, 4]:
        release(fleet, version, *BOATS)

    fleet.run("shore", "backup ../backup")
    fleet.programs["."] = new
    upgrade(fleet, new, "shore", "brant", "dunlin")

    # This puts the new program's stages and reports on the air, around the old boats.
    fleet.publish(5)
    fleet.run(
        "shore", "rollout 5 --stages 25,100 --gate --soak 1h --pin brant --exclude auk,cormorant,dunlin"
    )
    fleet.wait_loaded(5, "brant")
    roll_back(fleet, 4, *LEFT_OLD, "dunlin")
    lacking = fleet.status("shore")["records"] - fleet.status("auk")["records"]
    print(f"The old auk lacks {lacking} of shore's records", flush=True)

    fleet.stop(*LEFT_OLD)
    fleet.run("shore", "rollback 3")
    wait_until("brant has heard", lambda: is_rolled_back(fleet, "brant", 3))
    fleet.start(*LEFT_OLD)
    took = fleet.wait_loaded(2, *LEFT_OLD, "dunlin", limit_s=REVERT_LIMIT_S)
    print(f"Boats that were off left version 3 within {took:.1f} s of their start", flush=True)

    upgrade(fleet, new, *LEFT_OLD)
    release(fleet, 6, *BOATS)
    fleet.stop(*LINE)
    print("Boats on the old program hear rollbacks, and catch up once they are upgraded.")


def is_rolled_back(fleet: Fleet, station: str, version: int) -> bool:
    return any(it["version"] == version and it["rolled_back"] for it in fleet.status(station)["releases"])


def old_manual(new: Path, home: Path) -> None:
    for name in ["drill", "tutorial.md", "runbook.md"]:
        show = ["git", "-C", str(REPOSITORY), "show", f"{OLD_COMMIT}:docs/{name}"]
        (home / name).write_bytes(subprocess.check_output(show))
    for name, before, after in CHANGED_STEPS:
        text = (home / name).read_text()
        assert before in text, f"{name} has no step {before!r}"
        (home / name).write_text(text.replace(before, after))
    (home / "drill").chmod(0o755)
    sys.exit(subprocess.call([home / "drill", new]))


def main() -> None:
    if len(sys.argv) < 3 or not set(sys.argv[3:]) <= {"mixed-fleet", "old-manual"}:
        sys.exit(__doc__)
    old, new = (Path(program).resolve() for program in sys.argv[1:3])
    parts = sys.argv[3:] or ["mixed-fleet", "old-manual"]
    if len(parts) > 1:
        runs = [subprocess.Popen([sys.executable, __file__, old, new, part]) for part in parts]
        sys.exit(any([run.wait() for run in runs]))
    if parts == ["mixed-fleet"]:
        enter_own_network()
    with tempfile.TemporaryDirectory() as home:
        try:
            if parts == ["mixed-fleet"]:
                mixed_fleet(old, new, Path(home))
            else:
                old_manual(new, Path(home))
        except (SystemExit, AssertionError):
            for log in sorted(Path(home).glob("*.log")):
                print(
                    f"--- {log.stem}", *(line[:200] for line in log.read_text().splitlines()[-15:]), sep="\n"
                )
            raise


if __name__ == "__main__":
    main()
