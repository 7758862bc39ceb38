"""One of several shores acts or answers without having shown that its log is current."""

import signal
import time

from harness.commands import must, publish, run, stage_for_all, try_publish
from harness.daemons import kill, spawn, start, stop
from harness.detectors import STEADY
from harness.etcd import kill_members, start_members, wipe_members
from harness.models import current, retrained
from harness.outcome import demand, until
from harness.setting import CONTROL, FLEET, PROGRAM, TOP
from harness.shores import (
    BACKHAUL,
    EAST,
    FIRST,
    RADIO,
    SHORES,
    WEST,
    cabled_fleet,
    leader,
    other_than,
    plug,
    scored_shores,
    unplug,
    watched_shores,
)
from harness.status import all_have_scores, audit, is_rolled_back, running, status


def test_an_export_at_a_cut_off_shore_withdraws_a_release():
    """A rotation at a cut-off shore must keep a release that the others confirmed, or a command must object.

    The control cuts nothing."""
    scored_shores("auk")
    if not CONTROL:
        unplug(EAST, BACKHAUL, RADIO)
        time.sleep(35)
    publish(retrained("v2"))
    stage_for_all(2)
    assert until(lambda: current("auk") == "v2", 60), "auk did not take version 2"
    for at, step in (
        (EAST, ["export", TOP / "records", "--records-only"]),
        (".", ["rotate", "--fleet", FLEET, "--records", "records", "release"]),
        (EAST, ["import", FLEET / "amendments"]),
    ):
        done = run(*step, at=at)
        if done.code != 0 or any(it in done.text for it in ("majority", "etcd", "cut off", "out of touch")):
            return
    plug(EAST, BACKHAUL, RADIO)
    is_lost = until(lambda: current("auk") != "v2", 40)
    demand(not is_lost, f"no command objected, and auk has {current('auk')}")


def test_a_backup_at_a_cut_off_shore_lacks_confirmed_orders():
    """A backup at a cut-off shore must hold a release that the others confirmed, or warn, or fail.

    The control cuts nothing."""
    scored_shores("auk")
    if not CONTROL:
        unplug(EAST, RADIO, BACKHAUL)
        time.sleep(35)
    assert until(lambda: try_publish(retrained("v2")).code == 0, 60), "`publish` was refused"
    time.sleep(3)
    done = run("backup", TOP / "copy", at=EAST)
    has_it = any((TOP / "copy").glob("data/chunks/2-*"))
    demand(has_it or done.code != 0 or "arning" in done.text, f"it holds version 2: {has_it}; {done}")


def test_a_refilled_etcd_forgets_a_pause():
    """No stage may follow a confirmed pause when the shore that missed it is first on an emptied etcd.

    In the control etcd keeps its disks."""
    cabled_fleet("auk", "tern", "gull", "skua", aboard=STEADY, gateway="auk")
    assert until(all_have_scores, 60), "some boat reports no score"
    publish(retrained("v2"))
    must("rollout", 2, "--stages", "75,100", "--soak", "3s")
    assert until(lambda: "staged to 75%" in audit(EAST), 30), "no stage was signed"
    time.sleep(0.5)
    kill(EAST)
    must("rollout", 2, "pause")
    assert "staged to 100%" not in audit(), "the pause came too late"
    time.sleep(1)
    kill(FIRST, WEST)
    kill_members(*SHORES)
    if not CONTROL:
        wipe_members(*SHORES)
    start_members(*SHORES)
    start(EAST)
    until(lambda: "staged to 100%" in audit(EAST), 75)
    start(FIRST, WEST)
    assert until(lambda: "rollout paused" in audit(EAST), 20), "the pause did not come back"
    is_signed = "staged to 100%" in audit(EAST)
    demand(not is_signed, f"100% was signed: {is_signed}")


