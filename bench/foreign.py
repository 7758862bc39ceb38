#!/usr/bin/env python3
"""Runs real daemons on networks that we did not write, and the simulator on the same fleet with the same timing.

Writes foreign.csv and prints a table. Exits with 1 if a boat was left without the release, or ns-3 fell behind.
"""

import argparse
import math
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import figures
import fleets
import lab
import programs
from peers import wifi
from peers.contestants import Driftnet
from peers.heat import Heat, RollbackHeat
from peers.shaped import Shaped

PACKAGES = "g++ iproute2 libns3-dev nftables ns3 procps util-linux"
# If ns-3 is later than this one time in a hundred, it is the machine that was measured. The rig has the same limit.
LAG_LIMIT_MS = 5
# As in cove-rollback.toml.
FIRST_SIZE, ROLL_BACK_AFTER_S = 300_000, 45


@dataclass
class Network:
    radio: str
    timing: tuple[str, ...]  # What makes the lab's radio most like it.
    lists_neighbours: bool = False
    exponent: float = 0  # Of ns-3's path loss.


WIFI = ("radio.preamble=386us", "radio.window=32")
ETHERNET = ("radio.preamble=56us",)  # The kernel counts its 14 bytes of header.
# Far over water, power falls with the fourth power of distance, as it does on the lab's physical radio.
NETWORKS = {
    "ns-3": Network("channel", WIFI),
    "ns-3-path-loss": Network("channel", (*WIFI, "radio.propagation=physical"), exponent=4),
    "kernel": Network("links", ETHERNET),
    "kernel-listed": Network("links", ETHERNET, lists_neighbours=True),
}


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--networks", nargs="+", choices=NETWORKS, default=NETWORKS)
    parser.add_argument("--fleet", type=Path, default=fleets.OWN / "cove.csv")
    parser.add_argument("--megabytes", type=float, default=9)
    parser.add_argument(
        "--rollback", action="store_true", help="roll the release before it back, under its load"
    )
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="for ns-3 and the simulator")
    parser.add_argument("--limit", type=float, default=1800, help="seconds allowed for one run")
    parser.add_argument("--jobs", type=int, default=3, help="runs side by side; each needs half a core")
    parser.add_argument(
        "--programs", type=Path, help="a folder with both programs (default: build this tree)"
    )
    parser.add_argument("--keep", action="store_true", help="keep each run's logs and data among the results")
    parser.add_argument("--out", type=Path, default=programs.OUT, help="a folder for the results")
    return parser.parse_args()


def heat(args, daemon, ns3, network, seed):
    if network.radio == "channel":
        join = partial(wifi.Wifi, program=ns3, exponent=network.exponent, seed=seed)
    else:
        join = partial(Shaped, loses_arp=True)
    driftnet = partial(
        Driftnet, program=daemon, radio=network.radio, lists_neighbours=network.lists_neighbours
    )
    usual = (fleets.read(args.fleet), join, driftnet, int(args.megabytes * 1e6), args.limit)
    return RollbackHeat(*usual, FIRST_SIZE, ROLL_BACK_AFTER_S) if args.rollback else Heat(*usual)


def simulation(args, simulator, network, seed):
    scenario, publish = ("cove-rollback.toml", 2) if args.rollback else ("cove-channel.toml", 0)
    changes = [f"fleet.positions={args.fleet.resolve()}", f"fleet.model={args.megabytes + 10}MB"]
    changes += [f"event.{publish}.delta={args.megabytes}MB", f"radio.kind={network.radio}"]
    changes += ["radio.latency=0s", "radio.jitter=0s", *network.timing]
    return lab.Run(simulator, fleets.OWN / scenario, seed, tuple(changes))


def columns(real, report):
    simulated = report["releases"][-1]["last_s"] or math.inf
    row = {"Last boat, s": f"{real['last_s']:.1f}", "In sim": f"{simulated:.1f}"}
    row["Gap"] = f"{real['last_s'] / simulated - 1:+.0%}"
    for rollback in report["rollbacks"]:
        row["Rollback heard, s"] = f"{real['last_heard_s']:.2f}"
        row["Heard in sim"] = f"{rollback['last_heard_s'] or math.inf:.2f}"
    lags = [f"{real[key]:.1f}" for key in ("lag_p99_ms", "lag_worst_ms") if key in real]
    return row | {"ns-3 late, ms: p99 / worst": " / ".join(lags)}


def main():
    args = arguments()
    if not all(map(shutil.which, ["g++", "ip", "nft", "sysctl", "tc", "unshare"])):
        sys.exit(f"A tool is missing. Put /usr/sbin on PATH, and on Debian run: apt-get install {PACKAGES}")
    daemon, simulator = (
        args.programs.resolve() / name if args.programs else programs.build(programs.ROOT, name)
        for name in ("driftnet", "driftnet-lab")
    )
    ns3 = wifi.build() if any(NETWORKS[name].radio == "channel" for name in args.networks) else None
    runs = [(name, seed) for seed in args.seeds for name in args.networks]

    def play(name, seed):
        keep = args.out.resolve() / f"{name}-{seed}" if args.keep else None
        real = heat(args, daemon, ns3, NETWORKS[name], seed).run(keep)
        print(name, seed, real, file=sys.stderr)
        return real

    with ThreadPoolExecutor(args.jobs) as pool:
        real = dict(zip(runs, pool.map(play, *zip(*runs))))
    simulations = {(name, seed): simulation(args, simulator, NETWORKS[name], seed) for name, seed in runs}
    simulated = lab.results(simulations, args.jobs)

    table = {run: columns(real[run], simulated[run].report) for run in sorted(runs)}
    header, rows = ["Network", "Seed", *table[runs[0]]], [[*run, *row.values()] for run, row in table.items()]
    figures.write_csv(args.out / "foreign.csv", header, rows)
    figures.print_table(header, rows)
    sys.exit(
        any(math.isinf(run["last_s"]) or run.get("lag_p99_ms", 0) > LAG_LIMIT_MS for run in real.values())
    )


if __name__ == "__main__":
    main()
