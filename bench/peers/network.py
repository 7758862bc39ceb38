"""A fleet as network namespaces, shaped by the kernel. Call this from a namespace that can be thrown away.

    station -> 2 Mbps out -> bridge, to stations in range only -> 2 Mbps in -> 20% loss -> station

A lost packet has used both ends' time, as on a radio. There is no added delay, which suits TCP.
"""

import subprocess

RATE = "2mbit"
QUEUE = 64  # Packets, as in the lab's radio.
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


def build(neighbours):
    run("mount -t tmpfs none /run")
    run("sysctl -qew net.ipv6.conf.default.disable_ipv6=1")
    run("ip link add air up type bridge mcast_snooping 0")
    for station in range(len(neighbours)):
        plug_in(station)
    in_range = ", ".join(f"port{a} . port{b}" for a, near in enumerate(neighbours) for b in near)
    add_filter("bridge", "forward", f"iifname . oifname != {{ {in_range} }} drop")


def plug_in(station):
    port = f"port{station}"
    run(f"ip netns add station{station}")
    run("sysctl -qew net.ipv6.conf.default.disable_ipv6=1", station)
    run(f"ip link add {port} up master air type veth peer name radio netns station{station}")
    # Otherwise TCP hands over many packets as one, and they are queued and lost as one.
    run("ip link set radio up gso_max_segs 1", station)
    run("ip link set lo up", station)
    run(f"ip address add {address(station)}/24 dev radio", station)
    run("ip route add default dev radio", station)
    shape("radio", station)
    shape(port)
    add_filter("ip", "prerouting", f"iifname radio numgen random mod 100 < {LOSS_PERCENT} drop", station)


def shape(device, station=None):
    # A bucket of two packets, so that a timer that fires late costs no throughput.
    run(f"tc qdisc add dev {device} root handle 1: tbf rate {RATE} burst 3100 limit 1", station)
    run(f"tc qdisc add dev {device} parent 1:1 pfifo limit {QUEUE}", station)


def add_filter(family, hook, rule, station=None):
    table = f"table {family} sea {{\nchain sea {{\ntype filter hook {hook} priority 0\n{rule}\n}}\n}}\n"
    run("nft -f -", station, table)
