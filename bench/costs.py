#!/usr/bin/env python3
"""How long a rollout, a recall, a revert and a start take, with this tree and before the bug fixes."""

import json
import math
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import figures
import lab
import programs

# As in scenarios/own/restarts.toml.
PLACES = {
    "in shore's range": ("boat0001", "boat0003"),
    "out of its range": ("boat0020", "boat0025"),
    "alone": ("boat0030",),
}
# Every boat runs the first release before the second comes.
LARGE = ("fleet.model=600MB", "event.2.at=5m")
SLOW = (*LARGE, 'fleet.shared_disk={ read = "30MB/s", write = "15MB/s" }')


def rolled_out(report, _):
    return [report["releases"][0]["last_running_s"]]


def recalled(_, history):
    def first(event):
        times = (line["t"] for line in history if line["event"] == event and line.get("version") == 3)
        return next(times, math.inf)

    return [first("rollback") - first("running")]


def heard(report, _):
    return [rollback["last_heard_s"] for rollback in report["rollbacks"]]


def reverted(report, _):
    return [rollback["slowest_revert_s"] for rollback in report["rollbacks"]]


def started(boats):
    def waits(_, history):
        for at, line in enumerate(history):
            if line["event"] == "start" and line["boat"] in boats:
                own = (later for later in history[at:] if later.get("boat") == line["boat"])
                yield next((later["t"] for later in own if later["event"] == "running"), math.inf) - line["t"]

    return waits


ROWS = [
    ("A rollout, `channel`", rolled_out, ("sim", "bay-good-then-bad-channel")),
    ("A rollout, `links`", rolled_out, ("sim", "bay-good-then-bad-links")),
    ("A recall, `channel`", recalled, ("sim", "bay-good-then-bad-channel")),
    ("A recall, `links`", recalled, ("sim", "bay-good-then-bad-links")),
    ("A rollback reaches the last boat", heard, ("sim", "own/cove-rollback", *LARGE)),
    ("A revert, 600 MB", reverted, ("sim", "own/cove-rollback", *LARGE)),
    ("The same on a disk of 30 MB/s", reverted, ("sim", "own/cove-rollback", *SLOW)),
    ("A revert, 20 MB, real daemons", reverted, ("rig", "own/restarts")),
    *((f"A start, {place}", started(boats), ("rig", "own/restarts")) for place, boats in PLACES.items()),
]


def play(program, seed, how, scenario, *changes):
    with tempfile.TemporaryDirectory() as folder:
        report, history = Path(folder, "report"), Path(folder, "history")
        command = [program, how, lab.SCENARIOS / f"{scenario}.toml", f"--seed={seed}"]
        command += [f"--report={report}", f"--history={history}", *(f"--set={each}" for each in changes)]
        done = subprocess.run(command + ["--threads=1"] * (how == "sim"), capture_output=True, text=True)
        if done.returncode:
            print(f"FAILED: {program}, {scenario}, seed {seed}: {done.stdout}{done.stderr}")
        return json.loads(report.read_text()), [json.loads(line) for line in history.read_text().splitlines()]


def main():
    programs.BASELINE = "e21df73"
    args = lab.parser(__doc__, seeds=[1, 2, 3, 4, 5]).parse_args()
    # The rig runs the `driftnet` that lies beside it.
    programs.both(args, "driftnet")
    labs = programs.both(args, "driftnet-lab")

    def runs(program, case):
        return [(program, seed, *case) for seed in args.seeds[: 1 if case[0] == "rig" else None]]

    wanted = {run for *_, case in ROWS for program in labs.values() for run in runs(program, case)}
    wanted = sorted(wanted, key=lambda run: run[2] != "rig")  # Those take the longest.
    with ThreadPoolExecutor(args.jobs) as pool:
        played = dict(zip(wanted, pool.map(lambda run: play(*run), wanted)))

    def cell(program, measure, case):
        times = [time for run in runs(program, case) for time in measure(*played[run])]
        times = [math.inf if time is None else time for time in times] or [math.inf]
        return f"{statistics.median(times):.1f} ({max(times):.1f})"

    rows = ([what, *(cell(each, measure, case) for each in labs.values())] for what, measure, case in ROWS)
    figures.print_table(["Seconds: median (worst)", *labs], rows)


if __name__ == "__main__":
    main()
