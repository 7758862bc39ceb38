"""That no daemon crashes, and that the fleet catches up in the end."""

import math
from typing import Any

from events import REVERT_S, SECOND_UNWRITABLE, SLACK, UNWRITABLE, Event
from level import by_version, due, lags_of
from record import Record

from . import excuses
from .registry import Cases, check

# This is twice the most that the README reports, with far larger models.
MOST_MEGABYTES = 62


@check(119, 120)
def no_daemon_crashes(r: Record) -> Cases:
    for at in r.stations:
        yield not r.all("garble", at), f"{at} logged {[e.text for e in r.all('garble', at)][:1]}"
        for e in r.logged(at, "disk_error"):
            is_ill = r.faults(at, [*UNWRITABLE, *SECOND_UNWRITABLE, "off"], e.t - 35, e.t + SLACK)
            yield bool(is_ill), f"{at} logged {e.line} at {r.when(e.t)}, on a sound disk"
    for e in r.all("exit"):
        # A backup holds the lock while shore is down.
        backup = any(c.at == e.at and c.t < e.t and c.end > e.t - 2 for c in r.orders("backup"))
        words = [it.text for it in r.all("last_words", e.at) if it.t < e.t][-1:]
        yield e.rc == 1 and backup, f"{e.at} ended with {e.rc} at {r.when(e.t)}: {words}"


@check(121)
def memory_stays_bounded(r: Record) -> Cases:
    for e in r.all("memory"):
        yield e.megabytes <= MOST_MEGABYTES, f"{e.at} had used {e.megabytes} MB by {r.when(e.t)}"


@check(119)
def a_daemon_ends_when_it_is_told_to(r: Record) -> Cases:
    """In 15 s, unless it must first get a forbidden model off the detector."""
    for e in r.all("term"):
        versions = {
            x.version
            for x in r.all("load", e.at)
            if x.version and any(on < e.end and off > e.t for on, off in r.ran(e.at, x.version))
        }
        reverting = any(r.forbidden[v] < e.end or r.may_be_corrupt(e.at, v, e.end) for v in versions)
        yield (
            e.end - e.t < (35 + SLACK if reverting else 15),
            f"{e.at} took {e.end - e.t:.0f} s to end, from {r.when(e.t)}",
        )


@check(42)
def damage_is_repaired(r: Record) -> Cases:
    for at in r.stations:
        since: dict[int, float] = {}
        views = [v for v in r.views[at] if v.via == "status"]
        for v in views:
            damaged = [version for version, x in v.releases.items() if x["damaged"]]
            for version in list(since):
                if version not in damaged or v is views[-1]:
                    took = r.time_without(at, ["down", "paused", *UNWRITABLE], since.pop(version), v.t)
                    yield (
                        took < 120,
                        f"{at} called version {version} damaged for {took:.0f} s, until {r.when(v.t)}",
                    )
            since.update({version: since.get(version, v.t) for version in damaged})


@check(7, 9, 19, 24, 27, 35, 42, 48, 81, 96, 110)
def the_fleet_catches_up(r: Record) -> Cases:
    for mark in r.all("settled") + r.all("last_look"):
        near = {
            at: [v for v in r.views[at] if v.via == "status" and mark.since <= v.t < mark.t]
            for at in r.stations
        }
        yield (
            all(near.values()),
            f"at {r.when(mark.t)} these did not answer: {[at for at in near if not near[at]]}",
        )
        last = {at: views[-1] for at, views in near.items() if views}
        rolled = {version for v in last.values() for version, x in v.releases.items() if x["rolled_back"]}
        staged = {
            version for v in last.values() for version, x in v.releases.items() if x["staged_percent"] == 100
        }
        target = max(staged - rolled | {1})
        for boat in [b for b in r.boats if b in last]:
            has = [None, *(x.version for x in r.all("load", boat) if x.t < last[boat].end)][-1]
            refused = {e.version for e in r.all("fussy", boat)}
            spared = {version for version, held in r.held_back.items() if boat in held}
            yield (
                (has or 0) >= max(staged - rolled - refused - spared | {1}) and has not in rolled,
                f"at {r.when(mark.t)} {boat} ran {has}, and {target} was staged for all",
            )
        if mark.kind == "last_look":
            yield from all_agree(r, last, rolled)
            yield from nothing_confirmed_is_lost(r, last, rolled)
            yield from all_are_level(r, last) if "shore" in last else []


