"""What a boat promises of its own program and config, from what each program noted as it was started."""

import math
from collections.abc import Iterator

from events import REVERT_S, SLACK, Event
from promises.registry import Cases

from .history import REFUSED, History, check
from .slots import CONFIG, PROGRAM

# The manual's seconds until a boat goes back from each flaw, and what the check allows for the next start.
GOES_BACK_S = {"crashes": 0, "hangs": 10, "deaf": 15, "port": 15}
START_S = 5


def slots(r: History) -> Iterator[tuple[Event, tuple, str]]:
    """Each start of a slot: the launch, the release, and words for both."""
    for e in r.all["launch"]:
        for release in e.versions.items():
            yield e, release, f"{e.at} started {release} at {r.when(e.t)}"


def next_launch(r: History, e: Event, without: tuple | None = None) -> float:
    later = (it for it in r.all["launch"] if it.at == e.at and it.t > e.t)
    return next((it.t for it in later if without not in it.versions.items()), math.inf)


@check(178)
def only_a_signed_and_staged_slot_starts(r: History) -> Cases:
    signed = {(c.release, c.tag) for c in r.orders if c.verb == "publish" and c.rc != REFUSED}
    for e in r.all["launch"]:
        is_signed = ((PROGRAM, e.versions.get(PROGRAM)), e.tag) in signed or e.tag == "v1-packaged"
        yield is_signed, f"{e.at} started {e.tag} at {r.when(e.t)}"
    runners: dict[tuple, set[str]] = {}
    for e, release, text in slots(r):
        boats, percent = runners.setdefault(release, set()), r.staged_percent(release, e.t)
        boats.add(e.at)
        share = math.ceil(percent * len(r.coast.runs["default"]) / 100 - 1e-4)
        yield len(boats) <= share, f"{text}, as one of {len(boats)} at {percent}%"


@check(183)
def a_rolled_back_slot_is_left_and_never_starts(r: History) -> Cases:
    for e, release, text in slots(r):
        if heard := r.heard.get((e.at, release)):
            yield e.t < heard + SLACK, f"{text}, after its rollback"
            is_left = next_launch(r, e, without=release) <= r.after(e.at, heard, REVERT_S)
            yield is_left, f"{text}, and stayed in it after its rollback at {r.when(heard)}"


@check(180, 181)
def a_boat_goes_back_from_a_bad_slot_in_time(r: History) -> Cases:
    for e, release, text in slots(r):
        # A gateway reaches shore by the backhaul, so a wrong port of its radio rightly passes its trial.
        if r.coast.shores[1:] and e.at == r.coast.gateway and r.tag(release).endswith("port"):
            continue
        if (limit := GOES_BACK_S.get(r.tag(release).rpartition("-")[2])) is not None:
            yield e.on_trial == release[0], f"{text}, so it had kept {r.tag(release)}"
            back = next_launch(r, e, without=release)
            yield back <= r.after(e.at, e.t, limit + START_S), f"{text}, and went back at {r.when(back)}"


@check(180, 182)
def a_switch_never_leaves_a_boat_without_a_daemon(r: History) -> Cases:
    for e in r.all["log switching"]:
        started = next_launch(r, e)
        is_in_time = started <= r.after(e.at, e.t, 10 + START_S)
        yield is_in_time, f"{e.at} switched at {r.when(e.t)}, and had no daemon until {r.when(started)}"


@check(184)
def an_upgrade_keeps_no_rollback_from_a_boat(r: History) -> Cases:
    """The time runs from when a neighbour knew, if that one then ran on and nothing was cut."""
    cuts = [f for f in r.all["fault"] if f.what == "cut"]
    for (at, release), t in r.heard.items() if r.all["launch"] else []:
        until = t + REVERT_S
        is_steady = not any(e.at == at and t < e.t < until for e in r.all["launch"])
        if release[0] == "default" and is_steady and not any(f.t < until and f.end > t for f in cuts):
            for boat in [it for it in r.setup.neighbours[at] if not r.faults([at, it], t, until)]:
                heard = r.heard.get((boat, release), math.inf)
                yield heard < until, f"{at} knew of {release} at {r.when(t)}, and {boat} at {r.when(heard)}"


@check(177, 182, 185)
def every_boat_ends_on_the_last_program_and_config(r: History) -> Cases:
    last = dict(c.release for c in r.commands if c.verb == "wait" and c.is_last)
    programs = {e.at: e.tag for e in r.all["launch"]}
    for e in r.all["config"]:
        for track, tag in [(PROGRAM, programs[e.at]), (CONFIG, e.tag)]:
            yield tag == r.tag((track, last[track])), f"{e.at} ends with {tag}, and not version {last[track]}"
