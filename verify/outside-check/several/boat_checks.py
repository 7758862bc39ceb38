"""Kestrel's five promises, for each track, from what each detector loaded."""

import math
from collections.abc import Iterator
from itertools import pairwise

from events import REVERT_S, SLACK, Event
from promises.excuses import UNSURE
from promises.registry import Cases

from .history import REFUSED, History, check


@check(155, 160)
def each_track_loads_only_its_own_published_bytes(r: History) -> Cases:
    digests = {it.tag: it.digest for it in r.all["model"]}
    signed = {(c.release, c.tag) for c in r.orders if c.verb == "publish" and c.rc != REFUSED}
    signed |= {((track, 1), "v1" if track == "default" else f"v1-{track}") for track in r.coast.runs}
    for load in r.loads:
        is_signed = (load.release, load.tag) in signed and load.digest == digests[load.tag]
        yield is_signed and load.at in r.coast.runs[load.track], r.loaded(load)


@check(156)
def no_track_loads_a_version_after_its_rollback(r: History) -> Cases:
    for load in r.loads:
        yield load.began < r.heard.get((load.at, load.release), math.inf) + SLACK, r.loaded(load)


@check(156, 162)
def each_track_reverts_in_30_seconds(r: History) -> Cases:
    """The time leaves out the seconds in which the daemon was down or paused. A power cut ends the case."""
    for (boat, release), t in r.heard.items():
        models = r.detector(boat, release[0])
        had = [it for it in models if it.t < t + SLACK and it.release == release and it.tag != "none"]
        later = [it for it in models if had and it.t > had[-1].t]
        if had and not any(it.t < t for it in later):
            ends = [it.t for it in later if it.hook != "stop" and it.release != release]
            is_in_time = min(ends, default=math.inf) <= r.after(boat, t, REVERT_S)
            yield is_in_time, f"{boat} heard of {release} at {r.when(t)}, and had no other model in time"


@check(157)
def each_track_restarts_into_a_model(r: History) -> Cases:
    """A daemon listens for 20 s at most before it loads a model."""
    for c in [it for it in r.commands if it.verb == "recover"]:
        yield c.rc == 0, f"{r.said(c)}: {c.err}"
    for start in r.all["start"]:
        until = start.t + REVERT_S
        for track in r.coast.runs if not r.faults([start.at], start.t + SLACK, until) else []:
            times = [it.t for it in r.detector(start.at, track) if it.tag != "none"]
            if times and times[0] < start.t:
                has_loaded = any(start.t < t < until for t in times)
                yield has_loaded, f"{start.at} started at {r.when(start.t)}, and loaded nothing on {track}"


@check(139, 158)
def no_track_runs_beyond_its_stage(r: History) -> Cases:
    runners: dict[tuple, set[str]] = {}
    for load in [it for it in r.loads if it.asked > 1]:
        percent = r.staged_percent(load.release, load.t)
        share = math.ceil(percent * len(r.coast.runs[load.track]) / 100 - 1e-4)
        boats = runners.setdefault(load.release, set())
        boats.add(load.at)
        yield len(boats) <= share, f"{r.loaded(load)}, as one of {len(boats)} at {percent}%"
        for c in r.orders:
            if (c.verb, c.release, c.rc) == ("stage", load.release, 0) and c.out["percent"] == percent < 100:
                yield load.at in c.out["boats"], f"{r.loaded(load)}, and {r.said(c)} left it out"


def changes(r: History) -> Iterator[tuple[Event, Event, dict[tuple, float], list[Event]]]:
    """Each change of a detector's model: from what, to what, and its track's rollbacks and swaps so far."""
    for track, boat in [(track, boat) for track, boats in r.coast.runs.items() for boat in boats]:
        rollbacks = {it: t for (at, it), t in r.heard.items() if (at, it[0]) == (boat, track)}
        swaps = [e for e in r.all["log activated"] if (e.at, e.track) == (boat, track)]
        for old, new in pairwise(it for it in r.detector(boat, track) if it.hook != "power"):
            known = {release: t for release, t in rollbacks.items() if t < new.t + SLACK}
            yield old, new, known, [e for e in swaps if e.t < new.t]


@check(157, 158)
def no_track_goes_below_its_last_known_good(r: History) -> Cases:
    for _, new, rollbacks, swaps in changes(r):
        floor = max((e.version for e in swaps if e.release not in rollbacks), default=1)
        yield new.hook == "stop" or new.asked >= floor, f"{r.loaded(new)}, though {floor} is live"


@check(161)
def a_sound_model_is_left_alone(r: History) -> Cases:
    """Only a restart, or a rollback on its own track, may stop a detector or make it load its model again."""
    for old, new, rollbacks, swaps in changes(r):
        text = f"{r.loaded(new)}, after {old.tag}"
        if new.hook == "stop":
            is_unsure = new.release in rollbacks and not any(e.t > old.t for e in swaps)
            yield old.tag == "none" or old.release in rollbacks, text, is_unsure and UNSURE
        else:
            causes = [*rollbacks.values(), *(e.t for e in r.all["start"] if e.at == new.at)]
            causes += [f.end - SLACK for f in r.all["fault"] if (f.what, f.at) == ("daemon_down", new.at)]
            yield new.tag != old.tag or any(old.began - SLACK < t < new.t for t in causes), text


@check(159)
def every_boat_ends_on_the_last_release_of_each_track(r: History) -> Cases:
    for c in [it for it in r.commands if it.verb == "wait" and it.is_last and it.track in r.coast.runs]:
        for boat in r.coast.runs[c.track]:
            tags = [it.tag for it in r.detector(boat, c.track)][-1:]
            yield tags == [r.tag(c.release)], f"{boat} ends with {tags}, and not {c.release}"
