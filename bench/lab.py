"""Runs `driftnet-lab sim`, several at a time.

A simulation is a pure function of the program, the scenario and the seed, so each is run once and remembered.
"""

import argparse
import functools
import hashlib
import json
import math
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

import programs

SCENARIOS = programs.ROOT / "scenarios"
CACHE = programs.OUT / "cache"
RADIOS = ("channel", "links")


@dataclass(frozen=True)
class Run:
    program: Path
    scenario: Path
    seed: int
    changes: tuple[str, ...] = ()  # Each a KEY=VALUE for `--set`.
    threads: int = 1  # They change the speed, and never the result.


@dataclass
class Result:
    report: dict
    delivered: dict[str, float]  # When each station first held the delta.
    peak_bytes: int  # Of the whole simulator.

    @property
    def last_s(self):
        """Infinite if some boat never finished, so that such a run sorts as the worst."""
        return self.report["releases"][0]["last_s"] or math.inf


def parser(description, seeds):
    parser = argparse.ArgumentParser(description=description)
    programs.add_arguments(parser, "driftnet-lab")
    parser.add_argument("--seeds", type=int, nargs="+", default=seeds)
    parser.add_argument("--radios", nargs="+", choices=RADIOS, default=RADIOS)
    parser.add_argument("--jobs", type=int, default=2, help="simulations at once: a core and up to 5 GB each")
    return parser


def results(runs, jobs):
    """Turns a dict of runs into a dict of their results."""
    with ThreadPoolExecutor(jobs) as pool:
        return dict(zip(runs, pool.map(remembered, runs.values())))


def remembered(run):
    positions = dict(change.split("=", 1) for change in run.changes).get("fleet.positions")
    positions = positions or tomllib.loads(run.scenario.read_text())["fleet"]["positions"]
    inputs = [digest(path) for path in (run.program, run.scenario, run.scenario.parent / positions)]
    file = CACHE / hashlib.sha256(repr((inputs, run.seed, run.changes)).encode()).hexdigest()
    if not file.exists():
        CACHE.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=CACHE) as folder:
            fresh = Path(folder, "result")
            fresh.write_text(json.dumps(asdict(simulate(run, Path(folder)))))
            fresh.replace(file)
    result = Result(**json.loads(file.read_text()))
    for violation in result.report["violations"]:
        print(f"BROKEN PROMISE in {run}: {violation}", file=sys.stderr)
    return result


@functools.cache
def digest(path):
    return hashlib.sha256(path.read_bytes()).hexdigest()


def simulate(run, folder):
    report, history, usage = folder / "report", folder / "history", folder / "usage"
    # Not `os.wait4`: a child's peak memory starts from its parent's, and ours is larger than a small fleet's.
    command = ["time", "--quiet", "--format=%M", f"--output={usage}"]
    command += [run.program, "sim", run.scenario, f"--seed={run.seed}", f"--threads={run.threads}"]
    command += [f"--report={report}", f"--history={history}", *(f"--set={each}" for each in run.changes)]
    errors = subprocess.run(command, capture_output=True, text=True).stderr
    # A missed expectation still leaves a report, and is a result like any other.
    if not report.exists() or not report.stat().st_size:
        raise RuntimeError(f"{run} left no report:\n{errors}")
    lines = map(json.loads, reversed(history.read_text().splitlines()))
    delivered = {line["boat"]: line["t"] for line in lines if line["event"] == "delivered"}
    return Result(json.loads(report.read_text()), delivered, int(usage.read_text()) * 1024)
