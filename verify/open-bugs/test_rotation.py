"""An amendment, such as a rotation of keys, undoes an order that was confirmed or bars a later one."""

import shutil
import time

from harness.commands import add_label, must, office, publish, rotate, run, stage_for_all, try_publish
from harness.daemons import start, stop
from harness.detectors import COMPLETE, loaded, loads
from harness.fleets import configure, fleet, restore_shore, watched_fleet
from harness.models import current, model, retrained, tuned
from harness.network import out_of_range
from harness.outcome import demand, until
from harness.setting import CONTROL, FLEET, TOP
from harness.shores import BACKHAUL, EAST, RADIO, plug, scored_shores, unplug
from harness.status import is_rolled_back, reported, status, versions


def test_a_rotation_lets_an_older_order_end_a_confirmed_hold():
    """A confirmed hold of one track must outlast a rotation of the rollout key, and a new track after it.

    The control rotates nothing."""

    def is_hold_confirmed():
        return next(boat["hold"]["confirmed"] for boat in status()["fleet"]["boats"] if boat["name"] == "auk")

    sonar = "[tracks.sonar]\nactivate = 'true'\nstop = 'true'\nhealth = 'echo 0.9'\nhealth_every = '2s'\n"
    watched_fleet("auk", "tern", aboard_first=COMPLETE + sonar)
    assert until(lambda: loaded("auk") and loaded("tern"), 60), "some boat loaded nothing"
    must("hold", "0s", "--all", "--wait", "--timeout", "80s")
    must("hold", "6h", "auk", "--track", "default", "--wait", "--timeout", "80s")
    publish(tuned("v2"))
    stage_for_all(2)
    assert until(lambda: loaded("tern") == 2, 90), "tern did not take version 2"
    if not CONTROL:
        shutil.copy(rotate("rollout")["rollout"], TOP / "shore/identity")
        stop("shore")
        start("shore")
        time.sleep(30)
        must("import", FLEET / "amendments")
    time.sleep(20)
    assert loaded("auk") == 1 and is_hold_confirmed(), "the hold did not work at all"
    office("new-track", "sonar", "--model", tuned("sonar"))
    must("import", FLEET / "sonar.track")
    until(lambda: loaded("auk") == 2, 85)
    demand(loaded("auk") == 1, f"auk runs version {loaded('auk')}")


def test_a_rotation_erases_a_rollback_and_the_model_runs_again():
    """A model that was rolled back between a rotation's export and its import must not return unasked.

    The control exports after the rollback."""
    watched_fleet("auk", "tern")
    must("export", TOP / "before", "--records-only")
    publish(tuned("bad"))
    stage_for_all(2)
    assert until(lambda: loaded("auk") == 2, 90), "auk did not take version 2"
    must("rollback", 2)
    assert until(lambda: loaded("auk") == 1, 40), "auk did not revert"
    must("export", TOP / "after", "--records-only")
    office("rotate", "--records", "after" if CONTROL else "before", "root")
    run("import", FLEET / "amendments")
    time.sleep(10)
    again = try_publish(tuned("bad"))
    if again.code == 0:
        run("stage", again.json["version"], "--percent", 100)
    is_back = until(lambda: current("auk") == "bad" and loaded("auk") != 1, 60 if again.code == 0 else 5)
    demand(not is_back, f"auk loaded {loads('auk')}, and `publish` gave {again}")


def test_withdraw_unstaged_erases_a_rollback():
    """After `rotate --withdraw unstaged`, `publish` must still ask about a model that was rolled back.

    The control withdraws nothing."""
    fleet("auk")
    publish(model("bad"), "--yes")
    must("rollback", 2)
    assert until(lambda: is_rolled_back(2, at="auk"), 30), "auk did not hear the rollback"
    key = rotate("release", *([] if CONTROL else ["--withdraw", "unstaged"]))["release"]
    must("import", FLEET / "amendments")
    again = try_publish(model("bad"), key=key)
    demand(again.code != 0, f"`publish` gave {again}")


def test_a_rollback_at_a_cut_off_shore_lapses_on_a_reused_number():
    """A rollback of version 2 at a cut-off shore must count, though the others gave that number out again.

    The control withdraws nothing, so the number is used once."""
    scored_shores("auk")
    publish(retrained("first"))
    time.sleep(3)
    unplug(EAST, RADIO, BACKHAUL)
    time.sleep(20)
    key = rotate("release", *([] if CONTROL else ["--withdraw", "unstaged"]))["release"]
    must("import", FLEET / "amendments", "--withdraw")
    if not CONTROL:
        assert until(lambda: try_publish(retrained("second"), key=key).code == 0, 60), "`publish` was refused"
        assert max(versions()) == 2, "the number was not used again"
    assert until(lambda: run("stage", 2, "--percent", 100).code == 0, 60), "the stage was refused"
    assert until(lambda: current("auk") != "v1", 90), "auk did not take version 2"
    if run("rollback", 2, at=EAST).code != 0:
        return
    plug(EAST, RADIO, BACKHAUL)
    demand(until(lambda: current("auk") == "v1", 90), f"auk has the model {current('auk')}")


