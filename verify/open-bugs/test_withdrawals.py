"""Withdrawing a key or a version loses what should outlast it, or leaves what should go with it."""

import shutil
import time

from harness.commands import must, office, publish, rotate, run, stage_for_all
from harness.daemons import launch, start, stop
from harness.detectors import STEADY
from harness.fleets import configure, fleet, lose_shore, make_stations
from harness.models import model
from harness.network import shell
from harness.outcome import demand, needs_released, slow, until
from harness.setting import CONTROL, FLEET, TOP, not_upgraded
from harness.status import running, status


def export_records():
    must("export", TOP / "records", "--records-only")
    return TOP / "records"


@needs_released
def test_a_tracks_outside_key_is_replaced_by_a_file():
    """`rotate root release` must keep a track's key that is behind a signer, even if its file has moved.

    In the control, the track is not made by 0.2.0."""
    fleet("auk")
    secret, public = TOP / "sonar.pem", TOP / "sonar.pub"
    shell(f"openssl genpkey -algorithm ed25519 -out {secret}")
    shell(f"openssl pkey -in {secret} -pubout -out {public}")
    signer = f"command:openssl pkeyutl -sign -inkey {secret} -rawin -in /dev/stdin"
    outside = "--release-public", public, "--release-signer", signer
    others = set(FLEET.glob("*.key"))
    if not CONTROL:
        not_upgraded.add(".")
    office("new-track", "sonar", "--model", model("sonar"), *outside)
    not_upgraded.clear()
    must("import", FLEET / "sonar.track")
    (file,) = set(FLEET.glob("*.key")) - others
    file.rename(TOP / file.name)
    done = run("rotate", "--fleet", FLEET, "--records", export_records(), "root", "release", at=".")
    if done.code and not CONTROL:
        return
    is_kept = "keeps its own key" in done.text
    demand(is_kept, f"the track keeps its key: {is_kept}")


def test_a_number_that_a_rotation_voided_blocks_a_later_rotation():
    """`rotate` must accept a whole export, 67 releases after a rotation voided one that it had not seen.

    In the control, the release key stays in the fleet's folder."""
    fleet("auk")
    old_key = shutil.copy(FLEET / "release.key", TOP / "old.key")
    key = rotate("release")["release"]
    publish(model("voided"), "--yes", key=old_key)
    must("import", FLEET / "amendments", "--withdraw")
    if not CONTROL:
        key = shutil.copy(key, TOP / "new.key")
    for number in range(67):
        publish(model(f"later-{number}"), "--yes", key=key)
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
    lose_shore()
    must("restore", TOP / "backup", "--out", TOP / "shore", at=".")
    configure("shore", ["auk", "brant"])
    start("shore")
    demand(until(is_listed, 90), f"auk is listed: {is_listed()}")
