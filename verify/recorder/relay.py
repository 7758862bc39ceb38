"""The radio: a UDP relay on loopback, which loses datagrams and carries none across a partition."""

import random
import selectors
import socket
from collections import Counter
from contextlib import suppress

LOSS = 0.2
ADDRESS = "127.100.0.250"


class Relay:
    def __init__(self):
        self.cut_off, self.sockets, self.selector = set(), {}, selectors.DefaultSelector()
        # The bytes sent on each link, lost or not, and for some senders the longest datagram that gets through.
        self.sent, self.longest = Counter(), {}

    def address(self, sender, receiver=None):
        """Where a station sends to reach that neighbour or, on a channel, all of them."""
        if (sender, receiver) not in self.sockets:
            port = self.sockets[sender, receiver] = socket.socket(type=socket.SOCK_DGRAM)
            port.bind((ADDRESS, 0))
            port.setblocking(False)
            port.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21)
            self.selector.register(port, selectors.EVENT_READ, (sender, receiver))
        return "%s:%d" % self.sockets[sender, receiver].getsockname()

    def run(self):
        while True:
            for key, _ in self.selector.select(0.1):
                with suppress(OSError):
                    self.carry(key.fileobj, *key.data)

    def carry(self, port, sender, receiver):
        datagram = port.recv(2000)
        for station in [receiver] if receiver else sender.neighbours:
            self.sent[sender, station] += len(datagram)
            if len(datagram) > self.longest.get(sender, len(datagram)):
                continue
            if (sender.name in self.cut_off) == (station.name in self.cut_off) and random.random() >= LOSS:
                if receiver:
                    self.sockets[receiver, sender].sendto(datagram, (station.address, station.port))
                else:
                    port.sendto(datagram, ("127.0.0.1", station.port))
