"""What the detectors run."""

import math

from events import REVERT_S, SLACK, UNWRITABLE, Event, number
from record import Record

from . import excuses
from .registry import Cases, check


@check(10, 33, 44)
def only_published_bytes_reach_the_detector(r: Record) -> Cases:
    """No design can help a model that is corrupted just as the detector opens it, so those cases are left
    out."""
    published = {number(tag): digest for tag, digest in r.digests.items()}
    for boat in r.boats:
        given = [(c.t, c.t, c.hook, c.version, c.digest) for c in r.calls(boat, "given")]
        given += [(x.began, x.t, x.hook, x.asked, x.digest) for x in r.all("load", boat) if x.tag != "none"]
        for began, t, hook, version, digest in given:
            hurt = r.faults(boat, ["corrupt"], began - 2 * SLACK, t)
            if not any(map(r.struck_a_running_daemon, hurt)) and not r.faults(boat, ["off"], t - SLACK, t):
                text = (
                    f"{boat}'s `{hook}` was told {version} at {r.when(t)}, "
                    f"and got bytes with the hash {digest!r}"
                )
                yield digest == published.get(version), text


@check(17, 32)
def only_a_stage_and_a_check_let_a_version_in(r: Record) -> Cases:
    """`check` needs a stage. `current` and `activate` need a `check` as well."""
    for boat in r.boats:
        passed = {c.version: c.t for c in reversed(r.calls(boat, "ok", "check"))}
        uses = r.calls(boat, "given") + r.all("load", boat) + r.looks(boat)
        for e in [e for e in uses if (e.version or 1) > 1]:
            t, hook = getattr(e, "end", e.t), getattr(e, "hook", "current")
            staged = any(
                c.version == e.version and boat in c.boats and c.t < t + 2 * SLACK for c in r.cohorts
            )
            heard = any(
                x.line["version"] == e.version and x.line["included"] and x.t < t
                for x in r.logged(boat, "heard_stage")
            )
            checked = hook == "check" or passed.get(e.version, math.inf) < t
            text = (
                f"{boat}'s `{hook}` had {e.version} at {r.when(t)}: "
                f"staged {staged}, heard {heard}, checked {checked}"
            )
            yield staged and heard and checked, text
        for e in [e for e in r.logged(boat, "heard_stage") if e.line["included"]]:
            same = [
                c.boats for c in r.cohorts if (c.version, c.percent) == (e.line["version"], e.line["percent"])
            ]
            yield (
                not same or any(boat in it for it in same),
                f"{boat} took itself for part of a stage: {e.line}",
            )


def choices(r: Record, boat: str) -> list[Event]:
    """Each version that the detector loaded, or that `recover` chose."""
    chosen = [
        Event(t=c.end, began=c.t, hook="recover", version=c.out["current"], tag=f"v{c.out['current']}")
        for c in r.orders("recover")
        if c.at == boat and c.rc == 0
    ]
    return sorted(chosen + [load for load in r.all("load", boat) if load.version], key=lambda e: e.t)


def may_leave(r: Record, boat: str, version: int, load: Event) -> bool:
    """A boat logs a rollback only once it has written it. So `recover` may find one on the disk that a kill
    kept out of the log, and a boat whose disk hangs obeys one that it has yet to log."""
    ordered = r.forbidden[version]
    may_be_unlogged = load.hook in ("recover", "boot") or r.faults(boat, ["hung"], load.began, load.t)
    if r.banned_at(boat, version) < load.t or may_be_unlogged and ordered < load.t:
        return True
    steps = [
        e for e in r.logged(boat, "stepped_back") if e.line["version"] == version and e.t < load.t + SLACK
    ]
    return bool(steps)


@check(14, 15, 18, 26, 31)
def a_boat_never_goes_below_its_last_known_good(r: Record) -> Cases:
    for boat in r.boats:
        good, previous = [(e.t, e.line["version"]) for e in r.logged(boat, "activated")], 0
        for load in choices(r, boat):
            before = [(t, v) for t, v in good if t < load.began]
            best = max([v for _, v in before if not may_leave(r, boat, v, load)] + [1])
            cleared = len({v for _, v in before if v > best}) >= 3  # Only three are kept.
            refused = any(f.hook == "activate" for f in r.faults(boat, ["detector"], load.began - 25, load.t))
            last_good = max([t for t, v in before if v == best] + [0])
            refused |= any(
                e.line["version"] == best
                and last_good < e.t < load.t
                and r.faults(boat, ["detector"], e.t - 25, e.t)
                for e in r.logged(boat, "load_failed")
            )
            if not (cleared or refused or previous <= load.version < best):  # A step back counts once.
                times = [t for t, v in before if v == best]
                yield (
                    load.version >= best,
                    f"{boat} had run {best}, which nobody rolled back, "
                    f"and `{load.hook}` loaded {load.tag} at {r.when(load.t)}",
                    load.version < best and excuses.by_air(r, boat, best, times, load),
                )
            previous = load.version


