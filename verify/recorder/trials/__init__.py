"""Scripted trials of the promises that random faults do not reach."""

from . import boats, keys, verdicts
from .sea import TRIALS, Broken, Sea

__all__ = ["TRIALS", "Broken", "Sea", "boats", "keys", "verdicts"]
