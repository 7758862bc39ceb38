#!/usr/bin/env python3
"""Shows that each check passes a sound record and fails a falsified one, and that the excuses reach no
further than they should. The sample is a control run, with most of its polls left out."""

import re
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

import wire
from promises import CHECKS, audit, excuses, reverts, violations
from record import Record
from relay import Relay, receive
from run import read
from station import Station
from test_forgeries import Forgery, breaches, is_caught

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

    def breaches(self, places, alone, hook="activate", cut_for=60):
        forgery = Forgery(SAMPLE)
        load, end = forgery.loads(forgery.sick)[-1], forgery.end
        forgery.add("fault", end + 1, what="cut", at=None, island=[load["at"]] * alone, end=end + cut_for)
        for kind in places:
            forgery.add(kind, end + 2, at=load["at"], taken=0, how="old")
        if hook != "boot":
            forgery.add("start", end + 3, at=load["at"])
        forgery.call(load["at"], end + 25, hook, forgery.sick)
        return breaches(reverts.a_rolled_back_version_never_runs_again, forgery.events)

    def test_it_is_excused_if_it_lost_both_places_and_is_alone(self):
        self.assertEqual(self.breaches(["disk", "second_disk"], alone=True), 0, excuses.BOAT_FORGOT)

    def test_places_that_took_no_write_excuse_it_only_after_a_power_cut(self) -> None:
        for stop, times in [("down", 1), ("off", 0)]:
            forgery = Forgery(SAMPLE)
            boat, end = forgery.loads(forgery.sick)[-1]["at"], forgery.end
            for what in ["read_only", "second_read_only"]:
                forgery.add("fault", 0, what=what, at=boat, end=end + 60)
            forgery.add("fault", end + 1, what="cut", at=None, island=[boat], end=end + 60)
            forgery.add("fault", end + 2, what=stop, at=boat, end=end + 3)
            forgery.add("start", end + 3, at=boat)
            forgery.call(boat, end + 25, "activate", forgery.sick)
            self.assertEqual(breaches(reverts.a_rolled_back_version_never_runs_again, forgery.events), times)

    def test_not_with_a_neighbour_in_range(self):
        self.assertEqual(self.breaches(["disk", "second_disk"], alone=False), 1)

    def test_nor_with_one_that_came_into_range_during_the_wait(self):
        self.assertEqual(self.breaches(["disk", "second_disk"], alone=True, cut_for=10), 1)

    def test_a_load_at_boot_is_alone_only_if_the_air_says_so(self):
        self.assertEqual(self.breaches(["disk", "second_disk"], alone=False, hook="boot"), 1)
        self.assertEqual(self.breaches(["disk", "second_disk"], alone=True, hook="boot"), 0)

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


class Audit(unittest.TestCase):
    def test_an_entry_must_be_kept_unless_it_came_after_the_last_reading(self):
        for after, lost in [(-0.5, 1), (0.5, 0)]:
            forgery = Forgery(SAMPLE)
            entry = {**forgery.entries(forgery.good, "began")[0], "serial": 999}
            forgery.log(forgery.shore["t"] + after, "audit", at="shore", entry=entry)
            self.assertEqual(breaches(audit.the_audit_log_keeps_all_that_shore_logged, forgery.events), lost)


class Commands(unittest.TestCase):
    def test_one_that_outlives_its_daemon_is_seen(self):
        with tempfile.TemporaryDirectory() as folder:
            boat = Station.__new__(Station)
            boat.folder = folder
            boat.write("detector", "")
            with subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=folder) as command:
                boat.write("calls", f"0 {command.pid} activate 2 began")
                self.assertTrue(boat.has_a_command_running())
            self.assertFalse(boat.has_a_command_running())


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

    def test_so_are_those_of_the_records(self):
        text = (HERE.parent / "vectors/statements.txt").read_text()
        kinds = {name: int(body[:2], 16) for name, body in re.findall(r"^(.+) = (\w+)$", text, re.M)}
        self.assertEqual((kinds["manifest"], kinds["rollback"]), (wire.MANIFEST, wire.ROLLBACK))
        self.assertIn(kinds["stage"], wire.STAGES)

    def test_a_thief_signs_its_talk_as_a_boat_does(self):
        keys, key = wire.Keys.__new__(wire.Keys), wire.Ed25519PrivateKey.from_private_bytes(bytes([7] * 32))
        keys.fleet = bytes([8] * 32)
        self.assertEqual(
            keys.proof([bytes.fromhex("0402020527")], key, b"licence", 300).hex(), self.VECTORS["proof"]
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
