"""A command that fails leaves harm behind."""

import os

from harness.commands import must, run
from harness.fleets import fleet
from harness.models import model
from harness.outcome import demand
from harness.setting import CONTROL, FLEET, TOP


def test_a_repeated_enrol_doubles_the_fleet():
    """`enrol --count 3` that fails at its last sync, and is repeated as it says, must make three boats.

    In the control it fails at the sync before."""

    def enrol(name, under=()):
        return run("enrol", "--fleet", name, "--out", f"{name}-boats", "--count", 3, at=".", under=under)

    strace = ["strace", "-o", TOP / "trace", "-e", "trace=fsync"]
    for name in "rehearsal", "fleet":
        must("new-fleet", name, "--model", model("v1"), at=".")
    enrol("rehearsal", strace)
    syncs = (TOP / "trace").read_text().count("fsync(")
    first = enrol("fleet", [*strace, "-e", f"inject=fsync:error=EIO:when={syncs - 1 if CONTROL else syncs}"])
    assert first.code != 0, "the fault had no effect"
    if "again" in first.stderr:
        enrol("fleet")
    boats = len(os.listdir(TOP / "fleet-boats"))
    demand(boats == 3, f"the fleet has {boats} boats")
