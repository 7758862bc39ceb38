"""Fleets with three shores on real etcd, in which every station hears every other.

Each shore has a network of its own, with one cable to the radio and one to the backhaul."""

import json
import time

from harness.commands import new_fleet, office
from harness.daemons import start
from harness.detectors import SCORED_BY_MODEL
from harness.etcd import HOSTS, start_members
from harness.fleets import config, radio_table
from harness.models import retrained
from harness.network import own_network, shell
from harness.outcome import until
from harness.setting import TOP
from harness.status import all_have_scores, status

SHORES = tuple(HOSTS)
FIRST, WEST, EAST = SHORES
RADIO, BACKHAUL = "air", "haul"
_NETS = {RADIO: "198.51.100", BACKHAUL: "192.0.2"}
# The address of each station's radio.
radios = {name: f"{_NETS[RADIO]}.{number}:22000" for number, name in enumerate(SHORES, 1)}


def _every_shore(port: int) -> str:
    return json.dumps([f"{host}:{port}" for host in HOSTS.values()])


BACKHAUL_TABLE = f"""[backhaul]
listen = "0.0.0.0:7475"
shores = {_every_shore(7475)}
etcd = {_every_shore(2379)}
"""


def _lay_cables() -> None:
    for number, (net, prefix) in enumerate(_NETS.items(), 1):
        # A bridge with no address of its own borrows a cable's, which can change as cables are added.
        shell(f"ip link add name {net} address 02:00:00:00:00:0{number} up type bridge")
        shell(f"ip address add {prefix}.254/24 dev {net}")
    for place, name in enumerate(SHORES):
        holder = own_network(name)
        for net, prefix in _NETS.items():
            shell(f"ip link add name {net}{place} type veth peer name {net} netns {holder}")
            shell(f"ip link set dev {net}{place} up master {net}")
            shell(f"ip address add {prefix}.{place + 1}/24 dev {net}; ip link set dev {net} up", at=name)


def make_shore(name: str) -> None:
    office("new-shore", *([] if name == FIRST else ["--name", name]), "--out", name)
    office("certify", name, "--host", HOSTS[name], "--out", f"{name}/identity")


def leader() -> str | None:
    views = (view for name in SHORES for view in (status(name).get("fleet") or {}).get("shores", []))
    return next((view["name"] for view in views if view["leads"]), None)


def scored_shores(*boats: str) -> None:
    """Returns once a shore leads, and every boat has reported the score of its model."""
    _lay_cables()
    new_fleet(retrained("v1"))
    office("enrol", "--out", TOP, *boats)
    radios.update({name: f"{_NETS[RADIO]}.254:{port}" for port, name in enumerate(boats, 22001)})
    tables = dict.fromkeys(boats, SCORED_BY_MODEL)
    for name in SHORES:
        make_shore(name)
        tables[name] = BACKHAUL_TABLE
    for name, text in tables.items():
        config(name).write_text(radio_table(radios[name], radios.values()) + text)
    start_members(*SHORES)
    start(*SHORES, *boats)
    assert until(leader, 60), "no shore leads"
    assert until(all_have_scores, 90), "some boat reports no score"
    time.sleep(3)
