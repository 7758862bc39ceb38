"""The trial of a harmless config is mixed up with something else that has happened aboard."""

import time

from harness.commands import must, office, publish, stage_for_all
from harness.daemons import spawn, start
from harness.fleets import fleet
from harness.outcome import demand, slow, until
from harness.setting import CONTROL, FLEET, PROGRAM, TOP
from harness.status import status

CONFIG_TRACK = ["--track", "driftnet-config"]


def service(table, file):
    """The config of a detector that is up while the file exists."""
    commands = f"activate = 'touch {file}'\nstop = 'rm -f {file}'\nhealth = '[ -e {file} ] && echo 0.95'"
    return f"[{table}]\n{commands}\nhealth_every = '1s'\n"


def boat_under_a_launcher(tables):
    fleet("auk", aboard=tables, started=False)
    start("shore")
    spawn("auk", [f"{PROGRAM}-launcher", PROGRAM, "boat"])
    assert until((TOP / "auk/detects").exists, 40), "auk loaded nothing"


def add_config_track():
    key = office("new-track", "driftnet-config", "--json").json["key"]
    must("import", FLEET / "driftnet-config.track")
    return TOP / key


def release_a_harmless_config(key):
    (TOP / "change.toml").write_text("[disk]\nscrub_mb_per_s = 6\n")
    publish(TOP / "change.toml", "--version", 2, "--yes", *CONFIG_TRACK, key=key)
    stage_for_all(2, *CONFIG_TRACK)


def config_version():
    return status("auk", *CONFIG_TRACK).get("running")


@slow
def test_trials_put_off_the_reload_of_a_dead_detector():
    """A detector that dies just as a config is staged must be loaded again within four minutes.

    The control stages nothing."""
    boat_under_a_launcher(service("detector", "detects"))
    key = add_config_track()
    assert until(lambda: config_version() == 1, 60), "auk did not hear of the config's track"
    time.sleep(20)
    (TOP / "auk/detects").unlink()
    died = time.monotonic()
    if not CONTROL:
        release_a_harmless_config(key)
    is_back = until((TOP / "auk/detects").exists, 240)
    took = time.monotonic() - died
    demand(is_back and took < 240, f"it is {'back' if is_back else 'still dead'} after {took:.0f} s")
