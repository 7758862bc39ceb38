"""Starts and ends stations. The test's namespace ends whatever is left."""

import os
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

from harness.network import inside
from harness.outcome import until
from harness.setting import PROGRAM, TOP, program_at
from harness.status import log, status

daemons: dict[str, subprocess.Popen[bytes]] = {}


def spawn(
    at: str, command: Sequence[str], env: Mapping[str, str] | None = None, log_name: str = "log"
) -> subprocess.Popen[bytes]:
    """Starts a process in a station's folder and network."""
    with open(TOP / at / log_name, "ab") as out:
        words = [*inside.get(at, []), *command]
        return subprocess.Popen(
            words, cwd=TOP / at, env={**os.environ, **(env or {})}, stdout=out, stderr=out
        )


def try_start(*names: str, env: Mapping[str, str] | None = None) -> bool:
    for name in names:
        daemons[name] = spawn(name, [program_at(name), "shore" if name.startswith("shore") else "boat"], env)
    return all(map(_answers, names))


def _answers(name: str) -> bool:
    return bool(until(lambda: status(name), 30, 0.1))


def start(*names: str, env: Mapping[str, str] | None = None) -> None:
    assert try_start(*names, env=env), {name: log(name)[-300:] for name in names if not status(name)}


def launch(*boats: str, package: str = PROGRAM) -> None:
    """Starts boats as their unit does, under the launcher that is beside the program."""
    for boat in boats:
        daemons[boat] = spawn(boat, [str(Path(package).with_name("driftnet-launcher")), package, "boat"])
        assert _answers(boat), log(boat)[-300:]


def kill(*names: str) -> None:
    for name in names:
        daemons[name].kill()
        daemons[name].wait()


def stop(*names: str) -> None:
    for name in names:
        daemons[name].terminate()
        daemons[name].wait(60)


def wrong_clock(setting: str) -> dict[str, str]:
    """The environment of a daemon whose wall clock is set in faketime's way, such as "+2h"."""
    library = subprocess.check_output("faketime -m -f +0 printenv LD_PRELOAD".split(), text=True).strip()
    return {
        "LD_PRELOAD": library,
        "FAKETIME": setting,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
