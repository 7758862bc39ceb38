"""A lossy radio on loopback, for stations on a grid. It models range, loss and cuts, and counts airtime but takes none.

Each station has a stand-in socket here. What it sends reaches its neighbours from that socket, and what they send to
that socket reaches it. What is sent to the hub reaches everyone in range.
"""

import random
import selectors
import socket
import struct
import time
from collections import Counter
from contextlib import suppress

LOSS = 0.2
RANGE = 1.5
# The share of datagrams that are followed by a bad one.
NOISE = 0.02
KEPT_FOR_REPLAY = 4096
TICK = 0.002
# Linux's number for the option, which Python does not name, and the `timespec` that it gives.
SO_TIMESTAMPNS, STAMP = 35, struct.Struct("ll")


def receive(antenna):
    """A datagram, its source, and the kernel's time for it. On loopback that is when it was sent, however late it is read."""
    datagram, [(_, _, stamp)], _, source = antenna.recvmsg(65536, socket.CMSG_SPACE(STAMP.size))
    seconds, nanoseconds = STAMP.unpack(stamp)
    return datagram, source, seconds + nanoseconds / 1e9


class Relay:
    def __init__(self, seed, air, host="127.0.0.1"):
        self.dice, self.air, self.host = random.Random(f"{seed} relay"), air, host
        self.selector = selectors.DefaultSelector()
        self.hub = self.listen(None)
        self.stand_ins, self.names, self.addresses, self.places = {}, {}, {}, {}
        self.in_range = {}
        # The stations of an island, which hear only one another, and those whose radio is dead.
        self.cut_off, self.dead = set(), set()
        self.overheard = []
        # By station: the tap on an honest one, and the thief who has a captured one.
        self.taps, self.thieves = {}, {}
        self.carried = self.forged = 0
        # A starved relay queues frames for far longer than a radio would, which can stall a transfer.
        self.worst_delay_s = 0.0
        # The worst since a gauge last set this to zero.
        self.recent_delay_s = 0.0
        # The bytes sent on each link, lost or not, and for some senders the longest datagram that gets through.
        self.sent, self.longest = Counter(), {}

    def listen(self, name):
        antenna = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        antenna.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        antenna.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        antenna.bind((self.host, 0))
        self.selector.register(antenna, selectors.EVENT_READ, name)
        return antenna

    def address(self, name):
        """Where a station sends to reach this neighbour, or all of its neighbours if the name is None."""
        return "{}:{}".format(*(self.stand_ins[name] if name else self.hub).getsockname())

    def join(self, name, address, place):
        self.stand_ins[name], self.addresses[name], self.names[address] = self.listen(name), address, name
        self.in_range[name] = [other for other, at in self.places.items() if abs(at - place) <= RANGE]
        for other in self.in_range[name]:
            self.in_range[other].append(name)
        self.places[name] = place

    def run(self):
        while True:
            for key, _ in self.selector.select(TICK if self.thieves else None):
                datagram, source, sent_at = receive(key.fileobj)
                self.recent_delay_s = max(self.recent_delay_s, time.time() - sent_at)
                self.worst_delay_s = max(self.worst_delay_s, self.recent_delay_s)
                if source in self.names:
                    self.take(self.names[source], key.data, datagram, sent_at)
            for thief in self.thieves.values():
                thief.tick()

    def take(self, sender, to, datagram, sent_at):
        if sender in self.thieves:
            self.thieves[sender].rewrite(to, datagram)
            return
        self.carry(sender, to, datagram)
        if sender in self.taps:
            self.taps[sender].hear(sender, datagram, sent_at)

    def carry(self, sender, to, datagram):
        """Returns the sender's airtime."""
        addressed = [to] if to else self.in_range[sender]

        def same_side(name):
            return (name in self.cut_off) == (sender in self.cut_off) and not self.dead & {name, sender}

        listeners = [name for name in addressed if name in self.in_range[sender] and same_side(name)]
        self.sent.update({(sender, name): len(datagram) for name in addressed})
        for name in listeners:
            if self.dice.random() >= LOSS and len(datagram) <= self.longest.get(sender, len(datagram)):
                self.deliver(sender, name, datagram)
                self.carried += 1
                if name in self.thieves and sender in self.taps:
                    self.thieves[name].hear(datagram)
                if self.dice.random() < NOISE:
                    self.deliver(sender, name, self.forge(datagram))
                    self.forged += 1
        return self.air.send(sender, addressed, listeners, datagram)

    def deliver(self, sender, name, datagram):
        """One trial takes the loopback interface down."""
        with suppress(OSError):
            self.stand_ins[sender].sendto(datagram, self.addresses[name])

    def forge(self, datagram):
        """Noise, a damaged copy, or a true frame from another time and place."""
        self.overheard.append(datagram)
        del self.overheard[:-KEPT_FOR_REPLAY]
        at = self.dice.randrange(len(datagram))
        flipped = datagram[:at] + bytes([datagram[at] ^ 1 << at % 8]) + datagram[at + 1 :]
        noise = self.dice.randbytes(self.dice.choice([0, 1, 23, 24, 1472, 9000]))
        replayed = self.dice.choice(self.overheard)
        return self.dice.choice([noise, datagram[:7] + noise, datagram[:at], flipped, datagram, replayed])
