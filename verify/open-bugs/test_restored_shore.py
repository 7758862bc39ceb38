"""A replacement shore lacks what only the first one knew."""

import time

from harness.commands import must, office, publish, stage_for_all
from harness.daemons import start, stop
from harness.detectors import SCORED_BY_MODEL
from harness.fleets import configure, fleet, lose_shore
from harness.models import model
from harness.network import out_of_range
from harness.outcome import demand, until
from harness.setting import CONTROL, FLEET
from harness.status import status


def test_a_new_shore_drops_a_boat_that_lost_its_label():
    """A replacement shore must list as unreverted a boat that lost a track's label while out of range.

    The control only restarts the first shore."""
    track = ["--track", "sorter"]

    def runs():
        boats = status("shore", *track).get("fleet", {}).get("boats", [])
        return {it["name"]: it["report"]["state"]["running"] for it in boats if it["report"]}

    def unreverted():
        return " ".join(group["text"] for group in status("shore", *track)["overview"]["unreverted"])

    fleet("auk", "tern", aboard=SCORED_BY_MODEL + SCORED_BY_MODEL.replace("detector", "tracks.sorter"))
    office("label", "auk,tern", "--add", "gpu")
    office("new-track", "sorter", "--model", model("sorter-1"), "--only", "gpu")
    must("import", FLEET / "sorter.track")
    publish(model("sorter-2"), *track)
    stage_for_all(2, *track)
    assert until(lambda: runs() == {"auk": 2, "tern": 2}, 90), "the boats did not take version 2"
    out_of_range("tern")
    office("label", "tern", "--remove", "gpu")
    must("import", FLEET / "amendments")
    time.sleep(4)
    stop("shore")
    if not CONTROL:
        lose_shore()
        office("new-shore", "--out", "shore")
        configure("shore", ["auk", "tern"])
    start("shore")
    assert until(lambda: runs().get("auk") == 2, 60), "no word of auk"
    must("rollback", 2, *track)
    assert until(lambda: runs().get("auk") == 1 and "auk" not in unreverted(), 60), "auk did not revert"
    assert status("tern", *track)["running"] == 2, "tern was not cut off"
    demand("tern" in unreverted(), unreverted() or "no boat is listed")
