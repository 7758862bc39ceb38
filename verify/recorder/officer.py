"""The duty officer, who interferes with the pipeline, and most of all when a disk fails."""

from time import sleep

from record import number


class Officer:
    def __init__(self, world, clients, pipeline):
        self.world, self.clients, self.pipeline = world, clients, pipeline
        self.dice, self.shore, self.errands = world.dice, world.shore, []

    def go_on_duty(self):
        chores = [self.retry, self.hold, self.hold, self.carry, self.ask_again, self.ask_the_forbidden]
        duties = [
            ([self.roll_back], (20, 70)),
            ([self.pause, self.pause, self.promote], (15, 50)),
            (chores, (1, 5)),
        ]
        return [self.world.thread(self.act, acts, rest) for acts, rest in duties]

    def tempt(self, station, trouble):
        if self.pipeline.published:
            self.errands.append(self.world.thread(self.in_trouble, station, trouble))

    def in_trouble(self, station, trouble):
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

    def doom(self, boat):
        """Rolls back what its detector has, which its daemon may not know."""
        if (version := number((boat.read("loads") or "none -").split()[-2]) or 1) > 1:
            self.clients.run(self.shore, "rollback", version)

    def greet_another_shore(self):
        """Asks a shore with an old disk what it cannot know yet, and in the end resumes its rollout."""
        run, errand = self.clients.run, lambda *work: self.errands.append(self.world.thread(*work))
        for version in self.pipeline.rolled_out[-3:]:
            errand(run, self.shore, "rollout", version, "wait", "--timeout", "1s")
        errand(run, self.shore, "export", self.pipeline.file("export"), "--records-only")
        errand(self.ask_the_forbidden)
        if self.dice.random() < 0.5:
            self.take_the_base_from_a_publish(errand)
        self.world.nap(10, 25)
        for version in self.pipeline.rolled_out[-1:]:
            run(self.shore, "rollout", version, "resume")

    def take_the_base_from_a_publish(self, errand):
        """A crew brings the records, so that `publish` must wait for its base. That is rolled back meanwhile."""
        run, records, base = self.clients.run, self.pipeline.file("records"), self.pipeline.published[-1]
        if run(self.world.boats[0], "export", records, "--records-only")["rc"] == 0:
            if run(self.shore, "import", records)["rc"] == 0:
                options = ["--version", self.pipeline.newest + 9, "--base", base, "--dry-run"]
                errand(run, self.shore, "publish", f"{self.world.folder}/m-v1", *options)
                sleep(0.5)
                run(self.shore, "rollback", base)

    def roll_back(self, boat=None, way=None):
        boat, way = (
            boat or self.dice.choice(self.world.boats),
            way or self.dice.choice(["shore", "shore", "boat", "bundle", "dashboard"]),
        )
        version = (self.clients.status(boat) or {}).get("running") or 1
        if version == 1 or self.dice.random() < 0.25:
            version = self.dice.choice(self.pipeline.published[-3:])
        if way == "shore":
            self.clients.run(self.shore, "rollback", version)
        elif way == "boat":
            self.clients.run(boat, "rollback", version, "--key", self.world.keys["rollout"])
        elif way == "dashboard":
            self.clients.press("abort", version)
        elif (
            self.clients.run(
                self.shore, "rollback", version, "--out", bundle := self.pipeline.file("rollback")
            )["rc"]
            == 0
        ):
            self.clients.run(boat, "import", bundle, rollback=version)

    def pause(self):
        for version in self.pipeline.rolled_out[-1:]:
            order = lambda act: (
                self.clients.press(act, version)
                if self.dice.random() < 0.5
                else self.clients.run(self.shore, "rollout", version, act)
            )
            if order("pause")["rc"] == 0:
                self.world.nap(3, 12)
                any(order("resume")["rc"] == 0 or sleep(2) for _ in range(4))

    def promote(self):
        with self.pipeline.signing:
            for version in set(self.pipeline.rolled_out[-1:]) - self.pipeline.sick:
                self.clients.run(self.shore, "rollout", version, "promote")

    def retry(self):
        with self.pipeline.signing:
            for boat in (self.clients.status(self.shore) or {"fleet": {"boats": []}})["fleet"]["boats"]:
                if boat["report"] and boat["report"]["state"]["refused"]:
                    self.clients.run(self.shore, "retry", boat["report"]["state"]["refused"], boat["name"])

    def hold(self, boat=None):
        self.clients.run(
            boat or self.dice.choice(self.world.boats), "hold", self.dice.choice(["0s", "10s", "25s"])
        )

    def carry(self, boat=None):
        source, boat, bundle = (
            self.dice.choice([self.shore, self.dice.choice(self.world.boats)]),
            boat or self.dice.choice(self.world.boats),
            self.pipeline.file("export"),
        )
        known = [
            r["version"]
            for r in (self.clients.status(source) or {"releases": []})["releases"]
            if r["rolled_back"]
        ]
        if self.clients.run(source, "export", bundle)["rc"] == 0:
            self.clients.run(boat, "import", bundle, carried=known, source=source.name)

    def ask_again(self):
        for version in self.dice.sample(self.pipeline.rolled_out, min(1, len(self.pipeline.rolled_out))):
            self.clients.run(self.shore, "rollout", version, "wait", "--timeout", "2s")

    def ask_the_forbidden(self):
        used = self.pipeline.published[-1]
        twin = [
            "publish",
            f"{self.world.folder}/m-v1",
            "--version",
            used,
            "--key",
            self.world.keys["release"],
            "--yes",
            "--out",
            self.pipeline.file("twin"),
        ]
        self.clients.run(self.shore, *twin, forbidden="a number that was used", about=used)
        self.clients.run(self.shore, "rollback", 1, forbidden="the rollback of version 1")
        self.clients.run(self.shore, "hold", "5s", forbidden="a hold at shore")
        self.clients.run(
            self.dice.choice(self.world.boats),
            "rollback",
            used,
            "--key",
            self.world.keys["release"],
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

    def act(self, acts, rest):
        while self.world.faulty:
            self.world.nap(*rest)
            if self.pipeline.published and self.world.faulty:
                self.dice.choice(acts)()
