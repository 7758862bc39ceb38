"""One function for each promise. Each reads the lines of one station's disk in order, and yields (line, what is wrong).

`story` is what the operator did. A command that failed may still have taken effect, so what was only asked for is
allowed, and what was confirmed is required.
"""

import math

REVERT_LIMIT = 30
# "The newest three are kept built, and the factory version."
KEPT = 3
# "Deltas are kept and fetched for this many of the newest releases."
DELTAS = 12
PROMISES = []


def promise(check):
    PROMISES.append(check)
    return check


class Story:
    def __init__(self, lines):
        self.lines = sorted(
            (line for line in lines if line["station"] != "stranger"), key=lambda line: line["t"]
        )
        self.models = {line["version"]: line["model"] for line in only(self.lines, "model")}
        self.versions = {model: version for version, model in self.models.items()}
        self.stations = sorted({line["station"] for line in only(self.lines, "start")})
        self.commands = list(only(self.lines, "ask", "answer"))
        self.sick = {line["version"] for line in only(self.lines, "model") if line.get("sick")}
        statuses = [line for line in only(self.of("shore"), "status") if line["ok"]]
        self.audit = statuses[-1]["answer"]["fleet"]["audit"] if statuses else []

    def of(self, station):
        return [line for line in self.lines if line["station"] == station]

    def disks(self, station):
        """The lines of each disk that the station has had. One that is restored has its snapshot's past."""
        lines, snapshots = [], {}
        for line in self.of(station):
            lines.append(line)
            if line["what"] == "snapshot":
                snapshots[line["number"]] = list(lines)
            elif line["what"] == "restore":
                yield lines
                lines = list(snapshots[line["number"]])
        yield lines

    def deeds(self, version):
        """Shore's audit log of a version, as (kind, details)."""
        deeds = (entry["deed"] for entry in self.audit if entry["version"] == version)
        return [(deed, None) if isinstance(deed, str) else next(iter(deed.items())) for deed in deeds]

    def found_sick(self, version):
        return any(
            kind == "judged" and it["finding"]["verdict"] == "sick" for kind, it in self.deeds(version)
        )

    def asked(self, command, version, before):
        asks = only(self.commands, "ask")
        return any(
            (ask["command"], ask.get("version")) == (command, version) and ask["t"] < before for ask in asks
        )

    def answers(self, command):
        return [line for line in only(self.commands, "answer") if line["command"] == command]

    def confirmed(self, command):
        return [line for line in self.answers(command) if line["ok"]]


def only(lines, *whats):
    return (line for line in lines if line["what"] in whats)


def sees_rollback(line):
    handed = line["what"] == "answer" and line["command"] == "rollback" and line["ok"]
    return handed or line["what"] == "heard_rollback"


def rots_model(line):
    return line["what"] == "rot" and line["file"] == "weights"


def is_hook(line, what, hook):
    return line["what"] == what and line["hook"] == hook


@promise
def only_signed_bytes_reach_the_detector(story, lines):
    for call in only(lines, "called"):
        if call["model"] != story.models.get(call["version"]):
            yield call, "the model is not the one that was published"
        if call["hook"] == "activate" and call["current"] != call["model"]:
            yield call, "`current` is not the model to load"


@promise
def nothing_forged_is_believed_or_relayed(story, lines):
    commands = {"heard_release": "publish", "heard_stage": "stage", "heard_rollback": "rollback"}
    for line in only(lines, *commands):
        command, version = commands[line["what"]], line["version"]
        by_shore = {
            "stage": story.asked("rollout", version, line["t"]),
            "rollback": story.found_sick(version),
        }
        if not story.asked(command, version, line["t"]) and not by_shore.get(command):
            yield line, "neither the operator nor shore's verdict called for this"
    for line in only(lines, "bad_symbols"):
        yield line, "only true symbols of this fleet's releases were sealed, so a neighbour relayed bad bytes"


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
def a_revert_takes_30_seconds_at_most(story, lines):
    """The clock starts again when the boat does: one that is dead or paused can do nothing."""
    banned, up_since, loaded = {}, math.inf, None
    for line in lines:
        if sees_rollback(line):
            banned.setdefault(line["version"], line["t"])
        elif line["what"] in ("start", "resume", "kill", "pause"):
            up_since = line["t"] if line["what"] in ("start", "resume") else math.inf
        elif is_hook(line, "answered", "activate") and line["ok"]:
            loaded = line["version"]
        elif line["what"] == "current":
            for version in {loaded, story.versions.get(line["model"])} & banned.keys():
                if line["t"] > max(banned[version], up_since) + REVERT_LIMIT:
                    yield line, f"version {version} is still loaded or current"


