#!/usr/bin/env python3
"""Grows a round fleet at one density, to show what each boat pays for the size of the fleet.

Writes growth.csv and growth.svg, and prints a table of the worst seeds.
"""

import itertools

import figures
import fleets
import lab
import programs

DELTA_MB = 1
# The simulator's memory with this fleet is taken as its own, and the rest as the boats'.
FEW = 10
COLUMNS = ["last boat, s", "control a boat, kB", "control a boat, B/s", "memory a boat, kB"]


def measure(result, few):
    """The figures of `COLUMNS`. Memory includes the lab's state for each boat, so it is an upper bound."""
    air, boats = result.report["air"], result.report["boats"]
    control = air["control_share"] * air["copies_sent_per_boat"] * DELTA_MB * 1e6
    memory = (result.peak_bytes - few.peak_bytes) / (boats - FEW)
    return result.last_s, control / 1e3, control / result.last_s, memory / 1e3


def draw_fleet(boats):
    path = programs.OUT / f"open-water-{boats}.csv"
    path.parent.mkdir(parents=True, exist_ok=True)
    fleets.write(fleets.connected(lambda dice: fleets.open_water(dice, boats), seed=1), path)
    return path


def main():
    parser = lab.parser(__doc__, seeds=[1])
    parser.add_argument("--boats", type=int, nargs="+", default=[100, 300, 1000, 3000, 10_000])
    args = parser.parse_args()
    labs = programs.both(args, "driftnet-lab")
    small = (f"event.0.delta={DELTA_MB}MB", f"fleet.model={2 * DELTA_MB}MB", "limit=10m")
    changes = {boats: (f"fleet.positions={draw_fleet(boats)}", *small) for boats in [FEW, *args.boats]}
    runs = {
        (radio, name, boats, seed): lab.Run(
            labs[name], lab.SCENARIOS / "own" / f"edge-{radio}.toml", seed, changes[boats]
        )
        for radio, name, boats, seed in itertools.product(args.radios, labs, changes, args.seeds)
    }
    results = lab.results(runs, args.jobs)
    hops = {boats: result.report["hops"] for (_, _, boats, _), result in results.items()}
    costs = {
        key: [measure(results[*key, seed], results[*key[:2], FEW, seed]) for seed in args.seeds]
        for key in itertools.product(args.radios, labs, args.boats)
    }

    header = ["radio", "program", "boats", "hops", *COLUMNS]
    rows = [[*key, hops[key[2]], *(round(max(c), 1) for c in zip(*seeds))] for key, seeds in costs.items()]
    figures.print_table(header, rows)
    figures.write_csv(args.out / "growth.csv", header, rows)

    def chart(radio, column):
        x_label, x_of = ("hops", hops.get) if column == 0 else ("boats", int)
        lines = {
            name: {x_of(boats): [seed[column] for seed in costs[radio, name, boats]] for boats in args.boats}
            for name in labs
        }
        return figures.Chart(f"{radio}: {COLUMNS[column]}", x_label, lines, log_x=column > 0)

    grid = [[chart(radio, column) for radio in args.radios] for column in range(len(COLUMNS))]
    figures.write_svg(args.out / "growth.svg", grid)


if __name__ == "__main__":
    main()
