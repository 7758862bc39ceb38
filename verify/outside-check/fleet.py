"""The fleet of real daemons, and the record of all that happens to it."""

import http.server
import itertools
import json
import os
import random
import shutil
import subprocess
import threading
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict
from pathlib import Path
from signal import SIGKILL
from time import sleep
from time import time as now
from typing import IO, Any

from air import Air
from disks import sh
from models import Models, digest
from relay import Relay
from station import Station
from tap import Tap
from thieves import Thief
from work import Work

NEVER = 1e18


class Fleet:
    """Shore lies at one end of a grid of boats. `boats` and `stations` leave out the captured boats and
    the stranger."""

    # Where the relay and the webhook listen.
    host = "127.0.0.1"

    def __init__(self, binary: str, folder: str, seed: int, radio: str, work: Work) -> None:
        self.binary, self.folder, self.work, self.dice = binary, folder, work, random.Random(seed)
        self.events: list[dict] = []
        self.names, self.models = itertools.count(1), Models(folder)
        self.relay = Relay(seed, Air(radio, work.mbps), self.host)
        # One for each radio.
        self.relays = [self.relay]
        self.faulty, self.over, self.failure, self.webhook_up = True, False, "", True
        self.keys = {key: f"{folder}/fleet/{key}.key" for key in ("release", "rollout")}
        self.backups: list[dict] = []
        # Each of these is told of every line that a daemon logs, as soon as it does.
        self.listeners: list[Callable[[Station, dict], None]] = []
        self.shore, *boats = self.enrol()
        # Fewer boats are captured than make a column, so an honest way always leads round them.
        self.captured = self.dice.sample(boats, work.captured)
        self.boats = [boat for boat in boats if boat not in self.captured]
        self.stations = [self.shore, *self.boats]
        self.strangers = [self.enrol_stranger(boats[-1])] if work.has_stranger else []
        self.everyone = [self.shore, *boats, *self.strangers]
        self.connect(seed, radio)
        names = {
            "roster": [boat.name for boat in boats],
            "boats": [boat.name for boat in self.boats],
            "neighbours": self.relay.in_range,
        }
        self.note("setup", seed=seed, radio=radio, work=asdict(work), **names)

    def offline(self, arguments: str) -> str:
        """Runs a command that needs no station."""
        return sh(f"cd {self.folder}; {self.binary} {arguments}")

    def enrol(self, options: str = "") -> list[Station]:
        """The options are for `new-fleet`."""
        names = [f"b{number}" for number in range(self.work.boats)]
        self.offline(f"new-fleet fleet --model {self.model('v1')} --history {self.work.history} {options}")
        self.offline(f"enrol --fleet fleet --out boats --link {' '.join(names)}")
        self.offline("new-shore --fleet fleet --out shore")
        boats = [Station(it, f"{self.folder}/boats/{it}", at + 1, "boat") for at, it in enumerate(names)]
        return [Station("shore", f"{self.folder}/shore", 0, "shore"), *boats]

    def enrol_stranger(self, last: Station) -> Station:
        self.offline("new-fleet strangers --model m-v1")
        self.offline("enrol --fleet strangers --out stranger-boats --count 1")
        self.offline("new-shore --fleet strangers --out stranger")
        shutil.copy(f"{self.folder}/fleet/frame.key", f"{self.folder}/stranger/identity")
        stranger = Station("stranger", f"{self.folder}/stranger", last.number + 1, "shore")
        stranger.position = last.position + 1
        return stranger

    def connect(self, seed: int, radio: str) -> None:
        keys, webhook = Path(self.folder, "fleet"), self.serve_webhook()
        for station in self.everyone:
            self.relay.join(station.name, (station.address, station.port), station.position)
        for station in self.everyone:
            path = "ignored" if station in self.strangers else "hook"
            station.configure(radio, self.relay, self.work, webhook + path)
        self.tap = Tap(self.note, keys)
        self.relay.taps = {station.name: self.tap for station in self.stations}
        for boat in self.captured:
            boat.write("liar", "")
            self.relay.thieves[boat.name] = Thief(boat, keys, self.relay, seed)
        self.thread(self.relay.run)

    def model(self, tag: str, change: int = 30_000, base: str | None = None) -> Path:
        folder = self.models.make(tag, change, base)
        self.note("model", tag=tag, digest=digest(folder))
        return folder

    def note(self, kind: str, **fields: Any) -> dict:
        event = {"kind": kind, "t": now(), **fields}
        self.events.append(event)
        return event

    @contextmanager
    def span(self, what: str, station: Station | None, **fields: Any) -> Iterator[None]:
        event = self.note("fault", what=what, at=station and station.name, end=NEVER, **fields)
        try:
            yield
        finally:
            event["end"] = now()

    def thread(self, work: Callable, *args: Any) -> threading.Thread:
        """A thread that died unseen would leave a gentler run, which might pass."""

        def guarded() -> None:
            try:
                work(*args)
            except Exception:
                self.failure = self.failure or traceback.format_exc()

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def nap(self, least: float, most: float) -> None:
        """Waits, but not past the end of the faults."""
        end = now() + self.dice.uniform(least, most)
        while self.faulty and now() < end:
            sleep(0.05)

    def serve_webhook(self) -> str:
        fleet = self

        class Hook(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body, taken = (
                    json.loads(self.rfile.read(int(self.headers["Content-Length"]))),
                    fleet.webhook_up,
                )
                if self.path == "/hook":
                    fleet.note("webhook", body=body, taken=taken)
                self.send_response(200 if taken else 503)
                self.end_headers()

            def log_message(self, format: str, *_: Any) -> None:
                pass

        server = http.server.ThreadingHTTPServer((self.host, 0), Hook)
        self.thread(server.serve_forever)
        return f"http://{self.host}:{server.server_port}/"

    def start(self, station: Station) -> None:
        with station.life:
            self.note("start", at=station.name)
            command, pipe = [*(station.program or [self.binary]), station.role], subprocess.PIPE
            station.process = subprocess.Popen(
                command, cwd=station.folder, stdout=subprocess.DEVNULL, stderr=pipe, text=True
            )
            station.wanted = True
            self.thread(self.follow, station, station.process.stderr)

    def follow(self, station: Station, log: IO[str]) -> None:
        for text in log:
            try:
                line = json.loads(text)
                self.note("log", t=line.pop("time_us") / 1e6, at=station.name, line=line)
            except (ValueError, KeyError):
                kind = "last_words" if text.startswith(("driftnet: ", "driftnet-launcher: ")) else "garble"
                self.note(kind, at=station.name, text=text[:300])
                continue
            for listener in self.listeners:
                listener(station, line)

    def signal(self, station: Station, number: int) -> None:
        with station.life:
            station.wanted = False
            daemons = station.launched() if number == SIGKILL else []
            station.process.send_signal(number)
            # Once a launcher is dead, systemd kills the rest of its unit.
            for pid in daemons:
                with suppress(OSError):
                    os.kill(pid, SIGKILL)

    def restart_what_ends(self) -> None:
        """Does what systemd would."""
        while not self.over:
            for station in self.everyone:
                with station.life:
                    if station.wanted and (code := station.process.poll()) is not None:
                        self.note("exit", at=station.name, rc=code)
                        self.start(station)
            sleep(1)

    def start_detector(self, boat: Station, version: int) -> None:
        env = dict(os.environ, DRIFTNET_CURRENT=f"{boat.data.folder}/current", DRIFTNET_VERSION=str(version))
        subprocess.run(["./detector", "boot"], cwd=boat.folder, env=env, capture_output=True)

    def collect(self) -> list[dict]:
        """The whole record, with the detectors' notes."""
        for boat in self.boats + self.captured:
            self.read_detector(boat, ".")
        return sorted(self.events, key=lambda event: event["t"])

    def read_detector(self, boat: Station, folder: str, **fields: Any) -> None:
        calls, loads = (map(str.split, boat.read(f"{folder}/{it}").splitlines()) for it in ("calls", "loads"))
        for t, pid, hook, version, phase, *given in calls:
            call = {"pid": pid, "hook": hook, "version": int(version), "digest": "".join(given)}
            self.note("call", t=float(t), at=boat.name, phase=phase, **call, **fields)
        for t, pid, began, hook, version, tag, loaded in loads:
            asked = {"pid": pid, "began": float(began), "hook": hook, "asked": int(version)}
            self.note("load", t=float(t), at=boat.name, tag=tag, digest=loaded, **asked, **fields)

    def close(self) -> None:
        self.over = True
        for station in self.everyone:
            if hasattr(station, "process"):
                self.signal(station, 9)
            for place in station.places:
                place.thaw()
                place.unmount("--lazy")
