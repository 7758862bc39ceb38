"""A long history, a restart or a large delta keeps a release from a boat that needs it."""

import time

from harness.commands import add_label, must, publish, run, stage_for_all, try_publish
from harness.daemons import start, stop
from harness.detectors import adjustable, loaded
from harness.fleets import fleet
from harness.mesh import line, mesh_fleet
from harness.models import model, noise
from harness.outcome import demand, slow, until
from harness.setting import CONTROL, TOP
from harness.status import all_have_reported, running, status


def test_a_labels_release_is_forgotten_while_it_is_current():
    """A boat that returns after 64 releases for other labels must get its own label's, or shore must alert.

    In the control there are 60."""
    last, weights = 62 if CONTROL else 66, noise(1, 200_000)

    def release(version, *labels):
        publish(model("next", weights=weights, head=noise(version, 2000)), "--version", version, "--yes")
        stage_for_all(version, *labels)

    air = mesh_fleet(model("v1", weights=weights), line("shore", "plain", "auk", "brant"))
    add_label("gpu", "auk", "brant")
    assert until(all_have_reported, 90), "some boat has not reported"
    air.cut("auk", "brant")
    release(2, "--only", "gpu")
    assert until(lambda: running("auk") == 2, 100), "auk did not load version 2"
    for version in range(3, last + 1):
        release(version, "--never", "gpu")
    assert until(lambda: running("plain") == last, 150), "the plain boat did not load the last version"
    air.join("auk", "brant")
    has_caught_up = until(lambda: running("brant") == 2, 150, 2)
    alerts = status()["fleet"]["alerts"]
    demand(has_caught_up or alerts, f"brant runs {running('brant')}; alerts: {alerts}")


def test_a_restart_throws_away_a_half_fetched_model():
    """A boat that restarts with three quarters of a model must resume, so it is carried at most twice.

    In the control the boat leaves and comes back with no restart."""
    size, last = 40 << 20, 17
    weights = noise(2, size)

    def blocks():
        return sum(len(file.suffix.split(",")) for file in (TOP / "brant/data/chunks").glob("*.model.*"))

    def run_on_auk(version):
        stage_for_all(version)
        assert until(lambda: running("auk") == version, 120), f"auk did not load version {version}"

    air = mesh_fleet(model("v1"), line("shore", "auk", "brant"), aboard="")
    air.cut("auk", "brant")
    for version in range(2, last + 1):
        publish(model("next", weights=weights, x=noise(version, 2000)), "--version", version, "--yes")
        if version == 2 or version > last - 3:
            run_on_auk(version)

    # Records cross before any symbol does. Otherwise chance decides which model the boat begins with.
    air.delay_s, air.longest_frame = 0.03, {("auk", "brant"): 1460}
    air.join("auk", "brant")
    assert until(lambda: status("brant")["records"] == status("auk")["records"], 60), "brant lacks records"
    time.sleep(12)
    air.longest_frame = {}
    assert until(lambda: blocks() >= 30, 150, 0.1), "brant fetched no model"
    air.cut("auk", "brant")
    time.sleep(1)
    had = blocks()
    if not CONTROL:
        stop("brant")
        start("brant")
    time.sleep(5)
    kept = blocks()
    air.join("auk", "brant")
    assert until(lambda: running("brant") == last, 150), "brant did not catch up"
    times = air.bytes_sent["auk", "brant"] / size
    demand(times <= 2, f"{kept} of {had} blocks were kept, and the model was carried {times:.2f} times")


@slow
def test_publish_refuses_a_large_delta_on_links():
    """On links, `publish` must sign a delta of 2.25 GB, or its dry run must refuse too.

    In the control the fleet is on a channel. The test needs 7 GB of memory for its files."""
    mesh_fleet(model("v1", weights=noise(1, 1000)), line("shore", "auk"), "channel" if CONTROL else "links")
    large = model("v2")
    with open(large / "weights", "wb") as weights:
        weights.writelines(noise(part, 10_000_000) for part in range(225))
    dry = try_publish(large, "--version", 2, "--yes", "--dry-run", limit=1400)
    real = try_publish(large, "--version", 2, "--yes", "--out", TOP / "bundle", limit=1400)
    demand(real.code == dry.code, f"the dry run gave exit {dry.code}, and `publish` {real}")
