#!/usr/bin/env python3
"""What ns-3's 802.11b does to acknowledged messages among hidden senders.

The lab's test `other_traffic_agrees_with_ns3` holds its own model to these figures.
Each rate is the one at which the lab's traffic takes the share of the air that the test names.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import figures
from peers import wifi

# Each boat's position, and the station that it sends to. Shore is station 0.
FLEETS = {
    "crowd": [(0.1, 0.0, boat) for boat in range(10)],
    "star": [(0.9, 0.0, 0), (-0.9, 0.0, 0), (0.0, 0.9, 0), (0.0, -0.9, 0)],
    "line": [(0.9, 0.0, 0), (1.8, 0.0, 1)],
}
# A fleet, each boat's messages a second, and shore's broadcasts, as frames in a period of microseconds.
CASES = [
    ("crowd", 11.51, 0, 1_000_000),
    ("star", 8.57, 0, 1_000_000),
    ("star", 25.85, 0, 1_000_000),
    ("line", 9.62, 1, 13_600),
    ("line", 9.62, 1, 8_500),
    ("line", 9.62, 1, 7_000),
    ("line", 9.62, 4, 40_000),
    ("line", 9.62, 20, 200_000),
]


def play(program: Path, strict: bool, fleet: str, rate: float, frames: int, period: int) -> str:
    command = [
        str(program),
        f"--strict={strict:d}",
        f"--rate={rate}",
        f"--frames={frames}",
        f"--period={period}",
    ]
    boats = "".join(f"{x} {y} {to}\n" for x, y, to in FLEETS[fleet])
    lost, p99_ms, heard = map(float, subprocess.check_output(command, input=boats, text=True).split())
    return f"{lost:.4f}, {p99_ms:.1f}, {heard:.3f}"


def main() -> None:
    program = wifi.compile_with_ns3("unicast")
    with ThreadPoolExecutor(4) as pool:
        rows = pool.map(lambda case: [*case, play(program, True, *case), play(program, False, *case)], CASES)
    print("Each result is the share lost, the milliseconds that 99% took, and the share of broadcasts heard.")
    header = ["Fleet", "Rate", "Broadcasts", "Period", "Every overlap spoils", "As ns-3 decodes"]
    figures.print_table(header, list(rows))


if __name__ == "__main__":
    main()