@promise
def there_is_always_a_whole_model(story, lines):
    rotted = set()
    for line in lines:
        if rots_model(line):
            rotted.add(str(line["version"]))
        elif line["what"] in ("current", "recovered") and line["model"] not in story.versions:
            if (
                line["what"] == "recovered"
                or line["model"] is None
                or line["folder"].split("-")[0] not in rotted
            ):
                yield line, "`current` holds no published model"
        elif line["what"] == "answer" and line["command"] == "recover" and not line["ok"]:
            yield line, "`recover` failed"


@promise
def a_boat_never_goes_below_its_last_known_good(story, lines):
    """Whether it restarts, reverts, recovers or moves on. Only a rollback, or a model that rotted, excuses it."""
    good, banned, rotted = [], set(), set()
    for line in lines:
        if sees_rollback(line):
            banned.add(line["version"])
        elif rots_model(line):
            rotted.add(line["version"])
        elif line["what"] == "activated":
            good = sorted({*good, line["version"]} - banned)[-KEPT:]
        elif is_hook(line, "called", "activate") or line["what"] == "recovered":
            floor = max(set(good) - banned - rotted, default=1)
            # `recover` reads the disk, which may hold a rollback that a kill kept out of the log.
            unlogged = line["what"] == "recovered" and story.asked("rollback", floor, line["t"])
            if story.versions.get(line["model"], floor) < floor and not unlogged:
                yield line, f"version {floor} loaded here and is not rolled back"


@promise
def only_a_stage_and_a_check_let_a_version_in(story, lines):
    staged, checked = {1}, {1}
    for line in lines:
        if line["what"] == "heard_stage" and line["included"]:
            staged.add(line["version"])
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
    """What it refuses is not tried again, though a kill may come before the refusal is saved."""
    answer, refused = None, {}
    for line in lines:
        if line["what"] in ("called", "answered"):
            answer = line.get("ok") and (line["hook"], line["version"])
        if line["what"] == "called" and line["version"] in refused:
            yield line, "it was refused before"
        elif line["what"] == "activated" and answer != ("activate", line["version"]):
            yield line, "the detector did not confirm it"
        elif line["what"] == "load_failed":
            refused[line["version"]] = math.inf
            if answer == (line["hook"], line["version"]):
                yield line, "the detector accepted it"
        elif line["what"] == "activated":
            refused = dict.fromkeys(refused, 0)
        elif line["what"] == "kill":
            refused = {version: 0 for version, unsaved in refused.items() if not unsaved}


@promise
def a_download_resumes(story, lines):
    held, excused = {}, set()
    for line in lines:
        if line["what"] == "rot" or sees_rollback(line):
            excused.add(line["version"])
        elif line["what"] == "progress" and line["version"] not in excused:
            if line["held"] < held.get(line["version"], 0):
                yield line, "verified chunks were lost"
            held[line["version"]] = line["held"]


@promise
def commands_answer_truly(story, lines):
    included = {}
    for line in only(lines, "answer"):
        if line["command"] == "bad" and line["ok"]:
            yield line, "it should have been refused"
        elif line["command"] == "stage" and line["ok"]:
            boats = set(line["answer"]["boats"])
            if len(boats) != math.ceil(line["percent"] * (len(story.stations) - 1) / 100):
                yield line, "that is not the share that was asked for"
            if not boats >= included.get(line["version"], set()):
                yield line, "it leaves out boats of a smaller stage"
            included[line["version"]] = boats


@promise
def a_hold_keeps_a_boat_from_moving_forward(story, lines):
    """That it delays no revert is checked with every other revert."""
    asked_at, held_until, newest = 0, 0, 1
    for line in lines:
        if line["what"] == "ask" and line["command"] == "hold":
            asked_at, held_until = line["t"], min(held_until, line["t"] + line["lease"])
        elif line["what"] == "answer" and line["command"] == "hold" and line["ok"]:
            held_until = asked_at + line["lease"]
        elif is_hook(line, "called", "activate") and line["version"] > newest:
            newest = line["version"]
            if line["t"] < held_until:
                yield line, "the boat is held"


