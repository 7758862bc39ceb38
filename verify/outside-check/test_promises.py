#!/usr/bin/env python3
"""Shows that the checks with the most exceptions still flag what is wrong."""

import socket
import time
import types
import unittest
from pathlib import Path

import wire
from promises import boats, shore
from promises.story import Story
from relay import Relay, receive


def parse(story):
    """A story is `TIME WHAT [VERSION [HOOK]]`, separated by semicolons. Every answer is a pass."""
    lines = []
    for words in map(str.split, story.split(";")):
        t, what, version, hook = words + ["0", "activate"][len(words) - 2 :]
        lines.append({"t": float(t), "what": what, "version": int(version), "hook": hook, "ok": True})
    return lines


def breaches(check, story):
    return [line["t"] for line, _ in check(None, parse(story))]


class LastResort(unittest.TestCase):
    ROLLED_BACK = "0 start; 1 activated 3; 10 heard_rollback 3"

    def flags(self, story, times):
        self.assertEqual(breaches(boats.the_detector_is_stopped_only_as_a_last_resort, story), times)

    def test_a_start_in_a_revert_may_stop_it_but_not_late(self):
        self.flags(f"{self.ROLLED_BACK}; 11 halted 3", [11])
        restart = f"{self.ROLLED_BACK}; 11 kill; 12 start"
        self.flags(f"{restart}; 13 halted 3", [])
        self.flags(f"{restart}; 40 halted 3", [40])
        self.flags(f"{restart}; 13 pause; 39 resume; 40 halted 3", [])

    def test_so_may_corruption_that_is_found_before_the_first_load(self):
        restart = "0 start; 1 activated 3; 11 kill; 12 start"
        self.flags(f"{restart}; 25 damaged 3; 28 halted 3", [])
        self.flags(f"{restart}; 13 halted 3", [13])
        self.flags(f"{restart}; 25 damaged 2; 28 halted 3", [28])
        self.flags(f"{restart}; 25 damaged 3; 40 halted 3", [40])
        self.flags(f"{restart}; 14 called 3; 15 activated 3; 25 damaged 3; 28 halted 3", [28])

    def test_a_check_does_not_keep_a_revert_open(self):
        reverted = (
            f"{self.ROLLED_BACK}; 11 called 2; 12 activated 2; 14 called 4 check; 15 load_failed 4 check"
        )
        self.flags(f"{reverted}; 900 kill; 901 start; 902 halted 3", [902])

    def test_the_detector_must_have_been_offered_the_version(self):
        rest = "10 heard_rollback 3; 11 kill; 12 start; 13 halted 3"
        self.flags(f"0 start; 1 activated 2; {rest}", [13])
        self.flags(f"0 start; 1 activated 2; 8 called 3 check; {rest}", [13])
        self.flags(f"0 start; 1 activated 2; 8 called 3 check; 9 answered 3 check; {rest}", [])


