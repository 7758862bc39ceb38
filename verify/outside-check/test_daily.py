#!/usr/bin/env python3
"""Shows that each check of daily work passes a sound story and fails one that differs in one thing. The
records are made up: shore and three boats in a line, with two radios."""

import re
import unittest
from datetime import UTC, datetime
from pathlib import Path

import starvation
from daily import CHECKS, air_checks, history_checks, image_checks, people_checks, switch_checks
from daily.logbook import DAY_S, Logbook

BOATS = ["b0", "b1", "b2"]
LINE = {"shore": ["b0"], "b0": ["shore", "b1"], "b1": ["b0", "b2"], "b2": ["b1"]}
# The airtime of a symbol at 2 Mbps.
SYMBOL_S = 0.006
WARNING = "Warning: this is in force, but no boat has confirmed hearing of it yet."


class Story:
    def __init__(self):
        self.events = []
        self.add("setup", 0, boats=BOATS, work={"has_moments": True, "mbps": 2})
        self.add("coast", 0, shores=["shore"], runs={"default": BOATS})
        self.add("harbour", 0, radios=[{"in_range": LINE}] * 2, busy=1, hosts=["b0"])
        self.add("calm", 900)
        self.status(1000, "shore", is_last=True, volumes=[])
        for boat in BOATS:
            self.load(1, boat, 1)

    def add(self, kind, t, **fields):
        self.events.append({"kind": kind, "t": t, **fields})
        return self

    def log(self, t, at, event, **fields):
        return self.add("log", t, at=at, line={"event": event, **fields})

    def command(self, t, words, out=None, **fields):
        usual = {"at": "shore", "end": t + 1, "rc": 0, "err": "", "who": "op", "token": None}
        return self.add("command", t, args=words.split(), out=out, **usual | fields)

    def status(self, t, at, out=None, **fields):
        shown = {"releases": {}, "audit": [], "held_for_s": 0, **(out or {})}
        return self.command(t, "status", shown, at=at, end=t, **fields)

    def load(self, t, boat, version):
        tag = f"v{version}" if version else "none"
        return self.add("load", t, at=boat, began=t, hook="activate", asked=version, tag=tag)

    def call(self, t, hook, phase="began", version=2):
        return self.add("call", t, at="b0", hook=hook, phase=phase, version=version)

    def fault(self, t, end, what, at=None, **fields):
        return self.add("fault", t, end=end, what=what, at=at, **fields)

    def audit(self, t, action, days_wrong=0):
        entry = {"serial": t, "unix_s": t + days_wrong * DAY_S, "track": "default", "version": 2, "who": None}
        return self.log(t, "shore", "audit", entry=entry | {"action": action})

    def publish(self, t, **fields):
        return self.command(
            t, "publish m --version 2 --label v2", {"digest": "d2", "delta_bytes": 1000}, **fields
        )

    def symbols(self, at, radio, since, seconds, share):
        times = [since + it * SYMBOL_S / share for it in range(int(seconds * share / SYMBOL_S))]
        return self.add("symbols", 999, at=at, radio=radio, times=times)


class Case(unittest.TestCase):
    def keeps(self, check, story):
        cases = list(check(Logbook(story.events)))
        self.assertTrue(cases, "the check found no case")
        self.assertEqual([text for kept, text in cases if not kept], [])

    def breaks(self, check, story):
        self.assertTrue(any(not kept for kept, _ in check(Logbook(story.events))))

    def ignores(self, check, story):
        self.assertEqual(list(check(Logbook(story.events))), [])


class Holds(Case):
    def held(self, unconfirmed=()):
        return Story().command(100, "hold 50s b0", {"boats": ["b0"], "unconfirmed": unconfirmed})

    def test_no_clock_or_reboot_shortens_a_hold(self):
        check = switch_checks.no_clock_or_reboot_shortens_a_hold
        self.keeps(check, self.held().status(120, "b0", {"held_for_s": 30}).load(151, "b0", 2))
        self.breaks(check, self.held().status(120, "b0", {"held_for_s": 20}))
        self.breaks(check, self.held().load(140, "b0", 2))
        self.breaks(check, self.held().load(120, "b0", 0).load(140, "b0", 2))
        self.keeps(check, self.held().load(120, "b0", 0).load(140, "b0", 1))
        self.breaks(check, Story().command(100, "hold 50s", {}, at="b1").load(101.5, "b1", 2))
        self.ignores(check, self.held(unconfirmed=["b0"]).load(140, "b0", 2))

    def test_no_clock_stretches_a_hold(self):
        check = switch_checks.no_clock_stretches_a_hold
        self.keeps(check, Story().status(120, "b0", {"held_for_s": 50}).status(990, "b0", is_final=True))
        self.breaks(check, Story().status(120, "b0", {"held_for_s": DAY_S}))
        self.breaks(check, Story().status(990, "b0", {"held_for_s": 3}, is_final=True))


