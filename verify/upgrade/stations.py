"""Real daemons in a line on loopback ports, each running whichever release of the program it is given."""

import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

# The limit only ends a run that hangs.
GIVE_UP_S = 180
FIRST_PORT = 7501

DETECTOR = """
[detector]
activate = "cat $DRIFTNET_MODEL/name > loaded"
stop = "echo none > loaded; touch stopped"
health = "cat data/current/score"
health_every = "1s"
"""


def enter_own_network() -> None:
    """Runs this script again in its own namespaces, where its ports are free and no daemon outlives it."""
    if os.getpid() != 1:
        unshare = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def wait_until(what: str, is_done: Callable[[], object], limit_s: float = GIVE_UP_S) -> float:
    """Returns how many seconds it took."""
    start = time.monotonic()
    while not is_done():
        if time.monotonic() - start > limit_s:
            sys.exit(f"FAILED: waited {limit_s} s until {what}")
        time.sleep(0.1)
    return time.monotonic() - start


class Fleet:
    """Shore and its boats in one folder. Each station hears only those beside it in `line`."""

    def __init__(self, home: Path, program: Path, line: list[str], rate: str = "2Mbps") -> None:
        self.home = home
        self.line = line
        self.rate = rate
        self.programs = dict.fromkeys([".", *self.line], program)
        self.daemons: dict[str, subprocess.Popen[bytes]] = {}
        boats = [station for station in line if station != "shore"]
        self.write_model(1)
        self.run(".", "new-fleet fleet --model model1")
        self.run(".", f"enrol --fleet fleet --out . {' '.join(boats)}")
        self.run(".", "new-shore --fleet fleet --out shore")
        for station in self.line:
            self.configure(station, "" if station == "shore" else DETECTOR)

    def configure(self, station: str, more: str) -> None:
        port = FIRST_PORT + self.line.index(station)
        (self.home / station / "driftnet.toml").write_text(
            f'[radio]\nkind = "links"\nrate = "{self.rate}"\nbind = "127.0.0.1:{port}"\n'
            f'neighbours = ["127.0.0.1:{port - 1}", "127.0.0.1:{port + 1}"]\n{more}'
        )

    def write_model(self, version: int, score: float = 0.95) -> None:
        folder = self.home / f"model{version}"
        (folder / "weights").mkdir(parents=True)
        (folder / "name").write_text(str(version))
        (folder / "score").write_text(str(score))
        (folder / "weights/backbone").write_bytes(random.Random(0).randbytes(4000))
        (folder / "weights/head").write_bytes(random.Random(version).randbytes(1000))

    def attempt(self, station: str, line: str) -> subprocess.CompletedProcess[str]:
        """Runs a command in a station's folder. The station `.` is the computer with the root key."""
        return subprocess.run(
            [self.programs[station], *line.split()],
            cwd=self.home / station,
            env={**os.environ, "DRIFTNET_OPERATOR": "operator"},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )

    def run(self, station: str, line: str) -> str:
        result = self.attempt(station, line)
        if result.returncode != 0:
            sys.exit(
                f"FAILED: `{line}` at {station} exited {result.returncode}:\n{result.stdout}{result.stderr}"
            )
        return result.stdout

    def status(self, station: str) -> Any:
        return json.loads(self.run(station, "status --json"))

    def publish(self, version: int, score: float = 0.95, more: str = "") -> None:
        self.write_model(version, score)
        key = max((self.home / "fleet").glob("release*.key"), key=lambda path: path.stat().st_mtime)
        self.run("shore", f"publish ../model{version} --version {version} --key {key} {more}")

    def start(self, *stations: str) -> None:
        for station in stations:
            with (self.home / f"{station}.log").open("ab") as log:
                command = self.command(station)
                self.daemons[station] = subprocess.Popen(command, cwd=self.home / station, stderr=log)
            wait_until(f"{station} starts", partial(self.answers, station))

    def command(self, station: str) -> list[str]:
        return [str(self.programs[station]), "shore" if station == "shore" else "boat"]

    def answers(self, station: str) -> bool:
        return self.attempt(station, "status").returncode == 0

    def stop(self, *stations: str) -> None:
        for station in stations:
            self.daemons[station].terminate()
            self.daemons.pop(station).wait()

    def loaded(self, boat: str) -> str:
        """The version that the boat's detector was last given."""
        file = self.home / boat / "loaded"
        return file.read_text().strip() if file.exists() else ""

    def wait_loaded(self, version: int, *boats: str, limit_s: float = GIVE_UP_S) -> float:
        def have_loaded() -> bool:
            return all(self.loaded(boat) == str(version) for boat in boats)

        return wait_until(f"{', '.join(boats)} run version {version}", have_loaded, limit_s)
