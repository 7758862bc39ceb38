"""A key or a certificate counts where it should not, or stands in the way where it should not."""

import time

from harness.commands import must, office, publish, rotate, run, stage_for_all
from harness.daemons import start, stop
from harness.detectors import SCORED_BY_MODEL
from harness.fleets import GATEWAY, TAKES_GATEWAYS, certify, configure, fleet, lose_shore, make_stations
from harness.models import current, model
from harness.network import out_of_range, shell
from harness.outcome import demand, needs_released, slow, until
from harness.setting import CONTROL, FLEET, TOP, not_upgraded
from harness.status import reported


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


@slow
@needs_released
def test_an_old_gateway_lets_a_revoked_shore_take_reports():
    """An upgraded gateway must report to the new shore, while a revoked one is up and has a gateway on 0.2.0.

    In the control both gateways are upgraded."""
    if not CONTROL:
        not_upgraded.add("tern")
    ashore = TAKES_GATEWAYS + '[web]\nlisten = "127.0.0.1:7600"\n'
    fleet("auk", "tern", aboard=SCORED_BY_MODEL + GATEWAY, ashore=ashore, started=False)
    certify("shore", "auk", "tern")
    start("shore", "auk", "tern")

    def deliver(version):
        publish(model(f"v{version}"), "--yes", "--version", version)
        stage_for_all(version)
        assert until(lambda: current("auk") == current("tern") == f"v{version}", 120), f"{version} is late"

    deliver(2)
    stop("shore")
    (TOP / "shore").rename(TOP / "shore-stolen")
    configure("shore-stolen", ["auk", "tern"], ashore)
    out_of_range("shore-stolen")
    start("shore-stolen")

    office("revoke", "shore")
    rotate("rollout", at="auk")
    must("import", FLEET / "amendments", at="auk")
    office("new-shore", "--out", "shore")
    configure("shore", ["auk", "tern"])
    start("shore")
    time.sleep(25)
    run("vouch")
    deliver(3)
    until(lambda: reported()["auk"] == 3, 100)
    new, stolen = reported()["auk"], reported("shore-stolen")["auk"]
    demand(
        new == 3 and stolen != 3, f"auk's version is {new} at the new shore and {stolen} at the revoked one"
    )
