"""The verdict, which comes from the record alone."""

from collections.abc import Iterator

from record import Record

from . import (
    air,
    answers,
    audit,
    commands,
    disks,
    ending,
    notifications,
    refusals,
    reverts,
    rollouts,
    running,
    stages,
    stops,
)
from .registry import CHECKS

__all__ = ["CHECKS", "violations"]
__all__ += ["air", "answers", "audit", "commands", "disks", "ending", "notifications"]
__all__ += ["refusals", "reverts", "rollouts", "running", "stages", "stops"]


def violations(events: list[dict]) -> Iterator[tuple[str, tuple[int, ...], int, list[tuple]]]:
    """For each check: its name, its promises, how many cases it examined, and (excuse, text) for each
    that broke."""
    record = Record(events)
    for function, promises in CHECKS:
        cases = [(*case, None)[:3] for case in function(record)]
        broken = [(excuse or None, text) for kept, text, excuse in cases if not kept]
        yield function.__name__, promises, len(cases), broken
