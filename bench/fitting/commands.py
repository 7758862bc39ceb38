"""Runs `driftnet` as a user would."""

import filecmp
import json
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

CONFIG = """web.listen = '127.0.0.1:0'
radio = {{ kind = 'links', rate = '2Mbps', bind = '127.0.0.1:0', neighbours = ['127.0.0.1:{port}'] }}
"""
PATIENCE_S = 900


def run(*command: str | Path, cwd: Path | None = None) -> dict[str, Any]:
    """The command's result, with its seconds and its peak memory."""
    timed: list[str | Path] = ["time", "--format=%e %U %M", *command, "--json"]
    done = subprocess.run(timed, cwd=cwd, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    seconds, busy, peak_kib = map(float, done.stderr.split()[-3:])
    costs = {"seconds": seconds, "core_seconds": busy, "peak_mb": peak_kib * 1024 / 1e6}
    return json.loads(done.stdout) | costs | {"warned": "Warning" in done.stderr}


def wait_for(is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_done():
        assert time.monotonic() < deadline, "the station is stuck"
        time.sleep(0.2)


@dataclass
class Shore:
    """A station that builds each release from its delta, with the code that boats use."""

    driftnet: Path
    folder: Path
    pid: int
    version: int = 1

    def publish(self, model: Path) -> dict[str, Any]:
        """Publishes a folder, and checks that the station makes the very same files."""
        self.version += 1
        options = ["--version", str(self.version), "--key", "../fleet/release.key", "--yes"]
        result = run(self.driftnet, "publish", model, *options, cwd=self.folder)
        pattern = f"data/versions/{self.version}-" + "?" * 16
        wait_for(lambda: any(self.folder.glob(pattern)))
        built = next(self.folder.glob(pattern))
        assert all(filecmp.cmp(file, built / file.name, shallow=False) for file in model.iterdir())
        peak_kib = int(Path(f"/proc/{self.pid}/status").read_text().split("VmHWM:")[1].split()[0])
        return result | {"station_mb": peak_kib * 1024 / 1e6}


@contextmanager
def shore(driftnet: Path, factory: Path, daemon: list[str] | None = None) -> Iterator[Shore]:
    """`daemon` is the command that runs the station, if that is another build of the program."""
    with tempfile.TemporaryDirectory() as name, socket.socket(type=socket.SOCK_DGRAM) as neighbour:
        work, folder = Path(name), Path(name, "shore")
        run(driftnet, "new-fleet", "fleet", "--model", factory, cwd=work)
        run(driftnet, "enrol", "--fleet", "fleet", "--out", ".", "--link", "auk", cwd=work)
        run(driftnet, "new-shore", "--fleet", "fleet", "--out", folder, "--link", cwd=work)
        neighbour.bind(("127.0.0.1", 0))
        (folder / "driftnet.toml").write_text(CONFIG.format(port=neighbour.getsockname()[1]))
        with subprocess.Popen(
            [*(daemon or [str(driftnet)]), "shore"], cwd=folder, stderr=subprocess.DEVNULL
        ) as station:
            try:
                wait_for(
                    lambda: (
                        subprocess.run([driftnet, "status"], cwd=folder, capture_output=True).returncode == 0
                    )
                )
                yield Shore(driftnet, folder, station.pid)
            finally:
                station.terminate()
