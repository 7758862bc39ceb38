"""What honest stations promise of the frames that they send."""

import math

from .story import only, promise, sees_rollback, uptimes

# For frames that were already on their way out.
GRACE = 5
# "An honest boat can be mistaken for it for under a minute."
LONGEST_MISTAKE = 60


@promise
def only_signed_bytes_go_on_the_air(story, lines):
    """Every symbol matches the first that any station sent for its place, and every record has a true signature."""
    for line in only(lines, "sent_wrong"):
        yield line, "an honest station sent this"


@promise
def a_rolled_back_delta_stops_moving(story, lines):
    """Unless it is an ingredient of a release that the station believes to be live."""
    known, banned, needless_since = set(), set(), {}
    for line, up_since in uptimes(lines):
        if line["what"] == "heard_release" or sees_rollback(line):
            (banned if sees_rollback(line) else known).add(line["version"])
            needless = banned.difference(*map(story.ingredients, known - banned))
            needless_since = {version: needless_since.get(version, line["t"]) for version in needless}
        elif line["what"] == "sent":
            version = story.deltas.get(line["stream"])
            if line["t"] > max(needless_since.get(version, math.inf), up_since) + GRACE:
                yield line, f"that is the delta of version {version}"


@promise
def a_revoked_boat_can_read_only_gossip(story, lines):
    """The tap has no more than such a boat: the founding key."""
    first = min((line["amendment"] for line in only(story.of("sea"), "revoked")), default=math.inf)
    heard_at = math.inf
    for line, up_since in uptimes(lines):
        if line["what"] == "heard_amendment" and line["number"] >= first:
            heard_at = min(heard_at, line["t"])
        elif line["what"] == "sent" and line["t"] > max(heard_at, up_since) + GRACE:
            yield line, "it knows that the key is stolen"


@promise
def no_honest_boat_is_shunned_for_long(story, lines):
    thieves = {line["number"] for line in only(story.lines, "started") if line["station"] in story.thieves}
    for line in only(lines, "banned"):
        if not thieves or line["boat"] not in thieves and line["seconds"] >= LONGEST_MISTAKE:
            yield line, "that boat is not captured"
