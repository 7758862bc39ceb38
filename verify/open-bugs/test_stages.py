"""A stage is treated as a percentage of a fleet that never changes, and a pause is forgotten."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.api import API, client, new_token
from harness.commands import add_label, must, office, publish, run
from harness.daemons import daemons
from harness.detectors import STEADY, boats_on, set_score
from harness.fleets import fleet, ring_fleet, ring_model
from harness.models import model
from harness.outcome import demand, until
from harness.setting import CONTROL, FLEET, TOP
from harness.status import (
    all_have_scores,
    running,
    staged_boats,
    staged_percent,
    status,
)


def steady_fleet(*boats):
    fleet(*boats, aboard=STEADY)
    assert until(all_have_scores, 90), "some boat reports no score"


def test_a_pause_in_the_last_stage_is_forgotten():
    """After a pause at 100%, the two held-back boats must keep version 1, unless the pause is refused.

    The control pauses one stage earlier."""
    boats = ring_fleet(10)
    publish(ring_model(2), "--version", 2)
    must("rollout", 2, "--stages", "30,100", "--soak", "15s", "--hold-back", 20, "--hold-back-for", "70s")
    assert until(lambda: staged_percent() == (30 if CONTROL else 100), 150), "the stage was not signed"
    if run("rollout", 2, "pause").code == 1:
        return
    until(lambda: not boats_on(1, boats), 130)
    demand(len(boats_on(1, boats)) >= 2, f"{len(boats_on(1, boats))} boats keep version 1")


def test_a_repeated_pipeline_undoes_a_pause():
    """A job that is run again after an operator's pause must sign no stage, or be told that it ends a pause.

    In the control the job goes on with `rollout 2 wait`."""
    fleet("auk", "tern", aboard=STEADY, ashore=API)
    job, operator = client(new_token("job")), client(new_token("operator"))
    publishing = ["publish", model("v2"), "--key", FLEET / "release.key"]
    plan = ["--stages", "50,100", "--soak", "8s", "--wait"]
    must(*publishing, at=".", env=job)
    with ThreadPoolExecutor() as pool:
        first = pool.submit(run, "rollout", 2, *plan, "--timeout", "4s", at=".", env=job)
        assert until(staged_percent, 10), "no stage was signed"
        must("rollout", 2, "pause", at=".", env=operator)
        assert first.result(30).code == 4, "the job did not time out"
    must(*publishing, at=".", env=job)
    again = run("rollout", 2, *(["wait"] if CONTROL else plan), "--timeout", "60s", at=".", env=job)
    demand(staged_percent() != 100 or "pause" in again.text, f"{staged_percent()}% is staged after {again}")


def test_a_staged_boat_is_said_to_be_excluded():
    """`--exclude` for a canary that was drawn but has not switched must be refused, warn, or keep it waiting.

    The control excludes a boat that was not drawn."""
    boats = [f"boat{number}" for number in range(4)]
    steady_fleet(*boats)
    publish(model("v2"), "--version", 2)
    for boat in boats:
        daemons[boat].send_signal(signal.SIGSTOP)
    plan = ["rollout", 2, "--stages", "25,100", "--gate"]
    must(*plan)
    drawn = until(staged_boats, 20)
    assert drawn, "no stage was signed"
    excluded = next(boat for boat in boats if (boat in drawn) != CONTROL)
    again = run(*plan, "--exclude", excluded)
    is_named_apart = excluded in again.text and f"excluded: {excluded}" not in again.text
    if again.code == 1 or excluded in again.stderr or is_named_apart:
        return
    for boat in boats:
        daemons[boat].send_signal(signal.SIGCONT)
    has_switched = until(lambda: running(excluded) == 2, 45)
    demand(not has_switched, f"the excluded boat runs version {running(excluded)}")


def test_revoked_boats_fill_a_stages_share():
    """When the two staged boats of eight are revoked, a stage of 30% must have two of the other six.

    The control revokes two boats that were not staged."""
    boats = [f"boat{number}" for number in range(8)]
    steady_fleet(*boats)
    publish(model("v2"), "--version", 2)
    must("stage", 2, "--percent", 25, "--pin", "boat0,boat1")
    office("revoke", *(boats[6:] if CONTROL else boats[:2]))
    must("import", FLEET / "amendments")
    must("stage", 2, "--percent", 30)
    demand(len(staged_boats()) == 2, f"the stage has {staged_boats()}")


def test_the_holdbacks_end_stages_newly_labelled_boats():
    """A boat that gains a label after its rollout must not get the release until the stage is repeated.

    The control holds no boat back."""
    boats = [f"boat{number}" for number in range(5)]
    steady_fleet(*boats, "tern")
    add_label("gpu", *boats)
    publish(model("v2"), "--version", 2)
    deadline = time.monotonic() + 110
    plan = ["--only", "gpu", "--stages", "40,100", "--soak", "6s"]
    holdback = ["--hold-back", 0] if CONTROL else ["--hold-back", 20, "--hold-back-for", "65s"]
    must("rollout", 2, *plan, *holdback, "--wait", "--timeout", "70s")
    add_label("gpu", "tern")
    has_switched = until(lambda: running("tern") == 2, deadline - time.monotonic())
    demand(not has_switched, f"tern runs version {running('tern')}")


def test_enrolling_boats_stops_a_rollout_in_doubt():
    """When one canary is in doubt after 14 boats were enrolled, shore must draw more boats, and not pause.

    The control enrols nobody."""

    def is_paused():
        return (status()["fleet"]["rollout"] or {}).get("paused")

    boats = ring_fleet(12)
    publish(ring_model(2), "--version", 2)
    must("rollout", 2, "--stages", "25,100", "--soak", "20s")
    assert until(lambda: len(boats_on(2, boats)) == 3, 40), "the canaries did not switch"
    set_score(boats_on(2, boats)[:1], [1, 2], 0.80)
    if not CONTROL:
        office("enrol", "--out", TOP, "--announce", *(f"new{number}" for number in range(14)))
        must("import", FLEET / "amendments")
    assert until(lambda: is_paused() or len(boats_on(2, boats)) > 3, 260), "neither a draw nor a pause"
    if is_paused():
        must("rollout", 2, "resume")
        until(is_paused, 45)
    demand(not is_paused(), f"{len(boats_on(2, boats))} boats are staged; paused: {is_paused()}")
