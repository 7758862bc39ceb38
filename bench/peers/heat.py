"""One timed run of one program, in namespaces that take every process and interface with them at the end."""

import json
import math
import os
import random
import subprocess
import sys
import tempfile
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from . import contestants, network

UNSHARE = "unshare --map-root-user --net --mount --pid --mount-proc --kill-child"
SET_UP_S = 120  # Allowed for starting, and again for checking the copies.
WARM_UP_S = 20
POLL_S = 0.05


@dataclass
class Heat:
    contestant: str  # A class in `contestants`.
    arguments: list[str]
    neighbours: list[list[int]]
    size: int
    limit_s: float

    def run(self):
        """Seconds until the last station held the data, or infinity."""
        with tempfile.TemporaryDirectory(prefix="driftnet-race-") as folder:
            command = [*UNSHARE.split(), sys.executable, "-m", __name__, folder, json.dumps(asdict(self))]
            return float(subprocess.check_output(command, cwd=Path(__file__).parent.parent))

    def play(self):
        data = random.Random(1).randbytes(self.size)
        contestants.DATA.parent.mkdir()
        contestants.DATA.write_bytes(data)
        network.build(self.neighbours)
        contestant = getattr(contestants, self.contestant)(self.neighbours, *self.arguments)
        stations = range(len(self.neighbours))
        assert wait(contestant.is_ready, stations, SET_UP_S), f"{self.contestant} did not start"
        contestant.pack()
        time.sleep(WARM_UP_S)

        start = time.monotonic()
        contestant.hand_over()
        if not wait(contestant.holds, stations[1:], self.limit_s):
            return math.inf
        took = time.monotonic() - start

        def is_right(station):
            return contestant.copy(station).read_bytes() == data

        assert wait(is_right, stations[1:], SET_UP_S), f"{self.contestant} delivered the wrong bytes"
        return took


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
    os.chdir(sys.argv[1])
    print(Heat(**json.loads(sys.argv[2])).play())
