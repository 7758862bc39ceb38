"""Fleets whose frames go through a relay, which knows who is in range."""

import selectors
import socket
import threading
from pathlib import Path

from harness.daemons import start
from harness.detectors import UNHURRIED
from harness.fleets import config, make_stations
from harness.status import JSON_LOG

Pair = tuple[str, str]
BROADCAST_PORT = 30000


class Air:
    """The relay. Each pair is a sender and a listener."""

    def __init__(self, names: list[str]) -> None:
        self.ports = {name: port for port, name in enumerate(names, 20001)}
        self._in_range: set[Pair] = set()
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
            for key, _ in self._selector.select():
                antenna, listeners = key.data
                frame, (_, port) = antenna.recvfrom(2048)
                sender = senders.get(port, "")
                for listener in listeners:
                    if (sender, listener) in self._in_range:
                        self._stand_ins[sender].sendto(frame, ("127.0.0.1", self.ports[listener]))


def line(*names: str) -> list[Pair]:
    return list(zip(names, names[1:], strict=False))


def mesh_fleet(first: Path, links: list[Pair]) -> Air:
    """A fleet in which these pairs of stations are in range."""
    names = list(dict.fromkeys(name for pair in links for name in pair))
    make_stations([name for name in names if name != "shore"], first)
    air = Air(names)
    for pair in links:
        air.join(*pair)
    for name in names:
        config(name).write_text(
            f'[radio]\nkind = "links"\nrate = "2Mbps"\nbind = "127.0.0.1:{air.ports[name]}"\n'
            f'broadcast = "127.0.0.1:{BROADCAST_PORT}"\n{JSON_LOG}{"" if name == "shore" else UNHURRIED}'
        )
        start(name)
    return air
