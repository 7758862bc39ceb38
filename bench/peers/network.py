"""A fleet as network namespaces, each with one interface, `radio`. Call this from a namespace that can be thrown away."""

import subprocess

LOSS_PERCENT = 20


def address(station):
    return f"192.0.2.{station + 1}"


def inside(station):
    """The words that run a command at a station."""
    return ["ip", "netns", "exec", f"station{station}"]


def run(command, station=None, text=None):
    subprocess.run(
        [*([] if station is None else inside(station)), *command.split()], input=text, text=True, check=True
    )


def add_stations(count):
    """Without IPv6, which would talk as soon as an interface was up."""
    run("mount -t tmpfs none /run")
    run("sysctl -qew net.ipv6.conf.default.disable_ipv6=1")
    for station in range(count):
        run(f"ip netns add station{station}")
        run("sysctl -qew net.ipv6.conf.default.disable_ipv6=1", station)
        run("ip link set lo up", station)


def switch_on(station):
    # Otherwise TCP hands over many packets as one, and they are queued and lost as one.
    run("ip link set radio up gso_max_segs 1", station)
    run(f"ip address add {address(station)}/24 dev radio", station)
    run("ip route add default dev radio", station)
