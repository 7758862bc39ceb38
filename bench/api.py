#!/usr/bin/env python3
"""Times `publish`, `status` and `rollback` by the control socket and by the API, at a real shore."""

import argparse
import http.client
import json
import multiprocessing
import os
import shutil
import socket
import ssl
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import figures
import programs
from commands import SIZES, Harbour, Size, found, free_port

REPEATS = 21
FLOODERS = 4
PORT = free_port(socket.SOCK_STREAM)
REMOTE = f"--shore https://127.0.0.1:{PORT}"
WAYS = {"socket": "", "API": REMOTE, "API with --base-model": f"{REMOTE} --base-model data/current"}

Flood = Callable[[Path], None]


def repeat(harbour: Harbour, command: str, name: str) -> None:
    times = []
    for _ in range(REPEATS):
        began = time.monotonic()
        line = [str(harbour.program), *command.split()]
        subprocess.run(line, cwd=harbour.folder / "shore", stdout=subprocess.DEVNULL, check=True)
        times.append(1000 * (time.monotonic() - began))
    harbour.note(name, f"{statistics.median(times):.0f} ms, at worst {max(times):.0f}")


@contextmanager
def new_shore(harbour: Harbour) -> Iterator[None]:
    """Runs a shore that has published nothing, and puts a token for it in the environment."""
    shutil.rmtree(harbour.folder / "shore", ignore_errors=True)
    for note in harbour.folder.glob("fleet/published-*"):
        note.unlink()
    subprocess.run(["cp", "--archive", "--link", "unused-shore", "shore"], cwd=harbour.folder, check=True)
    with harbour.daemon("shore"):
        while '"started"' not in (harbour.folder / "shore/log").read_text():
            time.sleep(0.05)
        (harbour.folder / "viewer").write_text(harbour.run("token create viewer --role view", "shore"))
        os.environ["DRIFTNET_TOKEN"] = harbour.run("token create bench --role release", "shore")
        yield


def ask_for_status(folder: Path) -> None:
    """Keeps 12 requests under way, with the viewer's token."""
    tls = ssl.create_default_context(cafile=folder / "shore/data/api-ca.pem")
    headers = {"Authorization": f"Bearer {(folder / 'viewer').read_text().strip()}"}
    links = [http.client.HTTPSConnection("127.0.0.1", PORT, context=tls) for _ in range(12)]
    while True:
        for link in links:
            link.request("GET", "/v1/status", headers=headers)
        for link in links:
            link.getresponse().read()


def connect_as_a_stranger(_: Path) -> None:
    """Opens connections from another address as fast as it can, and holds the last hundred."""
    held: list[socket.socket] = []
    while True:
        with suppress(OSError):
            held = [*held[-99:], socket.create_connection(("127.0.0.1", PORT), 1, ("127.0.0.2", 0))]


@contextmanager
def flooded(harbour: Harbour, flood: Flood) -> Iterator[None]:
    forked = multiprocessing.get_context("fork")
    processes = [forked.Process(target=flood, args=[harbour.folder], daemon=True) for _ in range(FLOODERS)]
    for process in processes:
        process.start()
    time.sleep(1)
    yield
    if not all(process.is_alive() for process in processes):
        raise SystemExit("the flood ended early")
    for process in processes:
        process.kill()


def roll_back(harbour: Harbour) -> None:
    """Each command signs the rollback again, syncs it, and sees that the boat has it."""
    with harbour.daemon("boat"):
        harbour.when("boat", "heard_release", 2)
        harbour.run("rollback 2", "shore")
        repeat(harbour, "rollback 2", "rollback, socket")
        repeat(harbour, f"rollback 2 {REMOTE}", "rollback, API")
        with flooded(harbour, ask_for_status):
            repeat(harbour, f"rollback 2 {REMOTE}", "rollback, API, in a flood of `status`")
        with flooded(harbour, connect_as_a_stranger):
            repeat(harbour, f"rollback 2 {REMOTE}", "rollback, API, in a flood of connections")


def measure(program: Path, size: Size) -> dict[str, str]:
    with tempfile.TemporaryDirectory() as folder:
        harbour, digests = Harbour(program, Path(folder)), set()
        found(harbour, size)
        harbour.configure("2Mbps")
        with open(harbour.folder / "shore/driftnet.toml", "a") as config:
            config.write(f'[api]\nlisten = "127.0.0.1:{PORT}"\n')
        (harbour.folder / "shore").rename(harbour.folder / "unused-shore")
        for way, options in WAYS.items():
            with new_shore(harbour):
                publish = f"publish ../model --json --key ../fleet/release.key {options}"
                digests.add(json.loads(harbour.run(publish, "shore", f"publish, {way}"))["digest"])
                harbour.when("shore", "built", 2)
                if way != "API with --base-model":
                    harbour.run(publish, "shore", f"publish again, {way}")
                    repeat(harbour, f"status {options}", f"status, {way}")
                else:
                    roll_back(harbour)
            harbour.costs[f"shore's memory, {way}"] = harbour.costs["the daemon `shore`"]
        if len(digests) != 1:
            raise SystemExit("the ways published different models")
    return {step: cost for step, cost in harbour.costs.items() if "," in step}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="TMPDIR chooses the disk.")
    parser.add_argument("--current", type=Path, help="the driftnet to time (default: build this tree)")
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=["small", "delta-x10", "fleet-x10"])
    args = parser.parse_args()
    program = programs.current(args, "driftnet")
    columns = [measure(program, SIZES[name]) for name in args.sizes]
    rows = ([step, *(column[step] for column in columns)] for step in sorted(columns[0]))
    figures.print_table(["Time and peak memory", *args.sizes], rows)


if __name__ == "__main__":
    main()
