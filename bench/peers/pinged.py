"""A heat in which shore pings its first neighbour for as long as the delivery lasts."""

import re
import signal
import subprocess
from collections.abc import Callable
from statistics import quantiles

import fleets

from . import network
from .heat import Heat


class PingedHeat(Heat):
    def play(self) -> dict[str, float]:
        played = super().play()
        percentiles = quantiles(self.trips_ms, n=100)
        return played | {"median_ms": percentiles[49], "p99_ms": percentiles[98]}

    def timed(self, deed: Callable[[], None], condition: Callable[[int], bool]) -> float:
        neighbour = network.address(min(fleets.neighbours(self.fleet)[0]))
        with open("ping.log", "w+") as log:
            with subprocess.Popen(
                [*network.inside(0), "ping", "-n", "-i", "0.1", neighbour], stdout=log
            ) as ping:
                took = super().timed(deed, condition)
                ping.send_signal(signal.SIGINT)
            log.seek(0)
            self.trips_ms = [float(trip) for trip in re.findall(r"time=([\d.]+) ms", log.read())]
        return took