class SafeMoments(Case):
    def test_a_boat_switches_only_just_after_a_yes(self):
        check = switch_checks.a_boat_switches_only_just_after_a_yes

        def switch():
            return Story().load(100, "b0", 2)

        self.keeps(check, switch().call(96, "may_switch", "ok"))
        self.breaks(check, switch().call(90, "may_switch", "ok"))
        self.breaks(check, switch().call(99, "may_switch", "began"))
        self.breaks(check, switch().call(99, "may_switch", "ok", version=3))
        self.breaks(check, switch().call(80, "may_switch", "ok").fault(81, 99, "paused", "b0"))
        self.keeps(check, switch().load(50, "b0", 0))
        self.keeps(check, switch().command(90, "waive 2 b0"))
        for words, rc in [("waive 2 b1", 0), ("waive 3 b0", 0), ("waive 2 b0", 1)]:
            self.breaks(check, switch().command(90, words, rc=rc))

    def test_a_wait_costs_no_second_check(self):
        check = switch_checks.a_wait_costs_no_second_check

        def waits():
            return Story().call(10, "check").call(12, "may_switch")

        self.keeps(check, waits().call(14, "may_switch"))
        self.breaks(check, waits().call(14, "check"))
        self.keeps(check, waits().add("start", 13, at="b0").call(14, "check"))


class TwoPeople(Case):
    def published(self, token=None):
        story = Story().command(5, "two-people on")
        for name, maker in [("second", None), ("boss", None), ("deputy", "boss"), ("ci", "boss")]:
            story.command(6, f"token create {name}", token=maker)
        return story.publish(10, token=token)

    def test_no_stage_goes_beyond_what_a_second_person_approved(self):
        check = people_checks.no_stage_goes_beyond_what_a_second_person_approved

        def staged(percent, plan="--stages 30,100", t=20, **fields):
            story = self.published().log(50, "b0", "heard_stage", version=2, percent=percent)
            return story.command(t, f"approve 2 --digest d2 {plan}", **{"token": "second"} | fields)

        self.keeps(check, staged(100))
        self.breaks(check, staged(30, token=None))
        self.breaks(check, staged(30, rc=1))
        self.breaks(check, staged(30, t=60))
        self.keeps(check, staged(20, "--percent 20"))
        self.breaks(check, staged(50, "--percent 20"))
        gated = "--stages 30,100 --gate"
        self.keeps(check, staged(40, gated))
        self.breaks(check, staged(100, gated))
        self.breaks(check, staged(100, gated).command(30, "rollout 2 promote"))
        self.keeps(check, staged(100, gated).command(30, "rollout 2 promote", token="second"))

    def test_nobody_approves_their_own_release_or_another_model(self):
        check = people_checks.nobody_approves_their_own_release_or_another_model
        for publisher, approver, digest in [
            (None, None, "d2"),
            ("ci", "deputy", "d2"),
            (None, "second", "d1"),
        ]:
            words = f"approve 2 --digest {digest} --percent 20"
            self.keeps(check, self.published(publisher).command(20, words, token=approver, rc=1))
            self.breaks(check, self.published(publisher).command(20, words, token=approver))
        self.ignores(check, self.published("ci").command(20, "approve 2 --digest d2", token="second"))

    def test_a_rollback_needs_no_approval(self):
        check = people_checks.a_rollback_needs_no_approval
        self.keeps(check, self.published().command(20, "rollback 2"))
        self.breaks(check, self.published().command(20, "rollback 2", rc=1))
        self.keeps(check, self.published().command(20, "rollback 2", rc=1).fault(18, 25, "down", "shore"))


