"""What goes wrong. Each fault is given a station that no other fault has."""

import glob
import os
import signal
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from time import sleep
from time import time as now
from typing import Any

import gauges
from clients import Clients
from disks import Place, make_image
from fleet import Fleet
from station import Station

CORRUPTIBLE = [
    "current/w.bin",
    "versions/*[0-9a-f]/w.bin",
    "chunks/*",
    "records.a",
    "charter.b",
    "factory.*",
    "stray",
]


class Faults:
    def __init__(self, fleet: Fleet, clients: Clients, tempt: Callable) -> None:
        """`tempt` is called as a disk fails or is replaced, so that the operators can give their orders
        just then."""
        self.fleet, self.clients, self.tempt = fleet, clients, tempt
        self.dice, self.nap, self.span = fleet.dice, fleet.nap, fleet.span
        self.islands: list[list[str]] = []
        # The boats whose models were corrupted while they were down.
        self.corrupted: set[Station] = set()

    def hurt(self, stations: list[Station], weights: dict[str, float], rest: Any) -> None:
        while self.fleet.faulty:
            self.nap(*rest)
            station = self.dice.choice(stations)
            if self.fleet.faulty and station.busy.acquire(blocking=False):
                getattr(self, self.dice.choices(list(weights), list(weights.values()))[0])(station)
                station.busy.release()

    def boot(self, station: Station) -> None:
        """Runs `recover` and then the daemon, as the manual says. An eager detector does not wait for the
        daemon."""
        if station.role == "boat":
            answer = self.clients.run(station, "recover")
            if answer["rc"] == 0 and self.fleet.work.is_eager:
                self.fleet.start_detector(station, answer["out"]["current"])
        self.fleet.start(station)

    # Daemons and their power

    def kill(self, station: Station, meanwhile: Callable = lambda: None, rest: Any = 5) -> None:
        gauges.weigh(self.fleet, station)
        with self.span("down", station):
            self.fleet.signal(station, signal.SIGKILL)
            station.process.wait()
            deadline = now() + 10
            while station.has_a_command_running() and now() < deadline:
                sleep(0.01)
            if station.has_a_command_running():
                self.fleet.note("outlived", at=station.name)
            self.nap(0, rest)
            meanwhile()
            self.fleet.start(station)

    def terminate(self, station: Station) -> None:
        with self.span("down", station):
            told = now()
            self.fleet.signal(station, signal.SIGTERM)
            with suppress(subprocess.TimeoutExpired):
                station.process.wait(40)
            self.fleet.note("term", t=told, end=now(), at=station.name)
            station.process.kill()
            station.process.wait()
            self.fleet.start(station)

    def pause(self, station: Station, least: float = 2) -> None:
        """Pauses the daemon alone, or with all that it has started, as when a virtual machine is frozen."""
        whole, pids = self.dice.random() < 0.5, [station.process.pid]
        with self.span("paused", station, whole=whole):
            station.paused = True
            for pid in pids:
                with suppress(OSError):
                    os.kill(pid, signal.SIGSTOP)
                    for children in glob.glob(f"/proc/{pid}/task/*/children") if whole else []:
                        pids += map(int, Path(children).read_text().split())
            self.nap(least, 25 if station.role == "boat" else least + 8)
            for pid in pids:
                with suppress(OSError):
                    os.kill(pid, signal.SIGCONT)
            station.paused = False

    def power_cut(
        self, station: Station, images: dict[Place, str] | None = None, taken: float = 0, **how: Any
    ) -> None:
        """`images` has, for some of its places, another disk to come back with, as it was at the time
        `taken`."""
        with self.span("down", station), self.span("off", station):
            self.switch_off(station)
            for place, image in (images or {}).items():
                place.replace(image)
                self.fleet.note(place.prefix + "disk", at=station.name, taken=taken, **how)
            if not images and station.role == "boat":
                self.take_snapshot(station)
            self.nap(0, 3)
            for place in station.places:
                place.mount()
            for place in images or {}:
                place.make_room()
            self.boot(station)

    def switch_off(self, station: Station) -> None:
        gauges.weigh(self.fleet, station)
        self.fleet.signal(station, signal.SIGKILL)
        for place in station.places:
            place.cut_power()
        for place in station.places:
            place.thaw()
        station.process.wait()
        for place in station.places:
            self.unmount(station, place)
        if station.role == "boat":
            sleep(0.3)
            # A deputy outlives its daemon, and would run `stop` on a computer that has since lost its power.
            for pid in station.leftovers():
                with suppress(OSError):
                    os.kill(pid, signal.SIGKILL)
            for detector in [".", *self.fleet.work.more_tracks]:
                with open(f"{station.folder}/{detector}/loads", "a") as loads:
                    loads.write(f"{now()} 0 {now()} power 0 none -\n")

    def unmount(self, station: Station, place: Place) -> None:
        for tries in range(300):
            if place.unmount():
                return
            for command in list(station.commands) if tries > 30 else []:
                command.kill()
            sleep(0.1)
        raise RuntimeError(f"{place.folder} stays busy")

    def ambush(self, station: Station) -> None:
        """Strikes just as the detector is called, or just after a command was confirmed."""
        before, end = station.read("calls"), now() + 20
        station.confirmed.clear()
        while self.fleet.faulty and now() < end and station.read("calls") == before:
            if station.confirmed.wait(0.01):
                break
        sleep(self.dice.choice([0, 0, 0.01, 0.03]))
        long_pause = partial(self.pause, least=21 if station.role == "boat" else 2)
        self.one_of(station, self.kill, self.power_cut, self.power_cut, self.terminate, long_pause)

    def one_of(self, station: Station, *faults: Callable) -> None:
        self.dice.choice(faults)(station)

    def tamper(self, boat: Station) -> None:
        """Kills the daemon. While it is down, a file may be corrupted and `recover` may be run."""

        def meanwhile() -> None:
            gauges.look(self.fleet, boat)
            if self.dice.random() < 0.3:
                patterns = ["chunks/*", "chunks/*.index.*", "records.a"]
                patterns += [] if boat in self.corrupted else ["current/w.bin", "versions/*[0-9a-f]/w.bin"]
                pattern = self.dice.choice(patterns)
                self.corrupted |= {boat} if "w.bin" in pattern else set()
                self.scribble(boat, boat.data, sorted(glob.glob(f"{boat.data.folder}/{pattern}")))
            if self.dice.random() < 0.5:
                self.clients.run(boat, "recover")
                gauges.look(self.fleet, boat)

        self.kill(boat, meanwhile, rest=self.dice.choice([0, 0, 2, 6, 30]))

    # Disks. Each fault strikes `data/` alone or both places, unless it is told which.

    def strike(self, station: Station, places: list[Place] | None) -> list[Place]:
        return places or self.dice.choice([[station.data], station.places])

    @contextmanager
    def striking(self, what: str, station: Station, places: list[Place]) -> Iterator[None]:
        with ExitStack() as spans:
            for place in places:
                spans.enter_context(self.span(place.prefix + what, station))
            yield

    def hurt_second(self, station: Station) -> None:
        faults: list[Callable] = [self.blank_disk, self.full_disk, self.read_only_disk, self.hung_disk]
        faults += [self.start_with_hung, self.corrupt_second] + [self.old_disk] * (station.role == "boat")
        self.dice.choice(faults)(station, [station.second])

    def replace_disk(
        self,
        station: Station,
        places: list[Place],
        images: dict[Place, str],
        taken: float,
        **how: Any,
    ) -> None:
        """Half the time it comes back with nobody in range."""
        with self.cut_off([station.name] if self.dice.random() < 0.5 else []):
            self.power_cut(station, {place: images[place] for place in places}, taken, **how)
            self.tempt(station, "replaced")
            self.nap(*((4, 10) if station.role == "shore" else (0, 30)))

    def blank_disk(self, station: Station, places: list[Place] | None = None) -> None:
        """As it was enrolled."""
        places = self.strike(station, places)
        self.replace_disk(station, places, {place: place.blank for place in places}, 0, how="blank")

    def empty_disk(self, station: Station) -> None:
        image = make_image("data", f"{station.folder}/empty{next(self.fleet.names)}.img")
        self.replace_disk(station, [station.data], {station.data: image}, 0, how="empty")

    def old_disk(self, station: Station, places: list[Place] | None = None) -> None:
        if station.role == "shore":
            self.restore(station)
        elif station.snapshots:
            images, taken = self.dice.choice(station.snapshots)
            self.replace_disk(station, self.strike(station, places), images, taken, how="old")
        else:
            self.power_cut(station)

    def restore(self, shore: Station) -> None:
        if not self.fleet.backups:
            return
        backup, places = self.dice.choice(self.fleet.backups[-3:]), self.strike(shore, None)
        folder = f"{self.fleet.folder}/restored{next(self.fleet.names)}"
        if shore.second not in places:
            os.mkdir(folder)
            os.symlink(shore.second.folder, f"{folder}/second")
        source = f"{self.fleet.folder}/{backup['args'][1]}"
        if self.clients.run(shore, "restore", source, "--out", folder)["rc"] == 0:
            images = {
                it: make_image(it.name, f"{folder}-{it.name}.img", f"{folder}/{it.name}") for it in places
            }
            self.replace_disk(shore, list(images), images, backup["t"], how="restored")

    def full_disk(self, station: Station, places: list[Place] | None = None) -> None:
        places = self.strike(station, places)
        with self.striking("full", station, places):
            for place in places:
                place.fill()
            self.tempt(station, "full")
            self.nap(5, 35 if station.role == "boat" else 12)
            if self.dice.random() < 0.5:
                self.one_of(station, self.kill, self.power_cut)
                self.nap(3, 8)
            for place in places:
                place.make_room()

    def read_only_disk(self, station: Station, places: list[Place] | None = None) -> None:
        places = self.strike(station, places)
        with self.striking("read_only", station, places):
            for place in places:
                place.make_read_only()
            self.tempt(station, "read_only")
            self.nap(5, 45 if station.role == "boat" else 12)
            if self.dice.random() < 0.3:
                self.kill(station)
                self.nap(5, 12)
            self.power_cut(station)

    def hung_disk(self, station: Station, places: list[Place] | None = None, restart: bool = False) -> None:
        places = self.strike(station, places)

        def freeze() -> None:
            for place in places:
                place.freeze()

        with self.striking("hung", station, places):
            try:
                self.kill(station, freeze) if restart else freeze()
                self.tempt(station, "hung")
                self.nap(5, 45 if station.role == "boat" else 12)
                if self.dice.random() < 0.4:
                    self.power_cut(station)
            finally:
                for place in places:
                    place.thaw()

    def start_with_hung(self, station: Station, places: list[Place] | None = None) -> None:
        self.hung_disk(station, places, restart=True)

    def swap_under_the_detector(self, boat: Station) -> None:
        """The data folder is put back, and the detector keeps a model that this folder may never have
        known."""
        with self.cut_off([boat.name] if self.dice.random() < 0.3 else []):
            with self.misbehaving(boat, "activate", self.dice.choice(["fail", "hang", "slow", "late"])):
                self.kill(boat, lambda: self.exchange(boat, [boat.data]))
                self.tempt(boat, "doomed")
                self.nap(5, 40)

    def put_back(self, boat: Station) -> None:
        """Kills the daemon and gives it an old or blank disk, in either place or both. The detector runs
        on."""

        def meanwhile() -> None:
            self.exchange(boat, self.dice.choice([[boat.data], boat.places, [boat.second]]))
            if self.dice.random() < 0.5:
                self.clients.run(boat, "recover")

        self.kill(boat, meanwhile)

    def exchange(self, boat: Station, places: list[Place]) -> None:
        """Puts an earlier copy in each of these places, while the daemon is down."""
        images, taken = self.dice.choice([*boat.snapshots, ({it: it.blank for it in boat.places}, 0)])
        with boat.disk:
            for place in boat.places:
                self.unmount(boat, place)
            self.take_snapshot(boat)
            for place in places:
                place.replace(images[place])
                self.fleet.note(place.prefix + "disk", at=boat.name, taken=taken, how="old")
            for place in boat.places:
                place.mount()
            for place in places:
                place.make_room()

    def take_snapshot(self, boat: Station) -> None:
        """The places must be unmounted."""
        if len(boat.snapshots) < 2:
            boat.snapshots.append(({place: place.copy(len(boat.snapshots)) for place in boat.places}, now()))

    def typo(self, boat: Station) -> None:
        sound = boat.read("driftnet.toml")
        slips = [f"{sound}\n[disc]\ndeltas = 3", f'data = "dat"\n{sound}', f'identity = "id"\n{sound}', ""]
        with self.span("typo", boat):
            boat.write("driftnet.toml", self.dice.choice(slips))
            self.tempt(boat, "doomed")
            self.one_of(boat, self.kill, self.power_cut, self.ambush)
            self.nap(5, 30)
            boat.write("driftnet.toml", sound)

    def spoil_the_fallback(self, boat: Station) -> None:
        current = os.path.realpath(f"{boat.data.folder}/current/w.bin")
        for model in glob.glob(f"{boat.data.folder}/versions/*[0-9a-f]/w.bin"):
            if model != current and self.dice.random() < 0.7:
                self.scribble(boat, boat.data, [model])
        self.tempt(boat, "doomed")
        self.dice.choice([self.ambush, lambda _: self.nap(5, 10)])(boat)

    def corrupt(self, station: Station) -> None:
        data, pattern = station.data.folder, self.dice.choice(CORRUPTIBLE)
        files = [f"{data}/current/stray"] if pattern == "stray" else sorted(glob.glob(f"{data}/{pattern}"))
        models = glob.glob(f"{data}/versions/*[0-9a-f]/w.bin") if station.role == "boat" else []
        loads = station.read("loads")
        never_ran = [it for it in models if f" v{Path(it).parent.name.split('-')[0]} " not in loads]
        self.scribble(station, station.data, never_ran or files)

    def corrupt_second(self, station: Station, places: list[Place]) -> None:
        self.scribble(station, station.second, sorted(glob.glob(f"{station.second.folder}/*")))

    def scribble(
        self, station: Station, place: Place, files: list[str], offsets: list[int] | None = None
    ) -> None:
        """Overwrites eight bytes of one of these files, unless it has just been cleared away."""
        with station.disk, suppress(OSError, IndexError):
            path = Path(self.dice.choice(files)).resolve()
            name = os.path.relpath(path, os.path.realpath(place.folder))
            is_stray = path.name == "stray"
            with (
                self.span(place.prefix + "corrupt", station, file=name),
                open(path, "w+b" if is_stray else "r+b") as file,
            ):
                # A log of records is padded with zeros.
                for offset in offsets or [self.dice.randrange(len(file.read().rstrip(b"\0")) or 1)]:
                    file.seek(offset)
                    file.write(self.dice.randbytes(8))
                file.flush()
                os.fsync(file.fileno())

    @contextmanager
    def cut_off(self, island: list[str]) -> Iterator[None]:
        """All boats that are cut off at one time can still hear one another."""
        with self.span("cut", None, island=island):
            self.islands.append(island)
            self.part_the_sea()
            yield
            self.islands.remove(island)
            self.part_the_sea()

    def part_the_sea(self) -> None:
        for relay in self.fleet.relays:
            relay.cut_off = set().union(*self.islands)

    @contextmanager
    def misbehaving(self, boat: Station, hook: str, mode: str) -> Iterator[None]:
        with self.span("detector", boat, hook=hook, mode=mode):
            boat.write(f"fault-{hook}", mode)
            yield
            Path(boat.folder, f"fault-{hook}").unlink(missing_ok=True)
