"""What the webhook is told."""

import re

from events import Event
from record import Record

from . import excuses
from .registry import Cases, check


def notified(r: Record, kind: str, version: int) -> list[Event]:
    return [
        n
        for n in r.all("webhook")
        if n.body["kind"] == kind and re.match(rf"Version {version}\b", n.body["text"])
    ]


@check(103, 104, 107)
def every_recall_and_completion_is_notified(r: Record) -> Cases:
    due = [(a, "recalled") for a in r.audited("rolled_back") if a.by in ("shore", "elsewhere")]
    due += [(a, "rollout_complete") for a in r.audited("ended") if a.detail == "complete"]
    end = r.end
    for a, kind in due:
        told = any(n.taken for n in notified(r, kind, a.version))
        if told or a.t < end - 130:  # Tries may be two minutes apart.
            cause = excuses.shore_forgot(r, a.t, a.t + 130)
            yield told, f"nobody was told `{kind}` of version {a.version}, audited at {r.when(a.t)}", cause


@check(41, 104, 105)
def notifications_are_true(r: Record) -> Cases:
    for n in {n.body["id"]: n for n in reversed(r.all("webhook"))}.values():
        kind, text = n.body["kind"], n.body["text"]
        version = int(found[1]) if (found := re.match(r"Version (\d+)", text)) else 0
        named = [b for b in r.boats if re.search(rf"\b{b}\b", text)]
        if kind == "recalled":
            true = r.forbidden[version] < n.t
        elif kind == "rollout_complete":
            true = any(a.detail == "complete" for a in r.audited("ended", version))
        elif kind == "no_model":
            true = all(
                any(x.hook != "power" and x.tag == "none" and x.t < n.t for x in r.all("load", b))
                for b in named
            )
        elif kind == "could_not_revert":
            true = all(any(c.hook == "stop" and c.t < n.t for c in r.all("call", b)) for b in named)
        else:
            continue
        yield true, f"at {r.when(n.t)} the webhook was told `{kind}`: {text!r}"
        twice = [m for m in notified(r, kind, version) if m.t < n.t and m.body["id"] != n.body["id"]]
        cause = twice and excuses.shore_forgot(r, twice[0].body["unix_s"], n.t)
        yield not twice, f"at {r.when(n.t)} `{kind}` of version {version} came again, under a new id", cause
