"""What a command confirms or refuses."""

import math
from typing import Any

from events import PARTLY, SECOND_UNWRITABLE, SLACK, UNANSWERED, UNSYNCED, UNWRITABLE, Event
from record import Record

from . import excuses
from .registry import Cases, check


def effect_is_shown(r: Record, c: Event, v: Event) -> bool | None:
    """Whether this view has the effect of this command, or None if it cannot tell."""
    release = v.releases.get(c.version)
    if c.verb == "publish":
        if v.via != "status" or not release:
            return False if v.via == "status" else None
        spoilt = any(f.file.startswith(f"chunks/{c.version}-") for f in r.faults(c.at, ["corrupt"], 0, v.end))
        # Bytes that went with a disk come back by air, after the records. The end of the run shows
        # whether they did.
        return (
            spoilt
            or not r.on_disk(c.at, c.saved, v.end)
            or release["rolled_back"]
            or r.is_too_old(c.version, v.end)
            or release["held_bytes"] == release["delta_bytes"]
        )
    if c.verb == "rollback":
        return release["rolled_back"] if release else None
    if c.verb == "stage":
        return (
            bool(release) and (release["rolled_back"] or release["staged_percent"] >= c.out["percent"] - 0.01)
            if release or v.via == "status"
            else None
        )
    if c.verb == "import" and hasattr(c, "carried") and not r.faults(c.source, ["down"], c.t - 60, c.t):
        return all(v.releases[x]["rolled_back"] for x in c.carried if x in v.releases)
    if c.verb == "pause" and v.fleet and (v.fleet["rollout"] or {}).get("version") == c.version:
        undone = any(d.end > c.t and d.t < v.end for d in r.orders("resume", "begin", "promote"))
        return None if undone else v.fleet["rollout"]["paused"]
    return None


@check(6, 8, 57, 58, 71, 72)
def what_a_command_confirmed_stays(r: Record) -> Cases:
    for c in [c for c in r.orders("publish", "rollback", "stage", "import", "pause") if c.rc == 0]:
        misses = [v for v in r.views[c.at] if v.t > c.end and effect_is_shown(r, c, v) is False]
        # It is honest to answer from an old disk while saying that it has not caught up.
        causes = [(v, why_missing(r, c, v)) for v in misses if v.sure or r.on_disk(c.at, c.saved, v.end)]
        v, excuse = min(causes, key=lambda miss: bool(miss[1]), default=(None, None))
        yield not v, v and f"{r.said(c)} exited 0, and its {v.via} lacked that at {r.when(v.t)}", excuse


def why_missing(r: Record, c: Event, v: Event) -> Any:
    if r.on_disk(c.at, c.saved, v.end):
        return None
    if c.at == "shore":
        return excuses.shore_forgot(r, c.saved, v.end, confirmed=True)
    lacking = [
        x for x in getattr(c, "carried", [c.version]) if x in v.releases and not v.releases[x]["rolled_back"]
    ]
    return excuses.forgot_rollback(r, c.at, lacking[0], [c.saved], v.end)


@check(57, 60, 66)
def an_order_that_is_synced_nowhere_says_so_and_is_in_force(r: Record) -> Cases:
    for c in r.orders(
        "publish", "rollback", "stage", "import", "pause", "resume", "begin", "promote", "retry"
    ):
        faults = r.faults(c.at, [*UNWRITABLE, *SECOND_UNWRITABLE], c.t, c.end)
        throughout = {f.what for f in faults if f.t < c.t - SLACK and f.end > c.end}
        if c.rc == UNSYNCED:
            yield (
                bool(faults) or r.died_under(c),
                f"{r.said(c)} exited {c.rc}, though it could have been synced",
            )
            until = min([f.t for f in r.faults(c.at, ["down"], c.end, math.inf)], default=math.inf)
            later = [v for v in r.views[c.at] if c.end < v.t and v.end < until]
            lacking = [
                v for v in later if c.verb in ("rollback", "pause") and effect_is_shown(r, c, v) is False
            ]
            yield not lacking, f"{r.said(c)} exited {c.rc}, and was not in force"
        elif c.rc == 0 and c.verb == "rollback" and throughout & {"read_only", "second_read_only"}:
            yield was_saved_earlier(r, c), f"{r.said(c)} exited 0, and a place could not be written"


def was_saved_earlier(r: Record, c: Event) -> bool:
    """Whether the station knew of this rollback while it could write to a place that it still has."""

    def is_in_data(t: float) -> bool:
        return r.on_disk(c.at, t, c.end) and not r.faults(c.at, ["read_only", "hung"], t - SLACK, t + SLACK)

    known = [t for t in r.saw_rollbacks(c.at)[c.version] if t < c.t]
    return any(is_in_data(t) or r.reaches_second(c.at, t, c.end, confirmed=False) for t in known)


