"""More jobs for the pipeline, for a shore whose disks are sound. Each order here must be carried out."""

import itertools
from pathlib import Path
from time import sleep
from time import time as now
from typing import Any

from pipeline import Pipeline
from station import Station

ROTATIONS = [["release"], ["rollout"], ["root"], ["root", "release", "rollout"]]


class Releases(Pipeline):
    def must(self, station: Station, *args: Any, **fields: Any) -> bool:
        return self.clients.run(station, *args, is_sound=True, **fields)["rc"] == 0

    def publish_on(self, base: int, ailment: str = "", *options: Any) -> int | None:
        """Publishes a model that is made from another version's. Returns its number if shore confirmed it."""
        self.newest = version = self.newest + 1
        size = self.dice.choice([2_000, 60_000, 200_000, 500_000])
        model = self.fleet.model(f"v{version}{ailment}", size, f"v{base}")
        self.sick |= {version} if ailment else set()
        self.prepare_detectors(version)
        order = ["publish", model, "--yes", "--version", version, "--label", f"run-{version}", *options]
        if not self.must(self.shore, *order, "--key", self.fleet.keys["release"]):
            return None
        self.published.append(version)
        self.live += [] if ailment else [version]
        return version

    def prepare_detectors(self, version: int) -> None:
        """Some detectors will never take this version. On some boats its model is corrupted during
        `check`."""
        for boat, hook in itertools.product(self.fleet.boats, ["check", "activate"]):
            if self.fleet.work.is_fussy and self.dice.random() < 0.1:
                boat.write(f"fault-{hook}-{version}", self.dice.choices(["fail", "hang"], [6, 4])[0])
                self.fleet.note("fussy", at=boat.name, version=version, hook=hook)
            elif hook == "check" and self.dice.random() < 0.05:
                boat.write(f"spoil-{version}", "")

    def churn(self) -> None:
        """Publishes, stages by hand and often rolls back, whatever state the fleet is in."""
        if self.dice.random() < 0.25:
            base = self.dice.choice([1, *self.live[-3:]])
            self.publish_on(base, "", "--base", base)
        else:
            self.publish_on(max(self.live, default=1))
        self.meddle(self.newest)
        for percent in self.dice.choice([[10, 50, 100], [30, 100], [100], [100], [40]]):
            sleep(self.dice.uniform(0, 5) * self.fleet.work.pace)
            for version in self.live[-1:]:
                self.must(self.shore, "stage", version, "--percent", percent)
        sleep(self.dice.uniform(0, 8) * self.fleet.work.pace)
        # The newest is not always chosen, so that fallbacks and the bases of live releases are rolled
        # back too.
        if len(self.live) > 1 and self.dice.random() < 0.6:
            if self.roll_back(version := self.dice.choice(self.live[-3:])):
                self.live.remove(version)

    def roll_back(self, version: int) -> bool:
        boat, bundle = self.dice.choice(self.fleet.boats), Path(self.file("rollback"))
        way = self.dice.choice(["shore", "key", "bundle"])
        if way == "key":
            return self.must(boat, "rollback", version, "--key", self.fleet.keys["rollout"])
        if way == "bundle" and self.clients.run(self.shore, "rollback", version, "--out", bundle)["rc"] == 0:
            damaged = bytearray(bundle.read_bytes())
            damaged[self.dice.randrange(len(damaged))] ^= 1
            bundle.with_suffix(".damaged").write_bytes(damaged)
            self.clients.run(boat, "import", bundle.with_suffix(".damaged"), forbidden="a damaged bundle")
            return self.must(boat, "import", bundle, rollback=version)
        return self.must(self.shore, "rollback", version)

    def meddle(self, version: int) -> None:
        """The stranger signs records with the same numbers, and shore is asked for what it must refuse."""
        model, run = self.fleet.models.make(f"stranger{version}", 60_000, "v1"), self.clients.run
        publish, foreign = (
            ["publish", model, "--yes", "--version"],
            f"{self.fleet.folder}/strangers/release.key",
        )
        for stranger in self.fleet.strangers:
            run(stranger, *publish, version, "--key", foreign)
            # No neighbour agrees with the stranger's records, so its stage may wait half a minute.
            self.fleet.thread(run, stranger, "stage", version, "--percent", 100)
            if version % 2:
                run(stranger, "rollback", version)
        bad: dict[str, list] = {
            "the rollback of version 1": ["rollback", 1],
            "another fleet's key": [*publish, version + 1, "--key", foreign],
            "a number that was used": [
                *publish,
                max(self.live, default=1),
                "--key",
                self.fleet.keys["release"],
            ],
            "a stage of no release": ["stage", version + 1, "--percent", 100],
        }
        why = self.dice.choice(list(bad))
        run(self.shore, *bad[why], forbidden=why)

    def change_keys_and_churn(self) -> None:
        """Most releases follow a rotation or a revocation."""
        dice, retired = self.dice.randrange(7), self.fleet.keys["release"]
        if dice < len(ROTATIONS):
            self.rotate(ROTATIONS[dice])
        elif dice < 6:
            self.revoke_a_spare()
        if retired != self.fleet.keys["release"]:
            order = ["publish", f"{self.fleet.folder}/m-v1", "--yes", "--version", self.newest + 1]
            self.clients.run(self.shore, *order, "--key", retired, forbidden="a retired key")
        self.churn()

    def revoke_a_spare(self) -> None:
        """The spare never sails, so the cohorts stay as they are. Every other boat is sent a new frame
        key."""
        name = f"spare{next(self.fleet.names)}"
        self.fleet.offline(f"enrol --fleet fleet --out spares --announce {name}")
        self.fleet.offline(f"revoke --fleet fleet {name}")
        self.fleet.note("revoked")
        self.amend()

    def good_and_sick(self) -> None:
        """Runs one rollout of each kind to its end, even if the second begins after the faults."""
        sick = "sickslow" if "--metric" in self.fleet.work.plan and self.dice.random() < 0.5 else "sick"
        for ailment in self.dice.sample(["", sick], 2):
            while not (version := self.publish_on(max(self.live, default=1), ailment)):
                sleep(1)
            self.rolled_out.append(version)
            self.insist(self.shore, "rollout", version, *self.fleet.work.plan, is_sound=True, to_the_end=True)
            self.await_the_end()

    def await_the_end(self) -> None:
        deadline = now() + self.fleet.work.catch_up_s
        while now() < deadline:
            sleep(1)
            status = self.clients.status(self.shore)
            if status and not status["fleet"]["rollout"]:
                return
            if self.fleet.faulty:
                deadline = now() + self.fleet.work.catch_up_s
