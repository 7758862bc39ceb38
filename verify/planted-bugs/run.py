#!/usr/bin/env python3
"""Shows that the tests have teeth: plants one bug at a time in a copy of the source, and demands that its test fails.

    verify/planted-bugs/run.py [--swarm SEEDS] [--dry-run] [NAME...]

With --swarm it also says in how many of those seeds the swarm finds the bug, which it need not.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent


def cargo(copy, *arguments):
    environment = {**os.environ, "CARGO_TARGET_DIR": str(copy / "target"), "CARGO_PROFILE_DEV_DEBUG": "0"}
    return subprocess.run(["cargo", *arguments], cwd=copy, env=environment, capture_output=True, text=True)


def test_passes(copy, bug):
    """A bug that does not compile, or a test that does not exist, is an error and never a catch."""
    target, name = bug["test"].split("::", 1)
    is_package = target.startswith("driftnet-")
    where = ["--package", target, "--lib"] if is_package else ["--workspace", "--test", target]
    run = cargo(copy, "test", *where, "--", "--exact", name)
    if not re.search(r"(1 passed; 0|0 passed; 1) failed", run.stdout):
        sys.exit(f"{bug['test']} did not run:\n{run.stderr}")
    return run.returncode == 0


def swarm_failures(copy, seeds):
    run = cargo(copy, "run", "--bin", "driftnet-lab", "swarm", "--seeds", str(seeds))
    return re.search(r"\d+ passed, (\d+) failed", run.stdout)[1]


def fits(bug: dict[str, str]) -> bool:
    file = HERE.parents[1] / "crates" / bug["file"]
    return file.exists() and file.read_text().count(bug["sound"]) == 1


def has_its_test(bug: dict[str, str]) -> bool:
    """Looks for the function in the module that the test's name gives, and builds nothing."""
    target, *modules, function = bug["test"].split("::")
    if target.startswith("driftnet-"):
        parts = [target.removeprefix("driftnet-"), "src", *(it for it in modules if it != "tests")]
    else:
        parts = ["*", "tests", target, *modules]
    crates, module = HERE.parents[1] / "crates", "/".join(parts)
    files = [*crates.glob(f"{module}.rs"), *crates.glob(f"{module}/*.rs")]
    return any(f"fn {function}(" in file.read_text() for file in files)


def is_caught(copy, name, bug, seeds):
    file = copy / "crates" / bug["file"]
    sound = file.read_text()
    file.write_text(sound.replace(bug["sound"], bug["planted"]))
    caught = not test_passes(copy, bug)
    swarm = f"; swarm: {swarm_failures(copy, seeds)} of {seeds} seeds" if seeds else ""
    print(f"{name}: {'caught' if caught else 'MISSED'} by {bug['test']}{swarm}", flush=True)
    file.write_text(sound)
    return caught


def main():
    bugs = tomllib.loads((HERE / "bugs.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--swarm", type=int, default=0, metavar="SEEDS")
    parser.add_argument("--dry-run", action="store_true", help="only check that each bug and its test still fit")
    parser.add_argument("names", nargs="*", metavar="NAME")
    options = parser.parse_args()
    chosen = {name: bugs[name] for name in options.names or bugs}
    if stale := [name for name, bug in chosen.items() if not fits(bug)]:
        sys.exit(f"These bugs no longer fit the code; bring bugs.toml up to date: {', '.join(stale)}")
    if untested := [name for name, bug in chosen.items() if not has_its_test(bug)]:
        sys.exit(f"These bugs name a test that does not exist: {', '.join(untested)}")
    if options.dry_run:
        return 0
    with tempfile.TemporaryDirectory() as scratch:
        copy = Path(scratch) / "driftnet"
        shutil.copytree(HERE.parents[1], copy, ignore=shutil.ignore_patterns("target", ".git", "corpus"))
        for bug in chosen.values():
            if not test_passes(copy, bug):
                sys.exit(f"{bug['test']} fails with no bug planted")
        caught = sum(is_caught(copy, name, bug, options.swarm) for name, bug in chosen.items())
    print(f"{caught} passed, {len(chosen) - caught} failed")
    return caught != len(chosen)


if __name__ == "__main__":
    sys.exit(main())