class Images(Case):
    def put_back(self, err=""):
        story = Story().add("start", 1, at="shore").command(20, "token revoke leaver", err=err)
        return story.add("image", 50, taken=10).add("start", 50.1, at="shore")

    def test_no_image_brings_a_revoked_token_back(self):
        check = image_checks.no_image_brings_a_revoked_token_back
        self.keeps(check, self.put_back().command(51, "token list", token="leaver", rc=1))
        self.breaks(check, self.put_back().command(51, "token list", token="leaver"))
        self.ignores(check, self.put_back(WARNING).command(51, "token list", token="leaver"))

    def test_no_image_ends_a_pause(self):
        check, stage = image_checks.no_image_ends_a_pause, {"staged": {"by": "shore", "percent": 100}}

        def paused():
            return self.put_back().command(30, "rollout 2 pause")

        self.keeps(check, paused().audit(25, stage, days_wrong=1))
        self.breaks(check, paused().audit(60, stage))
        self.breaks(check, paused().audit(60, stage, days_wrong=-365))
        self.breaks(check, paused().command(55, "rollout 2 resume", rc=1).audit(60, stage))
        self.keeps(check, paused().command(55, "rollout 2 resume").audit(60, stage))

    def test_no_image_frees_a_number_that_boats_know(self):
        check = image_checks.no_image_frees_a_number_that_boats_know
        self.keeps(check, self.put_back().log(30, "b0", "heard_release", version=2).publish(51, rc=1))
        self.breaks(check, self.put_back().log(30, "b0", "heard_release", version=2).publish(51))
        self.ignores(check, self.put_back().log(30, "shore", "heard_release", version=2).publish(51))

    def test_shore_enters_a_restore_only_after_an_image(self):
        check = image_checks.shore_enters_a_restore_only_after_an_image
        self.keeps(check, self.put_back().audit(55, "restored"))
        self.breaks(check, self.put_back())
        self.breaks(check, self.put_back().audit(55, "restored").audit(5, "restored"))


