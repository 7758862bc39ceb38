#!/usr/bin/env python3
"""Usage: air_order.py RELEASED_DRIFTNET NEW_DRIFTNET

Shore pauses and caps deliveries to a line of three boats. The middle one runs the released program,
which knows no such order.
"""

import json
import sys
import tempfile
from pathlib import Path

from at_sea import PackagedFleet, release, roll_back
from safe_moment import as_released
from stations import enter_own_network, wait_until

NEAR, OLD, FAR = BOATS = ["auk", "brant", "coot"]


def check(home: Path, released: Path, new: Path) -> None:
    fleet = PackagedFleet(home, released, ["shore", *BOATS], rate="50Mbps")
    fleet.programs.update({name: new for name in ("shore", NEAR, FAR)})
    fleet.start(*fleet.line)
    fleet.wait_loaded(1, *BOATS)
    release(fleet, 2, *BOATS)

    fleet.run("shore", "deliveries pause 1h --timeout 0s")

    def is_sorted_out() -> bool:
        order = json.loads(fleet.run("shore", "status --json"))["fleet"]["air_order"]
        return bool(order["unable"] == [OLD] and order["unconfirmed"] == [FAR])

    wait_until("shore names the old boat, and the one behind it", is_sorted_out)
    assert "too old to obey that: brant" in fleet.run("shore", "status")
    assert "gave an order about deliveries" in as_released(fleet, released, "status --audit")
    roll_back(fleet, 2, *BOATS)

    fleet.run("shore", "deliveries cap 50% 1h --timeout 0s")
    release(fleet, 3, *BOATS)

    # The released program opens the data folder of a boat that has saved the order.
    fleet.stop(NEAR)
    fleet.programs[NEAR] = released
    fleet.start(NEAR)
    release(fleet, 4, *BOATS)
    fleet.stop(*fleet.line)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    enter_own_network()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        check(Path(folder), Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
