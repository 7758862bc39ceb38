"""The command line, the dashboard and the metrics. Each request and its answer goes on record."""

import hashlib
import http.client
import json
import os
import re
import subprocess
from contextlib import suppress
from time import sleep
from time import time as now
from typing import Any

from fleet import Fleet
from station import WEB_PORT, Station

ORDERS = ("publish", "stage", "rollout", "rollback", "retry", "import", "hold")
METRICS = (
    r"^driftnet_((?:running_version|alerts|fleet_unreverted|release_rolled_back|release_staged_ratio)\S*) "
    r"(\S+)$"
)
RELEASE = (
    "id version base description delta_bytes held_bytes "
    "staged_percent allowed built rolled_back damaged failed"
)
STATUS = (
    "running stop awake records amendments epoch shut_out "
    "held_for_s releases recovered alerts rollout fleet overview"
)


def only(fields: Any, names: str) -> Any:
    return fields and {name: fields[name] for name in names.split() if name in fields}


class Clients:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.audited: set[str] = set()

    def run(self, station: Station, *args: Any, limit: int = 70, **fields: Any) -> Any:
        """One operator's command, under a name of its own, so that the audit log can be held to it."""
        words, who, began = [str(it) for it in args], f"op{next(self.fleet.names)}", now()
        code, text, err = self.execute(station, words, who, limit)
        out: Any = text
        ended = now()
        if code == 0 and args[0] in ORDERS:
            station.confirmed.set()
        with suppress(ValueError):
            out = json.loads(out)
        if args[0] == "status" and code == 0:
            out = self.shorten(out)

        def brief(text: str) -> str:
            return text.replace(self.fleet.folder + "/", "")

        fields.update(at=station.name, args=list(map(brief, words)), who=who, rc=code, out=out)
        return self.fleet.note("command", t=began, end=ended, err=brief(err)[-600:], **fields)

    def execute(self, station: Station, args: list[str], who: str, limit: int) -> tuple[int, str, str]:
        process = subprocess.Popen(
            [self.fleet.binary, *args, "--json"],
            cwd=station.folder,
            env=dict(os.environ, DRIFTNET_OPERATOR=who),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        station.commands.add(process)
        try:
            out, err = process.communicate(timeout=limit)
        except subprocess.TimeoutExpired:
            process.kill()
            out, err = process.communicate()
        station.commands.discard(process)
        return process.returncode, out, err

    def shorten(self, status: dict) -> dict:
        """Leaves out what no check reads. Each audit entry is recorded once, and named by its hash after
        that."""
        # The dashboard has the overview's keys at its top level.
        overview, status = status.get("overview", status), only(status, STATUS)
        status["overview"] = only(overview, "unreverted")
        status["releases"] = [only(release, RELEASE) for release in status["releases"]]
        if fleet := status.get("fleet"):
            fleet.update(
                delivery=None, history=None, audit=[self.audit_key(entry) for entry in fleet["audit"]]
            )
            for boat in fleet["boats"]:
                boat["report"] = only(boat["report"], "boot serial state")
        return status

    def audit_key(self, entry: dict) -> str:
        key = hashlib.md5(json.dumps(entry, sort_keys=True).encode()).hexdigest()[:8]
        if key not in self.audited:
            self.audited.add(key)
            self.fleet.note("audit", key=key, entry=entry)
        return key

    def status(self, station: Station) -> Any:
        answer = self.run(station, "status")
        return answer["out"] if answer["rc"] == 0 else None

    def http(
        self, station: Station, path: str, body: Any = None, headers: Any = None
    ) -> tuple[int | None, str]:
        try:
            link = http.client.HTTPConnection(station.address, WEB_PORT, timeout=45)
            link.request("POST" if body else "GET", path, body, headers or {})
            reply = link.getresponse()
            return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return None, str(error)

    def look(self, station: Station, path: str) -> None:
        began = now()
        code, text = self.http(station, path)
        if code != 200:
            return
        if path == "/fleet":
            body = self.shorten(json.loads(text))
        else:
            body = {name: float(value) for name, value in re.findall(METRICS, text, re.M)}
        self.fleet.note("page", t=began, end=now(), at=station.name, path=path, body=body)

    def press(self, button: str, version: int, token: Any = None, **fields: Any) -> dict:
        """A button of the dashboard. It is recorded as the command that it stands for."""
        shore, who, began = self.fleet.shore, f"op{next(self.fleet.names)}", now()
        token = token or shore.read("data/dashboard.url").split("#")[-1]
        headers = {
            "Authorization": f"Bearer {token}",
            "Content-Type": "application/json",
            "Driftnet-Operator": who,
        }
        code, text = self.http(shore, "/order", json.dumps({button.title(): version}), headers)
        done = code is not None and code < 300
        if done:
            shore.confirmed.set()
        exit_code = 0 if done else {507: 6, 504: 7}.get(code or 0, 1)
        fields.update(at="shore", args=["rollout", str(version), button], who=who, rc=exit_code)
        return self.fleet.note("command", t=began, end=now(), out={}, err=text, web=code or 0, **fields)

    def watch(self, stations: list[Station], every: float) -> None:
        dice = self.fleet.dice
        while not self.fleet.over:
            station = dice.choice(stations)
            if not station.paused:
                path = dice.choice(
                    [None, None, None, "/metrics", "/fleet" if station.role == "shore" else None]
                )
                self.look(station, path) if path else self.status(station)
            sleep(every)
