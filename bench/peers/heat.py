"""One timed run of one program, in namespaces that take every process and interface with them at the end."""

import json
import math
import os
import pickle
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from statistics import quantiles

import fleets

from . import network
from .contestants import DATA

UNSHARE = "unshare --map-root-user --net --mount --pid --mount-proc --kill-child"
SET_UP_S = 120  # Allowed for starting, and again for checking the copies.
WARM_UP_S = 20
POLL_S = 0.05


@dataclass
class Heat:
    fleet: list[fleets.Place]
    network: Callable  # Takes the fleet, and joins its stations.
    contestant: Callable  # One of `contestants`. Takes each station's neighbours.
    size: int
    limit_s: float

    def run(self, keep=None):
        """Returns the figures of `play` and of the network. Its files stay only in a folder to `keep`."""
        with tempfile.TemporaryDirectory(prefix="driftnet-heat-") as scratch:
            command = [*UNSHARE.split(), sys.executable, "-m", __name__, keep or scratch]
            bench = Path(__file__).parent.parent
            return json.loads(subprocess.check_output(command, input=pickle.dumps(self), cwd=bench))

    @property
    def boats(self):
        return range(1, len(self.fleet))

    def play(self):
        """`last_s` is the time until the last station held the data, or infinity."""
        data = write_data(self.size, seed=1)
        return {"last_s": self.deliver(self.start(), data)}

    def start(self):
        contestant = self.contestant(fleets.neighbours(self.fleet))
        assert wait(contestant.is_ready, [0, *self.boats], SET_UP_S), "a station did not start"
        return contestant

    def deliver(self, contestant, data):
        contestant.pack()
        time.sleep(WARM_UP_S)
        took = self.timed(contestant.hand_over, contestant.holds)
        if math.isfinite(took):
            self.check_copies(contestant, data)
        return took

    def timed(self, deed, condition):
        start = time.monotonic()
        deed()
        return time.monotonic() - start if wait(condition, self.boats, self.limit_s) else math.inf

    def check_copies(self, contestant, data):
        def is_right(station):
            return contestant.copy(station).read_bytes() == data

        assert wait(is_right, self.boats, SET_UP_S), "a station has the wrong bytes"


@dataclass
class RollbackHeat(Heat):
    """Driftnet only. Once every boat runs a small release, it is rolled back in the middle of the next one."""

    first_size: int
    after_s: float

    def play(self):
        driftnet = self.start()
        first_s = self.deliver(driftnet, write_data(self.first_size, seed=1))
        assert math.isfinite(first_s), "the first release was not delivered"
        data = write_data(self.size, seed=2)
        driftnet.pack(version=3)
        start = time.monotonic()
        driftnet.hand_over(version=3)
        time.sleep(self.after_s)
        assert not all(driftnet.holds(boat, version=3) for boat in self.boats), "there was no load"
        heard_s = self.timed(driftnet.roll_back, driftnet.heard_rollback)
        self.check_copies(driftnet, driftnet.FACTORY_MODEL)
        if not wait(lambda boat: driftnet.holds(boat, version=3), self.boats, self.limit_s):
            return {"last_heard_s": heard_s, "last_s": math.inf}
        took = time.monotonic() - start
        self.check_copies(driftnet, data)
        return {"last_heard_s": heard_s, "last_s": took}


class PingedHeat(Heat):
    """Shore pings its first neighbour for as long as the delivery lasts."""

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


def write_data(size, seed):
    data = random.Random(seed).randbytes(size)
    DATA.parent.mkdir(exist_ok=True)
    DATA.write_bytes(data)
    return data


def wait(condition, stations, limit_s):
    """Whether every station meets the condition in time."""
    deadline = time.monotonic() + limit_s
    for station in stations:
        while not condition(station):
            if time.monotonic() > deadline:
                return False
            time.sleep(POLL_S)
    return True


if __name__ == "__main__":
    heat = pickle.load(sys.stdin.buffer)
    os.makedirs(sys.argv[1], exist_ok=True)
    os.chdir(sys.argv[1])
    joined = heat.network(heat.fleet)
    print(json.dumps(heat.play() | joined.figures()))
