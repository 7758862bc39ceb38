#!/usr/bin/env python3
"""Races real daemons against libtorrent over several hops, and against uftp over one.

Every program gets the same bytes and network (peers/shaped.py). Writes race.csv and prints a table.
"""

import argparse
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from statistics import median

import figures
import fleets
import programs
from peers.contestants import Driftnet, Libtorrent, Uftp
from peers.heat import Heat
from peers.shaped import Shaped

PACKAGES = "iproute2 nftables procps python3-libtorrent uftp util-linux"
LAYOUTS = {"cove": fleets.read(fleets.OWN / "cove.csv"), "one-hop": fleets.shore() * 2}


def check_tools():
    has_libtorrent = subprocess.run("/usr/bin/python3 -c 'import libtorrent'", shell=True).returncode == 0
    if not has_libtorrent or not all(
        map(shutil.which, ["ip", "tc", "nft", "sysctl", "unshare", "uftp", "uftpd"])
    ):
        sys.exit(f"A tool is missing. Put /usr/sbin on PATH, and on Debian run: apt-get install {PACKAGES}")


def entries(daemons):
    """(layout, name, contestant). The kernel's shaping has no collisions, so it is no channel beyond one hop."""

    def driftnets(layout, radio):
        for name, program in daemons.items():
            contestant = partial(Driftnet, program=program, radio=radio, lists_neighbours=radio == "links")
            yield layout, f"{name}, {radio}", contestant

    yield "cove", "libtorrent", Libtorrent
    yield from driftnets("cove", "links")
    yield "one-hop", "uftp", Uftp
    yield from driftnets("one-hop", "links")
    yield from driftnets("one-hop", "channel")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    programs.add_arguments(parser, "driftnet")
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=LAYOUTS)
    parser.add_argument("--megabytes", type=float, default=9)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--limit", type=float, default=600, help="seconds allowed for one run")
    parser.add_argument("--jobs", type=int, default=8, help="runs side by side; 8 need about two cores")
    args = parser.parse_args()
    check_tools()
    heats = {
        (layout, name): Heat(LAYOUTS[layout], Shaped, contestant, int(args.megabytes * 1e6), args.limit)
        for layout, name, contestant in entries(programs.both(args, "driftnet"))
        if layout in args.layouts
    }
    # In turn, so that whatever else the machine is doing falls on every program alike.
    order = list(heats) * args.runs
    times = {entry: [] for entry in heats}
    with ThreadPoolExecutor(args.jobs) as pool:
        for entry, took in zip(order, pool.map(lambda entry: heats[entry].run()["last_s"], order)):
            print(*entry, figures.shown(took, 1), file=sys.stderr)
            times[entry].append(took)

    header = ["Layout", "Program", *(f"Run {n + 1}, s" for n in range(args.runs)), "Median", "Worst"]
    rows = [
        [*entry, *(figures.shown(t, 1) for t in [*runs, median(runs), max(runs)])]
        for entry, runs in times.items()
    ]
    figures.write_csv(args.out / "race.csv", header, rows)
    figures.print_table(header, rows)


if __name__ == "__main__":
    main()
