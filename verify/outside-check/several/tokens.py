"""Clients that reach the shores through the API, as docs/api.md says."""

import http.client
import ssl
from collections import deque
from pathlib import Path
from time import sleep
from time import time as now
from typing import Any

from station import Station

from .coast import API_PORT, Coast
from .operators import TrackClients

ROLES = ["view", "release", "admin"]
# Each request, and the least role that may make it. None changes anything, since there is no version 9999.
REQUESTS = {
    **dict.fromkeys(["GET /v1/status", "GET /v1/audit", "GET /v1/records", "GET /metrics"], "view"),
    **dict.fromkeys(["GET /v1/export", "GET /v1/releases/1/model"], "release"),
    **dict.fromkeys(["POST /v1/releases/9999/rollback", "POST /v1/releases/9999/rollout/pause"], "release"),
    **dict.fromkeys(["GET /v1/tokens", "DELETE /v1/tokens/nobody", "GET /v1/backup"], "admin"),
}
REMOTE_VERBS = ("publish", "stage", "rollout", "rollback", "hold", "logs")
# Unused tokens for each shore. A fleet can have 100 in all.
STOCK = 16


class TokenClients(TrackClients):
    """Each order has a token of its own, so that the audit log can be held to it. The token is made at the
    shore that will get the order, and revoked at any. With no token in stock, the order is given locally."""

    def __init__(self, coast: Coast) -> None:
        super().__init__(coast)
        self.coast, self.dice = coast, coast.dice
        self.secrets: dict[str, str] = {}
        self.stock: dict[Station, deque[str]] = {shore: deque() for shore in coast.shores}
        self.spent: deque[str] = deque()

    def begin(self) -> None:
        """Each role has one token that is named after it, and is never revoked."""
        for role in ROLES:
            while not self.make(self.coast.shore, role, role):
                sleep(1)
        self.trust = ssl.create_default_context(cadata=self.coast.shore.read("data/api-ca.pem"))
        for shore in self.coast.shores:
            self.coast.thread(self.keep_stock, shore)
            self.coast.thread(self.knock, shore)
        self.coast.thread(self.revoke_the_spent)
        self.coast.thread(self.ask_any_shore)

    def run(self, station: Station, *args: Any, limit: int = 70, **fields: Any) -> Any:
        try:
            name = (self.stock[station] if args[0] in REMOTE_VERBS else deque()).popleft()
        except IndexError:
            return super().run(station, *args, limit=limit, **fields)
        is_raced = args[0] == "publish" and self.dice.random() < 0.3
        self.spent.extendleft([name] * is_raced)
        answer = super().run(station, *args, *self.options(name, station.address), limit=limit, **fields)
        answer.update(who=f"token {name}", token=name)
        self.spent.extend([name] * (not is_raced))
        return answer

    def options(self, name: str, *hosts: str) -> list[str]:
        urls = ",".join(f"https://{host}:{API_PORT}" for host in hosts)
        return ["--shore", urls, "--token-file", f"{self.coast.folder}/{name}.token"]

    def make(self, shore: Station, name: str, role: str) -> bool:
        answer = self.run(shore, "token", "create", name, "--role", role)
        if answer["rc"] == 0:
            Path(self.coast.folder, f"{name}.token").write_text(secret := answer["out"].pop("token"))
            self.secrets[name] = secret
        return answer["rc"] == 0

    def keep_stock(self, shore: Station) -> None:
        while not self.coast.over:
            name = f"ci{next(self.coast.names)}"
            if len(self.stock[shore]) < STOCK and self.make(shore, name, self.dice.choice(ROLES[1:])):
                self.stock[shore].append(name)
            else:
                sleep(1)

    def revoke_the_spent(self) -> None:
        while not self.coast.over:
            if self.spent:
                self.coast.thread(self.revoke, self.spent.popleft())
            sleep(self.dice.uniform(0, 0.3))

    def revoke(self, name: str) -> None:
        for shore in self.dice.sample(self.coast.shores, len(self.coast.shores)):
            if self.run(shore, "token", "revoke", name, *self.options("admin", shore.address))["rc"] == 0:
                return

    def knock(self, shore: Station) -> None:
        """Makes any request with any token: lasting, early, recent, mistyped or missing."""
        while not self.coast.over:
            names = list(self.secrets)
            name = self.dice.choice(self.dice.choice([ROLES, names[:60], names[-90:], ["wrong", "none"]]))
            secret = self.secrets.get(name, self.secrets["admin"].translate(str.maketrans("0123", "1230")))
            headers = {} if name == "none" else {"Authorization": f"Bearer {secret}"}
            request, began = self.dice.choice(list(REQUESTS)), now()
            if code := self.send(shore, request, headers):
                fields = {"token": name, "request": request, "code": code}
                self.coast.note("request", t=began, end=now(), at=shore.name, **fields)
            sleep(0.2)

    def send(self, shore: Station, request: str, headers: dict[str, str]) -> int | None:
        """Hangs up once it has the status, as an impatient client would."""
        link = http.client.HTTPSConnection(shore.address, API_PORT, timeout=45, context=self.trust)
        method, path = request.split()
        try:
            link.request(method, path, headers=headers)
            return link.getresponse().status
        except ssl.SSLCertVerificationError:
            raise
        except (OSError, http.client.HTTPException):
            return None
        finally:
            link.close()

    def ask_any_shore(self) -> None:
        """Names the shores by their addresses on the backhaul, where one that is cut off is a black hole."""
        hosts = [machine.host for machine in self.coast.machines.values()]
        while not self.coast.over:
            began, options = now(), self.options("view", *self.dice.sample(hosts, len(hosts)))
            code, _, err = self.execute(self.coast.gateway, ["status", *options], "", 70)
            self.coast.note("any_shore", t=began, end=now(), rc=code, err=err[-300:])
            sleep(1)
