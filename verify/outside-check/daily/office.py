"""The people ashore and aboard: what they order, approve and ask."""

from datetime import UTC, datetime
from pathlib import Path
from time import sleep
from time import time as now
from typing import Any

from clients import only
from several.coast import API_PORT
from several.operators import Operators, TrackClients
from station import Station

from .harbour import Harbour
from .logbook import HOLD_S

GATED = ("--stages", "30,100", "--soak", "8s", "--gate")
# Each lasting token's role and maker. The manual counts a token and those that it made as one person.
PEOPLE = {"second": ("approve", None), "boss": ("admin", None), "deputy": ("approve", "boss")}


class DailyClients(TrackClients):
    def shorten(self, status: dict) -> dict:
        return super().shorten(status) | only(status, "held_for_s air_order sharing")

    def ask(self, token: str | None, *args: Any, **fields: Any) -> dict:
        """A command at shore: through the API with this token, or else on shore's own computer."""
        shore, file = self.fleet.shore, f"{self.fleet.folder}/{token}.token"
        options = ["--shore", f"https://{shore.address}:{API_PORT}", "--token-file", file] * bool(token)
        return self.run(shore, *args, *options, token=token, **fields)

    def make_token(self, name: str, role: str, maker: str | None = None) -> bool:
        answer = self.ask(maker, "token", "create", name, "--role", role)
        if answer["rc"] == 0:
            Path(self.fleet.folder, f"{name}.token").write_text(answer["out"].pop("token"))
        return answer["rc"] == 0


class Office(Operators):
    clients: DailyClients

    def __init__(self, coast: Harbour, clients: DailyClients) -> None:
        super().__init__(coast, clients)
        # Whether two people are required, and whether the second may fail to approve.
        self.needs_two = self.may_forget = False
        # Of each confirmed release: its digest, and a token of the person who published it.
        self.published: dict[tuple[str, int], tuple[str, str | None]] = {}

    # Two people

    def require_two_people(self) -> None:
        for name, (role, maker) in PEOPLE.items():
            if not self.clients.make_token(name, role, maker):
                raise RuntimeError(f"Shore made no token {name}.")
        self.needs_two = self.clients.ask(None, "two-people", "on")["rc"] == 0

    def order(self, track: str, *args: Any, at: Station | None = None, **fields: Any) -> dict:
        """Under the rule, half of the releases come from a token that the boss has just made."""
        if args[0] != "publish":
            return super().order(track, *args, **fields)
        token = f"ci{next(self.coast.names)}"
        if self.needs_two and self.dice.random() < 0.5 and self.clients.make_token(token, "publish", "boss"):
            answer = self.clients.ask(token, *args, "--track", track, track=track, **fields)
            answer["who"], kin = f"token {token}", "deputy"
        else:
            answer, kin = super().order(track, *args, **fields), None
        if answer["rc"] == 0:
            self.published[track, args[3]] = answer["out"]["digest"], kin
        return answer

    def insist(self, track: str, *args: Any) -> None:
        """Under the rule, an order that stages is first tried in ways that must fail, and then approved."""
        verb, version, *plan = args
        if not self.needs_two or verb == "rollback" or not plan[0].startswith("--"):
            super().insist(track, *args)
            return
        digest, kin = self.published[track, version]
        others = [it for it, _ in self.published.values() if it != digest]
        self.order(track, *args)
        self.as_person(kin, track, "approve", version, "--digest", digest, *plan)
        for other in others[-1:]:
            self.as_person("second", track, "approve", version, "--digest", other, *plan)
        # Some releases are never approved, so that a stage which nobody allowed has the time to show.
        if self.may_forget and self.dice.random() < 0.15:
            return
        for _ in range(4):
            if self.as_person("second", track, "approve", version, "--digest", digest, *plan)["rc"] != 1:
                return
            sleep(1)

    def as_person(self, token: str | None, track: str, *args: Any) -> dict:
        return self.clients.ask(token, *args, "--track", track, track=track)

    def gated_rollout(self, track: str) -> None:
        """The publisher tries to pass the gate, and to take it away."""
        version = self.publish(track)
        self.insist(track, "rollout", version, *GATED)
        self.coast.nap(20, 40)
        self.as_person(self.published[track, version][1], track, "rollout", version, "promote")
        self.order(track, "rollout", version, "--gate=false")
        self.coast.nap(5, 10)
        self.as_person("second", track, "rollout", version, "promote")
        self.coast.nap(10, 20)

    # Duties

    def hold_aboard(self) -> None:
        while self.coast.faulty:
            self.clients.run(self.dice.choice(self.coast.boats), "hold", f"{HOLD_S}s")
            self.coast.nap(5, 20)

    def waive(self) -> None:
        while self.coast.faulty:
            self.coast.nap(5, 15)
            self.order("default", "waive", self.newest["default"], self.some_boats()[0])

    def order_the_air(self) -> None:
        """An order runs out, or is replaced by the next."""
        orders: list[tuple] = [("pause", "40s"), ("pause", "40s"), ("cap", "25%", "40s"), ("all-air", "20s")]
        while self.coast.faulty:
            for order in self.dice.sample(orders, len(orders)):
                self.coast.nap(5, 25)
                if self.coast.faulty:
                    self.clients.ask(None, "deliveries", *order, "--timeout", "10s")
                    self.coast.nap(10, 35)

    def read_the_history(self) -> None:
        began = now()
        while not self.coast.over:
            track = self.dice.choice(self.coast.tracks)
            at = datetime.fromtimestamp(self.dice.uniform(began, now()), UTC)
            questions: list[list] = [
                *[["--at", at.strftime("%Y-%m-%d %H:%M:%SZ")]] * 3,
                ["--version", self.dice.randint(1, self.newest[track])],
                self.some_boats(),
            ]
            self.order(track, "history", *self.dice.choice(questions))
            sleep(2)
