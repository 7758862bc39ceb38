"""The record of a run of daily work, indexed."""

import math
from collections.abc import Iterator
from functools import partial
from itertools import pairwise

from events import Event
from promises import registry
from several.history import History, read_entry

CHECKS: registry.Checks = []
check = partial(registry.check, into=CHECKS)

DAY_S = 86400
# Every hold has this length, so a later one never ends an earlier one early.
HOLD_S = 50


def true_time(shown: float, about: float) -> float:
    """Clocks are only ever wrong by whole days, and no run lasts for half a day."""
    return shown - round((shown - about) / DAY_S) * DAY_S


class Logbook(History):
    def __init__(self, events: list[dict]) -> None:
        super().__init__(events)
        self.harbour = self.all["harbour"][0]
        for c in [it for it in self.commands if it.verb in ("approve", "waive")]:
            c.release = (c.track, int(c.args[1]))
        # Every entry that shore ever made, also those that an image took away.
        made = [*self.entries.values(), *(read_entry(e.entry) for e in self.all["log audit"])]
        for entry in made:
            entry.unix_s = true_time(entry.unix_s, self.setup.t)
        self.made = sorted(
            {(e.unix_s, e.serial, e.action): e for e in made}.values(), key=lambda e: (e.unix_s, e.serial)
        )
        if self.all["image"]:
            self.log = self.made

    def given(self, *words: str) -> list[Event]:
        """The commands that begin with these words."""
        return [c for c in self.commands if tuple(c.args[: len(words)]) == words]

    def seen(self, station: str, since: float = 0, until: float = math.inf) -> list[Event]:
        """The answers to `status` that the station gave wholly within this time."""
        return [it for it in self.views if it.at == station and since < it.t and it.end < until]

    def moves(self, boat: str, track: str) -> Iterator[tuple[Event, Event]]:
        """Each load of a higher version than the boat loaded last, and what the detector had just before."""
        highest = math.inf
        for old, new in pairwise(self.detector(boat, track)):
            highest = highest if old.tag == "none" else old.asked
            if new.tag != "none" and new.asked > highest:
                yield old, new

    def reach(
        self, sources: set[str], since: float, until: float, radios: tuple[int, ...] = (1, 2)
    ) -> set[str]:
        """The stations that had a way from one of these, on which nothing failed in all that time."""
        faults = [f for f in self.all["fault"] if f.t <= until and f.end >= since]
        down = {f.at for f in faults if f.what != "detector"}
        # All who are cut off at one time hear one another, so no link to an island is sure.
        down |= {name for f in faults if f.what == "cut" for name in f.island}
        reached, edge = set(), sources - down
        while edge:
            reached |= edge
            for number, radio in enumerate(self.harbour.radios, 1):
                dead = {it for f in faults if f.what == "dead_radio" and f.radio == number for it in f.names}
                for station in reached - dead if number in radios else []:
                    edge = edge | set(radio["in_range"].get(station, [])) - dead - down
            edge -= reached
        return reached
