#!/usr/bin/env python3
"""Runs real driftnet daemons under load and faults, then checks the record against each promise."""

import argparse
import collections
import json
import os
import shutil
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

from air import Air
from fleet import Fleet
from load import Models
from promises import breaches
from promises.fleet import the_fleet_catches_up_and_loses_nothing as caught_up
from record import Record
from relay import Relay
from tap import Tap
from thieves import Thief
from work import WORK

SHOWN = 5


def background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def watch(fleet, over):
    """Looks at every boat's disk about once a second, until the run is over."""
    while not over.is_set():
        for boat in fleet.boats:
            boat.look()
            time.sleep(1 / len(fleet.boats))


def settle(fleet):
    deadline = time.time() + fleet.work.catch_up_limit
    while True:
        time.sleep(3)
        for station in fleet.stations:
            ok, answer = station.run("status", "--json")
            station.note("status", ok=ok, answer=answer)
        if not any(breaches(list(fleet.record.lines), [caught_up]).values()) or time.time() > deadline:
            return


def play(options, folder):
    record, work = Record(folder / "record.jsonl"), WORK[options.work]
    relay = Relay(options.seed, Air(options.radio, work.mbps))
    settings = {key: getattr(work, key) for key in ("share", "history", "deltas", "has_rollouts")}
    record.add("sea", "work", name=options.work, boats=options.boats, **settings)
    models = Models(folder, record, options.seed)
    fleet = Fleet(options.binary.resolve(), folder, record, relay, options, models.make(1))
    record.add("sea", "grid", in_range=relay.in_range)
    tap = Tap(record, folder / "fleet")
    relay.taps = {station.name: tap for station in fleet.stations}
    for boat in fleet.captured:
        boat.note("captured")
        relay.thieves[boat.name] = Thief(boat, options.seed)
    background(relay.run)
    over = threading.Event()
    watcher = background(watch, fleet, over)
    everyone = [*fleet.stations, *fleet.captured, fleet.stranger]
    # A thread that died would leave a gentler run, which might pass. A shell's `&` has SIGINT ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.excepthook = lambda failure: (sys.excepthook(*failure[:3]), os.kill(os.getpid(), signal.SIGINT))
    try:
        for boat in fleet.boats:
            boat.snapshot()
        for station in everyone:
            station.start()
        time.sleep(2)
        until = time.time() + options.seconds
        faults = background(work.faults(fleet, options.seed).run, until)
        work.load(fleet, models, options.seed).run(until)
        faults.join()
        settle(fleet)
        for station in fleet.stations:
            station.weigh()
            station.note("air", busiest=relay.air.busiest(station.name))
        # Shore never stops writing, so its log is read once more, when all else is on record.
        asked, (ok, answer) = time.time(), fleet.shore.run("status", "--json")
        fleet.shore.note("last_audit", t=asked, entries=answer["fleet"]["audit"] if ok else [])
        print(f"The relay carried {relay.carried} datagrams and forged {relay.forged}.")
        print("Tapped:", ", ".join(f"{count} {what}" for what, count in sorted(tap.counts.items())))
        return list(record.lines)
    finally:
        # The folder may be removed next, so wait until nothing reads or writes it.
        over.set()
        started = [station.process for station in everyone if station.process]
        for process in started:
            process.kill()
        for process in started:
            process.wait()
        watcher.join()


def judge(lines):
    def label(line):
        detail = line.get("aim") or (line.get("command") if line.get("ok") else None)
        return f"{line['what']}:{detail}" if detail else line["what"]

    counts = collections.Counter(label(line) for line in lines if line["station"] != "stranger")
    print(", ".join(f"{count} {what}" for what, count in sorted(counts.items())))
    healed = next(line["t"] for line in lines if line["what"] == "healed")
    busiest = max(line["busiest"] for line in lines if line["what"] == "air")
    ended = max(line["t"] for line in lines if line["what"] == "status")
    print(f"The record ends {ended - healed:.0f} s after healing. The busiest radio was at {busiest:.1%}.")
    verdicts = breaches(lines)
    for promise, found in verdicts.items():
        print(f"{f'BROKEN x{len(found)}' if found else 'kept':11} {promise.replace('_', ' ')}")
        for line, why in found[:SHOWN]:
            print(f"    {why}: {json.dumps(line)}")
    return not any(verdicts.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the driftnet program, or a record.jsonl to judge again")
    parser.add_argument("seed", type=int, nargs="?", default=1)
    parser.add_argument("--radio", choices=["links", "channel"], help="default: links if the seed is odd")
    parser.add_argument("--work", choices=WORK, default="by-hand", help="see work.py")
    parser.add_argument("--boats", type=int, default=30)
    parser.add_argument("--seconds", type=float, default=150, help="how long load and faults go on")
    parser.add_argument(
        "--keep", action="store_true", help="keep the record and the disks of a run that passes"
    )
    options = parser.parse_args()
    if options.binary.suffix == ".jsonl":
        return judge([json.loads(text) for text in options.binary.read_text().splitlines()])
    options.radio = options.radio or ["channel", "links"][options.seed % 2]
    folder = Path(tempfile.mkdtemp(prefix="outside-check-"))
    print(
        f"Seed {options.seed}, {options.work}, {options.boats} boats on {options.radio}, in {folder}",
        flush=True,
    )
    passed = judge(play(options, folder))
    if passed and not options.keep:
        shutil.rmtree(folder, ignore_errors=True)
    return passed


if __name__ == "__main__":
    sys.exit(not main())
