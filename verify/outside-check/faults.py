"""What goes wrong: kills at random and at the worst moments, pauses, partitions and corruption."""

import random
import threading
import time

from record import flip

# A log line, the moment that it announces, and the chance of a kill within 30 ms of it.
AIMS = {
    "progress": ("download", 0.02),
    "heard_stage": ("build", 0.02),
    "delivered": ("build", 0.02),
    "called": ("detector", 0.04),
    "answered": ("swap", 0.08),
    "heard_rollback": ("revert", 0.03),
}
AUDIT_AIM = 0.2
MEAN_GAP = 1.5
MOST_WRECKS = 3
BLOCK = 1 << 20


class Faults:
    def __init__(self, fleet, seed):
        self.fleet = fleet
        self.dice, self.aim_dice = random.Random(f"{seed} faults"), random.Random(f"{seed} aims")
        self.place_dice = random.Random(f"{seed} places")
        self.corrupted, self.recalled, self.wrecks = set(), set(), 0
        self.spared = set()

    def run(self, until):
        """Returns with every station running and the mesh whole."""
        self.fleet.on_line = self.aim
        while time.time() < until:
            time.sleep(self.dice.expovariate(1 / MEAN_GAP))
            station = self.fleet.shore if self.dice.random() < 0.08 else self.dice.choice(self.fleet.boats)
            fault, dice = self.dice.choice([self.crash, self.crash, self.pause, None]), self.fork(self.dice)
            if fault:
                self.inflict(fault, station, dice)
            else:
                self.partition(dice)
        self.fleet.on_line = lambda station, line: None
        self.fleet.relay.cut_off = set()
        for station in self.fleet.stations:
            with station.busy:
                self.spared.add(station)
        self.fleet.record.add("sea", "healed")

    def fork(self, dice):
        return random.Random(dice.random())

    def aim(self, station, line):
        is_rollback = line["what"] == "heard_rollback" and station is not self.fleet.stranger
        if is_rollback and line["version"] not in self.recalled:
            self.recalled.add(line["version"])
            self.outrun(station, line["version"])
        moment, chance = AIMS.get(line["what"], (None, 0))
        if station in self.fleet.boats and self.aim_dice.random() < chance:
            self.inflict(self.crash, station, self.fork(self.aim_dice), moment)

    def outrun(self, first, version):
        """Wrecks the boat on that version which is likely to be the last to hear of its rollback."""
        free = (
            boat for boat in self.fleet.boats if boat.name not in self.corrupted and not boat.busy.locked()
        )
        boats = [boat for boat in free if boat.version() == version]
        if boats and self.wrecks < MOST_WRECKS:
            self.wrecks += 1
            self.inflict(self.wreck, max(boats, key=lambda boat: abs(boat.place - first.place)))

    def wreck(self, boat):
        """Corrupts every block of every model but the current one: more than the parity can repair."""
        boat.kill("wreck")
        self.corrupted.add(boat.name)
        boat.note("wreck")
        for file in sorted(boat.data.glob("versions/*/weights")):
            version = int(file.parent.name.split("-")[0])
            if "." not in file.parent.name and version != boat.version():
                boat.note("rot", file=file.name, version=version)
                flip(file, *range(BLOCK // 4, file.stat().st_size, BLOCK))
        boat.start()

    def inflict(self, fault, station, *arguments):
        def work():
            fault(station, *arguments)
            station.busy.release()

        if station not in self.spared and station.busy.acquire(blocking=False):
            threading.Thread(target=work, daemon=True).start()

    def crash(self, station, dice, moment=None):
        time.sleep(0.03 * dice.random() ** 2)
        station.kill(moment)
        if station.role == "boat":
            station.look()
            self.tamper(station, dice)
        time.sleep(dice.choice([0, 0, 1, 3, 20 if station.role == "boat" else 3]))
        station.start()
        # A start repeats old log lines, which are not worth aiming at.
        time.sleep(dice.choice([0.02, 1]))

    def tamper(self, station, dice):
        """What befalls a boat's disk while it is down."""
        if dice.random() < 0.3:
            self.corrupt(station, dice)
        if dice.random() < 0.5 and station.command("recover", ["recover"]):
            station.look("recovered")

    def pause(self, station, dice):
        station.pause(dice.uniform(0.5, 12))

    def partition(self, dice):
        """Heals, cuts the grid in two, or cuts off a scattering of boats."""
        boats = self.fleet.boats
        sides = [[], [], boats[dice.randrange(len(boats)) :], dice.sample(boats, len(boats) // 4)]
        self.fleet.relay.cut_off = {boat.name for boat in dice.choice(sides)}
        self.fleet.record.add("sea", "partition", cut_off=sorted(self.fleet.relay.cut_off))

    def corrupt(self, station, dice):
        """Flips a bit in a chunk, one copy of the records, or (once for each boat) a model."""
        patterns = ["chunks/*", "chunks/*.index.*", "records.a"]
        patterns += [] if station.name in self.corrupted else ["current/weights", "versions/*/weights"]
        files = [
            file for file in sorted(station.data.glob(dice.choice(patterns))) if ".draft" not in str(file)
        ]
        if not files:
            return
        file = dice.choice(files).resolve()
        if file.name == "weights":
            self.corrupted.add(station.name)
        name = file.parent.name if file.name == "weights" else file.name
        version = int(name.split("-")[0]) if name[0].isdigit() else None
        # Or a look that is on record before this could read the file after it.
        with station.disk:
            station.note("rot", file=file.name, version=version)
            flip(file, dice.randrange(len(file.read_bytes().rstrip(b"\0")) or 1))


class OldDiskFaults(Faults):
    """The same, and boats get old disks, in either place or both. A boat's first is a blank one."""

    def tamper(self, station, dice):
        if dice.random() < 0.3:
            places = self.place_dice.choice([["data"], ["data", "second"]])
            station.restore(dice.randrange(len(station.snapshots)), places)
        elif self.place_dice.random() < 0.2:
            station.restore(self.place_dice.randrange(len(station.snapshots)), ["second"])
        super().tamper(station, dice)
        if dice.random() < 0.5:
            station.snapshot()


class RolloutFaults(OldDiskFaults):
    """The same, and shore is killed as it decides."""

    def aim(self, station, line):
        super().aim(station, line)
        if line["what"] == "audit" and self.aim_dice.random() < AUDIT_AIM:
            self.inflict(self.crash, station, self.fork(self.aim_dice), "decision")
