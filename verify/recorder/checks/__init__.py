"""The verdict, which comes from the record alone."""

from record import Record

from . import answers, commands, ending, notifications, rollouts, running
from .registry import CHECKS

__all__ = ["CHECKS", "answers", "commands", "ending", "notifications", "rollouts", "running", "violations"]


def violations(events):
    """For each check: its name, its promises, how many cases it examined, and (excuse, text) for each that broke."""
    record = Record(events)
    for function, promises in CHECKS:
        cases = [(*case, None)[:3] for case in function(record)]
        broken = [(excuse or None, text) for kept, text, excuse in cases if not kept]
        yield function.__name__, promises, len(cases), broken
