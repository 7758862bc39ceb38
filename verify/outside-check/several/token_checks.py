"""What the API promises of tokens, and what shore promises of signers, holds and logs."""

import json
import math
from collections import Counter
from itertools import pairwise

from events import SLACK, Event
from promises.registry import Cases

from .history import ACTIONS, REFUSED, History, check
from .tokens import REQUESTS, ROLES

# The manual says that a token's making or revoking reaches the other shores "in about a second".
SPREAD_S = 3
# How long after a fault a shore may still be out of touch with etcd.
REJOIN_S = 30
UNKNOWN, FORBIDDEN, UNAVAILABLE = 401, 403, 503


def token_orders(r: History, verb: str) -> list[Event]:
    return [c for c in r.commands if c.args[:2] == ["token", verb]]


def must_know(r: History, order: Event | None, e: Event) -> bool:
    """Whether the shore that got the request `e` must by then have known of this confirmed order."""
    if not order or order.end > e.t:
        return False
    if order.at == e.at:
        return True
    # A shore that makes a token has a majority. So the first has by then committed the order.
    committed = min((c.end for c in r.mintings[order.at] if c.t >= order.t), default=math.inf)
    return any(committed + SPREAD_S < c.t and c.end < e.t for c in r.mintings[e.at])


@check(194, 195)
def a_wrong_or_revoked_token_gets_nothing(r: History) -> Cases:
    revoked = {c.args[2]: c for c in token_orders(r, "revoke") if c.rc == 0}
    for e in r.all["request"]:
        if e.token in ("wrong", "none") or must_know(r, revoked.get(e.token), e):
            yield e.code in (UNKNOWN, UNAVAILABLE), r.asked(e)


@check(193, 196)
def a_token_can_do_what_its_role_allows_and_no_more(r: History) -> Cases:
    made = {c.args[2]: c for c in token_orders(r, "create") if c.rc == 0}
    ends = {c.args[2]: c.t for c in reversed(token_orders(r, "revoke")) if c.rc != REFUSED}
    for e in [it for it in r.all["request"] if it.token in made]:
        is_allowed = ROLES.index(made[e.token].args[4]) >= ROLES.index(REQUESTS[e.request])
        yield e.code != FORBIDDEN if is_allowed else e.code in (UNKNOWN, FORBIDDEN, UNAVAILABLE), r.asked(e)
        if must_know(r, made[e.token], e) and e.end < ends.get(e.token, math.inf):
            yield e.code != UNKNOWN, f"{r.asked(e)}, though the token is valid"
        if is_allowed and e.token in ROLES and e.request.startswith("GET"):
            is_troubled = r.faults([None, e.at], e.t - REJOIN_S, e.end)
            is_on_its_way = (
                e.code == UNKNOWN and e.at != made[e.token].at and e.t < made[e.token].end + SPREAD_S
            )
            # The manual has a shore answer 503 as it starts. Every start but the first ends a fault.
            is_starting = e.code == UNAVAILABLE and any(
                start.at == e.at and start.t < e.t < start.t + SPREAD_S for start in r.all["start"]
            )
            yield e.code == 200 or bool(is_troubled) or is_on_its_way or is_starting, r.asked(e)


@check(197)
def no_order_is_entered_twice(r: History) -> Cases:
    counts = Counter((e.who, e.action) for e in r.log)
    for c in [it for it in r.orders if it.verb != "rollback"]:
        yield counts[c.who, ACTIONS[c.verb]] <= 1, r.said(c)


@check(198)
def a_command_finds_a_shore_that_answers(r: History) -> Cases:
    for e in r.all["any_shore"]:
        faults = r.faults([*r.coast.shores, r.coast.gateway], e.t - SLACK, e.end)
        # A shore that dies with the question in hand may take the answer with it.
        was_struck = any(f.t > e.t - SLACK for f in faults)
        if not was_struck and set(r.coast.shores) - {f.at for f in faults}:
            yield e.rc == 0 and e.end - e.t < 30, f"{r.when(e.t)} to {r.when(e.end)}, exit {e.rc}: {e.err}"


