#!/usr/bin/env python3
"""Times real daemons as they upgrade their own program, under their launchers and on the rig's radio.

Prints the seconds from `publish` until the last boat holds the release, from the order until the last has
kept it, and from its rollback until the last has left it. Fails if any detector was disturbed.
"""

import argparse
import json
import platform
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import figures
import programs

# The rig only provides the stations and the radio. Its one event keeps it running.
SCENARIO = """
limit = "10h"
fleet = {{ positions = "{fleet}", model = "1MB" }}
radio.kind = "{radio}"
event = [{{ at = "9h", do = "heal" }}]
"""
WRAPPER = """#!/bin/sh
case $1 in
    boat) exec "{program}-launcher" "{program}" "$@" ;;
    new-fleet) "{program}" "$@" && exec "{program}" new-track driftnet --fleet "$2" ;;
    *) exec "{program}" "$@" ;;
esac
"""
WARM_UP_S = 60
LIMIT_S = 3600


class Fleet:
    def __init__(self, program: Path, root: Path, positions: Path) -> None:
        self.program, self.root = program, root
        names = (line.split(",")[0] for line in positions.read_text().splitlines()[1:])
        self.boats = [name for name in names if name != "shore"]

    def events(self, boat: str, name: str, track: str | None = "driftnet") -> list[dict[str, Any]]:
        log = self.root / "stations" / boat / "log.jsonl"
        lines = log.read_text().splitlines(keepends=True) if log.exists() else []
        entries = (json.loads(line) for line in lines if f'"event":"{name}"' in line and line.endswith("\n"))
        return [entry for entry in entries if entry.get("track") == track]

    def wait_for(self, name: str, version: int) -> None:
        deadline = time.monotonic() + LIMIT_S
        for boat in self.boats:
            while [entry["version"] for entry in self.events(boat, name)][-1:] != [version]:
                assert time.monotonic() < deadline, f"{boat} never logged {name} {version}"
                time.sleep(0.2)

    def time_until(self, name: str, version: int, *command: str | Path) -> float:
        start, config = time.monotonic(), self.root / "stations/shore/driftnet.toml"
        subprocess.run([self.program, *command, "--track", "driftnet", "--config", config], check=True)
        self.wait_for(name, version)
        return time.monotonic() - start

    def last_trial_s(self, boat: str) -> float:
        began, kept = (self.events(boat, name)[-1]["time_us"] for name in ("switching", "activated"))
        return float(kept - began) / 1e6

    def upgrade(self, release: Path, order: str) -> dict[str, float]:
        self.wait_for("activated", 1)
        time.sleep(WARM_UP_S)
        options = ["--version=2", "--yes", f"--key={next(self.root.glob('fleet/release-*.key'))}"]
        result = {
            "Delivered, s": self.time_until("delivered", 2, "publish", release, *options),
            "Upgraded, s": self.time_until("activated", 2, *order.split()),
            "Longest good trial, s": max(map(self.last_trial_s, self.boats)),
            "Failed trials": sum(len(self.events(boat, "went_back")) for boat in self.boats),
            "Rolled back, s": self.time_until("activated", 1, "rollback", "2"),
        }
        for boat in self.boats:
            assert len(self.events(boat, "running", track=None)) == 1, f"{boat}'s detector was reloaded"
        return result


def write_script(path: Path, text: str) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    path.chmod(0o755)
    return path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--release", type=Path, help="its folder (default: a script that runs the program)")
    parser.add_argument("--current", type=Path, help="driftnet, beside its launcher and the lab")
    parser.add_argument("--fleet", type=Path, default=programs.ROOT / "scenarios/bay.csv")
    parser.add_argument("--radio", choices=["channel", "links"], default="channel")
    parser.add_argument("--order", default="stage 2 --percent 100", help="or, for example, 'rollout 2'")
    parser.add_argument("--keep", type=Path, help="a folder in which to leave the stations and their logs")
    args = parser.parse_args()
    program = programs.current(args, "driftnet")
    lab = program.with_name("driftnet-lab") if args.current else programs.current(args, "driftnet-lab")
    with tempfile.TemporaryDirectory(prefix="driftnet-upgrade-", ignore_cleanup_errors=True) as scratch:
        folder = (args.keep or Path(scratch)).resolve()
        wrapper = write_script(folder / "driftnet", WRAPPER.format(program=program))
        script = f'#!/bin/sh\nexec "{program}" "$@"\n'
        release = (
            args.release or write_script(folder / f"release/driftnet-{platform.machine()}", script).parent
        )
        (folder / "idle.toml").write_text(SCENARIO.format(fleet=args.fleet.resolve(), radio=args.radio))
        rig = [lab, "rig", folder / "idle.toml", "--driftnet", wrapper, "--data", folder / "rig"]
        with subprocess.Popen(rig) as running:
            try:
                result = Fleet(program, folder / "rig", args.fleet).upgrade(release, args.order)
            finally:
                running.kill()
    figures.print_table(list(result), [[figures.shown(value) for value in result.values()]])


if __name__ == "__main__":
    main()
