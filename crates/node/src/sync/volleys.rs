//! How a new rollback is pushed on a channel under a cap.
//!
//! Any boat of a crowd may be its only relay, so each must send it several times, and the cap has no room for that. But a
//! crowd learns of it from the same frame. If all then send at the same moments, their frames collide, and take little
//! more air than a few dozen would. The crowd has it already, and a boat that hears only the relay hears no collision.
//!
//! On real air the crowd can spoil the relay's frames all the same. So a boat with an [outlier](super::outliers) in range
//! also sends halfway between the volleys, when the crowd is quiet.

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
        let is_called_for = link.radio.kind == RadioKind::Channel && link.radio.is_capped();
        is_called_for.then(|| Self {
            owed: Recent::default(),
            next_at: Time::NEVER,
            between_at: Time::NEVER,
            outliers: Outliers::default(),
        })
    }

    pub fn add(&mut self, now: Time, rollback: RecordTag) {
        self.owed.push((rollback, VOLLEYS));
        self.next_at = self.next_at.min(now + FIRST_AFTER);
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
        link.send(Class::Rollback, None, &messages);
        self.between_at = Time::NEVER;
        if link.now < self.next_at {
            return;
        }
        self.owed.iter_mut().for_each(|(_, left)| *left -= 1);
        self.owed.retain(|&(_, left)| left > 0);
        let frames = (link.egress.listeners() * ROOM_FOR_EACH).min(LONGEST_VOLLEY) as u32;
        let apart = LEAST_APART.max(link.radio.airtime(wire::size(&messages)) * frames);
        self.next_at = if self.owed.is_empty() { Time::NEVER } else { self.next_at.max(link.now) + apart };
        if !self.owed.is_empty() && self.outliers.is_any_in_range(link.now) {
            self.between_at = link.now + apart / 2;
        }
    }
}
