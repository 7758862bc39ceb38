"""Short stories of one boat, which show where the checks with the most exceptions draw their lines."""

import unittest

from events import Event
from promises import commands, disks, excuses, refusals, reverts, running, stops
from record import Record


class Story:
    """A story is `TIME WHAT [VERSION [HOOK]]`, separated by semicolons. `WHAT` is a method here, or a
    line of the log.

    Version N's hash is `mN`. The detector loads what `ok` or `activated` names."""

    def __init__(self, text, has_health=False):
        work = {"deltas": 12, "has_health": has_health}
        self.events = [
            {"kind": "setup", "t": 0, "work": work, "roster": ["b"], "boats": ["b"], "neighbours": {"b": []}}
        ]
        self.events += [{"kind": "model", "t": 0, "tag": f"v{it}", "digest": f"m{it}"} for it in range(1, 5)]
        self.taken, self.open = 0, {}
        for words in map(str.split, text.split(";")):
            t, what, version, hook = words + ["0", "activate"][len(words) - 2 :]
            self.t, self.version, self.hook = float(t), int(version), hook
            getattr(self, what, lambda what=what: self.log(what))()
        self.add("call", t=self.t, pid="0", hook="none", version=0, phase="end")

    def add(self, kind, **fields):
        # Things that happen at one time keep their order.
        self.t += 1e-4
        self.events.append({"kind": kind, "t": self.t, "at": "b", **fields})
        return self.events[-1]

    def log(self, event):
        number = {"number": self.version} if event == "heard_amendment" else {"version": self.version}
        self.add(
            "log", line={"event": event, **number, **({"hook": self.hook} if event == "load_failed" else {})}
        )

    def fault(self, what, **fields):
        self.open[what] = self.add("fault", what=what, **{"end": 1e9, **fields})

    def command(self, *args, **fields):
        return self.add(
            "command",
            **{"args": list(args), "end": self.t + 0.5, "who": str(self.t), "rc": 0, "err": "", **fields},
        )

    def start(self):
        self.open.pop("down", {}).update(end=self.t + 1e-3)
        self.add("start")

    def kill(self):
        self.fault("down")

    def pause(self):
        self.fault("paused")

    def resume(self):
        self.open.pop("paused").update(end=self.t)

    def full(self):
        self.fault("full")

    def second_read_only(self):
        self.fault("second_read_only")

    def unwilling(self):
        self.fault("detector", hook="activate", mode="fail")

    def rot(self):
        self.fault("corrupt", file=f"versions/{self.version}-x/w.bin", end=self.t)

    def wreck(self):
        self.add("wreck")
        for self.version in (1, 2):
            self.rot()

    def snapshot(self):
        self.taken = self.t

    def old_data(self):
        self.add("disk", taken=self.taken, how="old")

    def old_second(self):
        self.add("second_disk", taken=self.taken, how="old")

    def rotate(self):
        self.command("rotate", "release", published=[], out={"live": []}, end=self.t)

    def call(self, phase):
        self.add(
            "call", pid="1", hook=self.hook, version=self.version, phase=phase, digest=f"m{self.version}"
        )

    def load(self, tag):
        self.add(
            "load",
            began=self.t,
            pid="1",
            hook=self.hook,
            asked=self.version,
            tag=tag,
            digest=f"m{self.version}",
        )

    def called(self):
        self.call("began")
        self.call("given")

    def ok(self):
        if self.hook == "activate":
            self.load(f"v{self.version}")
        self.call("ok")

    def activated(self):
        self.called()
        self.ok()
        self.log("activated")

    def halted(self):
        self.hook = "stop"
        self.call("began")
        self.load("none")
        self.call("ok")

    def look(self):
        """Version 0 is a `current` that leads nowhere, and the hook `corrupt` one that leads to a corrupt
        model."""
        digest = "bad" if self.hook == "corrupt" else self.version and f"m{self.version}" or None
        self.add("look", end=self.t, digest=digest, folder=f"{self.version}-x", folders=2)

    def hold(self):
        self.command("hold", f"{self.version}s")

    def refused(self):
        self.command("hold", "1s", rc=1, is_sound=True, err=self.hook)

    def wait(self):
        pass


