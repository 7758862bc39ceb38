"""A fleet goes wrong while some of its stations are still on 0.2.0."""

import time

from harness.commands import must, publish, run
from harness.daemons import kill, start
from harness.models import model
from harness.outcome import demand, needs_released, slow, until
from harness.setting import CONTROL, not_upgraded
from harness.shores import EAST, FIRST, WEST, leader, scored_shores
from harness.status import status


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
