"""What each boat promises, whatever the rest of the fleet does."""

import collections
import math

from .story import corruptions, is_hook, only, own_time, promise, sees_rollback, uptimes

REVERT_LIMIT = 30
# Removing a version takes a rename and a few syncs, so this is generous.
REMOVAL_LIMIT = 5
# From the repair of the factory version to the swap: one verification and a rename.
SWAP_LIMIT = 5
# "If its start hangs, after 20 s", and the command needs a moment to begin.
START_LIMIT = 20 + 2
# Until its first load, "`stop` comes when the load fails, or after 20 to 26 s". A boat's clock runs on in a pause.
FIRST_LOAD_LIMIT = 20
# The runbook's terms for trying a version again. A boat's clock and its log may differ by a moment.
DOWN_WITHIN = 60 + 1
BACK_FOR = 10 - 1
MOST_RETRIES = 3
# "The newest three are kept built, and the factory version."
KEPT = 3
# Besides those: the version that it builds, the one that it builds from, an anchor and two proxy fetches.
MOST_FOLDERS = KEPT + 1 + 5


@promise
def only_signed_bytes_reach_the_detector(story, lines):
    for call in only(lines, "called"):
        if call["model"] != story.models.get(call["version"]):
            yield call, "the model is not the one that was published"
        if call["hook"] == "activate" and call["current"] != call["model"]:
            yield call, "`current` is not the model to load"


@promise
def nothing_forged_is_believed_or_relayed(story, lines):
    for line in only(lines, "heard_release", "heard_stage", "heard_rollback"):
        if not was_called_for(story, line):
            yield line, "neither the operator nor shore's verdict had called for this"
    for line in only(lines, "bad_symbols"):
        if not story.thieves:
            yield line, "only true symbols of this fleet were sealed, so a neighbour relayed bad bytes"


def was_called_for(story, line):
    version, t = line["version"], line["t"]
    if line["what"] == "heard_release":
        return story.asked("publish", version, t)
    if line["what"] == "heard_rollback":
        return story.called_for_rollback(version, t)
    by_shore = any(
        kind == "staged" and it["percent"] == line["percent"] for kind, it in story.actions(version)
    )
    by_hand = story.asked("stage", version, t, percent=line["percent"])
    return by_hand or by_shore and story.asked("rollout", version, t)


@promise
def a_rolled_back_version_never_runs_again(story, lines):
    banned = set()
    for line in lines:
        if sees_rollback(line):
            banned.add(line["version"])
        elif line["what"] == "called" and line["version"] in banned:
            yield line, "the detector was given it"
        elif line["what"] == "recovered" and story.versions.get(line["model"]) in banned:
            yield line, "`recover` chose it"


@promise
def a_boat_that_lost_both_places_asks_its_neighbours(story, lines):
    """Its disk cannot tell it of a rollback that it once saw, so it is excused, but only if nobody else could."""
    station, started = lines[0]["station"], None
    in_range = next(only(story.of("sea"), "grid"))["in_range"][station]
    for line in only(lines, "start", "called"):
        if line["what"] == "start":
            started = line["t"]
            continue
        knew = lambda name: [it["t"] for it in heard(story.of(name), line["version"]) if it["t"] < started]
        for other in set(in_range) - story.thieves if knew(station) else []:
            if knew(other) and could_tell(story, other, station, max(knew(other)), started, line["t"]):
                yield line, f"it once saw the rollback, and {other}, which has it, was in range"
                break


def could_tell(story, other, station, known, started, until):
    return story.was_up(other, known, until) and story.were_in_touch(station, other, started, until)


def heard(lines, version):
    return (line for line in lines if sees_rollback(line) and line["version"] == version)


@promise
def a_restart_forgets_no_rollback(story, lines):
    """A start says again what its disk holds, before it turns to the detector."""
    banned, said = set(), set()
    for line in lines:
        if line["what"] == "start":
            said = set()
        elif sees_rollback(line):
            banned.add(line["version"])
            said.add(line["version"])
        elif line["what"] == "called" and banned - said:
            yield line, f"it has forgotten the rollbacks of {sorted(banned - said)}"