class Case(unittest.TestCase):
    def broken(self, story):
        return [(*case, None)[2] for case in type(self).check(Record(Story(story).events)) if not case[0]]

    def flags(self, story, times=1):
        self.assertEqual(sum(not excuse for excuse in self.broken(story)), times, story)

    def passes(self, story):
        self.flags(story, 0)


class LastResort(Case):
    check = stops.the_detector_is_stopped_only_as_a_last_resort
    ROLLED_BACK = "0 start; 1 activated 3; 10 heard_rollback 3"

    def test_a_boat_with_a_fallback_must_use_it(self):
        self.flags(f"{self.ROLLED_BACK}; 11 halted 3")
        self.flags(f"{self.ROLLED_BACK}; 30 halted 3")
        for obstacle in ("unwilling", "full", "wreck"):
            self.passes(f"{self.ROLLED_BACK}; 10 {obstacle}; 11 halted 3")

    def test_a_start_in_a_revert_may_stop_it_but_not_late(self):
        restart = f"{self.ROLLED_BACK}; 11 kill; 12 start"
        self.passes(f"{restart}; 13 halted 3")
        self.flags(f"{restart}; 40 halted 3")
        self.passes(f"{restart}; 13 pause; 39 resume; 40 halted 3")

    def test_so_may_corruption_that_is_found_before_the_first_load(self):
        restart = "0 start; 1 activated 3; 11 kill; 11 rot {}; 12 start"
        self.passes(f"{restart.format(3)}; 28 halted 3")
        self.flags(f"{restart.format(2)}; 28 halted 3")
        self.flags(f"{restart.format(3)}; 40 halted 3")
        self.flags(f"{restart.format(3)}; 15 activated 3; 28 halted 3")

    def test_a_revert_that_is_over_is_no_reason(self):
        self.flags(
            f"{self.ROLLED_BACK}; 12 activated 2; 14 called 4 check; 900 kill; 901 start; 902 halted 3"
        )

    def test_a_stop_may_name_another_rolled_back_version_than_the_one_that_it_ends(self):
        both = f"{self.ROLLED_BACK}; 10 heard_rollback 2"
        self.passes(f"{both}; 10 unwilling; 11 halted 2")
        self.flags(f"{both}; 11 halted 2")
        self.flags(f"{self.ROLLED_BACK}; 10 unwilling; 11 halted 2")
        self.flags("0 start; 1 activated 3; 10 heard_rollback 2; 10 unwilling; 11 halted 2")

    def test_the_detector_must_have_been_offered_the_version(self):
        rest = "10 heard_rollback 3; 11 kill; 12 start; 13 halted 3"
        self.flags(f"0 start; 1 activated 2; {rest}")
        self.flags(f"0 start; 1 activated 2; 8 called 3 check; {rest}")
        self.passes(f"0 start; 1 activated 2; 8 called 3 check; 9 ok 3 check; {rest}")


