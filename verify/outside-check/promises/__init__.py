"""One function for each promise. Each reads the lines of one station's disk in order, and yields (line, what is wrong)."""

from . import boats, fleet, shore, wire
from .story import PROMISES, Story

__all__ = ["boats", "breaches", "fleet", "shore", "wire"]


def breaches(lines, promises=PROMISES):
    """For each promise, what broke it."""
    story = Story(lines)
    stations = [lines for station in story.stations for lines in story.disks(station)]
    return {
        check.__name__: [found for them in stations for found in check(story, them)] for check in promises
    }
