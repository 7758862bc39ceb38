"""Kills that are aimed at the worst moments, by what a daemon has just logged."""

import glob
from collections.abc import Callable
from pathlib import Path
from time import sleep

from faults import Faults
from station import Station

# The chance of a kill within 30 ms of each line.
BOAT_AIMS = {"progress": 0.02, "heard_stage": 0.02, "delivered": 0.02, "heard_rollback": 0.03, "built": 0.04}
SHORE_AIMS = {"audit": 0.2}
MOST_WRECKS = 3
BLOCK = 1 << 20


class Aims:
    def __init__(self, faults: Faults) -> None:
        self.faults, self.fleet, self.dice = faults, faults.fleet, faults.dice
        self.recalled: set[int] = set()
        self.wrecked: set[Station] = set()
        self.fleet.thread(self.watch_detectors)

    def hear(self, station: Station, line: dict) -> None:
        if station not in self.fleet.stations:
            return
        event = line.get("event", "")
        if event == "heard_rollback" and line["version"] not in self.recalled:
            self.recalled.add(line["version"])
            self.outrun(station, line["version"])
        aims = BOAT_AIMS if station.role == "boat" else SHORE_AIMS if self.fleet.work.has_health else {}
        if self.dice.random() < aims.get(event, 0):
            self.inflict(self.crash, station)

    def watch_detectors(self) -> None:
        """Aims at the moments when a detector is called, and when it answers."""
        sizes = dict.fromkeys(self.fleet.boats, 0)
        while self.fleet.faulty:
            sleep(0.02)
            for boat, before in sizes.items():
                calls = Path(boat.folder, "calls")
                sizes[boat] = calls.stat().st_size if calls.exists() else 0
                if sizes[boat] > before and self.dice.random() < 0.05:
                    self.inflict(self.crash, boat)

    def inflict(self, fault: Callable[[Station], None], station: Station) -> None:
        def strike() -> None:
            fault(station)
            # A start repeats old lines, which are not worth aiming at.
            sleep(self.dice.choice([0.02, 1]))
            station.busy.release()

        if self.fleet.faulty and station.busy.acquire(blocking=False):
            self.fleet.thread(strike)

    def crash(self, station: Station) -> None:
        sleep(0.01 * self.dice.random() ** 2)
        (self.faults.tamper if station.role == "boat" else self.faults.kill)(station)

    def outrun(self, first: Station, version: int) -> None:
        """Wrecks the boat on that version which is likely to be the last to hear of its rollback."""
        free = [it for it in self.fleet.boats if it not in self.faults.corrupted and not it.busy.locked()]
        boats = [boat for boat in free if boat.has().removesuffix("sick") == f"v{version}"]
        if boats and len(self.wrecked) < MOST_WRECKS:
            boat = max(boats, key=lambda boat: abs(boat.position - first.position))
            self.wrecked.add(boat)
            self.inflict(lambda _: self.faults.kill(boat, lambda: self.wreck(boat), rest=0), boat)

    def wreck(self, boat: Station) -> None:
        """Corrupts every block of every model but the current one, which is more than the parity can
        repair."""
        self.faults.corrupted.add(boat)
        self.fleet.note("wreck", at=boat.name)
        current = Path(boat.data.folder, "current/w.bin").resolve()
        for file in map(Path, glob.glob(f"{boat.data.folder}/versions/*[0-9a-f]/w.bin")):
            if file != current:
                places = range(BLOCK // 4, file.stat().st_size, BLOCK)
                self.faults.scribble(boat, boat.data, [str(file)], list(places))
