#!/usr/bin/env python3
"""A boat that has lost both places loads a version whose rollback it once saw, with shore in range.

It ran 2 to 7, saw all of them rolled back, and comes back with its old disk. The rollback of the version in `current`
starts a revert, which does not wait for the boat's records to agree with shore's, so it loads a fallback whose rollback
is a moment behind. Exits 1 while that shows."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "boats"))
from h import Fleet, say, sh, until

fleet = Fleet("revert-at-a-start", 1).start()
boat, versions = fleet.boats[0], range(2, 8)
for version in versions:
    fleet.release(version)
boat.kill()
sh(f"cd {boat.d}; mkdir old; cp -a data second old")
boat.start()
for version in versions:
    fleet.shore.run("rollback", version, quiet=True)
assert until(lambda: boat.loaded == "v1", 60)

for attempt in range(30):
    boat.kill()
    sh(f"cd {boat.d}; rm -rf data second; cp -a old/data old/second .")
    started = time.time()
    boat.start()
    loads = lambda: [what for t, what in boat.calls() if t > started and what.startswith("loaded v")]
    assert until(lambda: "loaded v1" in loads(), 60)
    if set(loads()) != {"loaded v1"}:
        boat.story(started)
        say(f"at start {attempt + 1}, with shore in range, the detector {loads()}")
        sys.exit(1)
say("it loaded only version 1")
