//! The sightings of other traffic that a station holds, from anywhere in the fleet.
//!
//! Relayed traffic is too thin to see at the fleet's edge, and the slowest place sets a delivery's pace in any case. So
//! each sighting travels as far as the fleet reaches. Only its witness can renew it, and every hop shortens its life.
//!
//! A station that has just started cannot know that the channel is silent, so it also heeds *early* sightings, which
//! rest on a few seconds. Other stations ignore those, or each boat's boot would slow the fleet.

use driftnet_base::{BoatId, MAX_DATAGRAM, Time, seconds};

use super::timers;
use crate::wire::Sighting;

/// The most load that a sighting can tell of. Heavier traffic slows only the stations that are in range of it.
pub(super) const MOST_PERCENT: u8 = 20;
/// Lengths are rounded to a multiple of this many bytes, so that neighbours agree on the period.
const LENGTH_STEP: usize = 200;
/// [`Sightings::keep_the_best`] leaves this many at most.
const MOST_KEPT: usize = 6;

#[derive(Default)]
pub(super) struct Sightings {
    held: Vec<Held>,
    /// Early sightings count until then, or until a sure one comes.
    early_until: Time,
}

/// The traffic around one station.
#[derive(Clone, Copy)]
pub(super) struct Seen {
    pub load: f64,
    pub is_relayed: bool,
    /// The mean bytes in a frame.
    pub length: usize,
    pub is_early: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Held {
    pub witness: BoatId,
    pub percent: u8,
    pub is_relayed: bool,
    length: u8,
    pub is_early: bool,
    until: Time,
}

impl Sightings {
    /// For a station that starts `now`.
    pub fn new(now: Time) -> Self {
        Self { held: Vec::new(), early_until: now + timers::EARLY }
    }

    /// This station sees traffic.
    pub fn witness(&mut self, now: Time, witness: BoatId, Seen { load, is_relayed, length, is_early }: Seen) {
        let percent = ((load * 100.0).ceil() as u8).min(MOST_PERCENT);
        let length = ((length + LENGTH_STEP / 2) / LENGTH_STEP).max(1) as u8;
        let until = if is_early { self.early_until } else { now + timers::SIGHTING_LIFETIME };
        self.held.push(Held { witness, percent, is_relayed, length, is_early, until });
        self.keep_the_best(now);
    }

    pub fn hear(&mut self, now: Time, told: &[Sighting]) {
        self.held.extend(told.iter().take(MOST_KEPT).map(|it| Held {
            witness: it.witness,
            percent: it.percent.min(MOST_PERCENT),
            is_relayed: it.is_relayed,
            length: it.length,
            is_early: it.is_early,
            until: now + seconds(it.lasts_s.into()).saturating_sub(timers::EACH_HOP),
        }));
        self.keep_the_best(now);
    }

    /// Keeps the sighting that lasts longest, the relayed one that does, the heaviest, and the one with the longest
    /// frames. Also keeps the fresh ones that will take the places of those two.
    pub fn keep_the_best(&mut self, now: Time) {
        let is_unsure = now < self.early_until && self.held.iter().all(|it| it.is_early);
        let counts = |it: &Held| now < it.until && (is_unsure || !it.is_early);
        let live = || self.held.iter().copied().filter(counts);
        let is_fresh = |it: &Held| it.until - now > timers::SIGHTING_LIFETIME / 2;
        let weight = |it: &Held| (it.percent, it.until);
        let length = |it: &Held| (it.length, it.until);
        let best = [
            live().max_by_key(|it| it.until),
            live().filter(|it| it.is_relayed).max_by_key(|it| it.until),
            live().max_by_key(weight),
            live().filter(is_fresh).max_by_key(weight),
            live().max_by_key(length),
            live().filter(is_fresh).max_by_key(length),
        ];
        self.held.clear();
        for held in best.into_iter().flatten() {
            self.held.extend((!self.held.contains(&held)).then_some(held));
        }
    }

    pub fn heaviest(&self) -> Option<Held> {
        self.held.iter().copied().max_by_key(|it| it.percent)
    }

    pub fn relayed(&self) -> Option<Held> {
        self.held.iter().copied().find(|it| it.is_relayed)
    }

    /// The bytes in the longest frames that anyone has seen.
    pub fn longest(&self) -> usize {
        (self.held.iter().map(|it| usize::from(it.length)).max().unwrap_or(0) * LENGTH_STEP).min(MAX_DATAGRAM)
    }

    pub fn tell(&self, now: Time) -> Vec<Sighting> {
        let told = |&Held { witness, percent, is_relayed, length, is_early, until }| {
            let lasts_s = (until - now).as_secs() as u8;
            Sighting { witness, percent, is_relayed, length, is_early, lasts_s }
        };
        self.held.iter().map(told).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> Time {
        Time(0) + seconds(second)
    }

    fn seen(load: f64, is_relayed: bool) -> Seen {
        Seen { load, is_relayed, length: 200, is_early: false }
    }

    #[test]
    fn long_frames_are_remembered_beside_heavier_and_fresher_sightings_until_they_lapse() {
        let (mut far, mut held) = (Sightings::default(), Sightings::default());
        far.witness(at(0), BoatId(1), Seen { length: 1400, ..seen(0.01, false) });
        held.hear(at(0), &far.tell(at(0)));
        let longest = [100, 300].map(|second| {
            held.witness(at(second), BoatId(2), seen(0.1, true));
            held.longest()
        });
        assert_eq!(longest, [1400, 200]);
    }

    #[test]
    fn an_early_sighting_counts_only_while_its_hearer_has_just_started_too() {
        let started = |second| Sightings::new(at(second));
        let mut witness = started(100);
        witness.witness(at(103), BoatId(1), Seen { is_early: true, ..seen(0.01, true) });
        let is_heeded = |start, second| {
            let mut hearer = started(start);
            hearer.hear(at(104), &witness.tell(at(104)));
            hearer.keep_the_best(at(second));
            hearer.heaviest().is_some()
        };
        assert!(is_heeded(90, 104) && !is_heeded(90, 150) && !is_heeded(0, 104));
        witness.witness(at(126), BoatId(1), seen(0.01, false));
        assert!(witness.relayed().is_none());
    }

    #[test]
    fn two_stations_cannot_keep_a_sighting_alive_between_them() {
        let [mut one, mut other] = [(); 2].map(|()| Sightings::default());
        one.witness(at(0), BoatId(7), seen(0.05, false));
        let is_held = |&second: &u64| {
            other.hear(at(second + 1), &one.tell(at(second)));
            one.hear(at(second + 2), &other.tell(at(second + 1)));
            one.heaviest().is_some()
        };
        assert_eq!((0..1000).step_by(2).take_while(is_held).last(), Some(252));
    }

    #[test]
    fn a_light_fresh_sighting_hides_neither_a_heavy_one_nor_a_relayed_one_and_outlasts_both() {
        let mut held = Sightings::default();
        held.witness(at(0), BoatId(1), seen(0.9, false));
        held.witness(at(10), BoatId(2), seen(0.03, true));
        (20..100).for_each(|second| held.witness(at(second), BoatId(3), seen(0.01, false)));
        let mut known = |second| {
            held.keep_the_best(at(second));
            (held.heaviest().map(|it| (it.witness.0, it.percent)), held.relayed().is_some())
        };
        let expected =
            [(Some((1, MOST_PERCENT)), true), (Some((2, 3)), true), (Some((3, 1)), false), (None, false)];
        assert_eq!([100, 260, 300, 400].map(&mut known), expected);
    }
}
