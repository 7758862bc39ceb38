"""Withdrawing a key or a version loses what should outlast it, or leaves what should go with it."""

import shutil
import time

from harness.commands import add_label, must, office, publish, rotate, run, stage_for_all
from harness.daemons import launch, start, stop
from harness.detectors import STEADY
from harness.fleets import configure, fleet, make_stations, restore_shore
from harness.models import model
from harness.network import out_of_range, shell
from harness.outcome import demand, needs_released, slow, until
from harness.setting import CONTROL, FLEET, TOP, not_upgraded
from harness.status import running, status


def export_records():
    must("export", TOP / "records", "--records-only")
    return TOP / "records"


@slow
def test_a_tracks_outside_key_is_replaced_by_a_file():
    """`rotate root release` must keep a track's key that is behind a signer, even if its file has moved.

    The control leaves the file in the fleet's folder."""
    fleet("auk")
    secret, public = TOP / "sonar.pem", TOP / "sonar.pub"
    shell(f"openssl genpkey -algorithm ed25519 -out {secret}")
    shell(f"openssl pkey -in {secret} -pubout -out {public}")
    signer = f"command:openssl pkeyutl -sign -inkey {secret} -rawin -in /dev/stdin"
    outside = "--release-public", public, "--release-signer", signer
    others = set(FLEET.glob("*.key"))
    office("new-track", "sonar", "--model", model("sonar"), *outside)
    must("import", FLEET / "sonar.track")
    (file,) = set(FLEET.glob("*.key")) - others
    if not CONTROL:
        file.rename(TOP / file.name)
    done = run("rotate", "--fleet", FLEET, "--records", export_records(), "root", "release", at=".")
    if done.code and not CONTROL:
        return
    is_kept = "keeps its own key" in done.text
    demand(is_kept, f"the track keeps its key: {is_kept}")


def test_a_number_that_a_rotation_voided_blocks_a_later_rotation():
    """`rotate` must accept a whole export, 67 releases after a rotation voided one that it had not seen.

    In the control the first rotation has seen the release that it withdraws."""
    fleet("auk")
    if CONTROL:
        publish(model("voided"), "--yes")
        keys = rotate("release", "--withdraw", "unstaged")
    else:
        old_key = shutil.copy(FLEET / "release.key", TOP / "old.key")
        keys = rotate("release")
        publish(model("voided"), "--yes", key=old_key)
    must("import", FLEET / "amendments", "--withdraw")
    for number in range(67):
        publish(model(f"later-{number}"), "--yes", key=keys["release"])
    done = run("rotate", "--fleet", FLEET, "--records", export_records(), "release", at=".")
    demand(done.code == 0, f"`rotate` gave {done}")


@slow
def test_a_rolled_back_configs_command_still_runs():
    """A boat must stop using the `activate` of a config that was rolled back, though its own file has none.

    In the control its own file has one."""
    track, marks = ["--track", "driftnet-config"], TOP / "auk/marks"

    def runs_config(version):
        return until(lambda: status("auk", *track).get("running") == version, 150)

    make_stations(["auk"], model("v1"))
    configure("shore", ["auk"])
    configure("auk", ["shore"], STEADY + ("activate = 'true'\nstop = 'true'\n" if CONTROL else ""))
    start("shore")
    launch("auk")
    key = office("new-track", "driftnet-config", "--json").json["key"]
    must("import", FLEET / "driftnet-config.track")
    (TOP / "config.toml").write_text(
        "[detector]\nactivate = 'echo $DRIFTNET_VERSION >> marks'\nstop = 'true'\n"
    )
    publish(TOP / "config.toml", "--yes", *track, key=TOP / key)
    stage_for_all(2, "--soak", "10s", *track)
    assert runs_config(2) and until(marks.exists, 60), "auk did not use config 2"
    must("rollback", 2, *track)
    assert runs_config(1), "auk did not leave config 2"
    time.sleep(10)
    stop("auk")
    marks.write_text("")
    launch("auk")
    publish(model("v2"), "--yes")
    stage_for_all(2)
    assert until(lambda: running("auk") == 2, 120), "auk did not take version 2"
    loaded = until(marks.read_text, 5).split()
    demand(not loaded, f"after the rollback, config 2's command loaded the versions {loaded}")


@needs_released
def test_a_rotation_loses_the_labels_that_an_old_shore_staged():
    """A version must keep the labels that 0.2.0 staged it with, though a rotation voids that stage.

    In the control, shore is upgraded before the stage."""
    fleet("auk", "brant", started=False)
    if not CONTROL:
        not_upgraded.add("shore")
    start("shore", "auk", "brant")
    add_label("gpu", "auk")
    publish(model("v2"), "--yes")
    records = export_records()
    stage_for_all(2, "--only", "gpu")
    stop("shore")
    not_upgraded.clear()
    start("shore")
    office("rotate", "--records", records, "release")
    must("import", FLEET / "amendments", "--withdraw")
    staged = stage_for_all(2)
    demand("brant" not in staged.text, f"`stage` gave {staged}")


@slow
@needs_released
def test_a_restored_shore_misses_a_boat_on_a_version_that_an_old_rotation_withdrew():
    """A restored shore must list an absent boat that runs a version which was withdrawn since the backup.

    In the control, the rotation is not signed by 0.2.0."""

    def is_listed():
        return "auk" in str(status()["overview"]["unreverted"])

    fleet("auk", "brant")
    must("backup", TOP / "backup")
    publish(model("bad"), "--yes")
    stage_for_all(2)
    assert until(lambda: running("auk") == running("brant") == 2, 90), "the boats did not take version 2"
    stop("auk")
    if not CONTROL:
        not_upgraded.add(".")
    rotate("release", "--withdraw", 2)
    not_upgraded.clear()
    must("import", FLEET / "amendments", "--withdraw")
    assert until(lambda: running("brant") == 1, 90), "brant did not leave version 2"
    restore_shore(TOP / "backup")
    configure("shore", ["auk", "brant"])
    start("shore")
    demand(until(is_listed, 90), f"auk is listed: {is_listed()}")


@slow
@needs_released
def test_a_reused_number_clears_a_boat_on_the_withdrawn_release():
    """A boat that runs a withdrawn release must stay listed, though another release has taken its number.

    In the control, that release has the next number."""

    def is_listed():
        return "auk" in str(status()["overview"]["unreverted"])

    fix = 3 if CONTROL else 2
    fleet("auk", "brant", "coot", started=False)
    not_upgraded.update(["shore", "."])
    start("shore", "auk", "brant", "coot")
    publish(model("bad"), "--yes")
    stage_for_all(2)
    assert until(lambda: running("auk") == 2, 90), "auk did not take version 2"
    out_of_range("auk")
    must("rollback", 2)
    keys = rotate("release", "--withdraw", 2)
    must("import", FLEET / "amendments", "--withdraw")
    publish(model("fix"), "--yes", "--version", fix, key=keys["release"])
    stop("shore")
    not_upgraded.clear()
    start("shore")
    stage_for_all(fix)
    time.sleep(40)
    assert is_listed(), "shore did not list auk"
    bad = status("auk")["releases"][0]["id"]
    out_of_range("auk", ends=("sport",))
    time.sleep(70)
    out_of_range("auk", ends=("dport",))
    until(lambda: not is_listed(), 90)
    runs_it = running("auk") == 2 and any(it["id"] == bad for it in status("auk")["releases"])
    demand(is_listed() or not runs_it, f"auk is listed: {is_listed()}, and runs the bad release: {runs_it}")
