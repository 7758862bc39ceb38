"""Follows the releases of a `ring_fleet` through their stages."""

from harness.commands import publish
from harness.detectors import boats_on
from harness.fleets import ring_model
from harness.outcome import until
from harness.status import audit, is_rolled_back


def publish_versions(*versions: int) -> None:
    for version in versions:
        publish(ring_model(version), "--version", version)


def await_switch(version: int, boats: list[str]) -> None:
    assert until(lambda: boats_on(version, boats) == boats, 90), f"some boat did not take version {version}"


def has_passed(percent: int) -> bool:
    """Whether shore has called a stage of this size healthy, for any version."""
    return f"at {percent}%, healthy" in audit()


def goes_to_every_boat(version: int, seconds: float) -> bool:
    """Waits until the version is staged to 100% or recalled, and says whether it was so staged."""

    def is_signed() -> bool:
        return f" {version}  staged to 100%" in audit()

    until(lambda: is_signed() or is_rolled_back(version), seconds, 1)
    return is_signed()
