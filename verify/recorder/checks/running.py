"""What the detectors run."""

import math

from record import SECOND_UNWRITABLE, SLACK, UNWRITABLE

from . import excuses
from .registry import check


@check(10, 33, 44)
def only_published_bytes_are_loaded(r):
    for load in r.all("load"):
        if load.tag != "none" and not r.faults(load.at, ["corrupt"], load.began - 2 * SLACK, load.t):
            yield (
                r.digests.get(load.tag) == load.digest and load.version == load.asked,
                f"{load.at} was told {load.asked}, and loaded {load.tag} with hash {load.digest[:8]} at {r.when(load.t)}",
            )


@check(17, 32)
def only_a_stage_and_a_check_let_a_version_in(r):
    for load in r.all("load"):
        if (load.version or 1) > 1:
            staged = any(
                c.version == load.version and load.at in c.boats and c.t < load.t + 2 * SLACK
                for c in r.cohorts
            )
            ordered = any(c.t < load.t for c in r.orders("stage", "begin", version=load.version))
            checked = any(
                (c.hook, c.phase, c.version) == ("check", "ok", load.version) and c.t < load.t
                for c in r.all("call", load.at)
            )
            yield (
                staged and ordered and checked,
                f"{load.at} loaded {load.tag} at {r.when(load.t)}: in a cohort {staged}, ordered {ordered}, checked {checked}",
            )


@check(5, 12, 19, 47)
def a_rolled_back_version_never_runs_again(r):
    for boat in r.boats:
        seen = r.saw_rollbacks(boat)
        for load in r.all("load", boat):
            before = [t for t in seen.get(load.version, []) if t < load.began - SLACK]
            text = (
                before
                and f"{boat} saw the rollback at {r.when(before[0])}, and `{load.hook}` loaded {load.tag} at {r.when(load.t)}"
            )
            has_radio = load.hook != "boot"
            excuse = before and excuses.forgot_rollback(r, boat, load.version, before, load.began, has_radio)
            yield not before, text, excuse


@check(13, 37, 38, 39, 51)
def a_rolled_back_model_is_off_in_30_seconds(r):
    for boat in r.boats:
        for version, times in r.saw_rollbacks(boat).items():
            for on, off in r.ran(boat, version):
                seen, off = min([t for t in times if t > on] + [math.inf]), min(off, r.all("command")[-1].end)
                # Nothing takes a model off a detector that will neither stop nor load another.
                helpless = r.detector_faults(boat, ["stop"], seen, off) and excuses.no_model(
                    r, boat, seen, off
                )
                if seen < off and not helpless:
                    took = r.time_without(boat, ["down", "paused"], seen, off)
                    yield (
                        took <= 30,
                        f"{boat} ran {version} for {took:.0f} s of its own after seeing the rollback at {r.when(seen)}",
                        took > 30 and excuses.forgot_rollback(r, boat, version, [seen], seen + 30),
                    )


@check(13, 14)
def a_stopped_boat_has_a_model_within_the_30_seconds(r):
    for boat in r.boats:
        loads, seen = r.all("load", boat), r.saw_rollbacks(boat)
        for before, stop in zip(loads, loads[1:]):
            if stop.hook == "stop" and before.version and before.version in seen:
                since = max(before.t, seen[before.version][0])
                back = min([x.t for x in loads if x.t > stop.t and x.version] + [r.all("command")[-1].end])
                took = r.time_without(boat, ["down", "paused"], since, back)
                yield (
                    took <= 30,
                    f"{boat} ran nothing until {took:.0f} s after the rollback of {before.version} at {r.when(since)}",
                    excuses.no_model(r, boat, since, back - SLACK),
                )


@check(14, 15, 18, 26, 31)
def a_boat_never_goes_below_its_last_known_good(r):
    for boat in r.boats:
        good, previous = [(e.t, e.line["version"]) for e in r.logged(boat, "activated")], 0
        for load in [x for x in r.all("load", boat) if x.version]:
            before = [(t, v) for t, v in good if t < load.began]
            best = max([v for _, v in before if r.forbidden[v] > load.t] + [1])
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
                    f"{boat} had run {best}, which nobody rolled back, and `{load.hook}` loaded {load.tag} at {r.when(load.t)}",
                    load.version < best and excuses.by_air(r, boat, best, times, load),
                )
            previous = load.version


@check(14, 16, 30)
def every_boot_finds_a_model(r):
    for c in r.orders("recover"):
        loaded = any(x.hook == "boot" and c.end < x.t < c.end + 5 for x in r.all("load", c.at))
        text = f"{r.said(c)} exited {c.rc}, and a model loaded: {loaded}. {c.err}"
        yield c.rc == 0 and loaded, text, r.is_empty(c.at, c.t) and excuses.NO_MODEL


