"""One station: its folder, its config and what the faults need to know of it."""

import glob
import json
import os
import shutil
import subprocess
import threading
from contextlib import suppress
from pathlib import Path
from typing import Any

from disks import Place
from relay import Relay
from work import Work

ROWS = 3
WEB_PORT = 7475
DETECTOR = Path(__file__).resolve().with_name("detector.sh")


def is_in(pid: str, folder: str) -> bool:
    """Whether the process is alive and works in this folder."""
    try:
        return os.path.samefile(f"/proc/{pid}/cwd", folder)
    except OSError:
        return False


class Station:
    process: subprocess.Popen

    def __init__(self, name: str, folder: str, number: int, role: str) -> None:
        """Shore is number 0, and lies off one end of the grid."""
        self.name, self.folder, self.number, self.role = name, folder, number, role
        self.position = complex(*divmod(number - 1, ROWS)) if number else complex(-1, 1)
        self.address, self.port = f"127.100.0.{number + 1}", 20000 + number
        self.data, self.second = self.places = [Place(folder, "data"), Place(folder, "second")]
        self.snapshots: list[tuple[dict[Place, str], float]] = []
        self.commands: set[subprocess.Popen] = set()
        self.wanted = self.paused = False
        # The words that start its daemon, if they are not the usual ones.
        self.program: list[str] = []
        # A fault holds `busy` while it has this station. `life` is held while the daemon is started or
        # signalled,
        # and `disk` while the model is looked at or corrupted.
        self.busy, self.life, self.disk = threading.Lock(), threading.RLock(), threading.Lock()
        # Set whenever the station confirms a command.
        self.confirmed = threading.Event()

    def configure(self, radio: str, relay: Relay, work: Work, webhook: str) -> None:
        air = {"kind": radio, "rate": f"{work.mbps}Mbps", "share": work.share}
        config: dict[str, dict[str, Any]] = {
            "radio": air | self.addresses(relay, radio == "links" and work.lists_neighbours),
            "web": {"listen": f"{self.address}:{WEB_PORT}"},
            "log": {"format": "json"},
            "disk": {"deltas": work.deltas},
        }
        if self.role == "boat":
            config["detector"] = self.install_detector(work)
        else:
            config["notify"] = {"webhook": webhook, "limit": "3s"}
        lines = []
        for section, keys in config.items():
            lines += [f"[{section}]", *(f"{key} = {json.dumps(value)}" for key, value in keys.items())]
        self.write("driftnet.toml", "\n".join(lines))

    def addresses(self, relay: Relay, lists_neighbours: bool) -> dict[str, Any]:
        bind = f"{self.address}:{self.port}"
        if lists_neighbours:
            return {"bind": bind, "neighbours": [relay.address(it) for it in relay.in_range[self.name]]}
        return {"bind": bind, "broadcast": relay.address(None)}

    def install_detector(self, work: Work) -> dict[str, str]:
        """Every other boat can revert on a read-only disk. Boats take turns at the ways of printing a
        score."""
        shutil.copy(DETECTOR, f"{self.folder}/detector")
        self.write("style", ["pairs", "json", ""][self.number % (2 if "--metric" in work.plan else 3)])
        hooks = ["check", "activate", "stop"]
        hooks += ["health"] * work.has_health + ["activate_folder"] * (self.number % 2)
        limits = {"health_every": "1s", "health_limit": "3s", "check_limit": "10s"}
        if work.has_moments:
            hooks.append("may_switch")
            limits["may_switch_limit"] = "5s"
        if work.is_rough:
            self.write("rough", "")
            limits |= {"check_limit": "8s", "activate_limit": "8s"}
        return {hook: f"./detector {hook}" for hook in hooks} | limits

    def read(self, name: str) -> str:
        try:
            return Path(self.folder, name).read_text().strip()
        except OSError:
            return ""

    def write(self, name: str, text: str) -> None:
        Path(self.folder, name).write_text(text + "\n")

    def launched(self) -> list[int]:
        """The processes that the station's launcher has started, if it has one."""
        if not self.program or not self.program[0].endswith("launcher") or self.process.poll() is not None:
            return []
        pids: list[int] = []
        for children in glob.glob(f"/proc/{self.process.pid}/task/*/children"):
            with suppress(OSError):
                pids += map(int, Path(children).read_text().split())
        return pids

    def leftovers(self) -> list[int]:
        """What the station's daemons have left in its folder: deputies, supervisors and their commands."""
        pids = []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                if Path(os.readlink(f"/proc/{pid}/cwd")).is_relative_to(self.folder):
                    # The operators' commands are children of this program.
                    parent = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1]
                    pids += [int(pid)] * (int(parent) != os.getpid())
        return pids

    def has_a_command_running(self) -> bool:
        """Whether the detector's latest command is still alive. Process numbers are reused, so the folder
        must match."""
        pids = [line.split()[1] for line in self.read("calls").splitlines()[-1:]]
        return any(is_in(pid, self.folder) for pid in pids)

    def has(self) -> str:
        """The tag of the model that the detector has, or `none`."""
        return (self.read("loads") or "none -").split()[-2]