@check(6, 63, 77, 88)
def a_restored_shore_holds_its_answers(r: Record) -> Cases:
    for swap in [swap for swap in r.all("disk", "shore") if swap.how == "restored"]:
        cuts = [f.end for f in r.faults(None, ["cut"], swap.t, swap.t) if f.island == ["shore"]]
        cuts = [
            end
            for end in cuts
            if len({tuple(f.island) for f in r.faults(None, ["cut"], swap.t, end)} - {()}) == 1
        ]
        imports = [c.t for c in r.orders("import") if c.at == "shore" and c.end > swap.t]
        alone = min([max(cuts, default=swap.t), *imports])
        for c in r.orders("wait", "publish", "export"):
            if c.at == "shore" and swap.t < c.t and c.end < alone:
                # A rollback is final, so to tell of one is always true.
                yield c.rc != 0, f"{r.said(c)} exited 0, before the restored shore had met a boat"
        for a in [a for a in r.audited("staged") if a.by == "shore" and a.t > swap.t + SLACK]:
            ordered = any(c.end > swap.t and c.t < a.t for c in r.orders("resume", "begin", "promote"))
            yield (
                ordered or r.is_repeat(a),
                f"shore was restored at {r.when(swap.t)}, and staged {a.version} unbidden at {r.when(a.t)}",
            )


@check(1, 4, 97)
def no_running_station_is_said_to_be_down(r: Record) -> Cases:
    for at in r.stations:
        for start in r.all("start", at):
            until = min(
                [
                    e.t
                    for e in r.faults(at, ["down"], start.t + 1, math.inf) + r.all("exit", at)
                    if e.t > start.t
                ]
                + [math.inf]
            )
            said = [
                c
                for c in r.all("command", at)
                if c.rc == 1
                and "is not running" in c.err[-200:]
                and "--timeout" not in c.args
                and c.end < until - SLACK
            ]
            said = [
                c for c in said if c.t > start.t and r.time_without(at, ["paused", "hung"], start.t, c.t) > 3
            ]
            disk = [f.what for f in r.faults(at, UNWRITABLE, start.t, start.t)]
            yield (
                not said,
                said
                and f"{at} started at {r.when(start.t)} (disk: {disk}), "
                f"and {r.said(said[0])} said that it was not running",
            )


def could_not_know(r: Record, c: Event) -> Any:
    """Shore had lost both places since that number was published, and no boat in range had it to tell."""
    published = [d.end for d in r.orders("publish", version=getattr(c, "about", 0)) if d.end < c.end]
    if not published or not excuses.shore_forgot(r, published[-1], c.end, confirmed=True):
        return None
    swap = [swap for swap in r.all("disk", "shore") if swap.t < c.end][-1:]
    # With both places blank it cannot even tell that it is not a new fleet's, which must work at once.
    since = c.end - 10 if swap and swap[0].how == "blank" else c.end - SLACK

    def has_it(boat: str) -> Any:
        return any(
            c.about in v.releases and v.end < since and r.on_disk(boat, v.t, c.end)
            for v in r.views.get(boat, [])
        )

    told = any(
        has_it(boat) and r.in_touch("shore", boat, since, c.end) for boat in r.setup.neighbours["shore"]
    )
    return not told and excuses.SHORE_FORGOT


@check(60, 63, 64, 67, 102)
def refusals_are_real(r: Record) -> Cases:
    for c in r.commands:
        if hasattr(c, "forbidden"):
            yield c.rc != 0, f"{r.said(c)} was accepted: {c.forbidden}", c.rc == 0 and could_not_know(r, c)
        if r.was_refused(c):
            done = [a for a in r.audit if a.who == c.who]
            yield (
                not done,
                done
                and f"{r.said(c)} failed with {c.err.strip()!r}, "
                f"yet it {done[0].action} at {r.when(done[0].t)}",
            )


# The only reasons for which a sound command may be refused, and the commands that may be given each.
REASONS = {
    "rolled back": ("publish", "stage"),
    "compared": ("stage",),
    "no rollout": ("pause", "resume"),
    "no version": ("rollback",),
    "is being activated": ("hold",),
}


@check(60, 61)
def a_sound_command_is_carried_out(r: Record) -> Cases:
    for c in [c for c in r.commands if getattr(c, "is_sound", False)]:
        # A daemon has three seconds from its start to open its socket.
        was_up = not r.faults(c.at, ["down", "paused"], c.t - 3, c.end + SLACK)
        has_reason = any(words in c.err and c.verb in verbs for words, verbs in REASONS.items())
        is_excused = not was_up or has_reason or would_narrow(r, c) or has_missed_the_key(r, c)
        yield c.rc == 0 or is_excused, f"{r.said(c)} exited {c.rc}, at a station that was running: {c.err}"


