"""Fleets with up to three shores on real etcd, in which every station hears every other.

Each shore has a network of its own, with one cable to the radio and one to the backhaul."""

import json
import shutil
import time

from harness.commands import must, office
from harness.daemons import kill, start
from harness.detectors import COMPLETE, SCORED_BY_MODEL, loaded
from harness.etcd import HOSTS, kill_members, start_members
from harness.fleets import config, radio_table
from harness.models import retrained
from harness.network import own_network, shell
from harness.outcome import until
from harness.setting import FLEET, TOP
from harness.status import NOTIFY, all_have_scores, status

SHORES = tuple(HOSTS)
FIRST, WEST, EAST = SHORES
RADIO, BACKHAUL = "air", "haul"
_NETS = {RADIO: "198.51.100", BACKHAUL: "192.0.2"}
# The address of each station's radio.
radios = {name: f"{_NETS[RADIO]}.{number}:22000" for number, name in enumerate(SHORES, 1)}


def _every_shore(port: int) -> str:
    return json.dumps([f"{host}:{port}" for host in HOSTS.values()])


_GATEWAY_TABLE = f"[backhaul]\nshores = {_every_shore(7475)}\n"
BACKHAUL_TABLE = f'{_GATEWAY_TABLE}listen = "0.0.0.0:7475"\netcd = {_every_shore(2379)}\n'


def unplug(shore: str, *nets: str) -> None:
    for net in nets:
        shell(f"ip link set dev {net}{SHORES.index(shore)} nomaster")


def plug(shore: str, *nets: str) -> None:
    for net in nets:
        shell(f"ip link set dev {net}{SHORES.index(shore)} up master {net}")


def _lay_cables() -> None:
    for number, (net, prefix) in enumerate(_NETS.items(), 1):
        # A bridge with no address of its own borrows a cable's, and loses it when that is unplugged.
        shell(f"ip link add name {net} address 02:00:00:00:00:0{number} up type bridge")
        shell(f"ip address add {prefix}.254/24 dev {net}")
    for place, name in enumerate(SHORES):
        holder = own_network(name)
        for net, prefix in _NETS.items():
            shell(f"ip link add name {net}{place} type veth peer name {net} netns {holder}")
            plug(name, net)
            shell(f"ip address add {prefix}.{place + 1}/24 dev {net}; ip link set dev {net} up", at=name)


def make_shore(name: str) -> None:
    office("new-shore", *([] if name == FIRST else ["--name", name]), "--out", name)
    office("certify", name, "--host", HOSTS[name], "--out", f"{name}/identity")


def remake_shore(name: str) -> None:
    """Kills a shore and its member of etcd, and puts an empty station with the same config in its place."""
    kill(name)
    kill_members(name)
    text = config(name).read_text()
    shutil.rmtree(TOP / name)
    make_shore(name)
    config(name).write_text(text)


def leader(among: tuple[str, ...] = SHORES) -> str | None:
    views = (view for name in among for view in (status(name).get("fleet") or {}).get("shores", []))
    return next((view["name"] for view in views if view["leads"]), None)


def other_than(shore: str) -> str:
    return next(name for name in SHORES if name != shore)


def cabled_fleet(
    *boats: str,
    aboard: str,
    ashore: str = NOTIFY,
    rate: str = "20Mbps",
    gateway: str | None = None,
) -> None:
    """Returns once a shore leads."""
    _lay_cables()
    must("new-fleet", FLEET, "--model", retrained("v1"), at=".")
    office("enrol", "--out", TOP, *boats)
    radios.update({name: f"{_NETS[RADIO]}.254:{port}" for port, name in enumerate(boats, 22001)})
    tables = dict.fromkeys(boats, aboard)
    for name in SHORES:
        make_shore(name)
        tables[name] = ashore + BACKHAUL_TABLE
    if gateway:
        office("certify", gateway, "--out", f"{gateway}/identity")
        tables[gateway] += _GATEWAY_TABLE
    for name, text in tables.items():
        config(name).write_text(radio_table(radios[name], radios.values(), rate) + text)
    start_members(*SHORES)
    start(*SHORES, *boats)
    assert until(leader, 60), "no shore leads"


def scored_shores(*boats: str) -> None:
    """A fleet whose boats give the score of their model, and have all reported it."""
    cabled_fleet(*boats, aboard=SCORED_BY_MODEL)
    assert until(all_have_scores, 90), "some boat reports no score"
    time.sleep(3)


def watched_shores(*boats: str) -> None:
    """A fleet at 2 Mbps whose detectors have every command, and have run for ten seconds."""
    cabled_fleet(*boats, aboard=COMPLETE, rate="2Mbps")
    assert until(lambda: status()["fleet"]["recovered"], 60), "shore has met no boat"
    assert until(lambda: all(map(loaded, boats)), 40), "some boat loaded nothing"
    time.sleep(10)
