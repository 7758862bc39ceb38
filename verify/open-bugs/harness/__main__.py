"""Plays one test, given its module and its name. The runner calls this inside the test's namespaces."""

import importlib
import sys

from harness.outcome import UNMET_EXIT_CODE, Unmet

module, name = sys.argv[1:]
try:
    getattr(importlib.import_module(module), name)()
except Unmet:
    sys.exit(UNMET_EXIT_CODE)
