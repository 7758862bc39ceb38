#!/usr/bin/env python3
"""Times a real shore with many boats and many past rollbacks: idle, asked, and beside clients that poll."""

import argparse
import http.client
import json
import multiprocessing
import os
import shutil
import socket
import ssl
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import figures
import programs
from commands import Harbour, Size, found, free_port

PORT = free_port(socket.SOCK_STREAM)
MODEL = Size(10_000, 1000, boats=1)
IDLE_S = 20
TIMED_ROLLBACKS = 3


def publish_and_stage(harbour: Harbour, version: int) -> None:
    (harbour.folder / "model" / "version").write_text(str(version))
    harbour.run(f"publish ../model --version {version} --base 1 --yes --key ../fleet/release.key", "shore")
    harbour.run(f"stage {version} --percent 100", "shore")


def live_long(harbour: Harbour, boats: int, rollbacks: int) -> None:
    """One boat runs. The others are enrolled last, and are never heard, so each may run every version."""
    found(harbour, MODEL)
    harbour.configure("2Mbps")
    with open(harbour.folder / "shore/driftnet.toml", "a") as config:
        config.write(f'[api]\nlisten = "127.0.0.1:{PORT}"\n')
    with harbour.daemon("shore"), harbour.daemon("boat"):
        harbour.when("boat", "activated", 1)
        for version in range(2, rollbacks + 2):
            publish_and_stage(harbour, version)
            harbour.run(f"rollback {version}", "shore")
    harbour.run(f"enrol --fleet fleet --link --out others --count {boats - 1}")
    shutil.rmtree(harbour.folder / "others")
    shutil.copy(harbour.folder / "fleet/roster", harbour.folder / "shore/identity")


def processor_s(process: subprocess.Popen[bytes]) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def poll(folder: Path, token: str) -> None:
    tls = ssl.create_default_context(cafile=folder / "shore/data/api-ca.pem")
    link = http.client.HTTPSConnection("127.0.0.1", PORT, context=tls)
    while True:
        link.request("GET", "/v1/status", headers={"Authorization": f"Bearer {token}"})
        link.getresponse().read()


@contextmanager
def polled(harbour: Harbour, clients: int) -> Iterator[None]:
    """Each client has a token of its own, so no limit for one token holds them back."""
    tokens = [harbour.run(f"token create poller{it} --role view", "shore").strip() for it in range(clients)]
    forked = multiprocessing.get_context("fork")
    processes = [forked.Process(target=poll, args=[harbour.folder, it], daemon=True) for it in tokens]
    for process in processes:
        process.start()
    time.sleep(5)
    yield
    harbour.note("clients that were still polling", str(sum(it.is_alive() for it in processes)))
    for process in processes:
        process.kill()


def roll_back(harbour: Harbour, versions: range, name: str) -> None:
    times = []
    for version in versions:
        began = time.time()
        harbour.run(f"rollback {version} --shore https://127.0.0.1:{PORT}", "shore", may_fail=True)
        ended = time.time() - began
        is_signed = "exit" not in harbour.costs["rollback"]
        heard = f"{harbour.when('boat', 'heard_rollback', version) - began:.2f}" if is_signed else "failed"
        times.append(f"{heard} ({ended:.2f})")
    harbour.note(f"seconds until a boat hears a rollback (and the command ends), {name}", ", ".join(times))


def measure(harbour: Harbour, rollbacks: int, clients: int) -> dict[str, str]:
    versions = range(rollbacks + 2, rollbacks + 2 + 2 * TIMED_ROLLBACKS)
    with harbour.daemon("shore"), harbour.daemon("boat"):
        harbour.when("boat", "activated", 1)
        harbour.run("vouch", "shore")
        for version in versions:
            publish_and_stage(harbour, version)
        os.environ["DRIFTNET_TOKEN"] = harbour.run("token create bench --role release", "shore")
        time.sleep(5)
        harbour.costs.clear()
        before = processor_s(harbour.daemons["shore"])
        time.sleep(IDLE_S)
        harbour.note("idle", f"{(processor_s(harbour.daemons['shore']) - before) / IDLE_S:.0%} of a core")
        harbour.run("status", "shore")
        status = harbour.run("status --json", "shore", "status --json")
        boats = len(json.loads(status)["fleet"]["boats"])
        harbour.note("its size", f"{len(status) / 1e6:.1f} MB for {boats} boats")
        roll_back(harbour, versions[:TIMED_ROLLBACKS], "alone")
        with polled(harbour, clients):
            roll_back(harbour, versions[TIMED_ROLLBACKS:], f"beside {clients} clients")
            harbour.run("status", "shore", f"status, beside {clients} clients", may_fail=True)
    return {step: cost for step, cost in harbour.costs.items() if step not in ("rollback", "token")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="TMPDIR chooses the disk.")
    parser.add_argument("--current", type=Path, help="the driftnet to time (default: build this tree)")
    parser.add_argument("--boats", type=int, default=10_000)
    parser.add_argument("--rollbacks", type=int, default=300)
    parser.add_argument("--clients", type=int, default=50)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        harbour = Harbour(programs.current(args, "driftnet"), Path(folder))
        live_long(harbour, args.boats, args.rollbacks)
        costs = measure(harbour, args.rollbacks, args.clients)
    figures.print_table(["Step", "Cost"], ([step, cost] for step, cost in costs.items()))


if __name__ == "__main__":
    main()
