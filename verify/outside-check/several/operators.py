"""Operators who give their orders at any shore, and do not wait for one another."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import sleep
from time import time as now
from typing import Any

from clients import RELEASE, Clients, only
from station import Station

from .coast import PROBE, Coast
from .slots import FLAWS

PLAN = ("--stages", "30,60,100", "--soak", "8s")


class TrackClients(Clients):
    def shorten(self, status: dict) -> dict:
        tracks, fleet = {"default": status, **status.get("tracks", {})}, status.get("fleet") or {}
        entries = [entry for it in tracks.values() for entry in (it.get("fleet") or {}).get("audit", [])]
        return {
            "releases": {name: [only(one, RELEASE) for one in it["releases"]] for name, it in tracks.items()},
            "audit": list(dict.fromkeys(map(self.audit_key, entries))),
            **only(fleet, "shores gateways alerts"),
        }

    def read_volumes(self, shore: Station) -> list[str]:
        """The part of the audit log that is too old for `status` to show."""
        volumes = Path(shore.data.folder).glob("audit/*.jsonl")
        return [self.audit_key(json.loads(line)) for it in volumes for line in it.read_text().splitlines()]

    def audit_key(self, entry: dict) -> str:
        return super().audit_key(only(entry, "serial unix_s track version action who"))


class Operators:
    def __init__(self, coast: Coast, clients: Clients) -> None:
        self.coast, self.clients, self.dice = coast, clients, coast.dice
        # By track: the highest number that was tried, and the highest that was confirmed.
        self.tried = dict.fromkeys([*coast.tracks, PROBE], 1)
        self.newest = dict(self.tried)

    def order(self, track: str, *args: Any, at: Station | None = None, **fields: Any) -> dict:
        shore = at or self.dice.choice(self.coast.shores)
        return self.clients.run(shore, *args, "--track", track, track=track, **fields)

    def insist(self, track: str, *args: Any) -> None:
        """Tries other shores while the order is refused."""
        for _ in range(4):
            if self.order(track, *args)["rc"] != 1:
                return
            sleep(1)

    def publish(self, track: str, is_sick: bool = False) -> int:
        """Often two operators publish different models under one number at the same moment. A number
        that was not confirmed is tried once more, with yet another model."""
        advice: list[str] = []

        def attempt(version: int) -> bool:
            tag = f"v{version}-{track}-{next(self.coast.names)}" + "-sick" * is_sick
            tag += f"-{self.dice.choice(FLAWS[track])}" if is_sick and track in FLAWS else ""
            model, *needs = self.coast.release(track, tag)
            options = ["--version", version, "--label", tag, *needs]
            answer = self.order(track, "publish", model, *options, *advice)
            # The refusal stays on record, and following its advice lets the rest of the run be played.
            if found := re.search(r"again with `(--base \d+)`", answer["err"]):
                advice[:] = found[1].split()
            return answer["rc"] == 0

        end = now() + self.coast.work.catch_up_s
        while now() < end:
            self.tried[track] = version = self.tried[track] + 1
            for _ in range(2):
                with ThreadPoolExecutor() as pool:
                    if any(list(pool.map(attempt, [version] * self.dice.choice([1, 2])))):
                        self.newest[track] = version
                        return version
                sleep(1.5)
        raise RuntimeError("No shore takes a release.")

    def release_again_and_again(self, track: str) -> None:
        while self.coast.faulty:
            getattr(self, self.dice.choice(self.coast.work.jobs))(track)

    def by_hand(self, track: str) -> None:
        version = self.publish(track)
        for percent in (20, 50, 100):
            self.insist(track, "stage", version, "--percent", percent)
            self.coast.nap(1, 6)
        if self.dice.random() < 0.5:
            self.order(track, "rollback", version)

    def by_hand_slowly(self, track: str, is_sick: bool = False) -> None:
        """Every boat is staged at once, and has the time to try the release."""
        version = self.publish(track, is_sick)
        self.insist(track, "stage", version, "--percent", 100)
        self.coast.nap(30, 60)
        if is_sick or self.dice.random() < 0.5:
            self.insist(track, "rollback", version)

    def sick_by_hand(self, track: str) -> None:
        self.by_hand_slowly(track, is_sick=True)

    def rollout(self, track: str, is_sick: bool = False) -> None:
        version = self.publish(track, is_sick)
        self.insist(track, "rollout", version, *PLAN)
        seconds = self.coast.work.patience_s
        answer = self.order(track, "rollout", version, "wait", "--timeout", f"{seconds}s", limit=seconds + 30)
        if answer["rc"] != 3 and is_sick:
            self.insist(track, "rollback", version)

    def sick_rollout(self, track: str) -> None:
        self.rollout(track, is_sick=True)

    def roll_back(self, track: str, at: Station | None = None) -> None:
        if self.newest[track] > 1:
            self.order(track, "rollback", self.newest[track], at=at)

    def roll_back_every_track(self) -> None:
        while self.coast.faulty:
            self.coast.nap(25, 50)
            self.roll_back_at_once()

    def roll_back_models(self) -> None:
        while self.coast.faulty:
            self.coast.nap(25, 50)
            self.roll_back("default")

    def some_boats(self) -> list[str]:
        return [boat.name for boat in self.dice.sample(self.coast.boats, 3)]

    def hold_boats(self) -> None:
        """All holds have one length, so a later one never ends an earlier one early."""
        while self.coast.faulty:
            self.clients.run(self.dice.choice(self.coast.shores), "hold", "50s", *self.some_boats())
            self.coast.nap(10, 30)

    def fetch_logs(self) -> None:
        while self.coast.faulty:
            shore = self.dice.choice(self.coast.shores)
            self.clients.run(shore, "logs", *self.some_boats(), "--timeout", "50s")
            self.coast.nap(5, 20)

    def roll_back_at_once(self) -> None:
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.roll_back, self.coast.tracks))

    def pause_and_resume(self) -> None:
        while self.coast.faulty:
            self.coast.nap(3, 15)
            track = self.dice.choice(self.coast.tracks)
            version = self.newest[track]
            if self.order(track, "rollout", version, "pause")["rc"] != 1:
                self.coast.nap(5, 25)
                self.insist(track, "rollout", version, "resume")

    def probe(self, shore: Station) -> None:
        """Each order has its own thread, so that one which hangs hides no recovery."""
        orders = []
        while self.coast.faulty:
            word = self.dice.choice(["pause", "resume"])
            orders.append(self.coast.thread(self.steer_probe, shore, word))
            self.coast.nap(2, 4)
        for thread in orders:
            thread.join()

    def steer_probe(self, shore: Station, word: str) -> None:
        self.order(PROBE, "rollout", self.newest[PROBE], word, at=shore)
