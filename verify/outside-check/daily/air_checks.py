"""What is promised of orders about the air, of other traffic and of several radios."""

import bisect
import math
from collections.abc import Iterator
from itertools import pairwise

from air import HEADERS, WINDOW
from events import REVERT_S, SLACK, Event
from promises.registry import Cases
from several.history import REFUSED
from wire import MAX_DATAGRAM

from .logbook import Logbook, check

# Half a minute of traffic counts as steady, and the word then has as long again to spread.
NOTICE_S = 60
# The most and the least of the time that spells take beside other traffic.
MOST_SHARE, LEAST_SHARE = 0.58, 0.2
# A share is measured in whole frames, and by when the daemon sent them and not by when it meant to.
ROUNDING = 1.05


def length_s(c: Event) -> int:
    return int(next(it for it in c.args if it.endswith("s") and it[0].isdigit())[:-1])


def pauses(r: Logbook) -> Iterator[tuple[Event, set[str], float]]:
    """Each confirmed pause, the stations that confirmed it, and when it ran out or another order came."""
    orders = [c for c in r.given("deliveries") if c.rc != REFUSED]
    for c in [it for it in orders if it.args[1] == "pause" and it.rc == 0 and it.out["air_order"]]:
        until = min([c.t + length_s(c) - SLACK] + [it.t for it in orders if it.t > c.t])
        yield c, set(r.setup.boats) - set(c.out["air_order"]["unconfirmed"]), until


def symbols(r: Logbook, station: str, radio: int, since: float, until: float) -> list[float]:
    times: list[float] = next((e.times for e in r.all["symbols"] if (e.at, e.radio) == (station, radio)), [])
    return times[bisect.bisect(times, since) : bisect.bisect(times, until)]


def fullest(r: Logbook, times: list[float], window: float) -> float:
    """The greatest share of any window of that length that these symbols took."""
    most = max((bisect.bisect(times, t + window) - at for at, t in enumerate(times)), default=0)
    return most * (MAX_DATAGRAM + HEADERS) * 8 / (r.setup.work["mbps"] * 1e6) / window


@check(340)
def a_confirmed_pause_holds_through_restarts_and_wrong_clocks(r: Logbook) -> Cases:
    for c, boats, until in pauses(r):
        for view in [it for boat in sorted(boats) for it in r.seen(boat, c.end, until)]:
            order = view.out.get("air_order") or {}
            is_sound = order.get("allowance") == "paused" and order["left_s"] <= length_s(c)
            yield is_sound, f"{view.at} showed the order {order} at {r.when(view.t)}, after {r.said(c)}"


@check(340)
def no_symbol_goes_to_boats_that_have_paused(r: Logbook) -> Cases:
    """No model is corrupted in these runs, so no boat needs bytes to get a sound one."""
    for c, boats, until in pauses(r):
        for number, radio in enumerate(r.harbour.radios, 1):
            for station, neighbours in radio["in_range"].items():
                if {station, *neighbours} <= {*boats, "shore"} and c.end + SLACK < until:
                    sent = symbols(r, station, number, c.end + SLACK, until)
                    first = sent and r.when(sent[0])
                    yield not sent, f"{station} sent {len(sent)} symbols from {first}, after {r.said(c)}"


@check(341)
def a_paused_boat_keeps_its_chunks(r: Logbook) -> Cases:
    """A power cut may take a chunk that was not yet synced, and a rollback frees a delta."""
    for c, boats, until in pauses(r):
        for one, two in [it for boat in sorted(boats) for it in pairwise(r.seen(boat, c.t, until))]:
            for release, then in one.releases.items() if not r.faults([one.at], one.t, two.end) else []:
                now = two.releases.get(release, then)
                if 0 < then["held_bytes"] < then["delta_bytes"] and not now["rolled_back"]:
                    yield (
                        now["held_bytes"] >= then["held_bytes"],
                        f"{one.at} lost {release} by {r.when(two.t)}",
                    )


