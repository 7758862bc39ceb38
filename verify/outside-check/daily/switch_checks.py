"""What holds and `may_switch` promise."""

from itertools import pairwise

from events import SLACK, Event
from promises.registry import Cases
from several.history import REFUSED

from .logbook import HOLD_S, Logbook, check

# A yes may be 5 s old when the switch begins. `current` must then be moved and synced before `activate` runs.
YES_S = 5 + 2 * SLACK


def confirmed_holds(r: Logbook) -> list[tuple[Event, str]]:
    """Each order, from shore or from a crew, with each boat that confirmed it."""
    return [
        (c, boat)
        for c in r.given("hold")
        if c.rc == 0
        for boat in (set(c.out["boats"]) - set(c.out["unconfirmed"]) if c.at == "shore" else [c.at])
    ]


@check(50, 52, 211, 313)
def no_clock_or_reboot_shortens_a_hold(r: Logbook) -> Cases:
    """Shore's hold covers every track, and lets a load that has begun finish. The crew's covers one."""
    for c, boat in confirmed_holds(r):
        end = c.t + HOLD_S - SLACK
        for view in r.seen(boat, c.end, end):
            left = view.out["held_for_s"] or 0
            yield view.end + left + SLACK >= end, f"{boat} had {left} s left at {r.when(view.t)}: {r.said(c)}"
        since = c.end + SLACK * (c.at == "shore")
        for track in r.coast.runs if c.at == "shore" else [c.track]:
            early = [r.loaded(new) for _, new in r.moves(boat, track) if since < new.began < end]
            yield not early, f"{early}, after {r.said(c)}"


@check(52, 312)
def no_clock_stretches_a_hold(r: Logbook) -> Cases:
    """A boat may hold for longer by the time that it or shore was off, so only the calm shows the end."""
    for view in [it for it in r.views if it.at != "shore"]:
        left = view.out["held_for_s"] or 0
        is_sound = left == 0 if hasattr(view, "is_final") else left <= HOLD_S
        yield is_sound, f"{view.at} had {left} s of a hold left at {r.when(view.t)}"


@check(360)
def a_boat_switches_only_just_after_a_yes(r: Logbook) -> Cases:
    """Only the default track has `may_switch`. A boat whose detector has no model need not ask."""
    waivers = [c for c in r.given("waive") if c.rc != REFUSED]
    yeses = [e for e in r.all["call"] if (e.hook, e.phase) == ("may_switch", "ok")]
    for boat in r.setup.boats if r.setup.work["has_moments"] else []:
        for old, new in r.moves(boat, "default"):
            is_waived = any(c.release == new.release and boat in c.args and c.t < new.began for c in waivers)
            times = [e.t for e in yeses if (e.at, e.release) == (boat, new.release) and e.t < new.began]
            is_fresh = bool(times) and new.began - times[-1] < YES_S
            last = r.when(times[-1]) if times else "no time"
            yield is_fresh or is_waived or old.tag == "none", f"{r.loaded(new)}, after a yes at {last}"


@check(361)
def a_wait_costs_no_second_check(r: Logbook) -> Cases:
    """Only a new daemon, or something else that the boat had to do meanwhile, may repeat a `check`."""
    for boat in r.setup.boats:
        calls = [e for e in r.all["call"] if (e.at, e.track, e.phase) == (boat, "default", "began")]
        news = [e.t for kind in ("start", "log heard_rollback") for e in r.all[kind] if e.at == boat]
        for one, two in pairwise(calls):
            if one.hook == "may_switch" and one.release == two.release:
                is_new = any(one.t - SLACK < t < two.t for t in news)
                yield two.hook != "check" or is_new, f"{boat} checked {two.release} again at {r.when(two.t)}"
