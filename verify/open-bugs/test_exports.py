"""An export that is carried to an island does not bring it up to date."""

import time

from harness.commands import add_label, must, new_fleet, office, publish, stage_for_all
from harness.daemons import start
from harness.fleets import configure, fleet, lose_shore
from harness.models import model
from harness.network import out_of_range
from harness.outcome import demand, slow, until
from harness.setting import CONTROL, FLEET, TOP
from harness.status import running, status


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


@slow
def test_an_export_cannot_bring_a_track_to_a_boat_that_gains_its_label() -> None:
    """A whole export must bring a track that is older than the stations to a boat that gains its label.

    In the control the track is declared after the boats are enrolled."""
    track, declare = ["--track", "sorter"], ["new-track", "sorter", "--only", "gpu"]
    new_fleet(model("v1"))
    if not CONTROL:
        office(*declare)
    office("enrol", "--out", TOP, "auk")
    office("enrol", "--out", TOP, "tern", "--label", "gpu")
    if CONTROL:
        office(*declare)
    office("new-shore", "--out", "shore")
    for name in "shore", "auk", "tern":
        configure(name, ["shore", "auk", "tern"])
    out_of_range("auk")
    start("shore", "auk", "tern")
    add_label("gpu", "auk")
    publish(model("sorter-2"), "--yes", *track)
    stage_for_all(2, *track)
    must("export", TOP / "export")
    must("import", TOP / "export", at="auk")
    has_it = until(lambda: status("auk", *track).get("running") == 2, 100, 1)
    demand(has_it, f"auk runs {status('auk', *track).get('running')} on the track")


@slow
def test_an_export_is_useless_once_a_base_is_withdrawn() -> None:
    """An island must get a version whose base a rotation has withdrawn, or `rotate` or `export` must warn.

    In the control the base is rolled back instead."""
    fleet("auk", "tern")
    out_of_range("auk")
    for version in 2, 3:
        publish(model(f"v{version}"), "--yes", "--base", version - 1)
    if CONTROL:
        must("rollback", 2)
    must("export", TOP / "records", "--records-only")
    told = office("rotate", "release", "--records", TOP / "records", *([] if CONTROL else ["--withdraw", 2]))
    must("import", FLEET / "amendments", "--withdraw")
    stage_for_all(3)
    has_warned = "base" in told.stderr + must("export", TOP / "export").stderr
    must("import", TOP / "export", at="auk")
    until(lambda: running("auk") == 3, 100, 1)
    demand(running("auk") == 3 or has_warned, f"auk runs {running('auk')}; a command warned: {has_warned}")
