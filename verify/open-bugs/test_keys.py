"""A key or a certificate counts where it should not, or stands in the way where it should not."""


from harness.commands import must, publish, run, stage_for_all
from harness.daemons import start
from harness.fleets import configure, lose_shore, make_stations
from harness.models import current, model
from harness.network import shell
from harness.outcome import demand, until
from harness.setting import CONTROL, TOP


def outside_key(role):
    """Makes a key behind a command, and returns its options."""
    key, public = TOP / f"{role}.pem", TOP / f"{role}.pub"
    shell(f"openssl genpkey -algorithm ed25519 -out {key}; openssl pkey -in {key} -pubout -out {public}")
    sign = f"openssl pkeyutl -sign -inkey {key} -rawin -in /dev/stdin"
    return [f"--{role}-public", public, f"--{role}-signer", f"command:{sign}"]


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
