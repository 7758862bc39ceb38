#!/usr/bin/env python3
"""Draws a large fleet with one shore or four, and plays a scenario of scenarios/large on it.

With one shore the fleet fills half a disc, with shore in the middle of the straight edge. With four it
fills a square, with a shore at each corner. The script prints the reports' air in each minute, the run's
summary and its cost.
"""

import argparse
import csv
import json
import math
import random
import resource
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

import programs

STORIES = programs.ROOT / "scenarios" / "large"
GOLDEN_RATIO = (math.sqrt(5) - 1) / 2
MAX_DRAWS = 100

Point = tuple[float, float]


def draw(boats: int, shores: int, radius: float, seed: int) -> list[Point]:
    """The shores and then the boats, spread evenly, with none further than `radius` from a shore."""
    dice = random.Random(seed)
    spots = [((n + dice.random()) / boats, (n * GOLDEN_RATIO + dice.random() / 50) % 1) for n in range(boats)]
    # A real fleet's numbers say nothing of where a boat is.
    dice.shuffle(spots)
    if shores == 1:
        polar = [(radius * math.sqrt(area), math.pi * turn) for area, turn in spots]
        points = [(0.0, 0.0), *((r * math.cos(angle), r * math.sin(angle)) for r, angle in polar)]
    else:
        side = radius * math.sqrt(2)
        points = [(side * x, side * y) for x, y in [(0, 0), (1, 0), (0, 1), (1, 1), *spots]]
    return [(round(x, 4), round(y, 4)) for x, y in points]


def depth(points: list[Point], shores: int) -> int | None:
    """The most hops from any boat to its nearest shore, or None if some boat is out of reach."""
    unreached: dict[tuple[int, int], set[Point]] = defaultdict(set)
    for x, y in points[shores:]:
        unreached[math.floor(x), math.floor(y)].add((x, y))
    front, hops = points[:shores], -1
    while front:
        senders, front, hops = front, [], hops + 1
        for x, y in senders:
            for square in ((math.floor(x) + i, math.floor(y) + j) for i in (-1, 0, 1) for j in (-1, 0, 1)):
                heard = {other for other in unreached[square] if math.dist((x, y), other) <= 1}
                unreached[square] -= heard
                front += heard
    return None if any(unreached.values()) else hops


def fleet_of_depth(boats: int, shores: int, hops: int, seed: int) -> list[Point]:
    radius = 0.85 * hops
    for _ in range(MAX_DRAWS):
        points = draw(boats, shores, radius, seed)
        found = depth(points, shores)
        if found == hops:
            return points
        radius *= (hops / found) ** 0.6 if found else 0.98
    sys.exit(f"{boats} boats are too few for a connected fleet of {hops} hops")


def write(points: list[Point], shores: int, path: Path) -> None:
    names = ["shore", *(f"shore{n + 1}" for n in range(1, shores))]
    rows = [f"{name},{x},{y},shore\n" for name, (x, y) in zip(names, points[:shores], strict=True)]
    rows += [f"boat{n:05},{x},{y},sea\n" for n, (x, y) in enumerate(points[shores:], 1)]
    path.write_text("name,x,y,group\n" + "".join(rows))


def print_figures(talk: Path, report: Path) -> None:
    """A run that was cut short may have left neither file."""
    if talk.exists():
        with talk.open() as rows:
            print("% of the air at a shore:", *(row["percent_at_a_shore"] for row in csv.DictReader(rows)))
    if report.exists() and report.stat().st_size:
        figures = json.loads(report.read_text())
        print("rollouts, s:", *(release.get("rollout_s") for release in figures["releases"]))
        print("rollbacks, s:", *(rollback["last_heard_s"] for rollback in figures["rollbacks"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `driftnet-lab sim`.")
    parser.add_argument("story", choices=sorted(path.stem for path in STORIES.glob("*.toml")))
    parser.add_argument("--boats", type=int, default=10_000)
    parser.add_argument("--hops", type=int, default=30)
    parser.add_argument("--shores", type=int, choices=[1, 4], default=4)
    parser.add_argument("--radio", choices=["channel", "links"], default="channel")
    parser.add_argument("--seed", type=int, default=1, help="of both the fleet and the run")
    parser.add_argument("--lab", type=Path, default=programs.ROOT / "target" / "release" / "driftnet-lab")
    parser.add_argument("--out", type=Path, default=programs.OUT)
    args, for_the_lab = parser.parse_known_args()

    name = f"{args.story}-{args.radio}-{args.boats}-{args.shores}-{args.seed}"
    args.out.mkdir(parents=True, exist_ok=True)
    positions, talk = (args.out.resolve() / f"{name}-{part}.csv" for part in ("positions", "talk"))
    write(fleet_of_depth(args.boats, args.shores, args.hops, args.seed), args.shores, positions)
    command = [args.lab, "sim", STORIES / f"{args.story}.toml", f"--seed={args.seed}", f"--talk={talk}"]
    command += [f"--set=fleet.positions={positions}", f"--set=radio.kind={args.radio}", *for_the_lab]
    report = args.out / f"{name}.json"
    command += [f"--report={report}"]
    began = time.monotonic()
    run = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    print_figures(talk, report)
    print(f"{name}: {run.stdout}", end="")
    print(
        f"cost: {time.monotonic() - began:.0f} s, {usage.ru_utime + usage.ru_stime:.0f} core seconds,"
        f" {usage.ru_maxrss * 1024 / 1e9:.1f} GB"
    )
    sys.exit(run.returncode)


if __name__ == "__main__":
    main()
