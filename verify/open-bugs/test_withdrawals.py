"""Withdrawing a key loses something that should outlast it, or leaves something that should go with it."""

import json
import shutil
import time

from harness.commands import must, office, publish, rotate, run, stage_for_all, try_publish
from harness.daemons import kill, try_start
from harness.detectors import SCORED_BY_MODEL, adjustable
from harness.fleets import fleet
from harness.models import current, model
from harness.network import shell
from harness.outcome import demand, slow, until
from harness.setting import CONTROL, FLEET, TOP
from harness.status import is_rolled_back, status, versions


def export_records():
    must("export", TOP / "records", "--records-only")
    return TOP / "records"


def roll_out(version, tag, *words):
    stage_for_all(version, *words)
    assert until(lambda: current("auk") == tag, 60), f"auk did not take version {version}"


def demand_a_question_about(bad, key):
    done = try_publish(bad, key=key)
    assert done.code == 0 or "very bytes" in done.text, f"`publish` failed for another reason: {done}"
    demand(done.code, "`publish` asks" if done.code else f"signed unasked as version {done.json['version']}")


@slow
def test_an_offline_release_after_the_export_frees_its_number():
    """`publish` must ask about rolled-back bytes that were signed elsewhere after a rotation's export.

    The control signs them at shore."""
    fleet("auk")
    key = rotate("release")["release"]
    if CONTROL:
        publish(model("bad"), "--yes")
    else:
        base = "--base", 1, "--base-model", model("v1")
        publish(model("bad"), "--records", export_records(), *base, "--out", TOP / "bundle")
        must("import", TOP / "bundle")
    roll_out(2, "bad")
    must("rollback", 2)
    assert until(lambda: current("auk") == "v1", 30), "auk did not revert"
    must("import", FLEET / "amendments")
    (TOP / "signer").mkdir()
    demand_a_question_about(model("bad"), shutil.copy(key, TOP / "signer"))


@slow
def test_a_rollback_after_the_export_is_erased():
    """`publish` must ask about withdrawn bytes that were rolled back between a rotation and its import.

    The control rolls back before the rotation's export."""
    fleet("auk")
    publish(model("bad"), "--yes")
    assert until(lambda: 2 in versions("auk"), 30), "auk did not hear of version 2"
    if CONTROL:
        must("rollback", 2)
    key = rotate("release", "--withdraw", "unstaged")["release"]
    if not CONTROL:
        must("rollback", 2)
    assert until(lambda: is_rolled_back(2, "auk"), 30), "auk did not hear the rollback"
    must("import", FLEET / "amendments")
    demand_a_question_about(model("bad"), key)


@slow
def test_a_rotation_silently_drops_a_watched_metric():
    """`import` must refuse a rotation, warn, or keep a metric that was staged after the rotation's export.

    The control exports after that stage."""

    def mentions():
        return json.dumps(status()["fleet"]).count("latency_ms")

    fleet("auk", "tern", aboard=adjustable("score=0.9 latency_ms=10"))
    publish(model("v2"), "--yes")
    roll_out(2, "v2", "--drop", 0.5)
    if not CONTROL:
        rotate("root")
    assert not mentions(), "status names a metric that is not watched"
    stage_for_all(2, "--metric", "latency_ms:lower:23", "--drop", 0.04)
    if CONTROL:
        rotate("root")
    assert until(mentions, 30), "the metric was never watched"
    done = run("import", FLEET / "amendments")
    if done.code or "Warning" in done.text:
        return
    time.sleep(5)
    demand(mentions(), f"after a silent import, status names the metric {mentions()} times")


@slow
def test_a_spoilt_new_rollout_key_blocks_rollbacks():
    """If its copy of the new rollout key is empty, shore must refuse a step or stay able to roll back.

    In the control the copy is whole."""
    fleet("auk", aboard=SCORED_BY_MODEL)
    publish(model("bad"), "--yes")
    roll_out(2, "bad")
    key = rotate("rollout")["rollout"]
    copy = TOP / "shore/identity" / key.name
    shutil.copy(key, copy)
    if not CONTROL:
        copy.write_bytes(b"")
    kill("shore")
    if not try_start("shore") or run("import", FLEET / "amendments").code:
        assert not CONTROL, "shore refused a whole key"
        return
    done = run("rollback", 2)
    demand(until(lambda: current("auk") == "v1", 30), f"auk has {current('auk')}, and `rollback` gave {done}")


@slow
def test_a_draft_with_the_same_number_hides_rolled_back_bytes():
    """`publish` must ask about rolled-back bytes whose number discarded drafts had too, after a rotation.

    One draft's hash must sort above the release's, so there are many. The control signs none."""
    fleet("auk")
    rotate("root")
    for number in range(0 if CONTROL else 30):
        publish(model(f"draft{number}"), "--yes", "--out", TOP / f"draft{number}")
    publish(model("bad"), "--yes")
    must("rollback", 2)
    must("import", FLEET / "amendments")
    demand_a_question_about(model("bad"), FLEET / "release.key")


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


@slow
def test_a_skipped_number_blocks_a_later_rotation():
    """`rotate` must take shore's whole export, 67 releases after a version was withdrawn.

    The control withdraws nothing."""
    fleet("auk")
    publish(model("v2"), "--yes")
    key = rotate("release", *([] if CONTROL else ["--withdraw", 2]))["release"]
    must("import", FLEET / "amendments", "--withdraw")
    for version in range(3, 70):
        publish(model(f"v{version}"), "--yes", key=key)
    stage_for_all(69)
    done = run("rotate", "--fleet", FLEET, "--records", export_records(), "rollout", at=".")
    demand(done.code == 0, f"`rotate` gave {done}")
