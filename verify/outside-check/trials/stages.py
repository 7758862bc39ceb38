"""Holdbacks, turns, named metrics and stepping back, and what status says of boats that it cannot hear."""

from time import sleep

from station import Station

from .sea import Sea, calls, expect, throughout, trial, within
from .verdicts import completes


def hold_back(sea: Sea, *options: str) -> list[Station]:
    """Completes a rollout of version 2, and returns the boats that it has held back."""
    sea.publish(2)
    sea.must(sea.shore, "rollout", 2, "--stages", "30,100", "--soak", "20s", "--hold-back", 20, *options)
    completes(sea, 2, 300)
    numbers = sea.status(sea.shore)["fleet"]["trial"]["held_back"]
    held = [boat for boat in sea.boats if boat.number in numbers]
    expect(len(held) == len(sea.boats) // 5, f"status names {numbers} as held back")
    sea.await_version(2, 60, [boat for boat in sea.boats if boat not in held])
    return held


@trial(128, boats=30)
def held_back_boats_have_the_bytes_and_wait_out_their_time(sea: Sea) -> None:
    held = hold_back(sea, "--hold-back-for", "150s")
    for boat in held:
        release = next(it for it in sea.status(boat)["releases"] if it["version"] == 2)
        expect(release["held_bytes"] == release["delta_bytes"], f"{boat.name} lacks the bytes")
    for station in (sea.shore, held[0]):
        sea.faults.power_cut(station)
    throughout(30, "they stay back", lambda: all(boat.has() != "v2" for boat in held))
    sea.await_version(2, 300)


@trial(20, 128, 130, boats=30)
def a_holdback_tells_a_late_fall_from_weather(sea: Sea) -> None:
    held = hold_back(sea)
    sleep(30)
    for boat in sea.boats:
        boat.write("score", "0.6")
    throughout(120, "a storm recalls nothing", lambda: sea.is_live(2))
    for boat in held:
        boat.write("score", "0.9")
    within(330, "the fall that spares the held-back boats is recalled", lambda: not sea.is_live(2))
    sea.await_version(1, 30)


@trial(133, boats=24)
def the_last_stage_switches_in_turns(sea: Sea) -> None:
    sea.publish(2)
    sea.must(sea.shore, "rollout", 2, "--stages", "25,100", "--soak", "45s", "--hold-back", 0)
    within(40, "it is staged", sea.staged)
    canaries = sea.staged()
    completes(sea, 2, 400)
    sea.await_version(2, 60)
    switches = [calls(boat, "activate")[-1] for boat in sea.boats if boat not in canaries]
    expect(max(switches) - min(switches) > 10, "the last stage switched all at once")


@trial(131, boats=9)
def a_named_metric_recalls_a_release_whose_score_is_good(sea: Sea) -> None:
    for boat in sea.boats:
        boat.write("style", "json" if boat.number % 2 else "pairs")
    sleep(20)
    plan = ["--stages", "50,100", "--soak", "20s", "--metric", "latency_ms:lower:20", "--wait"]
    for version, tag, code in ((2, "v2sickslow", 3), (3, "v3", 0)):
        sea.publish(version, tag=tag)
        sea.must(sea.shore, "rollout", version, *plan, "--timeout", "300s", code=code, limit=360)


def sicken_an_island(sea: Sea, *options: str) -> Station:
    """Cuts shore off as soon as the first boat has a sick version. The caller must heal the cut."""
    sea.publish(2, tag="v2sick")
    boat = sea.boats[0]
    sea.must(sea.shore, "rollout", 2, "--stages", "30,100", "--soak", "60s", "--pin", boat.name, *options)
    within(90, "the canary has it", lambda: boat.has() == "v2sick")
    sea.fleet.relay.cut_off = {"shore"}
    return boat


@trial(129)
def an_island_steps_back_and_stays_back_if_the_stage_allows_it(sea: Sea) -> None:
    boat = sicken_an_island(sea, "--step-back")
    within(600, "it steps back", lambda: boat.has() == "v1")
    within(600, "that has clearly helped", lambda: sea.logged(boat, "stepped_back", has_helped=True))
    sea.faults.power_cut(boat)
    sea.await_version(1, 30, [boat])
    throughout(60, "it stays back", lambda: boat.has() == "v1")


@trial(18, 129)
def an_island_stays_on_a_sick_version_if_the_stage_does_not(sea: Sea) -> None:
    boat = sicken_an_island(sea)
    throughout(240, "it keeps the version", lambda: boat.has() == "v2sick")


@trial(132)
def a_boat_that_is_cut_off_is_listed_until_it_has_reverted(sea: Sea) -> None:
    """A later rollback and a restart of shore must not clear the list."""
    boat, *others = sea.boats

    def listed() -> list[int]:
        return [it for group in sea.status(sea.shore)["overview"]["unreverted"] for it in group["boats"]]

    sea.release(2)
    with sea.faults.cut_off([boat.name]):
        sea.must(sea.shore, "rollback", 2)
        sea.release(3, others)
        sea.must(sea.shore, "rollback", 3)
        throughout(10, "it is listed", lambda: boat.number in listed())
        sea.faults.power_cut(sea.shore)
        throughout(30, "it is listed after a restart", lambda: boat.number in listed())
    sea.await_version(1, 30)
    within(130, "the list empties", lambda: not listed())
