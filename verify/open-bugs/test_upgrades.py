"""A fleet goes wrong while some of its stations are still on 0.2.0."""

import time

from harness.commands import must, publish, stage_for_all
from harness.fleets import fleet
from harness.models import model
from harness.outcome import demand, needs_released, slow, until
from harness.setting import CONTROL, not_upgraded
from harness.status import reported

NAMED_METRICS_ONLY = """[detector]
activate = 'true'
stop = 'true'
health = 'echo recall=0.9'
health_every = '1s'
"""


@slow
@needs_released
def test_an_old_boat_with_only_named_metrics_shows_a_false_fault():
    """A boat on 0.2.0 whose `health` prints only named metrics must show no fault in a stage that names one.

    In the control shore is on 0.2.0 too."""
    not_upgraded.update([".", "auk", "shore"] if CONTROL else [".", "auk"])
    fleet("auk", aboard=NAMED_METRICS_ONLY)
    # The boat measures version 1 first.
    time.sleep(40)
    publish(model("v2"), "--yes")
    stage_for_all(2, "--soak", "20s", "--metric", "recall:higher:0.05")
    assert until(lambda: reported()["auk"] == 2, 120), "auk did not report version 2"
    time.sleep(50)
    (row,) = (line for line in must("status", "--boats").stdout.splitlines() if line.startswith("auk"))
    demand("no score" not in row, row)
