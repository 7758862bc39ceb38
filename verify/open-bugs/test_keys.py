"""A key or a certificate counts where it should not, or stands in the way where it should not."""

import time

from harness.commands import must, office, publish, rotate, run, stage_for_all
from harness.daemons import start, stop
from harness.detectors import SCORED_BY_MODEL
from harness.fleets import GATEWAY, TAKES_GATEWAYS, certify, configure, fleet
from harness.models import current, model
from harness.network import out_of_range
from harness.outcome import demand, needs_released, slow, until
from harness.setting import CONTROL, FLEET, TOP, not_upgraded
from harness.status import reported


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