def test_a_rotation_makes_a_thiefs_version_number_permanent():
    """After the runbook's steps against a release with the highest number, the fleet must be able to publish.

    One more rotation is allowed. The control withdraws that release in the first."""
    highest = 2**32 - 1
    keys = {}

    def try_rotate(*words):
        (TOP / "records").unlink(missing_ok=True)
        must("export", TOP / "records", "--records-only")
        done = run("rotate", "--fleet", FLEET, "--records", "records", *words, "--json", at=".")
        if done.code == 0:
            keys.update(done.json["keys"])
            must("import", FLEET / "amendments", "--withdraw")
        return done

    fleet("auk")
    publish(model("thiefs"), "--version", highest, "--yes")
    must("rollback", highest)
    first = try_rotate("root", "release", "rollout", *(["--withdraw", highest] if CONTROL else []))
    if first.code != 0:
        assert str(highest) in first.text, f"`rotate` gave {first}"
        return
    ours = try_publish(model("ours"), "--yes", key=keys["release"])
    if ours.code != 0:
        assert any(try_rotate("release", "--withdraw", it).code == 0 for it in (highest, "unstaged"))
        ours = try_publish(model("ours"), "--yes", key=keys["release"])
    demand(ours.code == 0, f"`publish` gave {ours}")


def test_a_rotation_voids_an_exported_stage_for_good():
    """A label's stage must outlast a rotation from a fresh export, after as many releases as the history has.

    In the control there are two releases fewer."""
    must("new-fleet", FLEET, "--model", model("v1"), "--history", 16, at=".")
    office("enrol", "--out", TOP, "auk")
    office("enrol", "--out", TOP, "brant", "--label", "ice")
    office("new-shore", "--out", "shore")
    stations = ["shore", "auk", "brant"]
    for name in stations:
        configure(name, stations)
        start(name)
    publish(model("v2"), "--yes")
    stage_for_all(2, "--only", "ice")
    assert until(lambda: reported()["brant"] == 2, 90), "brant did not take version 2"
    for number in range(14 if CONTROL else 16):
        publish(model(f"later-{number}"), "--yes")
    rotate("release")
    run("import", FLEET / "amendments")
    percent = next(it["staged_percent"] for it in status()["releases"] if it["version"] == 2)
    demand(percent == 100, f"version 2 is staged to {percent}%")


def test_a_restored_shore_says_nothing_of_a_withdrawal():
    """A shore that is restored from before a stage must list a boat that still runs the withdrawn version.

    The control makes the backup after the stage."""

    def is_listed():
        return any("not reverted" in line and "brant" in line for line in must("status").text.splitlines())

    fleet("auk", "brant")
    publish(model("bad"), "--yes")
    must("backup", TOP / "before")
    stage_for_all(2)
    assert until(lambda: reported() == {"auk": 2, "brant": 2}, 90), "the boats did not take version 2"
    must("backup", TOP / "after")
    out_of_range("brant")
    rotate("release", "--withdraw", 2)
    must("import", FLEET / "amendments", "--withdraw")
    assert until(lambda: current("auk") == "v1" and is_listed(), 60), "brant was never listed"
    restore_shore(TOP / ("after" if CONTROL else "before"))
    start("shore")
    assert until(lambda: not status()["fleet"]["restored"] and reported()["auk"] == 1, 60), "no word of auk"
    listed = until(is_listed, 45, 1)
    assert current("brant") == "bad", "brant was not cut off"
    demand(listed, f"brant is listed: {listed}")


def test_a_changed_label_makes_older_bundles_unimportable():
    """A rollback in a bundle must be imported, and revert the boat, though a label has changed since.

    The control changes no label."""
    watched_fleet("auk", "tern")
    add_label("gpu", "auk")
    publish(tuned("v2"))
    stage_for_all(2)
    assert until(lambda: loaded("auk") == loaded("tern") == 2, 90), "the boats did not take version 2"
    must("rollback", 2, "--out", TOP / "bundle")
    if not CONTROL:
        add_label("gpu", "tern")
    time.sleep(10)
    imported = run("import", TOP / "bundle", at="auk")
    demand(until(lambda: loaded("tern") == 1, 35) and imported.code == 0, f"`import` gave {imported}")
