//! The one account of a radio's airtime. Every frame that a station sends or hears is charged here, at a price that the
//! current [`Limit`] sets.
//!
//! The account has two columns:
//!
//! | Column | What it counts | Who waits while it is in debt |
//! |---|---|---|
//! | *Own* | The frames that this station sends. With no limit, that is the radio's queue. | Symbols outside a schedule, and talk on capped links |
//! | *Shared* | The frames that it hears, and on a channel its own too. With no limit, it is never in debt. | On a channel, pulls, probes, the floor and [some classes](super::Class::gives_way). On links, receipts. |
//!
//! Invariants:
//! - Rollbacks and alarms are charged like any frame, and never wait. What does wait repays their debt.
//! - A liar can keep the shared column in debt, so whatever waits for that one must only slow down, and never stop.

use std::{iter, time::Duration};

use driftnet_base::{CAP_WINDOW, MAX_DATAGRAM, Radio, RadioKind, Time, TokenBucket};

use super::{limit::Limit, timers};

/// On a channel, the part of the limit that may be spent. The rest is room for a rollback's burst, and for frames that keep
/// the radio busy but are not heard, because they are lost, collide, or come from too far off.
const OF_THE_LIMIT: f64 = 0.35;
/// A schedule's spells, in which all symbols then go, are paid for in advance. Other frames may spend this part of what they leave of the limit.
const OF_WHAT_SPELLS_LEAVE: f64 = 0.6;
/// On links, frames may arrive at this many times the pace at which one station may send, which is within the headroom.
const OF_ONE_SENDERS_PACE: f64 = 1.1;
/// How many frames a radio can hold.
const RADIO_QUEUE_FRAMES: u32 = 64;

/// A frame, as far as its price goes.
#[derive(Clone, Copy)]
pub(super) struct Charge {
    pub len: usize,
    pub is_symbol: bool,
    /// A schedule is running here.
    pub has_schedule: bool,
}

pub(super) struct Account {
    limit: Limit,
    /// The radio, with the limit as its share.
    radio: Radio,
    /// When the own column is paid off.
    own: Time,
    shared: TokenBucket,
    /// What the shared column would be if there were no symbols.
    shared_talk: TokenBucket,
    /// When another station's symbol was last heard, unless this station has since found itself the only sender.
    rival_heard_at: Option<Time>,
}

impl Account {
    pub fn new(radio: Radio) -> Self {
        let column = || TokenBucket::new(savings_and_most_debt(radio.kind).0);
        Self {
            limit: Limit::new(radio),
            radio,
            own: Time::default(),
            shared: column(),
            shared_talk: column(),
            rival_heard_at: None,
        }
    }

    pub fn limit(&self) -> f64 {
        self.radio.share
    }

    pub fn terms(&self) -> &Limit {
        &self.limit
    }

    /// Later frames are charged at the new limit's price. Earlier debts stand.
    pub fn change_limit(&mut self, change: impl FnOnce(&mut Limit)) {
        change(&mut self.limit);
        self.radio = Radio { share: self.limit.share(), ..self.limit.radio };
    }

    pub fn heard(&mut self, now: Time, charge: Charge) {
        if charge.is_symbol {
            self.rival_heard_at = Some(now);
        }
        self.charge_shared(now, charge);
    }

    /// Charges so many copies of a frame, as they go to the radio.
    pub fn sent(&mut self, now: Time, charge: Charge, copies: u32) {
        self.own =
            (self.own.max(now) + self.radio.airtime(charge.len) * copies).min(now + timers::MAX_OWN_DEBT);
        if charge.is_symbol {
            // A radio that is faster than it says would otherwise seem to fall behind without end.
            self.own = self.own.min(now + self.radio.airtime(MAX_DATAGRAM) * RADIO_QUEUE_FRAMES);
            // Few of a rival's symbols may get through, so it is remembered for a cap's whole window.
            self.rival_heard_at.take_if(|at| now - *at >= CAP_WINDOW);
        }
        if self.radio.kind == RadioKind::Channel {
            self.charge_shared(now, charge);
        }
    }

    fn charge_shared(&mut self, now: Time, charge: Charge) {
        let Some(price) = self.shared_price(charge) else { return };
        let (_, most_debt) = savings_and_most_debt(self.radio.kind);
        let talk = (!charge.is_symbol).then_some(&mut self.shared_talk);
        for column in iter::once(&mut self.shared).chain(talk).filter(|it| it.ready_at() <= now + most_debt) {
            column.overdraw(now, price);
        }
    }

    /// The time in which the shared column earns the frame, unless that is free.
    fn shared_price(&self, Charge { len, is_symbol, has_schedule }: Charge) -> Option<Duration> {
        let radio = Some(&self.radio).filter(|it| it.is_capped())?;
        let allowed = match (radio.kind, has_schedule) {
            (RadioKind::Links, _) => return Some(radio.airtime(len).div_f64(OF_ONE_SENDERS_PACE)),
            (RadioKind::Channel, false) => radio.share * OF_THE_LIMIT,
            (RadioKind::Channel, true) if is_symbol => return None,
            (RadioKind::Channel, true) => (radio.share - radio.duty().get()) * OF_WHAT_SPELLS_LEAVE,
        };
        Some(radio.bare_airtime(len).div_f64(allowed))
    }

