#!/usr/bin/env python3
"""How small are deltas between real model files, and how much memory does it take to apply one?"""

import argparse
import filecmp
import json
import shutil
import subprocess
import tempfile
import time
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import models
import programs

CONFIG = "[radio]\nkind = 'links'\nrate = '2Mbps'\nbind = '127.0.0.1:0'\nneighbours = ['127.0.0.1:9']\n"
PATIENCE_S = 600


def run(*command, cwd=None):
    return subprocess.run(command, cwd=cwd, check=True, stdout=subprocess.PIPE, text=True).stdout


def wait_for(found):
    deadline = time.monotonic() + PATIENCE_S
    while not found():
        assert time.monotonic() < deadline, "the station is stuck"
        time.sleep(0.1)
    return found()


@contextmanager
def station(driftnet, folder):
    with subprocess.Popen([driftnet, "shore"], cwd=folder, stderr=subprocess.DEVNULL) as daemon:
        try:
            wait_for((folder / "data/control.sock").exists)
            yield daemon
        finally:
            daemon.terminate()


def with_driftnet(driftnet, old, new, work):
    """The memory is a whole daemon's, which starts with the delta on its disk and builds the model."""
    shore = work / "shore"
    run(driftnet, "new-fleet", "fleet", "--model", old, cwd=work)
    run(driftnet, "enrol", "--fleet", "fleet", "--out", ".", "--link", "auk", cwd=work)
    run(driftnet, "new-shore", "--fleet", "fleet", "--out", shore, "--link", cwd=work)
    (shore / "driftnet.toml").write_text(CONFIG)

    def built():
        return next((shore / "data/versions").glob("2-" + "?" * 16), None)

    with station(driftnet, shore):
        publish = [driftnet, "publish", new, "--version", "2", "--key", "../fleet/release.key", "--json"]
        start = time.monotonic()
        size = json.loads(run(*publish, cwd=shore))["delta_bytes"]
        seconds = time.monotonic() - start
        wait_for(built)
    shutil.rmtree(built())
    with station(driftnet, shore) as daemon:
        assert filecmp.cmp(wait_for(built) / new.name, new, shallow=False)
        status = Path(f"/proc/{daemon.pid}/status").read_text()
    return size, seconds, int(status.split("VmHWM:")[1].split()[0])


def with_tool(make, apply, new, work):
    start = time.monotonic()
    run(*make, cwd=work)
    seconds = time.monotonic() - start
    run("time", "--format=%M", "--output=peak", *apply, cwd=work)
    assert filecmp.cmp(work / "made", new, shallow=False)
    return (work / "delta").stat().st_size, seconds, int((work / "peak").read_text())


def with_zstd(old, new, work, level):
    zstd = ["zstd", "-qq", "--long=30", f"--patch-from={old}"]
    return with_tool(
        [*zstd, f"-{level}", new, "-o", "delta"], [*zstd, "-d", "delta", "-o", "made"], new, work
    )


def with_xdelta3(old, new, work):
    make, apply = ["xdelta3", "-e", "-s", old, new, "delta"], ["xdelta3", "-d", "-s", old, "delta", "made"]
    return with_tool(make, apply, new, work)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--current", type=Path, help="the driftnet program (default: build this tree)")
    parser.add_argument("--megabytes", type=int, default=600, help="the model's size")
    parser.add_argument("--format", choices=models.FORMATS, default="onnx")
    parser.add_argument("--cases", nargs="+", choices=models.CASES, default=list(models.CASES))
    parser.add_argument("--noise", choices=models.NOISES, default="relative", help="how tuning moves weights")
    parser.add_argument("--by", type=float, default=0.001, help="and by what share")
    parser.add_argument("--zstd-level", type=int, default=9)
    args = parser.parse_args()
    driftnet = programs.current(args, "driftnet")
    noise = partial(models.NOISES[args.noise], share=args.by)
    tools = {
        "driftnet": lambda *paths: with_driftnet(driftnet, *paths),
        "zstd": lambda *paths: with_zstd(*paths, args.zstd_level),
        "xdelta3": with_xdelta3,
    }
    print(
        "| Case | Tool | Delta, MB | Of zstd's | Seconds to make | MB to apply |\n|---|---|---|---|---|---|"
    )
    with tempfile.TemporaryDirectory() as folder:
        old, new = (Path(folder, f"{name}.{args.format}") for name in ["old", "new"])
        tensors = models.base(args.megabytes * 10**6)
        models.FORMATS[args.format](tensors, old)
        for case in args.cases:
            models.FORMATS[args.format](models.CASES[case](tensors, noise), new)
            results = {}
            for name, tool in tools.items():
                with tempfile.TemporaryDirectory(dir=folder) as work:
                    results[name] = tool(old, new, Path(work))
            for name, (size, seconds, peak_kib) in results.items():
                figures = f"{size / 1e6:.2f} | {size / results['zstd'][0]:.3f} | {seconds:.0f}"
                print(f"| {case} | {name} | {figures} | {peak_kib * 1024 / 1e6:.0f} |", flush=True)


if __name__ == "__main__":
    main()
