#!/usr/bin/env python3
"""`publish` confirms a release that no boat has heard, and does not say so, as `rollback` would.

Shore then loses `data/` alone, and is restored beside its second place. That has the manifest, but the bytes are nowhere,
so the release can never be built. Exits 1 while that shows."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "boats"))
from h import BIN, Fleet, say, sh, until

fleet = Fleet("release-lost-with-data", 1).start()
shore = fleet.shore
fleet.release(2)
assert shore.run("backup", f"{fleet.d}/backup").returncode == 0
fleet.cut = {"shore"}
published = fleet.publish(3)
assert published.returncode == 0
shore.kill()
sh(f"cd {shore.d}; find . -mindepth 1 -maxdepth 1 ! -name second -exec rm -rf {{}} +")
sh(f"{BIN} restore {fleet.d}/backup --out {shore.d}")
fleet.cut = set()
shore.start()

was_warned = "no other station" in published.stderr
is_whole = lambda: any(it["version"] == 3 and it["held_bytes"] == it["delta_bytes"] for it in shore.status()["releases"])
is_lost = not until(is_whole, 20)
say(f"publish warned: {was_warned}; the bytes of the release are lost: {is_lost}")
sys.exit(is_lost and not was_warned)
