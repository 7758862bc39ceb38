"""The operator, who keeps releases, stages and rollbacks flowing whatever state the fleet is in."""

import random
import threading
import time

from record import digest

WEIGHTS_SIZE = 2_500_000


class Models:
    """Each version is a folder, made by rewriting a stretch of its base's weights."""

    def __init__(self, folder, record, seed):
        self.folder, self.record, self.dice = folder / "models", record, random.Random(f"{seed} models")
        self.weights = {None: self.dice.randbytes(WEIGHTS_SIZE)}

    def make(self, version, base=None, owner="shore", sick=False):
        size = self.dice.choice([2_000, 60_000, 200_000, 500_000])
        at = self.dice.randrange(WEIGHTS_SIZE - size)
        weights = self.weights[base][:at] + self.dice.randbytes(size) + self.weights[base][at + size :]
        self.weights.setdefault(version, weights)
        folder = self.folder / f"{owner}-{version}"
        (folder / "meta").mkdir(parents=True)
        (folder / "weights").write_bytes(weights)
        (folder / "meta" / f"labels-{version % 3}").write_text(f"{owner} {version}")
        (folder / "meta" / "score").write_text("0.8" if sick else "0.9")
        self.record.add(owner, "model", version=version, model=digest(folder), sick=sick)
        return folder


class Operator:
    # Its pauses are multiplied by this.
    PACE = 1

    def __init__(self, fleet, models, seed):
        self.fleet, self.shore, self.models = fleet, fleet.shore, models
        self.dice = random.Random(f"{seed} operator")
        self.version = 1
        self.live = []
        self.keys = {role: f"fleet/{role}.key" for role in ("release", "rollout")}

    def run(self, until):
        while time.time() < until:
            self.publish()
            for percent in self.dice.choice([[10, 50, 100], [30, 100], [100], [100], [40]]):
                time.sleep(self.dice.uniform(0, 5) * self.PACE)
                if self.live:
                    arguments = ["stage", self.live[-1], "--percent", percent, "--json"]
                    self.shore.command("stage", arguments, version=self.live[-1], percent=percent)
            time.sleep(self.dice.uniform(0, 8) * self.PACE)
            # Not always the newest, so that fallbacks and the bases of live releases are rolled back too.
            if len(self.live) > 1 and self.dice.random() < 0.6:
                self.roll_back(self.dice.choice(self.live[-3:]))

    def publish(self):
        self.version += 1
        version = self.version
        base, choice = max(self.live, default=1), []
        if self.dice.random() < 0.25:
            base = self.dice.choice([1, *self.live[-3:]])
            choice = ["--base", base]
        model = self.models.make(version, base)
        arguments = ["publish", model, "--yes", "--version", version, "--key", self.keys["release"]]
        if self.shore.command("publish", arguments + choice, version=version):
            self.live.append(version)
        self.meddle(version)

    def roll_back(self, version):
        boat, bundle = self.dice.choice(self.fleet.boats), self.fleet.folder / f"rollback-{version}"
        way = self.dice.choice(["shore", "key", "bundle"])
        if way == "key":
            ok = boat.command(
                "rollback", ["rollback", version, "--key", self.keys["rollout"]], version=version
            )
        elif way == "bundle" and self.shore.run("rollback", version, "--out", bundle)[0]:
            damaged = bytearray(bundle.read_bytes())
            damaged[self.dice.randrange(len(damaged))] ^= 1
            bundle.with_suffix(".damaged").write_bytes(damaged)
            boat.command("bad", ["import", bundle.with_suffix(".damaged")])
            ok = boat.command("rollback", ["import", bundle], version=version)
        else:
            ok = self.shore.command("rollback", ["rollback", version], version=version)
        if ok:
            self.live.remove(version)

    def meddle(self, version):
        """The stranger signs records with the same numbers, and shore is asked for what it must refuse."""
        stranger, model = self.fleet.stranger, self.models.make(version, 1, "stranger")
        stranger.run("publish", model, "--yes", "--version", version, "--key", "strangers/release.key")
        # No neighbour agrees with its records, so this may wait half a minute.
        threading.Thread(target=stranger.run, args=["stage", version, "--percent", 100], daemon=True).start()
        if version % 2:
            stranger.run("rollback", version)
        bad = [
            ["rollback", 1],
            ["publish", model, "--yes", "--version", version + 1, "--key", "strangers/release.key"],
            [
                "publish",
                model,
                "--yes",
                "--version",
                max(self.live, default=1),
                "--key",
                self.keys["release"],
            ],
            ["stage", version + 1, "--percent", 100],
        ]
        self.shore.command("bad", self.dice.choice(bad))


class HastyOperator(Operator):
    """Publishes several times as many releases as boats remember."""

    PACE = 0.25


class PatientOperator(Operator):
    """Publishes so few releases that no boat needs a whole model from afar."""

    PACE = 2.5
