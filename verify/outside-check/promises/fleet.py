"""What the stations promise together."""

import itertools

from .story import only, promise

# However old they are, this many of the newest releases that were staged for every boat count as recent.
STAGED_FOR_ALL = 8
# Twice the most that the README reports, with far larger models.
MOST_MEGABYTES = 62


@promise
def nothing_crashes_or_lingers(story, lines):
    for line in only(lines, "unreadable", "outlived", "disk_error"):
        yield line, "a healthy program on a healthy disk does not do this"
    for line in only(lines, "exit"):
        if line["code"] != -9:
            yield line, "the daemon ended by itself"


@promise
def memory_stays_bounded(story, lines):
    for line in only(lines, "memory"):
        if line["megabytes"] > MOST_MEGABYTES:
            yield line, "that is more than any daemon should need"


@promise
def the_cap_on_the_air_holds(story, lines):
    for line in only(lines, "air"):
        if story.work["share"] < min(1, line["busiest"]):
            yield line, "its radio was busier than that for ten seconds"


@promise
def the_fleet_catches_up_and_loses_nothing(story, lines):
    """After healing, by the last `status` of each station."""
    if lines[-1]["what"] == "restore":
        return
    last, shore = (list(only(them, "status"))[-1] for them in (lines, story.of("shore")))
    if not (last["ok"] and shore["ok"]):
        yield last, "no status"
        return
    status, brief = last["answer"], {key: last[key] for key in ("t", "station", "what")}
    for faults in (faults_of_records, faults_of_deltas, faults_of_version):
        yield from ((brief, why) for why in faults(story, lines, status, shore["answer"]))


def by_version(status):
    return {release["version"]: release for release in status["releases"]}


def faults_of_records(story, lines, status, shore):
    """Shore keeps every record. A boat keeps every rollback, and the rest if they are recent or on its disk."""
    releases, known = by_version(status), by_version(shore)
    for_all = sorted(version for version, release in known.items() if release["staged_percent"] == 100)
    recent = {1, *sorted(known)[-story.work["history"] :], *for_all[-STAGED_FOR_ALL:]}
    due = story.models.keys() if status["name"] == "shore" else recent
    if recent == known.keys() and status["records"] != shore["records"]:
        yield "its records are not shore's"
    keys = lambda status: [status[key] for key in ("amendments", "epoch", "shut_out")]
    if (
        keys(status) != keys(shore)
        or shore["shut_out"]
        or shore["amendments"] < len(story.confirmed("amend"))
    ):
        yield "it lacks a change of keys"
    for version in recent:
        facts = lambda release: [release.get(key) for key in ("id", "staged_percent", "rolled_back")]
        if facts(releases.get(version, {})) != facts(known[version]):
            yield f"it does not know of version {version} what shore does"
    for version, release in releases.items():
        if version not in due and not (release["built"] or release["held_bytes"]):
            yield f"it has not forgotten version {version}"
    last_life = lines[max(at for at, line in enumerate(lines) if line["what"] == "start") :]
    heard = {line["version"] for line in only(last_life, "heard_rollback")}
    for version in story.rollbacks:
        if version not in heard or not releases.get(version, {}).get("rolled_back", True):
            yield f"it lacks the rollback of version {version}"
    for line in story.confirmed("publish"):
        if line["version"] not in known:
            yield f"shore lacks the confirmed version {line['version']}"
    for line in story.confirmed("stage"):
        if release := line["version"] in due and releases.get(line["version"]):
            left_out = status["name"] in line["answer"]["boats"] and not release["allowed"]
            if release["staged_percent"] < line["percent"] or left_out and not release["rolled_back"]:
                yield f"it lacks the confirmed stage of version {line['version']}"


def faults_of_deltas(story, lines, status, shore):
    releases = by_version(status)
    live = {version: release for version, release in releases.items() if not release["rolled_back"]}
    for version, release in live.items():
        in_use = version in sorted(releases)[-story.work["deltas"] :] or version == max(live)
        if in_use and not is_whole(release) and not is_gone(story, version) or release["damaged"]:
            yield f"version {version} is not whole"
        elif not in_use and release["held_bytes"]:
            yield f"the delta of version {version} is not cleaned up"


def is_whole(release):
    return release["held_bytes"] >= release["delta_bytes"]


def is_gone(story, version):
    """Shore rightly cleared its delta away before rollbacks made it the newest again, and no station has it."""
    uses = (version in in_use for _, in_use in story.deltas_in_use(story.of("shore")))
    was_cleared = not all(itertools.dropwhile(lambda used: not used, uses))
    statuses = (list(only(story.of(station), "status"))[-1] for station in story.stations)
    releases = (by_version(status["answer"]).get(version) for status in statuses if status["ok"])
    return was_cleared and not any(release and is_whole(release) for release in releases)


def faults_of_version(story, lines, status, shore):
    if status["name"] == "shore":
        return
    refused = {line["version"] for line in only(lines, "load_failed")}
    may_run = lambda it: (
        it["allowed"] and not (it["rolled_back"] or it["version"] in refused and it["failed"])
    )
    due = max((release["version"] for release in status["releases"] if may_run(release)), default=1)
    current = story.versions.get(list(only(lines, "current"))[-1]["model"])
    if not status["running"] == current == due:
        yield f"version {due} is due, but it runs {status['running']} and `current` is {current}"
