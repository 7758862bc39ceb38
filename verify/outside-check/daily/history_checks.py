"""What `history` promises, held to what each detector really had."""

import math
from collections.abc import Iterator
from datetime import datetime

from events import SLACK, Event
from promises.registry import Cases

from .logbook import Logbook, check

# A load counts once `activate` has ended, which the stand-in does up to 4 s after it has the model.
CONFIRM_S = 4 + SLACK


def seconds(text: str | None, default: float = math.nan) -> float:
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() if text else default


def read_span(span: dict) -> Event:
    """It surely lasted from `surely[0]` to `surely[1]`, and may have for all of `perhaps`."""
    e = Event(**span)
    e.perhaps = seconds(e.began["earliest"], -math.inf), seconds(e.ended["latest"], math.inf)
    e.surely = seconds(e.began["latest"], math.inf), seconds(e.ended["earliest"], -math.inf)
    return e


def answers(r: Logbook) -> Iterator[tuple[Event, dict, list[Event]]]:
    """Each answer, with each boat that it names and that boat's spans. The times are by shore's clock, so the
    manual promises nothing once that has been wrong."""
    wrong_since = min((e.t for e in r.all["clock"] if e.at == "shore"), default=math.inf)
    for c in [it for it in r.given("history") if it.rc == 0 and it.end < wrong_since]:
        for boat in c.out["boats"]:
            yield c, boat, [read_span(it) for it in boat["spans"]]


def had(r: Logbook, boat: str, track: str, since: float, until: float) -> set[int | None]:
    """The versions that the detector had at some moment of that time. None stands for no model."""
    loads = [(e.t, None if e.tag == "none" else e.asked) for e in r.detector(boat, track)]
    before = [version for t, version in loads if t <= since]
    return {*(before[-1:] or [None]), *(version for t, version in loads if since < t <= until)}


def admits(span: Event, version: int | None) -> bool:
    if span.state in ("running", "stopped"):
        return span.version == version if span.state == "running" else version is None
    return span.state == "unknown" or version is None or version in span.may_have


def told(r: Logbook, c: Event, boat: dict, span: Event) -> str:
    times = " to ".join(map(r.when, span.perhaps))
    return f"{r.said(c)} has {boat['boat']} {span.state} {span.version} from {times}"


@check(380)
def what_the_history_says_a_boat_ran_it_ran(r: Logbook) -> Cases:
    digests = {c.release: c.out["digest"] for c in r.given("publish") if c.rc == 0}
    for c, boat, spans in answers(r):
        for span in [it for it in spans if it.state in ("running", "stopped")]:
            version = span.version if span.state == "running" else None
            since, until = span.surely[0] + SLACK, span.surely[1] - SLACK
            is_true = version in had(r, boat["boat"], c.track, *span.perhaps)
            is_true &= since > until or had(r, boat["boat"], c.track, since, until) == {version}
            is_true &= version is None or digests.get((c.track, version), span.digest) == span.digest
            yield is_true, told(r, c, boat, span)


@check(380)
def what_a_boat_had_at_a_time_is_among_the_answers(r: Logbook) -> Cases:
    for c, boat, spans in answers(r):
        if c.out["at"] and boat["boat"] in r.coast.runs[c.track]:
            at = seconds(c.out["at"])
            truth = had(r, boat["boat"], c.track, at - SLACK, at + SLACK)
            if boat["is_certain"]:
                spans = [it for it in spans if it.state in ("running", "stopped")] * (len(spans) == 1)
            is_among = any(admits(span, version) for span in spans for version in truth)
            yield (
                is_among,
                f"{boat['boat']} had {truth} at {r.when(at)}, and {r.said(c)} gave {boat['spans']}",
            )


@check(380)
def the_history_of_a_version_names_each_boat_that_ran_it(r: Logbook) -> Cases:
    """That is, by the time up to which shore has the boat's journal."""
    for c, boat, spans in answers(r):
        release, known_until = (c.track, c.out["version"]), seconds(boat["known_until"], -math.inf)
        loads = [e for e in r.all["log activated"] if (e.at, e.release) == (boat["boat"], release)]
        if loads and loads[0].t < known_until - SLACK:
            yield bool(spans), f"{r.said(c)} leaves out {boat['boat']}, which ran it at {r.when(loads[0].t)}"


@check(381, 382)
def the_history_leaves_out_no_load(r: Logbook) -> Cases:
    """No boat loses a disk in these runs, so a gap will not do, unless a fault cut the load short. No time
    is promised for a journal to arrive, so a load that shore has not heard of may be unknown too."""
    last = [(c, boat, spans) for c, boat, spans in answers(r) if c.is_last]
    for c in [it for it in r.given("history") if it.is_last]:
        yield c.rc == 0, f"{r.said(c)}: {c.err}"
    for c, boat, spans in last:
        for load in [it for it in r.detector(boat["boat"], c.track) if it.tag != "none"]:
            may_lack = bool(r.faults([load.at], load.began, load.t + CONFIRM_S))
            end = r.after(load.at, load.t, CONFIRM_S)
            may_lack |= end > seconds(boat["known_until"], -math.inf)
            near = [it for it in spans if it.perhaps[0] <= end and load.t - SLACK <= it.perhaps[1]]
            is_told = any(
                admits(it, load.asked) if may_lack else load.asked in (it.version, *it.may_have)
                for it in near
            )
            yield is_told, f"{r.loaded(load)}, and {r.said(c)} lacks that"