@promise
def a_revert_takes_30_seconds_at_most(story, lines):
    heard = {line["version"]: line["t"] for line in reversed(lines) if sees_rollback(line)}
    yield from slow_reverts(story, lines, heard)


@promise
def an_island_reverts_within_30_seconds_of_contact(story, lines):
    """Once the mesh is whole, that goes for a rollback that any station has, whatever else is on the air."""
    healed = next(only(story.of("sea"), "healed"))["t"]
    yield from slow_reverts(story, lines, {it: max(t, healed) for it, t in story.rollbacks.items()})


def slow_reverts(story, lines, since):
    """The clock stops while the boat is dead or paused, and goes on from where it was."""
    loaded, seconds = None, own_time(lines)
    for line in lines:
        if is_hook(line, "answered", "activate") and line["ok"]:
            loaded = line["version"]
        elif line["what"] == "halted":
            loaded = None
        elif line["what"] == "current":
            for version in {loaded, story.versions.get(line["model"])} & since.keys():
                if seconds(since[version], line["t"]) > REVERT_LIMIT:
                    yield line, f"version {version} is still loaded or current"


def wrecks(lines):
    """Each line, and whether all of the boat's fallbacks may be beyond repair from its own disk."""
    doomed, good, wrecked = {line["version"] for line in lines if sees_rollback(line)}, [], False
    for line, corrupt in zip(lines, corruptions(lines)):
        repaired = line["what"] in ("built", "activated") and line["version"] == 1
        wrecked = line["what"] == "wreck" or wrecked and not repaired
        if line["what"] == "activated":
            good = sorted({*good, line["version"]} - {1})[-KEPT:]
        yield line, wrecked and not set(good) - doomed - corrupt.keys()


@promise
def a_stopped_boat_has_a_model_within_the_30_seconds(story, lines):
    """Counted from the rollback, if the detector had that version then. Only the time without a sound model is left out."""
    heard, loaded, since, seconds = {}, None, None, own_time(lines)
    for line, wrecked in wrecks(lines):
        if sees_rollback(line):
            heard.setdefault(line["version"], line["t"])
        elif is_hook(line, "answered", "activate") and line["ok"]:
            loaded, since = line["version"], None
        elif line["what"] == "restore":
            loaded, since = None, None
        elif line["what"] == "halted":
            since = since or heard.get(loaded, line["t"])
        if since and wrecked:
            since = line["t"]
        elif since and line["what"] == "current" and seconds(since, line["t"]) > REVERT_LIMIT:
            yield line, "its detector is still stopped"


def swaps_under_way(lines):
    """For each line, whether a wrecked boat has just repaired its factory version. `current` can move only after that,
    so it may still lead nowhere, but not once the boat has shown that it has moved."""
    repaired_at, was_wrecked = None, False
    for (line, wrecked), (_, up_since) in zip(wrecks(lines), uptimes(lines)):
        if was_wrecked and not wrecked and line["what"] == "built":
            repaired_at = line["t"]
        elif line["what"] in ("activated", "recovered") or is_hook(line, "called", "activate"):
            repaired_at = None
        was_wrecked = wrecked
        yield repaired_at is not None and line["t"] <= max(repaired_at, up_since) + SWAP_LIMIT


@promise
def there_is_always_a_whole_model(story, lines):
    """A model that was corrupted while it was current has the 30 s of a revert to be repaired or left."""
    seconds = own_time(lines)
    for (line, wrecked), swapping, corrupt in zip(wrecks(lines), swaps_under_way(lines), corruptions(lines)):
        if line["what"] == "recovered" and line["model"] not in story.versions:
            yield line, "`recover` chose no published model"
        elif line["what"] == "current" and line["model"] not in story.versions:
            since = line["model"] and corrupt.get(int(line["folder"].split("-")[0]))
            if not (
                since and seconds(since, line["t"]) <= REVERT_LIMIT if line["model"] else wrecked or swapping
            ):
                yield line, "`current` holds no published model"
        elif line["what"] == "answer" and line["command"] == "recover" and not line["ok"] and not wrecked:
            yield line, "`recover` failed"


