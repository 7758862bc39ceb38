"""What the user is owed of the detector's `stop`, which leaves a boat with no model.

A boat must keep a sound model running if it can, and must be off a rolled-back one within 30 s. So:

1. A rolled-back or corrupt model may be stopped only if something kept the boat from replacing it.
2. Any other stop is needless, and is always counted. It is excused only if the boat could not know what
   its detector had, and could not wait to find out.

Whether a stop came in time is checked with every other revert."""

import math
from typing import Any

from events import REVERT_S, SECOND_UNWRITABLE, SLACK, UNWRITABLE, Event, number
from record import Record

from . import excuses
from .registry import Cases, check

# A boat may give up waiting once only a third of the 30 s is left.
PATIENCE_S = REVERT_S * 2 / 3


@check(40)
def the_detector_is_stopped_only_as_a_last_resort(r: Record) -> Cases:
    for boat in r.boats:
        for stop in r.calls(boat, "began", "stop"):
            verdicts = [judge(r, boat, it, stop.version) for it in readings(r, boat, stop)]
            yield max(verdicts, key=lambda it: (it[0], bool(it[2])))


def readings(r: Record, boat: str, stop: Event) -> list[Event]:
    """A dead daemon's deputy names no version. Its stop must be right for one that the daemon knew to be
    forbidden. The next daemon's first load or stop ends the deputy."""
    started = r.started(boat, stop.t)
    is_down = r.faults(boat, ["down"], stop.t, stop.t)
    commands = r.calls(boat, "began", "activate", "activate_folder", "stop")
    deaths = [f.t for f in r.faults(boat, ["down"], 0, stop.t)]
    if (
        stop.version
        or not deaths
        or not is_down
        and any(c.version and started < c.t < stop.t for c in commands)
    ):
        return [stop]
    known = [it for it in {*r.saw_rollbacks(boat), *r.withdrawn} if r.banned_at(boat, it) < max(deaths)]
    return [stop] + [Event(**{**vars(stop), "version": it}) for it in sorted(known)]


def judge(r: Record, boat: str, stop: Event, named: int) -> tuple[bool, str, Any]:
    had = [load.tag for load in r.all("load", boat) if load.t < stop.t][-1:]
    text = f"{boat}'s detector, which had {had}, was stopped at {r.when(stop.t)} for {named}"
    since = bad_since(r, boat, stop.version, stop)
    if since is None and had and r.banned_at(boat, stop.version) < stop.t + SLACK:
        # Of several rolled-back versions that the detector may have, `stop` names only one.
        since = bad_since(r, boat, number(had[0]) or 0, stop)
    if since is not None and was_hindered(r, boat, since, stop):
        return True, text, None
    why = ", which it cannot have had" if since is None else ", which nothing kept it from replacing"
    return False, text + why, could_not_wait_to_know(r, boat, stop) and excuses.UNSURE


def bad_since(r: Record, boat: str, version: int, stop: Event) -> float | None:
    """Since when the detector may have had this version, while it was forbidden or corrupt."""
    offers = r.calls(boat, "ok", "check") + r.calls(boat, "began", "activate", "activate_folder", "boot")
    offered = max((c.t for c in offers if c.version == version and c.t < stop.t), default=None)
    if offered is None or any(v != version and offered < t for t, v in lasting_loads(r, boat, stop.t)):
        return None
    if (banned := r.banned_at(boat, version)) < stop.t + SLACK:
        return max(offered, banned)
    return offered if r.may_be_corrupt(boat, version, stop.t) else None


def lasting_loads(r: Record, boat: str, until: float) -> list[tuple[float, int]]:
    """The confirmed loads that the boat had time to save, on the disk that it still has."""
    troubles = ["down", *UNWRITABLE]
    return [
        (e.t, e.line["version"])
        for e in r.logged(boat, "activated")
        if e.t < until and r.on_disk(boat, e.t, until) and not r.faults(boat, troubles, e.t, e.t + SLACK / 2)
    ]


