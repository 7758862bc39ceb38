"""What a transfer costs, relays that are lost, neighbours that only talk, and radios that are unfit."""

import signal
import socket
from collections.abc import Callable
from itertools import count
from time import sleep
from time import time as now

from station import Station

from .sea import Sea, calls, expect, trial, within

DELTA_BYTES = 2_400_000
# Seconds, for a full frame at 4 Mbps.
AIRTIME = 0.003


def publish_a_large_delta(sea: Sea) -> None:
    model = sea.fleet.model("v2", change=DELTA_BYTES)
    sea.must(sea.shore, "publish", model, "--version", 2, "--key", sea.fleet.keys["release"])


def held(sea: Sea, boat: Station) -> float:
    releases = [it for it in sea.status(boat)["releases"] if it["version"] == 2]
    return sum(it["held_bytes"] / it["delta_bytes"] for it in releases)


@trial(23, boats=18)
def a_link_carries_a_delta_twice_at_most(sea: Sea) -> None:
    """As the lab counts: lost frames too, and only links that carried a hundredth of a copy."""
    sea.fleet.relay.sent.clear()
    publish_a_large_delta(sea)
    within(300, "every boat holds it", lambda: all(held(sea, boat) == 1 for boat in sea.boats))
    links = [it / DELTA_BYTES for it in list(sea.fleet.relay.sent.values()) if it >= DELTA_BYTES / 100]
    copies = sum(links) / len(links)
    print(f"    {copies:.2f} copies on average, and {max(links):.2f} at most")
    expect(copies <= 2, "that is over two")


@trial(25, boats=9)
def a_fleet_finishes_without_its_only_relay(sea: Sea) -> None:
    """All has gone through one boat of the middle column. It dies with shore, and the two beside it come
    into range."""
    near, (left, relay, right), far = sea.boats[:3], sea.boats[3:6], sea.boats[6:]
    with sea.faults.cut_off([left.name, right.name]):
        with sea.faults.cut_off([relay.name]):
            publish_a_large_delta(sea)
            sea.must(sea.shore, "stage", 2, "--percent", 100)
            sea.await_version(2, 180, near)
        within(180, "the far boats have a part", lambda: any(held(sea, boat) > 0.3 for boat in far))
        for station in (relay, sea.shore):
            sea.fleet.signal(station, signal.SIGKILL)
        expect(any(held(sea, boat) < 1 for boat in far), "the relay died too late to show anything")
    sea.await_version(2, 180, [left, right, *far])


@trial(46)
def a_neighbour_that_never_tells_what_it_knows_delays_by_20_seconds(sea: Sea) -> None:
    """One boat has a release that no other has, and none of its frames that is long enough for that gets
    through."""
    talker, *others = sea.boats
    # A boat that has just started first waits for a baseline of scores, which is not the wait to be timed.
    sleep(20)
    sea.publish(2)
    within(60, "every boat holds it", lambda: all(held(sea, boat) == 1 for boat in sea.boats))
    sea.publish(3, "--out", bundle := f"{sea.fleet.folder}/untold")
    sea.fleet.relay.longest[talker.name] = 200
    sea.must(talker, "import", bundle)
    sleep(10)
    sea.must(sea.shore, "stage", 2, "--percent", 100)

    def staged(boat: Station) -> bool:
        return any(it["staged_percent"] for it in sea.status(boat)["releases"] if it["version"] == 2)

    within(30, "the others have the stage", lambda: all(map(staged, others)))
    heard = now()
    # Three seconds more, to build and load it.
    within(23, "they run it", lambda: all(boat.has() == "v2" for boat in others))
    expect(all(it["version"] < 3 for it in sea.status(others[0])["releases"]), "the talker was heard")
    print(f"    {max(calls(boat, 'activate')[-1] for boat in others) - heard:.0f} s at most")


def radio_to(sea: Sea, boat: Station, copies: Callable, airtime: float) -> str:
    """An address that leads to the boat. `copies` says how often the nth probe arrives."""
    radio = socket.socket(type=socket.SOCK_DGRAM)
    radio.bind((boat.address, 0))
    radio.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21)

    def carry() -> None:
        daemon, doctor, probes = (boat.address, boat.port), ("", 0), count()
        while True:
            datagram, source = radio.recvfrom(2000)
            if source[1] == boat.port:
                radio.sendto(datagram, doctor)
                continue
            doctor, is_full = source, len(datagram) > 1000
            sleep(airtime * is_full)
            for _ in range(copies(next(probes)) if is_full else 1):
                radio.sendto(datagram, daemon)

    sea.fleet.thread(carry)
    return "{}:{}".format(*radio.getsockname())


@trial(83)
def the_doctor_finds_an_unfit_radio(sea: Sea) -> None:
    patient, neighbour = sea.boats[:2]
    detector = patient.read("driftnet.toml").partition("[detector]")[2]
    for copies, airtime, code, finding in (
        (lambda _: 1, 0, 0, None),
        (lambda n: n % 5 in (0, 2, 4), 0, 0, ("warning", "radio")),
        (lambda n: n % 3 == 0, 0, 1, ("problem", "radio")),
        (lambda _: 1, 4 * AIRTIME, 1, ("problem", "rate")),
        (lambda _: 2, 0, 1, ("problem", "flooding")),
    ):
        address = radio_to(sea, neighbour, copies, airtime)
        radio = f"kind = 'links'\nrate = '4Mbps'\nbind = '{patient.address}:1'\nneighbours = ['{address}']"
        patient.write("probe.toml", f"[radio]\n{radio}\n[detector]{detector}")
        found = sea.must(patient, "doctor", "--config", "probe.toml", code=code, limit=120)["out"]["checks"]
        found = [(it["grade"], it["name"]) for it in found if it["name"] in ("radio", "rate", "flooding")]
        unfit = [it for it in found if it[0] != "ok"]
        expect(len(found) == 3 and unfit == [finding] * bool(finding), f"it found {found}, for {finding}")