class FirstLoad(unittest.TestCase):
    """The disk never knew version 3."""

    STARTED = "0 start; 1 activated 2; 9 kill; 10 start"
    flags = LastResort.flags

    def test_a_newer_rollback_may_bring_stop_once_the_load_has_failed_or_is_late(self):
        self.flags(f"{self.STARTED}; 11 heard_rollback 3; 12 called 2; 13 load_failed 2; 14 halted 3", [])
        self.flags(f"{self.STARTED}; 11 heard_rollback 3; 31 halted 3", [])
        self.flags(f"{self.STARTED}; 11 heard_rollback 3; 25 halted 3", [25])

    def test_so_may_a_rotation(self):
        self.flags(f"{self.STARTED}; 11 heard_amendment; 31 halted 0", [])
        self.flags(f"{self.STARTED}; 11 heard_rollback 3; 31 halted 0", [31])

    def test_that_time_runs_on_through_a_restart_only_for_a_new_record(self):
        for record, version in [("heard_rollback 3", 3), ("heard_amendment", 0)]:
            again = f"12 kill; 31 start; 31 {record}; 32 halted {version}"
            self.flags(f"{self.STARTED}; 11 {record}; {again}", [])
            self.flags(f"{self.STARTED}; 11 {record}; 11 activated 2; {again}", [32])
            self.flags(f"0 start; 1 activated 2; 5 {record}; 9 kill; 10 start; 11 {record}; {again}", [32])
            self.flags(f"{self.STARTED}; 11 {record}; 12 kill; 20 start; 21 halted {version}", [21])

    def test_after_a_stop_it_begins_again_at_the_next_start_until_a_load_succeeds(self):
        stopped = f"{self.STARTED}; 11 heard_rollback 3; 31 halted 3"
        again = "33 kill; 40 start; 40 heard_rollback 3; 41 kill"
        self.flags(f"{stopped}; {again}; 60 start; 61 halted 3", [])
        self.flags(f"{stopped}; {again}; 50 start; 51 halted 3", [51])
        self.flags(f"{stopped}; 32 activated 2; {again}; 60 start; 61 halted 3", [61])

    def test_but_it_runs_on_for_a_rollback_that_came_after_the_stop(self):
        stopped = f"{self.STARTED}; 11 heard_rollback 3; 31 halted 3"
        self.flags(f"{stopped}; 32 heard_rollback 4; 33 kill; 52 start; 53 halted 4", [])
        self.flags(f"{stopped}; 32 heard_rollback 4; 33 kill; 42 start; 43 halted 4", [43])
        self.flags(f"{stopped}; 32 heard_rollback 4; 33 activated 2; 34 kill; 52 start; 53 halted 4", [53])
        self.flags(f"{stopped}; 32 activated 2; 32 heard_rollback 4; 33 kill; 52 start; 53 halted 4", [53])

    def test_the_second_place_keeps_that_time_if_a_disk_is_put_back(self):
        def flagged(story, places):
            lines = [{**it, "station": "b", "number": 0} for it in parse(story)]
            lines = [{**it, "places": places} if "restore" in it["what"] else it for it in lines]
            *_, disk = Story.disks(types.SimpleNamespace(of=lambda _: lines), "b")
            return [it["t"] for it, _ in boats.the_detector_is_stopped_only_as_a_last_resort(None, disk)]

        heard = "0 start; 1 activated 2; 8 kill; 9 snapshot; 10 start; 11 heard_rollback 3"
        again = "12 kill; 13 restore; 31 start; 31 heard_rollback 3; 32 halted 3"
        self.assertEqual(flagged(f"{heard}; {again}", ["data"]), [])
        self.assertEqual(flagged(f"{heard}; {again}", ["data", "second"]), [32])
        self.assertEqual(flagged(f"{heard}; 11 activated 2; {again}", ["data"]), [32])
        early = "12 kill; 13 restore; 20 start; 20 heard_rollback 3; 21 halted 3"
        self.assertEqual(flagged(f"{heard}; {early}", ["data"]), [21])
        old = f"{heard}; 12 snapshot; 13 halted 3; 14 kill; 15 restore_second; 31 start; 32 halted 3"
        self.assertEqual(flagged(old, ["second"]), [13])

    def test_but_not_an_older_rollback_nor_after_a_command_has_succeeded(self):
        self.flags("0 start; 1 activated 4; 9 kill; 10 start; 11 heard_rollback 3; 31 halted 3", [31])
        self.flags(f"{self.STARTED}; 11 heard_rollback 3; 12 activated 2; 31 halted 3", [31])
        self.flags(f"{self.STARTED}; 11 heard_rollback 3; 31 halted 3; 32 halted 3", [32])


class Holds(unittest.TestCase):
    def flagged(self, lease, places, before=""):
        story = f"1 ask; 2 answer; 3 snapshot; {before} 10 ask; 11 answer; 20 restore; 30 called 2"
        usual = {"station": "b", "number": 0, "command": "hold"}
        lines = [{**it, **usual, "lease": 90 if it["t"] < 10 else lease} for it in parse(story)]
        lines = [{**it, "lease": 0} if 3 < it["t"] < 10 else it for it in lines]
        lines[-2]["places"] = places
        story = types.SimpleNamespace(of=lambda _: lines)
        *_, disk = Story.disks(story, "b")
        return len(list(boats.a_hold_keeps_a_boat_from_moving_forward(story, disk)))

    def test_an_old_disks_hold_stands_unless_the_second_place_knows_that_it_was_ended(self):
        self.assertEqual(self.flagged(0, ["data"]), 0)
        self.assertEqual(self.flagged(90, ["data"]), 1)
        self.assertEqual(self.flagged(0, ["data", "second"]), 1)

    def test_so_it_does_if_it_was_ended_and_then_taken_again(self):
        self.assertEqual(self.flagged(90, ["data"], before="5 ask; 6 answer;"), 1)


