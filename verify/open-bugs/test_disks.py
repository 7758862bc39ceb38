"""Shore confirms an order that is not on its disks."""

from harness.commands import must, publish, run
from harness.daemons import start, stop, try_start
from harness.fleets import fleet
from harness.models import model
from harness.network import shell
from harness.outcome import demand, until
from harness.setting import CONTROL
from harness.status import is_rolled_back


def mount_disks():
    shell("mount --bind disks/data shore/data; mount --bind disks/second shore/second")


def test_late_disks_hide_a_rollback():
    """A rollback that shore confirms before its disks are mounted must be in force once they are.

    No boat is on. In the control no earlier run has left files under the second place's mount point."""
    fleet("auk", started=False)
    start("shore")
    publish(model("v2"), "--yes")
    stop("shore")
    shell("mkdir disks; cp -a shore/data shore/second disks; find shore/data -mindepth 1 -delete")
    if CONTROL:
        shell("find shore/second -mindepth 1 -delete")
    mount_disks()
    start("shore")
    stop("shore")

    shell("umount shore/data shore/second")
    is_confirmed = try_start("shore") and run("rollback", 2).code == 0
    stop("shore")
    mount_disks()
    start("shore")
    if not is_confirmed:
        must("rollback", 2)
    is_kept = until(lambda: is_rolled_back(2), 15)
    demand(is_kept, f"confirmed without the disks: {is_confirmed}; in force with them: {is_kept}")
