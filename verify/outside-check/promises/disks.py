"""What a boat keeps on its disk."""

from events import REVERT_S, SLACK, UNWRITABLE, Event
from record import Record

from .registry import Cases, check

# A boat keeps three models and the factory's, and works on at most five more.
MOST_FOLDERS = 9
# From the repair of the factory version to the swap, a boat verifies once and renames once.
SWAP_S = 5


@check(14, 16, 30, 42)
def there_is_always_a_whole_model(r: Record) -> Cases:
    for boat in r.boats:
        for look in r.looks(boat):
            is_sound = look.version or (is_being_repaired if look.digest else has_none_to_name)(r, look)
            yield (
                is_sound,
                f"{boat}'s `current` led to {look.folder} at {r.when(look.t)}, which is no published model",
            )


def is_being_repaired(r: Record, look: Event) -> bool:
    """A corrupt model has 30 s to be repaired or left. A daemon that is running has them from when it
    finds out."""
    version = int(look.folder.split("-")[0])
    # A look takes time, so it may have read the bytes before a repair that ended first.
    hurt = r.corruptions(look.at, version, look.end) or r.corruptions(look.at, version, look.t)
    if not hurt:
        return False
    since = max([hurt[0].t] + [swap.t for swap in r.all("disk", look.at) if swap.t < look.t])
    if any(since < c.t and c.end < look.t and c.rc == 0 for c in r.orders("recover") if c.at == look.at):
        return hurt[-1].t > r.started(look.at, look.t) or bool(r.faults(look.at, UNWRITABLE, since, look.t))
    if not r.faults(look.at, ["down"], since, since):
        found = r.logged(look.at, "damaged") + r.logged(look.at, "tampered")
        since = min([e.t for e in found if e.t > since and e.line["version"] == version] + [look.t])
    return r.time_without(look.at, ["down", "paused", *UNWRITABLE], since, look.t) <= REVERT_S


def has_none_to_name(r: Record, look: Event) -> bool:
    """`current` may lead nowhere while no model is sound, and until the swap that follows a repair."""
    boat, started = look.at, r.started(look.at, look.t)
    repairs = [e.t for e in r.logged(boat, "built") if e.t < look.end and r.is_wrecked(boat, e.t - 1e-6)][-1:]
    moves = r.calls(boat, "began", "activate")
    is_swapping = any(
        r.own_time(boat, max(t, started), look.t) <= SWAP_S and not any(t < c.t < look.t for c in moves)
        for t in repairs
    )
    return is_swapping or r.is_wrecked(boat, look.t) or r.is_empty(boat, look.t)


@check(54)
def a_boat_keeps_few_models(r: Record) -> Cases:
    for look in r.all("look"):
        yield look.folders <= MOST_FOLDERS, f"{look.at} had {look.folders} models at {r.when(look.t)}"


@check(53)
def a_download_resumes(r: Record) -> Cases:
    """A corrupt chunk is lost, and a whole delta may go once it is rolled back or old."""
    for boat in r.boats:
        progress = r.logged(boat, "progress")
        for at, e in enumerate(progress):
            version = e.line["version"]
            before = [
                it.line["held"]
                for it in progress[:at]
                if it.line["version"] == version and r.on_disk(boat, it.t, e.t)
            ]
            hurt = [f for f in r.faults(boat, ["corrupt"], 0, e.t) if f.file.startswith(f"chunks/{version}-")]
            if before and r.banned_at(boat, version) > e.t and not r.is_too_old(version, e.t):
                text = f"{boat} had {max(before)} chunks of {version}, and {e.line['held']} at {r.when(e.t)}"
                yield e.line["held"] >= max(before) - len(hurt), text


@check(12, 49)
def a_restart_forgets_no_rollback(r: Record) -> Cases:
    """A start logs again what its disks hold, before it offers the detector a model."""
    for boat in r.boats:
        heard = r.logged(boat, "heard_rollback")
        for c in r.calls(boat, "given"):
            started = r.started(boat, c.t)
            said = {e.line["version"] for e in heard if started < e.t < c.t + SLACK}
            lost = {
                e.line["version"]
                for e in heard
                if e.t < started and e.line["version"] not in said and r.survives(boat, e.t, c.t)
            }
            yield not lost, f"by {r.when(c.t)} {boat} had forgotten the rollbacks of {sorted(lost)}"
