"""What a boat makes of its detector's answers."""

from collections import Counter

from events import UNWRITABLE, Event
from record import Record

from .registry import Cases, check

# The runbook's terms for trying a version again. A boat's clock and its log may differ by a second.
DOWN_WITHIN_S = 60 + 1
BACK_FOR_S = 10 - 1
MOST_RETRIES = 3


@check(29, 31, 34)
def the_detector_has_the_last_word(r: Record) -> Cases:
    for boat in r.boats:
        calls = [c for c in r.all("call", boat) if c.hook != "stop"]
        for e in r.logged(boat, "activated") + r.logged(boat, "load_failed"):
            last = [(c.hook.removesuffix("_folder"), c.version, c.phase) for c in calls if c.t < e.t][-1:]
            is_accepted = last == [(e.line.get("hook", "activate"), e.line["version"], "ok")]
            text = f"{boat} logged {e.line} at {r.when(e.t)}, and the detector's last word was {last}"
            yield is_accepted == (e.line["event"] == "activated"), text


@check(33)
def corruption_during_a_check_is_not_blamed_on_the_version(r: Record) -> Cases:
    for boat in r.boats:
        for spoilt in r.calls(boat, "spoilt"):
            later = [e for e in r.calls(boat, "began") + r.logged(boat, "load_failed") if e.t > spoilt.t]
            is_blamed = bool(later) and min(later, key=lambda e: e.t).kind == "log"
            yield (
                not is_blamed,
                f"{boat} refused {spoilt.version} at {r.when(spoilt.t)}, for bytes that were not its own",
            )


@check(34, 35)
def a_refused_version_is_tried_again_only_if_the_detector_was_down(r: Record) -> Cases:
    """The runbook gives a boat with a `health` command further reasons, so only boats without one are
    checked."""
    for boat in r.boats if not r.work["has_health"] else []:
        tries = Tries()
        faults = r.faults(boat, ["down", *UNWRITABLE], 0, r.end)
        story = r.all("log", boat) + r.all("call", boat) + r.all("disk", boat) + faults
        for e in sorted(story, key=lambda e: e.t):
            if e.kind == "call" and e.phase == "began" and e.hook != "stop" and e.version in tries.refused:
                why = tries.objection(e.version, e.t)
                yield not why, f"{boat} tried {e.version} again at {r.when(e.t)}, though {why}"
            elif e.kind == "disk":
                tries.refused = {it: t for it, t in tries.refused.items() if r.on_disk(boat, t, e.t)}
                tries.loaded = {1} | {
                    it.line["version"]
                    for it in r.logged(boat, "activated")
                    if it.t < e.t and r.on_disk(boat, it.t, e.t)
                }
            else:
                tries.follow(e)


class Tries:
    """One boat's refusals. Its detector is down from when it fails to load a proven version until it
    loads one."""

    def __init__(self) -> None:
        self.loaded, self.is_down, self.confirmed_at, self.back_at = {1}, False, 0.0, 0.0
        self.refused: dict[int, float] = {}
        self.unsaved: set[int] = set()
        self.excused: set[int] = set()
        self.count: Counter[int] = Counter()

    def objection(self, version: int, t: float) -> str:
        if version not in self.excused:
            return "the detector had not been down"
        del self.refused[version]
        self.excused.remove(version)
        self.count[version] += 1
        if self.is_down or t < self.back_at + BACK_FOR_S:
            return "the detector had not been back for 10 s"
        return "it had had its three tries" if self.count[version] > MOST_RETRIES else ""

    def follow(self, e: Event) -> None:
        if e.kind == "fault":
            # A kill may come before a refusal is saved.
            self.refused = {it: t for it, t in self.refused.items() if it not in self.unsaved | self.excused}
            self.is_down, self.unsaved, self.excused, self.count = False, set(), set(), Counter()
        elif e.kind == "call":
            self.confirmed_at = e.t if (e.hook, e.phase) == ("activate", "ok") else self.confirmed_at
        elif e.line.get("event") == "load_failed":
            self.fail(e.line["version"], e.line["hook"], e.t)
        elif e.line.get("event") == "activated":
            self.loaded.add(e.line["version"])
            self.back_at = (self.confirmed_at or e.t) if self.is_down else self.back_at
            self.is_down, self.unsaved = False, set()

    def fail(self, version: int, hook: str, t: float) -> None:
        if hook == "activate" and version in self.loaded:
            self.is_down = True
            self.excused |= {it for it, at in self.refused.items() if t <= at + DOWN_WITHIN_S}
        else:
            self.refused[version] = t
            self.unsaved.add(version)
            self.excused |= {version} if self.is_down else set()
