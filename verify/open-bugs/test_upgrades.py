"""What a boat has saved is misread when its launcher starts again, or when it changes programs."""

import platform
import time
from concurrent.futures import ThreadPoolExecutor

from harness.commands import must, office, publish, run, stage_for_all
from harness.daemons import launch, start, stop
from harness.detectors import COMPLETE, STEADY, loaded, loads
from harness.fleets import configure, fleet
from harness.models import current, model
from harness.network import drop, out_of_range, ports, shell
from harness.outcome import demand, needs_released, slow, until
from harness.setting import CONTROL, FLEET, PROGRAM, RELEASED, TOP
from harness.status import status


def add_track(track, *options):
    """Returns the key that signs the track's releases."""
    key = office("new-track", track, "--json", *options).json.get("key")
    must("import", FLEET / f"{track}.track")
    return TOP / key if key else FLEET / "release.key"


def auk_runs(track):
    return status("auk", "--track", track).get("running")


def release_version_2(track, files, key):
    publish(files, "--version", 2, "--track", track, "--yes", key=key)
    stage_for_all(2, "--track", track)
    assert until(lambda: auk_runs(track) == 2, 150), f"auk does not run version 2 of {track}"


@slow
@needs_released
def test_a_look_back_runs_a_version_that_a_summary_rolled_back():
    """A boat that a summary made revert must not load that version when it looks back to its old package.

    In the control the track is the default one."""
    track = "default" if CONTROL else "sorter"
    aboard = COMPLETE if CONTROL else STEADY + COMPLETE.replace("detector", "tracks.sorter")
    aboard += "[upgrade]\nlook_back_after = '90s'\n"
    fleet("auk", "brant", aboard=aboard, started=False)
    configure("shore", ["auk"])
    configure("brant", ["auk"], aboard)
    start("shore")
    launch("auk", "brant", package=RELEASED)
    key = FLEET / "release.key" if CONTROL else add_track(track, "--model", model("sorter"))
    release_version_2(track, model("v2"), key)
    script = f'#!/bin/sh\nexec "{PROGRAM}" "$@"\n'
    program = TOP / "program" / f"driftnet-{platform.machine()}"
    program.parent.mkdir()
    program.write_text(script)
    program.chmod(0o755)
    release_version_2("driftnet", program.parent, add_track("driftnet"))
    assert until(lambda: loaded("brant") == 2, 60), "brant did not load version 2"

    # Among 40 rollbacks, the summary is likely to arrive before the first one's own record.
    out_of_range("shore")
    with ThreadPoolExecutor(40) as imports:
        for version in range(2, 42):
            if version > 2:
                publish(model(f"v{version}"), "--version", version, "--track", track, "--yes", key=key)
            must("rollback", version, "--track", track, "--out", TOP / f"rollback-{version}")
            imports.submit(run, "import", TOP / f"rollback-{version}")
            time.sleep(1)
    time.sleep(20)
    assert until(lambda: auk_runs("driftnet") == 2, 150), "auk does not run the new program"
    drop([f"udp dport {ports['shore']}"], [])
    assert until(lambda: loaded("auk") == 1, 200, 0.02), "auk did not revert"
    out_of_range("shore")
    before = len(loads("auk"))
    is_back = until(lambda: 2 in loads("auk")[before:], 170)
    assert is_back or loaded("brant") == 2, "the rollback's own record got through"
    demand(not is_back, f"auk loaded {loads('auk')}")


@slow
@needs_released
def test_an_ended_hold_returns_after_going_back():
    """A crew's hold that ran out under the released program must not return with this one after a reboot.

    In the control it runs out under this program."""

    def hold():
        summary = must("status", at="auk").text.partition("\n\n")[0].lower()
        return [line for line in summary.splitlines() if "held" in line or "hold" in line]

    fleet("auk", aboard=COMPLETE, started=False)
    start("shore")
    launch("auk")
    assert until(lambda: auk_runs("default") == 1, 90), "auk loaded nothing"
    must("hold", "60s", at="auk")
    assert hold(), "auk is not held"
    stop("auk")
    launch("auk", package=PROGRAM if CONTROL else RELEASED)
    time.sleep(70)
    assert not hold(), "the hold did not run out"
    stop("auk")
    (TOP / "boot").write_text("11111111-2222-3333-4444-555555555555\n")
    shell("mount --bind boot /proc/sys/kernel/random/boot_id")
    launch("auk")
    assert until(lambda: auk_runs("default") == 1, 90), "auk loaded nothing after the reboot"
    demand(not hold(), f"of a hold, `status` says {hold()}")


@slow
def test_an_emptied_data_folder_drops_the_kept_config_at_the_next_start():
    """A boat whose data folder was emptied and has refilled must keep its config as it restarts out of range.

    In the control the folder is not emptied."""

    def is_filled():
        return any(TOP.glob("auk/data/versions/driftnet-config@2-*/*")) and current("auk") == "v2"

    track = "driftnet-config"
    fleet("auk", aboard=COMPLETE, started=False)
    start("shore")
    launch("auk")
    (TOP / "change.toml").write_text("[detector]\nhealth_every = '1s'\n")
    release_version_2(track, TOP / "change.toml", add_track(track))
    release_version_2("default", model("v2"), FLEET / "release.key")
    time.sleep(65)
    if not CONTROL:
        shell("rm -rf auk/data/*")
    assert until(is_filled, 400), "the data folder did not refill"
    time.sleep(20)
    assert auk_runs(track) == 2, "auk lost its config before the restart"
    out_of_range("auk")
    stop("auk")
    launch("auk")
    time.sleep(40)
    demand(auk_runs(track) == 2, f"auk runs config {auk_runs(track)}")
