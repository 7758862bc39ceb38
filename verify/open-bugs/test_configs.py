"""A release of the boats' config goes wrong beside a rollback, or a release of the program."""

import platform
import time
from pathlib import Path

from harness.commands import must, office, publish, stage_for_all
from harness.daemons import launch, start
from harness.fleets import config, fleet
from harness.models import model, noise
from harness.network import out_of_range
from harness.outcome import demand, slow, until
from harness.setting import CONTROL, FLEET, PROGRAM, TOP
from harness.status import log, status

CONFIG, OWN_PROGRAM = "driftnet-config", "driftnet"
# The detector is another service. The file `detector` has its version, or `off`.
SERVICE = """[detector]
activate = 'echo $DRIFTNET_VERSION > detector'
stop = 'echo off > detector'
health = 'grep -qv off detector && echo 0.9'
health_every = '1s'
"""
keys: dict[str, Path] = {}


def runs(track: str) -> int | None:
    return status("auk", "--track", track).get("running")


def loaded(service: str = "detector") -> str:
    file = TOP / "auk" / service
    return file.read_text().strip() if file.exists() else "nothing"


def set_sail(*tracks: str) -> None:
    """Starts the stations, and gives them these of Driftnet's own tracks."""
    start("shore")
    launch("auk")
    for track in tracks:
        keys[track] = TOP / office("new-track", track, "--json").json["key"]
        must("import", FLEET / f"{track}.track")
    assert until(lambda: all(runs(track) == 1 for track in tracks), 90), "no tracks"


def release(what: str, track: str) -> None:
    publish(TOP / what, "--yes", "--track", track, key=keys[track])
    stage_for_all(2, "--track", track)


def release_config(text: str) -> None:
    (TOP / "config.toml").write_text(text)
    release("config.toml", CONFIG)


def release_model() -> None:
    publish(model("v2"), "--yes")
    stage_for_all(2)
    assert until(lambda: loaded() == "2", 120), "auk did not load model 2"


@slow
def test_a_failed_trials_detector_runs_a_rolled_back_model() -> None:
    """The service that a failed config has started must not run on with a model that is rolled back.

    In the control the config fails too, but starts no other service."""
    fleet("auk", aboard=SERVICE, started=False)
    set_sail(CONFIG)
    release_model()
    moves = "activate = 'echo off > detector; echo $DRIFTNET_VERSION > other'\nstop = 'echo off > other'\n"
    release_config("[detector]\n" + ("" if CONTROL else moves) + "health = 'cat no-such-score'\n")
    assert until(lambda: "went_back" in log("auk"), 200), "auk did not go back"
    must("rollback", 2, "--track", CONFIG)
    time.sleep(10)
    assert until(lambda: loaded() == "2", 60), "the old service is not running"
    must("rollback", 2)
    until(lambda: "2" not in (loaded(), loaded("other")), 40)
    demand("2" not in (loaded(), loaded("other")), f"the two services have {loaded()} and {loaded('other')}")


@slow
def test_a_late_boat_gives_up_on_a_config_before_its_program_arrives() -> None:
    """A boat that was away for a program, and for a config that needs it, must end on both.

    In the control it has the program before the config is staged."""
    fleet("auk", aboard=SERVICE, started=False)
    for station in "shore", "auk":
        # With no cap, loopback would carry far more than the radio's rate.
        config(station).write_text(config(station).read_text().replace('"20Mbps"', '"2Mbps"\nshare = 0.95'))
    set_sail(OWN_PROGRAM, CONFIG)
    if not CONTROL:
        out_of_range("auk")
    (TOP / "program").mkdir()
    with_helper = f'PATH="$(dirname "$0"):$PATH" exec {PROGRAM} "$@"'
    for name, line in (f"driftnet-{platform.machine()}", with_helper), ("new-helper", "true"):
        (TOP / "program" / name).write_text(f"#!/bin/sh\n{line}\n")
        (TOP / "program" / name).chmod(0o755)
    (TOP / "program/bulk").write_bytes(noise(1, 20_000_000))
    release("program", OWN_PROGRAM)
    assert not CONTROL or until(lambda: runs(OWN_PROGRAM) == 2, 400), "auk did not take the program"
    release_config("[detector]\ncheck = ['new-helper']\n")
    out_of_range()
    assert until(lambda: runs(OWN_PROGRAM) == 2, 400), "auk did not take the program"
    until(lambda: runs(CONFIG) == 2, 120)
    demand(runs(CONFIG) == 2, f"auk has config {runs(CONFIG)}, two minutes after it took the program")
