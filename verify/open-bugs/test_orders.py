"""An order that was confirmed has no effect, or its outcome is forgotten."""

import time

from harness.commands import must, publish, rotate, run, stage_for_all
from harness.detectors import loaded, loads
from harness.fleets import watched_fleet
from harness.models import tuned
from harness.network import out_of_range
from harness.outcome import demand, until
from harness.setting import CONTROL, FLEET, TOP


def test_a_withdrawn_delta_makes_an_islands_export_unimportable():
    """An island's export must bring its rollback to shore, though it also holds a withdrawn release.

    The control withdraws nothing."""
    watched_fleet("auk", "tern")
    publish(tuned("v2"))
    stage_for_all(2)
    publish(tuned("v3"))
    assert until(lambda: loaded("auk") == loaded("tern") == 2, 90), "the boats did not take version 2"
    out_of_range("auk")
    rotate("release", *([] if CONTROL else ["--withdraw", 3]))
    must("import", FLEET / "amendments", "--withdraw")
    must("rollback", 2, "--key", FLEET / "rollout.key", at="auk")
    must("export", TOP / "everything", at="auk")
    imported = run("import", TOP / "everything")
    demand(until(lambda: loaded("tern") == 1, 35), f"tern runs {loaded('tern')}; `import` gave {imported}")