@promise
def shore_recalls_the_sick_and_only_the_sick(story, lines):
    refused = {line["version"] for line in only(story.lines, "load_failed")}
    for line in only(lines, "model"):
        if story.found_sick(line["version"]) and line["version"] not in story.sick | refused:
            yield line, "it scored well and every boat loaded it, but shore found it sick"
    for line in only(lines, "answer"):
        if line["command"] == "rollout" and line["ok"]:
            deeds, sick = story.deeds(line["version"]), line["version"] in story.sick
            if ("ended", "rolled_back" if sick else "complete") not in deeds:
                yield line, f"its rollout was not {'rolled back' if sick else 'completed'}"
            if sick and any(kind == "staged" and it["percent"] == 100 for kind, it in deeds):
                yield line, "it is sick, and got past the canaries"


@promise
def shore_never_contradicts_itself(story, lines):
    cohorts = {}
    for line in only(lines, "cohort"):
        stages = cohorts.setdefault(line["version"], {})
        boats = stages.setdefault(line["percent"], set(line["boats"]))
        nested = all(them <= boats for percent, them in stages.items() if percent <= line["percent"])
        exact = len(boats) == math.ceil(line["percent"] * (len(story.stations) - 1) / 100)
        if not (nested and exact and boats == set(line["boats"])):
            yield line, "this cohort has changed, is not its share, or leaves out boats of a smaller one"
    for line in only(lines, "model"):
        paused, recalled, healthy, percent = False, False, False, None
        for kind, it in story.deeds(line["version"]):
            if kind in ("began", "paused", "resumed"):
                paused = kind == "paused"
            elif kind == "rolled_back":
                recalled = True
            elif kind == "judged":
                healthy = healthy or it["finding"]["verdict"] == "healthy"
            elif kind == "staged" and it["by"] == "shore":
                # A kill may come between the entry and its record, and then the stage is signed again.
                widens, percent = percent not in (None, it["percent"]), it["percent"]
                if paused or recalled or widens and not healthy:
                    yield line, f"shore staged it to {percent}% while paused, recalled or not found healthy"


@promise
def shore_forgets_no_order_and_no_verdict(story, lines):
    for line in only(lines, "audit"):
        if line["entry"] not in story.audit:
            yield line, "the audit log no longer has this"
    for line in only(lines, "answer"):
        deed = {"rollout": "began", "pause": "paused", "resume": "resumed"}.get(line["command"])
        if deed and line["ok"]:
            confirmed = sum(other["version"] == line["version"] for other in story.confirmed(line["command"]))
            if confirmed > sum(kind == deed for kind, _ in story.deeds(line["version"])):
                yield line, "the audit log lacks this order"


@promise
def nothing_crashes_or_lingers(story, lines):
    for line in only(lines, "unreadable", "outlived", "disk_error"):
        yield line, "a healthy program on a healthy disk does not do this"
    for line in only(lines, "exit"):
        if line["code"] != -9:
            yield line, "the daemon ended by itself"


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
    releases = {release["version"]: release for release in status["releases"]}
    if status["records"] != shore["answer"]["records"]:
        yield brief, "its records are not shore's"
    for command, kept in {
        "publish": lambda line, release: True,
        "rollback": lambda line, release: release["rolled_back"],
        "stage": lambda line, release: (
            release["staged_percent"] >= line["percent"]
            and (
                release["allowed"] or release["rolled_back"] or last["station"] not in line["answer"]["boats"]
            )
        ),
    }.items():
        for line in story.confirmed(command):
            if line["version"] not in releases or not kept(line, releases[line["version"]]):
                yield brief, f"it lacks the confirmed {command} of version {line['version']}"
    live = {version: release for version, release in releases.items() if not release["rolled_back"]}
    for version, release in live.items():
        in_use = version in sorted(releases)[-DELTAS:] or version == max(live)
        if in_use and release["held_bytes"] < release["delta_bytes"] or release["damaged"]:
            yield brief, f"version {version} is not whole"
        elif not in_use and release["held_bytes"]:
            yield brief, f"the delta of version {version} is not cleaned up"
    if last["station"] != "shore":
        refused = {line["version"] for line in only(lines, "load_failed")}
        allowed = [version for version, release in live.items() if release["allowed"]]
        due = max(
            (version for version in allowed if not (version in refused and live[version]["failed"])),
            default=1,
        )
        current = story.versions.get(list(only(lines, "current"))[-1]["model"])
        if not status["running"] == current == due:
            yield brief, f"version {due} is due, but it runs {status['running']} and `current` is {current}"


def breaches(lines, promises=PROMISES):
    """For each promise, what broke it."""
    story = Story(lines)
    stations = [lines for station in story.stations for lines in story.disks(station)]
    return {
        check.__name__: [found for them in stations for found in check(story, them)] for check in promises
    }
