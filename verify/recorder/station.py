"""One station: its folder, its config and what the faults need to know of it."""

import json
import shutil
import threading
from pathlib import Path

from disks import Place

ROWS = 3
WEB_PORT = 7475
DETECTOR = Path(__file__).resolve().with_name("detector.sh")


class Station:
    def __init__(self, name, folder, number):
        """Shore is number 0, and lies off one end of the grid."""
        self.name, self.folder, self.number = name, folder, number
        self.role = "boat" if number else "shore"
        self.position = divmod(number - 1, ROWS) if number else (-1, 1)
        self.address, self.port = f"127.100.0.{number + 1}", 20000 + number
        self.data, self.second = self.places = [Place(folder, "data"), Place(folder, "second")]
        self.neighbours, self.snapshots, self.commands = [], [], set()
        self.process, self.wanted, self.paused = None, False, False
        # The words that start its daemon, if they are not the usual ones.
        self.program = None
        # Held by whichever fault has this station, and while its daemon is started or signalled.
        self.busy, self.life = threading.Lock(), threading.RLock()
        # Set whenever it confirms a command.
        self.confirmed = threading.Event()

    def is_near(self, other):
        return other is not self and all(abs(a - b) <= 1 for a, b in zip(self.position, other.position))

    def configure(self, radio, relay, deltas, webhook):
        config = {
            "radio": {"kind": radio, "rate": "4Mbps", **self.addresses(radio, relay)},
            "web": {"listen": f"{self.address}:{WEB_PORT}"},
            "log": {"format": "json"},
            "disk": {"deltas": deltas},
        }
        if self.role == "boat":
            shutil.copy(DETECTOR, f"{self.folder}/detector")
            config["detector"] = self.detector()
        else:
            config["notify"] = {"webhook": webhook, "limit": "3s"}
        lines = []
        for section, keys in config.items():
            lines += [f"[{section}]", *(f"{key} = {json.dumps(value)}" for key, value in keys.items())]
        self.write("driftnet.toml", "\n".join(lines))

    def addresses(self, radio, relay):
        if radio == "channel":
            return {"bind": f"0.0.0.0:{self.port}", "broadcast": relay.address(self)}
        neighbours = [relay.address(self, other) for other in self.neighbours]
        return {"bind": f"{self.address}:{self.port}", "neighbours": neighbours}

    def detector(self):
        """Every other boat can revert on a read-only disk."""
        hooks = ["check", "activate", "health", "stop"] + ["activate_folder"] * (self.number % 2)
        limits = {"health_every": "1s", "health_limit": "3s", "check_limit": "10s"}
        return {hook: f"./detector {hook}" for hook in hooks} | limits

    def read(self, name):
        try:
            return Path(self.folder, name).read_text().strip()
        except OSError:
            return ""

    def write(self, name, text):
        Path(self.folder, name).write_text(text + "\n")
