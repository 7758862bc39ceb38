"""What a boat went through on one release is charged to the next, or lost when the next one comes."""

import time

from harness.commands import must, run, stage_for_all
from harness.detectors import boats_on, set_score
from harness.fleets import ring_fleet
from harness.outcome import demand, slow, until
from harness.rollouts import await_switch, goes_to_every_boat, has_passed, publish_versions
from harness.setting import CONTROL
from harness.status import is_rolled_back


def roll_back_unless_recalled(version, seconds):
    if not until(lambda: is_rolled_back(version), seconds, 1):
        run("rollback", version)
    assert is_rolled_back(version), f"version {version} is still live"


def test_a_fix_for_a_last_stage_is_measured_against_the_sick_release():
    """A fix that is as sick as the release that every boat ran must not pass, once that is rolled back.

    The control rolls it back before the fix is staged."""
    boats = ring_fleet(12, every="2s")
    set_score(boats, [2, 3], 0.10)
    publish_versions(2, 3)
    stage_for_all(2, "--soak", "60s")
    await_switch(2, boats)
    time.sleep(10)
    if CONTROL:
        roll_back_unless_recalled(2, 0)
        time.sleep(25)
    must("rollout", 3, "--stages", "25,100", "--soak", "40s")
    assert until(lambda: len(boats_on(3, boats)) >= 3, 60), "the canaries did not switch"
    roll_back_unless_recalled(2, 15)
    has_spread = goes_to_every_boat(3, 150)
    demand(not has_spread, f"version 3 is staged to 100%: {has_spread}")


def test_a_fix_with_a_new_metric_is_measured_against_the_sick_release():
    """A fix whose latency is watched must not pass while it is as slow as the unsoaked release before it.

    The control watches the latency of that release too."""
    boats = ring_fleet(12, "score=0.95 latency=40", "2s")
    set_score(boats, [2, 3], "score=0.95 latency=400")
    canaries = boats[::4]
    plan, metric = ["--stages", "25,100", "--pin", ",".join(canaries)], ["--metric", "latency:lower:20"]
    publish_versions(2, 3)
    must("rollout", 2, *plan, "--soak", "5m", *(metric if CONTROL else []))
    await_switch(2, canaries)
    time.sleep(15)
    must("rollout", 3, *plan, "--soak", "30s", *metric)
    has_spread = goes_to_every_boat(3, 150)
    demand(not has_spread, f"version 3 is staged to 100%: {has_spread}")


@slow
def test_an_earlier_haze_keeps_a_collapse_from_being_recalled():
    """A release that scores 0.10 on every boat must be recalled, though a haze took the last one to 0.90.

    The control has no haze."""
    boats = ring_fleet(8, every="5s")
    set_score(boats, [3], 0.10)
    publish_versions(2)
    stage_for_all(2, "--soak", "20s")
    assert until(lambda: has_passed(100), 120, 1), "version 2 did not pass"
    if not CONTROL:
        set_score(boats, [2], 0.90)
    publish_versions(3)
    time.sleep(45)
    stage_for_all(3, "--soak", "60s")
    await_switch(3, boats)
    is_recalled = until(lambda: is_rolled_back(3), 300, 1)
    demand(is_recalled, f"version 3 is recalled: {is_recalled}; {len(boats_on(3, boats))} boats run it")


@slow
def test_a_sick_fallback_is_never_recalled():
    """A sick release must be recalled, though a fix that was then rolled back interrupted its first soak.

    The control stages no fix."""
    boats = ring_fleet(8, every="2s")
    set_score(boats, [2, 3], 0.10)
    publish_versions(2, 3)
    stage_for_all(2, "--soak", "60s")
    await_switch(2, boats)
    time.sleep(5)
    if not CONTROL:
        stage_for_all(3, "--soak", "40s")
        await_switch(3, boats)
        roll_back_unless_recalled(3, 40)
    is_recalled = until(lambda: is_rolled_back(2), 480, 1)
    demand(is_recalled, f"version 2 is recalled: {is_recalled}; {len(boats_on(2, boats))} boats run it")
