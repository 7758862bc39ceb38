#!/usr/bin/env python3
"""Prints three-coasts.csv: three drawn fleets of 1,000, each with its shore, whose far ends meet.

Usage: three_coasts.py PATH/TO/driftnet-lab
"""

import cmath
import csv
import subprocess
import sys

SEED = 2440001
FLEETS = {"shore": "survey", "shore-north": "waterways", "shore-south": "patrols"}
# Each fleet's furthest boat lies this many ranges beyond the point where the fleets meet.
OVERLAP = 1.0


def draw(lab: str, kind: str, bearing: float) -> list[complex]:
    """Returns the shore and then its boats, with the shore on this bearing from the meeting point."""
    text = subprocess.check_output([lab, "fleet", kind, f"--seed={SEED}"], text=True)
    points = [complex(float(row["x"]), float(row["y"])) for row in csv.DictReader(text.splitlines())]
    tip = max(points, key=abs)
    return [((tip - point) * abs(tip) / tip - OVERLAP) * cmath.rect(1, bearing) for point in points]


def main() -> None:
    print("name,x,y,group")
    for place, (name, kind) in enumerate(FLEETS.items()):
        shore, *boats = draw(sys.argv[1], kind, cmath.tau * place / len(FLEETS))
        print(f"{name},{shore.real:.4f},{shore.imag:.4f},shore")
        # The rig gives each host consecutive rows, so rows in strips keep most frames on a few hosts.
        boats.sort(key=lambda boat: (boat.real // 2, boat.imag))
        for number, boat in enumerate(boats, 1):
            print(f"{kind[0]}{number},{boat.real:.4f},{boat.imag:.4f},{kind}")


if __name__ == "__main__":
    main()
