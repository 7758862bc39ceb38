"""What shore promises: true answers, and rollouts that run themselves."""

import math

from .story import only, own_time, promise

# A stage may wait 30 s for shore to compare records.
ANSWER_LIMIT = 40
# From a start until the control socket answers.
START_LIMIT = 3
# The only reasons why a sound command may be refused in these runs, and the commands that may be given each.
REASONS = {
    "rolled back": ("publish", "stage"),
    "compared": ("stage",),
    "no rollout": ("pause", "resume"),
    "no version": ("rollback",),
    "is being activated": ("hold",),
}


@promise
def commands_answer_truly(story, lines):
    included = {}
    for line in only(lines, "answer"):
        if line["command"] == "bad" and line["ok"]:
            yield line, "it should have been refused"
        elif line["command"] == "stage" and line["ok"]:
            boats = set(line["answer"]["boats"])
            if len(boats) != math.ceil(line["percent"] * story.work["boats"] / 100):
                yield line, "that is not the share that was asked for"
            if not boats >= included.get(line["version"], set()):
                yield line, "it leaves out boats of a smaller stage"
            included[line["version"]] = boats


@promise
def a_sound_command_is_carried_out_in_time(story, lines):
    seconds = own_time(lines)
    for line in only(lines, "answer"):
        if seconds(line["asked"], line["t"]) > ANSWER_LIMIT:
            yield line, "a station that was running kept it waiting"
        if not line["ok"] and line["command"] not in ("bad", "recover"):
            # A kill is noted just after it has struck.
            was_up = story.was_up(line["station"], line["asked"] - START_LIMIT, line["t"] + 1)
            has_reason = any(it in line["answer"] and line["command"] in them for it, them in REASONS.items())
            if (
                was_up
                and not has_reason
                and not would_narrow(line, lines)
                and not lacks_the_key(story, line, lines)
            ):
                yield line, "it was refused, by a station that was running"


def lacks_the_key(story, rollback, lines):
    """A boat cannot take a rollout key before it has heard the rotation that brings it in. It must say so."""
    rotations = (
        it["amendment"] for it in only(story.of("sea"), "new_rollout_key") if it["t"] < rollback["t"]
    )
    heard = (it["number"] for it in only(lines, "heard_amendment") if it["t"] < rollback["asked"])
    is_refused_for_that = rollback["command"] == "rollback" and "missed a rotation" in rollback["answer"]
    return is_refused_for_that and max(heard, default=0) < max(rotations, default=0)


def would_narrow(stage, lines):
    """After a `publish` that failed, the operator stages the version before it again."""
    earlier = (
        it for it in only(lines, "answer") if it["t"] < stage["t"] and it["command"] == "stage" and it["ok"]
    )
    is_refused_for_that = stage["command"] == "stage" and "stages only widen" in stage["answer"]
    return is_refused_for_that and any(
        it["version"] == stage["version"] and it["percent"] > stage["percent"] for it in earlier
    )


@promise
def shore_recalls_the_sick_and_only_the_sick(story, lines):
    refused = {line["version"] for line in only(story.lines, "load_failed")}
    for line in only(lines, "model"):
        if story.found_sick(line["version"]) and line["version"] not in story.sick | refused:
            yield line, "it scored well and every boat loaded it, but shore found it sick"
    for line in only(lines, "answer"):
        if line["command"] == "rollout" and line["ok"]:
            actions, sick = story.actions(line["version"]), line["version"] in story.sick
            if ("ended", "rolled_back" if sick else "complete") not in actions:
                yield line, f"its rollout was not {'rolled back' if sick else 'completed'}"
            if sick and any(kind == "staged" and it["percent"] == 100 for kind, it in actions):
                yield line, "it is sick, and got past the canaries"


@promise
def shore_never_contradicts_itself(story, lines):
    cohorts = {}
    for line in only(lines, "cohort"):
        stages = cohorts.setdefault(line["version"], {})
        boats = stages.setdefault(line["percent"], set(line["boats"]))
        nested = all(them <= boats for percent, them in stages.items() if percent <= line["percent"])
        exact = len(boats) == math.ceil(line["percent"] * story.work["boats"] / 100)
        if not (nested and exact and boats == set(line["boats"])):
            yield line, "this cohort has changed, is not its share, or leaves out boats of a smaller one"
    for line in only(lines, "model"):
        paused, recalled, verdict, percent, plan = False, False, None, None, []
        for kind, it in story.actions(line["version"]):
            if kind in ("began", "paused", "resumed"):
                paused, plan = kind == "paused", it["stages"] if kind == "began" else plan
            elif kind == "rolled_back":
                recalled = True
                if it["by"] == "shore" and verdict != "sick":
                    yield line, "shore rolled it back, and its last verdict was not that it is sick"
            elif kind == "judged":
                verdict = it["finding"]["verdict"]
            elif kind == "staged" and it["by"] == "shore":
                # A kill may come between the entry and its record, and then the stage is signed again.
                widens, percent = percent not in (None, it["percent"]), it["percent"]
                # Doubt allows a few more boats, and never a stage of the plan.
                needed = "healthy" if percent in plan else {"not_enough_evidence": "inconclusive"}
                if paused or recalled or widens and verdict != needed:
                    yield line, f"shore staged it to {percent}% while paused, recalled or not found healthy"


@promise
def silence_is_not_health(story, lines):
    """By the boats' own logs, all but two or a sixth of a healthy stage's new boats had run it for a soak."""
    cohorts = {(line["version"], line["percent"]): set(line["boats"]) for line in only(lines, "cohort")}
    numbers = {line["station"]: line["number"] for line in only(story.lines, "started")}
    for line in only(lines, "model"):
        version = line["version"]
        soak = min(
            (it["watch"]["soak_s"] for kind, it in story.actions(version) if kind == "began"), default=0
        )
        loads = [load for load in only(story.lines, "activated") if load["version"] == version]
        for t, percent in story.verdicts(version, "healthy"):
            earlier = [boats for (of, share), boats in cohorts.items() if of == version and share < percent]
            new = cohorts[version, percent].difference(*earlier)
            missing = new - {numbers[load["station"]] for load in loads if load["t"] + soak <= t}
            if len(missing) > (max(2, len(new) // 6) if len(new) >= 9 else 0):
                yield line, f"shore found it healthy at {percent}% before {sorted(missing)} had soaked"


@promise
def shore_forgets_no_order_and_no_verdict(story, lines):
    """A record with no last reading of the audit log is held to shore's last status."""
    last = next(only(lines, "last_audit"), {"t": math.inf, "entries": story.audit})
    for line in only(lines, "audit"):
        if line["t"] <= last["t"] and line["entry"] not in last["entries"]:
            yield line, "the audit log no longer has this"
    for line in only(lines, "answer"):
        action = {"rollout": "began", "pause": "paused", "resume": "resumed"}.get(line["command"])
        if action and line["ok"]:
            confirmed = sum(other["version"] == line["version"] for other in story.confirmed(line["command"]))
            if confirmed > sum(kind == action for kind, _ in story.actions(line["version"])):
                yield line, "the audit log lacks this order"


@promise
def a_good_and_a_sick_rollout_were_both_tried(story, lines):
    """Or else the checks above had nothing to say."""
    if story.work["has_rollouts"] and lines[0]["station"] == "shore":
        tried = {line["version"] in story.sick for line in story.confirmed("rollout")}
        if tried != {False, True}:
            yield story.work, "one kind is missing"
