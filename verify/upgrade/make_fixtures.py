#!/usr/bin/env python3
"""Usage: make_fixtures.py DRIFTNET

Puts a small fleet through real use with that program, and packs all that it stored as
fixtures/VERSION.tar.gz. README.md lists what the archive holds. Run this once for each release of the
program, and never change its result.
"""

import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from stations import Fleet, enter_own_network, wait_until

HERE = Path(__file__).resolve().parent
BOATS = ["auk", "brant", "cormorant"]
# The command fails until the file exists, so that the archive has a notification that is not yet delivered.
NOTIFY = '[notify]\ncommand = "test -e reachable && cat >> notified"\n'
# An audit volume has 500 entries, and the newest two are not archived.
PAUSES = 510


def release_and_fill_the_audit_log(fleet: Fleet) -> None:
    fleet.publish(2, more="--label bigger --note first-fine-tune")
    fleet.run("shore", "rollout 2 --stages 33,100 --soak 5s --gate")
    for _ in range(PAUSES):
        fleet.run("shore", "rollout 2 pause")
        fleet.run("shore", "rollout 2 resume")
    fleet.run("shore", "rollout 2 --stages 33,100 --soak 5s --gate=false --wait --timeout 4m")
    fleet.wait_loaded(2, *BOATS)
    wait_until("a volume is copied", lambda: list(fleet.home.glob("shore/second/audit/*.jsonl")))
    wait_until("someone is told", (fleet.home / "shore/notified").exists)


def recall(fleet: Fleet) -> None:
    (fleet.home / "shore/reachable").unlink()
    fleet.publish(3, score=0.5)
    fleet.run("shore", "rollout 3 --stages 25,100 --soak 30s --pin auk")
    assert fleet.attempt("shore", "rollout 3 wait --timeout 4m").returncode == 3
    fleet.wait_loaded(2, *BOATS)


def change_keys(fleet: Fleet) -> None:
    fleet.stop("dunlin")
    fleet.run("shore", "export ../records.bundle --records-only")
    fleet.run(".", "rotate --fleet fleet --records records.bundle root release rollout")
    fleet.run(".", "revoke --fleet fleet dunlin")
    for key in fleet.home.glob("fleet/rollout-*.key"):
        shutil.copy(key, fleet.home / "shore/identity")
    fleet.stop("shore")
    fleet.start("shore")
    fleet.run("shore", "import ../fleet/amendments")
    amendments = fleet.status("shore")["amendments"]
    wait_until("all have heard", lambda: all(fleet.status(it)["amendments"] == amendments for it in BOATS))


def pause_a_trial(fleet: Fleet) -> None:
    fleet.publish(4, more="--label on-trial")
    fleet.run(
        "shore", "rollout 4 --stages 25,100 --soak 5s --gate --pin brant --exclude cormorant --drop 0.1"
    )
    fleet.wait_loaded(4, "brant")
    # The canary ends its soak, and saves a checkpoint of that.
    time.sleep(20)
    fleet.run("shore", "rollout 4 pause")
    fleet.run("cormorant", "hold 12h")


def hold_from_shore(fleet: Fleet) -> None:
    fleet.run("shore", "hold 30d auk --wait")
    fleet.run("shore", "token create pipeline --role release")


def carry_things_away(fleet: Fleet) -> None:
    fleet.run("shore", "export ../export.bundle")
    fleet.publish(5, more="--out ../release-5.bundle")
    fleet.run("shore", "rollback 4 --out ../rollback-4.bundle")
    fleet.run("shore", "backup ../backup")
    for station in ["shore", *BOATS]:
        (fleet.home / f"{station}.status.json").write_text(fleet.run(station, "status --json"))
    (fleet.home / "audit.txt").write_text(fleet.run("shore", "status --audit"))


def main(program: Path, home: Path) -> None:
    # `dunlin` is revoked half way through. `eider` is enrolled last, and never starts.
    fleet = Fleet(home, program, ["shore", *BOATS, "dunlin"])
    shutil.copy(home / "auk/driftnet.toml", home / "tutorial.toml")
    fleet.configure("shore", NOTIFY)
    (home / "shore/reachable").touch()
    fleet.start("shore", *BOATS, "dunlin")
    steps = [release_and_fill_the_audit_log, recall, change_keys, pause_a_trial, hold_from_shore]
    for step in [*steps, carry_things_away]:
        print(step.__name__, flush=True)
        step(fleet)
    fleet.stop("shore", *BOATS)
    fleet.run(".", "enrol --fleet fleet --out . eider")

    version = fleet.run(".", "--version").split()[1]
    shutil.copytree(HERE / "fixtures/0.1.0-configs", home / "configs")
    shutil.move(home / "tutorial.toml", home / "configs")
    shutil.copy(home / "eider/driftnet.toml", home / "configs/starter.toml")
    for config in sorted(home.glob("configs/*.toml")):
        said = fleet.attempt(".", f"status --config {config}").stderr
        assert "correct" not in said, f"the program refuses {config.name}: {said}"
    # The POSIX format keeps times to the nanosecond, as `cp -a` does.
    archive = HERE / "fixtures" / f"{version}.tar.gz"
    tar = [
        "tar",
        "--format=posix",
        "--sort=name",
        "--exclude=*.log",
        "--exclude=*.sock",
        "-czf",
        str(archive),
        ".",
    ]
    subprocess.run(tar, cwd=home, check=True)


if __name__ == "__main__":
    enter_own_network()
    with tempfile.TemporaryDirectory() as folder:
        main(Path(sys.argv[1]).resolve(), Path(folder))
