#!/usr/bin/env python3
"""A daemon that has just started stops a detector which runs a sound, live version.

The boat ran 2, and runs 3. While its daemon is down, 2 is rolled back. At a start it takes the detector to have any
version that ever loaded, so that rollback begins a revert. Its records are slow to agree, here because shore cannot hear
it, so after 3 s it runs `stop`, and loads 3 again some seconds later. A corrupt fallback does the same.
Exits 1 while that shows."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "boats"))
from h import Fleet, say, until

unheard = set()
fleet = Fleet("needless-stop", 1, kind="channel", loss=0, adj=lambda a, b: a not in unheard).start()
boat = fleet.boats[0]
for version in (2, 3):
    fleet.release(version)
boat.kill()
fleet.publish(4, quiet=True)
fleet.shore.run("rollback", 2, quiet=True)
unheard.add(boat)

for attempt in range(5):
    started = time.time()
    boat.start()
    assert until(lambda: any(t > started for t in boat.when("activated", 3)), 60)
    if any(t > started and what == "loaded none" for t, what in boat.calls()):
        boat.story(started)
        say("the detector ran the live version 3, and was stopped")
        sys.exit(1)
    if boat.when("heard_rollback", 2):
        break
    boat.kill()
say("the detector was never stopped")
