"""An export that is carried to an island does not bring it up to date."""

import time

from harness.commands import add_label, must, office, publish, stage_for_all
from harness.fleets import fleet, lose_shore
from harness.models import model
from harness.network import out_of_range
from harness.outcome import demand, slow, until
from harness.setting import CONTROL, FLEET, TOP
from harness.status import status


@slow
def test_a_relay_drops_the_old_deltas_of_an_imported_track():
    """A boat that imports 16 releases of a track that it only relays must pass them on later, or warn.

    The control has 8 releases."""
    track, newest = ["--track", "sonar"], 2 + (8 if CONTROL else 16)

    def tern_runs():
        return status("tern", *track).get("running")

    fleet("auk", "tern")
    add_label("sonar", "tern")
    office("new-track", "sonar", "--model", model("sonar-1"), "--only", "sonar")
    must("import", FLEET / "sonar.track")
    publish(model("sonar-2"), "--yes", *track)
    stage_for_all(2, *track)
    assert until(lambda: tern_runs() == 2, 120), "tern did not take version 2"
    out_of_range("shore")
    for version in range(3, newest + 1):
        publish(model(f"sonar-{version}"), "--yes", *track)
    stage_for_all(newest, *track)
    must("export", TOP / "export")
    lose_shore()

    out_of_range("tern")
    has_warned = "Warning" in must("import", TOP / "export", at="auk").text
    time.sleep(45)
    out_of_range()
    until(lambda: tern_runs() == newest, 120, 1)
    version = tern_runs()
    demand(version == newest or has_warned, f"tern runs {version} of {newest}; `import` warned: {has_warned}")