class NeedlessStops(Case):
    """The detector has version 2, and never had version 3."""

    check = stops.the_detector_is_stopped_only_as_a_last_resort
    STARTED = "0 start; 1 activated 2; 9 kill; 10 start"

    def test_each_is_counted_even_if_it_is_excused(self):
        self.assertEqual(self.broken(f"{self.STARTED}; 11 heard_rollback 3; 31 halted 3"), [excuses.UNSURE])

    def test_the_boat_must_first_wait_or_see_its_load_fail(self):
        self.flags(f"{self.STARTED}; 11 heard_rollback 3; 25 halted 3")
        self.passes(f"{self.STARTED}; 11 heard_rollback 3; 12 called 2; 13 load_failed 2; 14 halted 3")

    def test_a_dead_daemons_deputy_must_wait_as_long_and_needs_the_same_reason(self):
        died = f"{self.STARTED}; 11 heard_rollback 3; 12 kill"
        self.assertEqual(self.broken(f"{died}; 31 halted 0"), [excuses.UNSURE])
        self.flags(f"{died}; 25 halted 0")
        self.flags(f"{died}; 31 halted 0; 32 halted 0")
        self.flags(f"{died}; 20 start; 21 activated 2; 31 halted 0")
        self.flags(f"{self.STARTED}; 12 kill; 31 halted 0")
        self.flags(f"{self.STARTED}; 11 heard_rollback 3; 31 halted 0")

    def test_unless_neither_place_can_be_written(self):
        self.passes(f"{self.STARTED}; 10 full; 10 second_read_only; 11 heard_rollback 3; 12 halted 3")
        self.flags(f"{self.STARTED}; 10 full; 11 heard_rollback 3; 12 halted 3")
        self.flags(f"{self.STARTED}; 10 second_read_only; 11 heard_rollback 3; 12 halted 3")

    def test_a_rotation_is_a_reason_too(self):
        self.passes(f"{self.STARTED}; 10 rotate; 11 heard_amendment 1; 31 halted 0")
        self.flags(f"{self.STARTED}; 11 heard_rollback 3; 31 halted 0")

    def test_the_time_runs_on_through_a_restart_only_for_news(self):
        news, again = "11 heard_rollback 3", "13 kill; 31 start; 31 heard_rollback 3; 32 halted 3"
        self.passes(f"{self.STARTED}; {news}; {again}")
        self.flags(f"{self.STARTED}; {news}; 12 activated 2; {again}")
        self.flags(f"0 start; 1 activated 2; 5 heard_rollback 3; 9 kill; 10 start; {news}; {again}")
        self.flags(f"{self.STARTED}; {news}; 12 kill; 20 start; 21 halted 3")

    def test_it_begins_again_after_a_stop(self):
        stopped = f"{self.STARTED}; 11 heard_rollback 3; 31 halted 3"
        again = "34 kill; 40 start; 40 heard_rollback 3; 41 kill"
        self.passes(f"{stopped}; {again}; 60 start; 61 halted 3")
        self.flags(f"{stopped}; {again}; 50 start; 51 halted 3")
        self.flags(f"{stopped}; 32 activated 2; {again}; 60 start; 61 halted 3")
        self.passes(f"{stopped}; 32 heard_rollback 4; 33 kill; 52 start; 53 halted 4")
        self.flags(f"{stopped}; 32 heard_rollback 4; 33 kill; 42 start; 43 halted 4")
        self.flags(f"{stopped}; 32 activated 2; 32 heard_rollback 4; 33 kill; 52 start; 53 halted 4")

    def test_it_is_lost_with_both_places(self):
        heard = (
            "0 start; 1 activated 2; 8 kill; 9 snapshot; 10 start; 11 heard_rollback 3; 12 kill; 13 old_data"
        )
        again = "31 start; 31 heard_rollback 3; 32 halted 3"
        self.passes(f"{heard}; {again}")
        self.flags(f"{heard}; 13 old_second; {again}")
        self.flags(f"{heard}; 20 start; 20 heard_rollback 3; 21 halted 3")

    def test_a_load_settles_it_though_the_data_folder_is_then_put_back(self):
        self.flags(
            "0 start; 1 activated 2; 8 kill; 9 snapshot; 10 start; 11 heard_rollback 3; 11 activated 2; "
            "12 kill; 13 old_data; 31 start; 31 heard_rollback 3; 32 halted 3"
        )

    def test_the_time_runs_on_in_the_same_way_for_a_rotation(self):
        started = "0 start; 0.5 rotate; 1 activated 2"
        news, again = "11 heard_amendment 1", "13 kill; 31 start; 31 heard_amendment 1; 32 halted 0"
        self.passes(f"{started}; 9 kill; 10 start; {news}; {again}")
        self.flags(f"{started}; 9 kill; 10 start; {news}; 11.5 activated 2; {again}")
        self.flags(f"{started}; 5 heard_amendment 1; 9 kill; 10 start; {news}; {again}")
        self.flags(f"{started}; 9 kill; 10 start; {news}; 12 kill; 20 start; 21 halted 0")

    def test_a_load_settles_a_rollback_that_came_after_a_stop(self):
        stopped = f"{self.STARTED}; 11 heard_rollback 3; 31 halted 3"
        self.flags(f"{stopped}; 32 heard_rollback 4; 33 activated 2; 34 kill; 52 start; 53 halted 4")

    def test_but_no_older_rollback_is_a_reason_nor_any_once_the_detector_has_answered(self):
        self.flags("0 start; 1 activated 4; 9 kill; 10 start; 11 heard_rollback 3; 31 halted 3")
        self.flags(f"{self.STARTED}; 31 halted 3")
        self.flags(f"{self.STARTED}; 11 heard_rollback 3; 12 activated 2; 31 halted 3")
        self.flags(f"{self.STARTED}; 11 heard_rollback 3; 31 halted 3; 32 halted 3")


