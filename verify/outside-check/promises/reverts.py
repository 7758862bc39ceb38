"""What a boat does about a rollback."""

import itertools
import math

from events import REVERT_S, SLACK, UNWRITABLE
from record import Record

from . import excuses
from .registry import Cases, check


@check(5, 12, 19, 47)
def a_rolled_back_version_never_runs_again(r: Record) -> Cases:
    for boat in r.boats:
        heard = {e.t for e in r.logged(boat, "heard_rollback")}
        for c in r.calls(boat, "began", "check", "activate", "activate_folder", "boot"):
            # The boat's own log has the exact time. An answer may be read a moment late.
            before = [
                t for t in r.saw_rollbacks(boat).get(c.version, []) if t < c.t - SLACK * (t not in heard)
            ]
            text = (
                before
                and f"{boat} saw the rollback of {c.version} at {r.when(before[0])}, "
                f"and `{c.hook}` got it at {r.when(c.t)}"
            )
            excuse = before and excuses.forgot_rollback(r, boat, c.version, before, c.t, c.hook != "boot")
            yield not before, text, excuse
    for c in [c for c in r.orders("recover") if c.rc == 0]:
        before = [t for t in r.saw_rollbacks(c.at).get(c.out["current"], []) if t < c.t]
        yield (
            not any(r.survives(c.at, t, c.t) for t in before),
            f"{r.said(c)} chose {c.out['current']}, which is rolled back",
        )


@check(13, 37, 38, 39, 51)
def a_rolled_back_model_is_off_in_30_seconds(r: Record) -> Cases:
    for boat in r.boats:
        for version, times in r.saw_rollbacks(boat).items():
            for on, off in r.ran(boat, version):
                seen, off = min([t for t in times if t > on] + [math.inf]), min(off, r.end)
                # Nothing takes a model off a detector that will neither stop nor load another.
                helpless = r.detector_faults(boat, ["stop"], seen, off) and excuses.no_model(
                    r, boat, seen, off
                )
                if seen < off and not helpless:
                    took = r.time_without(boat, ["down", "paused"], seen, off)
                    yield (
                        took <= REVERT_S,
                        f"{boat} ran {version} for {took:.0f} s of its "
                        f"own after seeing the rollback at {r.when(seen)}",
                        took > REVERT_S
                        and excuses.forgot_rollback(r, boat, version, [seen], seen + REVERT_S),
                    )


@check(13, 14)
def current_leaves_a_rolled_back_version_in_30_seconds(r: Record) -> Cases:
    """A disk that cannot be written cannot move the link, so that time is left out."""
    for boat in r.boats:
        for look in [look for look in r.looks(boat) if look.version in r.saw_rollbacks(boat)]:
            seen = [
                t for t in r.saw_rollbacks(boat)[look.version] if t < look.t and r.on_disk(boat, t, look.t)
            ]
            kept = [t for t in seen if r.survives(boat, t, look.t)]
            took = r.time_without(boat, ["down", "paused", *UNWRITABLE], min(kept, default=look.t), look.t)
            yield (
                took <= REVERT_S,
                f"{boat}'s `current` was still {look.version} at {r.when(look.t)}, {took:.0f} s on",
            )


@check(13, 19, 24)
def an_island_reverts_within_30_seconds_of_contact(r: Record) -> Cases:
    """Once the mesh is whole, the 30 s run from when any station has the rollback, whatever else is on
    the air."""
    calm = r.all("calm")[0].t
    for version in {version for seen in r.seen.values() for version in seen}:
        known = [t for at in r.stations for t in r.seen[at].get(version, []) if r.survives(at, t, r.end)]
        since = max(calm, min(known, default=math.inf))
        for boat in r.boats:
            off = min(max([off for _, off in r.ran(boat, version)] + [0]), r.end)
            if off > since:
                took = r.own_time(boat, since, off)
                yield took <= REVERT_S, f"{boat} ran {version} for {took:.0f} s after {r.when(since)}"


@check(13, 14)
def a_stopped_boat_has_a_model_within_the_30_seconds(r: Record) -> Cases:
    """They run from the rollback, if the detector had that version. A wrecked boat has them from its
    repair."""
    for boat in r.boats:
        loads = r.all("load", boat)
        for before, stop in itertools.pairwise(loads):
            if stop.hook == "stop" and before.version:
                since = min(max(before.t, r.saw_rollbacks(boat).get(before.version, [math.inf])[0]), stop.t)
                back = min([x.t for x in loads if x.t > stop.t and x.version] + [r.end])
                # A boat that is given another disk has another last-known-good.
                back = min([back] + [swap.t for swap in r.all("disk", boat) if swap.t > stop.t])
                since = max([since] + [t for t in range(int(since), int(back) + 1) if r.is_wrecked(boat, t)])
                took = r.own_time(boat, since, back)
                text = (
                    f"{boat} was stopped on {before.version}, "
                    f"and had no model {took:.0f} s after {r.when(since)}"
                )
                yield took <= REVERT_S, text, excuses.no_model(r, boat, since, back - SLACK)
