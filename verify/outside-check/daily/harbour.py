"""A fleet whose computers have clocks and boots of their own, and perhaps two radios."""

import time
import uuid
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import wire
from air import Air
from relay import Relay
from several.coast import API_PORT, Coast, add_table
from shim import shimmed
from station import Station
from work import Work

from .logbook import true_time

# Added to a station's port for its second radio.
SECOND_PORT = 1000


class SymbolTap:
    """Keeps the time at which each station sent each symbol on one radio."""

    def __init__(self, keys: Path) -> None:
        self.keys = wire.Keys(keys)
        self.times: dict[str, list[float]] = defaultdict(list)

    def hear(self, sender: str, datagram: bytes, sent_at: float) -> None:
        if len(datagram) > wire.SYMBOL_SIZE and (body := self.keys.open(datagram)) and wire.is_symbol(body):
            self.times[sender].append(round(sent_at, 4))


class Harbour(Coast):
    """With two radios, the second is a channel, and one boat in six lacks it. Other traffic is on the first
    radio that is a channel."""

    def __init__(self, binary: str, folder: str, seed: int, radio: str, work: Work) -> None:
        super().__init__(binary, folder, seed, radio, work)
        self.shimmed = shimmed(self)
        for station in self.stations:
            self.reboot(station)
        add_table(self.shore, "api", {"listen": f"0.0.0.0:{API_PORT}", "names": [self.shore.address]})
        self.hosts: list[Station] = []
        busy = None
        if work.has_two_radios:
            busy = 1 if radio == "channel" else 2
            self.fit_second_radio(seed, busy)
        self.symbol_taps = [SymbolTap(Path(folder, "fleet")) for _ in self.relays]
        for relay, tap in zip(self.relays, self.symbol_taps, strict=True):
            relay.taps = dict.fromkeys(relay.in_range, tap)
        radios = [{"kind": it.air.radio, "in_range": it.in_range} for it in self.relays]
        self.note("harbour", radios=radios, busy=busy, hosts=[it.name for it in self.hosts])

    def fit_second_radio(self, seed: int, busy: int) -> None:
        relay = Relay(f"{seed} second", Air("channel", self.work.mbps), self.host)
        self.relays.append(relay)
        fitted = [self.shore, *(boat for boat in self.boats if boat.number % 6)]
        self.hosts = self.dice.sample(fitted, len(fitted) // 3)
        for station in fitted:
            port = station.port + SECOND_PORT
            relay.join(station.name, (station.address, port), station.position)
            keys = {"kind": "channel", "rate": f"{self.work.mbps}Mbps", "bind": f"{station.address}:{port}"}
            add_table(station, "radios.2", keys | {"broadcast": relay.address(None)})
        for host in self.hosts:
            table = "[radio]\n" if busy == 1 else "[radios.2]\n"
            config = host.read("driftnet.toml").replace(
                table, f'{table}counters = "{host.folder}/counters"\n'
            )
            host.write("driftnet.toml", config)
            host.write("counters", "0 0 0 0")
        self.thread(relay.run)

    def reboot(self, station: Station) -> None:
        """The station's next daemon finds a new boot ID, and a computer that has been up for a second."""
        station.write("boot-id", str(uuid.uuid4()))
        clocks = {"boottime": time.CLOCK_BOOTTIME, "monotonic": time.CLOCK_MONOTONIC}
        offsets = [f"--{name}={1 - int(time.clock_gettime(clock))}" for name, clock in clocks.items()]
        station.program = ["unshare", "--time", *offsets, "env", f"BOOT_ID={station.folder}/boot-id"]
        station.program += self.shimmed

    def note(self, kind: str, **fields: Any) -> dict:
        if kind == "log":
            fields["t"] = true_time(fields["t"], time.time())
        return super().note(kind, **fields)

    def collect(self) -> list[dict]:
        for radio, tap in enumerate(self.symbol_taps, 1):
            for sender, times in list(tap.times.items()):
                self.note("symbols", at=sender, radio=radio, times=sorted(times))
        sent: Counter = sum((Counter(dict(relay.sent)) for relay in self.relays), Counter())
        self.note("links", sent=[[*link, size] for link, size in sent.items()])
        return super().collect()
