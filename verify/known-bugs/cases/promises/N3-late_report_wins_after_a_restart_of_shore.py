#!/usr/bin/env python3
"""After a restart of shore, a late report from a boat's earlier start replaces its newer one.

A relay holds the report that the boat runs 2. The boat restarts and reverts, and another relay holds that
report while shore restarts. Neither names a list of this shore's, so the start that shore hears of last is taken for the later. Exits 1 while that shows."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "boats"))
from h import Fleet, say, until

links = {("shore", "b0"), ("b0", "b1")}
fleet = Fleet("late", 3, kind="channel", loss=0, adj=lambda a, b: {(a.name, b.name), (b.name, a.name)} & links)
shore, (_, boat, _) = fleet.start().shore, fleet.boats


def shown():
    report = shore.status()["fleet"]["boats"][1]["report"]
    return report and report["state"]["running"]


assert until(lambda: shown() == 1, 90)
boat.run("hold", "10m")
fleet.publish(2, quiet=True)
shore.run("stage", 2, "--percent", 50, "--pin", boat.name, quiet=True)
assert until(lambda: boat.when("built", 2), 90)
time.sleep(3)

say("the relay loses shore just as it takes the boat's report that it runs 2, and then drifts off alone")
links.discard(("shore", "b0"))
boat.run("hold", "0s")
assert until(lambda: boat.when("activated", 2), 30, 0.05)
time.sleep(2)
links.clear()

say("the boat restarts beside another relay, and is rolled back while shore is down")
links.update({("shore", "b2"), ("b2", "b1")})
boat.kill()
boat.start()
time.sleep(25)
shore.kill()
boat.run("rollback", 2, "--key", f"{fleet.d}/fleet/rollout.key")
assert until(lambda: boat.loaded == "v1", 60)
time.sleep(2)
links.discard(("b2", "b1"))
shore.start()
assert until(lambda: shown() == 1, 90, 0.05)

say("the first relay comes back")
links.add(("shore", "b0"))
went_back = until(lambda: shown() == 2, 70)
say(f"the boat runs {boat.loaded}; shore had shown 1, and now shows {shown()}")
sys.exit(bool(went_back))
