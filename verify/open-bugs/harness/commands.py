"""The operator's commands. Each runs in the folder of the station `at`, and is written to the test's log."""

import json
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.outcome import until
from harness.setting import FLEET, RELEASED, TOP, program_at


@dataclass
class Done:
    code: int
    stdout: str
    stderr: str

    @property
    def text(self) -> str:
        return (self.stdout + self.stderr).strip()

    @property
    def json(self) -> Any:
        return json.loads(self.stdout)

    def __str__(self) -> str:
        last_line = (self.stdout or self.stderr).strip().rpartition("\n")[2]
        return f"exit {self.code} ({last_line})"


def run(*words: object, at: str = "shore", program: str = "") -> Done:
    ended = subprocess.run(
        [str(word) for word in (program or program_at(at), *words)],
        cwd=TOP / at,
        timeout=240,
        capture_output=True,
        errors="replace",
    )
    done = Done(ended.returncode, ended.stdout, ended.stderr)
    print(time.strftime("%T"), f"{at}$ driftnet", *words, f"-> exit {done.code}\n{done.text}")
    return done


def must(*words: object, **options: Any) -> Done:
    done = run(*words, **options)
    assert done.code == 0, f"`{words[0]}` gave {done}"
    return done


def new_fleet(first: Path, *options: object) -> None:
    """The released program makes the fleet, if there is one, since it cannot read a later charter."""
    must("new-fleet", FLEET, "--model", first, *options, at=".", program=RELEASED)


def office(*words: object) -> Done:
    """A command that works on the fleet's folder, and must succeed."""
    return must(*words, "--fleet", FLEET, at=".")


def try_publish(model: Path, *words: object, key: Path = FLEET / "release.key", **options: Any) -> Done:
    return run("publish", model, "--key", key, "--json", *words, **options)


def publish(model: Path, *words: object, **options: Any) -> None:
    """Tries for a while, since a shore that has just started may refuse."""
    assert until(lambda: try_publish(model, *words, **options).code == 0, 30, 1), "`publish` was refused"


def stage_for_all(version: int, *words: object) -> Done:
    return must("stage", version, "--percent", 100, *words)


def add_label(label: str, *boats: str) -> None:
    office("label", ",".join(boats), "--add", label)
    must("import", FLEET / "amendments")


def rotate(*words: object) -> dict[str, Path]:
    """Signs a rotation from a fresh export, without importing it. Returns each role's new key."""
    records = TOP / f"records-{time.time_ns()}"
    must("export", records, "--records-only")
    keys = office("rotate", "--records", records, *words, "--json").json["keys"]
    return {role: TOP / key for role, key in keys.items()}
