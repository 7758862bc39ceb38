"""Fleets with one shore, on loopback, whose radio loses nothing."""

import json
import shutil
from collections.abc import Iterable
from pathlib import Path

from harness.commands import must, office
from harness.daemons import kill, start
from harness.detectors import COMPLETE, adjustable
from harness.models import model, tuned
from harness.network import ports
from harness.outcome import until
from harness.setting import FLEET, TOP
from harness.status import JSON_LOG, NOTIFY, all_have_scores, status

# The two ends of a lone shore's backhaul.
TAKES_GATEWAYS = '[backhaul]\nlisten = "127.0.0.1:7475"\n'
GATEWAY = '[backhaul]\nshores = ["127.0.0.1:7475"]\n'


def make_stations(boats: list[str], first: Path, *options: object) -> None:
    must("new-fleet", FLEET, "--model", first, *options, at=".")
    office("enrol", "--out", TOP, *boats)
    office("new-shore", "--out", "shore")


def certify(*stations: str) -> None:
    for name in stations:
        office("certify", name, "--out", f"{name}/identity")


def config(station: str) -> Path:
    return TOP / station / "driftnet.toml"


def radio_table(own: str, near: Iterable[str], rate: str) -> str:
    others = json.dumps([address for address in near if address != own])
    return f'[radio]\nkind = "links"\nrate = "{rate}"\nbind = "{own}"\nneighbours = {others}\n'


def _address(station: str) -> str:
    return f"127.0.0.1:{ports.setdefault(station, 22000 + len(ports))}"


def configure(station: str, near: Iterable[str], tables: str = "", rate: str = "20Mbps") -> None:
    config(station).write_text(radio_table(_address(station), map(_address, near), rate) + tables)


def fleet(*boats: str, aboard: str = "", ashore: str = "", started: bool = True) -> None:
    """Every station hears every other. The first model is `model("v1")`."""
    make_stations(list(boats), model("v1"))
    for name in "shore", *boats:
        configure(name, ["shore", *boats], ashore if name == "shore" else aboard)
        if started:
            start(name)


def watched_fleet(*boats: str, aboard_first: str = COMPLETE) -> None:
    """As `fleet`, at 2 Mbps and from `tuned("v1")`. It keeps its events, loads and notifications."""
    make_stations(list(boats), tuned("v1"))
    tables = {"shore": NOTIFY, boats[0]: aboard_first} | dict.fromkeys(boats[1:], COMPLETE)
    for name, text in tables.items():
        configure(name, tables, JSON_LOG + text, "2Mbps")
    start("shore", *boats)
    assert until(lambda: status()["fleet"]["recovered"], 60), "shore has met no boat"


def ring_model(version: int) -> Path:
    return tuned(f"v{version}", 50_000, 500)


def ring_fleet(count: int, usual: str = "0.95", every: str = "1s") -> list[str]:
    """Each boat hears shore and six others, and has an adjustable score. Returns the boats' names."""
    boats = [f"boat{number:02}" for number in range(count)]
    make_stations(boats, ring_model(1))
    configure("shore", boats, NOTIFY, "2Mbps")
    for place, boat in enumerate(boats):
        near = {"shore", *(boats[(place + step) % count] for step in range(-3, 4))}
        configure(boat, sorted(near), adjustable(usual, every), "2Mbps")
    start("shore", *boats)
    assert until(all_have_scores, 120), "some boat reports no score"
    return boats


def lose_shore() -> None:
    kill("shore")
    shutil.rmtree(TOP / "shore")


def restore_shore(backup: Path) -> None:
    """Loses shore, and restores it without starting it."""
    lose_shore()
    must("restore", backup, "--out", TOP / "shore", at=".")
