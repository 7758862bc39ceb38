"""The list of checks."""

from collections.abc import Callable, Iterator

# For each case that a check examines: whether the promise was kept, what happened, and perhaps one of
# `excuses`.
Cases = Iterator[tuple]

CHECKS: list[tuple[Callable, tuple[int, ...]]] = []


def check(*promises: int) -> Callable:
    """A check is given the `Record`, as `r`. The numbers are those of the list of promises."""

    def register(function: Callable) -> Callable:
        CHECKS.append((function, promises))
        return function

    return register
