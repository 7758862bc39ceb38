"""Only a rotation lets shore sign a stage again, and only for the same boats."""

import unittest

from events import Events


def is_repeat(amendments: str, boats: list[int], percent: int = 50) -> bool:
    """`amendments` has the order of things: `stage` is version 2's first stage, for boats 1 and 2."""
    roster = ["auk", "brant", "coot", "dunlin"]
    events: list[dict] = [{"kind": "setup", "t": 0, "work": {}, "roster": roster, "boats": roster}]
    events.append({"kind": "call", "t": 1000})

    def log(event: str, **fields: object) -> None:
        events.append({"kind": "log", "t": len(events), "at": "shore", "line": {"event": event, **fields}})

    def audit(**action: object) -> None:
        log("audit", entry={"serial": len(events), "unix_s": 0, "version": 2, "who": None, "action": action})

    def stage(boats: list[int], percent: int) -> None:
        audit(staged={"percent": percent, "by": "shore"})
        log("cohort", version=2, percent=percent, boats=boats)

    number = 0
    for step in amendments.split():
        t = len(events)
        if step == "stage":
            stage([1, 2], 50)
            continue
        if step == "rotate":
            command = {"args": ["rotate", "release"], "who": str(t), "rc": 0, "published": []}
            events.append({"kind": "command", "t": t, "end": t, "at": "shore", **command})
        else:
            events.append({"kind": "revoked", "t": t})
        for _ in range(1 if step == "rotate" else 2):
            number += 1
            audit(amended={"number": number, "by": "operator"})
    stage(boats, percent)
    record = Events(events)
    return record.is_repeat(record.audited("staged")[-1])


class ARepeat(unittest.TestCase):
    def test_follows_a_rotation(self) -> None:
        for story in "stage rotate", "revoke stage rotate revoke", "rotate stage revoke rotate":
            self.assertTrue(is_repeat(story, [1, 2]), story)
        for story in "stage", "stage revoke", "rotate stage", "rotate stage revoke", "rotate":
            self.assertFalse(is_repeat(story, [1, 2]), story)

    def test_has_the_same_boats_and_share(self) -> None:
        self.assertFalse(is_repeat("stage rotate", [1, 3]))
        self.assertFalse(is_repeat("stage rotate", [1, 2, 3]))
        self.assertFalse(is_repeat("stage rotate", [1, 2], percent=60))
