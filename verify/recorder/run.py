#!/usr/bin/env python3
"""Records what Driftnet's clients send and get back while real daemons fail under load, and checks that against
the list of promises. Exits 0 if every promise was kept, 1 if one was broken, and 2 if the run could not be made."""

import argparse
import itertools
import json
import lzma
import os
import subprocess
import sys
import tempfile
import traceback
from collections import Counter
from pathlib import Path
from time import sleep
from time import time as now

from checks import violations
from clients import Clients
from disks import sh
from doctor import doctor
from faults import BOAT_FAULTS, BOAT_START_FAULTS, SHORE_FAULTS, SHORE_START_FAULTS, Faults
from officer import Officer
from pipeline import Pipeline
from world import World

NAMESPACES = ["unshare", "--mount", "--net"]


def play(world, seconds, without, starts):
    clients = Clients(world)
    pipeline = Pipeline(world, clients)
    officer = Officer(world, clients, pipeline)
    faults = Faults(world, clients, officer.tempt)
    for station in world.stations:
        faults.boot(station)
    world.thread(world.restart_what_ends)
    for stations, every in [([world.shore], 0.4), (world.boats, 0.1), (world.boats, 0.1)]:
        world.thread(clients.watch, stations, every)
    sleep(10)
    threads = [world.thread(pipeline.run, faults.terminate), *officer.go_on_duty()]
    if "all" not in without:
        some = lambda weights: {name: weight for name, weight in weights.items() if name not in without}
        at_sea = some(BOAT_FAULTS | (BOAT_START_FAULTS if starts else {}))
        ashore = some(SHORE_FAULTS | (SHORE_START_FAULTS if starts else {}))
        threads += [world.thread(faults.hurt, world.boats, at_sea, (0, 4)) for _ in range(4)]
        threads += [world.thread(faults.hurt, [world.shore], ashore, (6, 20))]
        threads += map(world.thread, [faults.hurt_detectors, faults.partitions, faults.webhook_outages])
        threads += [world.thread(faults.blackouts)] if starts else []
    end = now() + seconds
    while now() < end and not world.failure:
        sleep(0.5)
    world.faulty = False
    for thread in itertools.chain(threads, officer.errands):
        thread.join(200)
    world.note("calm")
    if not world.failure:
        pipeline.run_in_the_calm()


def record(options):
    sh("ip link set lo up")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        world = World(str(options.binary.resolve()), folder, options.seed, options.radio, options.deltas)
        try:
            play(world, options.seconds, options.without.split(","), options.starts)
            world.over = True
            events = world.collect()
        finally:
            world.close()
    path = options.out or Path(tempfile.gettempdir(), f"record-{options.seed}-{options.radio}.jsonl")
    path.write_text("".join(json.dumps(event) + "\n" for event in events))
    print(f"The record is {path}. It covers {events[-1]['t'] - events[0]['t']:.0f} s.")
    if world.failure:
        raise RuntimeError(f"The recorder failed:\n{world.failure}")
    return events


def read(path):
    with (lzma.open if path.suffix == ".xz" else open)(path, "rt") as lines:
        return [json.loads(line) for line in lines]


def judge(events, show):
    happened = Counter(event.get("what", event["kind"]) for event in events)
    confirmed = Counter(
        event["args"][0] for event in events if event["kind"] == "command" and event["rc"] == 0
    )
    print(f"Recorded: {dict(happened)}\nConfirmed: {dict(confirmed)}")
    breaches, excused = 0, Counter()
    for name, promises, cases, broken in violations(events):
        bare = [text for excuse, text in broken if not excuse]
        breaches += len(bare)
        excused.update(excuse for excuse, _ in broken if excuse)
        state = "BROKEN" if bare else "excused" if broken else "kept" if cases else "no case"
        print(f"{state:8}{name} (promises {', '.join(map(str, promises))}): {len(bare)} of {cases}")
        for text in bare[:show]:
            print(f"            {text[:500]}")
        for excuse, count in Counter(excuse for excuse, _ in broken if excuse).items():
            print(
                f"            [{excuse}, {count}] {next(text for it, text in broken if it == excuse)[:300]}"
            )
    print(f"Beyond any fix: {dict(excused)}")
    print(
        f"Promises were broken {breaches} times."
        if breaches
        else "Every other promise that was checked was kept."
    )
    return not breaches


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("binary", type=Path, help="the driftnet program, or a saved record to judge again")
    add("seed", type=int, nargs="?", default=1)
    add("--radio", choices=["links", "channel"], help="default: links if the seed is odd")
    add("--seconds", type=int, default=240, help="how long the faults last")
    add(
        "--deltas",
        type=int,
        default=12,
        help="disk.deltas; with 2, boats that fall behind must search for models",
    )
    add(
        "--without",
        default="",
        help="faults to leave out, such as old_disk,blank_disk; `all` makes a control run",
    )
    add("--starts", action="store_true", help="add faults that aim at a daemon's start, and at its fallbacks")
    add("--show", type=int, default=3, help="examples to print for each check")
    add("--out", type=Path, help="where to save the record; default: a temporary file")
    add("--doctor", action="store_true", help="falsify the record once for each check, and see that it fails")
    options = parser.parse_args()
    options.radio = options.radio or ["channel", "links"][options.seed % 2]
    return options


def main():
    options = parse()
    if ".jsonl" in options.binary.suffixes:
        events = read(options.binary)
    elif os.environ.get("IN_NAMESPACES"):
        events = record(options)
    elif subprocess.run([*NAMESPACES, "true"]).returncode:
        raise RuntimeError("This needs root, for namespaces and loop devices.")
    else:
        os.execvpe("unshare", [*NAMESPACES, sys.executable, *sys.argv], dict(os.environ, IN_NAMESPACES="1"))
    return doctor(events) if options.doctor else judge(events, options.show)


if __name__ == "__main__":
    try:
        sys.exit(not main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
