"""Scripted trials of the promises that random faults do not reach."""

from . import air, boats, keys, stages, verdicts
from .sea import TRIALS, Broken, Sea

__all__ = ["TRIALS", "Broken", "Sea", "air", "boats", "keys", "stages", "verdicts"]
