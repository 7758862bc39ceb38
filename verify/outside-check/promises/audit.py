"""What the audit log says."""

from functools import partial
from typing import Any

from events import SLACK, UNWRITABLE, Event
from record import Record

from . import excuses
from .registry import Cases, check

ACTIONS = dict(
    publish="published",
    stage="staged",
    promote="staged",
    rollback="rolled_back",
    retry="retried",
    begin="began",
    pause="paused",
    resume="resumed",
)


def has_lost_both_places(r: Record, c: Event, v: Event) -> bool:
    return not r.survives("shore", c.saved, v.t, confirmed=True)


@check(8, 58, 80, 99)
def every_confirmed_order_is_in_the_audit_log(r: Record) -> Cases:
    for c in [c for c in r.orders(*ACTIONS) if c.at == "shore" and c.rc in (0, 3, 4, 5)]:
        entries = r.audited(ACTIONS[c.verb], c.version)
        # An order that changed nothing need not be entered again.
        keys = {a.key for a in entries if a.who == c.who} or {
            a.key for a in entries if a.t < c.end + 2 * SLACK
        }
        later = [v for v in r.views["shore"] if v.via == "status" and v.t > c.end]
        lacking = sorted(
            [v for v in later if not keys & set(v.fleet["audit"]) and len(v.fleet["audit"]) < 500],
            key=partial(has_lost_both_places, r, c),
        )
        v: Any = lacking and lacking[0]
        written = min([a.t for a in entries if a.key in keys] + [c.saved])
        yield (
            not v,
            v and f"{r.said(c)} exited {c.rc}, and the audit log lacked it at {r.when(v.t)}",
            v
            and not r.on_disk("shore", written, v.t)
            and excuses.shore_forgot(r, written, v.t, confirmed=True),
        )


@check(100)
def the_audit_log_only_grows(r: Record) -> Cases:
    views = [v for v in r.views["shore"] if v.via == "status"]
    for a, b in zip(views, views[1:], strict=False):
        if a.end < b.t and r.on_disk("shore", a.t, b.end) and len(b.fleet["audit"]) < 500:
            lost = [
                r.entries[key] for key in a.fleet["audit"] if key not in b.fleet["audit"] and key in r.entries
            ]
            text = (
                f"between {r.when(a.t)} and {r.when(b.t)} it lost "
                f"{[(x.serial, x.action, x.version) for x in lost]}"
            )
            unsaved = lost and all(excuses.shore_forgot(r, x.t, b.t) for x in lost)
            yield not lost, text, unsaved and excuses.SHORE_FORGOT


@check(99, 100)
def the_audit_log_keeps_all_that_shore_logged(r: Record) -> Cases:
    last = r.last_at_shore
    for a in [a for a in r.audit if a.is_logged and a.t < last.t and len(last.fleet["audit"]) < 500]:
        is_safe = r.on_disk("shore", a.t, last.t) and not r.faults(
            "shore", ["off", *UNWRITABLE], a.t, a.t + SLACK
        )
        text = f"shore logged entry {a.serial} ({a.action}) at {r.when(a.t)}, and in the end lacked it"
        yield a.key in last.fleet["audit"], text, not is_safe and excuses.shore_forgot(r, a.t, last.t)


@check(66, 99, 100)
def the_audit_log_tells_who_did_it(r: Record) -> Cases:
    for a in r.audit:
        if a.who:
            c = r.by_name.get(a.who)
            fits = (
                c
                and c.t < a.t + SLACK
                and (
                    c.verb == "import"
                    or (c.version == a.version and a.action in (ACTIONS.get(c.verb), "ended", "promoted"))
                )
            )
            yield (
                bool(fits),
                f"entry {a.serial} says that {a.who} {a.action} {a.version}, who gave {c and r.said(c)}",
            )
        elif a.by == "operator":
            yield (
                False,
                f"entry {a.serial}, at {r.when(a.t)}, "
                f"says that the operator {a.action} {a.version}, and has no name",
            )
        elif a.action == "rolled_back" and a.by == "elsewhere":
            elsewhere = any(c.at != "shore" and c.t < a.t for c in r.orders("rollback", version=a.version))
            # That is all that a shore can say of its own rollback, if it has forgotten it.
            own = [x for x in r.saw_rollbacks("shore").get(a.version, []) if x < a.t - SLACK]
            forgot = (
                all(excuses.shore_forgot(r, t, a.t) for t in own or [r.forbidden[a.version]])
                and excuses.SHORE_FORGOT
            )
            yield (
                elsewhere,
                f"at {r.when(a.t)} shore could not name who had rolled back {a.version}, and it was shore",
                forgot,
            )


@check(97, 100)
def a_stage_in_the_audit_log_was_made(r: Record) -> Cases:
    views = [v for v in r.views["shore"] if v.via == "status"]
    for a in [a for a in r.audited("staged") if a.key]:
        # The entry is saved just before the stage, and a rotation may drop a stage.
        shown = [
            v
            for v in views
            if a.key in v.fleet["audit"] and v.t > a.t + SLACK and not r.faults("shore", ["hung"], a.t, v.end)
        ]
        false = [
            v
            for v in shown[:3]
            if a.version in v.releases
            and not v.releases[a.version]["rolled_back"]
            and v.releases[a.version]["staged_percent"] < a.detail["percent"]
        ]
        yield (
            not false,
            false
            and f"at {r.when(false[0].t)} the audit log said that {a.version} "
            f"was staged to {a.detail['percent']}%, and it was not",
        )
