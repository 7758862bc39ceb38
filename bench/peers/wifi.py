"""Stations joined by ns-3's 802.11b, which is wifi.cc. Each station's `radio` is a tap device that ns-3 serves."""

import re
import subprocess
import sys
import time
from pathlib import Path

import programs

from .network import LOSS_PERCENT, add_stations, run, switch_on

MODULES = "core mobility network propagation tap-bridge wifi"
LAGS = Path("/run/ns3-lags")  # In memory, so that a busy disk cannot hold ns-3 up.


def compile_with_ns3(name: str) -> Path:
    program = programs.OUT / name
    program.parent.mkdir(parents=True, exist_ok=True)
    libraries = [f"-lns3-{module}" for module in MODULES.split()]
    source = Path(__file__).with_name(f"{name}.cc")
    subprocess.run(["g++", "-O2", "-std=c++17", source, "-o", program, *libraries], check=True)
    return program


def build():
    program = compile_with_ns3("wifi")
    check_tap_creator()
    return program


def check_tap_creator():
    """Debian's library looks for its helper in the folder where the package was built."""
    library = subprocess.check_output(["g++", "-print-file-name=libns3-tap-bridge.so"], text=True).strip()
    wanted = Path(re.search(rb"/[!-~]+tap-creator", Path(library).read_bytes())[0].decode())
    if not wanted.exists():
        sys.exit(f"As root, run: mkdir -p {wanted.parent} && ln -s /usr/libexec/ns3/{wanted.name} {wanted}")


class Wifi:
    def __init__(self, fleet, program, exponent, seed):
        add_stations(len(fleet))
        for station in range(len(fleet)):
            run(f"ip tuntap add port{station} mode tap")
        command = [program, f"--loss={LOSS_PERCENT / 100}", f"--exponent={exponent}", f"--RngRun={seed}"]
        self.ns3 = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=LAGS.open("w"), text=True)
        with self.ns3.stdin as places:
            places.writelines(f"{x} {y}\n" for x, y, _ in fleet)
        while not self.lags_ms():
            time.sleep(0.1)
        # ns-3 aborts if it has a frame for a tap that is down, so nothing may be sent until all are up.
        for station in range(len(fleet)):
            run(f"ip link set port{station} netns station{station} name radio")
            switch_on(station)

    def lags_ms(self):
        assert self.ns3.poll() is None, "ns-3 has stopped"
        return [int(word) / 1000 for word in LAGS.read_text().split()]

    def figures(self):
        lags = sorted(self.lags_ms())
        return {"lag_p99_ms": lags[len(lags) * 99 // 100], "lag_worst_ms": lags[-1]}
