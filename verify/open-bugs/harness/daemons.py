"""Starts and ends stations. The test's namespace ends whatever is left."""

import subprocess
from collections.abc import Sequence
from pathlib import Path

from harness.network import inside
from harness.outcome import until
from harness.setting import PROGRAM, TOP, program_at
from harness.status import log, status

daemons: dict[str, subprocess.Popen[bytes]] = {}


def spawn(at: str, command: Sequence[str], log_name: str = "log") -> subprocess.Popen[bytes]:
    """Starts a process in a station's folder and network."""
    with open(TOP / at / log_name, "ab") as out:
        words = [*inside.get(at, []), *command]
        return subprocess.Popen(words, cwd=TOP / at, stdout=out, stderr=out)


def try_start(*names: str) -> bool:
    for name in names:
        daemons[name] = spawn(name, [program_at(name), "shore" if name.startswith("shore") else "boat"])
    return all(map(_answers, names))


def _answers(name: str) -> bool:
    return bool(until(lambda: status(name), 30, 0.1))


def start(*names: str) -> None:
    assert try_start(*names), {name: log(name)[-300:] for name in names if not status(name)}


def launch(*boats: str) -> None:
    """Starts boats as their unit does, under the launcher that is beside the program."""
    for boat in boats:
        daemons[boat] = spawn(boat, [str(Path(PROGRAM).with_name("driftnet-launcher")), PROGRAM, "boat"])
        assert _answers(boat), log(boat)[-300:]


def kill(*names: str) -> None:
    for name in names:
        daemons[name].kill()
        daemons[name].wait()


def stop(*names: str) -> None:
    for name in names:
        daemons[name].terminate()
        daemons[name].wait(60)
