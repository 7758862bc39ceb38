"""What the shores promise of orders."""

from collections import defaultdict
from signal import SIGKILL

from events import SLACK, UNANSWERED, Event
from promises.registry import Cases

from .history import ACTIONS, REFUSED, History, check

ORDERS_AGAIN_S = 30
REFUSAL_S = 12


@check(135, 145, 146)
def no_shore_loses_a_confirmed_order(r: History) -> Cases:
    """A version is rolled back only once, so a rollback's entry may bear another name."""
    for c in [it for it in r.orders if it.rc == 0]:
        for shore in r.coast.shores:
            entries = [
                e for e in r.logs.get(shore, []) if (e.action, e.release) == (ACTIONS[c.verb], c.release)
            ]
            is_entered = any(e.who == c.who or c.verb == "rollback" for e in entries)
            yield is_entered, f"{r.said(c)} is not in the audit log of {shore}"
            if is_entered:
                yield (
                    is_in_force(c, r.last[shore].releases.get(c.release)),
                    f"{r.said(c)} is undone at {shore}",
                )


def is_in_force(c: Event, release: dict | None) -> bool:
    if not release:
        return False
    if c.verb == "publish":
        return release["description"]["label"] == c.tag
    if c.verb == "stage":
        return release["rolled_back"] or release["staged_percent"] >= c.out["percent"]
    return c.verb != "rollback" or release["rolled_back"]


@check(136)
def a_refused_order_has_no_effect_anywhere(r: History) -> Cases:
    names = {e.who for e in r.entries.values()}
    tags = {it["description"]["label"] for view in r.views for it in view.releases.values()}
    for c in [it for it in r.orders if it.rc == REFUSED]:
        yield c.who not in names and not (c.verb == "publish" and c.tag in tags), f"{r.said(c)}: {c.err}"


@check(137)
def no_number_is_used_twice(r: History) -> Cases:
    tags = defaultdict(set)
    for view in r.views:
        for release, it in view.releases.items():
            tags[release].add(it["description"]["label"])
    for e in r.loads + [c for c in r.orders if c.verb == "publish" and c.rc == 0]:
        tags[e.release].add(e.tag)
    for release, found in tags.items():
        yield len(found - {""}) <= 1, f"{release} is each of {sorted(found)}"


@check(138)
def the_shores_end_with_one_log(r: History) -> Cases:
    """The logs are read one after another, so one may be longer than another."""
    for shore in r.coast.shores:
        yield shore in r.logs, f"{shore} does not answer at the end"
        for ours, theirs in zip(r.logs.get(shore, []), r.log, strict=False):
            yield ours == theirs, f"{shore} has {ours}, where another has {theirs}"


@check(139)
def no_stage_passes_a_pause(r: History) -> Cases:
    paused = {}
    for e in r.log:
        if e.action in ("paused", "resumed", "began"):
            paused[e.release] = e.action == "paused"
        elif (e.action, e.by) == ("staged", "shore"):
            yield not paused.get(e.release), f"entry {e.serial} stages {e.release}, which is paused"


@check(138, 139)
def the_log_has_orders_in_the_order_of_their_answers(r: History) -> Cases:
    """Only a rollback may be entered late."""
    serials = {e.who: e.serial for e in reversed(r.log)}
    entered = [c for c in r.orders if c.who in serials and c.verb != "rollback"]
    for c in [it for it in entered if it.rc == 0]:
        early = [it.who for it in entered if it.t > c.end and serials[it.who] < serials[c.who]]
        yield not early, f"{r.said(c)} is entered after the later {early}"


