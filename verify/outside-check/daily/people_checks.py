"""What the rule of two people promises."""

from events import Event
from promises.registry import Cases
from several.history import REFUSED

from .logbook import Logbook, check


def person(r: Logbook, c: Event) -> str:
    """A token and those that it made are one person, and so is everyone with no token."""
    makers = {it.args[2]: it.token for it in r.given("token", "create")}
    token = getattr(c, "token", None)
    while makers.get(token):
        token = makers[token]
    return token or "shore's computer"


def option(c: Event, name: str) -> str | None:
    return c.args[c.args.index(name) + 1] if name in c.args else None


def under_the_rule(r: Logbook) -> dict[tuple, Event]:
    """The confirmed `publish` of each release that came after the rule."""
    rules = [c.end for c in r.given("two-people", "on") if c.rc == 0]
    return {c.release: c for c in r.given("publish") if c.rc == 0 and rules and c.t > rules[0]}


def is_proper(r: Logbook, c: Event, publish: Event) -> bool:
    """Whether this `approve` or `promote` is a second person's, and names no other model."""
    return person(r, c) != person(r, publish) and option(c, "--digest") in (None, publish.out["digest"])


@check(365)
def no_stage_goes_beyond_what_a_second_person_approved(r: Logbook) -> Cases:
    """Shore may draw further boats within a plan, but past a gate it signs no planned stage by itself."""
    published = under_the_rule(r)
    first_heard = {(e.release, e.percent): e.t for e in reversed(r.all["log heard_stage"])}
    for (release, percent), t in first_heard.items():
        if release not in published:
            continue
        orders = [c for c in r.commands if c.release == release and c.t < t and c.rc != REFUSED]
        proper = [
            c for c in orders if c.verb in ("approve", "promote") and is_proper(r, c, published[release])
        ]
        promotions = sum(c.verb == "promote" for c in proper)
        is_allowed = any(allows(c, percent, promotions) for c in proper if c.verb == "approve")
        yield is_allowed, f"{release} was staged for {percent}% at {r.when(t)}"


def allows(approval: Event, percent: float, promotions: int) -> bool:
    if share := option(approval, "--percent"):
        return percent <= float(share)
    stages = [float(it) for it in (option(approval, "--stages") or "").split(",")]
    barred = stages[promotions + 1 :] if "--gate" in approval.args else []
    return percent < barred[0] if barred else percent <= stages[-1]


@check(365)
def nobody_approves_their_own_release_or_another_model(r: Logbook) -> Cases:
    published = under_the_rule(r)
    for c in [it for it in r.commands if it.verb in ("approve", "promote") and it.release in published]:
        if not is_proper(r, c, published[c.release]):
            yield c.rc != 0, f"{r.said(c)} was taken from {person(r, c)}"


@check(366)
def a_rollback_needs_no_approval(r: Logbook) -> Cases:
    published = under_the_rule(r)
    for c in [it for it in r.given("rollback") if it.release in published]:
        yield c.rc == 0 or bool(r.faults(["shore"], c.t - 1, c.end)), f"{r.said(c)}: {c.err}"
