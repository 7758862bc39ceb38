"""Fleets with one shore, on loopback, whose radio loses nothing."""

import json
import shutil
from collections.abc import Iterable
from pathlib import Path

from harness.commands import new_fleet, office
from harness.daemons import kill, start
from harness.models import model
from harness.network import ports
from harness.setting import TOP

# The two ends of a lone shore's backhaul.
TAKES_GATEWAYS = '[backhaul]\nlisten = "127.0.0.1:7475"\n'
GATEWAY = '[backhaul]\nshores = ["127.0.0.1:7475"]\n'


def make_stations(boats: list[str], first: Path, *options: object) -> None:
    new_fleet(first, *options)
    office("enrol", "--out", TOP, *boats)
    office("new-shore", "--out", "shore")


def certify(*stations: str) -> None:
    for name in stations:
        office("certify", name, "--out", f"{name}/identity")


def config(station: str) -> Path:
    return TOP / station / "driftnet.toml"


def radio_table(own: str, near: Iterable[str]) -> str:
    others = json.dumps([address for address in near if address != own])
    return f'[radio]\nkind = "links"\nrate = "20Mbps"\nbind = "{own}"\nneighbours = {others}\n'


def _address(station: str) -> str:
    return f"127.0.0.1:{ports.setdefault(station, 22000 + len(ports))}"


def configure(station: str, near: Iterable[str], tables: str = "") -> None:
    config(station).write_text(radio_table(_address(station), map(_address, near)) + tables)


def fleet(*boats: str, aboard: str = "", ashore: str = "", started: bool = True) -> None:
    """Every station hears every other. The first model is `model("v1")`."""
    make_stations(list(boats), model("v1"))
    for name in "shore", *boats:
        configure(name, ["shore", *boats], ashore if name == "shore" else aboard)
        if started:
            start(name)


def lose_shore() -> None:
    kill("shore")
    shutil.rmtree(TOP / "shore")
