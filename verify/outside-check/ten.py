#!/usr/bin/env python3
"""Plays ten runs side by side, which between them have every feature and fault. It needs root, and about
20 idle cores. Exits 0 if every promise was kept, 1 if one was broken, and 2 if a run could not be made."""

import argparse
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import time as now

# Seeds alternate between the two kinds of radio, so kinds that are alike stand next to each other.
KINDS = (
    *("starts", "keys", "weather", "captured", "api", "upgrades"),
    *("moments", "sharing", "images", "clocks"),
)
# With its usual five minutes of faults, this kind would take half as long again as any other.
SHORTER = {"upgrades": ["--seconds", "180"]}
RESULTS = ("All kept", "**Broken**", "**No verdict**")


def play(binary: Path, kind: str, seed: int, folder: Path) -> int:
    """Prints the run's row for the journal."""
    began, report = now(), folder / f"{kind}-{seed}.txt"
    command = [
        sys.executable,
        str(Path(__file__).with_name("run.py")),
        str(binary),
        str(seed),
        "--work",
        kind,
    ]
    with report.open("w") as file:
        command += ["--out", str(report.with_suffix(".jsonl.xz")), *SHORTER.get(kind, [])]
        code = subprocess.run(command, stdout=file, stderr=subprocess.STDOUT).returncode
    code, text = code if code in (0, 1) else 2, report.read_text()
    broken = [f"`{name}` ({count})" for name, count in re.findall(r"^BROKEN +(\w+) .*: (\d+) of", text, re.M)]
    starved = re.search(r"STARVED for (\d+ s)", text)
    cells = [seed, f"`{kind}`", f"{now() - began:.0f} s", starved[1] if starved else "No"]
    print("|", " | ".join(map(str, [*cells, " ".join([RESULTS[code], *broken])])), "|", flush=True)
    return code


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("seed", type=int, help="the first of ten in a row")
    parser.add_argument("folder", type=Path, help="a new folder, for each run's record and report")
    options = parser.parse_args()
    options.folder.mkdir(parents=True)
    print("| Seed | Kind | Took | Starved | Result |\n|---|---|--:|--:|---|", flush=True)
    with ThreadPoolExecutor(len(KINDS)) as pool:
        runs = [
            pool.submit(play, options.binary, kind, seed, options.folder)
            for seed, kind in enumerate(KINDS, options.seed)
        ]
        return max(run.result() for run in runs)


if __name__ == "__main__":
    sys.exit(main())
