#!/usr/bin/env python3
"""Times deliveries on point-to-point links in the simulator, and what they cost a rollback."""

import argparse
import math
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import figures
import lab
import programs


def delivered(result: lab.Result) -> float:
    return float(result.last_s)


def rollback_heard(result: lab.Result) -> float:
    return float(result.report["rollbacks"][0]["last_heard_s"] or math.inf)


def running_after_the_cut(result: lab.Result) -> float:
    """The cut heals five minutes after the last release is published."""
    return float(result.report["releases"][-1]["last_running_s"] or math.inf) - 300


@dataclass(frozen=True)
class Case:
    scenario: str
    changes: tuple[str, ...] = ()
    seconds: Callable[[lab.Result], float] = delivered


def main_job(*changes: str) -> Case:
    return Case("kestrel-links.toml", ("fleet.model=50MB", *changes))


KINDS = "marina outposts waterways survey convoys harbours patrols island anchorage crowd".split()
CASES = {
    "archipelago": main_job(),
    "20Mbps": main_job("radio.rate=20Mbps"),
    "100Mbps": main_job("radio.rate=100Mbps"),
    **{kind: main_job() for kind in KINDS},
    "model-1-hop": Case(
        "own/whole-model-links.toml", ("fleet.positions=one-hop.csv",), running_after_the_cut
    ),
    "model-9-hops": Case("own/whole-model-links.toml", seconds=running_after_the_cut),
    "rollback": Case("bay-rollback-under-load-links.toml", ("event.3.after=40s",), rollback_heard),
    "captured": Case("own/captured-links.toml"),
}


def draw_fleet(program: Path, kind: str, seed: int) -> Path:
    path = programs.OUT / f"{kind}-{seed}.csv"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(subprocess.check_output([program, "fleet", kind, f"--seed={seed}"]))
    return path


def play(program: Path, name: str, seed: int, threads: int) -> None:
    case = CASES[name]
    drawn = (f"fleet.positions={draw_fleet(program, name, seed)}",) if name in KINDS else ()
    run = lab.Run(program, lab.SCENARIOS / case.scenario, seed, case.changes + drawn, threads)
    print(f"{name}, seed {seed}: {figures.shown(case.seconds(lab.remembered(run)), 1)} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--current", type=Path, help="the driftnet-lab to run (default: build this tree)")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), help="(default: all)")
    parser.add_argument("--seeds", type=int, nargs="+", default=[8801], help="each also draws the fleets")
    parser.add_argument("--jobs", type=int, default=2, help="simulations at once, of up to 5 GB each")
    parser.add_argument("--threads", type=int, default=1, help="for each simulation")
    args = parser.parse_args()
    program = programs.current(args, "driftnet-lab")
    runs = [(name, seed) for name in args.cases for seed in args.seeds]
    with ThreadPoolExecutor(args.jobs) as pool:
        list(pool.map(lambda run: play(program, run[0], run[1], args.threads), runs))


if __name__ == "__main__":
    main()
