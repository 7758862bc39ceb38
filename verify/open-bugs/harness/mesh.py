"""Fleets whose frames go through a relay, which knows who is in range and loses a fifth of them."""

import random
import selectors
import socket
import threading
import time
from collections import Counter, deque
from pathlib import Path

from harness.daemons import start
from harness.detectors import UNHURRIED
from harness.fleets import config, make_stations
from harness.status import JSON_LOG

Pair = tuple[str, str]
LOSS = 0
BROADCAST_PORT = 30000


class Air:
    """The relay. Each pair is a sender and a listener."""

    def __init__(self, names: list[str]) -> None:
        self.ports = {name: port for port, name in enumerate(names, 20001)}
        self.delay_s = 0.0
        self.longest_frame: dict[Pair, int] = {}
        self.bytes_sent: Counter[Pair] = Counter()
        self._in_range: set[Pair] = set()
        self._on_the_way: deque[tuple[float, Pair, bytes]] = deque()
        self._selector = selectors.DefaultSelector()
        self._listen(BROADCAST_PORT, names)
        # The others know a station by the address of its stand-in.
        self._stand_ins = {it: self._listen(port, [it]) for port, it in enumerate(names, BROADCAST_PORT + 1)}
        threading.Thread(target=self._carry, daemon=True).start()

    def join(self, one: str, other: str) -> None:
        self._in_range |= {(one, other), (other, one)}

    def overhear(self, sender: str, listener: str) -> None:
        self._in_range.add((sender, listener))

    def cut(self, one: str, other: str) -> None:
        self._in_range -= {(one, other), (other, one)}

    def _listen(self, port: int, listeners: list[str]) -> socket.socket:
        antenna = socket.socket(type=socket.SOCK_DGRAM)
        antenna.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        antenna.bind(("127.0.0.1", port))
        self._selector.register(antenna, selectors.EVENT_READ, (antenna, listeners))
        return antenna

    def _carry(self) -> None:
        senders = {port: name for name, port in self.ports.items()}
        while True:
            wait = max(0, self._on_the_way[0][0] - time.monotonic()) if self._on_the_way else 1
            for key, _ in self._selector.select(wait):
                antenna, listeners = key.data
                frame, (_, port) = antenna.recvfrom(2048)
                for listener in listeners:
                    self._send((senders.get(port, ""), listener), frame)
            while self._on_the_way and self._on_the_way[0][0] <= time.monotonic():
                _due, (sender, listener), frame = self._on_the_way.popleft()
                self._stand_ins[sender].sendto(frame, ("127.0.0.1", self.ports[listener]))

    def _send(self, pair: Pair, frame: bytes) -> None:
        if pair not in self._in_range:
            return
        self.bytes_sent[pair] += len(frame)
        if random.random() >= LOSS and len(frame) <= self.longest_frame.get(pair, len(frame)):
            self._on_the_way.append((time.monotonic() + self.delay_s, pair, frame))


def line(*names: str) -> list[Pair]:
    return list(zip(names, names[1:], strict=False))


def mesh_fleet(
    first: Path, links: list[Pair], kind: str = "links", aboard: str = UNHURRIED, started: bool = True
) -> Air:
    """A fleet in which these pairs of stations are in range."""
    names = list(dict.fromkeys(name for pair in links for name in pair))
    make_stations([name for name in names if name != "shore"], first)
    air = Air(names)
    for pair in links:
        air.join(*pair)
    for name in names:
        config(name).write_text(
            f'[radio]\nkind = "{kind}"\nrate = "2Mbps"\nbind = "127.0.0.1:{air.ports[name]}"\n'
            f'broadcast = "127.0.0.1:{BROADCAST_PORT}"\n{JSON_LOG}{"" if name == "shore" else aboard}'
        )
        if started:
            start(name)
    return air
