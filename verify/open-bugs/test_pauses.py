"""A rotation goes by the pauses in shore's log, and not by those that the boats hold."""

import shutil
import time

from harness.commands import must, office, publish, rotate
from harness.daemons import start, stop
from harness.fleets import configure, fleet, lose_shore
from harness.models import model
from harness.outcome import demand, slow, until
from harness.setting import CONTROL, FLEET, TOP
from harness.status import running, status

NIGHTLY = """[detector]
activate = 'true'
stop = 'true'
health = 'echo 0.9'
health_every = '1s'
may_switch = 'test -e night'
"""


def is_stopped() -> bool:
    return "is paused" in must("status", at="auk").text


def paused() -> None:
    """Version 2 is staged for a boat that waits for the night, and the boat has heard that it is paused."""
    fleet("auk", aboard=NIGHTLY)
    assert until(lambda: running("auk") == 1, 60), "auk did not load its first model"
    publish(model("v2"), "--yes")
    must("rollout", 2, "--stages", 100, "--hold-back", 0, "--soak", "3s")
    assert until(lambda: status()["fleet"]["trial"], 60), "shore did not sign the stage"
    must("rollout", 2, "pause")
    assert until(is_stopped, 60, 1), "auk did not hear the pause"


@slow
def test_the_runbook_for_a_stolen_shore_ends_a_pause() -> None:
    """A boat must stay paused when a stolen shore is replaced. In the control shore is only destroyed."""
    paused()
    lose_shore()
    if not CONTROL:
        office("revoke", "shore")
        rotate("rollout", at="auk")
        must("import", FLEET / "amendments", at="auk")
    office("new-shore", "--out", "shore")
    configure("shore", ["auk"])
    start("shore")
    (TOP / "auk/night").touch()
    until(lambda: running("auk") == 2, 100, 1)
    demand(running("auk") == 1, f"auk runs version {running('auk')}, which nobody has resumed")


@slow
def test_a_rotation_at_a_restored_shore_revives_a_pause() -> None:
    """A pause that was resumed after the backup must stay ended. The control replaces no key."""
    paused()
    must("backup", TOP / "backup")
    must("rollout", 2, "resume")
    assert until(lambda: not is_stopped(), 60, 1), "auk did not hear the resume"
    lose_shore()
    must("restore", TOP / "backup", "--out", "shore", at=".")
    start("shore")
    assert until(lambda: not status()["fleet"]["may_be_old"], 120), "shore did not catch up"
    if not CONTROL:
        shutil.copy(rotate("rollout")["rollout"], TOP / "shore/identity")
        stop("shore")
        start("shore")
        must("import", FLEET / "amendments")
    time.sleep(20)
    demand(not is_stopped(), f"auk is paused again: {is_stopped()}")