def was_hindered(r: Record, boat: str, since: float, stop: Event) -> bool:
    """Whether anything stood between the boat and a fallback."""
    started = r.started(boat, stop.t)
    # A daemon that has only just started cannot know how much of the 30 s is left.
    is_first_command = not any(started < c.t < stop.t for c in r.calls(boat, "given"))
    has_just_started = is_first_command and r.own_time(boat, started, stop.t) <= PATIENCE_S + 2 * SLACK
    lost_its_time = (
        stop.t - since > PATIENCE_S - SLACK and r.own_time(boat, since, stop.t) < PATIENCE_S - SLACK
    )
    is_unwilling = any(f.hook == "activate" for f in r.faults(boat, ["detector"], since, stop.t))
    has_no_fallback = r.is_wrecked(boat, stop.t) or r.is_empty(boat, stop.t)
    is_stuck = bool(r.faults(boat, UNWRITABLE, since, stop.t))
    return has_just_started or lost_its_time or is_unwilling or has_no_fallback or is_stuck


def could_not_wait_to_know(r: Record, boat: str, stop: Event) -> bool:
    """Until the detector has answered after a start, it may have a version that an old disk knows nothing
    of."""
    started = r.started(boat, stop.t)
    answers = [e.t for e in r.logged(boat, "activated") + r.calls(boat, "ok", "stop") if e.t < stop.t]
    if r.is_empty(boat, stop.t) or not stop.version and r.faults(boat, UNWRITABLE, started, stop.t):
        return True
    if max(answers, default=0) > started or not is_suspect(r, boat, stop):
        return False
    news = [t for t in unsettled_news(r, boat, stop.t) if t > max(answers, default=0)]
    has_failed = any(started < e.t < stop.t + SLACK for e in r.logged(boat, "load_failed"))
    # With nowhere to note the time, a boat that keeps restarting could wait for ever.
    cannot_keep_time = all(
        r.faults(boat, kinds, max(started, stop.t - 3 * SLACK), stop.t)
        for kinds in (UNWRITABLE, SECOND_UNWRITABLE)
    )
    return bool(news) and (has_failed or cannot_keep_time or stop.t - min(news) >= PATIENCE_S - SLACK)


def is_suspect(r: Record, boat: str, stop: Event) -> bool:
    """The version must be forbidden, and newer than the fallback. Version 0 stands for what a rotation
    withdrew."""
    if not stop.version:
        return r.amendments(stop.t) > 0
    live = [v for _, v in lasting_loads(r, boat, stop.t) if r.banned_at(boat, v) > stop.t]
    return r.banned_at(boat, stop.version) < stop.t + SLACK and stop.version > max(live, default=1)


def unsettled_news(r: Record, boat: str, until: float) -> list[float]:
    """When the boat logged each rollback or amendment that it has not yet squared with a confirmed load."""
    heard: dict[tuple, list[float]] = {}
    for e in r.logged(boat, "heard_rollback") + r.logged(boat, "heard_amendment"):
        if e.t < until + SLACK and any(r.on_disk(boat, e.t, until, it) for it in ("disk", "second_disk")):
            heard.setdefault(tuple(e.line.items()), []).append(e.t)
    loads = [t for t, _ in lasting_loads(r, boat, until)]

    def is_settled(first: float) -> bool:
        is_kept = r.on_disk(boat, first, until) and not r.faults(boat, ["corrupt"], first, until)
        was_saved = not r.faults(boat, ["down", *UNWRITABLE], first, first + SLACK / 2)
        return is_kept and was_saved and max(loads, default=-math.inf) > r.started(boat, first)

    return [t for times in heard.values() if not is_settled(times[0]) for t in times]


@check(55)
def the_detectors_commands_take_turns(r: Record) -> Cases:
    for boat in r.boats:
        calls = r.calls(boat, "began")
        for load in r.all("load", boat):
            later = [c for c in calls if load.began < c.t < load.t and c.pid != load.pid]
            text = f"{boat}'s `{load.hook}` took effect at {r.when(load.t)}, after another command had begun"
            yield load.hook == "power" or not later, text
        for e in r.all("outlived", boat):
            yield False, f"a command of {boat}'s outlived its daemon by ten seconds, at {r.when(e.t)}"