class WholeModel(unittest.TestCase):
    WRECKED = "0 start; 1 activated 3; 2 wreck; 10 heard_rollback 3; 11 halted 3"

    def flags(self, story, times):
        """Every look finds that `current` leads nowhere."""
        lines = [{**line, "model": None, "folder": "3-x"} for line in parse(story)]
        found = boats.there_is_always_a_whole_model(types.SimpleNamespace(versions={}), lines)
        self.assertEqual([line["t"] for line, _ in found], times)

    def test_current_may_lead_nowhere_only_on_a_wrecked_boat(self):
        self.flags(f"{self.WRECKED}; 20 current", [])
        self.flags("0 start; 1 activated 3; 20 current; 30 built 1; 30.009 current", [20, 30.009])

    def test_that_has_loaded_no_sound_model_since(self):
        self.flags(f"{self.WRECKED}; 15 activated 4; 20 current", [20])

    def test_and_after_the_repair_only_until_the_swap(self):
        repaired = f"{self.WRECKED}; 30 built 1"
        self.flags(f"{repaired}; 30.009 current", [])
        self.flags(f"{repaired}; 36 current", [36])
        self.flags(f"{repaired}; 30.1 called 1; 30.2 current", [30.2])
        self.flags(f"{repaired}; 30.1 kill; 40 current; 50 start; 51 current; 56 current", [56])


def told(story, **more):
    """A whole record. Each line is a boat's unless `more`, by its time, says otherwise."""
    lines = parse(f"0 work; {story}")
    lines[0]["deltas"] = 12
    lines = [{"station": "boat", "model": f"m{it['version']}", "file": "weights", **it} for it in lines]
    lines = [{**it, **more.get(f"at{it['t']:.0f}", {})} for it in lines]
    models = [
        {"t": 0, "station": "shore", "what": "model", "version": it, "model": f"m{it}"} for it in (1, 2, 3)
    ]
    grid = {"t": 0, "station": "sea", "what": "grid", "in_range": {"boat": ["other"]}}
    return Story([*lines, *models, grid])


def flagged(check, story):
    return sorted({line["t"] for lines in story.disks("boat") for line, _ in check(story, lines)})


class ThirtySeconds(unittest.TestCase):
    ROLLED_BACK = "0 start; 1 answered 3; 10 heard_rollback 3"

    def flags(self, story, times):
        self.assertEqual(flagged(boats.a_revert_takes_30_seconds_at_most, told(story)), times)

    def test_they_do_not_begin_again_at_a_start(self):
        self.flags(f"{self.ROLLED_BACK}; 35 kill; 36 start; 40 current 3; 42 current 3", [42])

    def test_they_leave_out_the_time_that_the_boat_is_dead_or_paused(self):
        self.flags(f"{self.ROLLED_BACK}; 20 kill; 90 start; 95 pause; 200 resume; 214 current 3", [])


class Stopped(unittest.TestCase):
    STOPPED = "0 start; 1 answered 3; 10 heard_rollback 3; 11 kill; 12 start; 13 halted 3"

    def flags(self, story, times):
        self.assertEqual(flagged(boats.a_stopped_boat_has_a_model_within_the_30_seconds, told(story)), times)

    def test_stop_does_not_end_a_revert(self):
        self.flags(f"{self.STOPPED}; 40 current; 42 current", [42])
        self.flags(f"{self.STOPPED}; 39 answered 2; 42 current", [])

    def test_a_wrecked_boat_has_its_30_seconds_from_the_repair(self):
        self.flags(f"2 wreck; {self.STOPPED}; 90 current; 90 built 1; 119 current; 121 current", [121])


class Corruption(unittest.TestCase):
    CORRUPT = "0 start; 1 activated 2; 2 activated 3; 9 kill; 10 rot 3; 11 start"

    def test_it_excuses_a_step_back_only_until_the_repair(self):
        story = told(f"{self.CORRUPT}; 12 called 2; 20 built 3; 21 activated 3; 510 called 2")
        self.assertEqual(flagged(boats.a_boat_never_goes_below_its_last_known_good, story), [510])

    def test_and_not_at_all_if_the_disk_can_repair_it(self):
        check, held = boats.a_boat_never_goes_below_its_last_known_good, "1 heard_release 3; 2 delivered 3"
        story = f"{held}; {self.CORRUPT}; 12 called 2"
        self.assertEqual(flagged(check, told(story)), [12])
        self.assertEqual(flagged(check, told(f"{story}; 8 rot 3", at8={"file": "3-x.delta.0"})), [])

    def test_a_corrupt_model_stays_current_for_30_seconds_at_most(self):
        corrupt = {"model": "corrupt", "folder": "3-x"}
        story = told(f"{self.CORRUPT}; 40 current; 42 current", at40=corrupt, at42=corrupt)
        self.assertEqual(flagged(boats.there_is_always_a_whole_model, story), [42])