class Rebuilding(unittest.TestCase):
    def test_a_delta_counts_until_enough_newer_releases_have_pushed_it_out(self):
        for newest, can in [(13, True), (14, False)]:
            news = "; ".join(f"6 heard_release {it}" for it in range(3, newest + 1))
            r = Record(Story(f"0 start; {news}; 9 wait").events)
            release = {"held_bytes": 1, "delta_bytes": 1, "rolled_back": False, "base": 1}
            r.views["b"] = [Event(t=5, end=5, via="status", releases={2: release})]
            self.assertEqual([r.can_rebuild("b", 2, t) for t in (5.5, 8)], [True, can])


class Holds(Case):
    check = running.a_hold_holds

    def test_an_old_disks_hold_stands_unless_the_second_place_knows_that_it_was_ended(self):
        story = (
            "0 start; 1 hold 90; 4 snapshot; 10 hold {}; 19 kill; 20 old_data; {} 21 start; 30 activated 2"
        )
        self.passes(story.format(0, ""))
        self.flags(story.format(90, ""))
        self.flags(story.format(0, "20 old_second;"))

    def test_a_start_copies_the_end_of_a_hold_as_it_would_the_hold(self):
        disks = "11 kill; 11 old_second; 12 start; 19 kill; 20 old_data; 21 start; 30 activated 2"
        self.passes(f"0 start; 1 hold 90; 5 hold 0; {disks}")
        self.flags(f"0 start; 1 hold 90; {disks}")

    def test_so_it_does_if_it_was_ended_and_then_taken_again(self):
        self.flags(
            "0 start; 1 hold 90; 4 snapshot; 6 hold 0; 10 hold 90; 19 kill; 20 old_data; 21 start; "
            "30 activated 2"
        )


class WholeModel(Case):
    check = disks.there_is_always_a_whole_model
    WRECKED = "0 start; 1 activated 3; 2 kill; 2 wreck; 3 start; 10 heard_rollback 3; 11 halted 3"

    def test_current_may_lead_nowhere_only_on_a_wrecked_boat(self):
        self.passes(f"{self.WRECKED}; 20 look")
        self.flags("0 start; 1 activated 3; 20 look")
        self.flags(f"{self.WRECKED}; 15 activated 4; 20 look")

    def test_and_after_the_repair_only_until_the_swap(self):
        repaired = f"{self.WRECKED}; 30 built 1"
        self.passes(f"{repaired}; 30.009 look")
        self.flags(f"{repaired}; 36 look")
        self.flags(f"{repaired}; 30.1 called 1; 30.2 look")
        self.flags(f"{repaired}; 30.1 kill; 40 look; 50 start; 51 look; 56 look")

    def test_a_look_that_began_before_the_repair_may_see_the_corruption(self):
        for began, times in [(19.9, 0), (20.1, 1)]:
            story = Story("0 start; 2 activated 3; 10 rot 3; 20 built 3")
            story.t = began
            story.add("look", end=20.2, digest="bad", folder="3-x", folders=2)
            self.assertEqual(sum(not case[0] for case in type(self).check(Record(story.events))), times)

    def test_a_corrupt_model_stays_current_for_30_seconds_at_most(self):
        self.flags("0 start; 2 activated 3; 9 kill; 10 rot 3; 11 start; 40 look 3 corrupt; 42 look 3 corrupt")


