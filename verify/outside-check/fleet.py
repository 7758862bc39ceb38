"""Real `driftnet` daemons, set up and driven as docs/operating.md says. Everything they say goes on record."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from record import digest
from work import WORK

ROWS = 3
DETECTOR = Path(__file__).resolve().with_name("detector.py")
# The score that the model was published with, give or take 0.02.
HEALTH = """awk -v seed=$$ 'BEGIN { srand(seed) } { print $1 + (rand() - 0.5) / 25 }' "$DRIFTNET_MODEL/meta/score" """
# A captured boat slanders a good release, and flatters a sick one.
FALSE_HEALTH = (
    """awk -v v=$DRIFTNET_VERSION '{ print (v == 1 ? 0.9 : $1 < 0.85) }' "$DRIFTNET_MODEL/meta/score" """
)
# Loopback has room for each run to take addresses of its own.
SUBNET = f"127.{128 + os.getpid() // 256 % 100}.{os.getpid() % 256}"


class Fleet:
    """Shore at one end of a grid of boats. At the other is a stranger: the shore of another fleet, which has
    stolen this fleet's frame key."""

    def __init__(self, binary, folder, record, relay, options, factory):
        self.binary, self.folder, self.record, self.relay = binary, folder, record, relay
        self.options, self.work = options, WORK[options.work]
        self.on_line = lambda station, line: None
        names = [f"boat{number:02}" for number in range(1, options.boats + 1)]
        for arguments in (
            ["new-fleet", "fleet", "--model", factory, "--history", str(self.work.history)],
            ["enrol", "--fleet", "fleet", "--out", ".", *names],
            ["new-shore", "--fleet", "fleet", "--out", "shore"],
            ["new-fleet", "strangers", "--model", factory],
            ["enrol", "--fleet", "strangers", "--out", "stranger-boats", "--count", "1"],
            ["new-shore", "--fleet", "strangers", "--out", "stranger"],
        ):
            subprocess.run([binary, *arguments], cwd=folder, check=True, capture_output=True)
        shutil.move(shutil.copy(folder / "fleet/frame.key", folder), folder / "stranger/identity/frame.key")

        self.shore = Station(self, "shore", "shore", complex(-1, 1))
        # Fewer than a column, so an honest way always leads round them.
        captured = random.Random(f"{options.seed} captured").sample(names, self.work.captured)
        boats = [
            Station(self, name, "boat", complex(*divmod(at, ROWS)), name in captured)
            for at, name in enumerate(names)
        ]
        self.boats = [boat for boat in boats if boat.name not in captured]
        self.captured = [boat for boat in boats if boat.name in captured]
        self.stranger = Station(self, "stranger", "shore", boats[-1].place + 1)
        self.stations = [self.shore, *self.boats]


