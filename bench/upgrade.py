#!/usr/bin/env python3
"""Times real daemons as they upgrade their own program, on the network of the race (peers/shaped.py).

Prints the seconds from `publish` until the last boat holds the release, from the order until the last has
kept it, and from its rollback until the last has left it. Fails if any detector was disturbed.
"""

import argparse
from functools import partial
from pathlib import Path

import figures
import fleets
import programs
from launched import Launched, UpgradeHeat
from peers.shaped import Shaped

LIMIT_S = 3600


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release", type=Path, help="a folder with driftnet-x86_64 and driftnet-aarch64")
    parser.add_argument(
        "--current", type=Path, help="the program, beside its launcher (default: build this tree)"
    )
    parser.add_argument("--fleet", type=Path, default=fleets.OWN / "cove.csv")
    parser.add_argument("--order", default="stage 2 --percent 100", help="or, for example, 'rollout 2'")
    parser.add_argument("--keep", type=Path, help="a folder in which to leave the stations and their logs")
    args = parser.parse_args()
    fleet = partial(
        Launched, program=programs.current(args, "driftnet"), radio="links", lists_neighbours=True
    )
    heat = UpgradeHeat(fleets.read(args.fleet), Shaped, fleet, 0, LIMIT_S, args.release.resolve(), args.order)
    result = heat.run(keep=args.keep and args.keep.resolve())
    figures.print_table(list(result), [[figures.shown(value, 1) for value in result.values()]])


if __name__ == "__main__":
    main()
