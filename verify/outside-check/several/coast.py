"""A fleet with several shores or tracks, set up as docs/shores.md and docs/tracks.md say."""

import json
from pathlib import Path

from fleet import Fleet
from models import digest
from station import Station
from work import Work

from . import slots
from .machine import NETWORKS, Machine, lay_networks
from .signers import make_outside_keys

# No detector runs this track. Its rollout is paused and resumed all the time, to see who takes orders.
PROBE = "probe"
API_PORT = 7476


class Coast(Fleet):
    """Two boats in three have the label `gpu`, and only they run the further tracks."""

    host = f"{NETWORKS['air']}.254"

    def __init__(self, binary: str, folder: str, seed: int, radio: str, work: Work) -> None:
        lay_networks()
        self.tracks = ["default", *work.more_tracks]
        super().__init__(binary, folder, seed, radio, work)
        # The tap knows the signatures of the default track only.
        self.relay.taps = {}
        self.boats = [it for it in self.stations if it.role == "boat"]
        self.gateway = self.boats[len(self.boats) // 2]
        gpu = [boat for boat in self.boats if boat.number % 3]
        self.offline(f"label {','.join(boat.name for boat in gpu)} --add gpu --fleet fleet")
        self.offline(f"new-track {PROBE} --fleet fleet --model {self.small_model('v1-probe')}")
        for track in work.more_tracks:
            model = self.small_model(f"v1-{track}")
            self.offline(f"new-track {track} --fleet fleet --model {model} --only gpu")
            for boat in self.boats:
                self.install_track(boat, track)
        if self.machines:
            self.lay_backhaul()
        runs = {it: [boat.name for boat in (self.boats if it == "default" else gpu)] for it in self.tracks}
        self.note("coast", shores=[it.name for it in self.shores], runs=runs, gateway=self.gateway.name)
        if work.has_upgrades:
            slots.install_launchers(self)
            self.tracks += self.dice.sample(list(slots.FLAWS), 2)
        hosts = [host for shore, it in self.machines.items() for host in (shore.address, it.host)]
        for shore in self.shores if work.has_api else []:
            add_table(shore, "api", {"listen": f"0.0.0.0:{API_PORT}", "names": hosts})

    def enrol(self, options: str = "") -> list[Station]:
        """The further shores lie off the far end of the grid, and off one side."""
        first, *boats = super().enrol(make_outside_keys(self.folder) if self.work.has_api else options)
        self.shores, end = [first], boats[-1].position.real
        positions = [complex(end + 1, 1), complex(end // 2, -1)]
        for name, position in zip(self.work.more_shores, positions, strict=False):
            self.offline(f"new-shore --fleet fleet --name {name} --out {name}")
            shore = Station(name, f"{self.folder}/{name}", len(boats) + len(self.shores), "shore")
            shore.position = position
            self.shores.append(shore)
        self.machines = {it: Machine(it, at + 1) for at, it in enumerate(self.shores) if self.shores[1:]}
        return [*self.shores, *boats]

    def small_model(self, tag: str, size: int = 20_000) -> Path:
        """A model that shares no bytes with any other."""
        folder = Path(self.folder, f"m-{tag}")
        folder.mkdir()
        (folder / "TAG").write_text(tag + "\n")
        (folder / "w.bin").write_bytes(self.dice.randbytes(size))
        self.note("model", tag=tag, digest=digest(folder))
        return folder

    def release(self, track: str, tag: str) -> list:
        """What to publish, and the options that it needs."""
        if track == slots.PROGRAM:
            return [slots.make_program(self, tag), "--key", self.keys[track], "--yes"]
        if track == slots.CONFIG:
            return [slots.make_config(self, tag), "--key", self.keys[track]]
        size = self.dice.choice(self.work.sizes)
        return [self.small_model(tag, size), "--key", self.keys["release"]]

    def install_track(self, boat: Station, track: str) -> None:
        """Boats without the label get the commands too, so that a wrong activation is seen."""
        Path(boat.folder, track).mkdir()
        if self.work.is_rough:
            boat.write(f"{track}/rough", "")
        hooks = {it: f"cd {track} && exec ../detector {it}" for it in ("check", "activate", "health", "stop")}
        add_table(boat, f"tracks.{track}", hooks | {"health_every": "1s", "health_limit": "3s"})

    def lay_backhaul(self) -> None:
        cluster = list(self.machines.values())
        shores, members = ([f"{it.host}:{port}" for it in cluster] for port in (7475, 2379))
        for shore, machine in self.machines.items():
            self.certify(shore, shore.folder)
            add_table(
                shore, "backhaul", {"listen": f"{machine.host}:7475", "shores": shores, "etcd": members}
            )
            shore.program = [*machine.enter.split(), self.binary]
            machine.start_member(cluster)
        self.offline(f"certify --fleet fleet {self.gateway.name} --out {self.gateway.folder}/identity")
        add_table(self.gateway, "backhaul", {"shores": shores})

    def certify(self, shore: Station, folder: str) -> None:
        host = self.machines[shore].host
        self.offline(f"certify --fleet fleet {shore.name} --host {host} --out {folder}/identity")

    def collect(self) -> list[dict]:
        for track in self.work.more_tracks:
            for boat in self.boats:
                self.read_detector(boat, track, track=track)
        for boat in self.boats if self.work.has_upgrades else []:
            slots.read_launches(self, boat)
        for shore in self.shores:
            for t, how in map(str.split, shore.read("signings").splitlines()):
                self.note("signing", t=float(t), at=shore.name, how=how)
        return super().collect()

    def close(self) -> None:
        super().close()
        for machine in self.machines.values():
            machine.close()


def add_table(station: Station, name: str, keys: dict) -> None:
    lines = [f"{key} = {json.dumps(value)}" for key, value in keys.items()]
    station.write("driftnet.toml", "\n".join([station.read("driftnet.toml"), f"[{name}]", *lines]))
