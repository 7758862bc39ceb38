#!/usr/bin/env python3
"""Shows that each check of several shores and tracks passes a sound record and fails a falsified one. The
samples are runs of `shores-and-tracks` and `upgrades-by-api`, with most of their polls left out."""

import re
import unittest
from copy import deepcopy
from pathlib import Path

from events import Event
from run import read
from several import CHECKS, violations
from several.history import History
from several.shore_checks import given_without_a_majority, nothing_crashes_or_takes_a_shore_for_a_stranger
from several.token_checks import a_token_can_do_what_its_role_allows_and_no_more

HERE = Path(__file__).resolve().parent


def order(r, verb, track="default"):
    return [c for c in r.orders if (c.verb, c.track, c.rc) == (verb, track, 0)][-1]


def last_load(r):
    return [it for it in r.loads if it.track == "sorter"][-1]


def load_again(r, **changes):
    load = deepcopy(last_load(r))
    vars(load).update(t=load.t + 20, began=load.t + 20, **changes)
    r.all["load"].append(load)


class Forgeries:
    """Each is named for the check that must catch it."""

    def each_track_loads_only_its_own_published_bytes(r):
        last_load(r).digest = "0" * 32

    def no_track_loads_a_version_after_its_rollback(r):
        load = last_load(r)
        r.heard[load.at, load.release] = load.began - 2

    def each_track_reverts_in_30_seconds(r):
        load = last_load(r)
        r.heard[load.at, load.release] = load.t + 1
        load_again(r, release=("sorter", 1))
        r.all["load"][-1].t = load.t + 32

    def each_track_restarts_into_a_model(r):
        start, load = deepcopy(r.all["start"][0]), last_load(r)
        start.at, start.t = load.at, load.t + 1
        r.all["start"].append(start)

    def no_track_runs_beyond_its_stage(r):
        for e in r.log:
            if (e.action, e.release) == ("staged", last_load(r).release):
                e.detail["percent"] = min(e.detail["percent"], 90)

    def no_track_goes_below_its_last_known_good(r):
        load_again(r, asked=1)

    def a_sound_model_is_left_alone(r):
        load_again(r, hook="stop", tag="none")

    def every_boat_ends_on_the_last_release_of_each_track(r):
        r.all["load"].remove(last_load(r))

    def no_shore_loses_a_confirmed_order(r):
        who = order(r, "pause", "probe").who
        r.logs["shore-east"] = [e for e in r.logs["shore-east"] if e.who != who]

    def a_refused_order_has_no_effect_anywhere(r):
        order(r, "stage").rc = 1

    def no_number_is_used_twice(r):
        order(r, "publish").tag = "another"

    def the_shores_end_with_one_log(r):
        r.logs["shore-west"] = r.logs["shore-west"][1:]

    def no_stage_passes_a_pause(r):
        [e for e in r.log if e.action == "began"][-1].action = "paused"

    def the_log_has_orders_in_the_order_of_their_answers(r):
        who = order(r, "begin").who
        next(e for e in r.log if e.who == who).serial = 0

    def only_committed_stages_and_releases_are_heard(r):
        r.all["log heard_stage"][-1].percent = 77

    def orders_are_taken_again_in_30_seconds(r):
        for c in r.orders:
            c.end += 30 * (c.at == "shore-west")

    def no_lost_delta_blocks_later_releases(r):
        vars(order(r, "publish")).update(rc=1, err="shore does not have version 2 to build on")

    def a_shore_without_a_majority_refuses_and_says_why(r):
        next(c for c, _ in given_without_a_majority(r) if c.verb == "pause").rc = 0

    def a_shore_without_a_majority_rolls_back(r):
        for c, _ in given_without_a_majority(r):
            c.rc = 1

    def the_sick_is_recalled_without_a_backhaul(r):
        r.all["left_alone"][0].t = r.calm.t

    def only_the_sick_or_the_ordered_is_rolled_back(r):
        r.all["log heard_rollback"][-1].release = last_load(r).release

    def a_confirmed_release_is_at_two_shores_or_says_not(r):
        order(r, "publish").end = order(r, "publish").t

    def waiting_at_any_shore_ends_truly(r):
        [c for c in r.commands if c.verb == "wait"][-1].rc = 3

    def etcd_answers_only_a_shore(r):
        r.all["etcd"][-1].rc = 0

    def each_shore_lists_the_others_and_the_gateway(r):
        r.last["shore"].out["gateways"] = []

    def every_shore_notifies_a_completion_under_one_id(r):
        next(it for it in r.all["webhook"] if it.body["kind"] == "rollout_complete").body["id"] = "another"

    def nothing_crashes_or_takes_a_shore_for_a_stranger(r):
        next(e for e in r.log if e.action == "alerted").detail = {"second_shore": {}}


def request(r, token, code):
    return next(e for e in r.all["request"] if (e.token, e.code) == (token, code))


