"""A radio is not what its config says."""

from harness.commands import publish
from harness.fleets import fleet
from harness.models import retrained
from harness.network import ports, shell
from harness.outcome import demand, slow, until
from harness.setting import CONTROL
from harness.status import status


@slow
def test_a_link_far_below_its_rate_raises_no_alert():
    """A release must come at about the configured rate, or else shore must raise an alert.

    In the control the link is as fast as its config says."""
    fleet("auk")
    if not CONTROL:
        shell("nft add table inet slow; nft add chain inet slow in '{ type filter hook input priority 0; }'")
        shell(f"nft add rule inet slow in udp dport {ports['auk']} limit rate over 10 kbytes/second drop")
    publish(retrained("v2", 5_000_000), "--yes")

    def is_done_or_told():
        has_come = any(it["held_bytes"] >= 5_000_000 for it in status("auk")["releases"])
        return has_come or status()["fleet"]["alerts"]

    demand(until(is_done_or_told, 180), "three minutes into a delivery of two seconds, shore has no alert")
