"""Says whether the machine starved a run, and when. No check reads this, so it excuses no breach."""

# The checks allow a second between a thing and the note of it.
LATE_S = 1.0
# The part of a second for which a daemon's thread may wait for a core.
WAIT = 0.5
# Starved seconds that lie this close together are told as one spell.
JOIN_S = 5


def starved_spells(events: list[dict]) -> list[tuple[float, float]]:
    """When each began and ended, in seconds from the set-up, as the checks give times."""
    zero = next(event["t"] for event in events if event["kind"] == "setup")
    spells: list[tuple[float, float]] = []
    for note in (event for event in events if event["kind"] == "machine"):
        late = max(note["late"], note.get("delay", 0))
        if late > LATE_S or max(note["waits"].values(), default=0) > WAIT * (1 + note["late"]):
            began, end = note["t"] - zero - 1 - late, note["t"] - zero
            while spells and began - spells[-1][1] < JOIN_S:
                began = min(began, spells.pop()[0])
            spells.append((began, end))
    return spells


def describe(events: list[dict]) -> str:
    notes = [event for event in events if event["kind"] == "machine"]
    if not notes:
        return "The record does not say whether the run was starved."
    load, late, delay = (max(note.get(key, 0) for note in notes) for key in ("load", "late", "delay"))
    waits = sorted(wait for note in notes for wait in note["waits"].values()) or [0]
    figures = (
        f"The machine's load reached {load:.0f}. This program woke up to {late} s late, and its relay "
        f"delayed a datagram by up to {delay} s.\n"
        f"Daemons waited {waits[len(waits) // 2]} s of each second for a core, and {waits[-1]} s at worst."
    )
    if not (spells := starved_spells(events)):
        return f"{figures}\nThe run was not starved."
    times = ", ".join(f"{began:.0f} to {end:.0f} s" for began, end in spells)
    total = sum(end - began for began, end in spells)
    return f"{figures}\nThe run was STARVED for {total:.0f} s, which excuses nothing: {times}."
