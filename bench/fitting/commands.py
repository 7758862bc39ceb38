"""Runs `driftnet` as a user would."""

import filecmp
import json
import shutil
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
    daemon: subprocess.Popen[bytes]
    version: int = 1

    def publish(self, model: Path) -> dict[str, Any]:
        """Publishes a folder, and checks that the station makes the very same files."""
        self.version += 1
        options = ["--version", str(self.version), "--key", "../fleet/release.key", "--yes"]
        result = run(self.driftnet, "publish", model, *options, cwd=self.folder)
        built = self.built()
        assert all(filecmp.cmp(file, built / file.name, shallow=False) for file in model.iterdir())
        return result

    def built(self) -> Path:
        pattern = f"data/versions/{self.version}-" + "?" * 16
        wait_for(lambda: any(self.folder.glob(pattern)))
        return next(self.folder.glob(pattern))

    def memory_to_build(self) -> float:
        """The peak MB of a whole daemon that starts with the last delta on its disk, and builds the model."""
        self.stop()
        shutil.rmtree(self.built())
        self.daemon = subprocess.Popen(self.daemon.args, cwd=self.folder, stderr=subprocess.DEVNULL)
        self.built()
        status = Path(f"/proc/{self.daemon.pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) * 1024 / 1e6

    def is_up(self) -> bool:
        return subprocess.run([self.driftnet, "status"], cwd=self.folder, capture_output=True).returncode == 0

    def stop(self) -> None:
        self.daemon.terminate()
        self.daemon.wait()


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
        command = [*(daemon or [str(driftnet)]), "shore"]
        station = Shore(driftnet, folder, subprocess.Popen(command, cwd=folder, stderr=subprocess.DEVNULL))
        try:
            wait_for(station.is_up)
            yield station
        finally:
            station.stop()
