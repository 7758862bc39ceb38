"""An amendment, such as a rotation of keys, undoes an order that was confirmed or bars a later one."""

import shutil
import time

from harness.commands import must, office, publish, rotate, stage_for_all
from harness.daemons import start, stop
from harness.detectors import COMPLETE, loaded
from harness.fleets import watched_fleet
from harness.models import tuned
from harness.outcome import demand, until
from harness.setting import CONTROL, FLEET, TOP
from harness.status import status


def test_a_rotation_lets_an_older_order_end_a_confirmed_hold():
    """A confirmed hold of one track must outlast a rotation of the rollout key, and a new track after it.

    The control rotates nothing."""

    def is_hold_confirmed():
        return next(boat["hold"]["confirmed"] for boat in status()["fleet"]["boats"] if boat["name"] == "auk")

    sonar = "[tracks.sonar]\nactivate = 'true'\nstop = 'true'\nhealth = 'echo 0.9'\nhealth_every = '2s'\n"
    watched_fleet("auk", "tern", aboard_first=COMPLETE + sonar)
    assert until(lambda: loaded("auk") and loaded("tern"), 60), "some boat loaded nothing"
    must("hold", "0s", "--all", "--wait", "--timeout", "80s")
    must("hold", "6h", "auk", "--track", "default", "--wait", "--timeout", "80s")
    publish(tuned("v2"))
    stage_for_all(2)
    assert until(lambda: loaded("tern") == 2, 90), "tern did not take version 2"
    if not CONTROL:
        shutil.copy(rotate("rollout")["rollout"], TOP / "shore/identity")
        stop("shore")
        start("shore")
        time.sleep(30)
        must("import", FLEET / "amendments")
    time.sleep(20)
    assert loaded("auk") == 1 and is_hold_confirmed(), "the hold did not work at all"
    office("new-track", "sonar", "--model", tuned("sonar"))
    must("import", FLEET / "sonar.track")
    until(lambda: loaded("auk") == 2, 85)
    demand(loaded("auk") == 1, f"auk runs version {loaded('auk')}")
