#!/usr/bin/env python3
"""Times other traffic's round trip between shore and one boat, while real daemons deliver a release on links.

The network is the race's (peers/shaped.py), with a plain queue or one that heeds priority. Prints a table.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import figures
import fleets
import programs
from peers.contestants import Driftnet
from peers.heat import PingedHeat
from peers.shaped import PLAIN_QUEUE, Shaped

LAYOUTS = {"one-hop": fleets.shore() * 2, "cove": fleets.read(fleets.OWN / "cove.csv")}
QUEUES = {"plain": PLAIN_QUEUE, "priority": "pfifo_fast"}
FIGURES = {"last_s": "Delivery, s", "median_ms": "Round trip, median ms", "p99_ms": "99th percentile"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    programs.add_arguments(parser, "driftnet")
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=LAYOUTS)
    parser.add_argument("--queues", nargs="+", choices=QUEUES, default=QUEUES)
    parser.add_argument("--megabytes", type=float, default=9)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=8, help="runs side by side")
    args = parser.parse_args()
    heats = {
        (layout, queue, name): PingedHeat(
            LAYOUTS[layout],
            partial(Shaped, queue=QUEUES[queue]),
            partial(Driftnet, program=program, radio="links", lists_neighbours=True),
            int(args.megabytes * 1e6),
            limit_s=600,
        )
        for name, program in programs.both(args, "driftnet").items()
        for layout in args.layouts
        for queue in args.queues
    }
    order = list(heats) * args.runs
    with ThreadPoolExecutor(args.jobs) as pool:
        results = list(zip(order, pool.map(lambda entry: heats[entry].run(), order), strict=True))
    rows = [
        [
            *entry,
            *(", ".join(figures.shown(run[key], 1) for of, run in results if of == entry) for key in FIGURES),
        ]
        for entry in sorted(heats)
    ]
    figures.print_table(["Layout", "Queue", "Program", *FIGURES.values()], rows)


if __name__ == "__main__":
    main()