@check(140)
def only_committed_stages_and_releases_are_heard(r: History) -> Cases:
    """An entry by `elsewhere` means that the shores first learnt of the record from the air."""
    log = [e for e in r.log if e.by in ("shore", "operator")]
    stages = {(e.release, e.detail["percent"]) for e in log if e.action == "staged"}
    releases = {e.release for e in log if e.action == "published"}
    for stage in {(e.release, e.percent) for e in r.all["log heard_stage"]}:
        yield stage in stages, f"the stage {stage} was heard, and no shore's order made it"
    for release in {e.release for e in r.all["log heard_release"] if e.version > 1}:
        yield release in releases, f"the release {release} was heard, and no shore's order made it"


@check(141)
def orders_are_taken_again_in_30_seconds(r: History) -> Cases:
    """The time runs from each start and end of a fault, for each shore that is then left in peace."""
    faults = r.faults([None, *r.coast.shores], 0, r.calm.t) if r.coast.shores[1:] else []
    probes = [c.t for c in r.orders if c.track == "probe" and c.verb in ("pause", "resume")]
    for since in [t + 0.001 for fault in faults for t in (fault.t, fault.end)]:
        until = since + ORDERS_AGAIN_S
        for shore in r.coast.shores if probes[0] < since and until < probes[-1] else []:
            if all(f.what.startswith("member") for f in r.faults([None, shore], since, until)):
                taken = [c for c in r.orders if (c.at, c.rc) == (shore, 0) and c.verb != "rollback"]
                first = min([c.end for c in taken if c.t > since] + [float("inf")])
                yield first <= until, f"{shore} took no order for {first - since:.1f} s after {r.when(since)}"


@check(141)
def no_lost_delta_blocks_later_releases(r: History) -> Cases:
    """Only a shore that was left in peace, and is one of several, must be able to get its base."""
    for c in [it for it in r.orders if it.verb == "publish" and r.coast.shores[1:]]:
        if not r.faults([None, c.at], c.t, c.end):
            yield c.rc != REFUSED or "to build on" not in c.err, f"{r.said(c)}: {c.err}"


def given_without_a_majority(r: History) -> list[tuple[Event, Event]]:
    """Each order that had its full time within such a fault, and the fault."""
    faults = [f for f in r.all["fault"] if f.what in ("isolated", "no_majority")]
    pairs = [(c, f) for f in faults for c in r.orders if f.at in (None, c.at)]
    return [(c, f) for c, f in pairs if f.t < c.t and min(c.end, c.t + REFUSAL_S + SLACK) < f.end]


@check(142)
def a_shore_without_a_majority_refuses_and_says_why(r: History) -> Cases:
    """A shore may take as long as a refusal to notice the loss, and until then an order may exit 7."""
    for c, fault in given_without_a_majority(r):
        if c.verb != "rollback":
            is_refused = c.rc == REFUSED and c.end - c.t < REFUSAL_S + SLACK
            # Only the probe's orders can have no other reason to be refused.
            has_reason = c.track != "probe" or "majority" in c.err or "etcd" in c.err
            is_unsure = c.rc == UNANSWERED and c.t < fault.t + REFUSAL_S
            yield (is_refused and has_reason) or is_unsure, f"{r.said(c)}: {c.err}"


@check(143)
def a_shore_without_a_majority_rolls_back(r: History) -> Cases:
    for c, _ in given_without_a_majority(r):
        knew = any(view.at == c.at and view.end < c.t and c.release in view.releases for view in r.views)
        if c.verb == "rollback" and knew:
            yield c.rc == 0, f"{r.said(c)}: {c.err}"


@check(143, 163)
def the_sick_is_recalled_without_a_backhaul(r: History) -> Cases:
    for e in r.all["left_alone"]:
        was_recalled = any(release == e.release and t < e.t for (_, release), t in r.heard.items())
        yield was_recalled, f"{e.release} was not recalled by {r.when(e.t)}"
        is_entered = any((it.action, it.release) == ("rolled_back", e.release) for it in r.log)
        yield is_entered, f"the recall of {e.release} was never entered"


