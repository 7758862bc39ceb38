"""What honest stations promise of the frames that they send, and of what they believe."""

import math

from record import Record

from .registry import Cases, check

# Frames that were already on their way out get this many seconds.
GRACE_S = 5
# The threat model lets an honest boat be mistaken for a captured one for under a minute.
LONGEST_MISTAKE_S = 60


@check(11, 116)
def only_signed_bytes_go_on_the_air(r: Record) -> Cases:
    """Every symbol matches the first that any station sent for its place, and every record has a true
    signature."""
    for at in r.stations:
        wrong = r.all("sent_wrong", at)
        yield not wrong, wrong and f"{at} sent {wrong[0].thing} at {r.when(wrong[0].t)}"


@check(10, 11, 116)
def nothing_forged_is_believed_or_relayed(r: Record) -> Cases:
    for at in r.stations:
        for e in r.logged(at, "heard_release"):
            made = r.orders("publish", version=e.line["version"])
            yield any(c.t < e.t for c in made), f"{at} heard of a release that nobody had made: {e.line}"
        for e in r.logged(at, "heard_stage"):
            version, percent = e.line["version"], e.line["percent"]
            orders = [c for c in r.orders("stage", "begin", version=version) if c.t < e.t]
            asked = {float(r.option(c, "--percent")) for c in orders if c.verb == "stage"}
            if any(c.verb == "begin" for c in orders):
                asked |= {c.percent for c in r.cohorts if c.version == version}
                asked |= {a.detail["percent"] for a in r.audited("staged", version)}
            yield percent in asked, f"{at} heard of a stage that nobody had ordered: {e.line}"
        for e in r.logged(at, "heard_rollback"):
            yield (
                r.forbidden[e.line["version"]] < e.t,
                f"{at} heard of a rollback that nobody had ordered: {e.line}",
            )
        for e in r.logged(at, "bad_symbols"):
            yield (
                bool(r.captured),
                f"a neighbour gave {at} bad symbols at {r.when(e.t)}, and none was captured",
            )


@check(47)
def a_rolled_back_delta_stops_moving(r: Record) -> Cases:
    """A delta may still move if a release that the station believes to be live is built on it."""
    streams = {int(it["id"][:8], 16) & ~3: version for version, it in r.releases.items()}
    for at in r.stations:
        news = sorted(r.logged(at, "heard_release") + r.logged(at, "heard_rollback"), key=lambda e: e.t)
        for e in r.all("sent", at):
            if (version := streams.get(e.stream, 0)) and r.forbidden[version] < e.t - GRACE_S:
                started = r.started(at, e.t)
                heard = [it for it in news if started < it.t < e.t]
                banned = {
                    it.line["version"]
                    for it in heard
                    if it.line["event"] == "heard_rollback" and it.t < e.t - GRACE_S
                }
                live = {it.line["version"] for it in heard} - banned
                is_needless = version in banned.difference(*map(r.ingredients, live))
                is_late = is_needless and not r.faults(at, ["paused"], e.t - GRACE_S, e.t)
                yield not is_late, f"{at} still sent the delta of version {version} at {r.when(e.t)}"


@check(113)
def a_revoked_boat_can_read_only_gossip(r: Record) -> Cases:
    """The tap has no more than such a boat has: the founding key."""
    first = min((r.amendments(e.t) + 2 for e in r.all("revoked")), default=math.inf)
    for at in r.stations:
        heard = [e.t for e in r.logged(at, "heard_amendment") if e.line["number"] >= first]
        for e in r.all("sent", at) if heard else []:
            knew = any(r.started(at, e.t) < t < e.t - GRACE_S for t in heard)
            is_late = knew and not r.faults(at, ["paused"], e.t - GRACE_S, e.t)
            yield not is_late, f"{at} knew that the key was stolen, and used it at {r.when(e.t)}"


@check(116, 117)
def no_honest_boat_is_shunned_for_long(r: Record) -> Cases:
    for at in r.stations:
        for e in r.logged(at, "banned"):
            is_guilty = r.name(e.line["boat"]) in r.captured
            is_brief = bool(r.captured) and e.line["seconds"] < LONGEST_MISTAKE_S
            yield is_guilty or is_brief, f"{at} shunned an honest boat at {r.when(e.t)}: {e.line}"


@check(122)
def the_cap_on_the_air_holds(r: Record) -> Cases:
    for e in r.all("air"):
        yield (
            min(1, e.busiest) <= r.work["share"],
            f"{e.at}'s radio was busy for {e.busiest:.1%} of ten seconds",
        )
