"""Shows that the checks can fail: each is given a copy of a record that has been falsified for it."""

import copy
import json

from checks import CHECKS
from record import Record, number


class Forgery:
    """A copy of a record, with one method for each check, of the same name, which breaks that check's promise.
    They lean on the two rollouts that end every run: one of a sick release, and then one of a good release."""

    def __init__(self, events):
        self.events = json.loads(json.dumps(events))
        self.start, self.end = events[0]["t"], events[-1]["t"]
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

    def drop(self, unwanted):
        ids = set(map(id, unwanted))
        self.events = [e for e in self.events if id(e) not in ids]

    def only_published_bytes_are_loaded(self):
        self.loads(self.good)[-1].update(digest="0" * 32)

    def only_a_stage_and_a_check_let_a_version_in(self):
        self.again(self.loads(self.good)[-1], self.start + 5)

    def a_rolled_back_version_never_runs_again(self):
        self.again(self.loads(self.sick)[-1], self.end + 5)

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

    def the_detector_is_stopped_only_for_a_bad_model_and_commands_take_turns(self):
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
        self.add("exit", self.end, at="shore", rc=101, last="panicked")

    def a_daemon_ends_when_it_is_told_to(self):
        self.add("term", self.end, at=self.boat["at"], end=self.end + 16)

    def damage_is_repaired(self):
        self.release(self.boat, self.good).update(damaged=True)
        self.again(self.boat, self.end + 600)

    def the_fleet_catches_up(self):
        for answer in self.boat_answers[-40:]:
            self.release(answer, self.sick).update(rolled_back=False)


def breaches(check, events):
    """How many cases broke it with no excuse."""
    return sum(not kept and not any(excuse) for kept, _, *excuse in check(Record(events)))


def is_caught(check, events):
    forgery = Forgery(events)
    getattr(forgery, check.__name__)()
    return breaches(check, forgery.events) > breaches(check, events)


def doctor(events):
    missed = [check.__name__ for check, _ in CHECKS if not is_caught(check, events)]
    print(
        f"{len(CHECKS) - len(missed)} of {len(CHECKS)} checks failed on a falsified record, as they should."
    )
    for name in missed:
        print(f"MISSED {name}")
    return not missed
