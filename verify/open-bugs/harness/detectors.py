"""Stand-ins for a boat's detector, as tables for its config."""

from harness.setting import TOP

# Gives a steady score, and controls nothing.
STEADY = "[detector]\nhealth = 'echo 0.9'\nhealth_every = '1s'\n"

# Gives the score that is written in the model.
SCORED_BY_MODEL = """[detector]
activate = 'true'
stop = 'true'
health = 'read score < data/current/score && echo $score'
health_every = '1s'
"""

# The rest note each load and stop, for `loads`.
_NOTING = """[detector]
activate = 'echo $DRIFTNET_VERSION >> loads'
stop = 'echo stopped >> loads'
"""

# Is asked for its score at the default pace.
UNHURRIED = _NOTING + "health = 'echo 0.95'\n"

# Has every command, and is unhealthy while it has no model.
COMPLETE = f"""{_NOTING}
check = 'true'
activate_folder = 'echo $DRIFTNET_VERSION >> loads'
health = 'while read line; do last=$line; done < loads && [ $last != stopped ] && echo 0.9'
health_every = '2s'
"""


def adjustable(usual: str = "0.95", every: str = "1s") -> str:
    """Its `health` prints the usual line, unless `set_score` says otherwise."""
    return f"""{_NOTING}
health = 'read line 2>/dev/null < score-$DRIFTNET_VERSION || line="{usual}"; echo $line'
health_every = '{every}'
"""


def set_score(boats: list[str], versions: list[int], score: float | str) -> None:
    """The score may be a whole line of metrics."""
    for boat in boats:
        for version in versions:
            (TOP / boat / "next-score").write_text(f"{score}\n")
            (TOP / boat / "next-score").rename(TOP / boat / f"score-{version}")


def loads(boat: str) -> list[int | None]:
    """Each version that the detector has loaded, in order, with `None` for a stop."""
    file = TOP / boat / "loads"
    lines = file.read_text().split() if file.exists() else []
    return [None if line == "stopped" else int(line) for line in lines]


def loaded(boat: str) -> int | None:
    return (loads(boat) or [None])[-1]


def boats_on(version: int, boats: list[str]) -> list[str]:
    return [boat for boat in boats if loaded(boat) == version]
