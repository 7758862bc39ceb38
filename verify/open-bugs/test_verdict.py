"""Shore decides on a release from too little evidence."""

import time

from harness.commands import must, publish
from harness.daemons import kill, start
from harness.detectors import boats_on
from harness.fleets import ring_fleet, ring_model
from harness.outcome import demand, until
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
