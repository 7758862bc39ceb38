"""The operator again, who also replaces a key or revokes a boat before most releases, as docs/operating.md says."""

import json
import shutil
import subprocess
import time

from load import Operator

CHANGES = [["release"], ["rollout"], ["root"], ["root", "release", "rollout"], "revoke", "revoke"]


class Locksmith(Operator):
    amendments = 0

    def publish(self):
        change, retired = self.dice.choice([*CHANGES, None]), self.keys["release"]
        if change == "revoke":
            # A boat that never sails, so that the cohorts stay as they are. Every other is sent a new frame key.
            name = f"spare{self.version}"
            self.offline("enrol", "--out", "spares", "--announce", name)
            self.offline("revoke", name)
            self.fleet.record.add("sea", "revoked", amendment=self.amendments)
        elif change:
            self.rotate(change)
        if change:
            self.insist("amend", ["import", "fleet/amendments"])
        if retired != self.keys["release"]:
            model = self.models.folder / "shore-1"
            arguments = ["publish", model, "--yes", "--version", self.version + 1, "--key", retired]
            self.shore.command("bad", arguments)
        super().publish()

    def rotate(self, roles):
        records = f"records-{self.version}"
        self.insist("export", ["export", records, "--records-only"])
        self.keys.update(self.offline("rotate", "--records", records, *roles)["keys"])
        # A roll call comes before a rotation of the root.
        self.amendments += "root" in roles
        if "rollout" in roles:
            self.fleet.record.add("sea", "new_rollout_key", amendment=self.amendments)
            shutil.copy(self.fleet.folder / self.keys["rollout"], self.fleet.folder / "shore/identity")
            with self.shore.busy:
                self.shore.kill("new key")
                self.shore.start()

    def offline(self, *arguments):
        self.amendments += 1
        command = [self.fleet.binary, *arguments, "--fleet", "fleet", "--json"]
        return json.loads(
            subprocess.run(command, cwd=self.fleet.folder, check=True, capture_output=True).stdout
        )

    def insist(self, *command):
        while not self.shore.command(*command):
            time.sleep(1)
