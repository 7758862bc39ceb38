"""Hosts in network namespaces of their own, whose radios share one bridge at 2 Mbps."""

import contextlib
import ctypes
import json
import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

# The limit only ends a run that hangs.
GIVE_UP_S = 180
ETH_P_ALL = 0x0003
ETH_P_IP = 0x0800
SO_RCVBUFFORCE = 33
CLONE_NEWNET = 0x40000000
CONFIG = """notify.required = false
[radio]
kind = "channel"
rate = "2Mbps"
interface = "{}"
"""


def isolate() -> None:
    """Runs this script again where no process, interface or file under /run outlives it."""
    if os.getpid() != 1:
        unshare = "unshare --net --mount --pid --fork --kill-child --mount-proc".split()
        os.execvp("unshare", [*unshare, sys.executable, "-Bu", *sys.argv])
    shell("mount -t tmpfs none /run; ip link add air up type bridge")


def shell(script: str) -> str:
    return subprocess.check_output(["sh", "-ec", script], text=True)


def check(is_so: object, what: str) -> None:
    if not is_so:
        sys.exit(f"FAILED: {what}")


def wait_until(what: str, is_so: Callable[[], object], every_s: float = 0.2) -> None:
    give_up = time.monotonic() + GIVE_UP_S
    while not is_so():
        check(time.monotonic() < give_up, f"waited {GIVE_UP_S} s until {what}")
        time.sleep(every_s)


class Host:
    def __init__(self, name: str) -> None:
        self.name = name
        shell(f"ip netns add {name}; ip -n {name} link set lo up")

    def shell(self, script: str) -> str:
        return subprocess.check_output(self.command("sh", "-ec", script), text=True)

    def command(self, *words: str | Path) -> list[str]:
        return ["ip", "netns", "exec", self.name, *map(str, words)]

    def udp_socket(self) -> socket.socket:
        with self._entered():
            return socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

    def tap(self) -> socket.socket:
        """It gets each IPv4 packet that the host receives, before any is reassembled."""
        with self._entered():
            tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP))
        tap.settimeout(GIVE_UP_S)
        return tap

    @contextlib.contextmanager
    def _entered(self) -> Iterator[None]:
        setns = ctypes.CDLL(None).setns
        with open("/proc/thread-self/ns/net") as home, open(f"/run/netns/{self.name}") as there:
            check(setns(there.fileno(), CLONE_NEWNET) == 0, f"entering {self.name}")
            try:
                yield
            finally:
                setns(home.fileno(), CLONE_NEWNET)


class Station(Host):
    """Its radio has the station's name, since all the gates share one /run."""

    def __init__(self, name: str, number: int, program: Path) -> None:
        super().__init__(name)
        self.program = program
        self.address = f"192.0.2.{number}"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        shell(f"ip link add {name} up master air type veth peer name {name} netns {name}")
        self.shell(f"ip address add {self.address}/24 dev {name}; ip link set {name} up")
        self.shell(f"tc qdisc add dev {name} root tbf rate 2mbit burst 1600 limit 100000")
        Path(name, "driftnet.toml").write_text(CONFIG.format(name))

    def start(self, part: str) -> None:
        """`part` is the daemon or the gate."""
        role = "shore" if self.name == "shore" else "boat"
        gate = self.program.with_name("driftnet-gate")
        command = self.command(self.program, role) if part == "daemon" else self.command(gate, self.name)
        with open(f"{self.name}-{part}.log", "ab") as log:
            self.processes[part] = subprocess.Popen(command, cwd=self.name, stderr=log)
        wait_until(f"{self.name} answers", lambda: self.run("status").returncode == 0)

    def run(self, line: str) -> subprocess.CompletedProcess[str]:
        command = self.command(self.program, *line.split())
        return subprocess.run(
            command, cwd=self.name, stdin=subprocess.DEVNULL, capture_output=True, text=True
        )

    def status(self) -> Any:
        return json.loads(self.run("status --json").stdout)

    def yielding(self) -> Any:
        return self.status()["sharing"][0]["yielding"]

    def gate(self) -> str:
        return str(self.status()["sharing"][0]["gate"])

    def tap_on_the_radio(self) -> socket.socket:
        """It gets every frame, and those that the host sends as they leave the radio's queue."""
        with self._entered():
            tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
            tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 50_000_000)
            tap.bind((self.name, ETH_P_ALL))
        return tap

    def lanes(self) -> list[str]:
        return [link["ifname"] for link in json.loads(self.shell("ip -json link show type ifb")) if link]

    def lanes_are_empty(self) -> bool:
        queues = (self.shell(f"tc -json -statistics qdisc show dev {lane}") for lane in self.lanes())
        return not any(queue["backlog"] for text in queues for queue in json.loads(text))

    def packets_by_lane(self) -> dict[str, int]:
        """How many packets each of the gate's lanes has handed back to the radio."""
        links = json.loads(self.shell("ip -json -statistics link show type ifb"))
        return {link["ifname"][-3:]: link["stats64"]["tx"]["packets"] for link in links if link}
