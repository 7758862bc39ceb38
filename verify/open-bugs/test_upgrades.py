"""A fleet goes wrong while some of its stations are still on 0.2.0."""

import time

from harness.commands import must, publish, run, stage_for_all
from harness.daemons import kill, start
from harness.fleets import fleet
from harness.models import model
from harness.outcome import demand, needs_released, slow, until
from harness.setting import CONTROL, not_upgraded
from harness.shores import EAST, FIRST, WEST, leader, scored_shores
from harness.status import reported, status

NAMED_METRICS_ONLY = """[detector]
activate = 'true'
stop = 'true'
health = 'echo recall=0.9'
health_every = '1s'
"""


@slow
@needs_released
def test_a_repeated_rollout_at_an_old_follower_ends_a_pause():
    """Under an upgraded leader, a pause must outlast a `rollout` that is repeated at a shore on 0.2.0.

    The control repeats it at an upgraded shore."""
    rollout = ["rollout", 2, "--stages", "50,100", "--soak", "30m"]

    def is_paused(at=FIRST):
        return bool((status(at)["fleet"]["rollout"] or {}).get("paused"))

    not_upgraded.add(EAST)
    scored_shores("auk", "tern")
    if leader() == EAST:
        kill(EAST)
        assert until(lambda: leader() in (FIRST, WEST), 60), "no upgraded shore took the lead"
        start(EAST)
        time.sleep(5)
    publish(model("v2"), "--yes")
    must(*rollout)
    must("rollout", 2, "pause")
    assert until(lambda: all(map(is_paused, (FIRST, WEST, EAST))), 30), "some shore lacks the pause"
    assert leader() in (FIRST, WEST), "no upgraded shore leads"
    done = run(*rollout, at=WEST if CONTROL else EAST)
    has_resumed = until(lambda: not is_paused(), 15)
    demand(not has_resumed, f"the repeat exits with {done.code}, and the pause has ended: {has_resumed}")


@slow
@needs_released
def test_an_old_boat_with_only_named_metrics_shows_a_false_fault():
    """A boat on 0.2.0 whose `health` prints only named metrics must show no fault in a stage that names one.

    In the control shore is on 0.2.0 too."""
    not_upgraded.update([".", "auk", "shore"] if CONTROL else [".", "auk"])
    fleet("auk", aboard=NAMED_METRICS_ONLY)
    # The boat measures version 1 first.
    time.sleep(40)
    publish(model("v2"), "--yes")
    stage_for_all(2, "--soak", "20s", "--metric", "recall:higher:0.05")
    assert until(lambda: reported()["auk"] == 2, 120), "auk did not report version 2"
    time.sleep(50)
    (row,) = (line for line in must("status", "--boats").stdout.splitlines() if line.startswith("auk"))
    demand("no score" not in row, row)
