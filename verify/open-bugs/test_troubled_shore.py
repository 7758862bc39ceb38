"""One shore's crashes, clock, empty disk or late start harm the sound ones, or it never works."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness.commands import must, office, publish, run, stage_for_all, try_publish
from harness.daemons import daemons, kill, spawn, start, stop, wrong_clock
from harness.etcd import kill_members, replace_member, start_members, wipe_members
from harness.fleets import config, radio_table
from harness.models import current, retrained
from harness.network import shell
from harness.outcome import demand, until
from harness.setting import CONTROL, FLEET, PROGRAM
from harness.shores import (
    BACKHAUL_TABLE,
    EAST,
    FIRST,
    RADIO,
    SHORES,
    WEST,
    leader,
    make_shore,
    other_than,
    radios,
    remake_shore,
    scored_shores,
    unplug,
    watched_shores,
)
from harness.status import notified, status


def test_a_leader_that_keeps_crashing_keeps_the_lead():
    """The sound shores must recall a sick version in 180 s, though the leader dies 1 s after each start.

    In the control the leader dies once, and stays down."""
    boats = ["auk", "brant", "cormorant", "dunlin"]
    scored_shores(*boats)
    time.sleep(20)
    failing = leader()
    sound = other_than(failing)
    publish(retrained("v2", score=0.4), at=sound)
    must("rollout", 2, "--stages", "50,100", "--soak", "30s", at=sound)
    assert until(lambda: "v2" in map(current, boats), 60, 0.1), "no boat took version 2"
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(run, "rollout", 2, "wait", "--timeout", "180s", at=sound)
        kill(failing)
        while not CONTROL and not wait([waiting], timeout=2).done:
            daemons[failing] = spawn(failing, [PROGRAM, "shore"])
            time.sleep(1)
            kill(failing)
    demand(waiting.result().code == 3, f"`wait` gave {waiting.result()}")


def test_a_shore_with_a_fast_clock_ends_every_hold():
    """A confirmed hold of one hour must outlast an order at a shore whose clock is two hours fast.

    In the control the clocks agree."""
    scored_shores("auk", "brant")
    stop(EAST)
    assert until(lambda: leader((FIRST, WEST)) in (FIRST, WEST), 40), "no shore leads"
    start(EAST, env=wrong_clock("+0" if CONTROL else "+2h"))
    time.sleep(5)
    leading = leader()
    assert CONTROL or status(EAST)["fleet"]["unix_s"] > time.time() + 7000, "the clock was not set"
    publish(retrained("v2"), at=leading)
    must("hold", "1h", "auk", "--wait", "--timeout", "60s", at=leading)
    run("stage", 2, "--percent", 100, at=EAST)
    has_switched = until(lambda: current("auk") == "v2", 60)
    demand(not has_switched, f"auk has {current('auk')}")


def test_a_followers_empty_disk_silently_pauses_the_rollout():
    """When a follower restarts with an empty `data/`, the rollout must go on, or somebody must be told.

    In the control it keeps `data/`."""
    watched_shores("auk", "tern", "gull", "skua")
    publish(retrained("v2"))
    leading = leader()
    follower = other_than(leading)
    must("rollout", 2, "--stages", "50,100", "--soak", "10s", at=leading)
    kill(follower)
    if not CONTROL:
        shell(f"find {follower}/data -mindepth 1 -delete")
    start(follower)
    waited = run("rollout", 2, "wait", "--timeout", "120s", at=leading)
    told = status(leading)["fleet"]["alerts"] + [kind for shore in SHORES for kind in notified(shore)]
    demand(waited.code == 0 or told, f"alerts and notifications: {told}; `wait` gave {waited}")


def test_a_new_shore_ends_the_first_ones_rollout():
    """A lone shore's rollout on an added track must go on when a second shore is started beside it.

    In the control the first shore has also staged a version of the default track."""

    def has_ended():
        return status(FIRST, "--track", "sonar")["fleet"]["rollout"] is None

    scored_shores("auk", "brant", is_alone=True)
    office("new-track", "sonar", "--model", retrained("s1"))
    must("import", FLEET / "sonar.track")
    publish(retrained("s2"), "--track", "sonar")
    if CONTROL:
        publish(retrained("v2"))
        stage_for_all(2)
    must("rollout", 2, "--track", "sonar", "--stages", "50,100", "--soak", "1h")
    make_shore(WEST)
    config(WEST).write_text(radio_table(radios[WEST], radios.values(), "20Mbps") + BACKHAUL_TABLE)
    start_members(WEST)
    # Which of two shores stands by is drawn at each start.
    for _ in range(5):
        start(WEST)
        if until(has_ended, 35, 1):
            break
        stop(WEST, FIRST)
        start(FIRST)
    demand(not has_ended(), f"the rollout has ended: {has_ended()}")


def test_new_shores_on_an_empty_etcd_never_take_orders():
    """Three new shores on an empty etcd must take orders, or name a remedy that has not been applied.

    In the control one shore keeps its disk."""
    scored_shores("auk")
    publish(retrained("v2"))
    stage_for_all(2)
    assert until(lambda: current("auk") == "v2", 60), "auk did not take version 2"
    kill(*SHORES)
    kill_members(*SHORES)
    wipe_members(EAST)
    for name in [FIRST, WEST] if CONTROL else SHORES:
        remake_shore(name)
    start_members(*SHORES)
    start(*SHORES)
    until(leader, 130, 1)
    done = try_publish(retrained("v3"))
    demand(done.code == 0 or "has been started on it" not in done.stderr, f"`publish` gave {done}")


def test_a_replaced_shore_never_gets_the_model_after_64_releases():
    """After 67 releases, a shore that was replaced a minute ago, and hears no boat, must be able to publish.

    In the control there were 20 releases."""
    last = 21 if CONTROL else 68
    scored_shores("auk")
    for version in range(2, last + 1):
        publish(retrained(f"v{version}"))
    stage_for_all(last)
    assert until(lambda: current("auk") == f"v{last}", 90), "auk did not take the last version"
    unplug(EAST, RADIO)
    remake_shore(EAST)
    replace_member(EAST)
    start(EAST)
    time.sleep(60)
    done = try_publish(retrained("next"), at=EAST)
    demand(done.code == 0 and done.json["base"] == last, f"`publish` gave {done}")