class OldDisks(unittest.TestCase):
    STORY = "1 snapshot; 2 start; 10 heard_rollback 3; 20 kill; 21 restore; 22 start; 23 called 3"
    BOTH = {"at1": {"number": 0}, "at21": {"number": 0, "places": ["data", "second"]}}
    DATA = {"at1": {"number": 0}, "at21": {"number": 0, "places": ["data"]}}
    OTHER = {"station": "other"}

    def test_the_second_place_remembers(self):
        check = boats.a_rolled_back_version_never_runs_again
        self.assertEqual(flagged(check, told(self.STORY, **self.DATA)), [23])
        self.assertEqual(flagged(check, told(self.STORY, **self.BOTH)), [])

    def test_the_loss_of_both_places_excuses_only_a_boat_that_is_alone(self):
        check = boats.a_boat_that_lost_both_places_asks_its_neighbours
        story = f"{self.STORY}; 3 start; 11 heard_rollback 3"
        more = {**self.BOTH, "at3": self.OTHER, "at11": self.OTHER}
        self.assertEqual(flagged(check, told(story, **more)), [23])
        self.assertEqual(flagged(check, told(f"{story}; 15 pause", **more, at15=self.OTHER)), [])
        cut = {"station": "sea", "cut_off": ["boat"]}
        self.assertEqual(flagged(check, told(f"{story}; 15 partition", **more, at15=cut)), [])


class SoundCommands(unittest.TestCase):
    def flags(self, story, answer, times):
        story = told(story, at50={"command": "hold", "asked": 49, "answer": "", **answer})
        self.assertEqual(flagged(shore.a_sound_command_is_carried_out_in_time, story), times)

    def test_a_station_that_is_running_must_not_refuse_or_hang(self):
        self.flags("1 start; 50 answer", {}, [])
        self.flags("1 start; 50 answer", {"ok": False}, [50])
        self.flags("1 start; 50 answer", {"asked": 5}, [50])
        self.flags("1 start; 49 kill; 50 answer", {"ok": False}, [])

    def test_a_narrower_stage_may_be_refused_for_that_reason_only(self):
        wide = {"command": "stage", "version": 2, "percent": 100, "asked": 39, "answer": "", "ok": True}
        for why, times in [("stages only widen", []), ("the disk does not answer", [50])]:
            narrow = {**wide, "percent": 40, "asked": 49, "answer": why, "ok": False}
            story = told("1 start; 40 answer; 50 answer", at40=wide, at50=narrow)
            self.assertEqual(flagged(shore.a_sound_command_is_carried_out_in_time, story), times)

    def test_a_new_key_may_be_refused_only_by_a_boat_that_has_not_heard_of_it(self):
        rotation = {"station": "sea", "amendment": 2}
        refusal = {"command": "rollback", "asked": 49, "answer": "has missed a rotation", "ok": False}
        for heard, times in [(1, []), (2, [50])]:
            story = "1 start; 30 new_rollout_key; 40 heard_amendment; 50 answer"
            story = told(story, at30=rotation, at40={"number": heard}, at50=refusal)
            self.assertEqual(flagged(shore.a_sound_command_is_carried_out_in_time, story), times)


