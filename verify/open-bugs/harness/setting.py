"""What the runner gives a test: the programs, an empty folder, and whether to leave the trigger out."""

import os
from pathlib import Path

PROGRAM = os.environ.get("PROGRAM", "")
RELEASED = os.environ.get("RELEASED", "")
CONTROL = os.environ.get("CONTROL") == "1"
TOP = Path.cwd()
FLEET = TOP / "fleet"
