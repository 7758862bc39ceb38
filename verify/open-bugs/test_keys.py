"""A key or a certificate counts where it should not, or stands in the way where it should not."""

from harness.commands import must, office, publish, run, stage_for_all
from harness.daemons import kill, start, wrong_clock
from harness.fleets import configure, fleet, lose_shore, make_stations
from harness.models import current, model
from harness.network import out_of_range, shell
from harness.outcome import demand, until
from harness.setting import CONTROL, TOP
from harness.status import running

LISTENS = '[backhaul]\nlisten = "127.0.0.1:7475"\n'
DIALS = '[backhaul]\nshores = ["127.0.0.1:7475"]\n'


def outside_key(role):
    """Makes a key behind a command, and returns its options."""
    key, public = TOP / f"{role}.pem", TOP / f"{role}.pub"
    shell(f"openssl genpkey -algorithm ed25519 -out {key}; openssl pkey -in {key} -pubout -out {public}")
    sign = f"openssl pkeyutl -sign -inkey {key} -rawin -in /dev/stdin"
    return [f"--{role}-public", public, f"--{role}-signer", f"command:{sign}"]


def shore_and_gateway():
    fleet("auk", ashore=LISTENS, aboard=DIALS, started=False)
    for name in "shore", "auk":
        office("certify", name, "--out", f"{name}/identity")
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
