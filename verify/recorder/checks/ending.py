"""That no daemon crashes, and that the fleet catches up in the end."""

import math

from record import SLACK, UNWRITABLE

from . import excuses
from .registry import check


@check(119, 120)
def no_daemon_crashes(r):
    for at in r.stations:
        yield not r.all("garble", at), f"{at} logged {[e.text for e in r.all('garble', at)][:1]}"
    for e in r.all("exit"):
        disk = r.faults(e.at, UNWRITABLE, e.t - 2, e.t)
        backup = any(
            c.at == e.at and c.t < e.t and c.end > e.t - 2 for c in r.orders("backup")
        )  # It holds the lock while shore is down.
        yield (
            e.rc == 1 and backup,
            f"{e.at} ended with {e.rc} at {r.when(e.t)} (disk: {[f.what for f in disk]}): {e.last.splitlines()[-1]}",
        )


@check(119)
def a_daemon_ends_when_it_is_told_to(r):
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
def damage_is_repaired(r):
    for at in r.stations:
        since, views = {}, [v for v in r.views[at] if v.via == "status"]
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
def the_fleet_catches_up(r):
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
            has = [x.version for x in r.all("load", boat) if x.t < last[boat].end][-1]
            yield (
                (has or 0) >= target and has not in rolled,
                f"at {r.when(mark.t)} {boat} ran {has}, and {target} was staged for all",
            )
        if mark.kind == "last_look":
            yield from all_agree(r, last, rolled)
            yield from nothing_confirmed_is_lost(r, last, rolled)


def all_agree(r, last, rolled):
    for at, v in last.items():
        lacks = [x for x in rolled if x in v.releases and not v.releases[x]["rolled_back"]]
        level = v.body["amendments"] == r.amendments()
        yield (
            not lacks and level,
            f"in the end {at} lacked the rollbacks {lacks}, and had every rotation: {level}",
        )
        for b in v.fleet["boats"] if v.fleet else []:
            shown = b["report"] and b["report"]["state"]["running"]
            yield (
                b["name"] not in last or shown == last[b["name"]].running,
                f"in the end shore said that {b['name']} ran {shown}",
            )


def nothing_confirmed_is_lost(r, last, rolled):
    """A record may go with both of a station's places only if its command warned that no other station had it."""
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
