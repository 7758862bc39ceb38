"""Stations joined by the kernel's shaping.

    station -> 2 Mbps out -> bridge, to stations in range only -> 2 Mbps in -> 20% loss -> station

A lost packet has used both ends' time, as on a radio. There is no added delay, which suits TCP.
"""

import fleets

from .network import LOSS_PERCENT, add_stations, run, switch_on

RATE = "2mbit"
PLAIN_QUEUE = "pfifo limit 64"  # As in the lab's radio.


class Shaped:
    def __init__(self, fleet, loses_arp=False, queue=PLAIN_QUEUE):
        add_stations(len(fleet))
        run("ip link add air up type bridge mcast_snooping 0")
        for station in range(len(fleet)):
            plug_in(station, loses_arp, queue)
        pairs = (f"port{a} . port{b}" for a, near in enumerate(fleets.neighbours(fleet)) for b in near)
        add_filter("bridge", "forward", f"iifname . oifname != {{ {', '.join(pairs)} }} drop")

    def figures(self):
        return {}


def plug_in(station, loses_arp, queue):
    port = f"port{station}"
    run(f"ip link add {port} up master air type veth peer name radio netns station{station}")
    switch_on(station)
    shape("radio", queue, station)
    shape(port, PLAIN_QUEUE)
    lose = f"iifname radio numgen random mod 100 < {LOSS_PERCENT} drop"
    add_filter("ip", "prerouting", lose, station)
    if loses_arp:
        add_filter("arp", "input", lose, station)


def shape(device, queue, station=None):
    # A bucket of two packets, so that a timer that fires late costs no throughput.
    run(f"tc qdisc add dev {device} root handle 1: tbf rate {RATE} burst 3100 limit 1", station)
    run(f"tc qdisc add dev {device} parent 1:1 {queue}", station)


def add_filter(family, hook, rule, station=None):
    table = f"table {family} sea {{\nchain sea {{\ntype filter hook {hook} priority 0\n{rule}\n}}\n}}\n"
    run("nft -f -", station, table)