@check(340)
def an_ordered_cap_holds(r: Logbook) -> Cases:
    """Only the station's own symbols are counted, from when it says that the cap binds it."""
    for e in [it for it in r.all["log deliveries"] if isinstance(it.allowance, dict)]:
        later = [
            it.t for kind in ("log deliveries", "start") for it in r.all[kind] if it.at == e.at and it.t > e.t
        ]
        until = min([e.t + e.seconds - SLACK, *later])
        for number in range(1, len(r.harbour.radios) + 1):
            if sent := symbols(r, e.at, number, e.t + SLACK, until):
                share = fullest(r, sent, WINDOW)
                text = f"{e.at} took {share:.0%} of radio {number} under {e.allowance}, from {r.when(e.t)}"
                yield share <= e.allowance["capped"] / 100 * ROUNDING, text


@check(340, 342)
def an_order_about_the_air_ends(r: Logbook) -> Cases:
    """All the air ends for good on a boat that restarts. No order is left at the end of the calm."""
    first_seen: dict[tuple, float] = {}
    for view in [it for it in r.views if it.at != "shore"]:
        order = view.out.get("air_order") or {"allowance": "usual"}
        text = f"{view.at} showed the order {order} at {r.when(view.t)}"
        if order["allowance"] == "all":
            since = first_seen.setdefault((view.at, order["number"]), view.end)
            yield not any(e.at == view.at and since < e.t < view.t for e in r.all["start"]), text
        if hasattr(view, "is_final"):
            yield order["allowance"] == "usual", text


def must_yield(r: Logbook, station: str, since: float, until: float) -> bool:
    """Whether word of other traffic had the time and a way to reach the station, and no order lifted it."""
    since -= NOTICE_S
    leases = [e for e in r.all["log deliveries"] if e.allowance == "all" and e.at == station]
    if not any(e.t < since for e in r.all["other_traffic"]):
        return False
    if any(e.t - SLACK < until and since + NOTICE_S < e.t + e.seconds + SLACK for e in leases):
        return False
    return station in r.reach(set(r.harbour.hosts), since, until, (r.harbour.busy,))


@check(387, 388)
def a_station_yields_on_the_radio_with_other_traffic_and_on_no_other(r: Logbook) -> Cases:
    began = min((e.t for e in r.all["other_traffic"]), default=math.inf)
    for view in r.views:
        for radio in view.out.get("sharing") or []:
            share = radio["yielding"]["share"]
            text = f"{view.at} showed a share of {share} on radio {radio['radio']} at {r.when(view.t)}"
            if radio["radio"] != r.harbour.busy or view.end < began:
                yield share == 1, text
            elif must_yield(r, view.at, view.t, view.end):
                yield LEAST_SHARE <= round(share, 2) <= MOST_SHARE, text


@check(387)
def a_station_that_yields_rests_between_its_symbols(r: Logbook) -> Cases:
    """Each second is held to the share, so that a station cannot make up for a long spell by a long rest."""
    for e in [it for it in r.all["symbols"] if it.radio == r.harbour.busy]:
        for since in sorted({t // WINDOW * WINDOW for t in e.times}):
            if must_yield(r, e.at, since, since + WINDOW):
                share = fullest(r, symbols(r, e.at, e.radio, since, since + WINDOW), 1)
                yield (
                    share <= MOST_SHARE * ROUNDING,
                    f"{e.at} took {share:.0%} of a second after {r.when(since)}",
                )


@check(341, 389)
def a_rollback_takes_any_radio_and_waits_for_no_order(r: Logbook) -> Cases:
    """Each boat that has a way from shore must hear it in the time that a revert may take."""
    for (station, release), t in r.heard.items():
        for boat in sorted(r.reach({station}, t, t + REVERT_S) - {station}) if station == "shore" else []:
            heard = r.heard.get((boat, release), math.inf)
            yield (
                heard < t + REVERT_S,
                f"{release} was rolled back at {r.when(t)}; {boat} heard at {r.when(heard)}",
            )


@check(23, 390)
def a_link_carries_two_copies_at_most_over_all_its_radios(r: Logbook) -> Cases:
    """As the lab counts: lost frames too. Every other message counts as well."""
    deltas = sum(c.out["delta_bytes"] for c in r.given("publish") if c.rc == 0)
    for e in r.all["links"] if r.harbour.radios[1:] else []:
        copies = sum(size for *_, size in e.sent) / len(e.sent) / deltas
        yield copies <= 2, f"a link carried {copies:.2f} copies on average"
