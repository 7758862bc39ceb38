"""What the commands refuse, and what a key cannot do."""

import shutil
from pathlib import Path

from .sea import Sea, expect, throughout, trial, within


@trial(68, 69, 114, 115)
def publish_refuses_what_it_should(sea: Sea) -> None:
    sea.release(2)
    sea.release(3)
    sea.must(sea.shore, "rollback", 3)
    sea.publish(4, tag="v3", code=1)
    sea.publish(200, code=1)
    sea.publish(4, key=sea.fleet.keys["rollout"], code=1)

    def publish(model: Path, *more: str) -> dict:
        return sea.must(
            sea.shore, "publish", model, "--version", 4, "--key", sea.fleet.keys["release"], *more, code=1
        )

    (lacking := sea.fleet.model("v4lacking")).joinpath("TAG").unlink()
    publish(lacking)
    shutil.copy(sea.fleet.keys["rollout"], (leaking := sea.fleet.model("v4leaking")) / "notes.txt")
    publish(leaking, "--yes")
    expect(sea.publish(4)["out"]["base"] == 2, "its base is not the newest live version")
    open_keys = [key for key in Path(sea.fleet.folder).rglob("*.key") if key.stat().st_mode & 0o077]
    expect(not open_keys, f"others can read {open_keys}")


@trial(76, 101)
def a_number_that_two_releases_share_is_not_staged(sea: Sea) -> None:
    boat, twin = sea.boats[0], f"{sea.fleet.folder}/twin"
    sea.publish(2, "--out", twin, tag="v2twin")
    with sea.faults.cut_off([boat.name]):
        sea.must(boat, "import", twin)
        sea.publish(2)
    within(60, "shore raises the alert", lambda: sea.was_told("twins"))
    sea.must(sea.shore, "stage", 2, "--percent", 100, code=1)
    sea.must(sea.shore, "rollback", 2)

    def both() -> list[bool]:
        return [it["rolled_back"] for it in sea.status(boat)["releases"] if it["version"] == 2]

    within(30, "both are rolled back", lambda: both() and all(both()))


@trial(111, 112)
def a_rotation_warns_and_retires_its_key(sea: Sea) -> None:
    records, amendments = f"{sea.fleet.folder}/records", f"{sea.fleet.folder}/fleet/amendments"
    sea.must(sea.shore, "export", records, "--records-only")
    sea.release(2)
    sea.publish(3, "--out", stolen := f"{sea.fleet.folder}/stolen")
    new_key = sea.offline("rotate", "--records", records, "release")["keys"]["release"]
    sea.must(sea.shore, "import", amendments, code=1)
    expect(sea.is_live(2), "the import that was refused withdrew the release")
    sea.must(sea.shore, "import", amendments, "--withdraw")
    sea.await_version(1, 30)
    sea.publish(4, code=1)
    sea.must(sea.boats[0], "import", stolen, code=1)
    sea.fleet.keys["release"] = f"{sea.fleet.folder}/{new_key}"
    sea.release(5)


@trial(113)
def a_revoked_boat_gets_no_later_model(sea: Sea) -> None:
    revoked, *others = sea.boats
    sea.offline("revoke", revoked.name)
    sea.must(sea.shore, "import", f"{sea.fleet.folder}/fleet/amendments")
    sea.release(2, others)

    def held() -> bool:
        return any(it["held_bytes"] for it in sea.status(revoked)["releases"] if it["version"] == 2)

    throughout(60, "it has none of version 2", lambda: revoked.has() == "v1" and not held())
