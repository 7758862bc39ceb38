"""Runs with several shores or several tracks, and their checks."""

from promises.registry import Verdicts, apply

from . import boat_checks, shore_checks, slot_checks, token_checks
from .coast import Coast
from .history import CHECKS, History
from .play import play

__all__ = [
    "CHECKS",
    "Coast",
    "boat_checks",
    "play",
    "shore_checks",
    "slot_checks",
    "token_checks",
    "violations",
]


def violations(events: list[dict]) -> Verdicts:
    return apply(CHECKS, History(events))
