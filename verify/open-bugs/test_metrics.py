"""A metric that is named or printed only after a rollout has begun is dropped, or stops the rollout."""

import time

from harness.commands import must, run
from harness.daemons import start, stop
from harness.detectors import boats_on, set_score
from harness.fleets import ring_fleet
from harness.outcome import demand, slow, until
from harness.rollouts import goes_to_every_boat, has_passed, publish_versions
from harness.setting import CONTROL
from harness.status import is_rolled_back

QUICK, SLUGGISH = "score=0.95 latency=40", "score=0.95 latency=400"
WATCH_LATENCY = ["--metric", "latency:lower:20"]


def test_a_rollout_undoes_a_rule_that_stage_named():
    """A metric that `stage` names during a gated rollout must be watched at the rollout's next stage.

    The control goes on with `stage`."""
    boats = ring_fleet(12, QUICK, "2s")
    publish_versions(2)
    must("rollout", 2, "--stages", "8,75,100", "--soak", "20s", "--gate")
    time.sleep(3)
    must("stage", 2, "--percent", 16, *WATCH_LATENCY)
    time.sleep(20)
    must(*(["stage", 2, "--percent", 75] if CONTROL else ["rollout", 2, "promote"]))
    set_score(boats, [2], SLUGGISH)
    until(lambda: is_rolled_back(2) or has_passed(75), 120, 1)
    demand(not has_passed(75), f"the stage of 75% is healthy: {has_passed(75)}")


def test_a_named_rule_is_lost_by_the_next_order():
    """A metric that a second `rollout` adds must outlast a third, which comes before the next stage.

    In the control the third order is `promote`."""
    boats = ring_fleet(12, QUICK, "2s")
    set_score(boats, [2], SLUGGISH)
    publish_versions(2)
    plan = ["rollout", 2, "--stages", "8,50,100"]
    must(*plan, "--soak", "30s", "--gate")
    assert until(lambda: boats_on(2, boats), 60), "the canary did not switch"
    must(*plan, "--gate", *WATCH_LATENCY)
    time.sleep(3)
    must(*(["rollout", 2, "promote"] if CONTROL else plan))
    has_spread = goes_to_every_boat(2, 200)
    demand(not has_spread, f"version 2 is staged to 100%: {has_spread}")


@slow
def test_a_release_that_adds_a_score_never_passes():
    """A good release must pass on its latency, though it is the first to print a score as well.

    In the control it prints none."""
    boats = ring_fleet(8, every="2s")
    set_score(boats, [1], "latency=40")
    set_score(boats, [2], "latency=40" if CONTROL else QUICK)
    for boat in boats:
        stop(boat)
        start(boat)
    time.sleep(35)
    publish_versions(2)
    plan = ["--stages", "35,100", "--soak", "20s", *WATCH_LATENCY]
    done = run("rollout", 2, *plan, "--wait", "--timeout", "300s", limit=360)
    demand(done.code == 0, f"`rollout` gave {done}")


@slow
def test_a_metric_named_after_half_the_fleet_stops_the_rollout():
    """A good release that has passed at 50% must complete, though the order for 100% names a new metric.

    The control names it from the start."""
    ring_fleet(10, QUICK, "2s")
    publish_versions(2)
    must("stage", 2, "--percent", 50, "--soak", "20s", *(WATCH_LATENCY if CONTROL else []))
    assert until(lambda: has_passed(50), 120, 1), "the stage of 50% did not pass"
    done = run("rollout", 2, "--stages", "50,100", *WATCH_LATENCY, "--wait", "--timeout", "240s", limit=300)
    demand(done.code == 0, f"`rollout` gave {done}")
