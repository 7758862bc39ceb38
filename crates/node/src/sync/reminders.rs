//! What a boat does when a neighbour's records go on differing from its own.
//!
//! A liar can silence this boat's inventories, or use up the neighbour's wants on records that do not exist. So now
//! and then the boat lists its records regardless, and sends a piece of some unasked. That piece proves itself, and
//! the neighbour then asks for the rest where no made-up record can get in the way. If that does not end it, the records also
//! go in turn, so that a backlog is not left to chance.

use std::time::Duration;

use driftnet_base::{Time, TokenBucket};
use driftnet_release::{Record, Verified};

use super::{chain, inventory::newest_first, is_rollback, replies, rollbacks, timers};
use crate::{
    air::{Class, Interface, Turn, Wait},
    context::Context,
    install::Installed,
    ledger::Ledgers,
    wire::{self, Message, Piece},
};

/// Once a difference has outlasted this many reminders, they may not be getting through. Each hello then goes with a
/// short one.
const OVERDUE: u32 = 2;
/// A short reminder names this many of the newest amendments, and of the newest manifests and stages.
const NAMED: usize = 2;
/// Once a difference has outlasted more than this many reminders, each also has a frame of records in turn.
const YOUNG_REMINDERS: u32 = 2;

pub(super) struct Reminders {
    /// `None` while no difference has been heard of since the last new record.
    next_at: Option<Time>,
    /// `Some` while a reminder waits for its turn.
    turn: Option<Turn>,
    is_overdue: bool,
    resets: TokenBucket,
    /// How many reminders have been due for this difference.
    age: u32,
    /// The place of the next record to go in turn.
    next_in_turn: usize,
}

impl Reminders {
    pub fn new() -> Self {
        let resets = TokenBucket::new(timers::REMINDER_RESET_BURST);
        Self { next_at: None, turn: None, is_overdue: false, resets, age: 0, next_in_turn: 0 }
    }

    pub fn learnt(&mut self, now: Time) {
        if self.next_at.is_some() && self.resets.take(now, timers::REMINDER_RESET_INTERVAL) {
            self.next_at = None;
            self.turn = None;
            self.age = 0;
        }
    }

    /// Call for each digest that is unlike this boat's.
    pub fn heard_a_difference(&mut self, cx: &mut Context, interface: &mut Interface) {
        let next_at = self.next_at.filter(|&at| cx.now - at < timers::DIFFERENCE_TIMEOUT);
        if next_at.is_none_or(|at| cx.now >= at) {
            self.next_at = Some(cx.between(period(interface), period(interface) * 3 / 2));
            self.age = if next_at.is_some() { self.age + 1 } else { 0 };
            if next_at.is_some() && interface.egress.is_ready(cx.now, Class::Reminder) {
                self.turn
                    .get_or_insert_with(|| Turn::after(interface.egress.spread(cx.now, Class::Reminder)));
            }
        }
        self.is_overdue |= self.age >= OVERDUE;
    }

    /// A short reminder, if the full ones are in vain. The largest crowd can afford one with each hello.
    pub fn take_overdue(
        &mut self,
        cx: &mut Context,
        ledgers: &Ledgers,
        installed: &[&Installed],
    ) -> Vec<Message> {
        if !std::mem::take(&mut self.is_overdue) {
            return Vec::new();
        }
        let newest = manifests_and_stages(ledgers).into_iter().take(NAMED).map(|record| record.id.into());
        let inventory = Some(Message::Inventory(newest.collect()));
        let lists = [rollbacks::name_installed(ledgers, installed), chain::latest(ledgers, NAMED), inventory];
        let mut frame = lists.into_iter().flatten().collect();
        rollbacks::name_installed_on_tracks(cx, ledgers, installed, &mut frame);
        frame
    }

    pub fn deadline(&self) -> Time {
        self.turn.as_ref().map_or(Time::NEVER, Turn::deadline)
    }

    /// Whether to send a reminder now.
    pub fn poll(&mut self, cx: &Context, interface: &mut Interface) -> bool {
        self.turn.take_if(|turn| turn.has_come(cx, interface, Class::Reminder, Wait::ForSlot)).is_some()
    }

    /// A piece each of the next records in turn, as many as fit in a frame. There are none while the difference is young.
    pub fn in_turn(&mut self, cx: &mut Context, ledgers: &Ledgers) -> Vec<Message> {
        let mut frame = Vec::new();
        if self.age <= YOUNG_REMINDERS {
            return frame;
        }
        let records = newest_first(ledgers);
        for record in records.iter().cycle().skip(self.next_in_turn).take(records.len()) {
            frame.push(replies::piece(ledgers, record, cx.rng.u16(..Piece::count(record))));
            if !wire::fits(&frame) {
                frame.pop();
                break;
            }
        }
        self.next_in_turn = (self.next_in_turn + frame.len()) % records.len().max(1);
        frame
    }
}

/// A cap stretches a reminder's waits, but by no more than four times.
fn period(interface: &Interface) -> Duration {
    interface.radio.stretched(timers::REMINDER_INTERVAL).min(timers::REMINDER_INTERVAL * 4)
}

/// Newest first.
fn manifests_and_stages(ledgers: &Ledgers) -> Vec<&Verified<Record>> {
    newest_first(ledgers).into_iter().filter(|record| !is_rollback(record)).collect()
}

/// A piece of an amendment, a manifest or a stage. The newer is the likelier.
pub(super) fn sample(cx: &mut Context, ledgers: &Ledgers) -> Option<Message> {
    let (others, amendments) =
        (manifests_and_stages(ledgers), Vec::from_iter(ledgers.amendments().into_iter().rev()));
    let newest_first =
        if others.is_empty() || !amendments.is_empty() && cx.rng.bool() { amendments } else { others };
    let most_bits = newest_first.len().checked_next_power_of_two()?.ilog2();
    let among = newest_first.len().min(1 << cx.rng.u32(most_bits.min(1)..=most_bits));
    let record = cx.rng.choice(&newest_first[..among])?;
    Some(replies::piece(ledgers, record, cx.rng.u16(..Piece::count(record))))
}
