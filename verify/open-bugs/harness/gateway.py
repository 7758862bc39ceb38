"""A mesh whose boat `gate` is a gateway, and the satellite link between it and shore."""

import json
import subprocess
import time
from pathlib import Path

from harness.commands import office
from harness.daemons import start
from harness.fleets import config
from harness.mesh import Air, Pair, mesh_fleet
from harness.network import drop, own_network, shell
from harness.outcome import until
from harness.status import all_have_reported, status


def gateway_fleet(first: Path, links: list[Pair], kbps: int | None = None, kind: str = "links") -> Air:
    """With `kbps`, the gateway is alone at the far end of a satellite link of that rate."""
    air = mesh_fleet(first, links, kind, started=False)
    air.cut("shore", "gate")
    host = "192.0.2.1" if kbps else "127.0.0.1"
    for name, setting in ("shore", 'listen = "0.0.0.0:7475"'), ("gate", f'shores = ["{host}:7475"]'):
        office("certify", name, "--out", f"{name}/identity")
        config(name).write_text(f"{config(name).read_text()}[backhaul]\n{setting}\n")
    if kbps:
        shell(f"ip link add sat type veth peer name sat netns {own_network('gate')}")
        for number, end in enumerate(["shore", "gate"], 1):
            shell(f"ip address add 192.0.2.{number}/24 dev sat; ip link set sat gso_max_segs 1 up", at=end)
        set_link_rate(kbps)
    for name in *(it for it in air.ports if it not in ("shore", "gate")), "shore", "gate":
        start(name)
    assert until(all_have_reported, 90), "no reports came through the gateway"
    return air


def set_link_rate(kbps: int) -> None:
    for end in "shore", "gate":
        shell(f"tc qdisc replace dev sat root tbf rate {kbps}kbit burst 4k latency 500ms", at=end)


def fade(seconds: float) -> None:
    """The satellite link carries nothing for so long."""
    drop(["iifname sat"], ["oifname sat"])
    time.sleep(seconds)
    drop([], [])


def carried_bytes() -> int:
    """What the satellite link has carried from shore."""
    return json.loads(subprocess.check_output("tc -s -j qdisc show dev sat".split()))[0]["bytes"]


def held_bytes() -> int:
    """What the gateway holds of all deltas."""
    return sum(release["held_bytes"] for release in status("gate")["releases"])
