"""Shore decides on a release from too little evidence."""

import time

from harness.commands import must, publish
from harness.daemons import kill, start, stop
from harness.detectors import boats_on, loaded, set_score
from harness.fleets import ring_fleet, ring_model
from harness.outcome import demand, until
from harness.rollouts import goes_to_every_boat
from harness.setting import CONTROL
from harness.status import is_rolled_back


def test_a_gate_lets_crashes_of_pinned_boats_recall():
    """A good release must stay live when only its pinned canaries lose power, four times together.

    In the control the rollout has no gate."""
    boats = ring_fleet(12)
    canaries = boats[::4]
    publish(ring_model(2), "--version", 2)
    gate = [] if CONTROL else ["--gate"]
    must("rollout", 2, "--stages", "25,100", "--soak", "150s", "--pin", ",".join(canaries), *gate)
    assert until(lambda: boats_on(2, boats) == canaries, 90), "the canaries did not switch"
    for _ in range(4):
        time.sleep(20)
        kill(*canaries)
        start(*canaries)
    is_recalled = until(lambda: is_rolled_back(2), 80)
    demand(not is_recalled, f"version 2 is {'recalled' if is_recalled else 'live'}")


def test_a_stage_passes_without_its_held_pinned_canary():
    """A stage must wait for a pinned canary that is on hold.

    The control switches that boat off instead."""
    boats = ring_fleet(12, every="2s")
    pinned = boats[0]
    set_score([pinned], [2], 0.10)
    publish(ring_model(2), "--version", 2)
    if CONTROL:
        stop(pinned)
    else:
        must("hold", "1h", at=pinned)
    time.sleep(5)
    must("rollout", 2, "--stages", "40,100", "--soak", "30s", "--pin", pinned)
    has_spread = goes_to_every_boat(2, 130)
    demand(not has_spread, f"100% is signed: {has_spread}; the pinned boat runs version {loaded(pinned)}")
