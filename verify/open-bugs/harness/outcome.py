"""How a test waits and ends. Only `demand` shows a bug. Any other error means that the set-up failed."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")
UNMET_EXIT_CODE = 10
slow_tests: set[Callable[[], None]] = set()
tests_that_need_released: set[Callable[[], None]] = set()


class Unmet(Exception):
    """The program did not do what it should."""


def demand(is_met: object, got: str) -> None:
    """A test's last statement. `got` says what happened, for the report."""
    print("Got:", *got.split())
    if not is_met:
        raise Unmet


def slow(test: Callable[[], None]) -> Callable[[], None]:
    """Marks a test that takes minutes, or whose set-up a busy machine could spoil."""
    slow_tests.add(test)
    return test


def needs_released(test: Callable[[], None]) -> Callable[[], None]:
    """Marks a test that also runs the program of 0.2.0."""
    tests_that_need_released.add(test)
    return test


def until(look: Callable[[], T], seconds: float, every: float = 0.3) -> T:
    """Looks until the result is true or the time is up, and returns the last result."""
    deadline = time.monotonic() + seconds
    while not (result := look()) and time.monotonic() < deadline:
        time.sleep(every)
    return result
