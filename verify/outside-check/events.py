"""The record, indexed, and words for reading it."""

import itertools
import math
import re
from collections import defaultdict
from collections.abc import Collection, Iterator
from types import SimpleNamespace
from typing import Any

# An event of the record, whose fields depend on its kind.
Event = SimpleNamespace

SOAK = 6
REVERT_S = 30
# Seconds between a thing and the note of it, on a busy machine.
SLACK = 1.0
# The dashboard and the metrics are drawn from a snapshot, which is renewed about once a second.
PAGE_AGE = 2.0
UNWRITABLE = ("read_only", "hung", "full")
SECOND_UNWRITABLE = tuple(f"second_{kind}" for kind in UNWRITABLE)
# The exit code of an order that is in force, but not synced in every place.
UNSYNCED = 6
# And of one that the station never answered.
UNANSWERED = 7
# And of one that had an effect, and then failed.
PARTLY = 8


def number(tag: str) -> int | None:
    found = re.match(r"v(\d+)", tag)
    return int(found[1]) if found else None


def labelled(metrics: dict[str, float], name: str) -> dict[str, float]:
    """The values of one metric, by its first label."""
    return {key.split('"')[1]: value for key, value in metrics.items() if key.startswith(name + "{")}


class Events:
    """The events, indexed. Every event has `t`; commands, pages and faults also have an `end`."""

    def __init__(self, events: list[dict]) -> None:
        self.setup = next(Event(**e) for e in events if e["kind"] == "setup")
        self.work, self.boats, self.stations = self.setup.work, self.setup.boats, ["shore", *self.setup.boats]
        self.captured = set(self.setup.roster) - set(self.boats)
        self.index = self.read_index(events)
        self.end = max([e.end for e in self.all("command")] + [e.t for e in self.all("call")])
        self.digests = {m.tag: m.digest for m in self.all("model")}
        self.sick = {number(tag) or 0 for tag in self.digests if "sick" in tag}
        self.commands = [c for c in self.all("command") if c.args[0] != "status"]
        self.by_name = {c.who: c for c in self.commands}
        for c in self.commands:
            c.verb, c.version = self.meaning(c)
            # A rollback is saved at once, and its command may still be waiting for a neighbour when the
            # disk is taken.
            c.saved = (
                c.t
                if any(c.t < swap.t < c.end for swap in self.all("disk", c.at)) and c.verb == "rollback"
                else c.end
            )
        for load in self.all("load"):
            load.version = number(load.tag)
        versions = {digest: number(tag) for tag, digest in self.digests.items()}
        for look in self.all("look"):
            look.version = versions.get(look.digest)
        self.published = [
            (c.version, c.t)
            for c in self.orders("publish")
            if c.rc == 0 or self.faults("shore", ["down"], c.t, c.end)
        ]
        self.views = {at: sorted(self.read_views(at), key=lambda v: v.t) for at in self.stations}
        self.seen = {at: self.read_rollbacks(at) for at in self.stations}
        at_shore = [v for v in self.views["shore"] if v.via == "status"]
        self.last_at_shore = at_shore[-1] if at_shore else Event()
        self.releases = {version: it for v in at_shore for version, it in v.releases.items()}
        trials = [v.fleet["trial"] for v in at_shore if v.fleet["trial"]]
        self.held_back = {
            it["version"]: set(map(self.name, it["held_back"])) for it in trials if it["held_back"]
        }
        self.withdrawn: set[int] = set()
        self.audit = self.read_audit()
        self.entries = {e.key: e for e in self.audit}
        self.cohorts = self.read_cohorts()
        self.forbidden = self.read_forbidden()

    def read_index(self, events: list[dict]) -> dict[tuple, list[Event]]:
        """The events by kind, and by kind and station. Only honest stations promise anything."""
        index, honest = defaultdict(list), {None, *self.stations}
        spoilt = [e for e in events if e.get("phase") == "spoilt"]
        events = events + [
            {
                **e,
                "kind": "fault",
                "what": "corrupt",
                "end": e["t"],
                "file": f"versions/{e['version']}-/w.bin",
            }
            for e in spoilt
        ]
        for e in sorted((Event(**e) for e in events if e.get("at") in honest), key=lambda e: e.t):
            kinds = [e.kind, f"log {e.line.get('event')}"] if e.kind == "log" else [e.kind]
            for key in itertools.product(kinds, {None, getattr(e, "at", None)}):
                index[key].append(e)
        # A captured boat's detector can still serve a soak.
        for raw in [it for it in events if it["kind"] == "load" and it["at"] in self.captured]:
            index["load", raw["at"]].append(Event(**raw, version=number(raw["tag"])))
        return index

    def all(self, kind: str, at: str | None = None) -> list[Event]:
        return self.index[kind, at]

    def calls(self, boat: str, phase: str, *hooks: str) -> list[Event]:
        return [c for c in self.all("call", boat) if c.phase == phase and (not hooks or c.hook in hooks)]

    def looks(self, boat: str) -> list[Event]:
        """A disk that is switched off or being exchanged shows nothing."""
        return [e for e in self.all("look", boat) if not self.faults(boat, ["off"], e.t, e.end)]

    def name(self, number: int) -> str:
        return self.setup.roster[number - 1] if 0 < number <= len(self.setup.roster) else f"number {number}"

    def boats_in(self, percent: float) -> int:
        return math.ceil(percent * len(self.setup.roster) / 100 - 1e-4)

    def started(self, at: str, t: float) -> float:
        """When the daemon had last been started."""
        return max([start.t for start in self.all("start", at) if start.t <= t] + [0])

    def own_time(self, at: str, since: float, until: float) -> float:
        return self.time_without(at, ["down", "paused"], since, until)

    def first_staged(self, version: int) -> float:
        return min([c.t for c in self.cohorts if c.version == version] + [self.end])

    def ingredients(self, version: int) -> set[int]:
        base = self.releases.get(version, {}).get("base")
        return {base, *self.ingredients(base)} if base else set()

    def logged(self, at: str, event: str) -> list[Event]:
        return self.all(f"log {event}", at)

    def when(self, t: float) -> str:
        return f"{t - self.setup.t:.1f} s"

    def said(self, c: Event) -> str:
        return f"`{' '.join(c.args[:7])}` ({c.who}) at {c.at}, {self.when(c.t)} to {self.when(c.end)}"

    def option(self, c: Event, name: str) -> Any:
        return c.args[c.args.index(name) + 1] if name in c.args else None

    def meaning(self, c: Event) -> tuple[str, int | None]:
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

    def orders(self, *verbs: Any, version: int | None = None) -> list[Event]:
        return [
            c
            for c in self.commands
            if c.verb in verbs and version in (None, c.version) and not hasattr(c, "forbidden")
        ]

    def read_views(self, at: str) -> Iterator[Event]:
        """Every answer about a station's state, in one shape: from `status`, the dashboard and the
        metrics."""
        answers = [
            (c, "status", c.out) for c in self.all("command", at) if c.args[0] == "status" and c.rc == 0
        ]
        for e, via, body in answers + [(p, p.path, p.body) for p in self.all("page", at)]:
            v = Event(
                at=at,
                t=e.t - PAGE_AGE * (via != "status"),
                end=e.end,
                via=via,
                body=body,
                fleet=body.get("fleet", body if via == "/fleet" else None),
            )
            if via == "/metrics":
                staged = labelled(body, "release_staged_ratio")
                v.releases = {
                    int(n): {"rolled_back": bool(x), "staged_percent": staged[n] * 100}
                    for n, x in labelled(body, "release_rolled_back").items()
                }
                v.running, v.alerts = (
                    int(body.get("running_version", 0)) or None,
                    [a for a, x in labelled(body, "alerts").items() if x],
                )
                v.sure = False  # They have no way to say whether the station has caught up.
            else:
                v.releases, v.running = {x["version"]: x for x in body["releases"]}, body.get("running")
                v.alerts = [
                    a if isinstance(a, str) else next(iter(a)) for a in (v.fleet or {}).get("alerts", [])
                ]
                v.sure = v.fleet["recovered"] if v.fleet else body["awake"]
            yield v

    def read_audit(self) -> list[Event]:
        """Every audit entry that shore ever showed or logged. A logged one has its exact time."""
        found: dict[tuple, Event] = {}
        for e in self.all("audit") + self.logged("shore", "audit"):
            entry = e.entry if e.kind == "audit" else e.line["entry"]
            action, detail = (
                (entry["action"], None)
                if isinstance(entry["action"], str)
                else next(iter(entry["action"].items()))
            )
            a = found.setdefault(
                (entry["serial"], entry["unix_s"], action, entry["version"]),
                Event(key=None, is_logged=False, t=entry["unix_s"] + 1),
            )
            a.__dict__.update(
                serial=entry["serial"],
                version=entry["version"],
                who=entry["who"] and entry["who"].split(",")[0],
                action=action,
                detail=detail,
            )
            a.by = detail.get("by") if isinstance(detail, dict) else None
            a.__dict__.update({"key": e.key} if e.kind == "audit" else {"t": e.t, "is_logged": True})
        return sorted(found.values(), key=lambda a: a.t)

    def audited(self, action: str, version: int | None = None) -> list[Event]:
        return [a for a in self.audit if a.action == action and version in (None, a.version)]

    def is_repeat(self, stage: Event) -> bool:
        """Whether this entry only repeats, with the same boats, a stage from before a rotation."""
        signed = {
            self.amendments(math.nextafter(c.end, math.inf)) for c in self.orders("rotate") if c.rc == 0
        }
        rotations = [it for it in self.audited("amended") if it.detail["number"] in signed]
        boats = self.boats_of(stage)
        return boats is not None and any(
            a.detail["percent"] == stage.detail["percent"]
            and any(a.serial < it.serial < stage.serial for it in rotations)
            and self.boats_of(a) == boats
            for a in self.audited("staged", stage.version)
        )

    def boats_of(self, stage: Event) -> set[str] | None:
        """Those that shore logged nearest to this entry, but for spares, which come and go."""
        same = [
            e
            for e in self.logged("shore", "cohort")
            if (e.line["version"], e.line["percent"]) == (stage.version, stage.detail["percent"])
        ]
        nearest = min(same, key=lambda e: abs(e.t - stage.t), default=None)
        return set(map(self.name, nearest.line["boats"])) & set(self.setup.roster) if nearest else None

    def read_cohorts(self) -> list[Event]:
        found: dict[tuple, float] = {}
        for e in self.logged("shore", "cohort"):
            boats = frozenset(map(self.name, e.line["boats"])) or frozenset(self.setup.roster)
            found.setdefault((e.line["version"], e.line["percent"], boats), e.t)
        for c in self.orders("stage"):
            if c.rc == 0:
                found.setdefault(
                    (c.version, c.out["percent"], frozenset(c.out.get("boats") or self.setup.roster)), c.t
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
            (Event(version=v, percent=p, boats=b, t=t) for (v, p, b), t in found.items()),
            key=lambda c: c.t,
        )

    def read_forbidden(self) -> dict[int, float]:
        """For each version, the first moment at which anyone asked for its rollback, and was not refused."""
        asked = [(c.version, c.t) for c in self.orders("rollback") if not self.was_refused(c)]
        asked += [(a.version, a.t - 2 * SLACK) for a in self.audited("rolled_back") if a.by == "shore"]
        for v in self.views["shore"]:  # On a disk that fails, a recall leaves before its audit entry.
            if (
                v.via == "status"
                and (trial := v.fleet["trial"])
                and (trial["finding"] or {}).get("verdict") == "sick"
            ):
                asked.append((trial["version"], v.t))
        rollbacks = len(asked)
        for c in self.orders("rotate"):
            asked += [(v, c.t) for v in c.published if c.rc == 0 and v not in c.out["live"]]
        for c in filter(self.after_a_lost_rotation, self.orders("publish")):
            asked += [(c.version, d.t) for d in self.commands if hasattr(d, "amendments") and d.t > c.t]
        self.withdrawn = {
            v for v, t in asked[rollbacks:] if not any(it == v and by < t for it, by in asked[:rollbacks])
        }
        first: dict[int, float] = defaultdict(lambda: math.inf)
        for version, t in asked:
            first[version] = min(first[version], t)
        return first

    def after_a_lost_rotation(self, c: Event) -> bool:
        """Whether shore had lost a rotation with its disk. Importing it again withdraws what was signed
        meanwhile."""
        last = [v for v in self.views["shore"] if v.via == "status" and v.t < c.end + SLACK][-1:]
        return bool(last) and last[0].body["amendments"] < self.amendments(c.t)

    def amendments(self, t: float = math.inf) -> int:
        """How many had been signed by then. A new root takes two, and so does a spare that is enrolled
        and revoked."""
        revocations = sum(2 for e in self.all("revoked") if e.t < t)
        return revocations + sum(
            1 + ("root" in c.args) for c in self.orders("rotate") if c.rc == 0 and c.end < t
        )

    def faults(self, at: str | None, kinds: Collection[str], since: float, until: float) -> list[Event]:
        return [f for f in self.all("fault", at) if f.what in kinds and f.t <= until and f.end >= since]

    def time_without(self, at: str, kinds: Collection[str], since: float, until: float) -> float:
        """The seconds of an interval in which the station had none of these faults."""
        free, t = 0.0, since
        for f in self.faults(at, kinds, since, until):
            free, t = free + max(0, f.t - t), max(t, f.end)
        return free + max(0, until - t)

    def detector_faults(self, boat: str, hooks: Collection[str], since: float, until: float) -> list[Event]:
        """Those that make one of these hooks fail."""
        faults = self.faults(boat, ["detector"], since, until)
        return [f for f in faults if f.hook in hooks and f.mode in ("fail", "hang", "crash")]

    def has_activate_folder(self, boat: str) -> bool:
        return self.setup.roster.index(boat) % 2 == 0

    def died_under(self, c: Event) -> bool:
        """Whether the command was killed, or its station was. It cannot then know what became of its
        order."""
        return (
            c.rc < 0 or getattr(c, "web", None) == 0 or bool(self.faults(c.at, ["down"], c.t, c.end + SLACK))
        )

    def was_refused(self, c: Event) -> bool:
        """A command that waits may have gone unanswered only in that."""
        return (c.rc == 1 or c.rc == UNANSWERED and "--wait" not in c.args) and not self.died_under(c)

    def ran(self, boat: str, version: int) -> list[tuple[float, float]]:
        """The intervals in which the boat's detector had this version."""
        loads = self.all("load", boat)
        return [
            (a.t, b.t if b else math.inf)
            for a, b in zip(loads, loads[1:] + [None], strict=False)
            if a.version == version
        ]

    def saw_rollbacks(self, at: str) -> dict[int, list[float]]:
        """For each version, the moments by which the station had surely seen its rollback."""
        return self.seen[at]

    def read_rollbacks(self, at: str) -> dict[int, list[float]]:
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