    /// Keeps a channel for a rollback's burst, for the span that a cap is judged by.
    pub fn reserve(&mut self, now: Time) {
        if self.radio.is_capped() && self.radio.kind == RadioKind::Channel {
            self.shared.refill();
            self.shared.overdraw(now, timers::CHANNEL_SAVINGS + CAP_WINDOW);
        }
    }

    /// When this station's own frames are paid for.
    pub fn own_paid_at(&self) -> Time {
        self.own
    }

    /// When the shared column is next in credit.
    pub fn in_credit_at(&self) -> Time {
        self.shared.ready_at()
    }

    /// When a delivery next has room. If a crowd's talk alone puts a channel in debt, waiting makes no room, so the only
    /// sender keeps its own pace.
    pub fn room_for_a_delivery_at(&self, now: Time) -> Time {
        let is_alone = self.radio.kind == RadioKind::Channel && self.rival_heard_at.is_none();
        if is_alone && self.shared_talk.ready_at() > now { now } else { self.in_credit_at() }
    }
}

/// How long the shared column can save up, and how far in debt it is still charged. The debt is bounded, so that the
/// account recovers soon after a liar stops.
fn savings_and_most_debt(kind: RadioKind) -> (Duration, Duration) {
    match kind {
        RadioKind::Channel => (timers::CHANNEL_SAVINGS, CAP_WINDOW),
        RadioKind::Links => (timers::LINKS_SAVINGS, timers::MAX_DEBT_ON_LINKS),
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::seconds;

    use super::*;

    const TALK: Charge = Charge { len: MAX_DATAGRAM, is_symbol: false, has_schedule: false };
    const SYMBOL: Charge = Charge { is_symbol: true, ..TALK };

    fn account(kind: RadioKind, bits_per_second: u64, share: f64) -> Account {
        Account::new(Radio { kind, bits_per_second, share })
    }

    fn debt_after_a_flood(mut account: Account, charge: Charge) -> Duration {
        (0..10_000).for_each(|_| account.heard(Time(0), charge));
        account.in_credit_at() - Time(0)
    }

    #[test]
    fn a_flood_is_forgotten_once_it_has_left_the_caps_window() {
        let debt = debt_after_a_flood(account(RadioKind::Channel, 2_000_000, 0.5), TALK);
        assert!((CAP_WINDOW..CAP_WINDOW + seconds(1)).contains(&debt));
    }

    #[test]
    fn a_pull_gives_way_to_another_sender_but_not_to_talk_alone() {
        let mut account = account(RadioKind::Channel, 100_000, 0.2);
        (0..100).for_each(|_| account.heard(Time(0), TALK));
        assert_eq!(account.room_for_a_delivery_at(Time(0)), Time(0));
        account.heard(Time(0), SYMBOL);
        account.sent(Time(0), SYMBOL, 1);
        assert!(account.room_for_a_delivery_at(Time(0)) >= Time(0) + CAP_WINDOW);
        account.sent(Time(0) + CAP_WINDOW, SYMBOL, 1);
        assert_eq!(account.room_for_a_delivery_at(Time(0)), Time(0));
    }

    #[test]
    fn the_only_sender_gives_way_to_its_own_symbols_under_any_cap() {
        for bits_per_second in [100_000, 2_000_000] {
            let mut account = account(RadioKind::Channel, bits_per_second, 0.5);
            (0..10_000).for_each(|_| account.sent(Time(0), SYMBOL, 1));
            assert!(account.room_for_a_delivery_at(Time(0)) >= Time(0) + CAP_WINDOW);
        }
    }

    #[test]
    fn with_no_limit_there_is_always_room() {
        for kind in [RadioKind::Channel, RadioKind::Links] {
            assert_eq!(debt_after_a_flood(account(kind, 2_000_000, 1.0), TALK), Duration::ZERO);
        }
    }

    #[test]
    fn a_schedules_spells_pay_for_symbols_but_not_for_talk() {
        let debts = [SYMBOL, TALK].map(|charge| {
            let account = account(RadioKind::Channel, 2_000_000, 0.5);
            debt_after_a_flood(account, Charge { has_schedule: true, ..charge })
        });
        assert!(debts[0].is_zero() && debts[1] >= CAP_WINDOW, "{debts:?}");
    }

    #[test]
    fn on_links_sending_and_receiving_do_not_hinder_each_other() {
        let mut account = account(RadioKind::Links, 2_000_000, 0.5);
        account.sent(Time(0), TALK, 1000);
        assert!(account.own_paid_at() > Time(0) + CAP_WINDOW && account.in_credit_at() == Time(0));
        (0..1000).for_each(|_| account.heard(Time(0), TALK));
        assert!(account.room_for_a_delivery_at(Time(0)) > Time(0) + seconds(1));
    }

    #[test]
    fn a_limit_that_is_lowered_prices_frames_as_that_cap_would_until_it_is_raised() {
        for kind in [RadioKind::Channel, RadioKind::Links] {
            let price = |account: &mut Account, now| {
                account.sent(now, SYMBOL, 1);
                account.own_paid_at() - now
            };
            let mut varied = account(kind, 2_000_000, 1.0);
            let free = price(&mut varied, Time(0));
            varied.change_limit(|limit| limit.room = 0.4);
            let capped = price(&mut account(kind, 2_000_000, 0.4), Time(0));
            assert!(capped > free * 2 && price(&mut varied, Time(0) + seconds(1)) == capped);
            varied.change_limit(|limit| limit.room = 1.0);
            assert_eq!(price(&mut varied, Time(0) + seconds(2)), free);
        }
    }
}
