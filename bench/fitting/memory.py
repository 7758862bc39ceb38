#!/usr/bin/env python3
"""Does a station need more memory to build a fitted model than an exact one?"""

import argparse
from pathlib import Path

import commands

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("driftnet", type=Path)
parser.add_argument("base", type=Path)
parser.add_argument("models", nargs="+", type=Path, help="folders that each hold a release")
args = parser.parse_args()
for model in args.models:
    with commands.shore(args.driftnet.resolve(), args.base.resolve()) as shore:
        size = shore.publish(model.resolve())["delta_bytes"] / 1e6
        print(f"{model}: a delta of {size:.1f} MB is built in {shore.memory_to_build():.1f} MB", flush=True)
