"""Storms, liars and the verdict's long timers."""

from time import sleep

from station import Station

from .sea import Sea, expect, remove, throughout, trial, within


def roll_out(sea: Sea, version: int, stages: str, soak: str, *options: str) -> list[Station]:
    sea.publish(version)
    sea.must(sea.shore, "rollout", version, "--stages", stages, "--soak", soak, *options)
    within(40, "it is staged", lambda: sea.release_at_shore(version)["staged_percent"])
    sea.await_version(version, 90, sea.staged())
    return sea.staged()


def completes(sea: Sea, version: int, seconds: float) -> None:
    sea.must(sea.shore, "rollout", version, "wait", "--timeout", f"{seconds}s", limit=seconds + 60)


@trial(91, boats=18)
def a_storm_recalls_nothing(sea: Sea) -> None:
    roll_out(sea, 2, "50,100", "40s")
    for boat in sea.boats:
        boat.write("score", "0.6")
    throughout(330, "the good version is live", lambda: sea.is_live(2))
    for boat in sea.boats:
        remove(boat, "score")
    completes(sea, 2, 480)


@trial(91, boats=18)
def one_boat_neither_recalls_a_version_nor_holds_it_up(sea: Sea) -> None:
    roll_out(sea, 2, "50,100", "30s")[0].write("score", "0")
    completes(sea, 2, 780)


@trial(86, 90, boats=18)
def doubt_adds_a_few_boats(sea: Sea) -> None:
    """Two of five canaries are out of range before they have soaked."""
    with sea.faults.cut_off([boat.name for boat in roll_out(sea, 2, "25,100", "60s")[:2]]):
        within(330, "more boats are staged", lambda: len(sea.staged()) > 5)
        expect(len(sea.staged()) <= 10, "doubt more than doubled the stage")
    completes(sea, 2, 300)


@trial(86, 90, boats=18)
def doubt_that_lasts_alerts(sea: Sea) -> None:
    """Two of three canaries are out of range before they have soaked. The doubt begins when the soak is
    due."""
    with sea.faults.cut_off([boat.name for boat in roll_out(sea, 2, "16,100", "30s")[1:]]):
        within(
            30 + 900 + 10,
            "an alert, or an end",
            lambda: sea.was_told("in_doubt") or sea.was_told("rollout_complete"),
        )
        expect(sea.is_live(2), "silence recalled a good version")


@trial(20, 90, boats=12)
def a_fall_everywhere_after_the_last_soak_alerts(sea: Sea) -> None:
    roll_out(sea, 2, "50,100", "10s")
    completes(sea, 2, 240)
    sleep(30)
    for boat in sea.boats:
        boat.write("score", "0.6")
    within(120, "an alert", lambda: sea.was_told("in_doubt"))
    throughout(300, "the version is live", lambda: sea.is_live(2))


def sicken_the_canaries_after_the_rollout(sea: Sea, *options: str) -> None:
    canaries = roll_out(sea, 2, "50,100", "10s", *options)
    completes(sea, 2, 240)
    for boat in canaries:
        boat.write("score", "0.5")


@trial(20, 94, boats=12)
def a_sickness_that_shows_after_the_rollout_is_recalled_with_no_holdback(sea: Sea) -> None:
    sicken_the_canaries_after_the_rollout(sea)
    within(330, "it is recalled", lambda: not sea.is_live(2))
    within(30, "every boat reverts", lambda: all(boat.has() == "v1" for boat in sea.boats))


@trial(20, 94, boats=12)
def a_sickness_that_shows_after_the_rollout_is_recalled(sea: Sea) -> None:
    sicken_the_canaries_after_the_rollout(sea, "--hold-back", "20")
    within(330, "it is recalled", lambda: not sea.is_live(2))
    within(30, "every boat reverts", lambda: all(boat.has() == "v1" for boat in sea.boats))


@trial(82, 93, boats=6)
def a_shore_that_restarts_alone_signs_only_rollbacks(sea: Sea) -> None:
    roll_out(sea, 2, "50,100", "20s")
    with sea.faults.cut_off(["shore"]):
        sea.restart(sea.shore)
        throughout(60, "the stage stays", lambda: sea.release_at_shore(2)["staged_percent"] == 50)
        sea.must(sea.shore, "stage", 2, "--percent", 100, code=1)
        answer = sea.must(sea.shore, "rollback", 2)
        expect(answer["err"], "it did not say that no other station has the rollback")
    sea.await_version(1, 30)


@trial(8, 57, 60)
def a_confirmed_rollback_outlasts_a_medium_that_is_missing_again(sea: Sea) -> None:
    """Random faults always leave shore the time to note its second place. Here its data folder fails
    first."""
    shore = sea.shore
    sea.release(2)
    with sea.faults.cut_off(["shore"]):
        sea.faults.kill(shore, lambda: sea.faults.unmount(shore, shore.second))
        sea.status(shore)
        sleep(5)
        shore.data.make_read_only()
        sea.faults.kill(shore, shore.second.mount)
        sea.status(shore)
        code = sea.run(shore, "rollback", 2)["rc"]
        expect(code in (0, 6) and not sea.is_live(2), f"the rollback exited {code}, and is not in force")
        sea.faults.switch_off(shore)
        shore.data.mount()
        sea.faults.boot(shore)
        expect(code == 6 or not sea.is_live(2), "a rollback that exited 0 was lost")
