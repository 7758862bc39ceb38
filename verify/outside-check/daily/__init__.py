"""Runs of a fleet's daily work: holds, orders about the air, safe moments, approvals and the history, with
wrong clocks, two radios, other traffic and old images of shore. They add to the runs of `several`."""

import several
from promises.registry import Verdicts, apply
from several import shore_checks

from . import air_checks, history_checks, image_checks, people_checks, switch_checks
from .harbour import Harbour
from .logbook import CHECKS, Logbook
from .play import play

__all__ = [
    "CHECKS",
    "Harbour",
    "air_checks",
    "history_checks",
    "image_checks",
    "people_checks",
    "play",
    "switch_checks",
    "violations",
]

# These need shore's whole log. A lone shore that is put back from an image has lost a part of it.
NEED_THE_WHOLE_LOG = (
    shore_checks.no_shore_loses_a_confirmed_order,
    shore_checks.the_shores_end_with_one_log,
    shore_checks.the_log_has_orders_in_the_order_of_their_answers,
)


def violations(events: list[dict]) -> Verdicts:
    record = Logbook(events)
    shared = [it for it in several.CHECKS if not (record.all["image"] and it[0] in NEED_THE_WHOLE_LOG)]
    return apply(shared + CHECKS, record)