def would_narrow(r: Record, c: Event) -> bool:
    """After a `publish` that failed, the pipeline stages the version before it again."""
    if c.verb != "stage" or "stages only widen" not in c.err:
        return False
    earlier = [d for d in r.orders("stage", version=c.version) if d.t < c.t and not r.was_refused(d)]
    return any(float(r.option(d, "--percent")) > float(r.option(c, "--percent")) for d in earlier)


def has_missed_the_key(r: Record, c: Event) -> bool:
    """A boat cannot take a rollout key before it has heard the rotation that brings it in, and must say
    so."""
    rotated = max([d.end for d in r.orders("rotate") if "rollout" in d.args and d.t < c.t] + [0])
    heard = [e.line["number"] for e in r.logged(c.at, "heard_amendment") if r.started(c.at, c.t) < e.t < c.t]
    return "missed a rotation" in c.err and max(heard, default=0) < r.amendments(rotated + 1e-6)


def lacks_the_rollout_key(r: Record, restore: Event) -> bool:
    """The runbook asks for a backup from after the last `rotate rollout`, and `restore` may refuse an
    older one."""
    taken = next(c.t for c in r.orders("backup") if c.args[1] == restore.args[1])
    rotated = any("rollout" in c.args and c.rc == 0 and taken < c.t < restore.end for c in r.orders("rotate"))
    return rotated and "rollout key" in restore.err


def may_end_half_way(r: Record, c: Event) -> Any:
    hindered = c.args[0] == "import" and (r.died_under(c) or r.faults(c.at, UNWRITABLE, c.t, c.end))
    return c.rc == PARTLY and (hindered or "--wait" in c.args)


@check(61, 62, 79)
def commands_answer_in_time_and_in_form(r: Record) -> Cases:
    for c in r.all("command"):
        allowed = 40 + int((r.option(c, "--timeout") or "0s")[:-1])
        took = r.time_without(c.at, ["down", "paused", "hung"], c.t, c.end)
        yield took < allowed, f"{r.said(c)} had no answer for {took:.0f} s: {c.err.strip()[-150:]!r}"
        if c.rc >= 0:
            formed = (
                isinstance(c.out, dict)
                if c.rc in (0, 3, 4, 5, 9)
                else (c.rc in (1, UNSYNCED, UNANSWERED) or may_end_half_way(r, c)) and c.err.strip()
            )
            yield bool(formed), f"{r.said(c)} exited {c.rc} with {str(c.out)[:80]!r} and {c.err[-200:]!r}"
        if c.args[0] == "restore" and not lacks_the_rollout_key(r, c):
            yield c.rc == 0, f"{r.said(c)} could not restore a backup that was confirmed: {c.err}"


@check(77, 78)
def waiting_ends_with_the_true_exit_code(r: Record) -> Cases:
    for c in [c for c in r.orders("wait", "begin") if "--timeout" in c.args and c.rc >= 0]:
        seen = [t for t in r.saw_rollbacks("shore").get(c.version, []) if t < c.t]
        newer = any(
            d.t < c.end and d is not c and (d.version != c.version or d.verb == "begin")
            for d in r.orders("begin", "stage")
            if d.version >= c.version
        )
        begun = [d for d in r.orders("begin", version=c.version) if d.rc == 0 and d.end < c.t] or [
            a for a in r.audit if a.who == c.who
        ]
        complete = [
            a for a in r.audited("ended", c.version) if a.detail == "complete" and a.t < c.end + SLACK
        ]
        true = {
            0: any(not a.who for a in complete) and not seen and c.version not in r.sick,
            9: any(a.who for a in complete) and not seen,
            3: r.forbidden[c.version] < c.end,
            4: c.end - c.t > int(r.option(c, "--timeout")[:-1]) - SLACK,
            5: newer,
            UNSYNCED: r.faults("shore", [*UNWRITABLE, *SECOND_UNWRITABLE], c.t, c.end),
            1: not begun
            or bool(
                r.faults("shore", ["down"], c.t - 3, c.t)
                or [e for e in r.all("exit", "shore") if abs(e.t - c.t) < 3]
            ),  # Once it is waiting, a restart must not end that.
        }.get(1 if c.rc in (UNANSWERED, PARTLY) else c.rc)
        ordered = min([d.t for d in r.orders("begin", version=c.version)] + [c.t])
        yield (
            bool(true),
            f"{r.said(c)} exited {c.rc}: "
            f"{(c.out['text'] if isinstance(c.out, dict) else c.err.strip()[-200:])!r}",
            c.rc in (1, PARTLY) and excuses.shore_forgot(r, ordered, c.end),
        )
