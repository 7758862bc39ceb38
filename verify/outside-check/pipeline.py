"""The load: a pipeline that releases without a break, rotates keys and takes backups."""

import os
import re
import shutil
import threading
from collections.abc import Callable
from dataclasses import asdict
from time import sleep
from time import time as now
from typing import Any

from clients import Clients
from events import SOAK
from fleet import Fleet
from level import due, lags_of
from station import Station


class Pipeline:
    def __init__(self, fleet: Fleet, clients: Clients) -> None:
        self.fleet, self.clients, self.dice, self.shore = fleet, clients, fleet.dice, fleet.shore
        self.newest, self.is_patient = 1, "good_and_sick" in fleet.work.jobs
        self.published: list[int] = []
        self.rolled_out: list[int] = []
        self.sick: set[int] = set()
        # The versions that `churn` and `good_and_sick` believe to be live, which they build on.
        self.live: list[int] = []
        # This ends a daemon and starts it again.
        self.restart: Callable[[Station], None]
        # Nothing may be published or staged during a rotation.
        self.signing = threading.Lock()

    def insist(self, station: Station, *args: Any, **fields: Any) -> dict:
        for _ in range(20):
            answer = self.clients.run(station, *args, **fields)
            if answer["rc"] == 0 or "rolled back" in answer["err"]:
                break
            sleep(2)
        return answer

    def file(self, name: str) -> str:
        return f"{self.fleet.folder}/{name}{next(self.fleet.names)}"

    def publish(self, sick: bool = False) -> Any:
        advice: list[str] = []
        for _ in range(20):
            self.newest = version = self.newest + 1
            model = self.fleet.model(
                f"v{version}{'sick' * sick}", self.dice.choice([20_000, 50_000, 200_000])
            )
            args = [
                "publish",
                model,
                "--version",
                version,
                "--key",
                self.fleet.keys["release"],
                "--label",
                f"run-{version}",
                *advice,
                # Other jobs have moved a file of the model.
                *["--yes"] * bool(self.live),
            ]
            self.sick |= {version} if sick else set()
            bundle = self.dice.random() < 0.2 and self.file("bundle")
            answer = self.clients.run(self.shore, *args, *(["--out", bundle] if bundle else []))
            if bundle and answer["rc"] == 0:
                answer = self.clients.run(self.shore, "import", bundle, release=version)
            if answer["rc"] == 0:
                self.published.append(version)
                return version
            hints = re.findall(r"publish again with `(--base) (\d+)`", answer["err"])
            advice = list(hints[0]) if hints else []
            if answer["rc"] < 0 and (base := re.search(r"to build version (\d+)", answer["err"])):
                self.clients.run(
                    self.shore, "rollback", base[1]
                )  # It was given up on, waiting for a base that nobody can build.
            sleep(2)
        return version

    def rollout(self, sick: bool = False, timeout: int = 50, **fields: Any) -> None:
        version, stages = self.publish(sick), self.dice.choice(["50,100", "50,100", "25,60,100"])
        pin, exclude = (b.name for b in self.dice.sample(self.fleet.boats, 2))
        order = [
            "rollout",
            version,
            "--stages",
            stages,
            "--soak",
            f"{SOAK}s",
            "--pin",
            pin,
            "--exclude",
            exclude,
        ]
        wait = ["--timeout", f"{timeout}s"]
        self.rolled_out.append(version)
        answer = self.dice.random() < 0.5 and self.clients.run(
            self.shore, *order, "--wait", *wait, limit=timeout + 60, **fields
        )
        if (not answer or answer["rc"] in (1, 7, 8)) and self.insist(self.shore, *order)["rc"] == 0:
            answer = self.clients.run(
                self.shore, "rollout", version, "wait", *wait, limit=timeout + 60, **fields
            )
        if not answer or answer["rc"] not in (0, 3):
            self.insist(self.shore, "rollback", version)

    def sick_rollout(self) -> None:
        self.rollout(sick=True)

    def by_hand(self) -> None:
        for version in [self.publish() for _ in range(self.dice.randint(1, 3))][-2:]:
            for percent in self.dice.choice([[100], [30, 100]]):
                self.clients.run(self.shore, "stage", version, "--percent", percent, "--soak", f"{SOAK}s")
                sleep(self.dice.uniform(0, 5))

    def rotate(self, roles: list[str] | None = None) -> None:
        roles, keys = (
            roles or [self.dice.choice(["release", "rollout", "root"])],
            f"{self.fleet.folder}/fleet",
        )
        with self.signing:
            records = self.file("records")
            if self.insist(self.shore, "export", records, "--records-only")["rc"] != 0:
                return
            order = ["rotate", "--fleet", keys, "--records", records, *roles]
            answer = self.clients.run(self.shore, *order, published=list(self.published))
            if answer["rc"] == 0:
                self.fleet.keys |= answer["out"]["keys"]
                if "rollout" in roles:
                    shutil.copy(self.fleet.keys["rollout"], f"{self.shore.folder}/identity")
                    with self.shore.busy:
                        self.restart(self.shore)
                self.amend()

    def amend(self) -> None:
        if os.path.exists(amendments := f"{self.fleet.folder}/fleet/amendments"):
            self.insist(self.shore, "import", amendments, "--withdraw", amendments=True)

    def run(self, restart: Callable) -> None:
        self.restart, names = restart, self.fleet.work.jobs
        jobs = ["by_hand"] * ("by_hand" in names)
        while self.fleet.faulty:
            jobs = jobs or self.dice.sample(names, len(names))
            getattr(self, jobs.pop())()
            backup = self.clients.run(self.shore, "backup", self.file("backup"))
            self.fleet.backups += [backup] if backup["rc"] == 0 else []

    def run_in_the_calm(self) -> None:
        """Once the faults are over, the fleet must catch up, recall a sick release and complete a good
        one."""
        self.amend()
        self.settle(self.fleet.work.catch_up_s)
        # For a score of the version that each boat has just reached.
        sleep(5)
        if self.fleet.work.has_health:
            # A false shore swallows reports, so those runs give these rollouts as long as their others.
            timeout = self.fleet.work.catch_up_s if self.fleet.strangers else 120
            self.rollout(sick=True, timeout=timeout, calm=True)
            self.rollout(timeout=timeout, calm=True)
        self.settle(130, shown_at_shore=True)

    def settled(self, shown_at_shore: bool) -> bool:
        """Whether the fleet looks caught up. This only ends the waiting: the verdict comes from the
        record."""
        views = {it.name: view for it in self.fleet.stations if (view := self.clients.status(it))}
        if len(views) < len(self.fleet.stations):
            return False
        shore, work = views["shore"], self.fleet.work
        live = [it for it in shore["releases"] if not it["rolled_back"]]
        target = max([it["version"] for it in live if it["staged_percent"] == 100] + [1])
        awaits_a_retry = False
        for name, view in views.items():
            if not work.is_fussy and any(it["failed"] and it["version"] == target for it in view["releases"]):
                self.clients.run(self.shore, "retry", target, name)
                awaits_a_retry = True
        shown = {
            it["name"]: it["report"] and it["report"]["state"]["running"] for it in shore["fleet"]["boats"]
        }
        boats = {boat.name: views[boat.name] for boat in self.fleet.boats}
        is_shown = all(shown[name] == view["running"] for name, view in boats.items())
        lags = any(next(lags_of(view, shore, asdict(work)), None) for view in views.values())
        return (
            not (lags or awaits_a_retry)
            and all(it["running"] == due(it) for it in boats.values())
            and (is_shown or not shown_at_shore)
        )

    def settle(self, limit: int, shown_at_shore: bool = False) -> None:
        end = now() + limit
        while (since := now()) and not self.settled(shown_at_shore) and now() < end:
            sleep(3)
        self.fleet.note("last_look" if shown_at_shore else "settled", since=since)