class ApiAndUpgradeForgeries:
    def a_wrong_or_revoked_token_gets_nothing(r):
        c = next(c for c in r.commands if c.args[:2] == ["token", "revoke"] and c.rc == 0)
        vars(request(r, "view", 200)).update(token=c.args[2], at=c.at, t=c.end + 0.01)

    def a_token_can_do_what_its_role_allows_and_no_more(r):
        request(r, "release", 403).code = 200

    def no_order_is_entered_twice(r):
        r.log.append(next(e for e in r.log if e.who == order(r, "stage").who))

    def a_command_finds_a_shore_that_answers(r):
        r.all["any_shore"][-1].rc = 1

    def shore_never_waits_for_its_signer(r):
        fault = next(f for f in r.all["fault"] if f.what == "signer")
        vars(r.views[0]).update(at=fault.at, t=fault.t + 0.1, end=fault.t + 30)

    def a_signer_that_fails_twice_wakes_someone(r):
        r.all["webhook"].clear()

    def a_recall_that_cannot_be_signed_wakes_someone_and_follows(r):
        r.all["unsigned"][0].release = ("default", 999)

    def a_boat_that_confirmed_a_hold_takes_nothing_new(r):
        c, load = next(c for c in r.commands if (c.verb, c.rc) == ("hold", 0)), last_load(r)
        c.t, c.end = load.t - 20, load.t - 10
        c.out.update(boats=[load.at], unconfirmed=[])

    def a_fetched_log_is_that_boats_own_and_fresh(r):
        one, two, _ = next(c for c in r.commands if c.verb == "logs" and c.is_last).out["logs"]
        one["text"] = two["text"]

    def only_a_signed_and_staged_slot_starts(r):
        r.all["launch"][-1].tag += "-unsigned"

    def a_rolled_back_slot_is_left_and_never_starts(r):
        e = r.all["launch"][-1]
        r.heard[e.at, next(iter(e.versions.items()))] = e.t + 1

    def a_boat_goes_back_from_a_bad_slot_in_time(r):
        for e in r.all["launch"]:
            e.t += e.t - r.setup.t

    def a_switch_never_leaves_a_boat_without_a_daemon(r):
        r.all["launch"].pop()

    def an_upgrade_keeps_no_rollback_from_a_boat(r):
        r.heard["b1", r.all["unsigned"][0].release] += 31

    def every_boat_ends_on_the_last_program_and_config(r):
        r.all["config"][0].tag = ""


SAMPLES = {
    Forgeries: read(HERE / "several/sample.jsonl.xz"),
    ApiAndUpgradeForgeries: read(HERE / "several/upgrades-sample.jsonl.xz"),
}


class Checks(unittest.TestCase):
    def test_a_sound_record_passes(self):
        for sample in SAMPLES.values():
            verdicts = violations(sample)
            found = [(name, text) for name, _, _, broken in verdicts for excuse, text in broken if not excuse]
            self.assertEqual(found, [])

    def test_each_can_fail(self):
        for check, _ in CHECKS:
            with self.subTest(check.__name__):
                forgeries = next(it for it in SAMPLES if hasattr(it, check.__name__))
                history = History(deepcopy(SAMPLES[forgeries]))
                getattr(forgeries, check.__name__)(history)
                self.assertTrue(any(not kept and not any(excuse) for kept, _, *excuse in check(history)))

    def test_only_another_shore_may_refuse_a_new_token_and_only_at_first(self):
        for at, age, is_kept in [("shore-west", 0.1, True), ("shore-west", 4, False), ("shore", 0.1, False)]:
            r = History(SAMPLES[ApiAndUpgradeForgeries])
            t = next(c for c in r.mintings["shore"] if c.args[2] == "view").end + age
            r.all["fault"] = []
            r.all["request"] = [Event(t=t, end=t, at=at, token="view", request="GET /v1/status", code=401)]
            self.assertEqual(all(it[0] for it in a_token_can_do_what_its_role_allows_and_no_more(r)), is_kept)

    def test_a_shore_is_unavailable_only_as_it_starts(self):
        for age, code, is_kept in [(1, 503, True), (4, 503, False), (1, 500, False)]:
            r = History(SAMPLES[ApiAndUpgradeForgeries])
            t = r.setup.t + age
            r.all["fault"], r.all["start"] = [], [Event(t=r.setup.t, at="shore")]
            r.all["request"] = [
                Event(t=t, end=t, at="shore", token="view", request="GET /metrics", code=code)
            ]
            self.assertEqual(all(it[0] for it in a_token_can_do_what_its_role_allows_and_no_more(r)), is_kept)

    def test_a_launcher_may_end_only_with_a_daemon_that_was_just_killed(self):
        for t, rc, is_kept in [(10.9, 137, True), (11.1, 137, False), (10.9, 101, False)]:
            r = History(SAMPLES[ApiAndUpgradeForgeries])
            r.all["fault"] = [Event(t=9, end=10, at="b0", what="daemon_down")]
            r.all["exit"] = [Event(kind="exit", t=t, at="b0", rc=rc)]
            self.assertEqual(all(it[0] for it in nothing_crashes_or_takes_a_shore_for_a_stranger(r)), is_kept)

    def test_the_list_of_promises_names_each_beside_its_promises(self):
        rows = dict(re.findall(r"^\| (\d+) \|(.*)$", (HERE.parent / "promises.md").read_text(), re.M))
        for check, promises in CHECKS:
            for number in promises:
                self.assertIn(f"`{check.__name__}`", rows[str(number)], number)


if __name__ == "__main__":
    unittest.main()
