"""For each check, a way to falsify a sound record so that the check must fail. test_promises.py tries
them."""

import copy
import json

from events import number
from record import Record


class Forgery:
    """A copy of a record, with one method for each check, of the same name, which breaks that check's
    promise. They lean on the two rollouts that end every run: one of a sick release, and then one of a
    good release."""

    def __init__(self, events):
        self.events = json.loads(json.dumps(events))
        self.start, self.end = events[0]["t"], events[-1]["t"]
        self.setup = self.of("setup")[0]
        self.recall, *_, self.completion = [e for e in self.of("command") if "calm" in e]
        self.sick, self.good = (int(c["args"][1]) for c in (self.recall, self.completion))
        self.shore_answers = [e for e in self.confirmed("status") if e["at"] == "shore"]
        self.boat_answers = [
            e for e in self.confirmed("status") if e["at"] != "shore" and e["out"]["running"]
        ]
        self.shore, self.boat = self.shore_answers[-1], self.boat_answers[-1]

    def of(self, kind):
        return [e for e in self.events if e["kind"] == kind]

    def confirmed(self, verb):
        return [e for e in self.of("command") if e["args"][0] == verb and e["rc"] == 0]

    def loads(self, version):
        return [e for e in self.of("load") if number(e["tag"]) == version]

    def release(self, answer, version):
        return next(x for x in answer["out"]["releases"] if x["version"] == version)

    def entries(self, version, action):
        entries = (e.get("entry") or e.get("line", {}).get("entry") for e in self.events)
        return [x for x in entries if x and x["version"] == version and action in x["action"]]

    def findings(self, version):
        return [x["action"]["judged"]["finding"] for x in self.entries(version, "judged")]

    def add(self, kind, t, **fields):
        self.events.append({"kind": kind, "t": t, **fields})

    def again(self, event, t, **changes):
        self.events.append({**copy.deepcopy(event), "t": t, "began": t, "end": t, **changes})
        return self.events[-1]

    def log(self, t, event, at=None, **fields):
        self.add("log", t, at=at or self.boat["at"], line={"event": event, **fields})

    def call(self, at, t, hook, version, phase="began"):
        self.add("call", t, at=at, pid="1", hook=hook, version=version, phase=phase, digest="")

    def look(self, t, **changes):
        looks = [e for e in self.of("look") if e["at"] == self.boat["at"]]
        self.again(looks[-1], t, **changes)

    def drop(self, unwanted):
        ids = set(map(id, unwanted))
        self.events = [e for e in self.events if id(e) not in ids]

    def only_published_bytes_reach_the_detector(self):
        self.loads(self.good)[-1].update(digest="0" * 32)

    def only_a_stage_and_a_check_let_a_version_in(self):
        self.again(self.loads(self.good)[-1], self.start + 5)

    def a_rolled_back_version_never_runs_again(self):
        self.call(self.loads(self.sick)[-1]["at"], self.end + 5, "check", self.sick)

    def a_rolled_back_model_is_off_in_30_seconds(self):
        last = self.loads(self.sick)[-1]
        self.drop(e for e in self.of("load") if e["at"] == last["at"] and e["t"] > last["t"])
        self.again(self.boat, self.end + 60)

    def a_stopped_boat_has_a_model_within_the_30_seconds(self):
        self.a_rolled_back_model_is_off_in_30_seconds()
        self.again(self.loads(self.sick)[-1], self.end, hook="stop", tag="none")

    def a_boat_never_goes_below_its_last_known_good(self):
        self.again(self.loads(self.good)[-1], self.end + 5, tag="v1")

    def every_boot_finds_a_model(self):
        self.confirmed("recover")[0].update(rc=1)

    def the_detector_is_stopped_only_as_a_last_resort(self):
        self.again(self.of("call")[-1], self.end, hook="stop", phase="began", version=self.good)

    def a_version_is_blamed_only_if_the_detector_refused_it(self):
        self.add(
            "log", self.end + 99, at=self.boat["at"], line={"event": "load_failed", "version": self.good}
        )
        self.release(self.again(self.boat, self.end + 100), self.good).update(failed=True)

    def a_delivered_delta_survives_a_power_cut(self):
        self.add("start", self.end + 1, at=self.boat["at"])
        self.release(self.again(self.boat, self.end + 2), self.good).update(held_bytes=0)

    def a_boat_that_starts_alone_does_not_move_forward(self):
        load = self.loads(self.good)[-1]
        self.add("fault", self.end + 1, what="cut", at=None, island=[load["at"]], end=self.end + 60)
        self.add("start", self.end + 2, at=load["at"])
        self.again(load, self.end + 30, tag="v999")

    def a_hold_holds(self):
        load = self.loads(self.good)[-1]
        self.again(self.shore, load["t"] - 3, at=load["at"], args=["hold", "25s"])

    def a_boat_says_only_what_its_detector_runs(self):
        self.boat["out"].update(running=self.sick)

    def no_station_shows_a_record_that_nobody_made(self):
        self.release(self.boat, self.good).update(rolled_back=True)

    def no_station_forgets_a_rollback(self):
        self.release(self.boat, self.sick).update(rolled_back=False)

    def shore_shows_only_what_boats_ran_and_never_an_older_report(self):
        self.shore["out"]["fleet"]["boats"][0]["report"].update(serial=0, state={"running": 999})

    def no_false_alert_is_raised(self):
        self.shore["out"]["fleet"].update(alerts=[{"twins": self.good}])

    def what_a_command_confirmed_stays(self):
        self.shore["out"]["releases"].remove(self.release(self.shore, self.good))

    def an_order_that_is_synced_nowhere_says_so_and_is_in_force(self):
        self.again(self.shore, self.end + 1, args=["rollback", str(self.sick)], rc=6)

    def a_restored_shore_holds_its_answers(self):
        self.add("fault", self.end + 1, what="cut", at=None, island=["shore"], end=self.end + 60)
        self.add("disk", self.end + 2, at="shore", taken=self.start, how="restored")
        self.again(self.shore, self.end + 3, args=["export", "records"])

    def every_confirmed_order_is_in_the_audit_log(self):
        self.shore["out"]["fleet"].update(audit=[])

    def the_audit_log_only_grows(self):
        self.again(self.shore, self.end + 5)["out"]["fleet"].update(audit=[])

    def the_audit_log_tells_who_did_it(self):
        for entry in self.entries(self.good, "began"):
            entry.update(who="somebody")

    def a_stage_in_the_audit_log_was_made(self):
        for answer in self.shore_answers:
            if answer["out"]["releases"][0]["version"] == self.good:
                self.release(answer, self.good).update(staged_percent=0)

    def no_running_station_is_said_to_be_down(self):
        self.boat.update(rc=1, err="the station is not running")

    def refusals_are_real(self):
        self.again(self.shore, self.end + 1, args=["rollback", "1"], forbidden="the rollback of version 1")

    def commands_answer_in_time_and_in_form(self):
        self.shore.update(end=self.end + 600)

    def waiting_ends_with_the_true_exit_code(self):
        self.recall.update(rc=0)

    def cohorts_are_exact_and_nested(self):
        lines = [e["line"] for e in self.of("log") if e["line"].get("event") == "cohort"]
        [line for line in lines if line["percent"] < 100][-1]["boats"].pop()

    def shore_recalls_the_sick_and_only_the_sick(self):
        for finding in self.findings(self.sick):
            finding.update(verdict="healthy")

    def only_an_ailing_boat_is_called_unhealthy(self):
        for finding in self.findings(self.good):
            finding["evidence"].update(unhealthy=[1, 2, 3])

    def healthy_means_that_the_boats_ran_a_soak(self):
        self.drop(self.loads(self.good))

    def shore_widens_only_when_healthy_and_not_paused(self):
        for finding in self.findings(self.good):
            finding.update(verdict="sick")

    def in_a_calm_the_sick_is_recalled_and_the_good_completes(self):
        self.recall.update(rc=4)

    def every_recall_and_completion_is_notified(self):
        self.drop(self.of("webhook"))
        self.again(self.boat, self.end + 200)

    def notifications_are_true(self):
        body = {"id": "x", "kind": "recalled", "text": f"Version {self.good}: gone", "unix_s": 0}
        self.add("webhook", self.end, body=body, taken=True)

    def no_daemon_crashes(self):
        self.add("exit", self.end, at="shore", rc=101)

    def a_daemon_ends_when_it_is_told_to(self):
        self.add("term", self.end, at=self.boat["at"], end=self.end + 16)

    def damage_is_repaired(self):
        self.release(self.boat, self.good).update(damaged=True)
        self.again(self.boat, self.end + 600)

    def the_fleet_catches_up(self):
        for answer in self.boat_answers[-40:]:
            self.release(answer, self.sick).update(rolled_back=False)

    def current_leaves_a_rolled_back_version_in_30_seconds(self):
        self.look(self.end + 60, digest=self.loads(self.sick)[-1]["digest"])

    def an_island_reverts_within_30_seconds_of_contact(self):
        self.a_rolled_back_model_is_off_in_30_seconds()

    def the_detectors_commands_take_turns(self):
        load = self.loads(self.good)[-1]
        self.call(load["at"], (load["began"] + load["t"]) / 2, "check", self.good)

    def only_signed_bytes_go_on_the_air(self):
        self.add("sent_wrong", self.end, at=self.boat["at"], thing="a wrong symbol")

    def nothing_forged_is_believed_or_relayed(self):
        self.log(self.end, "heard_rollback", version=self.good)

    def a_rolled_back_delta_stops_moving(self):
        stream = int(self.release(self.shore, self.sick)["id"][:8], 16) & ~3
        self.add("sent", self.end + 60, at="shore", stream=stream)

    def a_revoked_boat_can_read_only_gossip(self):
        self.add("revoked", self.end)
        self.log(self.end + 1, "heard_amendment", number=99)
        self.add("sent", self.end + 7, at=self.boat["at"], stream=None)

    def no_honest_boat_is_shunned_for_long(self):
        self.log(self.end, "banned", boat=1, seconds=600)

    def the_cap_on_the_air_holds(self):
        self.setup["work"].update(share=0.3)
        self.of("air")[0].update(busiest=0.31)

    def memory_stays_bounded(self):
        self.of("memory")[0].update(megabytes=63)

    def there_is_always_a_whole_model(self):
        self.look(self.end + 1, digest=None)

    def a_boat_keeps_few_models(self):
        self.look(self.end + 1, folders=10)

    def a_download_resumes(self):
        for late, held in [(1, 3), (2, 2)]:
            self.log(self.end + late, "progress", version=self.good, held=held)

    def a_restart_forgets_no_rollback(self):
        self.add("start", self.end + 1, at=self.boat["at"])
        self.call(self.boat["at"], self.end + 5, "activate", self.good, "given")

    def the_detector_has_the_last_word(self):
        self.log(self.end + 1, "activated", version=self.sick)

    def corruption_during_a_check_is_not_blamed_on_the_version(self):
        self.call(self.boat["at"], self.end + 1, "check", self.good, "spoilt")
        self.log(self.end + 2, "load_failed", version=self.good, hook="check")

    def a_refused_version_is_tried_again_only_if_the_detector_was_down(self):
        self.setup["work"].update(has_health=False)
        self.log(self.end + 1, "load_failed", version=99, hook="check")
        self.call(self.boat["at"], self.end + 30, "check", 99)

    def a_sound_command_is_carried_out(self):
        self.again(self.shore, self.end + 1, args=["hold", "1s"], rc=1, is_sound=True)

    def the_audit_log_keeps_all_that_shore_logged(self):
        self.every_confirmed_order_is_in_the_audit_log()

    def no_more_boats_run_a_version_than_its_share(self):
        for boat in self.setup["boats"]:
            self.again(self.loads(self.sick)[-1], self.end + 1, at=boat)

    def a_held_back_boat_stays_back(self):
        self.shore["out"]["fleet"]["trial"].update(held_back=[1])

    def a_boat_steps_back_only_if_the_operator_allowed_it(self):
        self.log(self.end, "stepped_back", version=self.sick, has_helped=False)

    def weather_recalls_nothing(self):
        self.add("fault", self.end, what="weather", at=None, boats=self.setup["boats"], end=self.end + 60)
        entry = {**self.entries(self.sick, "rolled_back")[0], "serial": 999, "version": self.good}
        self.log(self.end + 30, "audit", at="shore", entry=entry)

    def shore_never_contradicts_its_own_log(self):
        self.shore_recalls_the_sick_and_only_the_sick()

    def under_faults_the_sick_is_recalled_and_the_good_completes(self):
        self.again(self.shore, self.end + 1, args=["rollout", "99"], to_the_end=True)

    def status_gives_no_all_clear_while_a_boat_runs_a_rolled_back_version(self):
        self.again(self.loads(self.sick)[-1], self.end + 1)
        self.again(self.shore, self.end + 5)


def breaches(check, events):
    """How many cases broke it with no excuse."""
    return sum(not kept and not any(excuse) for kept, _, *excuse in check(Record(events)))


def is_caught(check, events):
    forgery = Forgery(events)
    getattr(forgery, check.__name__)()
    return breaches(check, forgery.events) > breaches(check, events)
