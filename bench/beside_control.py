#!/usr/bin/env python3
"""Plays the main job beside vessel control on newly drawn fleets, and prints each case against its target.

Exits with 1 if a target is missed, or if a run breaks a promise or one of control's limits.
"""

import argparse
import math
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

import figures
import lab
import programs

EVERY_KIND = tuple("marina outposts waterways survey convoys harbours patrols island anchorage crowd".split())
FOUR_KINDS = ("marina", "survey", "convoys", "patrols")
ARCHIPELAGO = "archipelago"
PHYSICAL = ("radio.propagation=physical", "radio.sense=1.3")
SEA = (*PHYSICAL, "radio.shadowing=3.0", "radio.loss_spread=0.1", "radio.loss_burst=200ms", "fleet.drift=1.0")
MOST_COPIES, MOST_AT_A_BOAT = 2.0, 10.0
JOB = """limit = "150m"
settled_for = "1s"
expect = { rolled_back = [] }
fleet = { positions = "fleet.csv", model = "46MB" }
radio = { kind = "channel" }
"""
RELEASE = [
    '{ at = "0s", do = "publish", version = 2, delta = "45MB" }',
    '{ at = "0s", do = "stage", version = 2, percent = 3 }',
]
# For half an hour, a twentieth of the boats lose power for 20 s in every 30.
RESTARTS = [
    f'{{ at = "{second}s", do = "power-cut", boats = "random:5%" }}, '
    '{ after = "20s", do = "start", boats = "same" }'
    for second in range(5, 1800, 30)
]


def traffic(share: float, pattern: str = "even") -> tuple[str, ...]:
    return f"radio.other_traffic.share={share}", f"radio.other_traffic.pattern={pattern}"


@dataclass(frozen=True)
class Case:
    fleets: tuple[str, ...]
    changes: tuple[str, ...]
    target_s: float = math.inf  # For the mean.
    most_loss: float = 3.0  # The points that a delivery may add to the fleet's loss in any minute.
    most_wait_ms: float = 80.0
    has_restarts: bool = False


GATES = ("radio.other_traffic.gate=every-hop",)
CASES = {
    "silent": Case(EVERY_KIND, (), 900),
    "two-radios": Case(FOUR_KINDS, ("radios.2.kind=channel",), 600),
    "trickle": Case((ARCHIPELAGO,), traffic(0.01)),
    "even-5": Case(EVERY_KIND, traffic(0.05), 1750),
    "even-10": Case(FOUR_KINDS, traffic(0.1), 2500, most_loss=5),
    "relayed-10": Case(FOUR_KINDS, traffic(0.1, "relayed"), most_loss=5),
    "gates": Case(FOUR_KINDS, traffic(0.05) + GATES, most_loss=2, most_wait_ms=250),
    "cap": Case((ARCHIPELAGO,), (*traffic(0.05), "radio.share=0.5"), 2400),
    "restarts": Case(("harbours",), traffic(0.05), 2400, has_restarts=True),
    "half-rate": Case((ARCHIPELAGO,), (*traffic(0.05), "radio.rate=1Mbps", "radio.nominal_rate=2Mbps"), 3600),
    "physical": Case((ARCHIPELAGO,), traffic(0.05) + PHYSICAL),
    "sea": Case((ARCHIPELAGO,), traffic(0.05, "relayed") + SEA, 2500),
}


def write_scenario(program: Path, case: Case, fleet: str, seed: int, folder: Path) -> Path:
    if fleet == ARCHIPELAGO:
        positions = (lab.SCENARIOS / "archipelago.csv").read_bytes()
    else:
        positions = subprocess.check_output([program, "fleet", fleet, f"--seed={seed}"])
    events = RELEASE + RESTARTS if case.has_restarts else RELEASE
    folder.mkdir()
    (folder / "fleet.csv").write_bytes(positions)
    (folder / "job.toml").write_text(f"{JOB}event = [{', '.join(events)}]\n")
    return folder / "job.toml"


def play(program: Path, args: argparse.Namespace) -> dict[tuple[str, str, int], lab.Result]:
    keys = [(name, fleet, seed) for name in args.cases for fleet in CASES[name].fleets for seed in args.seeds]
    with tempfile.TemporaryDirectory() as folder:
        runs = {}
        for number, (name, fleet, seed) in enumerate(keys):
            scenario = write_scenario(program, CASES[name], fleet, seed, Path(folder, str(number)))
            runs[name, fleet, seed] = lab.Run(program, scenario, seed, CASES[name].changes, args.threads)
        return lab.results(runs, args.jobs)


def against_limits(case: Case, result: lab.Result) -> list[tuple[float, float]]:
    """Each figure with its limit: control's loss in the fleet and at a boat, a hop's wait, and the copies."""
    control = result.report.get("other_traffic") or {"loss": 0, "worst_loss": 0, "delay_s": 0}
    return [
        (100 * control["loss"], case.most_loss),
        (100 * (control["worst_loss"] or 0), MOST_AT_A_BOAT),
        (1000 * control["delay_s"], case.most_wait_ms),
        (result.report["air"]["busiest_link"], MOST_COPIES),
    ]


def marked(figure: float, limit: float, digits: int) -> str:
    shown = figures.shown(figure, digits)
    return f"**{shown}**" if figure > limit else shown


def is_sound(case: Case, result: lab.Result) -> bool:
    keeps_limits = all(figure <= limit for figure, limit in against_limits(case, result))
    return keeps_limits and not result.report["violations"] and not result.report["unmet"]


def row(name: str, results: list[lab.Result]) -> tuple[list[str], bool]:
    """The cells of a case, with the worst of its runs for each limit, and whether it meets them all."""
    case, times = CASES[name], [result.last_s for result in results]
    worst = [max(column) for column in zip(*(against_limits(case, it) for it in results), strict=True)]
    mean, sound = statistics.fmean(times), sum(is_sound(case, result) for result in results)
    cells = [
        f"`{name}`",
        " / ".join(map(figures.shown, times)),
        marked(mean, case.target_s, 0),
        figures.shown(case.target_s) if math.isfinite(case.target_s) else "",
        *(marked(it, limit, digits) for (it, limit), digits in zip(worst, (1, 1, 0, 2), strict=True)),
        f"{sound} of {len(results)}",
    ]
    return cells, math.isfinite(mean) and mean <= case.target_s and sound == len(results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--current", type=Path, help="the driftnet-lab to run (default: build this tree)")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="each draws its own fleets")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--jobs", type=int, default=2, help="simulations at once, of up to 5 GB each")
    parser.add_argument("--threads", type=int, default=1, help="for each simulation")
    args = parser.parse_args()
    results = play(programs.current(args, "driftnet-lab"), args)

    rows = [row(name, [it for key, it in results.items() if key[0] == name]) for name in args.cases]
    header = ["Case", "Last boat, s", "Mean", "Target", "Loss", "Worst boat", "Wait, ms", "Copies", "Sound"]
    figures.print_table(header, [cells for cells, _ in rows])
    sys.exit(not all(is_met for _, is_met in rows))


if __name__ == "__main__":
    main()
