"""The record of a run with several shores or tracks, indexed."""

from collections import defaultdict
from collections.abc import Collection
from functools import partial

from events import Event
from promises import registry

CHECKS: registry.Checks = []
check = partial(registry.check, into=CHECKS)

REFUSED = 1
# Each order, and its action in the audit log.
ACTIONS = {"publish": "published", "stage": "staged", "begin": "began", "rollback": "rolled_back"}
ACTIONS |= {"pause": "paused", "resume": "resumed"}


class History:
    """Whatever is about one release has `release`, which is its track and its number."""

    def __init__(self, events: list[dict]) -> None:
        self.all: dict[str, list[Event]] = defaultdict(list)
        for raw in sorted(events, key=lambda it: it["t"]):
            e = Event(**{"track": "default", "version": None, "is_last": False, **raw.get("line", {}), **raw})
            e.release = (e.track, getattr(e, "asked", e.version))
            self.all[f"log {raw['line'].get('event')}" if e.kind == "log" else e.kind].append(e)
        self.setup, self.coast, self.calm = (self.all[it][0] for it in ("setup", "coast", "calm"))
        self.commands = [read_command(it) for it in self.all["command"]]
        self.orders = [c for c in self.commands if c.verb in ACTIONS]
        made = [c for c in self.commands if c.args[:2] == ["token", "create"] and c.rc == 0]
        self.mintings = {shore: [c for c in made if c.at == shore] for shore in self.coast.shores}
        self.views = [c for c in self.commands if c.verb == "status" and c.rc == 0]
        for view in self.views:
            tracks = view.out["releases"].items()
            view.releases = {(track, it["version"]): it for track, known in tracks for it in known}
        self.last = {view.at: view for view in self.views if view.is_last}
        self.entries = {it.key: read_entry(it.entry) for it in self.all["audit"]}
        # Entries can share a serial number, so the keys are sorted first to give every shore one order.
        keys = {at: sorted({*view.volumes, *view.out["audit"]}) for at, view in self.last.items()}
        self.logs = {
            at: sorted((self.entries[key] for key in keys[at]), key=lambda it: it.serial) for at in keys
        }
        self.log = max(self.logs.values(), key=len)
        self.loads = [it for it in self.all["load"] if it.tag != "none"]
        # When each station first said that it knew of each rollback.
        self.heard = {(it.at, it.release): it.t for it in reversed(self.all["log heard_rollback"])}

    def when(self, t: float) -> str:
        return f"{t - self.setup.t:.1f} s"

    def said(self, c: Event) -> str:
        words = " ".join(c.args[:4])
        return (
            f"`{words}` on {c.track} ({c.who}) at {c.at}, {self.when(c.t)} to {self.when(c.end)}, exit {c.rc}"
        )

    def asked(self, e: Event) -> str:
        return f"`{e.request}` with the token {e.token} got {e.code} from {e.at} at {self.when(e.t)}"

    def staged_percent(self, release: tuple, t: float) -> float:
        stages = [e for e in self.log if (e.action, e.release) == ("staged", release)]
        return max((e.detail["percent"] for e in stages if e.unix_s <= t), default=0)

    def has_run(self, boat: str, e: Event) -> bool:
        """Whether the boat had by then run the event's release, or a later one of its track."""
        earlier = [it for it in self.all["log activated"] if (it.at, it.track) == (boat, e.track)]
        return any(it.t < e.t and it.version >= e.version for it in earlier)

    def loaded(self, load: Event) -> str:
        return f"{load.at} had {load.tag} on {load.track} by `{load.hook}` at {self.when(load.t)}"

    def tag(self, release: tuple) -> str:
        known = [it.releases[release] for it in self.last.values() if release in it.releases]
        return known[0]["description"]["label"] if known else ""

    def detector(self, boat: str, track: str) -> list[Event]:
        """Every change of what that detector has."""
        return [it for it in self.all["load"] if (it.at, it.track) == (boat, track)]

    def faults(self, places: Collection[str | None], since: float, until: float) -> list[Event]:
        """Those of stations or of etcd. Cuts of the radio and slow detectors are left out."""
        faults = [f for f in self.all["fault"] if f.at in places and f.what not in ("cut", "detector")]
        return [f for f in faults if f.t <= until and f.end >= since]

    def after(self, at: str, since: float, seconds: float) -> float:
        """When the daemon has been running for that long."""
        for fault in self.faults([at], since, float("inf")):
            if fault.t - since >= seconds:
                break
            seconds, since = seconds - max(0, fault.t - since), max(since, fault.end)
        return since + seconds


def read_command(c: Event) -> Event:
    c.verb = c.args[0]
    if c.verb == "publish":
        c.release, c.tag = (c.track, int(c.args[3])), c.args[5]
    elif c.verb in ("stage", "rollout", "rollback"):
        c.release = (c.track, int(c.args[1]))
    if c.verb == "rollout":
        c.verb = "begin" if c.args[2].startswith("-") else c.args[2]
    return c


def read_entry(entry: dict) -> Event:
    e, action = Event(**entry), entry["action"]
    e.action, e.detail = (action, None) if isinstance(action, str) else next(iter(action.items()))
    e.by = e.detail.get("by") if isinstance(e.detail, dict) else None
    e.release, e.who = (e.track, e.version), e.who and e.who.split(",")[0]
    return e
