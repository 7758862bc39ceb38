"""What shore's checkpoint promises, when shore is put back from an image and when it is not."""

import math

from events import Event
from promises.registry import Cases
from several.history import REFUSED

from .logbook import Logbook, check


def is_witnessed(c: Event) -> bool:
    """Whether the order was confirmed, with no warning that only shore's disks know of it."""
    return c.rc == 0 and "no boat has confirmed" not in c.err


@check(195, 385)
def no_image_brings_a_revoked_token_back(r: Logbook) -> Cases:
    revoked = {c.args[2]: c for c in reversed(r.given("token", "revoke")) if is_witnessed(c)}
    for c in r.given("token", "list"):
        if c.token in revoked and revoked[c.token].end < c.t:
            yield c.rc != 0, f"{r.said(c)} had the token {c.token}, after {r.said(revoked[c.token])}"


@check(139, 385)
def no_image_ends_a_pause(r: Logbook) -> Cases:
    """The audit log gives whole seconds, rounded down."""
    endings = [c for c in r.commands if c.verb in ("resume", "promote", "begin") and c.rc != REFUSED]
    for c in [it for it in r.orders if it.verb == "pause" and is_witnessed(it)]:
        until = min((it.t for it in endings if it.release == c.release and it.end > c.t), default=math.inf)
        stages = [e for e in r.made if (e.action, e.by, e.release) == ("staged", "shore", c.release)]
        wrong = [r.when(e.unix_s) for e in stages if c.end < e.unix_s < until - 1]
        yield not wrong, f"shore staged at {wrong}, after {r.said(c)}"


@check(63, 385)
def no_image_frees_a_number_that_boats_know(r: Logbook) -> Cases:
    heard = {e.release: e.t for e in reversed(r.all["log heard_release"]) if e.at != "shore"}
    for c in r.given("publish"):
        if heard.get(c.release, math.inf) < c.t:
            yield c.rc != 0, f"{r.said(c)}, though a boat had heard of it at {r.when(heard[c.release])}"


@check(386)
def shore_enters_a_restore_only_after_an_image(r: Logbook) -> Cases:
    """An image that lacks a revocation which the boats know of must be found out."""
    restores = [e.unix_s for e in r.made if e.action == "restored"]
    images = r.all["image"]
    for start in [it for it in r.all["start"] if it.at == "shore"]:
        if not any(it.t < start.t for it in images):
            yield (
                all(t < start.t - 1 or any(it.t < t + 1 for it in images) for t in restores),
                (f"shore entered a restore after its start at {r.when(start.t)}, with no image"),
            )
    for image, until in zip(images, [*(it.t for it in images[1:]), math.inf], strict=False):
        if any(is_witnessed(c) and image.taken < c.t < image.t for c in r.given("token", "revoke")):
            is_found = any(image.t - 1 < t < until for t in restores)
            yield is_found, f"shore never found out that it was put back at {r.when(image.t)}"
