"""Shore's cohorts and verdicts."""

from events import SLACK, UNWRITABLE, Event
from record import Record

from . import excuses
from .registry import Cases, check


@check(21, 74, 75)
def cohorts_are_exact_and_nested(r: Record) -> Cases:
    for c in r.cohorts:
        smaller = [d for d in r.cohorts if d.version == c.version and d.t < c.t and d.percent <= c.percent]
        exact, outside = (
            len(c.boats | (r.held_back.get(c.version, set()) if c.percent == 100 else set()))
            == r.boats_in(c.percent),
            [d for d in smaller if not d.boats <= c.boats],
        )
        picked = all(
            r.option(o, "--pin") in {None, *c.boats}
            and (c.percent == 100 or r.option(o, "--exclude") not in c.boats)
            for o in r.orders("begin", version=c.version)
        )
        text = (
            f"version {c.version} at {c.percent}% ({r.when(c.t)}): exact {exact}, "
            f"nested {not outside}, pins and exclusions kept {picked}"
        )
        yield exact and picked and not outside, text, outside and excuses.shore_forgot(r, outside[0].t, c.t)


@check(1, 2, 3, 4, 20, 84, 85)
def shore_recalls_the_sick_and_only_the_sick(r: Record) -> Cases:
    for a in r.audited("judged"):
        if a.version in r.sick:
            yield (
                a.detail["finding"]["verdict"] != "healthy",
                f"sick version {a.version} was called healthy at "
                f"{r.when(a.t)}: {a.detail['finding']['evidence']}",
            )
    for a in [a for a in r.audited("rolled_back") if a.by == "shore"]:
        since = min([c.t for c in r.cohorts if c.version == a.version] + [a.t])
        ailing = [
            b
            for b in r.boats
            if any(f.mode not in ("slow", "late") for f in r.faults(b, ["detector"], since - 30, a.t))
            or any(e.version == a.version for e in r.all("fussy", b))
        ]
        evidence = (
            [j.detail["finding"]["evidence"] for j in r.audited("judged", a.version) if j.t <= a.t] or [{}]
        )[-1]
        text = (
            f"good version {a.version} was recalled at {r.when(a.t)}, "
            f"with {len(ailing)} detectors at fault: {evidence}"
        )
        yield a.version in r.sick or len(ailing) >= 3, text


@check(1, 2, 3, 4, 85)
def only_an_ailing_boat_is_called_unhealthy(r: Record) -> Cases:
    for a in [a for a in r.audited("judged") if a.version not in r.sick]:
        evidence, since = (
            a.detail["finding"]["evidence"],
            min([c.t for c in r.cohorts if c.version == a.version] + [a.t]),
        )
        for boat in map(r.name, evidence["unhealthy"]):
            ailing = r.was_ailing(boat, since, a.t) or any(
                e.version == a.version for e in r.all("fussy", boat)
            )
            ailing |= any(on < a.t and off > since for version in r.sick for on, off in r.ran(boat, version))
            # The manual counts crashes as faults of the version. Two kills alone must not make a boat
            # unhealthy.
            ailing |= len(r.faults(boat, ["down"], since, a.t)) >= 3
            others = [f.what for f in r.faults(boat, ["paused", "down", "corrupt", *UNWRITABLE], since, a.t)]
            yield (
                ailing,
                f"at {r.when(a.t)} shore held {boat} against good version "
                f"{a.version}, with a sound detector; its faults: {others}",
            )


@check(86, 92, 93)
def healthy_means_that_the_boats_ran_a_soak(r: Record) -> Cases:
    """Nearly all must have: of the whole stage, and of the boats that it added."""
    for a in [a for a in r.audited("judged") if a.detail["finding"]["verdict"] == "healthy"]:
        orders = r.orders("begin", "stage", version=a.version)
        soak = min(int((r.option(c, "--soak") or "300s")[:-1]) for c in orders)
        cohorts = [
            c for c in r.cohorts if c.version == a.version and c.percent <= a.detail["percent"] and c.t < a.t
        ]
        whole = set().union(*[c.boats for c in cohorts])
        plan = {
            float(it)
            for c in orders
            for it in (r.option(c, "--stages") or r.option(c, "--percent")).split(",")
        }
        planned = max([it for it in plan if it <= a.detail["percent"]] + [0])
        added = whole.difference(*[c.boats for c in cohorts if c.percent < planned])
        short = {
            b
            for b in whole
            if sum(max(0, min(off, a.t) - on) for on, off in r.ran(b, a.version)) < soak - SLACK
        }
        # A boat on hold is no evidence.
        held = {
            c.at
            for c in r.orders("hold")
            if c.t < a.t < c.end + int(c.args[1][:-1]) and not is_released(r, c, a.t)
        }
        excused = held | set(map(r.name, a.detail["finding"]["evidence"]["unhealthy"]))
        for boats in (whole, added):
            missing = sorted(boats & short - excused)
            text = (
                f"{a.version} was healthy at {a.detail['percent']}% at {r.when(a.t)}, "
                f"before {missing} of {len(boats)} had soaked"
            )
            yield len(missing) <= may_be_missing(len(boats)) and bool(whole - short), text


def may_be_missing(boats: int) -> int:
    """The manual's "nearly all" is nine in ten, or all but two if that leaves three quarters."""
    return max(boats // 10, min(2, boats // 4))


def is_released(r: Record, c: Event, t: float) -> bool:
    return any(d.at == c.at and d.rc == 0 and c.end < d.t and d.end < t - SLACK for d in r.orders("hold"))


@check(82, 86, 88)
def shore_widens_only_when_healthy_and_not_paused(r: Record) -> Cases:
    for a in [a for a in r.audited("staged") if a.by == "shore"]:
        plans = [
            [float(x) for x in r.option(c, "--stages").split(",")]
            for c in r.orders("begin", version=a.version)
        ]
        verdicts = [j.detail["finding"]["verdict"] for j in r.audited("judged", a.version) if j.t <= a.t]
        if any(a.detail["percent"] in plan[1:] for plan in plans) and not r.is_repeat(a):
            yield (
                verdicts[-1:] == ["healthy"],
                f"shore staged {a.version} to {a.detail['percent']}% "
                f"at {r.when(a.t)}, on the verdict {verdicts[-1:]}",
            )
        yield (
            bool(plans) or r.is_repeat(a),
            f"shore staged {a.version} at {r.when(a.t)}, and nobody had ordered a rollout",
        )
        for c in [c for c in r.orders("pause", version=a.version) if c.rc == 0 and c.end < a.t - SLACK]:
            resumed = any(d.end > c.t and d.t < a.t for d in r.orders("resume", "begin"))
            yield (
                resumed,
                f"shore staged {a.version} at {r.when(a.t)}, after {r.said(c)}",
            )


@check(84, 87)
def in_a_calm_the_sick_is_recalled_and_the_good_completes(r: Record) -> Cases:
    for c in [c for c in r.commands if hasattr(c, "calm")]:
        trial = ([v.fleet["trial"] for v in r.views["shore"] if v.via == "status" and v.t < c.end] or [None])[
            -1
        ]
        yield (
            c.rc == (3 if c.version in r.sick else 0),
            f"{r.said(c)} exited {c.rc}: {c.out or c.err}; {trial and trial['finding']}",
        )
