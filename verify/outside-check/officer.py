"""The duty officer, who interferes with the pipeline, and most of all when a disk fails."""

import threading
from collections.abc import Callable
from time import sleep
from time import time as now
from typing import Any

from clients import Clients
from events import number
from fleet import Fleet
from pipeline import Pipeline
from station import Station

# A hold this long would break the 30 s of a revert, if it could delay one.
LEASE = 90


class Officer:
    def __init__(self, fleet: Fleet, clients: Clients, pipeline: Pipeline) -> None:
        self.fleet, self.clients, self.pipeline = fleet, clients, pipeline
        self.dice, self.shore = fleet.dice, fleet.shore
        self.errands: list[threading.Thread] = []

    def go_on_duty(self) -> list[threading.Thread]:
        return [self.fleet.thread(getattr(self, duty)) for duty in self.fleet.work.duties]

    def errand(self, *work: Any) -> None:
        self.errands.append(self.fleet.thread(*work))

    def roll_back_at_random(self) -> None:
        self.act([self.roll_back], (20, 70))

    def steer(self) -> None:
        self.act([self.pause, self.pause, self.promote], (15, 50))

    def pause_often(self) -> None:
        self.act([self.pause], (5, 35))

    def do_chores(self) -> None:
        self.act(
            [self.retry, self.hold, self.hold, self.carry, self.ask_again, self.ask_the_forbidden], (1, 5)
        )

    def survey(self) -> None:
        """Crews hold their boats for a survey line."""
        lines: dict[Station, threading.Thread] = {}
        while self.fleet.faulty:
            sleep(1)
            boat = self.dice.choice(self.fleet.boats)
            if boat not in lines or not lines[boat].is_alive():
                lines[boat] = self.fleet.thread(self.sail_a_line, boat)
        for line in lines.values():
            line.join()

    def sail_a_line(self, boat: Station) -> None:
        """A boat on a sick version stays held until it has left it."""
        self.pipeline.insist(boat, "hold", f"{LEASE}s", is_sound=True)
        expiry = now() + LEASE
        sleep(8)
        while now() < expiry and "sick" in boat.has():
            sleep(2)
        self.pipeline.insist(boat, "hold", "0s", is_sound=True)

    def tempt(self, station: Station, trouble: str) -> None:
        if self.pipeline.published:
            self.errand(self.in_trouble, station, trouble)

    def in_trouble(self, station: Station, trouble: str) -> None:
        sleep(1)
        if trouble == "replaced":
            acts = {self.greet_another_shore: 1} if station is self.shore else {lambda: None: 1}
        elif trouble == "doomed":
            acts = {lambda: self.doom(station): 1, lambda: None: 1}
        elif station is self.shore:
            acts = {lambda: self.roll_back(way="shore"): 5, self.pause: 2, self.promote: 3}
        else:
            acts = {
                lambda: self.roll_back(station, "boat"): 1,
                lambda: self.hold(station): 4,
                lambda: self.carry(station): 5,
            }
        self.dice.choices(list(acts), list(acts.values()))[0]()

    def doom(self, boat: Station) -> None:
        """Rolls back what its detector has, which its daemon may not know."""
        if (version := number(boat.has()) or 1) > 1:
            self.clients.run(self.shore, "rollback", version)

    def greet_another_shore(self) -> None:
        """Asks a shore with an old disk what it cannot know yet, and in the end resumes its rollout."""
        run, errand = self.clients.run, self.errand
        for version in self.pipeline.rolled_out[-3:]:
            errand(run, self.shore, "rollout", version, "wait", "--timeout", "1s")
        errand(run, self.shore, "export", self.pipeline.file("export"), "--records-only")
        errand(self.ask_the_forbidden)
        if self.dice.random() < 0.5:
            self.take_the_base_from_a_publish(errand)
        self.fleet.nap(10, 25)
        for version in self.pipeline.rolled_out[-1:]:
            run(self.shore, "rollout", version, "resume")

    def take_the_base_from_a_publish(self, errand: Callable) -> None:
        """A crew brings the records, so that `publish` must wait for its base. That is rolled back
        meanwhile."""
        run, records, base = self.clients.run, self.pipeline.file("records"), self.pipeline.published[-1]
        if run(self.fleet.boats[0], "export", records, "--records-only")["rc"] == 0:
            if run(self.shore, "import", records)["rc"] == 0:
                options = ["--version", self.pipeline.newest + 9, "--base", base, "--dry-run"]
                errand(run, self.shore, "publish", f"{self.fleet.folder}/m-v1", *options)
                sleep(0.5)
                run(self.shore, "rollback", base)

    def roll_back(self, boat: Station | None = None, way: str | None = None) -> None:
        boat, way = (
            boat or self.dice.choice(self.fleet.boats),
            way or self.dice.choice(["shore", "shore", "boat", "bundle", "dashboard"]),
        )
        version = (self.clients.status(boat) or {}).get("running") or 1
        if version == 1 or self.dice.random() < 0.25:
            version = self.dice.choice(self.pipeline.published[-3:])
        if way == "shore":
            self.clients.run(self.shore, "rollback", version)
        elif way == "boat":
            self.clients.run(boat, "rollback", version, "--key", self.fleet.keys["rollout"])
        elif way == "dashboard":
            self.clients.press("abort", version)
        elif (
            self.clients.run(
                self.shore, "rollback", version, "--out", bundle := self.pipeline.file("rollback")
            )["rc"]
            == 0
        ):
            self.clients.run(boat, "import", bundle, rollback=version)

    def pause(self) -> None:
        for version in self.pipeline.rolled_out[-1:]:
            if self.order("pause", version)["rc"] == 0:
                self.fleet.nap(3, 12)
            elif not self.pipeline.is_patient:
                return
            # A pause that got no answer may be in force, and a patient pipeline would wait on it.
            for _ in range(30 if self.pipeline.is_patient else 4):
                answer = self.order("resume", version)
                if answer["rc"] == 0 or "no rollout" in answer["err"]:
                    break
                sleep(2)

    def order(self, act: str, version: int) -> dict:
        if self.dice.random() < 0.5:
            return self.clients.press(act, version)
        return self.clients.run(self.shore, "rollout", version, act, is_sound=self.pipeline.is_patient)

    def promote(self) -> None:
        with self.pipeline.signing:
            for version in set(self.pipeline.rolled_out[-1:]) - self.pipeline.sick:
                self.clients.run(self.shore, "rollout", version, "promote")

    def retry(self) -> None:
        with self.pipeline.signing:
            for boat in (self.clients.status(self.shore) or {"fleet": {"boats": []}})["fleet"]["boats"]:
                if boat["report"] and boat["report"]["state"]["refused"]:
                    self.clients.run(self.shore, "retry", boat["report"]["state"]["refused"], boat["name"])

    def hold(self, boat: Station | None = None) -> None:
        self.clients.run(
            boat or self.dice.choice(self.fleet.boats), "hold", self.dice.choice(["0s", "10s", "25s"])
        )

    def carry(self, boat: Station | None = None) -> None:
        source, boat, bundle = (
            self.dice.choice([self.shore, self.dice.choice(self.fleet.boats)]),
            boat or self.dice.choice(self.fleet.boats),
            self.pipeline.file("export"),
        )
        known = [
            r["version"]
            for r in (self.clients.status(source) or {"releases": []})["releases"]
            if r["rolled_back"]
        ]
        if self.clients.run(source, "export", bundle)["rc"] == 0:
            self.clients.run(boat, "import", bundle, carried=known, source=source.name)

    def ask_again(self) -> None:
        for version in self.dice.sample(self.pipeline.rolled_out, min(1, len(self.pipeline.rolled_out))):
            self.clients.run(self.shore, "rollout", version, "wait", "--timeout", "2s")

    def ask_the_forbidden(self) -> None:
        used = self.pipeline.published[-1]
        twin = [
            "publish",
            f"{self.fleet.folder}/m-v1",
            "--version",
            used,
            "--key",
            self.fleet.keys["release"],
            "--yes",
            "--out",
            self.pipeline.file("twin"),
        ]
        self.clients.run(self.shore, *twin, forbidden="a number that was used", about=used)
        self.clients.run(self.shore, "rollback", 1, forbidden="the rollback of version 1")
        self.clients.run(self.shore, "hold", "5s", forbidden="a hold at shore")
        self.clients.run(
            self.dice.choice(self.fleet.boats),
            "rollback",
            used,
            "--key",
            self.fleet.keys["release"],
            forbidden="the wrong key",
        )
        self.clients.press("abort", used, token="0" * 64, forbidden="a wrong token")
        for r in [
            r for r in (self.clients.status(self.shore) or {"releases": []})["releases"] if r["rolled_back"]
        ][:1]:
            self.clients.run(
                self.shore,
                "stage",
                r["version"],
                "--percent",
                100,
                forbidden="a stage of a rolled-back version",
                about=r["version"],
            )

    def act(self, acts: list[Callable], rest: tuple[float, float]) -> None:
        while self.fleet.faulty:
            self.fleet.nap(*rest)
            if self.pipeline.published and self.fleet.faulty:
                self.dice.choice(acts)()
