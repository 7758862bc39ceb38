"""Shore notifies from what it sees at the moment, and not from what has happened."""

import time

from harness.commands import must, office, publish, rotate, stage_for_all
from harness.daemons import kill, spawn, start, stop
from harness.detectors import COMPLETE, loaded, loads
from harness.fleets import fleet, watched_fleet
from harness.models import model
from harness.outcome import demand, slow, until
from harness.setting import CONTROL, FLEET, PROGRAM, TOP
from harness.status import NOTIFY, log, notified, running, status


@slow
def test_a_restart_of_shore_puts_off_the_unreverted_notification():
    """A boat that has not reverted after 15 minutes must be notified, though shore restarts at minute 10.

    In the control shore does not restart."""
    fleet("auk", "brant", ashore=NOTIFY)
    assert until(lambda: status()["fleet"]["recovered"], 60), "shore has met no boat"
    publish(model("v2"))
    stage_for_all(2)
    assert until(lambda: running("auk") == 2, 200), "auk did not take version 2"
    kill("auk")
    must("rollback", 2)
    time.sleep(600)
    if not CONTROL:
        stop("shore")
        time.sleep(5)
        start("shore")
    is_sent = until(lambda: "unreverted" in notified(), 480)
    assert status()["overview"]["unreverted"], "auk is not listed"
    demand(is_sent, f"within 18 minutes shore sent {notified()}")