class ThirtySeconds(Case):
    check = reverts.a_rolled_back_model_is_off_in_30_seconds

    def test_they_leave_out_the_time_that_the_boat_is_down_and_do_not_begin_again(self):
        rolled_back = "0 start; 1 activated 3; 10 heard_rollback 3"
        self.flags(f"{rolled_back}; 35 kill; 36 start; 42 activated 2")
        self.passes(f"{rolled_back}; 20 kill; 90 start; 95 pause; 200 resume; 214 activated 2")


class Stopped(Case):
    check = reverts.a_stopped_boat_has_a_model_within_the_30_seconds
    STOPPED = "0 start; 1 activated 3; 10 heard_rollback 3; 11 kill; 12 start; 13 halted 3"

    def test_stop_does_not_end_a_revert(self):
        self.flags(f"{self.STOPPED}; 42 wait")
        self.passes(f"{self.STOPPED}; 39 ok 2; 42 wait")

    def test_a_wrecked_boat_has_its_30_seconds_from_the_repair(self):
        self.passes(f"{self.STOPPED}; 11.5 wreck; 90 built 1; 119 wait")
        self.flags(f"{self.STOPPED}; 11.5 wreck; 90 built 1; 121 wait")


class SteppingBelow(Case):
    check = running.a_boat_never_goes_below_its_last_known_good

    def test_corruption_excuses_it_only_until_the_repair(self):
        corrupt = "0 start; 1 activated 2; 2 activated 3; 9 kill; 10 rot 3; 11 start; 12 activated 2"
        self.passes(corrupt)
        self.flags(f"{corrupt}; 20 built 3; 21 activated 3; 510 activated 2")

    def test_a_hung_disk_may_keep_a_real_rollback_out_of_the_log(self):
        for is_ordered, is_hung, times in [(True, True, 0), (True, False, 1), (False, True, 1)]:
            story = Story("0 start; 1 activated 2; 2 activated 3; 12 activated 2")
            story.t = 10
            if is_ordered:
                story.command("rollback", "3", at="shore")
            if is_hung:
                story.fault("hung")
            self.assertEqual(sum(not case[0] for case in type(self).check(Record(story.events))), times)

    def test_and_not_at_all_if_the_disk_can_repair_it(self):
        for hurts_the_delta in (False, True):
            story = Story("0 start; 1 activated 2; 2 activated 3; 9 kill; 10 rot 3; 11 start; 12 activated 2")
            story.t = 5
            whole = {"version": 3, "base": 1, "held_bytes": 9, "delta_bytes": 9, "rolled_back": False}
            story.command("status", out={"running": 3, "awake": True, "releases": [whole]})
            if hurts_the_delta:
                story.fault("corrupt", file="chunks/3-x.delta.0", end=story.t)
            excused = [bool(case[2]) for case in type(self).check(Record(story.events)) if not case[0]]
            self.assertEqual(excused, [hurts_the_delta])


