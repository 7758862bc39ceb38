"""What the operator and shore did, and words for reading the record.

A command that failed may still have taken effect, so what was only asked for is allowed, and what was confirmed is
required.
"""

import collections
import math

PROMISES = []
# The second place is written on a lane of its own, so a kill may come before it has what the log has said.
SECOND_LAG = 1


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
        self.thieves = {line["station"] for line in only(self.lines, "captured")}
        self.stations = sorted({line["station"] for line in only(self.lines, "start")} - self.thieves)
        self.by_station = collections.defaultdict(list)
        for line in self.lines:
            self.by_station[line["station"]].append(line)
        self.work = next(only(self.lines, "work"))
        self.commands = list(only(self.lines, "ask", "answer"))
        self.sick = {line["version"] for line in only(self.lines, "model") if line.get("sick")}
        statuses = [line for line in only(self.of("shore"), "status") if line["ok"]]
        self.audit = statuses[-1]["answer"]["fleet"]["audit"] if statuses else []
        releases = statuses[-1]["answer"]["releases"] if statuses else []
        self.bases = {release["version"]: release["base"] for release in releases}
        # Each delta's stream, and its version.
        self.deltas = {int(release["id"][:8], 16) & ~3: release["version"] for release in releases}
        self.logged_at = {line["entry"]["serial"]: line["t"] for line in only(self.lines, "audit")}
        # A rollback that was handed to a boat is gone if the run took away that disk before it could spread.
        last_disks = (list(self.disks(station))[-1] for station in self.stations)
        seen = sorted(
            (line["t"], line["version"]) for disk in last_disks for line in disk if sees_rollback(line)
        )
        self.rollbacks = {version: t for t, version in reversed(seen)}

    def of(self, station):
        return self.by_station[station]

    def disks(self, station):
        """The lines of each disk that the station has had. One that is restored has its snapshot's past, and the
        rollbacks in its second place if that was spared. When either place is put back, a `second_note` tells of the
        second's wait for `stop`."""
        lines, snapshots, in_second, just_heard = [], {}, set(), []
        for line, since in second_notes(self.of(station)):
            lines.append(line)
            if sees_rollback(line):
                just_heard.append(line)
            elif line["what"] == "kill":
                in_second |= {it["version"] for it in just_heard if it["t"] < line["t"] - SECOND_LAG}
                just_heard = []
            elif line["what"] == "snapshot":
                snapshots[line["number"]] = list(lines)
            if "second" in line.get("places", []):
                in_second = set()
            if line["what"] == "restore":
                yield lines
                kept = [{**line, "what": "heard_rollback", "version": it} for it in sorted(in_second)]
                lines = snapshots[line["number"]] + kept
            if "places" in line:
                lines.append({**line, "what": "second_note", "since": since})
        yield lines

    def was_up(self, station, since, until):
        """Whether it was neither dead nor paused at any time between."""
        before = [up_since for line, up_since in uptimes(self.of(station)) if line["t"] <= until]
        return bool(before) and before[-1] <= since

    def were_in_touch(self, station, other, since, until):
        changes = list(only(self.of("sea"), "partition", "healed"))
        cuts = [it for it in changes if it["t"] <= since][-1:] + [
            it for it in changes if since < it["t"] <= until
        ]
        return all((station in it.get("cut_off", [])) == (other in it.get("cut_off", [])) for it in cuts)

    def ingredients(self, version):
        base = self.bases.get(version)
        return {base, *self.ingredients(base)} if base else set()

    def deltas_in_use(self, lines):
        """Each line, and the live versions whose deltas the station should then keep: recent ones, and the newest."""
        known, banned, in_use = set(), set(), set()
        for line in lines:
            if line["what"] == "heard_release" or sees_rollback(line):
                (banned if sees_rollback(line) else known).add(line["version"])
                in_use = {*sorted(known)[-self.work["deltas"] :], max(known - banned, default=1)} - banned
            yield line, in_use

    def actions(self, version):
        """Shore's audit log of a version, as (kind, details)."""
        return [action(entry) for entry in self.audit if entry["version"] == version]

    def verdicts(self, version, verdict):
        """When shore found the version so, and at what stage. If a kill kept that out of its log, to the second."""
        for entry in self.audit:
            kind, it = action(entry)
            if (entry["version"], kind) == (version, "judged") and it["finding"]["verdict"] == verdict:
                yield self.logged_at.get(entry["serial"], entry["unix_s"]), it["percent"]

    def found_sick(self, version, before=math.inf):
        return any(t < before for t, _ in self.verdicts(version, "sick"))

    def called_for_rollback(self, version, before):
        return self.asked("rollback", version, before) or self.found_sick(version, before)

    def asked(self, command, version, before, **details):
        wanted = {"what": "ask", "command": command, "version": version, **details}
        return any(line["t"] < before and wanted.items() <= line.items() for line in self.commands)

    def answers(self, command):
        return [line for line in only(self.commands, "answer") if line["command"] == command]

    def confirmed(self, command):
        return [line for line in self.answers(command) if line["ok"]]


def action(entry):
    return (
        (entry["action"], None) if isinstance(entry["action"], str) else next(iter(entry["action"].items()))
    )


def only(lines, *whats):
    return (line for line in lines if line["what"] in whats)


def uptimes(lines):
    """Each line, and since when the station has been neither dead nor paused."""
    up_since = math.inf
    for line in lines:
        if line["what"] in ("start", "resume", "kill", "pause"):
            up_since = line["t"] if line["what"] in ("start", "resume") else math.inf
        yield line, up_since


def own_time(lines):
    """A function that gives the seconds between two moments in which the station was neither dead nor paused."""
    spells = {}
    for line, up_since in uptimes(lines):
        if up_since < math.inf:
            spells[up_since] = math.inf
        elif spells and spells[last := max(spells)] == math.inf:
            spells[last] = line["t"]
    return lambda since, until: sum(
        max(0, min(end, until) - max(begin, since)) for begin, end in spells.items()
    )


def corruptions(lines):
    """For each line, the versions whose model is corrupt, and since when. One that is built or loaded is sound again."""
    corrupt = {}
    for line in lines:
        if corrupts_model(line):
            corrupt = {line["version"]: line["t"], **corrupt}
        elif line["what"] in ("built", "activated"):
            corrupt = {version: t for version, t in corrupt.items() if version != line["version"]}
        yield corrupt


def sees_rollback(line):
    handed = line["what"] == "answer" and line["command"] == "rollback" and line["ok"]
    return handed or line["what"] == "heard_rollback"


def second_notes(lines):
    """Each line, and the earliest that the second place can then say that a wait for `stop` began: at a rollback or a
    rotation that came before a first load, with no load or `stop` since."""
    since, snapshots, started = math.inf, {}, False
    for line in lines:
        if line["what"] == "start":
            started = True
        elif line["what"] in ("activated", "halted"):
            since, started = math.inf, False
        elif started and (sees_rollback(line) or line["what"] == "heard_amendment"):
            since = min(since, line["t"])
        elif line["what"] == "snapshot":
            snapshots[line["number"]] = since
        elif "second" in line.get("places", []):
            since = snapshots[line["number"]]
        yield line, since


def corrupts_model(line):
    return line["what"] == "rot" and line["file"] == "weights"


def is_hook(line, what, hook):
    return line["what"] == what and line["hook"] == hook
