#!/usr/bin/env python3
"""Draws the fleets in scenarios/own. The same seed always gives the same files.

A fleet is a list of places with shore first. Distances are in radio ranges.
"""

import argparse
import csv
import itertools
import math
import random
from collections import defaultdict, namedtuple
from pathlib import Path

OWN = Path(__file__).resolve().parent.parent / "scenarios" / "own"
MAX_DRAWS = 10_000

Place = namedtuple("Place", "x y group")


def place(x, y, group):
    """Rounded at once, so that the fleet that is checked is the fleet that is written."""
    return Place(round(x, 3), round(y, 3), group)


def shore(x=0):
    return [place(x, 0, "shore")]


def disc(dice, boats, radius, group, centre=(0, 0)):
    polar = [(radius * math.sqrt(dice.random()), math.tau * dice.random()) for _ in range(boats)]
    return [place(centre[0] + r * math.cos(a), centre[1] + r * math.sin(a), group) for r, a in polar]


def lane(dice, boats, start, end, group):
    """Boats strung out between two points, each a little off its station."""

    def along(axis, share):
        return start[axis] + (end[axis] - start[axis]) * share + dice.uniform(-0.12, 0.12)

    shares = [(n + 1) / (boats + 1) for n in range(boats)]
    return [place(along(0, share), along(1, share), group) for share in shares]


def anchorage(dice):
    return shore(-1.2) + disc(dice, 300, 0.9, "anchorage")


def straits(dice):
    fleet = shore() + disc(dice, 20, 0.8, "harbour")
    for n in (1, 2):
        fleet += lane(dice, 10, (6 * n - 6, 0), (6 * n, 0), f"strait{n}")
        fleet += disc(dice, 30, 0.8, f"island{n}", (6 * n, 0))
    return fleet


def edge(dice):
    return shore(-3.7) + disc(dice, 200, 3, "sea")


def sparse(dice):
    return shore() + disc(dice, 150, 4.6, "sea")


def scatter(dice):
    """Thin like `sparse`, and small enough for ns-3 to keep up with."""
    return shore() + disc(dice, 40, 2.4, "sea")


def isles(dice):
    """Each island is joined to an earlier one, so the last is a dead end."""
    fleet, centres = shore() + disc(dice, 18, 1, "harbour"), [(0, 0)]
    while len(centres) <= 6:
        start, angle = centres[int(dice.random() * len(centres))], math.tau * dice.random()
        end = (start[0] + 2.9 * math.cos(angle), start[1] + 2.9 * math.sin(angle))
        if all(math.dist(end, centre) > 2.8 for centre in centres):
            n = len(centres)
            fleet += lane(dice, 7, start, end, f"strait{n}") + disc(dice, 16 + 4 * n, 1, f"island{n}", end)
            centres.append(end)
    return fleet


def cove(dice):
    near, far = disc(dice, 12, 1, "harbour"), disc(dice, 14, 1, "island1", (2.8, 0))
    return shore(-0.5) + near + lane(dice, 4, (0, 0), (2.8, 0), "strait1") + far


def open_water(dice, boats):
    """30 boats in range, whatever the size of the fleet."""
    return shore() + disc(dice, boats, math.sqrt(boats / 30), "sea")


def neighbours(fleet):
    """For each station, those in its range."""
    squares = defaultdict(list)
    for station, (x, y, _) in enumerate(fleet):
        squares[math.floor(x), math.floor(y)].append(station)

    def of(station):
        x, y, _ = fleet[station]
        around = itertools.product(*(range(math.floor(v) - 1, math.floor(v) + 2) for v in (x, y)))
        nearby = (other for square in around for other in squares[square] if other != station)
        return sorted(other for other in nearby if math.dist((x, y), fleet[other][:2]) <= 1)

    return [of(station) for station in range(len(fleet))]


def hops(near):
    """From shore to the farthest boat, or None if some boat is out of reach."""
    reached, front, count = {0}, {0}, 0
    while front := {other for station in front for other in near[station]} - reached:
        reached |= front
        count += 1
    return count if len(reached) == len(near) else None


def connected(draw, seed):
    """The first fleet from `draw` in which every boat can be reached."""
    dice = random.Random(seed)
    fleets = (draw(dice) for _ in range(MAX_DRAWS))
    return next(fleet for fleet in fleets if hops(neighbours(fleet)))


def describe(fleet):
    near = neighbours(fleet)
    degree = sum(map(len, near)) / len(near)
    return f"{len(fleet) - 1} boats, {hops(near)} hops, mean degree {degree:.1f}, shore hears {len(near[0])}"


def write(fleet, path):
    rows = (f"{f'boat{n:04}' if n else 'shore'},{x},{y},{group}\n" for n, (x, y, group) in enumerate(fleet))
    path.write_text("name,x,y,group\n" + "".join(rows))


def read(path):
    with open(path) as file:
        return [Place(float(row["x"]), float(row["y"]), row["group"]) for row in csv.DictReader(file)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="1 gives the fleets that are checked in")
    parser.add_argument("--out", type=Path, default=OWN)
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    for draw in (anchorage, straits, edge, sparse, isles, cove, scatter):
        fleet = connected(draw, args.seed)
        write(fleet, args.out / f"{draw.__name__}.csv")
        print(f"{draw.__name__}: {describe(fleet)}")


if __name__ == "__main__":
    main()
