"""What the runner gives a test: the programs, an empty folder, and whether to leave the trigger out."""

import os
from pathlib import Path

PROGRAM = os.environ.get("PROGRAM", "")
RELEASED = os.environ.get("RELEASED", "")
CONTROL = os.environ.get("CONTROL") == "1"
TOP = Path.cwd()
FLEET = TOP / "fleet"
# The stations whose daemon and commands are those of 0.2.0.
not_upgraded: set[str] = set()


def program_at(station: str) -> str:
    return RELEASED if station in not_upgraded else PROGRAM
