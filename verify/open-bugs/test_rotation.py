"""An amendment, such as a rotation of keys, undoes an order that was confirmed or bars a later one."""

import shutil
import time

from harness.commands import must, office, publish, rotate, stage_for_all
from harness.daemons import start, stop
from harness.detectors import COMPLETE, loaded
from harness.fleets import fleet, restore_shore, watched_fleet
from harness.models import current, model, tuned
from harness.network import out_of_range
from harness.outcome import demand, until
from harness.setting import CONTROL, FLEET, TOP
from harness.status import reported, status


def test_a_restored_shore_says_nothing_of_a_withdrawal():
    """A shore that is restored from before a stage must list a boat that still runs the withdrawn version.

    The control makes the backup after the stage."""

    def is_listed():
        return any("not reverted" in line and "brant" in line for line in must("status").text.splitlines())

    fleet("auk", "brant")
    publish(model("bad"), "--yes")
    must("backup", TOP / "before")
    stage_for_all(2)
    assert until(lambda: reported() == {"auk": 2, "brant": 2}, 90), "the boats did not take version 2"
    must("backup", TOP / "after")
    out_of_range("brant")
    rotate("release", "--withdraw", 2)
    must("import", FLEET / "amendments", "--withdraw")
    assert until(lambda: current("auk") == "v1" and is_listed(), 60), "brant was never listed"
    restore_shore(TOP / ("after" if CONTROL else "before"))
    start("shore")
    assert until(lambda: not status()["fleet"]["restored"] and reported()["auk"] == 1, 60), "no word of auk"
    listed = until(is_listed, 45, 1)
    assert current("brant") == "bad", "brant was not cut off"
    demand(listed, f"brant is listed: {listed}")
