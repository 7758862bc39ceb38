"""What goes wrong with the sea, the detectors and the whole fleet. Each trouble runs on a thread of its
own."""

from pathlib import Path

from faults import Faults
from station import ROWS

DETECTOR_FAULTS = [
    *(("activate", mode) for mode in ("fail", "hang", "crash", "slow", "late")),
    *(("check", mode) for mode in ("fail", "hang", "slow")),
    ("health", "fail"),
    ("health", "hang"),
    ("stop", "fail"),
]


class Troubles(Faults):
    def partitions(self) -> None:
        boats = [boat.name for boat in self.fleet.boats]
        while self.fleet.faulty:
            self.nap(10, 30)
            far = boats[ROWS * self.dice.choice([3, 4, 5, 5]) :]
            island = self.dice.choice([far, far, [self.dice.choice(boats)], ["shore"]])
            with self.cut_off(island):
                self.nap(5, 15 if island == ["shore"] else 40)

    def blackouts(self) -> None:
        """Every station that no other fault has loses its power at the same moment."""
        while self.fleet.faulty:
            self.nap(50, 110)
            free = [it for it in self.fleet.stations if self.fleet.faulty and it.busy.acquire(blocking=False)]
            for thread in [self.fleet.thread(self.power_cut, station) for station in free]:
                thread.join()
            for station in free:
                station.busy.release()

    def hurt_detectors(self) -> None:
        while self.fleet.faulty:
            boat, (hook, mode) = self.dice.choice(self.fleet.boats), self.dice.choice(DETECTOR_FAULTS)
            with self.misbehaving(boat, hook, mode):
                self.nap(5, 35)

    def webhook_outages(self) -> None:
        while self.fleet.faulty:
            self.nap(10, 40)
            self.fleet.webhook_up = False
            self.nap(5, 20)
            self.fleet.webhook_up = True

    def shifting_partitions(self) -> None:
        """Every few seconds the sea heals, cuts the grid in two, or cuts off a scattering of boats."""
        boats = [boat.name for boat in self.fleet.boats]
        while self.fleet.faulty:
            sides = [
                [],
                [],
                boats[self.dice.randrange(len(boats)) :],
                self.dice.sample(boats, len(boats) // 4),
            ]
            with self.cut_off(self.dice.choice(sides)):
                self.nap(0, 12)

    def weather(self) -> None:
        """Storms lower the scores of every boat, or of one end of the grid, whatever version they run."""
        boats = self.fleet.boats
        while self.fleet.faulty:
            self.nap(5, 30)
            struck = self.dice.choice([boats, boats[: len(boats) // 2], boats[len(boats) // 2 :]])
            with self.span("weather", None, boats=[boat.name for boat in struck]):
                score = str(self.dice.choice([0.6, 0.8]))
                for boat in struck:
                    boat.write("score", score)
                self.nap(15, 60)
                for boat in struck:
                    Path(boat.folder, "score").unlink()