def signer_faults(r: History) -> list[Event]:
    return [f for f in r.all["fault"] if f.what == "signer"]


@check(206)
def shore_never_waits_for_its_signer(r: History) -> Cases:
    for fault in signer_faults(r):
        for c in r.commands:
            if (c.verb, c.at) == ("status", fault.at) and fault.t < c.t < fault.end:
                yield c.rc == 0 and c.end - c.t < 10, f"{r.said(c)}: {c.err}"


@check(207)
def a_signer_that_fails_twice_wakes_someone(r: History) -> Cases:
    """The signer must go on failing for ten seconds more, since an alert that is over need not be sent."""
    alerts = [e.t for e in r.all["webhook"] if "signer" in e.body["text"]]
    for fault in signer_faults(r):
        calls = [e for e in r.all["signing"] if e.at == fault.at and fault.t < e.t < fault.end - 10]
        if any("sound" not in (one.how, two.how) and two.how != "hang" for one, two in pairwise(calls)):
            is_told = any(fault.t < t < fault.end + 30 for t in alerts)
            yield is_told, f"the signer of {fault.at} failed from {r.when(fault.t)}, and nobody was told"


@check(207, 208)
def a_recall_that_cannot_be_signed_wakes_someone_and_follows(r: History) -> Cases:
    for e in r.all["unsigned"]:
        alerts = [it for it in r.all["webhook"] if "signer" in it.body["text"] and e.since < it.t < e.t]
        yield bool(alerts), f"nobody was told that {e.release} could not be recalled"
        first = min((t for (_, release), t in r.heard.items() if release == e.release), default=math.inf)
        yield e.t < first < e.t + 60, f"the signers worked at {r.when(e.t)}, and recalled at {r.when(first)}"


@check(211)
def a_boat_that_confirmed_a_hold_takes_nothing_new(r: History) -> Cases:
    for c in [it for it in r.commands if (it.verb, it.rc) == ("hold", 0) and it.at in r.coast.shores]:
        for boat in set(c.out["boats"]) - set(c.out["unconfirmed"]):
            moves = [e.t for e in r.all["log switching"] if e.at == boat and not r.has_run(boat, e)]
            for track in r.coast.runs:
                loads = [it for it in r.detector(boat, track) if it.tag != "none"]
                moves += [new.began for old, new in pairwise(loads) if new.asked > old.asked]
            # A version that was being loaded as the hold came is given five seconds to finish.
            since = min([c.end] + [e.t + 5 for e in r.all["log heard_hold"] if e.at == boat and e.t > c.t])
            early = [r.when(t) for t in moves if since < t < c.t + c.out["held_for_s"] - SLACK]
            yield not early, f"{boat} moved on at {early}, after {r.said(c)}"


@check(213)
def a_fetched_log_is_that_boats_own_and_fresh(r: History) -> Cases:
    """A fresh log reaches the last line that a boat had logged before it was asked, unless it was killed."""
    lines = [e for kind, events in r.all.items() if kind.startswith("log ") for e in events]
    for c in [it for it in r.commands if it.verb == "logs" and (it.rc == 0 or it.is_last)]:
        yield c.rc == 0, f"{r.said(c)}: {c.err}"
        for log in c.out["logs"] if c.rc == 0 else []:
            yield log["text"] is not None, f"{r.said(c)} gave no log of {log['boat']}"
            own = {e.t for e in lines if e.at == log["boat"]}
            whole = [
                it
                for it in (log["text"] or "").splitlines()
                if it.startswith('{"time_us"') and it.endswith("}")
            ]
            times = {json.loads(it)["time_us"] / 1e6 for it in whole}
            last = max(t for t in own if t < c.t)
            is_fresh = max(times, default=0) >= last or bool(r.faults([log["boat"]], last, c.end))
            yield is_fresh and times <= own, f"{r.said(c)} gave a log that is old, or not {log['boat']}'s"