class TryingAgain(unittest.TestCase):
    REFUSED = "0 start; 1 activated 2; 5 called 3; 6 load_failed 3"

    def flags(self, story, times):
        check = boats.a_refused_version_is_tried_again_only_if_the_detector_was_down
        self.assertEqual(breaches(check, story), times)

    def test_not_if_the_detector_was_up(self):
        self.flags(f"{self.REFUSED}; 7 activated 2; 30 called 3", [30])
        self.flags(f"{self.REFUSED}; 7 activated 2; 8 kill; 9 start; 30 called 3", [30])
        self.flags(f"{self.REFUSED}; 7 activated 2; 80 load_failed 2; 85 activated 2; 99 called 3", [99])

    def test_if_the_refusal_was_not_saved(self):
        self.flags(f"{self.REFUSED}; 6 kill; 9 start; 30 called 3", [])

    def test_once_the_detector_is_back_or_after_a_restart(self):
        down = f"{self.REFUSED}; 7 load_failed 2; 12 called 2"
        self.flags(f"{down}; 30 called 3", [30])
        back = f"{down}; 13 activated 2"
        self.flags(f"{back}; 15 called 3", [15])
        self.flags(f"{back}; 14 kill; 14 start; 15 called 3", [])
        self.flags(f"{back}; 23 called 3 check; 24 called 3", [])
        self.flags(f"{back}; 23 called 3; 24 load_failed 3; 25 activated 2; 99 called 3", [99])

    def test_a_refusal_while_the_detector_is_down_counts_too(self):
        down = "0 start; 1 activated 2; 4 load_failed 2; 5 called 3; 6 load_failed 3"
        self.flags(f"{down}; 7 called 3; 8 activated 2", [7])
        self.flags(f"{down}; 7 activated 2; 9 called 3", [9])
        self.flags(f"{down}; 7 activated 2; 17 called 3", [])

    def test_three_times_in_a_run(self):
        tries = (
            f"{t} called 3; {t} load_failed 3; {t} load_failed 2; {t} activated 2"
            for t in range(100, 600, 100)
        )
        self.flags(f"0 start; 1 activated 2; {'; '.join(tries)}", [500])


class Audit(unittest.TestCase):
    def flags(self, in_status, read_at, in_reading, times):
        lines = [{"t": t, "what": "audit", "entry": t} for t in (1, 2, 3)]
        lines += [{"t": read_at, "what": "last_audit", "entries": in_reading}] if read_at else []
        found = shore.shore_forgets_no_order_and_no_verdict(types.SimpleNamespace(audit=in_status), lines)
        self.assertEqual([line["t"] for line, _ in found], times)

    def test_an_entry_after_the_last_status_must_still_be_kept(self):
        self.flags([1, 2], 4, [1, 2, 3], [])
        self.flags([1, 2], 4, [1, 2], [3])
        self.flags([1, 2], 4, [2, 3], [1])

    def test_only_one_after_the_last_reading_is_not_looked_for(self):
        self.flags([1, 2], 2.5, [1, 2], [])
        self.flags([1, 2], None, None, [3])


class Kinds(unittest.TestCase):
    TEXT = (Path(__file__).resolve().parents[1] / "vectors/messages.txt").read_text()
    VECTORS = dict(line.split(" = ") for line in TEXT.splitlines() if " = " in line)

    def test_they_are_those_of_the_vectors(self):
        """A wrong number would blind the tap and disarm the thieves, and a run might still pass."""
        renamed = {"bearing": "GRADIENT_ADVERT", "muster": "MISSING_LIST", "shout": "FLOODED_REPORT"}
        names = "hello, inventory, want record, piece, advert, ask, needs, reports, chain, voucher, installed"
        for name in [*names.split(", "), "guests", *renamed]:
            ours = getattr(wire, renamed.get(name, name.upper().replace(" ", "_")))
            self.assertEqual(ours, wire.kind_of(bytes.fromhex(self.VECTORS[name])), name)

    def test_a_thief_signs_its_talk_as_a_boat_does(self):
        keys, key = wire.Keys.__new__(wire.Keys), wire.Ed25519PrivateKey.from_private_bytes(bytes([7] * 32))
        keys.fleet = bytes([8] * 32)
        self.assertEqual(
            keys.talk_signature([bytes.fromhex("0402020527")], key).hex(), self.VECTORS["signature"]
        )


class Stamps(unittest.TestCase):
    def test_a_datagram_that_is_read_late_has_the_time_of_its_sending(self):
        with Relay(1, None).hub as hub, socket.socket(type=socket.SOCK_DGRAM) as station:
            # The kernel begins to stamp a moment after the first socket asks it to.
            time.sleep(1)
            before = time.time()
            station.sendto(b"frame", hub.getsockname())
            time.sleep(1)
            after = time.time()
            time.sleep(0.1)
            self.assertTrue(before <= receive(hub)[2] <= after)


if __name__ == "__main__":
    unittest.main()
