"""The only causes that excuse a broken promise: those that no design can avoid. They are counted and
shown all the same.

Each function returns its excuse if that applies, and something false if not."""

from typing import Any

from events import UNWRITABLE, Event
from record import Record

BOAT_FORGOT = "a boat lost both places, or lost power while it could write to neither, and was alone"
SHORE_FORGOT = "shore lost both places, or could write to neither"
NO_MODEL = "no sound model was left that the detector could be given"
UNSURE = "a boat could not know what its detector had, and could not wait to find out"
BY_AIR = "the model was gone from the disk, and had to come by air"


def shore_forgot(r: Record, written: float, t: float, confirmed: bool = False) -> Any:
    return not r.survives("shore", written, t, confirmed) and SHORE_FORGOT


def forgot_rollback(
    r: Record, at: str, version: int, times: list[float], t: float, by_the_daemon: bool = True
) -> Any:
    """`times` are those at which the station was seen to know of it."""
    if any(r.survives(at, known, t) for known in times):
        return None
    if at != "shore" and any(is_in_memory(r, at, known, t) for known in times):
        return None
    if r.could_have_been_told(at, version, t, by_the_daemon):
        return None
    return SHORE_FORGOT if at == "shore" else BOAT_FORGOT


def is_in_memory(r: Record, boat: str, known: float, t: float) -> bool:
    """A boat keeps a rollback in shared memory until a place has taken it, and that outlasts a daemon."""
    has_its_places = all(r.on_disk(boat, known, t, kind) for kind in ["disk", "second_disk"])
    return has_its_places and not r.faults(boat, ["off"], known, t)


def no_model(r: Record, boat: str, since: float, until: float) -> Any:
    """The detector refuses all, or the disk has none. Or the disk cannot be written, and either the
    factory version needs repair or only `current` can name a model."""
    refuses = r.detector_faults(boat, ["activate"], since, until)
    spoilt = r.may_be_corrupt(boat, 1, since) or r.may_be_corrupt(boat, 1, until)
    stuck = r.faults(boat, ["read_only", "hung"], since, until) and (
        spoilt or not r.has_activate_folder(boat)
    )
    return (refuses or stuck or r.is_empty(boat, until)) and NO_MODEL


def by_air(r: Record, boat: str, version: int, times: list[float], load: Event) -> Any:
    """Why a boat stepped back from a version that it had activated at `times`. A corrupt model is no
    reason if the disk can be written and still has all the deltas that it is made of."""
    if not any(r.on_disk(boat, t, load.t) for t in times):
        return BY_AIR
    damage = [f.file for f in r.faults(boat, ["corrupt"], 0, load.t)]
    stuck = r.faults(boat, UNWRITABLE, load.began - 25, load.t)
    damaged = r.may_be_corrupt(boat, version, load.t) and any(
        file.startswith(f"versions/{version}-") and ("stray" not in file or stuck) for file in damage
    )
    return damaged and (stuck or not r.can_rebuild(boat, version, load.began)) and BY_AIR