def had_settled(r, boat, started, until):
    """Whether an earlier run loaded a version after it had heard every rollback and amendment, on a disk that kept that."""
    seen, amendments = r.saw_rollbacks(boat), r.amendments(until)
    heard = [min(seen.get(version, [math.inf])) for version, t in r.forbidden.items() if t < until]
    if amendments:
        last = [e.t for e in r.logged(boat, "heard_amendment") if e.line["number"] >= amendments]
        heard.append(min(last, default=math.inf))
    since = max(heard, default=0)
    loads = [e.t for e in r.logged(boat, "activated") if since < e.t < started]
    is_kept = lambda t: not r.faults(boat, ["down", "off", *UNWRITABLE], t - SLACK, t + SLACK)
    swapped = [e for e in r.all("disk", boat) if since < e.t < until]
    return any(map(is_kept, loads)) and not swapped and not r.faults(boat, ["corrupt"], since, until)


def has_no_first_load(r, boat, stop):
    """Its disk may be old. So until a command has succeeded after a start, the detector may have a newer version that is
    rolled back, or whatever a rotation withdrew, which is called 0. It is stopped once that load has failed or is late."""
    started = max(start.t for start in r.all("start", boat) if start.t < stop.t)
    since = [c for c in r.all("call", boat) if started < c.t < stop.t]
    answered = [e.t for e in r.logged(boat, "activated") if started < e.t < stop.t]
    answered += [c.t for c in since if (c.hook, c.phase) == ("stop", "ok")]
    failed = any(started < e.t < stop.t + SLACK for e in r.logged(boat, "load_failed"))
    tried = [c.version for c in since if c.hook.startswith("activate")]
    if stop.version:
        is_suspect = r.forbidden[stop.version] < stop.t and stop.version > min(tried, default=1)
    else:
        is_suspect = r.amendments(stop.t) > 0
    is_due = failed or stop.t > started + 20 - SLACK or an_earlier_run_began_the_wait(r, boat, stop)
    # With nowhere to note when the wait began, there is none.
    is_due = is_due or all(
        r.faults(boat, kinds, max(started, stop.t - 2 - SLACK), stop.t)
        for kinds in (UNWRITABLE, SECOND_UNWRITABLE)
    )
    return is_suspect and is_due and not answered and not had_settled(r, boat, started, stop.t)


def an_earlier_run_began_the_wait(r, boat, stop):
    """The record is 20 s old, as is a start since which no command has succeeded."""
    by = stop.t - 20 + SLACK
    started = max((start.t for start in r.all("start", boat) if start.t < by), default=None)
    answers = r.logged(boat, "activated")
    answers += [c for c in r.all("call", boat) if (c.hook, c.phase) == ("stop", "ok")]
    is_old = r.forbidden[stop.version] < by if stop.version else r.amendments(by) > 0
    return is_old and started is not None and not any(started < x.t < stop.t for x in answers)


@check(40, 55)
def the_detector_is_stopped_only_for_a_bad_model_and_commands_take_turns(r):
    for boat in r.boats:
        calls = [c for c in r.all("call", boat) if c.phase == "began"]
        for c in calls:
            if c.hook == "stop":
                offered = any(x.version == c.version and x.hook != "stop" and x.t < c.t for x in calls)
                cause = (
                    r.forbidden[c.version] < c.t and offered
                    if c.version
                    else r.faults(boat, UNWRITABLE, c.t - 25, c.t)
                )
                cause = cause or r.may_be_corrupt(boat, c.version, c.t) or r.is_empty(boat, c.t)
                cause = cause or has_no_first_load(r, boat, c)
                yield bool(cause), f"{boat}'s detector was stopped at {r.when(c.t)} for version {c.version}"
        for load in r.all("load", boat):
            later = [c for c in calls if load.began < c.t < load.t and c.pid != load.pid]
            yield (
                load.hook == "power" or not later,
                f"{boat}'s `{load.hook}` took effect at {r.when(load.t)}, after another command had begun",
            )


@check(1, 2, 4, 33, 34)
def a_version_is_blamed_only_if_the_detector_refused_it(r):
    for boat in r.boats:
        for e in r.logged(boat, "load_failed"):
            fault = r.detector_faults(boat, ["check", "activate"], e.t - 50, e.t)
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
                f"{boat} blamed version {e.line['version']} at {r.when(e.t)}, with a sound detector; other faults: {others}",
            )


@check(8, 53)
def a_delivered_delta_survives_a_power_cut(r):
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
                            f"{boat} held {x['held_bytes']} bytes of {version}, and {y['held_bytes']} after its start at {r.when(start.t)}",
                        )


@check(5, 45)
def a_boat_that_starts_alone_does_not_move_forward(r):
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
def a_hold_holds(r):
    for c in [c for c in r.orders("hold") if c.rc == 0]:
        until = min(
            [c.t + int(c.args[1][:-1])]
            + [d.t for d in r.orders("hold") if d.at == c.at and d is not c and d.end > c.t]
            + [f.t for f in r.faults(c.at, ["off"], c.t, math.inf)]
        )
        has = max([x.version or 0 for x in r.all("load", c.at) if x.began < c.end] + [0])
        moved = [x for x in r.all("load", c.at) if c.end < x.began < until - SLACK and (x.version or 0) > has]
        lost = [
            v
            for v in r.views[c.at]
            if v.via == "status" and c.end < v.t and v.end < until - 2 * SLACK and not v.body["held_for_s"]
        ]
        yield (
            not moved and not lost,
            f"after {r.said(c)} it loaded {[x.tag for x in moved]}, and {len(lost)} answers showed no hold",
        )
