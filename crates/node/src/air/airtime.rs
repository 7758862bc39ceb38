//! What a radio's frames have cost. Every frame that a station sends or hears is charged here.
//!
//! There are two books. The *backlog* is the radio's queue, which nobody can see, as the station's own frames should have
//! filled it. The [`Account`] is the sum of all traffic on a capped channel.

use driftnet_base::{MAX_DATAGRAM, Radio, RadioKind, Time};

use super::{account::Account, timers};

/// How many frames a radio can hold.
const RADIO_QUEUE_FRAMES: u32 = 64;

/// A frame, as far as its cost goes.
#[derive(Clone, Copy)]
pub(super) struct Charge {
    pub len: usize,
    pub is_symbol: bool,
    /// A schedule is running, whose rests bound its symbols.
    pub has_schedule: bool,
}

pub(super) struct Airtime {
    radio: Radio,
    account: Account,
    idle_at: Time,
}

impl Airtime {
    pub fn new(radio: Radio) -> Self {
        Self { radio, account: Account::new(), idle_at: Time::default() }
    }

    /// Charges the account for a neighbour's frame.
    pub fn heard(&mut self, now: Time, Charge { len, is_symbol, has_schedule }: Charge) {
        self.account.charge(now, &self.radio, len, is_symbol, has_schedule);
    }

    /// Charges the account for one of this station's frames, as it is written.
    pub fn written(&mut self, now: Time, charge: Charge) {
        match charge.is_symbol {
            true => self.account.charge_own_symbol(now, &self.radio, charge.len, charge.has_schedule),
            false => self.heard(now, charge),
        }
    }

    /// Adds so many copies of a frame to the backlog, as they go to the radio.
    pub fn queued(&mut self, now: Time, len: usize, copies: u32) {
        let airtime = self.radio.airtime(len) * copies;
        self.idle_at = (self.idle_at.max(now) + airtime).min(now + timers::MAX_BACKLOG);
    }

    /// Call after each symbol. A radio that is faster than it says would otherwise seem to fall behind without end.
    pub fn bound_the_backlog(&mut self, now: Time) {
        self.idle_at = self.idle_at.min(now + self.radio.airtime(MAX_DATAGRAM) * RADIO_QUEUE_FRAMES);
    }

    /// Keeps the whole account for a rollback's burst.
    pub fn reserve(&mut self, now: Time) {
        self.account.reserve(now, &self.radio);
    }

    /// When the backlog should be gone.
    pub fn idle_at(&self) -> Time {
        self.idle_at
    }

    /// On links a station alone fills its radio, so under a cap its backlog is all that counts.
    pub fn is_metered(&self) -> bool {
        self.radio.kind == RadioKind::Links && self.radio.is_capped()
    }

    /// When the backlog lets talk go on, whatever its classes have saved up.
    pub fn room_for_talk_at(&self) -> Time {
        let ahead = self.idle_at.0.saturating_sub(timers::MAX_AHEAD_OF_CAP.as_micros() as u64);
        Time(if self.is_metered() { ahead } else { 0 })
    }

    /// When the account is next in credit.
    pub fn in_credit_at(&self) -> Time {
        self.account.room_at()
    }

    /// When the account next has room for a pulled symbol.
    pub fn room_for_a_pull_at(&self, now: Time) -> Time {
        self.account.room_for_a_pull_at(now)
    }
}
