"""The backhaul lacks what the radio has: rollbacks first, progress that outlasts a break, whole models."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.commands import must, publish, run, stage_for_all
from harness.daemons import kill, start
from harness.gateway import carried_bytes, fade, gateway_fleet, held_bytes, set_link_rate
from harness.mesh import line
from harness.models import model, noise
from harness.network import shell
from harness.outcome import demand, slow, until
from harness.setting import CONTROL
from harness.status import all_have_reported, events, running, status, versions


def lone_gateway(kbps, kind="links"):
    """Shore has met one boat by radio, which is gone, and is left with a gateway on a satellite link."""
    gateway_fleet(model("v1"), [("shore", "tern"), ("shore", "gate")], kbps, kind)
    kill("tern")


def gateway_with_a_history(large):
    """The gateway has heard so many releases of 9 MB, and 64 small ones. Its link then slows to 128 kbps.

    Returns the last version, which it runs."""
    lone_gateway(100_000)
    last = large + 65
    for version in range(2, last + 1):
        head = noise(version, 9_000_000 if version < large + 2 else 2000)
        publish(model("next", head=head), "--version", version, "--yes", "--base", 1)
    stage_for_all(last)
    assert until(lambda: running("gate") == last, 90), "the gateway did not load the last release"
    set_link_rate(128)
    return last


@slow
def test_a_rollback_never_reaches_a_gateway_whose_link_fades():
    """Twelve rollbacks must cross a link that fades for 12 s in each minute, within three connections.

    In the control the fleet has had no large releases."""
    last = gateway_with_a_history(0 if CONTROL else 120)
    bad = range(last - 11, last + 1)
    with ThreadPoolExecutor(13) as pool:
        fading = pool.submit(fade, 16)
        time.sleep(10)
        list(pool.map(lambda version: must("rollback", version), bad))
        fading.result()
    for connection in range(3):
        if connection:
            fade(12)
        time.sleep(48)
        heard = {event["version"] for event in events("gate", "heard_rollback")}
        if len(heard) == len(bad):
            break
    demand(len(heard) == len(bad), f"the gateway heard {len(heard)} of {len(bad)} rollbacks")


@slow
def test_a_rollback_waits_behind_forgotten_manifests():
    """A gateway that lacks nothing, and has just reconnected, must hear a rollback within a minute.

    In the control the fleet has had no large releases."""
    last = gateway_with_a_history(0 if CONTROL else 120)
    shell("ip link set sat down")
    assert until(lambda: not status()["fleet"]["gateways"], 30), "the connection did not drop"
    shell("ip link set sat up")
    assert until(lambda: status()["fleet"]["gateways"], 60), "the gateway did not come back"
    time.sleep(5)
    ordered = time.monotonic()
    must("rollback", last)
    heard = until(lambda: events("gate", "heard_rollback"), 160)
    took = time.monotonic() - ordered
    demand(heard and took < 60, f"{'heard' if heard else 'not heard'} after {took:.0f} s")


def test_an_island_behind_a_gateway_never_catches_up():
    """Two boats behind a gateway that was off for 25 releases must catch up, or shore must alert.

    In the control they miss 12 releases."""
    last, weights = 13 if CONTROL else 26, noise(1, 200_000)
    gateway_fleet(model("v1", weights=weights), [("shore", "tern"), ("gate", "auk")])
    kill("gate", "tern")
    for version in range(2, last + 1):
        publish(model("next", weights=weights, head=noise(version, 2000)), "--version", version, "--yes")
    stage_for_all(last)
    start("gate", "tern")
    assert until(lambda: running("tern") == last, 120), "the boat beside shore did not catch up"
    has_caught_up = until(lambda: running("gate") == running("auk") == last, 200, 2)
    alerts = status()["fleet"]["alerts"]
    demand(has_caught_up or alerts, f"they run {running('gate')} and {running('auk')}; alerts: {alerts}")


def test_a_gateway_throws_away_all_that_it_is_sent():
    """A gateway that was off for eight releases of 45 MB must keep over half of what its link then carries.

    In the control it is on while they are published."""
    lone_gateway(128)
    if not CONTROL:
        kill("gate")
    for version in range(2, 10):
        publish(model("next", weights=noise(version, 45_000_000)), "--version", version, "--yes")
        time.sleep(6 if CONTROL else 0)
    stage_for_all(9)
    if not CONTROL:
        start("gate")
    assert until(lambda: len(versions("gate")) == 9, 55), "the gateway lacks manifests"
    time.sleep(40)
    carried_before, held_before = carried_bytes(), held_bytes()
    time.sleep(120)
    sent, kept = carried_bytes() - carried_before, held_bytes() - held_before
    demand(kept > 500_000 and sent < 2 * kept, f"it kept {kept} of {sent} bytes")


def test_a_gateway_whose_link_fades_gets_no_chunk():
    """After four minutes on a link that fades for 12 s in each, a gateway must hold part of a release.

    In the control the link does not fade."""
    lone_gateway(128, kind="channel")
    publish(model("v2", weights=noise(2, 45_000_000)), "--version", 2, "--yes")
    stage_for_all(2)
    for _ in range(4):
        time.sleep(48)
        (time.sleep if CONTROL else fade)(12)
    assert carried_bytes() > 1_500_000 or held_bytes(), "the link carried too little"
    demand(held_bytes() > 0, f"it holds {held_bytes()} of the {carried_bytes()} bytes that were carried")


def test_a_shore_that_hears_only_a_gateway_signs_no_stage():
    """A shore that restarts, and hears boats only through a gateway, must sign a stage that they then run.

    In the control shore does not restart."""
    air = gateway_fleet(model("v1"), line("shore", "auk", "gate"))
    publish(model("v2"), "--version", 2, "--yes")
    air.cut("shore", "auk")
    if not CONTROL:
        kill("shore")
        start("shore")
    assert until(all_have_reported, 90), "no reports came through the gateway"
    assert until(lambda: status("gate")["records"] == status()["records"], 30), "the gateway is not in step"
    time.sleep(60)
    staged = run("stage", 2, "--percent", 100)
    demand(staged.code == 0 and until(lambda: running("auk") == 2, 90), f"`stage` gave {staged}")
