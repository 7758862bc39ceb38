"""What is measured from outside the daemons: each boat's `current`, their memory, and whether the machine
starves them."""

import os
import re
from contextlib import suppress
from pathlib import Path
from time import sleep
from time import time as now

from fleet import Fleet
from models import digest
from station import Station


def look(fleet: Fleet, boat: Station) -> None:
    """Notes what `current/` holds, unless it moved while it was read."""
    with boat.disk, suppress(OSError):
        began, link = now(), f"{boat.data.folder}/current"
        folder = Path(os.path.realpath(link))
        model = digest(folder)
        folders = sum("." not in name for name in os.listdir(f"{boat.data.folder}/versions"))
        if Path(os.path.realpath(link)) == folder:
            fleet.note(
                "look", t=began, end=now(), at=boat.name, digest=model, folder=folder.name, folders=folders
            )


def weigh(fleet: Fleet, station: Station) -> None:
    """Notes the most memory that the daemon has had in this run."""
    with suppress(OSError):
        if peak := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{station.process.pid}/status").read_text()):
            fleet.note("memory", at=station.name, megabytes=int(peak[1]) / 1000)


def watch_disks(fleet: Fleet) -> None:
    """Looks at every boat about once a second."""
    while not fleet.over:
        for boat in fleet.boats:
            look(fleet, boat)
            sleep(1 / len(fleet.boats))


def watch_the_machine(fleet: Fleet) -> None:
    """Notes each second how long each daemon's threads waited for a core, and how late this program and its
    relays were.

    No check reads these notes. They let a reader tell a fault of Driftnet from a machine that starved it."""
    before: dict[str, float] = {}
    while not fleet.over:
        began = now()
        sleep(1)
        late, waits = now() - began - 1, {}
        for station in fleet.stations:
            with suppress(OSError):
                threads = {
                    str(it): it for it in Path(f"/proc/{station.process.pid}/task").glob("*/schedstat")
                }
                waited = {name: int(it.read_text().split()[1]) / 1e9 for name, it in threads.items()}
                waits[station.name] = round(
                    max([it - before.get(name, 0) for name, it in waited.items()] + [0]), 2
                )
                before |= waited
        delay = max(relay.recent_delay_s for relay in fleet.relays)
        for relay in fleet.relays:
            relay.recent_delay_s = 0.0
        fleet.note(
            "machine", load=os.getloadavg()[0], late=round(late, 2), delay=round(delay, 2), waits=waits
        )
