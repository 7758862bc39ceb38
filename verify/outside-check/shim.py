"""Starts daemons with shim.c preloaded."""

import shutil
from pathlib import Path

from disks import sh
from fleet import Fleet


def shimmed(fleet: Fleet) -> list[str]:
    """The words that start such a daemon."""
    library = f"{fleet.folder}/shim.so"
    sh(f"cc -shared -fPIC -o {library} {Path(__file__).with_suffix('.c')} -ldl")
    # The shim knows the daemon by its name, and would do nothing to a program that is called otherwise.
    return ["env", f"LD_PRELOAD={library}", shutil.copy(fleet.binary, f"{fleet.folder}/driftnet")]
