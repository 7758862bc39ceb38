"""A restored shore acts on records that it has not shown to be current, and a number is used twice."""

import shutil
import time

from harness.api import API, call, confirm_tokens, new_token
from harness.commands import must, office, publish, run, stage_for_all, try_publish
from harness.daemons import kill, start, stop
from harness.detectors import SCORED_BY_MODEL
from harness.etcd import kill_members, start_members, wipe_members
from harness.fleets import config, configure, fleet, lose_shore, restore_shore
from harness.models import current, model, retrained
from harness.network import all_in_range, out_of_range
from harness.outcome import demand, until
from harness.setting import CONTROL, FLEET, TOP
from harness.shores import BACKHAUL_TABLE, FIRST, RADIO, SHORES, scored_shores, unplug
from harness.status import status, versions


def sign_from_records(tag):
    """The command that signs `records` and a model into the bundle `TAG.bundle`."""
    sources = ["--records", TOP / "records", "--base", 1, "--base-model", model("v1")]
    return ["publish", model(tag), "--key", FLEET / "release.key", *sources, "--out", TOP / f"{tag}.bundle"]


def test_one_hello_before_a_fade_ends_a_restore():
    """A restored shore that has heard one hello, and no record, must not take a second version 2.

    In the control the link stays up."""

    def sign_and_import(tag):
        (TOP / "records").unlink(missing_ok=True)
        steps = ["export", TOP / "records", "--records-only"], sign_from_records(tag)
        return all(run(*step).code == 0 for step in (*steps, ["import", TOP / f"{tag}.bundle"]))

    fleet("auk")
    must("backup", TOP / "backup")
    assert sign_and_import("first"), "version 2 was refused"
    stage_for_all(2)
    assert until(lambda: current("auk") == "first", 60), "auk did not take version 2"
    time.sleep(60)  # The gossip about the new records dies down.
    restore_shore(TOP / "backup")
    fading = [] if CONTROL else ["shore"]
    out_of_range(*fading, still_hears=True)
    start("shore")
    assert until(lambda: status()["neighbours"], 30), "shore heard no hello"
    out_of_range(*fading)
    until(lambda: not status()["fleet"]["restored"], 70)
    sign_and_import("second")
    all_in_range()
    time.sleep(15)
    known = versions("auk")
    demand(len(known) == len(set(known)), f"auk knows the versions {known}")


def test_a_restored_shore_publishes_by_api_before_it_meets_a_boat():
    """A restored shore that has heard no boat must not take a second version 2 through its API.

    In the control it hears the boat first."""

    def pipeline(tag):
        code, records = call(token, "GET", "/v1/records")
        assert code != 401, "the token was refused"
        if code == 200:
            (TOP / "records").write_bytes(records)
            must(*sign_from_records(tag))
            call(token, "POST", "/v1/releases", (TOP / f"{tag}.bundle").read_bytes())

    fleet("auk", ashore=API)
    token = new_token("pipeline")
    must("backup", TOP / "backup")
    pipeline("first")
    stage_for_all(2)
    assert until(lambda: current("auk") == "first", 60), "auk did not take version 2"
    restore_shore(TOP / "backup")
    if not CONTROL:
        out_of_range("shore")
    start("shore")
    assert until(lambda: status()["fleet"]["restored"] != CONTROL, 60), "shore is in the wrong state"
    confirm_tokens()
    pipeline("second")
    all_in_range()
    assert until(lambda: not status()["fleet"]["restored"], 150), "shore never caught up"
    time.sleep(5)
    known = versions("auk")
    demand(len(known) == len(set(known)), f"auk knows the versions {known}")


def test_a_restored_shore_on_an_empty_etcd_uses_a_number_twice():
    """One of three shores, restored on an empty etcd with no boat in range, must not sign a second version 2.

    The control restores the same backup as a lone shore."""
    scored_shores("auk")
    (TOP / "job").mkdir()
    jobs_key = shutil.copy(FLEET / "release.key", TOP / "job")
    must("backup", TOP / "backup")
    lone_config = config(FIRST).read_text().replace(BACKHAUL_TABLE, "")
    publish(retrained("v2"))
    stage_for_all(2)
    assert until(lambda: current("auk") == "v2", 60), "auk did not take version 2"
    kill(*SHORES)
    kill_members(*SHORES)
    wipe_members(*SHORES)
    restore_shore(TOP / "backup")
    if CONTROL:
        config(FIRST).write_text(lone_config)
        for file in (TOP / FIRST / "identity").glob("etcd*"):
            file.unlink()
    unplug(FIRST, RADIO)
    start_members(*SHORES)
    start(FIRST)
    time.sleep(10)
    again = try_publish(retrained("other"), key=jobs_key)
    demand(again.code != 0 or again.json["version"] > 2, f"`publish` gave {again}")


def test_a_stale_first_boat_lets_a_rotation_withdraw_a_release():
    """A rotation at a restored shore that has met only a stale boat must be refused, warn, or keep version 2.

    In the control it meets the boat that runs version 2."""
    fleet("auk", "brant")
    must("backup", TOP / "backup")
    out_of_range("brant")
    publish(model("v2"), "--yes")
    stage_for_all(2)
    assert until(lambda: current("auk") == "v2", 60), "auk did not take version 2"
    restore_shore(TOP / "backup")
    out_of_range("brant" if CONTROL else "auk")
    start("shore")
    for step in (
        ["export", TOP / "records", "--records-only"],
        ["rotate", "--fleet", FLEET, "--records", TOP / "records", "release"],
        ["import", FLEET / "amendments"],
    ):
        done = run(*step)
        if done.code != 0 or "Warning" in done.text:
            return
    all_in_range()
    until(lambda: current("auk") != "v2", 40)
    demand(current("auk") == "v2", f"no command objected, and auk has {current('auk')}")


def test_a_new_shore_drops_a_boat_that_lost_its_label():
    """A replacement shore must list as unreverted a boat that lost a track's label while out of range.

    The control only restarts the first shore."""
    track = ["--track", "sorter"]

    def runs():
        boats = status("shore", *track).get("fleet", {}).get("boats", [])
        return {it["name"]: it["report"]["state"]["running"] for it in boats if it["report"]}

    def unreverted():
        return " ".join(group["text"] for group in status("shore", *track)["overview"]["unreverted"])

    fleet("auk", "tern", aboard=SCORED_BY_MODEL + SCORED_BY_MODEL.replace("detector", "tracks.sorter"))
    office("label", "auk,tern", "--add", "gpu")
    office("new-track", "sorter", "--model", model("sorter-1"), "--only", "gpu")
    must("import", FLEET / "sorter.track")
    publish(model("sorter-2"), *track)
    stage_for_all(2, *track)
    assert until(lambda: runs() == {"auk": 2, "tern": 2}, 90), "the boats did not take version 2"
    out_of_range("tern")
    office("label", "tern", "--remove", "gpu")
    must("import", FLEET / "amendments")
    time.sleep(4)
    stop("shore")
    if not CONTROL:
        lose_shore()
        office("new-shore", "--out", "shore")
        configure("shore", ["auk", "tern"])
    start("shore")
    assert until(lambda: runs().get("auk") == 2, 60), "no word of auk"
    must("rollback", 2, *track)
    assert until(lambda: runs().get("auk") == 1 and "auk" not in unreverted(), 60), "auk did not revert"
    assert status("tern", *track)["running"] == 2, "tern was not cut off"
    demand("tern" in unreverted(), unreverted() or "no boat is listed")