def test_a_forced_etcd_cluster_forgets_a_pause():
    """No stage may follow a confirmed pause when the member of etcd that missed it becomes a new cluster.

    In the control that member is still up for the pause."""
    scored_shores("auk", "brant", "cormorant", "dunlin")
    publish(retrained("v2"))
    must("rollout", 2, "--stages", "75,100", "--soak", "30s")
    assert until(lambda: "staged to 75%" in audit(EAST), 30), "no stage was signed"
    kill(EAST)
    if not CONTROL:
        kill_members(EAST)
    assert until(lambda: run("rollout", 2, "pause").code == 0, 30), "the pause was refused"
    assert "staged to 100%" not in audit(), "the pause came too late"
    time.sleep(2)
    kill(FIRST, WEST)
    kill_members(EAST, how=signal.SIGTERM)
    kill_members(FIRST, WEST)
    wipe_members(FIRST, WEST)
    start_members(EAST, options="--force-new-cluster")
    start(EAST)
    until(lambda: "staged to 100%" in audit(EAST), 100, 1)
    start(FIRST, WEST)
    assert until(lambda: "rollout paused" in audit(EAST), 30), "the pause did not come back"
    is_signed = "staged to 100%" in audit(EAST)
    demand(not is_signed, f"100% was signed: {is_signed}")


def test_a_wait_at_a_shore_just_cut_off_says_done():
    """`rollout wait` at a shore that was just cut off must not call a rollout over that began elsewhere.

    The control cuts nothing."""
    watched_shores("auk", "tern", "gull", "skua")
    publish(retrained("v2"))
    must("rollout", 2, "--stages", 50, "--soak", "2s", "--wait", "--timeout", "150s")
    time.sleep(2)
    leading = leader()
    if not CONTROL:
        unplug(other_than(leading), BACKHAUL)
    must("rollout", 2, "--stages", 100, "--soak", "1h", at=leading)
    waited = run("rollout", 2, "wait", "--timeout", "20s", "--json", at=other_than(leading))
    assert status(leading)["fleet"]["rollout"], "the second rollout is not under way"
    demand(waited.code not in (0, 3, 5) and "knows of no rollout" not in waited.text, f"`wait` gave {waited}")


def test_a_wait_misses_a_rollback_while_etcd_is_down():
    """While etcd is down, `rollout wait` must exit with 3 at a shore that has heard another's rollback.

    In the control etcd stays up."""
    cabled_fleet("auk", aboard=STEADY)
    publish(retrained("v2"), "--version", 2)
    must("rollout", 2, "--stages", 100, "--soak", "1h")
    assert until(lambda: running("auk") == 2, 40), "auk did not take version 2"
    if not CONTROL:
        kill_members(*SHORES)
    must("rollback", 2, at=EAST)
    assert until(lambda: running("auk") == 1 and is_rolled_back(2), 40), "the rollback did not spread"
    waited = run("rollout", 2, "wait", "--timeout", "45s", "--json")
    demand(waited.code == 3, f"`wait` gave {waited}")


def test_a_cut_off_shore_calls_a_rolled_back_model_published():
    """A cut-off shore must refuse to publish again a model that the others have rolled back.

    The control cuts nothing."""
    scored_shores("auk")
    publish(retrained("v2"), at=EAST)
    if not CONTROL:
        unplug(EAST, BACKHAUL, RADIO)
    must("rollback", 2)
    time.sleep(20)
    again = try_publish(retrained("v2"), at=EAST)
    demand(again.code != 0, f"`publish` gave {again}")


def test_a_repeated_publish_skips_the_second_copy():
    """A repeated `publish` must not exit with 0 while the other shores have no room for its delta.

    In the control they have room."""
    scored_shores("auk")
    small_disk = (
        f"cp -a data was; mount -t tmpfs -o size={300 if CONTROL else 12}m none data; cp -a was/. data"
    )
    for name in WEST, EAST:
        stop(name)
        spawn(name, ["unshare", "--mount", "sh", "-ec", f'{small_disk}; exec "$0" shore', PROGRAM])
    time.sleep(12)
    unplug(FIRST, RADIO)
    large = retrained("v2", size=20_000_000)
    codes = [try_publish(large).code for _ in range(2)]
    holders = [shore["name"] for shore in status()["fleet"]["shores"] if 2 in shore["holds"]]
    demand(codes[1] != 0 or len(holders) > 1, f"the exit codes are {codes}, and the holders {holders}")
