"""What stations say of themselves and of the fleet."""

import math
from typing import Any

from events import SLACK, Event
from record import Record

from . import excuses
from .registry import Cases, check


@check(29, 98)
def a_boat_says_only_what_its_detector_runs(r: Record) -> Cases:
    for boat in r.boats:
        ran = {version: r.ran(boat, version) for version in {v.running for v in r.views[boat]}}
        for v in [v for v in r.views[boat] if v.running]:
            yield (
                any(on < v.end and off > v.t - SLACK for on, off in ran[v.running]),
                f"{boat}'s {v.via} said at {r.when(v.t)} that it ran {v.running}",
            )


@check(70, 73, 97, 98)
def no_station_shows_a_record_that_nobody_made(r: Record) -> Cases:
    published = {c.version: c.t for c in reversed(r.orders("publish"))}
    staged = {c.version: c.t for c in reversed(r.orders("stage", "begin"))}
    for at in r.stations:
        for v in r.views[at]:
            false = [
                (version, claim)
                for version, x in v.releases.items()
                for claim, untrue in [
                    ("published", version > 1 and published.get(version, math.inf) > v.end),
                    ("staged", x["staged_percent"] and staged.get(version, math.inf) > v.end),
                    ("rolled back", x["rolled_back"] and r.forbidden[version] > v.end),
                    (
                        "so labelled",
                        version > 1 and "description" in x and x["description"]["label"] != f"run-{version}",
                    ),
                ]
                if untrue
            ]
            yield not false, f"{at}'s {v.via} said at {r.when(v.t)}: {false}"


@check(5, 6, 8, 49)
def no_station_forgets_a_rollback(r: Record) -> Cases:
    for at in r.stations:
        for version, times in r.saw_rollbacks(at).items():
            wrong = [
                v
                for v in r.views[at]
                if v.t > times[0] + SLACK and version in v.releases and not v.releases[version]["rolled_back"]
            ]
            # It is honest to answer from a disk that cannot have it, while saying that it has not caught up.
            known = [(v, [t for t in times if t < v.t]) for v in wrong]
            known = [(v, seen) for v, seen in known if v.sure or any(r.survives(at, t, v.end) for t in seen)]
            causes = [(v, excuses.forgot_rollback(r, at, version, seen, v.end)) for v, seen in known]
            v, cause = min(causes, key=lambda case: bool(case[1]), default=(None, None))
            yield (
                not v,
                v
                and f"{at} saw the rollback of {version} at {r.when(times[0])}, "
                f"and its {v.via} showed it live at {r.when(v.t)}",
                cause,
            )


@check(95)
def shore_shows_only_what_boats_ran_and_never_an_older_report(r: Record) -> Cases:
    shown: dict[tuple, Any] = {}
    replaced = set()
    for v in [v for v in r.views["shore"] if v.via == "status"]:
        life = sum(start.t < v.end for start in r.all("start", "shore"))
        for b in [b for b in v.fleet["boats"] if b["name"] in r.boats]:
            report, last = b["report"], shown.get((life, b["name"]))
            shown[life, b["name"]] = report
            if report and last and report["boot"] != last["boot"]:
                replaced.add((life, b["name"], last["boot"]))
                yield (
                    (life, b["name"], report["boot"]) not in replaced,
                    f"by {r.when(v.t)} shore had gone to and fro between two starts of {b['name']}",
                )
            if (
                report
                and report["state"]["running"]
                and (not last or (last["boot"], last["serial"]) != (report["boot"], report["serial"]))
            ):
                version, before = report["state"]["running"], last and last["state"]["running"]
                ran = [(on, off) for on, off in r.ran(b["name"], version) if on < v.end]
                older = (
                    ran
                    and before
                    and r.ran(b["name"], before)
                    and ran[-1][1] < r.ran(b["name"], before)[0][0] + 1e-3
                    and before != version
                )
                text = (
                    f"at {r.when(v.t)} shore said that {b['name']} "
                    f"ran {version}, heard {b['heard_s_ago']} s ago"
                )
                yield (
                    bool(ran) and not older,
                    text
                    + (
                        f"; it had shown {before}, and the boat left {version} at {r.when(ran[-1][1])}"
                        if older
                        else "; it never had"
                    ),
                )


@check(132)
def status_gives_no_all_clear_while_a_boat_runs_a_rolled_back_version(r: Record) -> Cases:
    """Shore must list each such boat, and the metrics must count it. A restored shore may say that it is
    behind."""
    for v in [v for v in r.views["shore"] if v.via == "/metrics" or v.sure]:
        rolled = [version for version, it in v.releases.items() if it["rolled_back"]]
        spells = [
            (boat, it, on)
            for it in rolled
            for boat in r.boats
            for on, off in r.ran(boat, it)
            if on < v.t and off > v.end
        ]
        if v.via == "/metrics":
            missed = spells if v.body["fleet_unreverted"] < len(spells) else []
        else:
            listed = {
                r.name(number) for group in v.body["overview"]["unreverted"] for number in group["boats"]
            }
            missed = [spell for spell in spells if spell[0] not in listed]
        if spells:
            text = f"shore's {v.via} at {r.when(v.t)} did not list all of {[spell[:2] for spell in missed]}"
            forgot = [
                has_lost_the_stage(r, v, boat, version) or has_relapsed(r, boat, version, on)
                for boat, version, on in missed
            ]
            yield not missed, text, forgot and all(forgot) and forgot[0]


def has_lost_the_stage(r: Record, v: Event, boat: str, version: int) -> Any:
    """Shore cannot list a boat if it has lost the stage that let the boat in."""
    widest = max(c.percent for c in r.cohorts if c.version == version and c.t < v.end)
    is_lost = v.releases[version]["staged_percent"] < widest - 0.01
    return is_lost and excuses.shore_forgot(r, r.first_staged(version), v.end)


def has_relapsed(r: Record, boat: str, version: int, t: float) -> Any:
    """A boat that had reported its revert, and then forgot the rollback, cannot tell shore while it is
    alone."""
    seen = [x for x in r.saw_rollbacks(boat).get(version, []) if x < t]
    return seen and excuses.forgot_rollback(r, boat, version, seen, t)


@check(4, 101)
def no_false_alert_is_raised(r: Record) -> Cases:
    for alert in ("twins", "second_shore", "cloned"):
        raised = [v.t for v in r.views["shore"] if alert in v.alerts] + [
            n.t for n in r.all("webhook") if n.body["kind"] == alert
        ]
        yield not raised, raised and f"shore raised `{alert}` at {r.when(min(raised))}, and there was none"
