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

from station import WEB_PORT

ORDERS = ("publish", "stage", "rollout", "rollback", "retry", "import", "hold")
METRICS = r"^driftnet_((?:running_version|alerts|release_rolled_back|release_staged_ratio)\S*) (\S+)$"
RELEASE = "version base description delta_bytes held_bytes staged_percent rolled_back damaged failed"


def only(fields, names):
    return fields and {name: fields[name] for name in names.split() if name in fields}


class Clients:
    def __init__(self, world):
        self.world, self.audited = world, set()

    def run(self, station, *args, limit=70, **fields):
        """One operator's command, under a name of its own, so that the audit log can be held to it."""
        args, who, began = [str(it) for it in args], f"op{next(self.world.names)}", now()
        code, out, err = self.execute(station, args, who, limit)
        ended = now()
        if code == 0 and args[0] in ORDERS:
            station.confirmed.set()
        with suppress(ValueError):
            out = json.loads(out)
        if args[0] == "status" and code == 0:
            out = self.shorten(out)
        brief = lambda text: text.replace(self.world.folder + "/", "")
        fields.update(at=station.name, args=list(map(brief, args)), who=who, rc=code, out=out)
        return self.world.note("command", t=began, end=ended, err=brief(err)[-600:], **fields)

    def execute(self, station, args, who, limit):
        process = subprocess.Popen(
            [self.world.binary, *args, "--json"],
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

    def shorten(self, status):
        """Leaves out what no check reads. Each audit entry is recorded once, and named by its hash after that."""
        status = only(
            status, "running stop awake amendments held_for_s releases recovered alerts rollout fleet"
        )
        status["releases"] = [only(release, RELEASE) for release in status["releases"]]
        if fleet := status.get("fleet"):
            fleet.update(delivery=None, audit=[self.audit_key(entry) for entry in fleet["audit"]])
            for boat in fleet["boats"]:
                boat["report"] = only(boat["report"], "boot serial state")
        return status

    def audit_key(self, entry):
        key = hashlib.md5(json.dumps(entry, sort_keys=True).encode()).hexdigest()[:8]
        if key not in self.audited:
            self.audited.add(key)
            self.world.note("audit", key=key, entry=entry)
        return key

    def status(self, station):
        answer = self.run(station, "status")
        return answer["out"] if answer["rc"] == 0 else None

    def http(self, station, path, body=None, headers=None):
        try:
            link = http.client.HTTPConnection(station.address, WEB_PORT, timeout=45)
            link.request("POST" if body else "GET", path, body, headers or {})
            reply = link.getresponse()
            return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return None, str(error)

    def look(self, station, path):
        began = now()
        code, text = self.http(station, path)
        if code != 200:
            return
        if path == "/fleet":
            body = self.shorten(json.loads(text))
        else:
            body = {name: float(value) for name, value in re.findall(METRICS, text, re.M)}
        self.world.note("page", t=began, end=now(), at=station.name, path=path, body=body)

    def press(self, button, version, token=None, **fields):
        """A button of the dashboard. It is recorded as the command that it stands for."""
        shore, who, began = self.world.shore, f"op{next(self.world.names)}", now()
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
        exit_code = 0 if done else {507: 6, 504: 7}.get(code, 1)
        fields.update(at="shore", args=["rollout", str(version), button], who=who, rc=exit_code)
        return self.world.note("command", t=began, end=now(), out={}, err=text, web=code or 0, **fields)

    def watch(self, stations, every):
        dice = self.world.dice
        while not self.world.over:
            station = dice.choice(stations)
            if not station.paused:
                path = dice.choice(
                    [None, None, None, "/metrics", "/fleet" if station.role == "shore" else None]
                )
                self.look(station, path) if path else self.status(station)
            sleep(every)
