"""The list of checks."""

from collections.abc import Callable, Iterator

# For each case that a check examines: whether the promise was kept, what happened, and perhaps one of
# `excuses`.
Cases = Iterator[tuple]

# For each check: its name, its promises, how many cases it examined, and (excuse, text) for each that broke.
Verdicts = Iterator[tuple[str, tuple[int, ...], int, list[tuple]]]
Checks = list[tuple[Callable, tuple[int, ...]]]

CHECKS: Checks = []


def check(*promises: int, into: Checks = CHECKS) -> Callable:
    """A check is given the `Record`, as `r`. The numbers are those of the list of promises."""

    def register(function: Callable) -> Callable:
        into.append((function, promises))
        return function

    return register


def apply(checks: Checks, record: object) -> Verdicts:
    for function, promises in checks:
        cases = [(*case, None)[:3] for case in function(record)]
        broken = [(excuse or None, text) for kept, text, excuse in cases if not kept]
        yield function.__name__, promises, len(cases), broken
