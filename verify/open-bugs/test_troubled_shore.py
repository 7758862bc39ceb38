"""A shore that takes the place of a lost one never works."""

import time

from harness.commands import publish, stage_for_all, try_publish
from harness.daemons import start
from harness.etcd import replace_member
from harness.models import current, retrained
from harness.outcome import demand, until
from harness.setting import CONTROL
from harness.shores import EAST, RADIO, remake_shore, scored_shores, unplug


def test_a_replaced_shore_never_gets_the_model_after_64_releases():
    """After 67 releases, a shore that was replaced a minute ago, and hears no boat, must be able to publish.

    In the control there were 20 releases."""
    last = 21 if CONTROL else 68
    scored_shores("auk")
    for version in range(2, last + 1):
        publish(retrained(f"v{version}"))
    stage_for_all(last)
    assert until(lambda: current("auk") == f"v{last}", 90), "auk did not take the last version"
    unplug(EAST, RADIO)
    remake_shore(EAST)
    replace_member(EAST)
    start(EAST)
    time.sleep(60)
    done = try_publish(retrained("next"), at=EAST)
    demand(done.code == 0 and done.json["base"] == last, f"`publish` gave {done}")
