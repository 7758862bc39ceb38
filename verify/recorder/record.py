"""The record, indexed, and words for reading it."""

import math
import re
from collections import defaultdict
from functools import cache
from types import SimpleNamespace

SOAK = 6
# Seconds between a thing and the note of it, on a busy machine.
SLACK = 1.0
# The dashboard and the metrics are drawn from a snapshot, which is renewed about once a second.
PAGE_AGE = 2.0
UNWRITABLE = ("read_only", "hung", "full")
SECOND_UNWRITABLE = tuple(f"second_{kind}" for kind in UNWRITABLE)
# The exit code of an order that is in force, but synced nowhere.
UNSYNCED = 6
# And of one that the station never answered.
UNANSWERED = 7
# And of one that had an effect, and then failed.
PARTLY = 8


def number(tag):
    return int(re.match(r"v(\d+)", tag)[1]) if re.match(r"v\d", tag) else None


class Record:
    """The events, indexed. Every event has `t`; commands, pages and faults also have an `end`."""

    def __init__(self, events):
        self.index = defaultdict(list)
        for e in sorted((SimpleNamespace(**e) for e in events), key=lambda e: e.t):
            self.index[e.kind, None].append(e)
            if getattr(e, "at", None):
                self.index[e.kind, e.at].append(e)
        self.setup = self.all("setup")[0]
        self.boats, self.stations = self.setup.boats, ["shore", *self.setup.boats]
        self.digests = {m.tag: m.digest for m in self.all("model")}
        self.sick = {number(tag) for tag in self.digests if "sick" in tag}
        self.commands = [c for c in self.all("command") if c.args[0] != "status"]
        self.by_name = {c.who: c for c in self.commands}
        for c in self.commands:
            c.verb, c.version = self.meaning(c)
            # A rollback is saved at once, and its command may still be waiting for a neighbour when the disk is taken.
            c.saved = (
                c.t
                if any(c.t < swap.t < c.end for swap in self.all("disk", c.at)) and c.verb == "rollback"
                else c.end
            )
        for load in self.all("load"):
            load.version = number(load.tag)
        self.published = [
            (c.version, c.t)
            for c in self.orders("publish")
            if c.rc == 0 or self.faults("shore", ["down"], c.t, c.end)
        ]
        self.views = {at: sorted(self.read_views(at), key=lambda v: v.t) for at in self.stations}
        self.audit = self.read_audit()
        self.entries = {e.key: e for e in self.audit}
        self.cohorts = self.read_cohorts()
        self.forbidden = self.read_forbidden()

    def all(self, kind, at=None):
        return self.index[kind, at]

    def logged(self, at, event):
        return [e for e in self.all("log", at) if e.line.get("event") == event]

    def when(self, t):
        return f"{t - self.setup.t:.1f} s"

    def said(self, c):
        return f"`{' '.join(c.args[:7])}` ({c.who}) at {c.at}, {self.when(c.t)} to {self.when(c.end)}"

    def option(self, c, name):
        return c.args[c.args.index(name) + 1] if name in c.args else None

    def meaning(self, c):
        """What a command asks for, and of which version."""
        verb, rest = c.args[0], c.args[1:]
        if verb == "publish":
            return "sign" if "--out" in rest or "--dry-run" in rest else verb, int(
                self.option(c, "--version")
            )
        if verb == "import":
            return (
                ("publish", c.release)
                if hasattr(c, "release")
                else ("rollback", c.rollback)
                if hasattr(c, "rollback")
                else (verb, None)
            )
        if verb == "rollout":
            act = rest[1] if len(rest) > 1 and rest[1][0] != "-" else "begin"
            return {"abort": "rollback"}.get(act, act), int(rest[0])
        if verb in ("stage", "rollback", "retry"):
            return "sign" if "--out" in rest else verb, int(rest[0])
        return verb, None

    def orders(self, *verbs, version=None):
        return [
            c
            for c in self.commands
            if c.verb in verbs and version in (None, c.version) and not hasattr(c, "forbidden")
        ]

    def read_views(self, at):
        """Every answer about a station's state, in one shape: from `status`, the dashboard and the metrics."""
        answers = [
            (c, "status", c.out) for c in self.all("command", at) if c.args[0] == "status" and c.rc == 0
        ]
        for e, via, body in answers + [(p, p.path, p.body) for p in self.all("page", at)]:
            v = SimpleNamespace(
                at=at,
                t=e.t - PAGE_AGE * (via != "status"),
                end=e.end,
                via=via,
                body=body,
                fleet=body.get("fleet", body if via == "/fleet" else None),
            )
            if via == "/metrics":
                pick = lambda name: {
                    key.split('"')[1]: x for key, x in body.items() if key.startswith(name + "{")
                }
                staged = pick("release_staged_ratio")
                v.releases = {
                    int(n): {"rolled_back": bool(x), "staged_percent": staged[n] * 100}
                    for n, x in pick("release_rolled_back").items()
                }
                v.running, v.alerts = (
                    int(body.get("running_version", 0)) or None,
                    [a for a, x in pick("alerts").items() if x],
                )
                v.sure = False  # They have no way to say whether the station has caught up.
            else:
                v.releases, v.running = {x["version"]: x for x in body["releases"]}, body.get("running")
                v.alerts = [
                    a if isinstance(a, str) else next(iter(a)) for a in (v.fleet or {}).get("alerts", [])
                ]
                v.sure = v.fleet["recovered"] if v.fleet else body["awake"]
            yield v

    def read_audit(self):
        """Every audit entry that shore ever showed or logged. A logged one has its exact time."""
        found = {}
        for e in self.all("audit") + self.logged("shore", "audit"):
            entry = e.entry if e.kind == "audit" else e.line["entry"]
            action, detail = (
                (entry["action"], None)
                if isinstance(entry["action"], str)
                else next(iter(entry["action"].items()))
            )
            a = found.setdefault(
                (entry["serial"], entry["unix_s"], action, entry["version"]),
                SimpleNamespace(key=None, t=entry["unix_s"] + 1),
            )
            a.__dict__.update(
                serial=entry["serial"],
                version=entry["version"],
                who=entry["who"] and entry["who"].split(",")[0],
                action=action,
                detail=detail,
            )
            a.by = detail.get("by") if isinstance(detail, dict) else None
            a.__dict__.update({"key": e.key} if e.kind == "audit" else {"t": e.t})
        return sorted(found.values(), key=lambda a: a.t)

    def audited(self, action, version=None):
        return [a for a in self.audit if a.action == action and version in (None, a.version)]

    def read_cohorts(self):
        found = {}
        for e in self.logged("shore", "cohort"):
            boats = frozenset(self.boats[i - 1] for i in e.line.get("boats") or range(1, len(self.boats) + 1))
            found.setdefault((e.line["version"], e.line["percent"], boats), e.t)
        for c in self.orders("stage"):
            if c.rc == 0:
                found.setdefault(
                    (c.version, c.out["percent"], frozenset(c.out.get("boats") or self.boats)), c.t
                )
        for v in self.views["shore"]:  # For a shore that was killed between signing and logging.
            if v.via == "status" and (trial := v.fleet["trial"]):
                signed = [
                    a.t - SLACK
                    for a in self.audited("staged", trial["version"])
                    if a.detail["percent"] == trial["percent"]
                ]
                boats = frozenset(b["name"] for b in v.fleet["boats"] if b["staged"])
                found.setdefault((trial["version"], trial["percent"], boats), min(signed + [v.t]))
        return sorted(
            (SimpleNamespace(version=v, percent=p, boats=b, t=t) for (v, p, b), t in found.items()),
            key=lambda c: c.t,
        )

    def read_forbidden(self):
        """For each version, the first moment at which anyone asked for its rollback, and was not refused."""
        asked = [(c.version, c.t) for c in self.orders("rollback") if not self.was_refused(c)]
        asked += [(a.version, a.t - 2 * SLACK) for a in self.audited("rolled_back") if a.by == "shore"]
        for v in self.views["shore"]:  # On a disk that fails, a recall leaves before its audit entry.
            if (
                v.via == "status"
                and (trial := v.fleet["trial"])
                and (trial["finding"] or {}).get("verdict") in ("sick", {"not_enough_evidence": "confirming"})
            ):
                asked.append((trial["version"], v.t))
        for c in self.orders("rotate"):
            asked += [(v, c.t) for v in c.published if c.rc == 0 and v not in c.out["live"]]
        for c in filter(self.after_a_lost_rotation, self.orders("publish")):
            asked += [(c.version, d.t) for d in self.commands if hasattr(d, "amendments") and d.t > c.t]
        first = defaultdict(lambda: math.inf)
        for version, t in asked:
            first[version] = min(first[version], t)
        return first

    def is_too_old(self, version, t):
        """Whether its delta may have been cleared away."""
        return len({v for v, since in self.published if v > version and since < t}) >= self.setup.deltas

    def after_a_lost_rotation(self, c):
        """Whether shore had lost a rotation with its disk. Importing it again withdraws what was signed meanwhile."""
        last = [v for v in self.views["shore"] if v.via == "status" and v.t < c.end + SLACK][-1:]
        return bool(last) and last[0].body["amendments"] < self.amendments(c.t)

    def amendments(self, t=math.inf):
        """How many had been signed by then. A new root takes two: a roll call, and the rotation."""
        return sum(1 + ("root" in c.args) for c in self.orders("rotate") if c.rc == 0 and c.end < t)

    def may_be_corrupt(self, boat, version, t):
        """Whether the model was corrupted, and the boat has not been seen to repair it before the last 35 s."""
        hurt = [
            f.t for f in self.faults(boat, ["corrupt"], 0, t) if f.file.startswith(f"versions/{version}-")
        ]
        built = [e.t for e in self.logged(boat, "built") if e.line["version"] == version]
        return any(not any(x < y < t - 35 and self.on_disk(boat, y, t) for y in built) for x in hurt)

    def faults(self, at, kinds, since, until):
        return [f for f in self.all("fault", at) if f.what in kinds and f.t <= until and f.end >= since]

    def time_without(self, at, kinds, since, until):
        """The seconds of an interval in which the station had none of these faults."""
        free, t = 0, since
        for f in self.faults(at, kinds, since, until):
            free, t = free + max(0, f.t - t), max(t, f.end)
        return free + max(0, until - t)

    def detector_faults(self, boat, hooks, since, until):
        """Those that make one of these hooks fail."""
        faults = self.faults(boat, ["detector"], since, until)
        return [f for f in faults if f.hook in hooks and f.mode in ("fail", "hang", "crash")]

    def has_activate_folder(self, boat):
        return self.boats.index(boat) % 2 == 0

    def died_under(self, c):
        """Whether the command was killed, or its station was. It cannot then know what became of its order."""
        return c.rc < 0 or getattr(c, "web", None) == 0 or self.faults(c.at, ["down"], c.t, c.end + SLACK)

    def was_refused(self, c):
        """A command that waits may have gone unanswered only in that."""
        return (c.rc == 1 or c.rc == UNANSWERED and "--wait" not in c.args) and not self.died_under(c)

    def on_disk(self, at, written, t, kind="disk"):
        """Whether what was saved at `written` is in the `data/`, or the `second_disk`, that the station has at `t`."""
        for swap in reversed(self.all(kind, at)):
            if written < swap.t <= t:
                if written > swap.taken:
                    return False
                t = swap.taken
        return True

    def survives(self, at, known, t, confirmed=False):
        """Whether what the station knew at `known` must be in one of its places at `t`. Unless it had confirmed it,
        it may have died before it could save it."""
        starts = [start.t for start in self.all("start", at) if known < start.t <= t]
        if not starts and not self.faults(at, ["off"], known, t):
            return True
        if not confirmed and self.faults(at, ["down"], known, known + SLACK):
            return False
        if self.faults(at, ["read_only", "hung"], known - SLACK, known + SLACK):
            return self.reaches_second(at, known, t)
        # Each start copies `data/` to the second place.
        copied = [
            x + SLACK
            for x in starts
            if self.on_disk(at, known, x) and not self.faults(at, ["down"], x + 0.5, x + 2 * SLACK)
        ]
        return self.on_disk(at, known, t) or any(
            self.reaches_second(at, x, t) for x in [known, *copied] if x < t
        )

    def reaches_second(self, at, written, t):
        started = max([start.t for start in self.all("start", at) if start.t < written], default=0)
        spoilt = any("records" in f.file for f in self.faults(at, ["second_corrupt"], started, t))
        failing = self.faults(at, SECOND_UNWRITABLE, written - SLACK, written + SLACK)
        return self.on_disk(at, written, t, "second_disk") and not (spoilt or failing)

    def in_touch(self, at, other, since, until):
        cuts = [f.island for f in self.faults(None, ["cut"], since, until)]
        parted = any((at in island) != (other in island) for island in cuts)
        return not parted and not self.faults(other, ["down", "paused"], since, until)

    def could_have_been_told(self, at, version, t):
        """Whether a neighbour that had the rollback has been in range from the station's last start until `t`."""
        started = max(start.t for start in self.all("start", at) if start.t <= t)
        return any(
            self.in_touch(at, other, started, t)
            and any(
                x < started and self.survives(other, x, t) for x in self.saw_rollbacks(other).get(version, [])
            )
            for other in self.setup.neighbours[at]
        )

    def is_empty(self, boat, t):
        """Whether it was given a `data/` with nothing in it, or a copy of one such, and has not had a model since."""
        swaps = [swap for swap in self.all("disk", boat) if swap.t < t]
        return (
            swaps
            and (swaps[-1].how == "empty" or self.is_empty(boat, swaps[-1].taken))
            and not any(swaps[-1].t < e.t < t for e in self.logged(boat, "activated"))
        )

    def can_rebuild(self, boat, version, t):
        """Whether, by its last answer, it had every delta from the factory version to this one, and none was hurt."""
        views = [
            v for v in self.views[boat] if v.via == "status" and v.end < t and self.on_disk(boat, v.t, t)
        ]
        damage = [f.file for f in self.faults(boat, ["corrupt"], 0, t)]
        while views and version > 1:
            release = views[-1].releases.get(version)
            if not release or release["held_bytes"] < release["delta_bytes"] or release["rolled_back"]:
                return False
            if any(file.startswith(f"chunks/{version}-") for file in damage):
                return False
            version = release["base"]
        return bool(views)

    def ran(self, boat, version):
        """The intervals in which the boat's detector had this version."""
        loads = self.all("load", boat)
        return [
            (a.t, b.t if b else math.inf) for a, b in zip(loads, loads[1:] + [None]) if a.version == version
        ]

    @cache
    def saw_rollbacks(self, at):
        """For each version, the moments by which the station had surely seen its rollback."""
        seen = defaultdict(list)
        for e in self.logged(at, "heard_rollback"):
            seen[e.line["version"]].append(e.t)
        for c in self.orders("rollback"):
            if c.at == at and c.rc in (0, UNSYNCED):
                seen[c.version].append(c.saved)
        for v in self.views[at]:
            for version, release in v.releases.items():
                if release["rolled_back"]:
                    seen[version].append(v.end)
        return {version: sorted(times) for version, times in seen.items()}
