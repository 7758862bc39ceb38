"""The fleet, and the record of all that happens to it."""

import http.server
import itertools
import json
import os
import random
import subprocess
import threading
import traceback
from contextlib import contextmanager
from pathlib import Path
from time import sleep
from time import time as now

from disks import sh
from relay import Relay
from station import Station

BOATS = 18
MODEL_BYTES = 2_500_000
NEVER = 1e18


class World:
    def __init__(self, binary, folder, seed, radio, deltas=12, boats=BOATS):
        self.binary, self.folder, self.dice = binary, folder, random.Random(seed)
        self.events, self.names, self.relay = [], itertools.count(1), Relay()
        self.faulty, self.over, self.failure, self.webhook_up = True, False, None, True
        self.keys = {key: f"{folder}/fleet/{key}.key" for key in ("release", "rollout")}
        self.backups, self.weights = [], random.Random(1).randbytes(MODEL_BYTES)
        self.shore, *self.boats = self.stations = self.enrol(boats)
        webhook = self.serve_webhook()
        for station in self.stations:
            station.neighbours = list(filter(station.is_near, self.stations))
            station.configure(radio, self.relay, deltas, webhook)
        self.thread(self.relay.run)
        self.note(
            "setup",
            seed=seed,
            radio=radio,
            deltas=deltas,
            boats=[boat.name for boat in self.boats],
            neighbours={it.name: [other.name for other in it.neighbours] for it in self.stations},
        )

    def enrol(self, count):
        names = [f"b{number}" for number in range(count)]
        for arguments in (
            f"new-fleet fleet --model {self.model('v1')}",
            f"enrol --fleet fleet --out boats --link {' '.join(names)}",
            "new-shore --fleet fleet --out shore",
        ):
            sh(f"cd {self.folder}; {self.binary} {arguments}")
        boats = [Station(name, f"{self.folder}/boats/{name}", at + 1) for at, name in enumerate(names)]
        return [Station("shore", f"{self.folder}/shore", 0), *boats]

    def model(self, tag, change=30_000):
        """The folder of a new model. One whose tag has "sick" in it scores badly."""
        folder = Path(self.folder, f"m-{tag}")
        folder.mkdir(exist_ok=True)
        (folder / "TAG").write_text(tag.ljust(15) + "\n")
        (folder / "w.bin").write_bytes(self.weights[:-change] + random.Random(tag).randbytes(change))
        self.note("model", tag=tag, digest=sh(f"cd {folder}; md5sum * | md5sum")[:32])
        return folder

    def note(self, kind, **fields):
        event = {"kind": kind, "t": now(), **fields}
        self.events.append(event)
        return event

    @contextmanager
    def span(self, what, station, **fields):
        event = self.note("fault", what=what, at=station and station.name, end=NEVER, **fields)
        try:
            yield
        finally:
            event["end"] = now()

    def thread(self, work, *args):
        """A thread that died unseen would leave a gentler run, which might pass."""

        def guarded():
            try:
                work(*args)
            except Exception:
                self.failure = self.failure or traceback.format_exc()

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def nap(self, least, most):
        """Waits, but not past the end of the faults."""
        end = now() + self.dice.uniform(least, most)
        while self.faulty and now() < end:
            sleep(0.05)

    def serve_webhook(self):
        world = self

        class Hook(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                taken = world.note("webhook", body=body, taken=world.webhook_up)["taken"]
                self.send_response(200 if taken else 503)
                self.end_headers()

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Hook)
        self.thread(server.serve_forever)
        return f"http://127.0.0.1:{server.server_port}/"

    def start(self, station):
        folder = station.folder
        with station.life, open(f"{folder}/out", "a") as out, open(f"{folder}/log", "a") as log:
            command = [*(station.program or [self.binary]), station.role]
            station.process = subprocess.Popen(command, cwd=folder, stdout=out, stderr=log)
            station.wanted = True
            self.note("start", at=station.name)

    def signal(self, station, number):
        with station.life:
            station.wanted = False
            station.process.send_signal(number)

    def restart_what_ends(self):
        """As systemd would."""
        while not self.over:
            for station in self.stations:
                with station.life:
                    if station.wanted and (code := station.process.poll()) is not None:
                        self.note("exit", at=station.name, rc=code, last=station.read("log")[-300:])
                        self.start(station)
            sleep(1)

    def start_detector(self, boat, version):
        env = dict(os.environ, DRIFTNET_CURRENT=f"{boat.data.folder}/current", DRIFTNET_VERSION=str(version))
        subprocess.run(["./detector", "boot"], cwd=boat.folder, env=env, capture_output=True)

    def collect(self):
        """The whole record, with the detectors' notes and the daemons' logs."""
        for station in self.stations:
            self.collect_detector(station)
            for line in station.read("log").splitlines():
                try:
                    entry = json.loads(line)
                    self.note("log", t=entry.pop("time_us") / 1e6, at=station.name, line=entry)
                except (ValueError, KeyError):
                    # A daemon's last words are noted with its exit.
                    if not line.startswith("driftnet: "):
                        self.note("garble", at=station.name, text=line[:300])
        return sorted(self.events, key=lambda event: event["t"])

    def collect_detector(self, station):
        lines = lambda name: map(str.split, station.read(name).splitlines())
        for t, pid, hook, version, phase in lines("calls"):
            self.note(
                "call", t=float(t), at=station.name, pid=pid, hook=hook, version=int(version), phase=phase
            )
        for t, pid, began, hook, version, tag, digest in lines("loads"):
            asked = {"pid": pid, "began": float(began), "hook": hook, "asked": int(version)}
            self.note("load", t=float(t), at=station.name, tag=tag, digest=digest, **asked)

    def close(self):
        self.over = True
        for station in self.stations:
            if station.process:
                self.signal(station, 9)
            for place in station.places:
                place.thaw()
                place.unmount("--lazy")
