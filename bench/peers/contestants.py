"""Each program in the race, behind the same steps. Station 0 starts with the data.

The constructor starts every station. Once each `is_ready`, `pack` does whatever can be done ahead. The clock
runs from `hand_over` until each `holds` the data, and then its `copy` is checked.
Files go in the working folder.
"""

import subprocess
from pathlib import Path

from . import network

DATA = Path("data/model.bin")


def start(station, command, **options):
    with open(f"{station}.log", "w") as log:
        return subprocess.Popen([*network.inside(station), *command], stdout=log, stderr=log, **options)


def logged(station, words):
    return words in Path(f"{station}.log").read_text()


class Driftnet:
    FACTORY_MODEL = b"version 1"

    def __init__(self, neighbours, program, radio, lists_neighbours=False):
        self.program = program
        Path("factory").mkdir()
        Path("factory", DATA.name).write_bytes(self.FACTORY_MODEL)
        self.run("new-fleet fleet --model factory")
        self.run(f"enrol --fleet fleet --out . {' '.join(map(str, range(1, len(neighbours))))}")
        self.run("new-shore --fleet fleet --out 0")
        for station, near in enumerate(neighbours):
            # With `neighbours`, a broadcast on links costs a frame for each of them, as in the lab.
            addresses = [f"{network.address(other)}:7474" for other in near]
            reach = f"neighbours = {addresses}" if lists_neighbours else "interface = 'radio'"
            config = Path(f"{station}/driftnet.toml")
            config.write_text(f"[radio]\nkind = '{radio}'\nrate = '2Mbps'\n{reach}\n[log]\nformat = 'json'\n")
            start(station, [program, "boat" if station else "shore", "--config", config])

    def run(self, command):
        done = subprocess.run([self.program, *command.split()], capture_output=True, text=True)
        assert done.returncode == 0, f"driftnet {command}: {done.stderr}"

    def at_shore(self, command):
        self.run(f"{command} --config 0/driftnet.toml")

    def is_ready(self, station):
        return logged(station, '"event":"started"')

    def pack(self, version=2):
        self.at_shore(
            f"publish {DATA.parent} --version {version} --base 1 --key fleet/release.key --out v{version}"
        )

    def hand_over(self, version=2):
        self.at_shore(f"import v{version}")
        self.at_shore(f"stage {version} --percent 100")

    def holds(self, station, version=2):
        return logged(station, f'"event":"delivered","version":{version}')

    def roll_back(self):
        self.at_shore("rollback 2")

    def heard_rollback(self, station):
        return logged(station, '"event":"heard_rollback"')

    def copy(self, station):
        return Path(f"{station}/data/current", DATA.name)


class Libtorrent:
    """torrent.py at every station, over the best TCP that we could set up."""

    # BBR does not take loss for congestion. The rest keep a run of losses from becoming a long silence.
    TCP = {
        "congestion_control": "bbr",
        "rto_min_us": 20_000,
        "rto_max_ms": 1000,
        "retries2": 100,
        "slow_start_after_idle": 0,
        "thin_linear_timeouts": 1,
    }

    def __init__(self, neighbours):
        self.clients = []
        for station, near in enumerate(neighbours):
            for key, value in self.TCP.items():
                network.run(f"sysctl -qw net.ipv4.tcp_{key}={value}", station)
            client = ["/usr/bin/python3", Path(__file__).with_name("torrent.py"), DATA, str(station)]
            addresses = map(network.address, [station, *near])
            self.clients.append(start(station, [*client, *addresses], stdin=subprocess.PIPE))

    def is_ready(self, station):
        return logged(station, "connected")

    def pack(self):
        pass

    def hand_over(self):
        self.clients[0].stdin.close()

    def holds(self, station):
        return logged(station, "finished")

    def copy(self, station):
        return Path(str(station), DATA.name)


class Uftp:
    """One hop only. Sending starts at once, because the receivers are named."""

    SETTINGS = "-R 1950 -b 1400 -Y none -r 0.05:0.02:0.5 -s 50"

    def __init__(self, neighbours):
        self.receivers = neighbours[0]
        for station in self.receivers:
            folder = Path(str(station)).resolve()
            folder.mkdir()
            start(station, ["uftpd", "-d", "-q", "-I", "radio", "-D", folder, "-F", "@LOG"])

    def is_ready(self, station):
        return station == 0 or logged(station, "UFTP version")

    def pack(self):
        pass

    def hand_over(self):
        hosts = ",".join(map(network.address, self.receivers))
        start(0, ["uftp", *self.SETTINGS.split(), "-I", "radio", "-H", hosts, DATA])

    def holds(self, station):
        return logged(station, "RESULT;")

    def copy(self, station):
        return Path(str(station), DATA.name)