@promise
def the_detector_is_stopped_only_as_a_last_resort(story, lines):
    """That it is stopped in time is checked with every other revert. A daemon that starts in the middle of a revert
    cannot know how much time is left, so its first command may be `stop`. Only a version that the detector may have
    been given is a reason: `current` can move as soon as `check` has passed. Until its first load, a fallback waits for the
    records to agree, so a rollback or corruption that it has just found may bring `stop` too."""
    banned, offered, damaged, first = set(), set(), set(), False
    for (line, wrecked), (_, up_since), over, suspects in zip(
        wrecks(lines), uptimes(lines), reverts_that_are_over(lines), overdue_suspects(lines)
    ):
        if sees_rollback(line):
            banned.add(line["version"])
        elif line["what"] == "damaged":
            damaged.add(line["version"])
        elif is_offer(line):
            offered.add(line["version"])
            damaged.discard(line["version"])
        elif line["what"] == "halted" and line["version"] not in suspects:
            cut_short = first and line["t"] <= up_since + START_LIMIT and line["version"] not in over
            if line["version"] not in offered:
                yield line, "the detector never had its version"
            elif not (
                wrecked and line["version"] in banned or cut_short and line["version"] in banned | damaged
            ):
                yield line, "its version is not rolled back, or it has a fallback"
        first = line["what"] == "start" or first and line["what"] not in ("called", "activated")


def overdue_suspects(lines):
    """For each line, the versions for which `stop` may be run though this disk never gave them to the detector. The
    disk may be old, so from a start until a command succeeds those are the rolled-back ones that are newer than the
    last-known-good, and 0 for whatever a rotation has withdrawn. But only once the first load has failed or is late.
    For a record that was new to the disk before a first load, that time runs on through restarts. After a `stop` it
    begins again at the next start, until a load succeeds, but not for a record that came after that `stop`. The second
    place keeps that time if a disk is put back."""
    banned, good, rotated, started, failed = {}, {1}, None, None, False
    heard, unsettled, noted = set(), {}, math.inf
    is_unloaded, after_a_stop = False, {}
    for line in lines:
        if sees_rollback(line) or line["what"] == "heard_amendment":
            version = line["version"] if sees_rollback(line) else 0
            if is_unloaded and (version, line.get("number")) not in heard:
                (unsettled if started else after_a_stop).setdefault(version, line["t"])
            heard.add((version, line.get("number")))
        if line["what"] == "start":
            unsettled = unsettled if started else dict.fromkeys(unsettled, line["t"]) | after_a_stop
            is_unloaded, after_a_stop = True, {}
            banned, started, failed = dict(unsettled), True, False
            rotated = banned.pop(0, None)
        elif sees_rollback(line):
            banned.setdefault(line["version"], line["t"])
        elif line["what"] == "heard_amendment":
            rotated = rotated or line["t"]
        elif line["what"] == "activated":
            good.add(line["version"])
            unsettled, is_unloaded, after_a_stop = {}, False, {}
        elif line["what"] == "second_note":
            noted = line["since"]
        failed |= is_hook(line, "load_failed", "activate")
        known = {it: t for it, t in banned.items() if it > max(good - banned.keys())}
        known |= {0: rotated} if rotated else {}
        is_due = failed or line["t"] >= min([noted, *known.values()]) + FIRST_LOAD_LIMIT - 1
        yield known.keys() if started and is_due else ()
        if line["what"] in ("activated", "halted"):
            started, noted = False, math.inf


def is_offer(line):
    passed = is_hook(line, "answered", "check") and line["ok"]
    return passed or is_hook(line, "called", "activate") or line["what"] == "activated"


def reverts_that_are_over(lines):
    """For each line, the rolled-back versions that the boat has left, and has had the time to remove from its disk."""
    heard, over, running, since, up_since = {}, set(), None, math.inf, math.inf
    for line, next_up_since in uptimes(lines):
        if running is not None and running not in heard:
            over |= {it for it, t in heard.items() if line["t"] > max(t, since, up_since) + REMOVAL_LIMIT}
        if sees_rollback(line):
            heard.setdefault(line["version"], line["t"])
        elif line["what"] == "activated":
            running, since = line["version"], line["t"]
        elif line["what"] == "restore":
            heard, over, running = {}, set(), None
        elif line["what"] == "start" or is_hook(line, "called", "activate"):
            running = None
        up_since = next_up_since
        yield over


