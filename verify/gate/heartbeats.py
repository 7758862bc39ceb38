"""A stream of MAVLink heartbeats, and how long each took to arrive by the kernel's stamp."""

import collections
import socket
import struct
import threading
import time

from hosts import ETH_P_IP, Host, Station
from pymavlink.dialects.v20 import minimal as mavlink  # type: ignore

SO_TIMESTAMPNS = 35
EXPEDITED_FORWARDING = 46 << 2
# This does not divide the gate's period, so the heartbeats meet every part of it.
EVERY_S = 0.047
# On a wire, a heartbeat that took this long has been held.
HELD_S = 0.03


class Heartbeats:
    def __init__(self, sender: Host, receiver: Host, to: tuple[str, int], is_urgent: bool = False) -> None:
        # The times by which they had been sent. Each one's `custom_mode` is its place in this list.
        self.sent: list[float] = []
        self.arrivals: list[tuple[int, float]] = []
        self.goes_on = True
        self.port = to[1]
        out, into = sender.udp_socket(), receiver.udp_socket()
        out.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, EXPEDITED_FORWARDING if is_urgent else 0)
        into.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        into.bind(to)
        out.connect(to)
        self.sender = threading.Thread(target=self._send, args=[out], daemon=True)
        self.sender.start()
        threading.Thread(target=self._receive, args=[into], daemon=True).start()

    def _send(self, out: socket.socket) -> None:
        link = mavlink.MAVLink(out.makefile("wb", buffering=0), srcSystem=1, srcComponent=1)
        while self.goes_on:
            kind, autopilot = mavlink.MAV_TYPE_SURFACE_BOAT, mavlink.MAV_AUTOPILOT_ARDUPILOTMEGA
            link.heartbeat_send(kind, autopilot, 0, len(self.sent), mavlink.MAV_STATE_ACTIVE)
            self.sent.append(time.time())
            time.sleep(EVERY_S)

    def _receive(self, into: socket.socket) -> None:
        link = mavlink.MAVLink(None)
        while True:
            data, [(_, _, stamp)], _, _ = into.recvmsg(300, 64)
            seconds, nanoseconds = struct.unpack("ll", stamp)
            self.arrivals.append((link.decode(bytearray(data)).custom_mode, seconds + nanoseconds / 1e9))

    def stop(self) -> None:
        self.goes_on = False
        self.sender.join()

    def journeys(self, since: float = 0.0) -> list[tuple[float, float]]:
        """When each heartbeat that was sent since then and has arrived was sent, and when it arrived."""
        known = [(self.sent[number], at) for number, at in self.arrivals if number < len(self.sent)]
        return [(sent, arrived) for sent, arrived in known if sent >= since]

    def delays(self, since: float = 0.0) -> list[float]:
        return [arrived - sent for sent, arrived in self.journeys(since)]

    def is_being_held(self, since: float) -> bool:
        last = self.delays(since)[-20:]
        return len(last) == 20 and sum(delay > HELD_S for delay in last) >= 8

    def flows_freely(self, since: float) -> bool:
        last = self.delays(since)[-20:]
        return len(last) == 20 and max(last) < HELD_S

    def has_one_in_the_gate(self) -> bool:
        return len(self.arrivals) < len(self.sent) and time.time() - self.sent[len(self.arrivals)] > 0.005


class Departures:
    """The order in which a station's radio sends heartbeats.

    Their arrivals cannot tell it. A veth queues each frame on the processor that sent it, and so reorders
    them when one processor is busy, which no radio does.
    """

    def __init__(self, station: Station) -> None:
        self.by_port: dict[int, list[bytes]] = collections.defaultdict(list)
        threading.Thread(target=self._watch, args=[station.tap_on_the_radio()], daemon=True).start()

    def _watch(self, tap: socket.socket) -> None:
        while True:
            packet, (_, protocol, kind, *_) = tap.recvfrom(100)
            is_first_of_udp = (
                packet[9] == socket.IPPROTO_UDP and not int.from_bytes(packet[6:8], "big") & 0x1FFF
            )
            if kind == socket.PACKET_OUTGOING and protocol == ETH_P_IP and is_first_of_udp:
                self.by_port[int.from_bytes(packet[22:24], "big")].append(packet[28:])

    def numbers(self, stream: Heartbeats) -> list[int]:
        link = mavlink.MAVLink(None)
        return [link.decode(bytearray(data)).custom_mode for data in list(self.by_port[stream.port])]
