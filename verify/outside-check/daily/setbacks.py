"""What goes wrong with clocks, radios, safe moments and shore's disks."""

import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from time import sleep
from time import time as now

from several.mishaps import Mishaps
from station import Station

from .harbour import Harbour
from .logbook import DAY_S
from .office import Office

# What shore writes beside its config, and an image of its computer would have.
BESIDE_THE_CONFIG = ("bookmark.json", "places.json")
DAYS_WRONG = (-7300, -365, -1, 0, 1, 40, 3650)
# Other traffic, each way: about what a boat's telemetry takes.
FRAMES_A_SECOND, FRAME_BYTES = 3, 200


class Setbacks(Mishaps):
    coast: Harbour
    operators: Office

    def boot(self, station: Station) -> None:
        """There is no `recover` first, since that would see the boot of the machine that runs the check."""
        self.coast.reboot(station)
        self.coast.start(station)

    # Clocks

    def set_clock(self, station: Station) -> None:
        days = self.dice.choice(DAYS_WRONG)
        replace_file(station, "clock", str(days * DAY_S))
        self.coast.note("clock", at=station.name, days=days)

    def wrong_clocks(self) -> None:
        """The clocks stay wrong in the calm."""
        while self.coast.faulty:
            self.set_clock(self.dice.choice(self.coast.boats))
            self.nap(0, 2)

    def wrong_clock_at_shore(self) -> None:
        while self.coast.faulty:
            self.set_clock(self.coast.shore)
            self.nap(5, 25)

    # Radios

    @contextmanager
    def dead_radio(self, radio: int, names: list[str]) -> Iterator[None]:
        relay = self.coast.relays[radio - 1]
        with self.span("dead_radio", None, radio=radio, names=names):
            relay.dead = set(names)
            yield
            relay.dead = set()

    @contextmanager
    def joined_only_by_both(self) -> Iterator[None]:
        """One radio is dead near shore and the other at the far end. One column of boats has both."""
        near, far = self.dice.sample([1, 2], 2)
        column = self.dice.choice([2, 3])
        with ExitStack() as dead:
            for radio, side in [(near, -1), (far, 1)]:
                names = [it.name for it in self.coast.stations if (it.position.real - column) * side > 0]
                dead.enter_context(self.dead_radio(radio, names))
            yield

    def dead_radios(self) -> None:
        names = [it.name for it in self.coast.stations]
        while self.coast.faulty:
            self.nap(10, 40)
            some = self.dice.choice([names, self.dice.sample(names, 5)])
            with self.dice.choice(
                [self.joined_only_by_both(), self.dead_radio(self.dice.choice([1, 2]), some)]
            ):
                self.nap(20, 50)

    def send_other_traffic(self) -> None:
        """Only the hosts' counters say so. The relay has no collisions, so it need not carry it."""
        began = self.coast.note("other_traffic")["t"]
        while not self.coast.over:
            frames = int((now() - began) * FRAMES_A_SECOND)
            for host in self.coast.hosts:
                replace_file(host, "counters", f"{frames} {frames * FRAME_BYTES} " * 2)
            sleep(0.1)

    # Safe moments

    def survey_lines(self) -> None:
        for thread in [self.coast.thread(self.survey, boat) for boat in self.coast.boats]:
            thread.join()

    def survey(self, boat: Station) -> None:
        while self.coast.faulty:
            with self.misbehaving(boat, "may_switch", self.dice.choice(["no"] * 6 + ["fail", "hang"])):
                self.nap(5, 35)
            self.nap(0.5, 20)

    # Images of shore

    def put_an_image_back(self, shore: Station) -> None:
        """The image lacks a revocation, a pause, and whatever the other operators ordered meanwhile."""
        office, token = self.operators, f"leaver{next(self.coast.names)}"
        if not office.clients.make_token(token, "admin"):
            return
        self.kill(shore, lambda: self.take_image(shore), rest=0)
        self.nap(15, 30)
        office.clients.ask(None, "token", "revoke", token)
        paused = dict(office.newest)
        for track in self.coast.tracks:
            office.order(track, "rollout", paused[track], "pause")
        sleep(self.dice.choice([0, 3, 8]))
        with self.cut_off([shore.name] * (self.dice.random() < 0.5)):
            self.return_to_image(shore)
            errands = [self.coast.thread(self.knock, token), self.coast.thread(self.reuse_a_number)]
            sleep(self.dice.uniform(5, 15))
        for errand in errands:
            errand.join()
        # As the manual says to, after a restore.
        office.clients.ask(None, "token", "revoke", token)
        office.clients.ask(None, "token", "confirm")
        for track in self.coast.tracks:
            office.order(track, "rollout", paused[track], "resume")

    def take_image(self, shore: Station) -> None:
        for place in shore.places:
            self.unmount(shore, place)
        shore.snapshots = [({place: place.copy(0) for place in shore.places}, now())]
        # Shore knows a copy of these by its time of birth, which an image keeps, and so does a link.
        for name in BESIDE_THE_CONFIG:
            os.link(f"{shore.folder}/{name}", f"{shore.folder}/{name}.old")
        for place in shore.places:
            place.mount()

    def return_to_image(self, shore: Station) -> None:
        [(images, taken)] = shore.snapshots
        with self.span("down", shore):
            self.switch_off(shore)
            for place, image in images.items():
                place.replace(image)
                place.mount()
            for name in BESIDE_THE_CONFIG:
                os.remove(f"{shore.folder}/{name}")
                os.rename(f"{shore.folder}/{name}.old", f"{shore.folder}/{name}")
            self.coast.note("image", taken=taken)
            self.boot(shore)

    def knock(self, token: str) -> None:
        """Asks again and again for what only an admin may see."""
        end = now() + 25
        while now() < end:
            self.operators.clients.ask(token, "token", "list")
            sleep(0.2)

    def reuse_a_number(self) -> None:
        """Offers another model under the highest number that a boat has heard of."""
        lines = [it["line"] for it in list(self.coast.events) if it["kind"] == "log" and it["at"] != "shore"]
        heard = [it["version"] for it in lines if it.get("event") == "heard_release" and "track" not in it]
        tag = f"v{max(heard)}-default-{next(self.coast.names)}"
        options = [*self.coast.release("default", tag)]
        sleep(0.5)
        words = [options[0], "--version", max(heard), "--label", tag, *options[1:]]
        self.operators.order("default", "publish", *words)


def replace_file(station: Station, name: str, text: str) -> None:
    """The daemon never sees half of it."""
    station.write(f"{name}.new", text)
    Path(station.folder, f"{name}.new").replace(Path(station.folder, name))