def unlogged_rollbacks(story, lines, at):
    """`recover` reads the disk, which may hold a rollback that a kill kept out of the log. If so, it had been called
    for, and the next start says so at once, unless this disk never has one."""
    said = set()
    for line in lines[at:]:
        if sees_rollback(line):
            said.add(line["version"])
        elif line["what"] in ("called", "halted"):
            break
    else:
        said = story.models.keys()
    return {version for version in said if story.called_for_rollback(version, lines[at]["t"])}


def beyond_the_disk(story, lines):
    """For each line, the corrupt models that the boat cannot make again from the factory version and its own deltas."""
    whole, wrecked = set(), False
    for (line, in_use), corrupt in zip(story.deltas_in_use(lines), corruptions(lines)):
        wrecked |= line["what"] == "wreck"
        if line["what"] == "delivered":
            whole.add(line["version"])
        elif line["what"] == "rot" and line["file"] != "weights":
            whole.discard(line["version"])
        whole &= in_use
        yield {it for it in corrupt if wrecked or not {it, *story.ingredients(it)} - {1} <= whole}


@promise
def a_boat_never_goes_below_its_last_known_good(story, lines):
    """Whether it restarts, reverts, recovers or moves on. Only a rollback excuses it, or a corrupt model whose repair
    must come by air. If a chunk was corrupted too, that may end after the step back has begun."""
    good, banned, lacks_a_chunk, awaited = [], set(), False, set()
    for at, (line, corrupt) in enumerate(zip(lines, beyond_the_disk(story, lines))):
        awaited |= corrupt if lacks_a_chunk else set()
        if sees_rollback(line):
            banned.add(line["version"])
        elif line["what"] == "rot":
            lacks_a_chunk |= ".delta." in line["file"]
        elif line["what"] == "activated":
            awaited = set()
            good = sorted({*good, line["version"]} - banned)[-KEPT:]
        elif is_hook(line, "called", "activate") or line["what"] == "recovered":
            unlogged = unlogged_rollbacks(story, lines, at) if line["what"] == "recovered" else set()
            floor = max(set(good) - banned - unlogged - corrupt - awaited, default=1)
            if story.versions.get(line["model"], floor) < floor:
                yield line, f"version {floor} loaded here and is not rolled back"


@promise
def only_a_stage_and_a_check_let_a_version_in(story, lines):
    staged, checked = {1}, {1}
    number = next((line["number"] for line in only(lines, "started")), None)
    cohorts = {(it["version"], it["percent"]): it["boats"] for it in only(story.of("shore"), "cohort")}
    for line in lines:
        if line["what"] == "heard_stage" and line["included"]:
            staged.add(line["version"])
            if number not in cohorts.get((line["version"], line["percent"]), [number]):
                yield line, "shore's cohort leaves the boat out"
            for stage in story.confirmed("stage"):
                same = (stage["version"], stage["percent"]) == (line["version"], line["percent"])
                if same and line["station"] not in stage["answer"]["boats"] and line["station"] != "shore":
                    yield line, "shore said that this stage leaves the boat out"
        elif is_hook(line, "answered", "check") and line["ok"]:
            checked.add(line["version"])
        elif line["what"] == "called" and line["version"] not in staged:
            yield line, "no stage includes the boat"
        elif line["what"] == "current" and story.versions.get(line["model"], 1) not in checked:
            yield line, "`current` moved before `check` passed"
        elif is_hook(line, "called", "activate") and line["version"] not in checked:
            yield line, "`check` has not passed"


@promise
def the_detector_has_the_last_word(story, lines):
    answer = None
    for line in lines:
        if line["what"] in ("called", "answered"):
            answer = line.get("ok") and (line["hook"], line["version"])
        elif line["what"] == "activated" and answer != ("activate", line["version"]):
            yield line, "the detector did not confirm it"
        elif line["what"] == "load_failed" and answer == (line["hook"], line["version"]):
            yield line, "the detector accepted it"


