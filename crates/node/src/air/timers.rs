//! Every fixed time of the way onto the air.

use std::time::Duration;

use driftnet_base::{millis, seconds};

// Neighbours.

/// How often the neighbours that have fallen silent are forgotten.
pub(super) const SWEEP_INTERVAL: Duration = seconds(15);

// The egress.

/// Under a cap on links, talk runs at most this far ahead of the cap's pace. The cap's headroom allows for twice as
/// much.
pub(super) const MAX_AHEAD_OF_CAP: Duration = millis(1500);
/// The longest wait for a boat's equal part of a share, however many names are made up. A cap stretches it.
pub(super) const MAX_PERIOD: Duration = seconds(180);
/// Hellos slow down no further than this, since a neighbour that is silent for a minute is forgotten. The largest crowd
/// therefore takes five times the hellos' share. A cap stretches both times.
pub(super) const MAX_HELLO_PERIOD: Duration = seconds(30);
/// Neighbours that wait for the same moment spread out over this long at most, so that the later overhear the earlier.
pub(super) const MAX_SPREAD: Duration = seconds(1);
/// A waiting sender asks again at least this often, since the crowd may have shrunk.
pub(super) const RECHECK_INTERVAL: Duration = seconds(4);
/// The air is idle when no symbol has been sent or heard for this long: a few of the longest rounds.
pub(super) const IDLE_AFTER: Duration = seconds(15);
/// Air that has been busy for this long counts as idle, or a greedy boat could keep all shares low. No release should
/// take so long.
pub(super) const MAX_BUSY: Duration = seconds(1800);
/// On a channel, a station sends no symbols for this long after it learns of a rollback. Two control slots fit in it.
pub(super) const QUIET_PERIOD: Duration = seconds(3);
/// A pool that is this far in debt is charged no further, so that it recovers soon after a liar stops.
pub(super) const MAX_POOL_DEBT: Duration = seconds(30);

// The account.

/// The most that a station's own frames can owe, however many copies of each broadcast made-up names seem to call for.
pub(super) const MAX_OWN_DEBT: Duration = seconds(30);
/// How long a channel's shared column can save up: a fifth of the span that a cap is judged by.
pub(super) const CHANNEL_SAVINGS: Duration = seconds(2);
/// On links, a boat delays its receipts once it has been sent too much for this long.
pub(super) const LINKS_SAVINGS: Duration = millis(500);
/// It counts no more debt than two delayed receipts can repay.
pub(super) const MAX_DEBT_ON_LINKS: Duration = millis(1800);

// Paced broadcasts.

/// How long the air for urgent broadcasts can be saved up. In a small crowd this lets all the repeats of a rollback go
/// at once.
pub(super) const HASTE_BURST: Duration = seconds(2);
/// An alarm goes to all at once only if its copies take no longer than this at the cap's pace. The headroom has no room
/// for more.
pub(super) const MAX_HASTY_ALARM: Duration = seconds(3);
/// A boat may still be counting its crowd for this long after the count has grown. One that has just come may know ten
/// neighbours of hundreds.
pub(super) const COUNTING_TIME: Duration = seconds(3);
/// Meanwhile an urgent broadcast is charged for at least this much air.
pub(super) const MIN_COST_WHILE_COUNTING: Duration = seconds(2);

// An operator's order.

/// Under an ordered cap a spell lasts about this long, so that the retries of any other traffic reach a rest.
pub(super) const ORDERED_SPELL: Duration = millis(12);

// Several radios.

/// A way to shore by a slow radio counts as one hop more this often, until the other radios have a shorter one. Boats sail
/// away from shore more slowly than that, and count each other up far more quickly once they are cut off.
pub(super) const LAST_RESORT_STEP: Duration = seconds(60);
