"""The other workload: shore runs good and sick rollouts by itself, while crews hold boats on their models."""

import random
import threading
import time

# Nine canaries of thirty boats: the fewest that the verdict makes its promises for.
PLAN = ["--stages", "30,100", "--soak", "10s"]
# Long enough to break the 30 s of a revert, if it could delay one.
LEASE = 90
SURVEY_LINE = 8


class Rollouts:
    def __init__(self, fleet, models, seed):
        self.fleet, self.shore, self.models = fleet, fleet.shore, models
        self.dice, self.crew_dice = random.Random(f"{seed} rollouts"), random.Random(f"{seed} crews")
        self.sick, self.surveys = set(), {}

    def run(self, until):
        version, base, sick = 1, 1, self.dice.random() < 0.5
        # How long a rollout may take once the faults are over.
        limit = self.fleet.work.catch_up_limit
        # At least one of each kind, though the second may begin after the faults.
        while time.time() < until or (base == 1 or not self.sick) and time.time() < until + limit:
            version += 1
            self.deadline = max(time.time(), until) + limit
            model = self.models.make(version, base, sick=sick)
            arguments = ["publish", model, "--yes", "--version", version, "--key", "fleet/release.key"]
            if not self.shore.command("publish", arguments, version=version):
                time.sleep(1)
                continue
            if sick:
                self.sick.add(version)
            else:
                base = version
            self.roll_out(version, until)
            sick = not sick
        for survey in self.surveys.values():
            survey.join()

    def roll_out(self, version, until):
        self.insist(self.shore, "rollout", ["rollout", version, *PLAN], version=version)
        while time.time() < self.deadline:
            time.sleep(1)
            ok, status = self.shore.run("status", "--json")
            if ok and not status["fleet"]["rollout"]:
                return
            if time.time() < until:
                self.begin_survey(self.crew_dice.choice(self.fleet.boats))
            if ok and time.time() < until and self.dice.random() < 0.05:
                self.pause(version)

    def pause(self, version):
        self.shore.command("pause", ["rollout", version, "pause"], version=version)
        time.sleep(self.dice.uniform(2, 8))
        while not self.shore.command("resume", ["rollout", version, "resume"], version=version):
            ok, status = self.shore.run("status", "--json")
            if ok and not status["fleet"]["rollout"] or time.time() > self.deadline:
                return
            time.sleep(1)

    def begin_survey(self, boat):
        if boat not in self.surveys or not self.surveys[boat].is_alive():
            self.surveys[boat] = threading.Thread(target=self.survey, args=[boat], daemon=True)
            self.surveys[boat].start()

    def survey(self, boat):
        """A boat on a sick version stays held until it has left it."""
        self.insist(boat, "hold", ["hold", f"{LEASE}s"], lease=LEASE)
        expiry = time.time() + LEASE
        time.sleep(SURVEY_LINE)
        while time.time() < expiry:
            ok, status = boat.run("status", "--json")
            if ok and status["running"] not in self.sick:
                break
            time.sleep(2)
        self.insist(boat, "hold", ["hold", "0s"], lease=0)

    def insist(self, station, *command, **meaning):
        while not station.command(*command, **meaning) and time.time() < self.deadline:
            time.sleep(1)
