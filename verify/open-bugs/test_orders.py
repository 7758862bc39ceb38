"""An order that was confirmed has no effect, or its outcome is forgotten."""

import time

from harness.commands import must, publish, rotate, run, stage_for_all
from harness.detectors import COMPLETE, loaded, loads
from harness.fleets import watched_fleet
from harness.models import tuned
from harness.network import out_of_range
from harness.outcome import demand, until
from harness.setting import CONTROL, FLEET, TOP
from harness.status import log


def test_a_retry_during_a_failing_check_is_lost():
    """A `retry` that is confirmed while a boat's `check` hangs must make the boat try once more.

    The control gives the order after that `check` has ended."""
    hanging = "check = 'echo >> checks; [ -e mended ] || sleep 999'\ncheck_limit = '25s'"
    watched_fleet("auk", "tern", "skua", aboard_first=COMPLETE.replace("check = 'true'", hanging))
    publish(tuned("v2"))
    stage_for_all(2)
    assert until((TOP / "auk/checks").exists, 90), "no check began"
    if CONTROL:
        assert until(lambda: "load_failed" in log("auk"), 60), "the check did not end"
    time.sleep(2)
    (TOP / "auk/mended").touch()
    ordered = run("retry", 2, "auk")
    assert ordered.code != 0 or until(lambda: "heard_retry" in log("auk"), 15), "auk did not hear the order"
    until(lambda: loaded("auk") == 2, 120)
    demand(ordered.code == 1 or loaded("auk") == 2, f"auk runs {loaded('auk')}, and `retry` gave {ordered}")


def test_a_wait_forgets_a_rollout_once_its_entries_are_archived():
    """`rollout wait` for the newest rollout, which is complete, must still exit with 0 after 1,100 holds.

    The control gives ten."""
    boats = ["auk", "tern", "skua"]
    watched_fleet(*boats)
    assert until(lambda: all(map(loaded, boats)), 60), "some boat loaded nothing"
    time.sleep(40)
    publish(tuned("v2"))
    must("rollout", 2, "--stages", 100, "--soak", "3s", "--wait", "--timeout", "240s", limit=260)
    for count in range(1, 11 if CONTROL else 1101):
        must("hold", "0s", "auk", "--timeout", "0s")
        if count % 50 == 0 and run("rollout", 2, "wait", "--timeout", "5s").code != 0:
            break
    time.sleep(5)
    waited = run("rollout", 2, "wait", "--timeout", "10s")
    demand(waited.code == 0, f"after {count} holds, `wait` gave {waited}")


def test_a_held_boat_stays_on_the_factory_model():
    """A held boat that has run versions 2 to 5 must end on version 2 when the last three are rolled back.

    The control gives no hold."""

    def release(version):
        publish(tuned(f"v{version}"))
        stage_for_all(version)
        assert until(lambda: loaded("auk") == version, 90), f"auk did not take version {version}"

    def roll_back(version):
        must("rollback", version)
        assert until(lambda: loaded("auk") != version, 35), f"auk did not leave version {version}"

    watched_fleet("auk")
    for version in range(2, 6):
        release(version)
    if not CONTROL:
        must("hold", "6h", "auk", "--wait", "--timeout", "60s")
    roll_back(5)
    roll_back(4)
    time.sleep(30)
    roll_back(3)
    demand(until(lambda: loaded("auk") == 2, 75), f"auk loaded {loads('auk')}")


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