@check(136, 161, 163)
def only_the_sick_or_the_ordered_is_rolled_back(r: History) -> Cases:
    ordered = [c for c in r.orders if c.verb == "rollback" and c.rc != REFUSED]
    for release, t in {e.release: e.t for e in reversed(r.all["log heard_rollback"])}.items():
        was_ordered = any(c.release == release and c.t < t for c in ordered)
        yield was_ordered or "sick" in r.tag(release), f"{release} was rolled back at {r.when(t)}"


@check(144)
def a_confirmed_release_is_at_two_shores_or_says_not(r: History) -> Cases:
    for c in [it for it in r.orders if (it.verb, it.rc) == ("publish", 0) and r.coast.shores[1:]]:
        holders = {e.at for e in r.all["log delivered"] if e.release == c.release and e.t < c.end}
        yield bool(holders & set(r.coast.shores) - {c.at}) or "one copy" in c.err, f"{r.said(c)}: {c.err}"


@check(147, 163)
def waiting_at_any_shore_ends_truly(r: History) -> Cases:
    """A wait may fail only if its shore had a fault as it began, or no rollout had been confirmed."""
    for c in [it for it in r.commands if it.verb == "wait"]:
        endings = {e.detail for e in r.log if (e.action, e.release) == ("ended", c.release)}
        has_begun = any((it.verb, it.release, it.rc) == ("begin", c.release, 0) for it in r.orders)
        is_true = {
            0: "complete" in endings and "sick" not in r.tag(c.release),
            3: r.heard.get((c.at, c.release), float("inf")) < c.end + SLACK,
            4: c.end - c.t >= int(c.args[4].rstrip("s")),
            5: "superseded" in endings,
        }.get(c.rc, not has_begun or bool(r.faults([None, c.at], c.t - SLACK, c.t + SLACK)))
        yield is_true and (c.rc == 0 or not c.is_last), f"{r.said(c)}: {c.err}"


@check(148)
def etcd_answers_only_a_shore(r: History) -> Cases:
    for e in r.all["etcd"]:
        yield (
            (e.rc == 0) == (e.holder == "shore"),
            f"etcdctl exited {e.rc} with the certificate of {e.holder}",
        )


@check(149)
def each_shore_lists_the_others_and_the_gateway(r: History) -> Cases:
    for shore, view in r.last.items() if r.coast.shores[1:] else []:
        names = {it["name"] for it in view.out["shores"]}
        yield names == set(r.coast.shores), f"{shore} lists {view.out['shores']}"
        yield r.coast.gateway in view.out["gateways"], f"{shore} lists the gateways {view.out['gateways']}"
        yield "shore" not in str(view.out["alerts"]), f"{shore} still alerts: {view.out['alerts']}"


@check(153, 169)
def every_shore_notifies_a_completion_under_one_id(r: History) -> Cases:
    bodies = [it.body for it in r.all["webhook"] if it.body["kind"] == "rollout_complete"]
    for release in {e.release for e in r.log if (e.action, e.detail) == ("ended", "complete")}:
        ids = [it["id"] for it in bodies if it["track"] == release[0] and f"({r.tag(release)})" in it["text"]]
        yield len(set(ids)) == 1 and len(ids) >= len(r.coast.shores), f"{release} was notified as {ids}"


@check(119, 101)
def nothing_crashes_or_takes_a_shore_for_a_stranger(r: History) -> Cases:
    for e in r.all["exit"] + r.all["garble"]:
        # A launcher may end with the daemon that the check has killed, and leave the restart to systemd.
        # The check looks for an exit once a second, so it may note one just after that fault has ended.
        was_struck = any(f.what == "daemon_down" for f in r.faults([e.at], e.t - SLACK, e.t))
        yield e.kind == "exit" and e.rc == 128 + SIGKILL and was_struck, f"at {r.when(e.t)}: {e}"
    for e in [it for it in r.entries.values() if it.action == "alerted"]:
        yield not any(it in str(e.detail) for it in ("twins", "second_shore", "cloned")), f"{e}"