@promise
def a_refused_version_is_tried_again_only_if_the_detector_was_down(story, lines):
    """It is down from when it fails to activate a version that has loaded here, until it activates one. A kill may
    come before a refusal is saved. The documents give two more reasons, which no run here has: the operator never
    orders a try, and where there is a `health` command the detector refuses no sound model."""
    loaded, refused, unsaved, excused, tries = {1}, {}, set(), set(), collections.Counter()
    down, confirmed_at, back_at = False, None, None
    for line in lines:
        what, version, t = line["what"], line.get("version"), line["t"]
        if what == "called" and version in refused:
            if version not in excused:
                yield line, "it was refused before, and the detector was not down"
                continue
            if down or t < back_at + BACK_FOR:
                yield line, "the detector has not been back for 10 s"
            tries[version] += 1
            if tries[version] > MOST_RETRIES:
                yield line, "it has had its three tries in this run of the daemon"
            del refused[version]
            excused.remove(version)
        elif is_hook(line, "load_failed", "activate") and version in loaded:
            down = True
            excused |= {it for it, at in refused.items() if t <= at + DOWN_WITHIN}
        elif what == "load_failed":
            refused[version] = t
            unsaved.add(version)
            excused |= {version} if down else set()
        elif is_hook(line, "answered", "activate") and line["ok"]:
            confirmed_at = t
        elif what == "activated":
            loaded.add(version)
            down, back_at, unsaved = False, (confirmed_at or t) if down else back_at, set()
        elif what == "kill":
            refused = {it: at for it, at in refused.items() if it not in unsaved | excused}
            down, unsaved, excused, tries = False, set(), set(), collections.Counter()


@promise
def corruption_during_a_check_is_not_blamed_on_the_version(story, lines):
    """That a corrupt model is never loaded is checked with all other bytes."""
    spoilt = False
    for line in only(lines, "called", "spoilt", "load_failed"):
        if line["what"] == "load_failed" and spoilt:
            yield line, "it was refused for bytes that were not its own"
        spoilt = line["what"] == "spoilt"


@promise
def a_download_resumes(story, lines):
    """A corrupt chunk is lost. A whole delta may go once it is rolled back, or old and not the newest live one."""
    held, flips = {}, collections.Counter()
    for line, in_use in story.deltas_in_use(lines):
        if line["what"] == "rot" and ".delta." in line["file"]:
            flips[line["version"]] += 1
        elif line["what"] == "progress":
            if line["held"] < held.get(line["version"], 0) - flips[line["version"]]:
                yield line, "verified chunks were lost"
            held[line["version"]] = max(line["held"], held.get(line["version"], 0))
        held = {version: chunks for version, chunks in held.items() if version in in_use}


@promise
def a_hold_keeps_a_boat_from_moving_forward(story, lines):
    """That it delays no revert is checked with every other revert."""
    asked_at, held_until, newest = 0, 0, 1
    for line in lines:
        if line["what"] == "ask" and line["command"] == "hold":
            asked_at, held_until = line["t"], min(held_until, line["t"] + line["lease"])
        elif line["what"] == "answer" and line["command"] == "hold" and line["ok"]:
            held_until = asked_at + line["lease"]
        elif line["what"] == "second_note" and line["places"] == ["data"]:
            held_until = min(held_until, end_of_a_later_hold(story.of(line["station"]), asked_at, line["t"]))
        elif is_hook(line, "called", "activate") and line["version"] > newest:
            newest = line["version"]
            if line["t"] < held_until:
                yield line, "the boat is held"


def end_of_a_later_hold(lines, since, until):
    """An old data folder may have a hold that has since been cut short. The second place knows, unless it was put back."""
    end = asked = math.inf
    for line in lines:
        if since < line["t"] < until:
            if line["what"] == "ask" and line["command"] == "hold":
                asked = line["t"] + line["lease"]
                end = min(end, asked)
            elif line["what"] == "answer" and line["command"] == "hold" and line["ok"]:
                end = asked
            elif "second" in line.get("places", []):
                end = math.inf
    return end


@promise
def a_boat_keeps_few_models(story, lines):
    for line in only(lines, "current"):
        if line["folders"] > MOST_FOLDERS:
            yield line, "that is more than the documents allow for"
