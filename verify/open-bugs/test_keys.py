"""A key or a certificate counts where it should not, or stands in the way where it should not."""

import shutil

from harness.commands import must, office, publish, rotate, run, stage_for_all
from harness.daemons import kill, start, try_start, wrong_clock
from harness.fleets import configure, fleet, lose_shore, make_stations
from harness.models import current, model
from harness.network import out_of_range, shell
from harness.outcome import demand, until
from harness.setting import CONTROL, FLEET, TOP
from harness.status import log, running

LISTENS = '[backhaul]\nlisten = "127.0.0.1:7475"\n'
DIALS = '[backhaul]\nshores = ["127.0.0.1:7475"]\n'


def outside_key(role):
    """Makes a key behind a command that fails while `hsm-is-down` exists, and returns its options."""
    key, public = TOP / f"{role}.pem", TOP / f"{role}.pub"
    shell(f"openssl genpkey -algorithm ed25519 -out {key}; openssl pkey -in {key} -pubout -out {public}")
    sign = f"test ! -e {TOP}/hsm-is-down && openssl pkeyutl -sign -inkey {key} -rawin -in /dev/stdin"
    return [f"--{role}-public", public, f"--{role}-signer", f"command:{sign}"]


def certify(name, folder=FLEET):
    return must("certify", "--fleet", folder, name, "--out", f"{name}/identity", at=".")


def shore_and_gateway():
    fleet("auk", ashore=LISTENS, aboard=DIALS, started=False)
    for name in "shore", "auk":
        certify(name)
        start(name)


def test_two_fleets_with_one_hsm_key_take_each_others_records():
    """Shore must refuse a rollback and a track that were signed for another fleet with the same keys.

    In the control the root keys differ."""
    root, rollout, trial = outside_key("root"), outside_key("rollout"), TOP / "trial"
    must("new-fleet", trial, "--model", model("trial-1"), *root, *rollout, at=".")
    must("enrol", "--fleet", trial, "--out", TOP, "dinghy", at=".")
    must("new-shore", "--fleet", trial, "--out", "shore", at=".")
    configure("shore", ["dinghy"])
    start("shore")
    publish(model("trial-2"), "--yes", key=trial / "release.key")
    must("rollback", 2, "--key", trial / "rollout.key", "--out", TOP / "rollback.bundle")
    must("new-track", "sorter", "--fleet", trial, "--model", model("trial-sorter"), at=".")
    lose_shore()

    make_stations(["auk"], model("v1"), *(outside_key("root") if CONTROL else root), *rollout)
    for name in "shore", "auk":
        configure(name, ["shore", "auk"])
        start(name)
    publish(model("v2"), "--yes")
    stage_for_all(2)
    assert until(lambda: current("auk") == "v2", 90), "auk did not take version 2"
    codes = [run("import", file).code for file in (TOP / "rollback.bundle", trial / "sorter.track")]
    demand(codes == [1, 1], f"the imports exit with {codes}")


def test_the_backhauls_authority_outlives_a_stolen_fleet_folder():
    """After the runbook's steps for a theft, a gateway from the stolen folder must get no later model.

    It is enough if a command names the key that is left. The control deletes that key."""

    def rotate_aloud(at, *roles):
        must("export", TOP / f"{at}.records", "--records-only", at=at)
        return office("rotate", "--records", f"{at}.records", *roles)

    shore_and_gateway()
    stolen = shutil.copytree(FLEET, TOP / "stolen", symlinks=True)
    steps = [rotate_aloud("shore", "root", "release", "rollout"), must("import", FLEET / "amendments")]
    lose_shore()
    steps += [office("revoke", "shore"), rotate_aloud("auk", "rollout")]
    must("import", FLEET / "amendments", at="auk")
    if CONTROL:
        (FLEET / "backhaul-ca.key").unlink()
    steps += [office("new-shore", "--out", "shore"), certify("shore")]
    configure("shore", ["auk"], LISTENS)
    start("shore")
    publish(model("secret"), "--yes", key=next(FLEET.glob("release-*.key")))
    stage_for_all(2)
    must("enrol", "--fleet", stolen, "--out", TOP, "skua", at=".")
    certify("skua", stolen)
    configure("skua", ["shore"], DIALS)
    out_of_range("skua")
    start("skua")
    has_it = until(lambda: current("skua") == "secret", 50)
    is_told = any("backhaul-ca.key" in step.text for step in steps)
    demand(not has_it or is_told, f"that gateway has the model {current('skua')}")


def test_a_gateway_whose_clock_is_at_1970_hears_no_rollback():
    """A gateway out of radio range, which restarts with its clock at 1970, must still hear a rollback.

    In the control its clock is at 1980."""
    shore_and_gateway()
    publish(model("bad"), "--yes")
    stage_for_all(2)
    assert until(lambda: current("auk") == "bad" and running("auk") == 2, 90), "auk did not take version 2"
    out_of_range("auk")
    kill("auk")
    start("auk", env=wrong_clock(f"@{1980 if CONTROL else 1970}-01-01 00:01:00"))
    must("rollback", 2)
    demand(until(lambda: current("auk") == "v1", 75), f"auk has the model {current('auk')}")


def test_a_refused_new_shore_spoils_the_replacement():
    """A `new-shore --name` that the root's signer refused must not keep a later lone shore from starting.

    The control leaves that command out."""
    make_stations(["auk"], model("v1"), *outside_key("root"))
    if not CONTROL:
        (TOP / "hsm-is-down").touch()
        refused = run("new-shore", "--fleet", FLEET, "--name", "shore-west", "--out", "west", at=".")
        assert refused.code == 1, "the fault had no effect"
        (TOP / "hsm-is-down").unlink()
    shutil.rmtree(TOP / "shore")
    office("new-shore", "--out", "shore")
    configure("shore", ["auk"])
    demand(try_start("shore"), f"the log of the replacement ends with: {log('shore')[-200:]}")


def test_a_spoilt_retired_key_blocks_rollbacks():
    """Shore must roll back, and restart, though the file of a retired rollout key was shredded.

    The control leaves that file sound."""
    fleet("auk")
    publish(model("v2"), "--yes")
    shutil.copy(rotate("rollout")["rollout"], TOP / "shore/identity")
    kill("shore")
    start("shore")
    must("import", FLEET / "amendments")
    if not CONTROL:
        shell("shred shore/identity/rollout.key")
    done = run("rollback", 2)
    kill("shore")
    has_restarted = try_start("shore")
    demand(done.code == 0 and has_restarted, f"shore restarts: {has_restarted}; `rollback` gave {done}")
