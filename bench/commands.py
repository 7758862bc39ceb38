#!/usr/bin/env python3
"""Times every command, the dashboard, a transfer and a boat's build, with real daemons on loopback."""

import argparse
import filecmp
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import figures
import programs

MB = 1_000_000


@dataclass(frozen=True)
class Size:
    model: int
    delta: int
    files: int = 1
    boats: int = 3


# The fleet grows apart from the model, since a folder for each of 9,000 boats would otherwise take terabytes.
SIZES = {
    "small": Size(2 * MB, MB // 10),
    "usual": Size(600 * MB, 45 * MB),
    "delta-x10": Size(600 * MB, 450 * MB),
    "whole": Size(600 * MB, 600 * MB),
    "model-x10": Size(6000 * MB, 450 * MB),
    "files": Size(600 * MB, 45 * MB, files=16_000),
    "fleet": Size(10_000, 1000, boats=900),
    "fleet-x10": Size(10_000, 1000, boats=9000),
}

SHORE = '[web]\nlisten = "127.0.0.1:{port}"\n[notify]\ncommand = "true"\n'
BOAT = '[detector]\nactivate = "true"\nstop = "true"\n'


def free_port(kind: socket.SocketKind) -> int:
    with socket.socket(type=kind) as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


class Harbour:
    """A folder with a fleet, its shore and one boat, and what each step there has cost."""

    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder
        self.costs: dict[str, str] = {}
        self.daemons: dict[str, subprocess.Popen[bytes]] = {}

    def note(self, step: str, cost: str) -> None:
        self.costs[step] = cost
        print(f"{step}: {cost}", file=sys.stderr)

    def run(self, command: str, at: str = ".", name: str = "", may_fail: bool = False) -> str:
        usage, began = self.folder / "usage", time.monotonic()
        timed = ["time", "--quiet", "--format=%M", f"--output={usage}", str(self.program), *command.split()]
        done = subprocess.run(timed, cwd=self.folder / at, capture_output=True, text=True, check=False)
        took = time.monotonic() - began
        if done.returncode and not may_fail:
            raise SystemExit(f"`driftnet {command}` failed: {done.stdout}{done.stderr}")
        cost = f"{took:.2f} s, {int(usage.read_text()) * 1024 // MB} MB"
        self.note(name or command.split()[0], cost + f" (exit {done.returncode})" * bool(done.returncode))
        return done.stdout

    def configure(self, rate: str) -> None:
        ports = {name: free_port(socket.SOCK_DGRAM) for name in ("shore", "boat")}
        shore = SHORE.format(port=free_port(socket.SOCK_STREAM))
        for name, other, rest in ("shore", "boat", shore), ("boat", "shore", BOAT):
            radio = f'[radio]\nkind = "links"\nrate = "{rate}"\nbind = "127.0.0.1:{ports[name]}"\n'
            radio += f'neighbours = ["127.0.0.1:{ports[other]}"]\n'
            (self.folder / name / "driftnet.toml").write_text(radio + '[log]\nformat = "json"\n' + rest)

    @contextmanager
    def daemon(self, name: str) -> Iterator[None]:
        with open(self.folder / name / "log", "w") as log:
            process = subprocess.Popen([self.program, name], cwd=self.folder / name, stdout=log, stderr=log)
        self.daemons[name] = process
        try:
            yield
            peak = Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]
            self.note(f"the daemon `{name}`", f"{int(peak) * 1024 // MB} MB")
        finally:
            process.terminate()
            process.wait()

    def when(self, station: str, event: str, version: int, nth: int = 1) -> float:
        """Waits until the station has logged the event so often, and returns the time of that."""
        deadline = time.monotonic() + 900
        while time.monotonic() < deadline and self.daemons[station].poll() is None:
            lines = (self.folder / station / "log").read_text().split("\n")[:-1]
            found = [json.loads(line) for line in lines if f'"event":"{event}"' in line]
            times = [line["time_us"] / 1e6 for line in found if line["version"] == version]
            if len(times) >= nth:
                return float(times[nth - 1])
            time.sleep(0.05)
        raise SystemExit(f"{station} did not log `{event}` for version {version}")

    def fetch(self, name: str, url: str, token: str) -> None:
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
        began = time.monotonic()
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            size = len(reply.read())
        self.note(name, f"{time.monotonic() - began:.2f} s, {size // 1000} kB sent")


