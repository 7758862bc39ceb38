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
def test_a_repeated_rollout_at_an_old_leader_ends_a_pause():
    """A pause must outlast a `rollout` that is repeated at a shore on 0.2.0.

    In the control an upgraded shore leads."""
    rollout = ["rollout", 2, "--stages", "50,100", "--soak", "30m"]

    def is_paused(at=FIRST):
        return bool((status(at)["fleet"]["rollout"] or {}).get("paused"))

    not_upgraded.update([EAST] if CONTROL else [WEST, EAST])
    scored_shores("auk", "tern")
    leaders = (FIRST, WEST) if CONTROL else (WEST, EAST)
    if (other := leader()) not in leaders:
        kill(other)
        assert until(lambda: leader() in leaders, 60), "no other shore took the lead"
        start(other)
        time.sleep(5)
    publish(model("v2"), "--yes")
    must(*rollout)
    must("rollout", 2, "pause")
    assert until(lambda: all(map(is_paused, (FIRST, WEST, EAST))), 30), "some shore lacks the pause"
    assert leader() in leaders, "the wrong shore leads"
    done = run(*rollout, at=EAST)
    has_resumed = until(lambda: not is_paused(), 15) or not is_paused(EAST)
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
