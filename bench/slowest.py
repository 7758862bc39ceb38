#!/usr/bin/env python3
"""What killed relays, a deaf boat and a late island cost, against the same fleet and seed undisturbed."""

import itertools
import math

import figures
import lab
import programs

CALM = "isles"
# As in scenarios/own/deaf-*.toml and rejoin-*.toml.
DEAF_BOAT, HEALED_AT = "boat0001", 600


def last_connected(result):
    """The fleet has settled only once every boat that the release can still reach holds it."""
    return math.inf if result.report["settled_s"] is None else max(result.delivered.values())


def last_of_the_others(result):
    others = [time for boat, time in result.delivered.items() if boat not in ("shore", DEAF_BOAT)]
    return max(others) if len(others) == result.report["boats"] - 1 else math.inf


def catching_up(result):
    return result.last_s - HEALED_AT


MEASURES = {
    "killed": ("the last boat still connected", last_connected),
    "deaf": ("the last of the other boats", last_of_the_others),
    "rejoin": ("from rejoining to the last boat", catching_up),
}


def main():
    args = lab.parser(__doc__, seeds=[1, 2, 3]).parse_args()
    labs = programs.both(args, "driftnet-lab")
    runs = {
        (radio, case, name, seed): lab.Run(labs[name], lab.SCENARIOS / "own" / f"{case}-{radio}.toml", seed)
        for radio, case, name, seed in itertools.product(args.radios, [CALM, *MEASURES], labs, args.seeds)
    }
    results = lab.results(runs, args.jobs)

    def row(radio, case, name):
        what, measure = MEASURES[case]
        times = [measure(results[radio, case, name, seed]) for seed in args.seeds]
        calm = [results[radio, CALM, name, seed].last_s for seed in args.seeds]
        worst = max(time / usual for time, usual in zip(times, calm))
        listed = (" / ".join(map(figures.shown, each)) for each in (times, calm))
        return f"`{case}-{radio}`", what, name, *listed, f"{worst - 1:+.0%}"

    header = ["Scenario", "Measured", "Program", "Seconds", "Undisturbed", "Worst"]
    figures.print_table(header, itertools.starmap(row, itertools.product(args.radios, MEASURES, labs)))


if __name__ == "__main__":
    main()
