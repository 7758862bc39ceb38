"""What the runner gives a test: the program, an empty folder, and whether to leave the trigger out."""

import os
from pathlib import Path

PROGRAM = os.environ.get("PROGRAM", "")
CONTROL = os.environ.get("CONTROL") == "1"
TOP = Path.cwd()
FLEET = TOP / "fleet"
