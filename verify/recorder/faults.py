"""What goes wrong. Each fault in the two tables is given a station that no other fault has."""

import glob
import os
import signal
import subprocess
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from time import sleep
from time import time as now

from disks import make_image
from station import ROWS

# Each fault's weight.
BOAT_FAULTS = {
    "kill": 3,
    "terminate": 1,
    "ambush": 6,
    "power_cut": 3,
    "pause": 3,
    "corrupt": 8,
    "old_disk": 3,
    "blank_disk": 1,
    "empty_disk": 0.5,
    "full_disk": 2,
    "read_only_disk": 2,
    "hung_disk": 2,
    "hurt_second": 3,
}
SHORE_FAULTS = {
    "kill": 2,
    "ambush": 5,
    "power_cut": 1,
    "pause": 2,
    "corrupt": 2,
    "old_disk": 2,
    "blank_disk": 0.3,
    "full_disk": 1.5,
    "read_only_disk": 1.5,
    "hung_disk": 2,
    "hurt_second": 2,
}
# With `--starts`, these join them.
BOAT_START_FAULTS = {"swap_under_the_detector": 8, "start_with_hung": 4, "typo": 4, "spoil_the_fallback": 6}
SHORE_START_FAULTS = {"start_with_hung": 4}
DETECTOR_FAULTS = [
    *(("activate", mode) for mode in ("fail", "hang", "crash", "slow", "late")),
    *(("check", mode) for mode in ("fail", "hang", "slow")),
    ("health", "fail"),
    ("health", "hang"),
    ("stop", "fail"),
]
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
    def __init__(self, world, clients, tempt):
        """`tempt` is called as a disk fails or is replaced, so that the operators can give their orders just then."""
        self.world, self.clients, self.tempt = world, clients, tempt
        self.dice, self.nap, self.span, self.islands = world.dice, world.nap, world.span, []

    def hurt(self, stations, weights, rest):
        while self.world.faulty:
            self.nap(*rest)
            station = self.dice.choice(stations)
            if self.world.faulty and station.busy.acquire(blocking=False):
                getattr(self, self.dice.choices(list(weights), list(weights.values()))[0])(station)
                station.busy.release()

    def boot(self, station):
        """As operating.md says: `recover`, then the detector on `current`, then the daemon."""
        if station.role == "boat" and (answer := self.clients.run(station, "recover"))["rc"] == 0:
            self.world.start_detector(station, answer["out"]["current"])
        self.world.start(station)

    # Daemons and their power

    def kill(self, station, meanwhile=lambda: None):
        with self.span("down", station):
            self.world.signal(station, signal.SIGKILL)
            station.process.wait()
            self.nap(0, 5)
            meanwhile()
            self.world.start(station)

    def terminate(self, station):
        with self.span("down", station):
            told = now()
            self.world.signal(station, signal.SIGTERM)
            with suppress(subprocess.TimeoutExpired):
                station.process.wait(40)
            self.world.note("term", t=told, end=now(), at=station.name)
            station.process.kill()
            station.process.wait()
            self.world.start(station)

    def pause(self, station, least=2):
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

    def power_cut(self, station, images=None, taken=0, **how):
        """`images` has, for some of its places, another disk to come back with, as it was at the time `taken`."""
        with self.span("down", station), self.span("off", station):
            self.switch_off(station)
            for place, image in (images or {}).items():
                place.replace(image)
                self.world.note(place.prefix + "disk", at=station.name, taken=taken, **how)
            if not images and station.role == "boat" and len(station.snapshots) < 2:
                copies = {place: place.copy(len(station.snapshots)) for place in station.places}
                station.snapshots.append((copies, now()))
            self.nap(0, 3)
            for place in station.places:
                place.mount()
            for place in images or {}:
                place.make_room()
            self.boot(station)

    def switch_off(self, station):
        self.world.signal(station, signal.SIGKILL)
        for place in station.places:
            place.cut_power()
        for place in station.places:
            place.thaw()
        station.process.wait()
        for place in station.places:
            self.unmount(station, place)
        if station.role == "boat":
            sleep(0.3)
            with open(f"{station.folder}/loads", "a") as loads:
                loads.write(f"{now()} 0 {now()} power 0 none -\n")

    def unmount(self, station, place):
        for tries in range(300):
            if place.unmount():
                return
            for command in list(station.commands) if tries > 30 else []:
                command.kill()
            sleep(0.1)
        raise RuntimeError(f"{place.folder} stays busy")

    def ambush(self, station):
        """Strikes just as the detector is called, or just after a command was confirmed."""
        before, end = station.read("calls"), now() + 20
        station.confirmed.clear()
        while self.world.faulty and now() < end and station.read("calls") == before:
            if station.confirmed.wait(0.01):
                break
        sleep(self.dice.choice([0, 0, 0.01, 0.03]))
        long_pause = lambda it: self.pause(it, 21 if it.role == "boat" else 2)
        self.dice.choice([self.kill, self.power_cut, self.power_cut, self.terminate, long_pause])(station)

    # Disks. Each fault strikes `data/` alone or both places, unless it is told which.

    def strike(self, station, places):
        return places or self.dice.choice([[station.data], station.places])

    @contextmanager
    def striking(self, what, station, places):
        with ExitStack() as spans:
            for place in places:
                spans.enter_context(self.span(place.prefix + what, station))
            yield

    def hurt_second(self, station):
        faults = [self.blank_disk, self.full_disk, self.read_only_disk, self.hung_disk]
        faults += [self.start_with_hung, self.corrupt_second] + [self.old_disk] * (station.role == "boat")
        self.dice.choice(faults)(station, [station.second])

    def replace_disk(self, station, places, images, taken, **how):
        """Half the time it comes back with nobody in range."""
        with self.cut_off([station.name] if self.dice.random() < 0.5 else []):
            self.power_cut(station, {place: images[place] for place in places}, taken, **how)
            self.tempt(station, "replaced")
            self.nap(*((4, 10) if station.role == "shore" else (0, 30)))

    def blank_disk(self, station, places=None):
        """As it was enrolled."""
        places = self.strike(station, places)
        self.replace_disk(station, places, {place: place.blank for place in places}, 0, how="blank")

    def empty_disk(self, station):
        image = make_image("data", f"{station.folder}/empty{next(self.world.names)}.img")
        self.replace_disk(station, [station.data], {station.data: image}, 0, how="empty")

    def old_disk(self, station, places=None):
        if station.role == "shore":
            self.restore(station)
        elif station.snapshots:
            images, taken = self.dice.choice(station.snapshots)
            self.replace_disk(station, self.strike(station, places), images, taken, how="old")
        else:
            self.power_cut(station)

    def restore(self, shore):
        if not self.world.backups:
            return
        backup, places = self.dice.choice(self.world.backups[-3:]), self.strike(shore, None)
        folder = f"{self.world.folder}/restored{next(self.world.names)}"
        if shore.second not in places:
            os.mkdir(folder)
            os.symlink(shore.second.folder, f"{folder}/second")
        source = f"{self.world.folder}/{backup['args'][1]}"
        if self.clients.run(shore, "restore", source, "--out", folder)["rc"] == 0:
            image = lambda name: make_image(name, f"{folder}-{name}.img", f"{folder}/{name}")
            images = {place: image(place.name) for place in places}
            self.replace_disk(shore, list(images), images, backup["t"], how="restored")

    def full_disk(self, station, places=None):
        places = self.strike(station, places)
        with self.striking("full", station, places):
            for place in places:
                place.fill()
            self.tempt(station, "full")
            self.nap(5, 35 if station.role == "boat" else 12)
            if self.dice.random() < 0.5:
                self.dice.choice([self.kill, self.power_cut])(station)
                self.nap(3, 8)
            for place in places:
                place.make_room()

    def read_only_disk(self, station, places=None):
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

    def hung_disk(self, station, places=None, restart=False):
        places = self.strike(station, places)
        freeze = lambda: [place.freeze() for place in places]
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

    def start_with_hung(self, station, places=None):
        self.hung_disk(station, places, restart=True)

    def swap_under_the_detector(self, boat):
        """Its data folder is put back, and the detector keeps a model that this may never have known."""
        images, taken = self.dice.choice([*boat.snapshots, ({boat.data: boat.data.blank}, 0)])

        def swap():
            self.unmount(boat, boat.data)
            boat.data.replace(images[boat.data])
            self.world.note("disk", at=boat.name, taken=taken, how="old")
            boat.data.mount()
            boat.data.make_room()

        with self.cut_off([boat.name] if self.dice.random() < 0.3 else []):
            with self.misbehaving(boat, "activate", self.dice.choice(["fail", "hang", "slow", "late"])):
                self.kill(boat, swap)
                self.tempt(boat, "doomed")
                self.nap(5, 40)

    def typo(self, boat):
        sound = boat.read("driftnet.toml")
        slips = [f"{sound}\n[disc]\ndeltas = 3", f'data = "dat"\n{sound}', f'identity = "id"\n{sound}', ""]
        with self.span("typo", boat):
            boat.write("driftnet.toml", self.dice.choice(slips))
            self.tempt(boat, "doomed")
            self.dice.choice([self.kill, self.power_cut, self.ambush])(boat)
            self.nap(5, 30)
            boat.write("driftnet.toml", sound)

    def spoil_the_fallback(self, boat):
        current = os.path.realpath(f"{boat.data.folder}/current/w.bin")
        for model in glob.glob(f"{boat.data.folder}/versions/*[0-9a-f]/w.bin"):
            if model != current and self.dice.random() < 0.7:
                self.scribble(boat, boat.data, [model])
        self.tempt(boat, "doomed")
        self.dice.choice([self.ambush, lambda _: self.nap(5, 10)])(boat)

    def corrupt(self, station):
        data, pattern = station.data.folder, self.dice.choice(CORRUPTIBLE)
        files = [f"{data}/current/stray"] if pattern == "stray" else sorted(glob.glob(f"{data}/{pattern}"))
        models = glob.glob(f"{data}/versions/*[0-9a-f]/w.bin") if station.role == "boat" else []
        loads = station.read("loads")
        never_ran = [it for it in models if f" v{Path(it).parent.name.split('-')[0]} " not in loads]
        self.scribble(station, station.data, never_ran or files)

    def corrupt_second(self, station, places):
        self.scribble(station, station.second, sorted(glob.glob(f"{station.second.folder}/*")))

    def scribble(self, station, place, files):
        # The file may just have been cleared away.
        with suppress(OSError, IndexError):
            path = os.path.realpath(self.dice.choice(files))
            name = os.path.relpath(path, os.path.realpath(place.folder))
            mode = "wb" if path.endswith("stray") else "r+b"
            with self.span(place.prefix + "corrupt", station, file=name), open(path, mode) as file:
                file.seek(
                    self.dice.randrange(min(os.path.getsize(path), 8192 if "records" in name else 10**9) or 1)
                )
                file.write(self.dice.randbytes(8))
                file.flush()
                os.fsync(file.fileno())

    # The rest run beside those, each on a thread of its own.

    @contextmanager
    def cut_off(self, island):
        with self.span("cut", None, island=island):
            self.islands.append(island)
            self.world.relay.cut_off = set().union(*self.islands)
            yield
            self.islands.remove(island)
            self.world.relay.cut_off = set().union(*self.islands)

    def partitions(self):
        boats = [boat.name for boat in self.world.boats]
        while self.world.faulty:
            self.nap(10, 30)
            far = boats[ROWS * self.dice.choice([3, 4, 5, 5]) :]
            island = self.dice.choice([far, far, [self.dice.choice(boats)], ["shore"]])
            with self.cut_off(island):
                self.nap(5, 15 if island == ["shore"] else 40)

    def blackouts(self):
        """Every station that no other fault has loses its power at the same moment."""
        while self.world.faulty:
            self.nap(50, 110)
            free = [it for it in self.world.stations if self.world.faulty and it.busy.acquire(blocking=False)]
            for thread in [self.world.thread(self.power_cut, station) for station in free]:
                thread.join()
            for station in free:
                station.busy.release()

    def hurt_detectors(self):
        while self.world.faulty:
            boat, (hook, mode) = self.dice.choice(self.world.boats), self.dice.choice(DETECTOR_FAULTS)
            with self.misbehaving(boat, hook, mode):
                self.nap(5, 35)

    @contextmanager
    def misbehaving(self, boat, hook, mode):
        with self.span("detector", boat, hook=hook, mode=mode):
            boat.write(f"fault-{hook}", mode)
            yield
            Path(boat.folder, f"fault-{hook}").unlink(missing_ok=True)

    def webhook_outages(self):
        while self.world.faulty:
            self.nap(10, 40)
            self.world.webhook_up = False
            self.nap(5, 20)
            self.world.webhook_up = True
