"""What a boat knows only from a summary goes no further."""

import time

from harness.commands import must, publish, stage_for_all
from harness.mesh import line, mesh_fleet
from harness.models import retrained
from harness.outcome import demand, slow, until
from harness.setting import CONTROL
from harness.status import events, running, status


@slow
def test_a_rollback_heard_in_a_summary_does_not_spread():
    """A boat that overhears a rollback in shore's summary must pass it on to the boat beside it.

    In the control it goes on hearing shore, so the rollback's own record arrives."""

    def small(version):
        return retrained(f"v{version}", size=1000)

    def auk_has_heard():
        return any(entry["version"] == 2 for entry in events("auk", "heard_rollback"))

    air = mesh_fleet(small(1), line("coot", "shore", "auk", "tern"))
    publish(small(2), "--yes")
    stage_for_all(2)
    assert until(lambda: running("auk") == running("tern") == 2, 120), "the boats did not take version 2"
    air.cut("shore", "auk")
    # Shore repeats its rollbacks in turn. If that of version 2 comes with the summary, the bug does not show.
    for version in range(3, 9):
        publish(small(version), "--yes")
    for version in range(2, 8):
        must("rollback", version)
    stage_for_all(8)
    assert until(lambda: running("coot") == 8, 120), "coot did not take version 8"
    assert until(lambda: status()["neighbours"] == 1, 240), "shore still counts auk as a neighbour"
    time.sleep(20)

    air.overhear("shore", "auk")
    assert until(auk_has_heard, 300, 0.01), "auk did not hear of the rollback"
    if not CONTROL:
        air.cut("shore", "auk")
    assert until(lambda: running("auk") == 1, 60), "auk did not revert"
    until(lambda: running("tern") == 1, 180, 1)
    demand(running("tern") == 1, f"auk runs version {running('auk')}, and tern {running('tern')}")
