#!/usr/bin/env python3
"""Records what Driftnet's clients send and get back while real daemons fail under load, and checks that
against the list of promises. Exits 0 if every promise was kept, 1 if one was broken, and 2 if the run
could not be made."""

import argparse
import itertools
import json
import lzma
import os
import signal
import subprocess
import sys
import tempfile
import threading
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import asdict, replace
from pathlib import Path
from time import sleep
from time import time as now

import daily
import gauges
import several
import starvation
from aims import Aims
from clients import Clients
from disks import sh
from fleet import Fleet
from officer import Officer
from promises import violations
from releases import Releases
from troubles import Troubles
from work import WORK, Work

NAMESPACES = ["unshare", "--mount", "--net"]


@contextmanager
def a_fleet(binary: str, seed: int, radio: str, work: Work, kind: type[Fleet] = Fleet) -> Iterator[Fleet]:
    """The caller must be in namespaces of its own. The disk images are in memory, so a busy host disk
    slows no sync."""
    sh("ip link set lo up")
    # The daemons must be ended even if this program is told to end.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as folder:
        sh(f"mount -t tmpfs -o mode=700 none {folder}")
        try:
            fleet = kind(binary, folder, seed, radio, work)
            try:
                yield fleet
            finally:
                fleet.close()
        finally:
            sh(f"umount --lazy {folder}")


def unleash(fleet: Fleet, faults: Troubles) -> list[threading.Thread]:
    work, threads = fleet.work, []
    if work.aims:
        fleet.listeners.append(Aims(faults).hear)
    if work.boat_faults:
        threads += [
            fleet.thread(faults.hurt, fleet.boats, work.boat_faults, (0, 4)) for _ in range(work.at_once)
        ]
    if work.shore_faults:
        threads.append(fleet.thread(faults.hurt, [fleet.shore], work.shore_faults, (6, 20)))
    return threads + [fleet.thread(getattr(faults, name)) for name in work.troubles]


def play(fleet: Fleet) -> None:
    clients = Clients(fleet)
    pipeline = Releases(fleet, clients)
    officer = Officer(fleet, clients, pipeline)
    faults = Troubles(fleet, clients, officer.tempt)
    for station in fleet.everyone:
        faults.boot(station)
    fleet.thread(fleet.restart_what_ends)
    fleet.thread(gauges.watch_disks, fleet)
    fleet.thread(gauges.watch_the_machine, fleet)
    for stations, every in [([fleet.shore], 0.4), (fleet.boats, 0.1), (fleet.boats, 0.1)]:
        fleet.thread(clients.watch, stations, every)
    sleep(10)
    load = fleet.thread(pipeline.run, faults.terminate)
    duties, troubles = officer.go_on_duty(), unleash(fleet, faults)
    end = now() + fleet.work.seconds
    while now() < end and not fleet.failure:
        sleep(0.5)
    fleet.faulty = False
    for thread in troubles:
        thread.join(200)
    for station in fleet.stations:
        with station.busy:
            pass
    fleet.note("calm")
    for thread in itertools.chain([load], duties, officer.errands):
        thread.join(2 * fleet.work.catch_up_s)
    if fleet.failure:
        return
    pipeline.run_in_the_calm()
    for station in fleet.stations:
        gauges.weigh(fleet, station)
        fleet.note("air", at=station.name, busiest=fleet.relay.air.busiest(station.name))
    clients.status(fleet.shore)


def package_of(work: dict) -> tuple[type[Fleet], Callable, Callable]:
    """The fleet of this kind of run, what plays it, and what judges its record."""
    if work.get("is_daily"):
        return daily.Harbour, daily.play, daily.violations
    if work.get("more_shores") or work.get("more_tracks"):
        return several.Coast, several.play, several.violations
    return Fleet, play, violations


def save(events: list[dict], path: Path) -> None:
    with lzma.open(path, "wt", preset=1) as file:
        file.writelines(json.dumps(event) + "\n" for event in events)
    print(f"The record is {path}. It covers {events[-1]['t'] - events[0]['t']:.0f} s.")


def read(path: Path) -> list[dict]:
    with lzma.open(path, "rt") as lines:
        return [json.loads(line) for line in lines]


def record(options: argparse.Namespace) -> list[dict]:
    work = WORK[options.work].without(options.without.split(","))
    work = replace(work, boats=options.boats or work.boats, seconds=options.seconds or work.seconds)
    kind, player, _ = package_of(asdict(work))
    with a_fleet(str(options.binary.resolve()), options.seed, options.radio, work, kind) as fleet:
        fleet.thread(player, fleet).join()
        fleet.over = True
        events = fleet.collect()
    print(f"The relay carried {fleet.relay.carried} datagrams and forged {fleet.relay.forged}.")
    print(f"Tapped: {dict(fleet.tap.counts)}")
    save(events, options.out or Path(tempfile.gettempdir(), f"{options.work}-{options.seed}.jsonl.xz"))
    if fleet.failure:
        raise RuntimeError(f"The check itself failed:\n{fleet.failure}")
    return events


def describe(events: list[dict]) -> None:
    happened = Counter(event.get("what", event["kind"]) for event in events)
    confirmed = Counter(it["args"][0] for it in events if it["kind"] == "command" and it["rc"] == 0)
    print(f"Recorded: {dict(happened)}\nConfirmed: {dict(confirmed)}")
    print(starvation.describe(events))


def judge(events: list[dict], show: int) -> bool:
    describe(events)
    breaches, work = 0, next(event["work"] for event in events if event["kind"] == "setup")
    *_, verdicts = package_of(work)
    for name, promises, cases, broken in verdicts(events):
        bare = [text for excuse, text in broken if not excuse]
        breaches += len(bare)
        state = "BROKEN" if bare else "excused" if broken else "kept" if cases else "no case"
        print(f"{state:8}{name} (promises {', '.join(map(str, promises))}): {len(bare)} of {cases}")
        for text in bare[:show]:
            print(f"            {text[:500]}")
        for excuse, count in Counter(excuse for excuse, _ in broken if excuse).items():
            print(
                f"            [{excuse}, {count}] {next(text for it, text in broken if it == excuse)[:300]}"
            )
    print(
        f"Promises were broken {breaches} times." if breaches else "No promise was broken without an excuse."
    )
    return not breaches


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("binary", type=Path, help="the driftnet program, or a saved record to judge again")
    add("seed", type=int, nargs="?", default=1)
    add("--radio", choices=["links", "channel"], help="default: links if the seed is odd")
    add("--work", choices=WORK, default="disks", help="see work.py")
    add("--boats", type=int, help="default: as the work says")
    add("--seconds", type=int, help="how long the faults last; default: as the work says")
    add(
        "--without", default="", help="faults to leave out, such as old_disk,pause; `all` makes a control run"
    )
    add("--show", type=int, default=3, help="examples to print for each check")
    add("--out", type=Path, help="where to save the record; default: a temporary file")
    options = parser.parse_args()
    options.radio = options.radio or ["channel", "links"][options.seed % 2]
    return options


def main() -> bool:
    options = parse()
    if ".jsonl" in options.binary.suffixes:
        events = read(options.binary)
    elif os.environ.get("IN_NAMESPACES"):
        events = record(options)
    elif subprocess.run([*NAMESPACES, "true"]).returncode:
        raise RuntimeError("This needs root, for namespaces and loop devices.")
    else:
        os.execvpe("unshare", [*NAMESPACES, sys.executable, *sys.argv], dict(os.environ, IN_NAMESPACES="1"))
    return judge(events, options.show)


if __name__ == "__main__":
    try:
        sys.exit(not main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
