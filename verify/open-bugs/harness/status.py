"""What the stations say of themselves and of the fleet."""

import json
import subprocess
from typing import Any

from harness.setting import TOP, program_at

NOTIFY = "[notify]\ncommand = 'printenv DRIFTNET_KIND >> notified'\n"


def status(at: str = "shore", *words: str) -> dict[str, Any]:
    """Empty if the station does not answer."""
    command = [program_at(at), "status", "--json", *words]
    try:
        done = subprocess.run(command, cwd=TOP / at, capture_output=True, check=True, timeout=10)
    except subprocess.SubprocessError:
        return {}
    return json.loads(done.stdout)


def running(boat: str) -> int | None:
    return status(boat).get("running")


def reported(at: str = "shore") -> dict[str, int | None]:
    """The version that shore says each boat runs."""
    return {
        it["name"]: it["report"] and it["report"]["state"]["running"] for it in status(at)["fleet"]["boats"]
    }


def all_have_scores() -> bool:
    return all(boat["report"] and boat["report"]["health"]["score"] for boat in status()["fleet"]["boats"])


def log(station: str) -> str:
    return (TOP / station / "log").read_text(errors="replace")
