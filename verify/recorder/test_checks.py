#!/usr/bin/env python3
"""Shows that each check passes a sound record and fails a falsified one, and that the excuses reach no further than
they should. The sample is a control run, with nine in ten of its polls left out."""

import re
import unittest
from pathlib import Path

from checks import CHECKS, excuses, running, violations
from doctor import Forgery, breaches, is_caught
from record import Record
from run import read

HERE = Path(__file__).resolve().parent
SAMPLE = read(HERE / "sample.jsonl.xz")


class Checks(unittest.TestCase):
    def test_a_sound_record_passes(self):
        self.assertEqual([(name, broken) for name, _, _, broken in violations(SAMPLE) if broken], [])

    def test_each_can_fail(self):
        self.assertEqual([check.__name__ for check, _ in CHECKS if not is_caught(check, SAMPLE)], [])

    def test_the_list_of_promises_names_each_beside_its_promises(self):
        rows = dict(re.findall(r"^\| (\d+) \|(.*)$", (HERE.parent / "promises.md").read_text(), re.M))
        for check, promises in CHECKS:
            for number in promises:
                self.assertIn(f"`{check.__name__}`", rows[str(number)], number)


class EmptyDisk(unittest.TestCase):
    def test_a_copy_is_empty_only_if_it_was_taken_before_the_boat_had_a_model_again(self):
        for taken, is_empty in [(0, False), (2, True), (4, False)]:
            forgery = Forgery(SAMPLE)
            end = forgery.end
            forgery.add("disk", end + 1, at="b0", taken=0, how="empty")
            forgery.add("log", end + 3, at="b0", line={"event": "activated", "version": 1})
            forgery.add("disk", end + 5, at="b0", taken=end + taken, how="old")
            self.assertEqual(bool(Record(forgery.events).is_empty("b0", end + 6)), is_empty)


class ForgottenRollback(unittest.TestCase):
    """A boat comes back with another disk, and loads a version whose rollback it had seen."""

    def breaches(self, places, alone):
        forgery = Forgery(SAMPLE)
        load, end = forgery.loads(forgery.sick)[-1], forgery.end
        forgery.add("fault", end + 1, what="cut", at=None, island=[load["at"]] * alone, end=end + 60)
        for kind in places:
            forgery.add(kind, end + 2, at=load["at"], taken=0, how="old")
        forgery.add("start", end + 3, at=load["at"])
        forgery.again(load, end + 25)
        return breaches(running.a_rolled_back_version_never_runs_again, forgery.events)

    def test_it_is_excused_if_it_lost_both_places_and_is_alone(self):
        self.assertEqual(self.breaches(["disk", "second_disk"], alone=True), 0, excuses.BOAT_FORGOT)

    def test_not_with_a_neighbour_in_range(self):
        self.assertEqual(self.breaches(["disk", "second_disk"], alone=False), 1)

    def test_nor_if_either_place_was_spared(self):
        self.assertEqual(self.breaches(["disk"], alone=True), 1)
        self.assertEqual(self.breaches(["second_disk"], alone=True), 1)


class OldCorruption(unittest.TestCase):
    """A model is corrupted, and a quarter of an hour later the disk goes read-only."""

    def excuses(self, is_repaired):
        forgery = Forgery(SAMPLE)
        load, end = forgery.loads(forgery.good)[-1], forgery.end
        boat = Record(SAMPLE).boats[0]  # Its `activate` is given a folder.
        for version in (1, forgery.good):
            forgery.add(
                "fault", end + 1, what="corrupt", at=boat, file=f"versions/{version}-0/w", end=end + 1
            )
            if is_repaired:
                forgery.add("log", end + 5, at=boat, line={"event": "built", "version": version})
        forgery.add("fault", end + 900, what="read_only", at=boat, end=end + 999)
        forgery.again(load, end + 910, at=boat)
        r = Record(forgery.events)
        step_back = excuses.by_air(r, boat, forgery.good, [end], r.all("load", boat)[-1])
        return [bool(step_back), bool(excuses.no_model(r, boat, end + 905, end + 950))]

    def test_it_excuses_a_step_back_and_a_boat_with_no_model_only_until_it_is_repaired(self):
        self.assertEqual(self.excuses(is_repaired=False), [True, True])
        self.assertEqual(self.excuses(is_repaired=True), [False, False])


class FirstLoad(unittest.TestCase):
    """A boat starts, and stops its detector for a version that it never had."""

    def breaches(self, after, is_rolled_back=True, has_loaded=False, had_loaded=False, faults=()):
        forgery = Forgery(SAMPLE)
        boat, end = forgery.boat["at"], forgery.end
        if is_rolled_back:
            forgery.again(forgery.shore, end + 1, args=["rollback", "999"])
        if had_loaded:
            forgery.add("log", end + 1.2, at=boat, line={"event": "heard_rollback", "version": 999})
            forgery.add("log", end + 1.4, at=boat, line={"event": "activated", "version": forgery.good})
        for what in faults:
            forgery.add("fault", end + 1.5, at=boat, what=what, end=end + 60)
        forgery.add("start", end + 2, at=boat)
        if has_loaded:
            forgery.add("log", end + 3, at=boat, line={"event": "activated", "version": forgery.good})
        forgery.add("call", end + 2 + after, at=boat, pid="1", hook="stop", phase="began", version=999)
        check = running.the_detector_is_stopped_only_for_a_bad_model_and_commands_take_turns
        return breaches(check, forgery.events)

    def test_it_may_if_that_is_rolled_back_and_its_first_load_is_late(self):
        self.assertEqual(self.breaches(after=20), 0)
        self.assertEqual(self.breaches(after=10), 1)
        self.assertEqual(self.breaches(after=20, is_rolled_back=False), 1)
        self.assertEqual(self.breaches(after=20, has_loaded=True), 1)

    def test_or_at_once_if_neither_place_can_be_written(self):
        self.assertEqual(self.breaches(after=1, faults=["full", "second_read_only"]), 0)
        self.assertEqual(self.breaches(after=1, faults=["full"]), 1)
        self.assertEqual(self.breaches(after=1, faults=["second_read_only"]), 1)

    def test_but_not_if_an_earlier_run_loaded_a_version_after_that_rollback(self):
        self.assertEqual(self.breaches(after=20, had_loaded=True), 1)


if __name__ == "__main__":
    unittest.main()