@check(14, 15, 16, 30)
def every_boot_finds_a_model(r: Record) -> Cases:
    """`recover` must succeed, and a daemon whose detector has no model must give it one within 30 s."""
    for c in r.orders("recover"):
        has_none = r.is_empty(c.at, c.t) or r.is_wrecked(c.at, c.t)
        yield c.rc == 0, f"{r.said(c)} exited {c.rc}: {c.err}", has_none and excuses.NO_MODEL
    for boat in r.boats:
        loads = r.all("load", boat)
        for start in r.all("start", boat):
            if not any(x.version for x in [x for x in loads if x.t < start.t][-1:]):
                ends = [x.t for x in loads if x.version] + [e.t for e in r.all("start", boat)]
                until = min([t for t in ends if t > start.t] + [r.end])
                took = r.time_without(boat, ["down", "paused", *UNWRITABLE], start.t, until)
                excuse = (
                    excuses.no_model(r, boat, start.t, until - SLACK)
                    or r.is_wrecked(boat, start.t)
                    and excuses.NO_MODEL
                )
                yield (
                    took <= REVERT_S,
                    f"{boat} had no model {took:.0f} s after its start at {r.when(start.t)}",
                    excuse,
                )


@check(1, 2, 4, 33, 34)
def a_version_is_blamed_only_if_the_detector_refused_it(r: Record) -> Cases:
    for boat in r.boats:
        for e in r.logged(boat, "load_failed"):
            fault = r.detector_faults(boat, ["check", "activate"], e.t - 50, e.t)
            fault += [it for it in r.all("fussy", boat) if it.version == e.line["version"]]
            blamed = any(
                x["failed"]
                for v in r.views[boat]
                if v.via == "status" and e.t < v.t < e.t + 15
                for x in [v.releases.get(e.line["version"])]
                if x
            )
            others = [
                f.what
                for f in r.faults(boat, ["paused", "down", "corrupt", *UNWRITABLE], e.t - 2, e.t + SLACK)
            ]
            yield (
                bool(fault) or not blamed,
                f"{boat} blamed version {e.line['version']} at {r.when(e.t)}, "
                f"with a sound detector; other faults: {others}",
            )


@check(8, 53)
def a_delivered_delta_survives_a_power_cut(r: Record) -> Cases:
    for boat in r.boats:
        views = [v for v in r.views[boat] if v.via == "status"]
        for start in r.all("start", boat):
            before, after = (
                [v for v in views if v.end < start.t][-1:],
                [v for v in views if v.t > start.t][:1],
            )
            if before and after and r.on_disk(boat, before[0].t, after[0].end):
                for version, x in before[0].releases.items():
                    spoilt = any(
                        f.file.startswith(f"chunks/{version}-")
                        for f in r.faults(boat, ["corrupt"], 0, after[0].end)
                    )
                    y = after[0].releases.get(version)
                    if y and not (spoilt or y["rolled_back"] or r.is_too_old(version, after[0].end)):
                        yield (
                            y["held_bytes"] >= x["held_bytes"],
                            f"{boat} held {x['held_bytes']} bytes of {version}, "
                            f"and {y['held_bytes']} after its start at {r.when(start.t)}",
                        )


@check(5, 45)
def a_boat_that_starts_alone_does_not_move_forward(r: Record) -> Cases:
    for boat in r.boats:
        for start in r.all("start", boat):
            cuts = [f for f in r.faults(None, ["cut"], start.t, start.t) if f.island == [boat]]
            for cut in cuts:
                # Boats that are cut off at once can hear each other.
                joined = [f.t for f in r.faults(None, ["cut"], start.t, cut.end) if set(f.island) - {boat}]
                if min(joined, default=math.inf) <= start.t:
                    continue
                imports = [c.t for c in r.orders("import", "rollback") if c.at == boat and c.end > start.t]
                loads = r.all("load", boat)
                had = max([x.version or 1 for x in loads if x.t < start.t + SLACK] + [1])
                moved = [
                    x.tag
                    for x in loads
                    if start.t < x.t < min([cut.end, *joined, *imports]) and (x.version or 1) > had
                ]
                yield not moved, f"{boat} started alone at {r.when(start.t)}, and loaded {moved}"


@check(50, 59)
def a_hold_holds(r: Record) -> Cases:
    """A hold outlasts a kill, and stands on an old disk unless either place knows that it was changed."""
    for c in [c for c in r.orders("hold") if c.rc == 0]:
        until = min([c.t + int(c.args[1][:-1])] + [f.t for f in r.faults(c.at, ["off"], c.t, math.inf)])
        later = [d for d in r.orders("hold") if d.at == c.at and d is not c and d.end > c.t and d.t < until]
        loads = r.all("load", c.at)
        moved = [
            x.tag
            for x in loads
            if c.end < x.began < until - SLACK and stands(r, c, later, x.began, x.t)
            if (x.version or 0) > max([y.version or 0 for y in loads if y.began < c.end] + [1])
        ]
        lost = [
            v
            for v in r.views[c.at]
            if v.via == "status" and c.end < v.t and v.end < until - 2 * SLACK and not v.body["held_for_s"]
            if stands(r, c, later, v.t, v.end)
        ]
        yield (
            not moved and not lost,
            f"after {r.said(c)} it loaded {moved}, and {len(lost)} answers showed no hold",
        )


def stands(r: Record, c: Event, later: list[Event], since: float, until: float) -> bool:
    def is_known(change: Event) -> bool:
        is_on_a_disk = any(r.on_disk(c.at, change.t, since, it) for it in ("disk", "second_disk"))
        return is_on_a_disk or r.survives(c.at, change.end, since)

    is_changed = any(d.t < until and is_known(d) for d in later)
    return not is_changed and r.survives(c.at, c.end, until)