def model_files(folder: Path, size: Size) -> list[Path]:
    return [folder / str(number // 500) / str(number) for number in range(size.files)]


def write_model(folder: Path, size: Size) -> None:
    each = size.model // size.files
    for path in model_files(folder, size):
        path.parent.mkdir(parents=True, exist_ok=True)
        with open(path, "wb") as file:
            file.writelines(os.urandom(min(MB, each - at)) for at in range(0, each, MB))


def change_model(folder: Path, size: Size) -> None:
    """Overwrites runs of a megabyte or less, in random places, with bytes that do not compress."""
    each = size.model // size.files
    run = min(each, size.delta, MB)
    places = [(path, at) for path in model_files(folder, size) for at in range(0, each, run)]
    for path, at in random.Random(1).sample(places, size.delta // run):
        with open(path, "r+b") as file:
            file.seek(at)
            file.write(os.urandom(run))
            os.fsync(file.fileno())


def found(harbour: Harbour, size: Size) -> None:
    write_model(harbour.folder / "model", size)
    harbour.run("completions bash")
    harbour.run("new-fleet fleet --model model")
    harbour.run(f"enrol --fleet fleet --link --out boats --count {size.boats}")
    (harbour.folder / "boats" / "boat0001").rename(harbour.folder / "boat")
    harbour.run("new-shore --fleet fleet --link --out shore")
    change_model(harbour.folder / "model", size)


def release(harbour: Harbour, size: Size) -> None:
    harbour.when("boat", "activated", 1)
    # A shore that has just started compares records before it takes an order. This waits for that.
    harbour.run("publish ../model --version 2 --dry-run", "shore", "publish --dry-run, after a start")
    harbour.run("publish ../model --version 2 --yes --key ../fleet/release.key", "shore")
    took = harbour.when("boat", "delivered", 2) - harbour.when("boat", "heard_release", 2)
    harbour.note("the transfer", f"{took:.2f} s, {size.delta * 8 / MB / took:.0f} Mbps")
    harbour.when("shore", "built", 2)
    began = time.time()
    harbour.run("stage 2 --percent 1 --pin boat0001", "shore")
    harbour.note("a boat's build and load", f"{harbour.when('boat', 'activated', 2) - began:.2f} s")
    ours, theirs = (model_files(harbour.folder / it, size) for it in ("model", "boat/data/current"))
    if not all(filecmp.cmp(one, other, shallow=False) for one, other in zip(ours, theirs, strict=True)):
        raise SystemExit("the boat's model is not the one that was published")


def look(harbour: Harbour, _: Size) -> None:
    harbour.run("rollout 2 --stages 50,100", "shore")
    for command in "status", "status --boats", "status --audit", "status --json", "test-notify":
        harbour.run(command, "shore", command)
    address, token = json.loads(harbour.run("dashboard --json", "shore"))["url"].split("#")
    for path in "", "fleet", "metrics":
        harbour.fetch(f"the dashboard's /{path}", address + path, token)
    for command in "token create bench --role view", "token list", "token revoke bench":
        harbour.run(command, "shore", " ".join(command.split()[:2]))
    harbour.run("retry 2 boat0001", "shore")
    for command in "hold 0s", "guard":
        harbour.run(command, "boat")
    harbour.run("doctor --no-radio", "boat", may_fail=True)


def carry(harbour: Harbour, _: Size) -> None:
    harbour.run("export ../export", "shore")
    harbour.run("import ../export", "boat")
    harbour.run("backup ../backup", "shore")
    harbour.run("restore backup --out restored")
    for copy in "backup", "restored":
        shutil.rmtree(harbour.folder / copy)


def recall(harbour: Harbour, _: Size) -> None:
    began = time.time()
    harbour.run("rollback 2", "shore")
    harbour.note("a boat's revert", f"{harbour.when('boat', 'activated', 1, nth=2) - began:.2f} s")
    harbour.run("export ../records --records-only", "shore", "export --records-only")
    harbour.run("rotate release --fleet fleet --records records")
    harbour.run("revoke boat0002 --fleet fleet", may_fail=True)


def declare(harbour: Harbour, _: Size) -> None:
    harbour.run("label boat0001 --add camera --fleet fleet")
    harbour.run("certify boat0001 --fleet fleet --out certificates")
    harbour.run("new-track second --model model --fleet fleet --yes")


def measure(args: argparse.Namespace, program: Path, size: Size) -> dict[str, str]:
    steps: list[Callable[[Harbour, Size], None]] = [release, look, carry, recall, declare]
    with tempfile.TemporaryDirectory() as folder:
        harbour = Harbour(program, Path(folder))
        found(harbour, size)
        harbour.configure(args.rate)
        with harbour.daemon("shore"), harbour.daemon("boat"):
            for step in steps[: 1 if args.release_only else None]:
                step(harbour, size)
        harbour.run("recover", "boat")
    return harbour.costs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="TMPDIR chooses the disk.")
    parser.add_argument("--current", type=Path, help="the driftnet to time (default: build this tree)")
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=list(SIZES), help="(default: all)")
    parser.add_argument("--rate", default="1000Mbps", help="the radio's `rate` (default: %(default)s)")
    parser.add_argument("--release-only", action="store_true", help="stop once the boat runs the release")
    args = parser.parse_args()
    program = programs.current(args, "driftnet")
    columns = [measure(args, program, SIZES[name]) for name in args.sizes]
    rows = ([step, *(column[step] for column in columns)] for step in columns[0])
    figures.print_table(["Time and peak memory", *args.sizes], rows)


if __name__ == "__main__":
    main()