class SoundCommands(Case):
    check = commands.a_sound_command_is_carried_out

    def test_a_station_that_is_running_must_not_refuse(self):
        self.flags("1 start; 50 refused")
        self.passes("1 start; 49 kill; 50 refused")

    def flags_refusal(self, story, times, *args, err):
        story.t = 50
        story.command(*args, rc=1, is_sound=True, err=err)
        self.assertEqual(sum(not case[0] for case in type(self).check(Record(story.events))), times, err)

    def test_a_narrower_stage_may_be_refused_for_that_reason_only(self):
        for err, times in [("stages only widen", 0), ("the disk does not answer", 1)]:
            story = Story("1 start; 40 wait")
            story.command("stage", "2", "--percent", "100", out={"percent": 100})
            self.flags_refusal(story, times, "stage", "2", "--percent", "40", err=err)

    def test_a_new_key_may_be_refused_only_by_a_boat_that_has_not_heard_of_it(self):
        for heard, times in [("wait", 0), ("heard_amendment 1", 1)]:
            story = Story(f"1 start; 40 {heard}")
            story.t = 30
            story.command("rotate", "rollout", published=[], out={"live": []})
            self.flags_refusal(story, times, "rollback", "2", err="has missed a rotation")


class RepeatedRollback(Case):
    """A rollback exits 0 while neither place can be written, and both are put back later."""

    check = commands.an_order_that_is_synced_nowhere_says_so_and_is_in_force

    def test_an_earlier_copy_must_be_on_a_disk_at_that_time(self):
        lost = "{0} old_data; {0} old_second"
        for before, times in [
            ("5 heard_rollback 3", 0),
            ("30 heard_rollback 3", 1),
            (f"5 heard_rollback 3; {lost.format(10)}", 1),
        ]:
            story = Story(f"0 start; {before}; {lost.format(90)}")
            story.t = 20
            story.fault("read_only", end=60)
            story.fault("second_read_only", end=60)
            story.t = 40
            story.command("rollback", "3")
            self.assertEqual(sum(not case[0] for case in type(self).check(Record(story.events))), times)


class TryingAgain(Case):
    check = refusals.a_refused_version_is_tried_again_only_if_the_detector_was_down
    REFUSED = "0 start; 1 activated 2; 5 called 3; 6 load_failed 3"

    def test_not_if_the_detector_was_up(self):
        self.flags(f"{self.REFUSED}; 7 activated 2; 30 called 3")
        self.flags(f"{self.REFUSED}; 7 activated 2; 8 kill; 9 start; 30 called 3")
        self.flags(f"{self.REFUSED}; 7 activated 2; 80 load_failed 2; 85 activated 2; 99 called 3")

    def test_if_the_refusal_was_not_saved(self):
        self.passes(f"{self.REFUSED}; 6.1 kill; 9 start; 30 called 3")

    def test_once_the_detector_is_back_or_after_a_restart(self):
        down = f"{self.REFUSED}; 7 load_failed 2; 12 called 2"
        self.flags(f"{down}; 30 called 3")
        back = f"{down}; 13 activated 2"
        self.flags(f"{back}; 15 called 3")
        self.passes(f"{back}; 14 kill; 14 start; 15 called 3")
        self.passes(f"{back}; 23 called 3 check; 24 called 3")
        self.flags(f"{back}; 23 called 3; 24 load_failed 3; 25 activated 2; 99 called 3")

    def test_a_refusal_while_the_detector_is_down_counts_too(self):
        down = "0 start; 1 activated 2; 4 load_failed 2; 5 called 3; 6 load_failed 3"
        self.flags(f"{down}; 7 called 3; 8 activated 2")
        self.flags(f"{down}; 7 activated 2; 9 called 3")
        self.passes(f"{down}; 7 activated 2; 17 called 3")

    def test_three_times_in_a_run(self):
        tries = (
            f"{t} called 3; {t + 1} load_failed 3; {t + 2} load_failed 2; {t + 3} activated 2"
            for t in range(100, 600, 100)
        )
        self.flags(f"0 start; 1 activated 2; {'; '.join(tries)}")