def all_are_level(r: Record, last: dict[str, Event]) -> Cases:
    """Every station has shore's records and the deltas in use, and each boat runs the newest version that
    it may."""
    shore = last["shore"].body
    copies = [
        it for v in last.values() for it in v.releases.values() if it["held_bytes"] >= it["delta_bytes"]
    ]
    # Shore may rightly have cleared a delta away, before rollbacks made its version the newest again.
    gone = frozenset(it for it in by_version(shore) if r.is_too_old(it, r.end)) - {
        it["version"] for it in copies
    }
    for at, v in last.items():
        lags = list(lags_of(v.body, shore, r.work, gone))
        yield not lags, f"in the end {at} was not level with shore: {lags}"
        if at != "shore":
            current = [look.version for look in r.looks(at)][-1]
            text = (
                f"in the end {due(v.body)} was due on {at}, which ran {v.running} with {current} as `current`"
            )
            yield v.running == current == due(v.body), text
            refused = {e.line["version"] for e in r.logged(at, "load_failed")}
            failed = {version for version, it in v.releases.items() if it["failed"]}
            yield (
                failed <= refused,
                f"in the end {at} called {failed - refused} failed, and had logged no failure",
            )
    for c in [
        c for c in r.orders("stage") if c.rc == 0 and r.survives("shore", c.end, r.end, confirmed=True)
    ]:
        for at, v in last.items():
            if (it := v.releases.get(c.version)) and c.version in by_version(shore) and not it["rolled_back"]:
                is_left_out = at in (c.out.get("boats") or []) and not it["allowed"]
                is_kept = it["staged_percent"] >= c.out["percent"] and not is_left_out
                yield (
                    is_kept or r.is_too_old(c.version, r.end),
                    f"in the end {at} lacked the stage of {r.said(c)}",
                )


def all_agree(r: Record, last: Any, rolled: Any) -> Cases:
    for at, v in last.items():
        lacks = [x for x in rolled if x in v.releases and not v.releases[x]["rolled_back"]]
        # A boat may forget an old release, but each start logs every rollback.
        logged = {e.line["version"] for e in r.logged(at, "heard_rollback") if e.t > r.started(at, v.end)}
        lacks += [x for x in rolled - r.withdrawn if x not in v.releases and x not in logged]
        level = v.body["amendments"] == r.amendments()
        yield (
            not lacks and level,
            f"in the end {at} lacked the rollbacks {lacks}, and had every rotation: {level}",
        )
        for b in v.fleet["boats"] if v.fleet else []:
            shown = b["report"] and b["report"]["state"]["running"]
            yield (
                b["name"] not in last or shown == last[b["name"]].running or is_dated(r, b, v.end),
                f"in the end shore said that {b['name']} ran {shown}",
            )


def is_dated(r: Record, boat: dict, t: float) -> bool:
    """A false shore can swallow reports, so a view may then be old. Its age must show that it predates
    the change."""
    changed = max(load.t for load in r.all("load", boat["name"]))
    is_old = boat["heard_s_ago"] is None or t - boat["heard_s_ago"] < changed + REVERT_S
    return r.work["has_stranger"] and is_old


def nothing_confirmed_is_lost(r: Record, last: Any, rolled: Any) -> Cases:
    """A record may go with both of a station's places only if its command warned that no other station
    had it."""
    for c in [c for c in r.orders("rollback", "publish") if c.rc == 0]:
        copies = [v.releases[c.version] for v in last.values() if c.version in v.releases]
        whole = any(x["held_bytes"] == x["delta_bytes"] for x in copies) or r.is_too_old(c.version, math.inf)
        kept = c.version in rolled or c.verb == "publish" and bool(copies) and whole
        gone = not r.on_disk(c.at, c.saved, math.inf) and not r.survives(
            c.at, c.saved, math.inf, confirmed=True
        )
        excuse = (
            gone
            and "no other station" in c.err.lower()
            and (excuses.SHORE_FORGOT if c.at == "shore" else excuses.BOAT_FORGOT)
        )
        yield kept, f"{r.said(c)} exited 0, and in the end no station had it", excuse
