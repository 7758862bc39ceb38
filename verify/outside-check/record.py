"""What follows from the events: what a station could know, what its disks held, and who was in range of
it."""

import math

from events import SECOND_UNWRITABLE, SLACK, Event, Events

# A neighbour in range for this long has sent two hellos or more, and so has had its chance to tell of a
# rollback.
TIME_TO_TELL_S = 10


class Record(Events):
    def banned_at(self, boat: str, version: int) -> float:
        """When the boat first knew that the version was forbidden. A withdrawal is not logged, so it
        counts at once."""
        first = self.saw_rollbacks(boat).get(version, [math.inf])[0]
        return min(first, self.forbidden[version]) if version in self.withdrawn else first

    def was_ailing(self, boat: str, since: float, until: float) -> bool:
        """Whether its detector failed, it lied, or a storm lowered its scores."""
        is_faulty = any(
            f.mode not in ("slow", "late") for f in self.faults(boat, ["detector"], since - 30, until)
        )
        storms = self.faults(None, ["weather"], since - 30, until)
        return is_faulty or boat in self.captured or any(boat in f.boats for f in storms)

    def is_too_old(self, version: int, t: float) -> bool:
        """Whether its delta may have been cleared away."""
        return len({v for v, since in self.published if v > version and since < t}) >= self.work["deltas"]

    def may_be_corrupt(self, boat: str, version: int, t: float) -> bool:
        """Whether the model was corrupted, and the boat has not been seen to repair it before the last 35
        s."""
        hurt = [
            f.t for f in self.faults(boat, ["corrupt"], 0, t) if f.file.startswith(f"versions/{version}-")
        ]
        built = [e.t for e in self.logged(boat, "built") if e.line["version"] == version]
        return any(not any(x < y < t - 35 and self.on_disk(boat, y, t) for y in built) for x in hurt)

    def corruptions(self, boat: str, version: int, t: float) -> list[Event]:
        """The faults that this model still bears. One that has been built or loaded since is sound."""
        mended = self.logged(boat, "built") + self.logged(boat, "activated")
        since = max(
            [e.t for e in mended if e.line["version"] == version and e.t < t and self.on_disk(boat, e.t, t)]
            + [0]
        )
        # A model may be corrupted between its last reading and the line in the log.
        hurt = self.faults(boat, ["corrupt"], 0, t)
        hurt = [f for f in hurt if f.t > since - 2 * SLACK * self.struck_a_running_daemon(f)]
        return [f for f in hurt if f.file.startswith(f"versions/{version}-") and self.on_disk(boat, f.t, t)]

    def struck_a_running_daemon(self, fault: Event) -> bool:
        """Whether the corruption may have come after the daemon's last reading. One during `check` cannot
        have."""
        return not hasattr(fault, "phase") and not self.faults(fault.at, ["down"], fault.t, fault.t)

    def is_wrecked(self, boat: str, t: float) -> bool:
        """Whether the factory version is beyond its parity, and no other sound and live model is left."""
        wrecks = [e for e in self.all("wreck", boat) if e.t < t and self.on_disk(boat, e.t, t)]
        if not wrecks or not self.corruptions(boat, 1, t):
            return False
        loaded = {
            e.line["version"]
            for e in self.logged(boat, "activated")
            if e.t < t and self.on_disk(boat, e.t, t)
        }
        return all(
            self.banned_at(boat, it) < math.inf or self.corruptions(boat, it, t) for it in sorted(loaded)[-3:]
        )

    def on_disk(self, at: str, written: float, t: float, kind: str = "disk") -> bool:
        """Whether what was saved at `written` is in the `data/`, or the `second_disk`, that the station
        has at `t`."""
        for swap in reversed(self.all(kind, at)):
            if written < swap.t <= t:
                if written > swap.taken:
                    return False
                t = swap.taken
        return True

    def survives(self, at: str, known: float, t: float, confirmed: bool = False) -> bool:
        """Whether what the station knew at `known` must be in one of its places at `t`. Unless it had
        confirmed it, it may have died before it could save it."""
        starts = [start.t for start in self.all("start", at) if known < start.t <= t]
        if not starts and not self.faults(at, ["off"], known, t) and self.on_disk(at, known, t):
            return True
        # A rollback is written before it is logged, so only a power cut can then take it.
        is_logged = any(e.t == known for e in self.logged(at, "heard_rollback"))
        if not confirmed and self.faults(at, ["off" if is_logged else "down"], known, known + SLACK):
            return False
        if self.faults(at, ["read_only", "hung"], known - SLACK, known + SLACK):
            return self.reaches_second(at, known, t, confirmed)
        # Each start copies `data/` to the second place.
        copied = [
            x + SLACK
            for x in starts
            if self.on_disk(at, known, x) and not self.faults(at, ["down"], x + 0.5, x + 2 * SLACK)
        ]
        return self.on_disk(at, known, t) or any(
            self.reaches_second(at, x, t, confirmed) for x in [known, *copied] if x < t
        )

    def reaches_second(self, at: str, written: float, t: float, confirmed: bool) -> bool:
        started = max([start.t for start in self.all("start", at) if start.t < written], default=0)
        spoilt = any("records" in f.file for f in self.faults(at, ["second_corrupt"], started, t))
        # The second place is written on a lane of its own, so a kill may come first.
        failing = self.faults(at, SECOND_UNWRITABLE, written - SLACK, written + SLACK)
        failing += [
            f for f in self.faults(at, ["down"], written, written + SLACK) if f.t > written and not confirmed
        ]
        return self.on_disk(at, written, t, "second_disk") and not (spoilt or failing)

    def in_touch(self, at: str, other: str, since: float, until: float) -> bool:
        """The relay parts the stations that any cut has from those that none has."""
        cuts = self.faults(None, ["cut"], since, until)
        moments = [since] + [t + 1e-6 for f in cuts for t in (f.t, f.end) if since < t < until]
        sides = [set().union(*(f.island for f in cuts if f.t <= t <= f.end)) for t in moments]
        is_parted = any((at in side) != (other in side) for side in sides)
        return not is_parted and not self.faults(other, ["down", "paused"], since, until)

    def could_have_been_told(self, at: str, version: int, t: float, by_the_daemon: bool = True) -> bool:
        """Whether a station that had the rollback was in range for long enough, or for all of the
        daemon's wait.

        What loads at boot has waited for nothing, so it is enough that such a station was in range at
        that moment."""
        started = self.started(at, t) if by_the_daemon else t
        stretch = min(t - started, TIME_TO_TELL_S)
        for since in [t - stretch - back for back in range(int(t - stretch - started) + 1)]:
            for other in set(self.setup.neighbours[at]) & set(self.stations):
                knew = [x for x in self.saw_rollbacks(other).get(version, []) if x < since]
                listens = not self.faults(at, ["paused"], since, since + stretch)
                if listens and self.in_touch(at, other, since, since + stretch):
                    if any(self.survives(other, x, since + stretch) for x in knew):
                        return True
        return False

    def is_empty(self, boat: str, t: float) -> bool:
        """Whether it was given a `data/` with nothing in it, or a copy of one such, and has not had a
        model since."""
        swaps = [swap for swap in self.all("disk", boat) if swap.t < t]
        return (
            bool(swaps)
            and (swaps[-1].how == "empty" or self.is_empty(boat, swaps[-1].taken))
            and not any(swaps[-1].t < e.t < t for e in self.logged(boat, "activated"))
        )

    def can_rebuild(self, boat: str, version: int, t: float) -> bool:
        """Whether, by its last answer, it had every delta from the factory version to this one, and none
        was hurt, or has since had to make room for newer ones."""
        views = [
            v for v in self.views[boat] if v.via == "status" and v.end < t and self.on_disk(boat, v.t, t)
        ]
        damage = [f.file for f in self.faults(boat, ["corrupt"], 0, t)]
        while views and version > 1:
            release = views[-1].releases.get(version)
            if not release or release["held_bytes"] < release["delta_bytes"] or release["rolled_back"]:
                return False
            if any(file.startswith(f"chunks/{version}-") for file in damage):
                return False
            newer = {it for it in views[-1].releases if it > version}
            heard = [e.line["version"] for e in self.logged(boat, "heard_release") if views[-1].t < e.t < t]
            if len(newer) < self.work["deltas"] <= len(newer.union(it for it in heard if it > version)):
                return False
            version = release["base"]
        return bool(views)