class Station:
    def __init__(self, fleet, name, role, place, captured=False):
        self.fleet, self.name, self.role, self.place = fleet, name, role, place
        self.config, self.data = fleet.folder / name / "driftnet.toml", fleet.folder / name / "data"
        self.second = self.data.with_name("second")
        self.process = self.reader = None
        # Held by whichever fault has this station.
        self.busy = threading.Lock()
        # Held while the disk is looked at, corrupted or exchanged.
        self.disk, self.snapshots = threading.Lock(), []
        address = (f"{SUBNET}.{len(fleet.relay.places) + 1}", 17474)
        fleet.relay.join(name, address, place)
        seed, mood = str(fleet.options.seed), "easy" if fleet.work.has_rollouts else "fussy"
        hook = lambda hook: json.dumps([sys.executable, "-BS", str(DETECTOR), hook, seed, mood])
        score = json.dumps(FALSE_HEALTH if captured else HEALTH)
        health = f"health = {score}" if fleet.work.has_rollouts else ""
        self.config.write_text(
            f"""
            [radio]
            kind = "{fleet.options.radio}"
            rate = "{fleet.work.mbps}Mbps"
            share = {fleet.work.share}
            bind = "{address[0]}:{address[1]}"
            broadcast = "127.0.0.1:{fleet.relay.hub.getsockname()[1]}"
            [detector]
            check = {hook("check")}
            activate = {hook("activate")}
            stop = {hook("stop")}
            {health}
            health_every = "1s"
            check_limit = "8s"
            activate_limit = "8s"
            [disk]
            deltas = {fleet.work.deltas}
            [log]
            format = "json"
            """
        )

    def note(self, what, **fields):
        return self.fleet.record.add(self.name, what, **fields)

    def start(self):
        self.note("start")
        command = [self.fleet.binary, self.role, "--config", self.config]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.reader = threading.Thread(target=self.read, args=[self.process], daemon=True)
        self.reader.start()

    def read(self, process):
        """Ends only when the daemon and all its detector's commands have."""
        for text in process.stdout:
            try:
                fields = json.loads(text)
                line = self.note(fields.pop("event", "message"), t=fields.pop("time_us") / 1e6, **fields)
            except ValueError:
                line = self.note("unreadable", text=text)
            self.fleet.on_line(self, line)
        self.note("exit", code=process.wait())

    def kill(self, aim=None):
        self.weigh()
        self.process.kill()
        self.note("kill", aim=aim)
        self.reader.join(10)
        if self.reader.is_alive():
            self.note("outlived")

    def weigh(self):
        """Notes the most memory that the daemon has had in this life."""
        if self.process.poll() is None:
            peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{self.process.pid}/status").read_text())
            self.note("memory", megabytes=int(peak[1]) / 1000)

    def pause(self, seconds):
        self.note("pause")
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.process.send_signal(signal.SIGCONT)
        self.note("resume")

    def run(self, *arguments):
        """Runs an operator's command. Returns whether it succeeded, and its answer."""
        command = [self.fleet.binary, *map(str, arguments), "--config", self.config]
        done = subprocess.run(command, cwd=self.fleet.folder, capture_output=True, text=True)
        # 7 is for a station that died on the order, and 8 for half an import. From one that was running, they are judged as refusals.
        if done.returncode not in (0, 1, 7) and (arguments[0], done.returncode) != ("import", 8):
            self.note("unreadable", text=done.stderr)
        if done.returncode != 0:
            return False, done.stderr
        return True, json.loads(done.stdout) if "--json" in arguments else done.stdout

    def command(self, what, arguments, **meaning):
        """The same, on record: once before it can have any effect, and once with its answer."""
        asked = self.note("ask", command=what, arguments=list(map(str, arguments)), **meaning)
        ok, answer = self.run(*arguments)
        self.note("answer", command=what, ok=ok, answer=answer, asked=asked["t"], **meaning)
        return ok

    def look(self, what="current"):
        """Notes what `current/` holds, unless it moved while it was read."""
        with self.disk:
            began, link = time.time(), self.data / "current"
            before = os.path.realpath(link)
            model = digest(before)
            if os.path.realpath(link) == before:
                folders = sum("." not in name for name in os.listdir(self.data / "versions"))
                self.note(what, t=began, model=model, folder=os.path.basename(before), folders=folders)

    def version(self):
        return int(os.path.basename(os.path.realpath(self.data / "current")).split("-")[0])

    def snapshot(self):
        copy = self.data.with_name(f"snapshot-{len(self.snapshots)}")
        copy.mkdir()
        subprocess.run(["cp", "-a", *filter(Path.exists, [self.data, self.second]), copy], check=True)
        self.note("snapshot", number=len(self.snapshots))
        self.snapshots.append(copy)

    def restore(self, number, places):
        """The first snapshot has no second place."""
        with self.disk:
            for place in places:
                folder, old = self.data.with_name(place), self.snapshots[number] / place
                if folder.exists():
                    folder.rename(folder.with_name(f"discarded-{place}-{time.time()}"))
                if old.exists():
                    subprocess.run(["cp", "-a", old, folder], check=True)
            self.note("restore" if "data" in places else "restore_second", number=number, places=places)