def moments(earliest, latest):
    def text(t):
        return t and datetime.fromtimestamp(t, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")

    return {"earliest": text(earliest), "latest": text(latest)}


def span(state, version, began, ended, may_have=(), digest="d2"):
    times = {"began": moments(*began), "ended": moments(*ended)}
    return {"state": state, "version": version, "digest": digest, "may_have": may_have, **times}


class History(Case):
    """The boat b0 runs version 2 from 100 s to 200 s, and version 1 otherwise."""

    TWO = span("running", 2, (97, 104), (197, 204))
    ONES = [span("running", 1, (1, 5), (97, 104)), span("running", 1, (197, 204), (497, 504))]

    def answer(self, *spans, at=None, version=None, is_certain=False, known_until=500, **fields):
        story = (
            Story().publish(10).load(100, "b0", 2).log(100, "b0", "activated", version=2).load(200, "b0", 1)
        )
        known_until, at = moments(known_until, at).values()
        boat = {"boat": "b0", "spans": spans, "is_certain": is_certain, "known_until": known_until}
        return story.command(600, "history", {"boats": [boat], "at": at, "version": version}, **fields)

    def test_what_the_history_says_a_boat_ran_it_ran(self):
        check = history_checks.what_the_history_says_a_boat_ran_it_ran
        self.keeps(check, self.answer(self.TWO, *self.ONES))
        self.keeps(check, self.answer(span("running", 2, (None, 300), (None, 300))))
        self.breaks(check, self.answer(self.TWO | {"digest": "d3"}))
        self.breaks(check, self.answer(self.TWO | {"ended": moments(210, 217)}))
        self.breaks(check, self.answer(span("running", 2, (300, 310), (302, 312))))
        self.breaks(check, self.answer(span("stopped", None, (97, 104), (197, 204))))

    def test_only_a_wrong_clock_at_shore_ends_that(self):
        check, wrong = history_checks.what_the_history_says_a_boat_ran_it_ran, self.TWO | {"version": 3}
        self.breaks(check, self.answer(wrong).add("clock", 50, at="b0", days=1))
        self.ignores(check, self.answer(wrong).add("clock", 50, at="shore", days=1))

    def test_what_a_boat_had_at_a_time_is_among_the_answers(self):
        check = history_checks.what_a_boat_had_at_a_time_is_among_the_answers
        unknown = span("unknown", None, (None, None), (None, None))
        self.keeps(check, self.answer(self.TWO, at=150, is_certain=True))
        self.breaks(check, self.answer(self.TWO, at=203))
        self.keeps(check, self.answer(self.TWO, unknown, at=203))
        self.breaks(check, self.answer(self.TWO, unknown, at=203, is_certain=True))
        self.breaks(check, self.answer(span("unsure", None, (97, 104), (197, 204), may_have=[1, 3]), at=150))
        self.breaks(check, self.answer(at=150))

    def test_the_history_of_a_version_names_each_boat_that_ran_it(self):
        check = history_checks.the_history_of_a_version_names_each_boat_that_ran_it
        self.keeps(check, self.answer(self.TWO, version=2))
        self.breaks(check, self.answer(version=2))
        self.ignores(check, self.answer(version=2, known_until=90))

    def test_the_history_leaves_out_no_load(self):
        check, gap = (
            history_checks.the_history_leaves_out_no_load,
            span("unknown", None, (97, 104), (197, 204)),
        )
        self.keeps(check, self.answer(self.TWO, *self.ONES, is_last=True))
        self.breaks(check, self.answer(*self.ONES, is_last=True))
        self.breaks(check, self.answer(gap, *self.ONES, is_last=True))
        self.keeps(check, self.answer(gap, *self.ONES, is_last=True).fault(101, 199, "down", "b0"))
        self.keeps(check, self.answer(gap, *self.ONES, is_last=True, known_until=97))
        self.breaks(check, self.answer(*self.ONES[:1], is_last=True, known_until=97))
        self.breaks(check, self.answer(is_last=True, rc=1))


class OrdersAboutTheAir(Case):
    def paused(self, unconfirmed=()):
        return Story().command(100, "deliveries pause 40s", {"air_order": {"unconfirmed": unconfirmed}})

    def order(self, allowance, left_s=10):
        return {"air_order": {"allowance": allowance, "left_s": left_s, "number": 7}}

    def test_a_confirmed_pause_holds_through_restarts_and_wrong_clocks(self):
        check = air_checks.a_confirmed_pause_holds_through_restarts_and_wrong_clocks
        self.keeps(check, self.paused().status(130, "b0", self.order("paused")).status(141, "b0"))
        self.breaks(check, self.paused().status(130, "b0"))
        self.breaks(check, self.paused().status(130, "b0", self.order("paused", DAY_S)))
        self.ignores(check, self.paused().command(120, "deliveries resume").status(130, "b0"))
        self.breaks(check, self.paused().command(120, "deliveries resume", rc=1).status(130, "b0"))

    def test_no_symbol_goes_to_boats_that_have_paused(self):
        check = air_checks.no_symbol_goes_to_boats_that_have_paused
        self.keeps(check, self.paused().symbols("shore", 1, 140, 5, 1))
        self.breaks(check, self.paused().symbols("shore", 2, 130, 0.01, 1))
        self.keeps(check, self.paused(["b2"]).symbols("b1", 1, 130, 5, 1))
        self.breaks(check, self.paused(["b2"]).symbols("b0", 1, 130, 5, 1))

    def test_a_paused_boat_keeps_its_chunks(self):
        check = air_checks.a_paused_boat_keeps_its_chunks

        def holds(*sizes):
            story = self.paused()
            for t, size in enumerate(sizes, 110):
                release = {"version": 2, "held_bytes": size, "delta_bytes": 1000, "rolled_back": False}
                story.status(t, "b0", {"releases": {"default": [release]}})
            return story

        self.keeps(check, holds(500, 500))
        self.breaks(check, holds(500, 0))

    def test_an_ordered_cap_holds(self):
        check = air_checks.an_ordered_cap_holds

        def capped():
            return Story().log(100, "b0", "deliveries", allowance={"capped": 25}, seconds=40)

        self.keeps(check, capped().symbols("b0", 1, 105, 30, 0.25).symbols("b0", 2, 139, 30, 1))
        self.breaks(check, capped().symbols("b0", 2, 105, 30, 0.28))

    def test_an_order_about_the_air_ends(self):
        check = air_checks.an_order_about_the_air_ends

        def leased():
            return Story().status(100, "b0", self.order("all")).status(110, "b0", self.order("all"))

        self.keeps(check, leased().status(990, "b0", is_final=True))
        self.breaks(check, leased().add("start", 105, at="b0"))
        self.breaks(check, Story().status(990, "b0", self.order("paused"), is_final=True))


class Radios(Case):
    def shows(self, t, radio, share):
        sharing = {"sharing": [{"radio": radio, "yielding": {"share": share}}]}
        return Story().add("other_traffic", 100).status(t, "b2", sharing)

    def test_a_station_yields_on_the_radio_with_other_traffic_and_on_no_other(self):
        check = air_checks.a_station_yields_on_the_radio_with_other_traffic_and_on_no_other
        for t, radio, share in [(50, 1, 1), (200, 1, 0.58), (200, 1, 0.2), (200, 2, 1)]:
            self.keeps(check, self.shows(t, radio, share))
        for t, radio, share in [(50, 1, 0.58), (200, 1, 1), (200, 1, 0.1), (200, 2, 0.58)]:
            self.breaks(check, self.shows(t, radio, share))
        self.ignores(check, self.shows(120, 1, 1))
        self.ignores(check, self.shows(200, 1, 1).fault(150, 160, "down", "b1"))
        self.ignores(check, self.shows(200, 1, 1).log(190, "b2", "deliveries", allowance="all", seconds=20))
        self.breaks(check, self.shows(200, 1, 1).log(170, "b2", "deliveries", allowance="all", seconds=20))

    def test_a_station_that_yields_rests_between_its_symbols(self):
        check = air_checks.a_station_that_yields_rests_between_its_symbols
        self.keeps(check, Story().add("other_traffic", 100).symbols("b1", 1, 200, 20, 0.58))
        self.breaks(check, Story().add("other_traffic", 100).symbols("b1", 1, 200, 0.7, 1))
        self.ignores(check, Story().add("other_traffic", 100).symbols("b1", 2, 200, 20, 1))

    def test_a_rollback_takes_any_radio_and_waits_for_no_order(self):
        check = air_checks.a_rollback_takes_any_radio_and_waits_for_no_order

        def heard(last):
            story = Story().fault(90, 200, "dead_radio", radio=1, names=["shore"])
            story.fault(90, 200, "dead_radio", radio=2, names=["b2"])
            for station, t in [("shore", 100), ("b0", 101), ("b1", 102), ("b2", last)]:
                story.log(t, station, "heard_rollback", version=2)
            return story

        self.keeps(check, heard(103))
        self.breaks(check, heard(131))
        self.keeps(check, heard(131).fault(90, 129, "dead_radio", radio=1, names=["b2"]))
        self.keeps(check, heard(131).fault(90, 129, "cut", island=["b2"]))

    def test_a_link_carries_two_copies_at_most_over_all_its_radios(self):
        check = air_checks.a_link_carries_two_copies_at_most_over_all_its_radios
        self.keeps(
            check, Story().publish(10).add("links", 999, sent=[["b0", "b1", 2100], ["b1", "b2", 1800]])
        )
        self.breaks(
            check, Story().publish(10).add("links", 999, sent=[["b0", "b1", 2100], ["b1", "b2", 2000]])
        )


class Starvation(unittest.TestCase):
    def describe(self, *notes):
        story = Story()
        for t, fields in notes:
            story.add("machine", t, **{"load": 1, "late": 0, "delay": 0, "waits": {"b0": 0}} | fields)
        return starvation.describe(story.events)

    def test_a_late_relay_a_late_check_and_a_waiting_daemon_are_each_told_with_their_time(self):
        self.assertIn("not starved", self.describe((10, {"delay": 0.9, "late": 0.9, "waits": {"b0": 0.4}})))
        self.assertIn("nothing: 6 to 10 s.", self.describe((10, {"delay": 3})))
        self.assertIn("nothing: 7 to 10 s.", self.describe((10, {"late": 2})))
        waits = {"waits": {"b0": 0.8}}
        self.assertIn("nothing: 9 to 12 s, 29 to 30 s.", self.describe((10, waits), (12, waits), (30, waits)))


class Lists(unittest.TestCase):
    def test_each_check_has_a_test_of_its_name(self):
        tests = {name for case in Case.__subclasses__() for name in dir(case)}
        self.assertEqual([it.__name__ for it, _ in CHECKS if f"test_{it.__name__}" not in tests], [])

    def test_the_list_of_promises_names_each_beside_its_promises(self):
        text = (Path(__file__).resolve().parents[1] / "promises.md").read_text()
        rows = dict(re.findall(r"^\| (\d+) \|(.*)$", text, re.M))
        for check, promises in CHECKS:
            for number in promises:
                self.assertIn(f"`{check.__name__}`", rows[str(number)], number)


if __name__ == "__main__":
    unittest.main()
