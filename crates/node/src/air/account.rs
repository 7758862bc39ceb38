//! One account for all the air that a station on a capped channel sends and hears.
//!
//! Each class keeps to its share, and each pull to its pace, but nothing there bounds their sum. So every frame is charged
//! here, whatever it is for. While the account is overdrawn, pulls and [some classes](super::Class::gives_way) give way.
//! Records and alarms never do, and a new rollback reserves the whole account for its burst.
//!
//! A liar can keep the account overdrawn, so whatever gives way must only slow down, and never stop.

use std::iter;

use driftnet_base::{CAP_WINDOW, Radio, RadioKind, Time, TokenBucket};

use super::timers;

/// The part of the cap that may be spent. The rest is room for a rollback's burst, and for frames that keep the radio busy
/// but are not heard, because they are lost, collide, or come from too far off.
const OF_THE_CAP: f64 = 0.35;
/// A schedule's rests bound its symbols. Other frames may spend this part of what its spells leave of the cap.
const OF_WHAT_SPELLS_LEAVE: f64 = 0.6;

pub(super) struct Account {
    air: TokenBucket,
    /// What the account would be if there were no symbols.
    talk: TokenBucket,
    /// When another station's symbol was last heard, unless this station has since found itself the only sender.
    rival_heard_at: Option<Time>,
}

impl Account {
    pub fn new() -> Self {
        let bucket = || TokenBucket::new(timers::ACCOUNT_SAVINGS);
        Self { air: bucket(), talk: bucket(), rival_heard_at: None }
    }

    pub fn charge(&mut self, now: Time, radio: &Radio, len: usize, is_symbol: bool, has_schedule: bool) {
        if is_symbol {
            self.rival_heard_at = Some(now);
        }
        if !is_kept(radio) || is_symbol && has_schedule {
            return;
        }
        let allowed = match has_schedule {
            true => (radio.share - radio.duty().get()) * OF_WHAT_SPELLS_LEAVE,
            false => radio.share * OF_THE_CAP,
        };
        for bucket in iter::once(&mut self.air).chain((!is_symbol).then_some(&mut self.talk)) {
            // The debt is bounded, so that the account recovers soon after a liar stops.
            if bucket.ready_at() <= now + CAP_WINDOW {
                bucket.overdraw(now, radio.bare_airtime(len).div_f64(allowed));
            }
        }
    }

    /// Charges a symbol that this station sends. Few of a rival's may get through, so it is remembered for a cap's whole window.
    pub fn charge_own_symbol(&mut self, now: Time, radio: &Radio, len: usize, has_schedule: bool) {
        let rival_heard_at = self.rival_heard_at.filter(|&at| now - at < CAP_WINDOW);
        self.charge(now, radio, len, true, has_schedule);
        self.rival_heard_at = rival_heard_at;
    }

    /// Leaves no room for the span that a cap is judged by.
    pub fn reserve(&mut self, now: Time, radio: &Radio) {
        if is_kept(radio) {
            self.air.refill();
            self.air.overdraw(now, timers::ACCOUNT_SAVINGS + CAP_WINDOW);
        }
    }

    /// When the account is next in credit.
    pub fn room_at(&self) -> Time {
        self.air.ready_at()
    }

    /// When there is next room for a pulled symbol. If a crowd's talk alone overdraws the account, waiting makes no room, so
    /// the only sender keeps a pull's own pace.
    pub fn room_for_a_pull_at(&self, now: Time) -> Time {
        if self.talk.ready_at() > now && self.rival_heard_at.is_none() { now } else { self.room_at() }
    }
}

/// On links a station alone fills its radio, and the egress meters that.
fn is_kept(radio: &Radio) -> bool {
    radio.is_capped() && radio.kind == RadioKind::Channel
}

#[cfg(test)]
mod tests {
    use driftnet_base::{MAX_DATAGRAM, seconds};

    use super::*;

    fn room_after_a_flood(kind: RadioKind, share: f64) -> Time {
        let (radio, mut account) = (Radio { kind, bits_per_second: 2_000_000, share }, Account::new());
        (0..10_000).for_each(|_| account.charge(Time(0), &radio, MAX_DATAGRAM, false, false));
        account.room_at()
    }

    #[test]
    fn a_flood_is_forgotten_once_it_has_left_the_caps_window() {
        let debt = room_after_a_flood(RadioKind::Channel, 0.5) - Time(0);
        assert!((CAP_WINDOW..CAP_WINDOW + seconds(1)).contains(&debt));
    }

    #[test]
    fn a_pull_gives_way_to_another_sender_but_not_to_talk_alone() {
        let radio = Radio { kind: RadioKind::Channel, bits_per_second: 100_000, share: 0.2 };
        let mut account = Account::new();
        (0..100).for_each(|_| account.charge(Time(0), &radio, MAX_DATAGRAM, false, false));
        assert_eq!(account.room_for_a_pull_at(Time(0)), Time(0));
        account.charge(Time(0), &radio, MAX_DATAGRAM, true, false);
        account.charge_own_symbol(Time(0), &radio, MAX_DATAGRAM, false);
        assert!(account.room_for_a_pull_at(Time(0)) >= Time(0) + CAP_WINDOW);
        account.charge_own_symbol(Time(0) + CAP_WINDOW, &radio, MAX_DATAGRAM, false);
        assert_eq!(account.room_for_a_pull_at(Time(0)), Time(0));
    }

    #[test]
    fn the_only_sender_gives_way_to_its_own_symbols_under_any_cap() {
        for bits_per_second in [100_000, 2_000_000] {
            let radio = Radio { kind: RadioKind::Channel, bits_per_second, share: 0.5 };
            let mut account = Account::new();
            (0..10_000).for_each(|_| account.charge_own_symbol(Time(0), &radio, MAX_DATAGRAM, false));
            assert!(account.room_for_a_pull_at(Time(0)) >= Time(0) + CAP_WINDOW);
        }
    }

    #[test]
    fn with_no_cap_and_on_links_there_is_always_room() {
        assert_eq!(room_after_a_flood(RadioKind::Channel, 1.0), Time(0));
        assert_eq!(room_after_a_flood(RadioKind::Links, 0.5), Time(0));
    }
}
