"""The list of checks."""

CHECKS = []


def check(*promises):
    """A check is given the `Record`, as `r`. For each case that it examines it yields whether the promise was kept and
    what happened, and it may add one of `excuses`. The numbers are those of the list of promises."""

    def register(function):
        CHECKS.append((function, promises))
        return function

    return register
