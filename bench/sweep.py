#!/usr/bin/env python3
"""Looks for cliffs: changes one thing at a time on a small fleet, and times the baseline and this tree.

Writes sweep-FLEET.csv and sweep-FLEET.svg, and prints each point that deserves a look.
"""

import itertools
from collections.abc import Callable
from dataclasses import dataclass
from statistics import median

import figures
import lab
import programs
from figures import shown

# The steps below are small enough that the radio alone explains at most 17% between two of them.
CLIFF = 1.3


@dataclass
class Axis:
    label: str
    values: list[float]
    changes: Callable[[float], list[str]]
    is_work: bool = False  # Time is expected to grow in proportion to it.


AXES = {
    "loss": Axis("loss, %", [*range(0, 51, 5)], lambda x: [f"radio.loss={x / 100}"]),
    "fade": Axis(
        "mean fade, ms", [0, 50, 100, 200, 500, 1000, 1500, 2000], lambda x: [f"radio.loss_burst={x}ms"]
    ),
    "sense": Axis("carrier sense, ranges", [1, 1.2, 1.4, 1.6, 1.8, 2], lambda x: [f"radio.sense={x:.1f}"]),
    "latency": Axis("latency, ms", [2, 5, 10, 20, 35, 50, 75, 100], lambda x: [f"radio.latency={x}ms"]),
    "rate": Axis(
        "true rate, % of nominal",
        [70, 80, 90, 95, 100, 110, 120, 130],
        lambda x: [f"radio.rate={20 * x}kbps", "radio.nominal_rate=2Mbps"],
    ),
    "delta": Axis(
        "delta, MB",
        [0.1, 0.3, 1, 3, 10, 30, 100, 300],
        lambda x: [f"event.0.delta={x}MB", f"fleet.model={max(20, 2 * x)}MB", "limit=6h"],
        is_work=True,
    ),
}


def findings(axis, lines):
    """Points at which `current` is slower than the baseline, or far from its neighbour."""
    old, new = lines["baseline"], lines["current"]
    for x in axis.values:
        if median(new[x]) > median(old[x]) or max(new[x]) > CLIFF * max(old[x]):
            yield f"slower at {x}: {listed(new[x])} s against {listed(old[x])} s"
    for a, b in itertools.pairwise(axis.values):
        step = median(new[b]) / median(new[a])
        if step > CLIFF * (b / a if axis.is_work else 1) or step < 1 / CLIFF:
            yield f"cliff from {a} to {b}: {listed(new[a])} s, then {listed(new[b])} s"


def listed(times):
    return ", ".join(shown(time, 1) for time in times)


def main():
    parser = lab.parser(__doc__, seeds=[1, 2, 3])
    parser.add_argument("--fleet", default="cove", help="one of scenarios/own")
    parser.add_argument("--axes", nargs="+", choices=AXES, default=AXES)
    args = parser.parse_args()
    labs = programs.both(args, "driftnet-lab")
    sweeps = [sweep for sweep in itertools.product(args.axes, args.radios) if sweep != ("sense", "links")]
    runs = {
        (axis, radio, name, x, seed): lab.Run(
            program, lab.SCENARIOS / "own" / f"{args.fleet}-{radio}.toml", seed, tuple(AXES[axis].changes(x))
        )
        for axis, radio in sweeps
        for (name, program), x, seed in itertools.product(labs.items(), AXES[axis].values, args.seeds)
    }
    results = lab.results(runs, args.jobs)
    rows = [(*key, f"{r.last_s:.1f}", f"{r.report['air']['busiest_link']:.2f}") for key, r in results.items()]
    header = ["axis", "radio", "program", "value", "seed", "last_s", "busiest_link"]
    figures.write_csv(args.out / f"sweep-{args.fleet}.csv", header, rows)

    grid = {axis: [] for axis, _ in sweeps}
    for key, radio in sweeps:
        axis = AXES[key]
        lines = {
            name: {x: [results[key, radio, name, x, seed].last_s for seed in args.seeds] for x in axis.values}
            for name in labs
        }
        title = f"{args.fleet}, {radio}: seconds to the last boat"
        grid[key].append(figures.Chart(title, axis.label, lines, log_x=axis.is_work, log_y=axis.is_work))
        for finding in findings(axis, lines):
            print(f"{radio}, {key}: {finding}")
    figures.write_svg(args.out / f"sweep-{args.fleet}.svg", list(grid.values()))


if __name__ == "__main__":
    main()
