"""Which boats a rollout lets in, and which it lets out again."""

import math

from events import SLACK
from record import Record

from .registry import Cases, check


@check(21, 127)
def no_more_boats_run_a_version_than_its_share(r: Record) -> Cases:
    """The detectors themselves are counted, against the widest stage that an order or the audit log names."""
    for version in {load.version for load in r.all("load")} - {None, 1}:
        shares = [(c.t, float(r.option(c, "--percent"))) for c in r.orders("stage", version=version)]
        shares += [(a.t - 2 * SLACK, a.detail["percent"]) for a in r.audited("staged", version)]
        shares += [(c.t - SLACK, c.percent) for c in r.cohorts if c.version == version]
        boats = set()
        for load in [load for load in r.all("load") if load.version == version]:
            boats.add(load.at)
            share = max([percent for t, percent in shares if t < load.t] + [0])
            text = f"by {r.when(load.t)} {len(boats)} boats had run {version}, which was staged to {share}%"
            yield len(boats) <= r.boats_in(share), text


@check(128)
def a_held_back_boat_stays_back(r: Record) -> Cases:
    """The day never ends in a run, so only a newer rollout or the operator's own stage can end a holdback."""
    for version, held in r.held_back.items():
        ends = [c.t for c in r.orders("begin") if c.version > version] + [
            c.t for c in r.orders("stage", version=version)
        ]
        for boat in held:
            early = [
                x for x in r.all("load", boat) if x.version == version and x.t < min(ends, default=math.inf)
            ]
            yield (
                not early,
                early and f"{boat} was held back from {version}, and loaded it at {r.when(early[0].t)}",
            )
    for c in r.orders("begin"):
        if r.option(c, "--hold-back") and any(a.detail == "complete" for a in r.audited("ended", c.version)):
            yield (
                bool(r.held_back.get(c.version)),
                f"{r.said(c)} completed, and status never named a boat as held back",
            )


@check(18, 129)
def a_boat_steps_back_only_if_the_operator_allowed_it(r: Record) -> Cases:
    """Its own scores must also have fallen. A step back that is not logged counts as going below the
    last-known-good."""
    for boat in r.boats:
        for e in r.logged(boat, "stepped_back"):
            version = e.line["version"]
            is_allowed = any("--step-back" in c.args for c in r.orders("begin", "stage", version=version))
            has_fallen = version in r.sick or r.was_ailing(boat, r.first_staged(version), e.t)
            text = (
                f"{boat} stepped back from {version} at {r.when(e.t)}: "
                f"allowed {is_allowed}, fallen {has_fallen}"
            )
            yield is_allowed and has_fallen, text


@check(91, 130)
def weather_recalls_nothing(r: Record) -> Cases:
    """Each good version that met a storm is a case."""
    for version in {c.version for c in r.orders("begin")} - r.sick:
        recalls = [a.t for a in r.audited("rolled_back", version) if a.by == "shore"]
        if r.faults(None, ["weather"], r.first_staged(version), min(recalls, default=r.end)):
            yield (
                not recalls,
                recalls and f"good version {version} was recalled in a storm, at {r.when(recalls[0])}",
            )


@check(86, 88, 90)
def shore_never_contradicts_its_own_log(r: Record) -> Cases:
    """Shore acts only on its latest verdict. Doubt allows a few more boats, and never a stage of the plan."""
    log = [r.entries[key] for key in r.last_at_shore.fleet["audit"] if key in r.entries]
    for version in {a.version for a in log if a.action == "began"}:
        paused, recalled, verdict, percent = False, False, None, None
        plan: list[float] = []
        for a in [a for a in log if a.version == version]:
            if a.action in ("began", "paused", "resumed"):
                paused, plan = a.action == "paused", a.detail["stages"] if a.action == "began" else plan
            elif a.action == "judged":
                verdict = a.detail["finding"]["verdict"]
            elif a.action == "rolled_back":
                recalled = True
                yield (
                    a.by != "shore" or verdict == "sick",
                    f"shore recalled {version} on the verdict {verdict}",
                )
            elif a.action == "staged":
                widens, percent = percent not in (None, a.detail["percent"]), a.detail["percent"]
                needed = "healthy" if percent in plan else {"not_enough_evidence": "inconclusive"}
                is_wrong = a.by == "shore" and (paused or recalled or widens and verdict != needed)
                yield (
                    not is_wrong,
                    f"shore staged {version} to {percent}%: paused {paused}, recalled {recalled}, {verdict}",
                )


@check(84, 87, 131)
def under_faults_the_sick_is_recalled_and_the_good_completes(r: Record) -> Cases:
    """This holds for the rollouts that the pipeline waits out. A run must have both kinds, or it shows
    nothing."""
    versions = {c.version for c in r.orders("begin") if hasattr(c, "to_the_end") and c.rc == 0}
    for version in versions:
        is_sick, endings = version in r.sick, [a.detail for a in r.audited("ended", version)]
        yield (
            ("rolled_back" if is_sick else "complete") in endings,
            f"version {version} (sick: {is_sick}) ended {endings}",
        )
        if is_sick:
            widest = max([a.detail["percent"] for a in r.audited("staged", version)] + [0])
            yield widest < 100, f"sick version {version} got past its canaries"
    if "good_and_sick" in r.work["jobs"]:
        yield (
            {version in r.sick for version in versions} == {False, True},
            "one kind of rollout was never tried",
        )
