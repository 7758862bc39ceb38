"""What it means for a station to have caught up, by its `status` and shore's."""

from collections.abc import Iterator

# However old they are, this many of the newest releases that were staged for every boat count as recent.
STAGED_FOR_ALL = 8


def by_version(status: dict) -> dict[int, dict]:
    return {release["version"]: release for release in status["releases"]}


def due(status: dict) -> int:
    """The newest version that the boat may run, and that its detector has not refused."""
    fit = [it for it in status["releases"] if it["allowed"] and not it["rolled_back"] and not it["failed"]]
    return max([it["version"] for it in fit] + [1])


def lags_of(status: dict, shore: dict, work: dict, gone: frozenset[int] = frozenset()) -> Iterator[str]:
    """What the station lacks, or has failed to clear away. No station has the deltas that are `gone`."""
    yield from lags_of_records(status, shore, work)
    releases = by_version(status)
    live = {version: release for version, release in releases.items() if not release["rolled_back"]}
    for version, release in live.items():
        in_use = version in sorted(releases)[-work["deltas"] :] or version == max(live)
        lacks_bytes = release["held_bytes"] < release["delta_bytes"] and version not in gone
        if in_use and lacks_bytes or release["damaged"]:
            yield f"version {version} is not whole"
        elif not in_use and release["held_bytes"]:
            yield f"the delta of version {version} is not cleared away"


def lags_of_records(status: dict, shore: dict, work: dict) -> Iterator[str]:
    """Shore keeps every record. A boat keeps every rollback, and the rest if they are recent or on its
    disk."""
    releases, known = by_version(status), by_version(shore)
    for_all = sorted(version for version, release in known.items() if release["staged_percent"] == 100)
    recent = {1, *sorted(known)[-work["history"] :], *for_all[-STAGED_FOR_ALL:]}
    if recent == known.keys() and status["records"] != shore["records"]:
        yield "its records are not shore's"
    if any(status[key] != shore[key] for key in ("amendments", "epoch")) or status["shut_out"]:
        yield "it lacks a change of keys"
    for version in recent:
        if any(
            releases.get(version, {}).get(key) != known[version][key]
            for key in ("id", "staged_percent", "rolled_back")
        ):
            yield f"it does not know of version {version} what shore does"
    for version, release in releases.items():
        if status is not shore and version not in recent and not (release["built"] or release["held_bytes"]):
            yield f"it has not forgotten version {version}"
