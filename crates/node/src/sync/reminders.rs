//! What a boat does when a neighbour's records go on differing from its own.
//!
//! A liar can silence this boat's inventories, or use up the neighbour's wants on records that do not exist. So now
//! and then the boat lists its records regardless, and sends a piece of some unasked. That piece proves itself, and
//! the neighbour then asks for the rest where no made-up record can get in the way.

use std::{cmp::Reverse, time::Duration};

use driftnet_base::seconds;
use driftnet_release::{Content, Record, Verified};

use super::{LONGEST_WAIT, hello_period, replies};
use crate::{
    Ledger, Time,
    io::Io,
    link::LARGEST_CROWD,
    wire::{Message, Piece},
};

/// For each neighbour. That keeps reminders to about 1% of the air at 2 Mbps.
const PERIOD: Duration = seconds(1);
const SHORTEST_PERIOD: Duration = seconds(8);
/// A difference has passed if it is not heard of again in this many of the slowest hellos that a liar can cause.
const PASSED_AFTER: u32 = 3;

#[derive(Default)]
pub(super) struct Reminders {
    /// `None` while no difference has been heard of since the last new record.
    next_at: Option<Time>,
}

impl Reminders {
    pub fn learnt(&mut self) {
        self.next_at = None;
    }

    /// Call for each strange digest. Returns whether it is time for a reminder.
    pub fn is_due(&mut self, io: &mut Io) -> bool {
        let next_at =
            self.next_at.filter(|&at| io.now - at < hello_period(io, LARGEST_CROWD as u32) * PASSED_AFTER);
        if next_at.is_none_or(|at| io.now >= at) {
            let period = io.radio.patience((PERIOD * io.degree).max(SHORTEST_PERIOD)).min(LONGEST_WAIT);
            self.next_at = Some(io.between(period, period * 3 / 2));
        }
        next_at.is_some_and(|at| io.now >= at)
    }
}

/// A rollback, and a piece of an amendment or of some other record. The newer is the likelier.
pub(super) fn samples(io: &mut Io, ledger: &Ledger) -> Vec<Message> {
    let (mut rollbacks, mut others): (Vec<_>, Vec<_>) = ledger
        .compared()
        .filter(|record| record.content.version().is_some())
        .partition(|record| matches!(record.content, Content::Rollback(_)));
    for records in [&mut rollbacks, &mut others] {
        records.sort_by_key(|record| Reverse(record.content.version()));
    }
    let amendments: Vec<_> = ledger.amendments().into_iter().rev().collect();
    let second =
        if others.is_empty() || !amendments.is_empty() && io.rng.bool() { amendments } else { others };
    [rollbacks, second].iter().filter_map(|records| sample(io, ledger, records)).collect()
}

fn sample(io: &mut Io, ledger: &Ledger, newest_first: &[&Verified<Record>]) -> Option<Message> {
    let most_bits = newest_first.len().checked_next_power_of_two()?.ilog2();
    let among = newest_first.len().min(1 << io.rng.u32(most_bits.min(1)..=most_bits));
    let record = io.rng.choice(&newest_first[..among])?;
    Some(replies::piece(ledger, record, io.rng.u16(..Piece::count(record))))
}
