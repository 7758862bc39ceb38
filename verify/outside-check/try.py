#!/usr/bin/env python3
"""Runs scripted trials on real daemons, side by side, each in namespaces of its own. It needs root.
Exits 0 if every promise was kept, 1 if one was broken, and 2 if a trial could not be made."""

import argparse
import os
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import time as now

from run import NAMESPACES, a_fleet, save
from trials import TRIALS, Broken, Sea
from work import Work

KEPT, BROKEN, FAILED = 0, 1, 2


def play(name: str, options: argparse.Namespace) -> int:
    function, _, boats = TRIALS[name]
    with a_fleet(options.binary, options.seed, options.radio, Work(boats=boats)) as fleet:
        try:
            function(Sea(fleet, options.older))
            return KEPT
        except Broken as broken:
            print(f"    {broken}")
            print(f"    The relay delayed a datagram by {fleet.relay.worst_delay_s:.1f} s at worst.")
            save(fleet.collect(), Path(tempfile.gettempdir(), f"trial-{name}-{options.seed}.jsonl.xz"))
            return BROKEN


def play_apart(name: str) -> int:
    began, command = now(), [*NAMESPACES, sys.executable, *sys.argv]
    done = subprocess.run(command, env=dict(os.environ, TRIAL=name), capture_output=True, text=True)
    code = done.returncode if done.returncode in (KEPT, BROKEN) else FAILED
    promises = ", ".join(map(str, TRIALS[name][1]))
    print(f"{['kept', 'BROKEN', 'FAILED'][code]:8}{name} (promises {promises}): {now() - began:.0f} s")
    print(done.stdout + done.stderr, end="", flush=True)
    return code


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("names", nargs="*", help="by default, all")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--radio", choices=["links", "channel"], default="links")
    parser.add_argument(
        "--older", type=os.path.abspath, help="an earlier build, for a fleet of mixed versions"
    )
    parser.add_argument("--jobs", type=int, default=8)
    options = parser.parse_intermixed_args()
    if name := os.environ.get("TRIAL"):
        return play(name, options)
    # The largest fleets have the longest trials.
    names = options.names or sorted(TRIALS, key=lambda name: -TRIALS[name][2])
    with ThreadPoolExecutor(options.jobs) as pool:
        return max(pool.map(play_apart, names))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(FAILED)
