"""The verdict, which comes from the record alone."""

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
from .registry import CHECKS, Verdicts, apply

__all__ = ["CHECKS", "violations"]
__all__ += ["air", "answers", "audit", "commands", "disks", "ending", "notifications"]
__all__ += ["refusals", "reverts", "rollouts", "running", "stages", "stops"]


def violations(events: list[dict]) -> Verdicts:
    return apply(CHECKS, Record(events))
