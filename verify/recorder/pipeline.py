"""The load: a pipeline that releases without a break, rotates keys and takes backups."""

import os
import re
import shutil
import threading
from time import sleep
from time import time as now

from record import SOAK


class Pipeline:
    def __init__(self, world, clients):
        self.world, self.clients, self.dice, self.shore = world, clients, world.dice, world.shore
        self.newest, self.published, self.rolled_out, self.sick = 1, [], [], set()
        # Nothing may be published or staged during a rotation.
        self.signing = threading.Lock()

    def insist(self, station, *args, **fields):
        for _ in range(12):
            answer = self.clients.run(station, *args, **fields)
            if answer["rc"] == 0 or "rolled back" in answer["err"]:
                break
            sleep(2)
        return answer

    def file(self, name):
        return f"{self.world.folder}/{name}{next(self.world.names)}"

    def publish(self, sick=False):
        advice = []
        for _ in range(20):
            self.newest = version = self.newest + 1
            model = self.world.model(
                f"v{version}{'sick' * sick}", self.dice.choice([20_000, 50_000, 200_000])
            )
            args = [
                "publish",
                model,
                "--version",
                version,
                "--key",
                self.world.keys["release"],
                "--label",
                f"run-{version}",
                *advice,
            ]
            self.sick |= {version} if sick else set()
            bundle = self.dice.random() < 0.2 and self.file("bundle")
            answer = self.clients.run(self.shore, *args, *(["--out", bundle] if bundle else []))
            if bundle and answer["rc"] == 0:
                answer = self.clients.run(self.shore, "import", bundle, release=version)
            if answer["rc"] == 0:
                self.published.append(version)
                return version
            advice = re.findall(r"publish again with `(--base) (\d+)`", answer["err"])
            advice = advice[0] if advice else []
            if answer["rc"] < 0 and (base := re.search(r"to build version (\d+)", answer["err"])):
                self.clients.run(
                    self.shore, "rollback", base[1]
                )  # It was given up on, waiting for a base that nobody can build.
            sleep(2)
        return version

    def rollout(self, sick=False, timeout=50, **fields):
        version, stages = self.publish(sick), self.dice.choice(["50,100", "50,100", "25,60,100"])
        pin, exclude = (b.name for b in self.dice.sample(self.world.boats, 2))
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

    def by_hand(self):
        for version in [self.publish() for _ in range(self.dice.randint(1, 3))][-2:]:
            for percent in self.dice.choice([[100], [30, 100]]):
                self.clients.run(self.shore, "stage", version, "--percent", percent, "--soak", f"{SOAK}s")
                sleep(self.dice.uniform(0, 5))

    def rotate(self, restart):
        with self.signing:
            records, key = self.file("records"), self.dice.choice(["release", "rollout", "root"])
            if self.clients.run(self.shore, "export", records, "--records-only")["rc"] != 0:
                return
            answer = self.clients.run(
                self.shore,
                "rotate",
                "--fleet",
                f"{self.world.folder}/fleet",
                "--records",
                records,
                key,
                published=list(self.published),
            )
            if answer["rc"] == 0:
                self.world.keys[key] = answer["out"]["keys"][key]
                if key == "rollout":
                    shutil.copy(self.world.keys[key], f"{self.shore.folder}/identity")
                    with self.shore.busy:
                        restart(self.shore)
                self.insist(
                    self.shore,
                    "import",
                    f"{self.world.folder}/fleet/amendments",
                    "--withdraw",
                    amendments=True,
                )

    def run(self, restart):
        """`restart` ends a daemon and starts it again."""
        jobs = [self.by_hand]
        while self.world.faulty:
            jobs = jobs or self.dice.sample(
                [
                    self.rollout,
                    self.rollout,
                    lambda: self.rollout(sick=True),
                    self.by_hand,
                    self.by_hand,
                    lambda: self.rotate(restart),
                ],
                6,
            )
            jobs.pop()()
            backup = self.clients.run(self.shore, "backup", self.file("backup"))
            self.world.backups += [backup] if backup["rc"] == 0 else []

    def run_in_the_calm(self):
        """Once the faults are over, the fleet must catch up, recall a sick release and complete a good one."""
        if os.path.exists(amendments := f"{self.world.folder}/fleet/amendments"):
            self.insist(self.shore, "import", amendments, "--withdraw", amendments=True)
        # A boat may wait three minutes for a delta before it searches for the model.
        self.settle(240)
        # For a score of the version that each boat has just reached.
        sleep(5)
        self.rollout(sick=True, timeout=120, calm=True)
        self.rollout(timeout=120, calm=True)
        self.settle(130, shown_at_shore=True)

    def settled(self, shown_at_shore):
        """Whether the fleet looks caught up. This only ends the waiting: the verdict comes from the record."""
        views = {station.name: self.clients.status(station) for station in self.world.stations}
        if not all(views.values()):
            return False
        shore = views["shore"]
        target = max(
            [r["version"] for r in shore["releases"] if r["staged_percent"] == 100 and not r["rolled_back"]]
            + [1]
        )
        for name, view in views.items():
            if any(r["failed"] and r["version"] == target for r in view["releases"]):
                self.clients.run(self.shore, "retry", target, name)
        shown = [b["report"] and b["report"]["state"]["running"] for b in shore["fleet"]["boats"]]
        running = [views[b.name]["running"] for b in self.world.boats]
        sound = not any(r["damaged"] for view in views.values() for r in view["releases"])
        live = {r["version"] for r in shore["releases"] if not r["rolled_back"]}
        return all(v in live and v >= target for v in running) and (
            not shown_at_shore or (shown == running and sound)
        )

    def settle(self, limit, shown_at_shore=False):
        end = now() + limit
        while (since := now()) and not self.settled(shown_at_shore) and now() < end:
            sleep(3)
        self.world.note("last_look" if shown_at_shore else "settled", since=since)
