"""A restored shore lacks something of which nobody was warned."""

from harness.commands import must, run
from harness.daemons import start
from harness.fleets import fleet, lose_shore
from harness.outcome import demand, slow
from harness.setting import CONTROL, TOP


@slow
def test_a_backup_silently_lacks_the_program_that_notifies() -> None:
    """A backup must hold the program of `notify.command` that lies beside the config, or name it.

    In the control the program is the system's."""
    fleet("auk", ashore=f"[notify]\ncommand = ['{'/bin/true' if CONTROL else './page'}']\n", started=False)
    (TOP / "shore/page").write_text("#!/bin/sh\n")
    (TOP / "shore/page").chmod(0o755)
    start("shore")
    must("test-notify")
    warnings = must("backup", TOP / "backup").stderr
    lose_shore()
    warnings += must("restore", TOP / "backup", "--out", "shore", at=".").stderr
    start("shore")
    done = run("test-notify")
    demand(done.code == 0 or "page" in warnings, f"no warning names it, and `test-notify` gives {done}")
