#!/usr/bin/env python3
"""Times the main job on 1,000 real daemons, playing each seed on the baseline and then on this tree.

Each program runs under its own commit's rig, so `driftnet` must be beside any `driftnet-lab` that you name.
A run that misses an expectation or the rig's bound on lag is listed like any other, with the reason on
standard error. The command fails if a promise is broken, or a boat never gets the release.
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import figures
import programs

# A model just larger than the delta, and short waits before and after, leave the transfer at its full size.
SHORTENED = ["fleet.model=46MB", "warm_up=30s", "settled_for=1s"]
HEADER = ["Seed", "Program", "Last boat, s", "Broken promises", "Lag at p99, ms", "CPU, s", "Memory, MB"]


def play(lab: Path, seed: int, report: Path, args: argparse.Namespace) -> Any:
    report.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory(dir=args.scratch) as data:
        options = [f"--seed={seed}", f"--data={data}", f"--report={report}"]
        options += [f"--set={change}" for change in SHORTENED + args.set]
        subprocess.run([lab, "rig", args.scenario, *options], stdout=sys.stderr)
    if not report.exists() or not report.stat().st_size:
        sys.exit(f"{lab} left no report for seed {seed}")
    return json.loads(report.read_text())


def summary(report: dict[str, Any]) -> list[str]:
    """CPU and memory are the median boat's."""
    lag, usage = report["rig"]["lag"], report["rig"]["median"]
    return [
        figures.shown(report["releases"][0]["last_s"] or math.inf, 1),
        str(len(report["violations"])),
        figures.shown(lag["p99_ms"], 1),
        figures.shown(usage["cpu_s"], 1),
        figures.shown(usage["peak_rss_bytes"] / 1e6, 1),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    programs.add_arguments(parser, "driftnet-lab")
    parser.add_argument("--scenario", type=Path, default=programs.ROOT / "scenarios/canary-links.toml")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="change the scenario")
    parser.add_argument("--scratch", type=Path, default="/dev/shm", help="a folder with 50 GB for the boats")
    args = parser.parse_args()

    labs = programs.both(args, "driftnet-lab")
    if not args.current:
        # The rig builds a daemon that is missing, but would run one that is stale.
        programs.build(programs.ROOT, "driftnet")
    args.out.mkdir(parents=True, exist_ok=True)
    reports = {
        (seed, name): play(lab, seed, args.out / f"daemons-{args.scenario.stem}-{name}-{seed}.json", args)
        for seed in args.seeds
        for name, lab in labs.items()
    }
    figures.print_table(HEADER, [[*run, *summary(report)] for run, report in reports.items()])
    if any(report["violations"] or report["releases"][0]["last_s"] is None for report in reports.values()):
        sys.exit("a promise was broken, or a boat never got the release")


if __name__ == "__main__":
    main()
