"""A boat runs the `stop` of outgoing commands, and cannot tell whether they share a service."""

import time
from pathlib import Path

from harness.commands import must, office, publish, stage_for_all
from harness.daemons import launch, start
from harness.fleets import fleet
from harness.models import model
from harness.outcome import demand, slow, until
from harness.setting import CONTROL, FLEET, TOP
from harness.status import log, status

CONFIG = "driftnet-config"
LOAD = "echo $DRIFTNET_VERSION > detector"
UNLOAD = "echo off > detector"
STOP_THE_SERVER = f"rm -f server; {UNLOAD}"


def commands(activate: str, stop: str) -> str:
    return f"[detector]\nactivate = '{activate}'\nstop = '{stop}'\nhealth = 'echo 0.9'\nhealth_every = '1s'\n"


def read(name: str) -> str:
    file = TOP / "auk" / name
    return file.read_text().strip() if file.exists() else "nothing"


def runs(track: str = "default") -> int | None:
    return status("auk", "--track", track).get("running")


def on_model_2(aboard: str) -> Path:
    """Returns the key for configs. The file `server` exists while the model's server runs."""
    fleet("auk", aboard=aboard, started=False)
    (TOP / "auk/server").touch()
    start("shore")
    launch("auk")
    key = TOP / office("new-track", CONFIG, "--json").json["key"]
    must("import", FLEET / f"{CONFIG}.track")
    assert until(lambda: runs(CONFIG) == 1, 90), "auk has no track for configs"
    publish(model("v2"), "--yes")
    stage_for_all(2)
    assert until(lambda: runs() == 2, 120), "auk did not load model 2"
    return key


def release_config(key: Path, text: str) -> None:
    (TOP / "config.toml").write_text(text)
    publish(TOP / "config.toml", "--yes", "--track", CONFIG, key=key)
    stage_for_all(2, "--track", CONFIG)


def withdraw_config() -> None:
    must("rollback", 2, "--track", CONFIG)
    assert until(lambda: runs(CONFIG) == 1, 60), "auk did not leave the config"
    time.sleep(15)


@slow
def test_a_failed_configs_stop_leaves_a_revert_with_no_server() -> None:
    """A revert must load the fallback after a config has failed.

    In the control that config's `stop` spares the server."""
    key = on_model_2(commands(f"test -e server && {LOAD}", UNLOAD))
    release_config(key, commands("no-such-command", UNLOAD if CONTROL else STOP_THE_SERVER))
    assert until(lambda: "went_back" in log("auk"), 200), "auk did not go back"
    withdraw_config()
    must("rollback", 2)
    until(lambda: read("detector") == "1", 45)
    demand(read("detector") == "1", f"the detector has {read('detector')}")


@slow
def test_a_revert_is_late_if_the_new_activate_waits_for_a_shared_server() -> None:
    """A revert must take at most 30 seconds. In the control the earlier `stop` spares the server."""
    key = on_model_2(commands(f"touch server; sleep 8; {LOAD}", UNLOAD if CONTROL else STOP_THE_SERVER))
    release_config(key, commands(f"until test -e server; do sleep 0.2; done; sleep 8; {LOAD}", UNLOAD))
    assert until(lambda: runs(CONFIG) == 2, 200), "auk did not keep the config"
    must("rollback", 2)
    until(lambda: read("detector") == "1", 30)
    demand(read("detector") == "1", f"after 30 s the detector has {read('detector')}")


@slow
def test_a_rolled_back_configs_activate_runs_again() -> None:
    """No command of a rolled-back config may load a model.

    In the control the boat's own `activate` accepts model 3."""
    key = on_model_2(commands(LOAD if CONTROL else f"test $DRIFTNET_VERSION != 3 && {LOAD}", UNLOAD))
    release_config(key, commands("echo $DRIFTNET_VERSION >> other", "true"))
    assert until(lambda: runs(CONFIG) == 2, 200), "auk did not keep the config"
    withdraw_config()
    publish(model("v3"), "--yes")
    stage_for_all(3)
    until(lambda: "3" in read("other"), 45)
    demand("3" not in read("other"), "the rolled-back `activate` has loaded model 3")
