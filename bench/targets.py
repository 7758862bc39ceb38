#!/usr/bin/env python3
"""Runs the main job's scenarios on the given seeds, and prints each against its target as Markdown.

Exits with 1 if any run misses what its file expects.
"""

import sys
import tomllib

import figures
import lab
import programs

TARGETS = {
    "channel": ["kestrel", "open-water", "line", "slow-radio", "rough", "wide-sense", "bay"],
    "links": ["kestrel", "open-water", "bay"],
}
OWN = [f"own/{fleet}" for fleet in ("anchorage", "straits", "edge", "sparse", "isles", "cove")]


def target(scenario):
    return tomllib.loads(scenario.read_text())["expect"].get("delivered_within", {}).get("time", "")


def met(result):
    return not result.report["unmet"] and not result.report["violations"]


def cells(results):
    times = [result.last_s for result in results]
    return [
        " / ".join(map(figures.shown, times)),
        f"**{figures.shown(max(times))}**",
        f"{max(result.report['air']['busiest_link'] for result in results):.2f}",
        f"{sum(map(met, results))} of {len(results)}",
    ]


def main():
    parser = lab.parser(__doc__, seeds=[1, 2, 3, 4, 5])
    parser.add_argument("--own", action="store_true", help="run the fleets in scenarios/own instead")
    parser.add_argument("--compare", action="store_true", help="add a row for the baseline")
    args = parser.parse_args()
    program = "driftnet-lab"
    labs = programs.both(args, program) if args.compare else {"current": programs.current(args, program)}
    names = [f"{fleet}-{radio}" for radio in args.radios for fleet in (OWN if args.own else TARGETS[radio])]
    files = {name: lab.SCENARIOS / f"{name}.toml" for name in names}
    rows = [(name, which) for name in names for which in labs]
    runs = {
        (name, which, seed): lab.Run(labs[which], files[name], seed)
        for name, which in rows
        for seed in args.seeds
    }
    results = lab.results(runs, args.jobs)

    seeds = " / ".join(map(str, args.seeds))
    figures.print_table(
        ["Scenario", "Program", "Target", f"Last boat, s (seeds {seeds})", "Worst", "Busiest link", "Met"],
        [
            [f"`{name}`", which, target(files[name]), *cells([results[name, which, s] for s in args.seeds])]
            for name, which in rows
        ],
    )
    sys.exit(not all(met(result) for (_, which, _), result in results.items() if which == "current"))


if __name__ == "__main__":
    main()
