"""Slow disks, wrong clocks, unwilling detectors and other programs on a boat."""

import subprocess
from time import sleep
from time import time as now

from disks import attempt, sh

from .sea import Sea, calls, expect, remove, throughout, trial, within

YEAR = 365 * 86400


@trial(13, 39)
def a_slow_disk_reverts_in_time(sea: Sea) -> None:
    """It reads a model in ten seconds, and is building the next version when the rollback comes."""
    sea.shim(sea.boats)
    sea.release(2)
    sea.release(3)
    for boat in sea.boats:
        boat.write("slow-disk", "")
    sea.publish(4)
    sea.must(sea.shore, "stage", 4, "--percent", 100)
    sleep(12)
    for version in (4, 3):
        sea.must(sea.shore, "rollback", version)
    within(30, "every boat has version 2", lambda: all(boat.has() == "v2" for boat in sea.boats))


@trial(43)
def a_read_error_is_corruption_only_if_it_lasts_on_a_disk_that_works(sea: Sea) -> None:
    sea.shim(sea.boats)
    sea.release(2)
    brief, whole, lasting = sea.boats
    for boat, part in ((brief, "/versions/2-"), (whole, "/data/"), (lasting, "/versions/2-")):
        boat.write("bad-reads", part)
    within(90, "the scrub meets the error", lambda: sea.logged(brief, "disk_error"))
    remove(brief, "bad-reads")
    within(240, "the error that lasts counts", lambda: sea.logged(lasting, "damaged"))
    sleep(60)
    for boat in (brief, whole):
        expect(sea.logged(boat, "disk_error"), f"{boat.name} met no error")
        expect(not sea.logged(boat, "damaged") and boat.has() == "v2", f"{boat.name} took it for corruption")
    for boat in (whole, lasting):
        remove(boat, "bad-reads")
    sea.await_version(2, 180)


@trial(52)
def no_wall_clock_decides_anything(sea: Sea) -> None:
    sea.shim(sea.fleet.stations)
    held, *others = sea.boats
    sea.status(held)
    sea.must(held, "hold", "1h")
    sea.publish(2)
    # A stage that is signed by hand has no turns, which would each last a soak. The rollout then watches it.
    sea.must(sea.shore, "stage", 2, "--percent", 100, "--soak", "1h")
    sea.must(sea.shore, "rollout", 2, "--stages", "100", "--soak", "1h")
    sea.await_version(2, 90, others)
    for years in (10, -20, 1):
        for station in sea.fleet.stations:
            station.write("clock", str(years * YEAR + station.number * 86400))
        throughout(
            10,
            "the hold and the soak last",
            lambda: held.has() == "v1" and not sea.was_told("rollout_complete"),
        )
    sea.must(held, "hold", "0s")
    sea.await_version(2, 30)
    sea.must(sea.shore, "rollback", 2)
    sea.await_version(1, 30)


@trial(36)
def a_version_that_once_loaded_is_tried_every_two_minutes(sea: Sea) -> None:
    sea.release(2)
    boat = sea.boats[0]
    boat.write("fault-activate", "crash")
    sea.restart(boat)
    since = now()
    sleep(480)
    tries = [since, *(t for t in calls(boat, "activate") if t > since), now()]
    longest = max(b - a for a, b in zip(tries, tries[1:], strict=False))
    expect(longest < 122, f"two tries were {longest:.0f} s apart")
    expect(sea.was_told("no_model"), "nobody was told that it runs no model")
    remove(boat, "fault-activate")
    sea.await_version(2, 125)


@trial(41, 106)
def a_boat_that_cannot_stop_its_detector_says_so_and_keeps_trying(sea: Sea) -> None:
    sea.release(2)
    boat = sea.boats[0]
    for hook in ("activate", "stop"):
        boat.write(f"fault-{hook}", "fail")
    sea.must(sea.shore, "rollback", 2)
    within(120, "someone is told", lambda: sea.was_told("could_not_revert"))
    remove(boat, "fault-stop")
    within(30, "the model is off", lambda: boat.has() == "none")
    within(120, "someone is told", lambda: sea.was_told("no_model"))
    remove(boat, "fault-activate")
    sea.await_version(1, 125)


@trial(56, 118)
def neither_a_second_daemon_nor_another_user_disturbs_a_boat(sea: Sea) -> None:
    sea.release(2)
    boat, program = sea.boats[0], f"{sea.fleet.folder}/driftnet"
    sh(f"cp {sea.fleet.binary} {program}; chmod 755 {sea.fleet.folder}")
    as_nobody = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", program]
    expect(attempt(*as_nobody, "--version"), "the other user cannot run the program at all")
    for command in (
        [program, "boat"],
        [*as_nobody, "boat"],
        [*as_nobody, "hold", "1h"],
        [*as_nobody, "status"],
    ):
        expect(not attempt(*command, cwd=boat.folder, timeout=60), f"{command} succeeded")
    expect(not calls(boat, "stop") and not sea.status(boat)["held_for_s"], "it was stopped, or held")
    sea.release(3)


@trial(123)
def stations_carry_on_when_their_interface_returns(sea: Sea) -> None:
    subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
    sleep(20)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    sea.release(2)


@trial(124, boats=9)
def a_rollback_passes_through_boats_that_are_not_yet_upgraded(sea: Sea) -> None:
    """The middle column is older, so all that the last one hears passes through it. Then it is upgraded."""
    older = sea.boats[3:6]
    for boat in older:
        sea.restart(boat, sea.older or sea.fleet.binary)
    sea.publish(2)
    sea.must(sea.shore, "rollback", 2)
    within(
        30, "every boat has it", lambda: all(sea.logged(it, "heard_rollback", version=2) for it in sea.boats)
    )
    for boat in older:
        sea.restart(boat)
    for version, tag, code in ((3, "v3sick", 3), (4, "v4", 0)):
        sleep(30)
        sea.publish(version, tag=tag)
        plan = ["--stages", "60,100", "--soak", "10s", "--wait", "--timeout", "420s"]
        sea.must(sea.shore, "rollout", version, *plan, code=code, limit=480)


@trial(134, boats=9)
def a_boat_beside_three_neighbours_starts_in_five_seconds(sea: Sea) -> None:
    """Loss may cost any one start its short wait, so the median is held to it. A boat that is alone must
    wait."""
    sea.release(2)
    boat, waits = sea.boats[4], []
    for is_alone in [False] * 5 + [True]:
        sleep(10)
        with sea.faults.cut_off([boat.name] * is_alone):
            sea.faults.power_cut(boat)
            started = now()
            within(30, "it has a model", lambda: boat.has() == "v2")
            waits.append(round(now() - started, 1))
    expect(sorted(waits[:5])[2] < 7 and waits[5] > 19, f"it waited {waits} s")
