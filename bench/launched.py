"""A fleet that runs under the launcher, and the heat in which it upgrades its own program."""

import json
import time
from dataclasses import dataclass
from pathlib import Path

from peers.contestants import Driftnet, start
from peers.heat import WARM_UP_S, Heat, wait

DETECTOR = """
[detector]
activate = 'echo $DRIFTNET_VERSION >> loads; sleep 9999 & echo $! > detector.pid'
stop = 'echo stop >> loads'
health = 'kill -0 $(cat detector.pid) && echo 0.9'
"""


class Launched(Driftnet):
    def found_fleet(self) -> None:
        super().found_fleet()
        self.run("new-track driftnet --fleet fleet")

    def start_daemon(self, station: int, config: Path) -> None:
        if station == 0:
            return super().start_daemon(station, config)
        config.write_text(config.read_text() + DETECTOR)
        start(station, [f"{self.program}-launcher", self.program, "boat", "--config", config])


def events(boat: int, name: str) -> list[int]:
    """The version in each such event of the program's track."""
    lines = Path(f"{boat}.log").read_text().splitlines(keepends=True)
    entries = (json.loads(line) for line in lines if f'"event":"{name}"' in line and line.endswith("\n"))
    return [entry["version"] for entry in entries if entry.get("track") == "driftnet"]


@dataclass
class UpgradeHeat(Heat):
    release: Path
    order: str  # The command that lets the boats run it.

    def play(self) -> dict[str, float]:
        fleet = self.start()
        time.sleep(2 * WARM_UP_S)
        key = next(Path("fleet").glob("release-*.key"))

        def time_until(event: str, version: int, command: str) -> float:
            def order() -> None:
                fleet.at_shore(f"{command} --track driftnet")

            return float(self.timed(order, lambda boat: events(boat, event)[-1:] == [version]))

        figures = {
            "delivered_s": time_until(
                "delivered", 2, f"publish {self.release} --version 2 --key {key} --yes"
            ),
            "upgraded_s": time_until("activated", 2, self.order),
            "failed_trials": sum(len(events(boat, "went_back")) for boat in self.boats),
            "rolled_back_s": time_until("activated", 1, "rollback 2"),
        }
        time.sleep(WARM_UP_S)
        assert wait(is_undisturbed, self.boats, 0), "a detector was stopped or reloaded"
        return figures


def is_undisturbed(boat: int) -> bool:
    pid = Path(f"{boat}/detector.pid").read_text().strip()
    return Path(f"{boat}/loads").read_text() == "1\n" and Path(f"/proc/{pid}/exe").exists()
