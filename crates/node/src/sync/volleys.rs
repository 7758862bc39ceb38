//! How a new rollback is pushed on a channel, under a cap or in a crowd.
//!
//! Any boat of a crowd may be its only relay, so each must send it several times, and a cap has no room for that. But a
//! crowd learns of it from the same frame. If all then send at the same moments, their frames collide, and take little
//! more air than a few dozen would. The crowd has it already, and a boat that hears only the relay hears no collision.
//!
//! On real air the crowd can spoil the relay's frames all the same. So a boat with an [outlier](super::outliers) in range
//! also sends halfway between the volleys, when the crowd is quiet.
//!
//! A liar can say all that a crowd would, and so win every lot for the repeats. It has no say in these.

use std::time::Duration;

use driftnet_base::{RadioKind, Recent, Time, millis};

use super::{MAX_NEWS, outliers::Outliers, replies};
use crate::{
    ledger::Ledger,
    link::{Class, Link},
    wire::{self, Message, RecordTag},
};

/// At 20% loss, all are lost once in 15,000.
const VOLLEYS: u8 = 6;
/// Rollbacks that come together go together.
const FIRST_AFTER: Duration = millis(100);
/// No whole number of seconds, or all could fall in a hidden sender's spells.
const LEAST_APART: Duration = millis(1200);
/// A volley takes as long as so many frames at most: one for each slot of the backoff, and as many again for the boats that
/// learnt later. So made-up names can put volleys no further apart than that.
const LONGEST_VOLLEY: usize = 48;
/// A few boats' frames do not collide, and a radio also senses the next hop's. So each counts as so many.
const ROOM_FOR_EACH: usize = 3;
/// With no cap they are more and closer, as the repeats that they stand in for are, but take one part in so many of the air at most.
const UNCAPPED_VOLLEYS: u8 = 8;
const UNCAPPED_APART: Duration = millis(700);
const UNCAPPED_PARTS: u32 = 4;
/// Symbols then fill all but the control slots. A liar can say where those are, so a volley waits no longer for one.
const SLOT_WITHIN: Duration = millis(1600);

pub(super) struct Volleys {
    /// Each rollback, and how many more times it is to go.
    owed: Recent<(RecordTag, u8), MAX_NEWS>,
    next_at: Time,
    /// Halfway to that, or never.
    between_at: Time,
    pub outliers: Outliers,
}

impl Volleys {
    /// `None` where there is no call for them.
    pub fn new(link: &Link) -> Option<Self> {
        (link.radio.kind == RadioKind::Channel).then(|| Self {
            owed: Recent::default(),
            next_at: Time::NEVER,
            between_at: Time::NEVER,
            outliers: Outliers::default(),
        })
    }

    pub fn add(&mut self, link: &Link, rollback: RecordTag) {
        self.owed.push((rollback, if link.radio.is_capped() { VOLLEYS } else { UNCAPPED_VOLLEYS }));
        self.next_at = self.next_at.min(link.now + FIRST_AFTER);
    }

    pub fn deadline(&self) -> Time {
        self.next_at.min(self.between_at)
    }

    pub fn poll(&mut self, link: &mut Link, ledger: &Ledger) {
        if link.now < self.deadline() {
            return;
        }
        let records = self.owed.iter().filter_map(|&(tag, _)| ledger.record(tag));
        let mut messages = vec![Message::Hello(ledger.digest())];
        messages.extend(records.map(|record| replies::piece(ledger, record, 0)));
        if link.radio.is_capped() || link.egress.leaves_a_rollback_to_others(&link.neighbours) {
            link.send(Class::Rollback, None, &messages);
        }
        self.between_at = Time::NEVER;
        if link.now < self.next_at {
            return;
        }
        self.owed.iter_mut().for_each(|(_, left)| *left -= 1);
        self.owed.retain(|&(_, left)| left > 0);
        let frames = (link.egress.listeners() * ROOM_FOR_EACH).min(LONGEST_VOLLEY) as u32;
        let takes = link.radio.airtime(wire::size(&messages)) * frames;
        self.next_at = match () {
            _ if self.owed.is_empty() => Time::NEVER,
            _ if link.radio.is_capped() => link.now + LEAST_APART.max(takes),
            _ => in_a_slot(link, link.now + UNCAPPED_APART.max(takes * UNCAPPED_PARTS)),
        };
        if !self.owed.is_empty() && self.outliers.is_any_in_range(link.now) {
            self.between_at = link.now + (self.next_at - link.now) / 2;
        }
    }
}

/// The end of a control slot soon after `at`, if there is one. Any earlier in it, a true crowd would drown the repeats.
fn in_a_slot(link: &Link, at: Time) -> Time {
    link.egress.end_of_open_slot(at).filter(|&end| end < at + SLOT_WITHIN).unwrap_or(at)
}
