//! The sightings of other traffic that a station holds, from anywhere in the fleet.
//!
//! Relayed traffic is too thin to see at the fleet's edge, and the slowest place sets a delivery's pace in any case. So
//! each sighting travels as far as the fleet reaches. Only its witness can renew it, and every hop shortens its life.

use driftnet_base::{BoatId, Time, seconds};

use super::timers;
use crate::wire::Sighting;

/// The most load that a sighting can tell of. Heavier traffic slows only the stations that are in range of it.
pub(super) const MOST_PERCENT: u8 = 20;
/// Loads are rounded up to a multiple of this, so that a sighting is renewed and not displaced.
const PERCENT_STEP: u8 = 2;
/// [`Sightings::keep_the_best`] leaves this many at most.
const MOST_KEPT: usize = 4;

#[derive(Default)]
pub(super) struct Sightings(Vec<Held>);

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Held {
    pub witness: BoatId,
    pub percent: u8,
    pub is_relayed: bool,
    until: Time,
}

impl Sightings {
    /// This station sees steady traffic, which takes so much of the air around it.
    pub fn witness(&mut self, now: Time, witness: BoatId, load: f64, is_relayed: bool) {
        let percent = ((load * 100.0).ceil() as u8).min(MOST_PERCENT).next_multiple_of(PERCENT_STEP);
        self.0.push(Held { witness, percent, is_relayed, until: now + timers::SIGHTING_LIFETIME });
        self.keep_the_best(now);
    }

    pub fn hear(&mut self, now: Time, told: &[Sighting]) {
        self.0.extend(told.iter().take(MOST_KEPT).map(|it| Held {
            witness: it.witness,
            percent: it.percent.min(MOST_PERCENT),
            is_relayed: it.is_relayed,
            until: now + seconds(it.lasts_s.into()).saturating_sub(timers::EACH_HOP),
        }));
        self.keep_the_best(now);
    }

    /// Keeps the sighting that lasts longest, the relayed one that does, the heaviest, and the heaviest of the fresh
    /// ones, which will take its place.
    pub fn keep_the_best(&mut self, now: Time) {
        let live = || self.0.iter().copied().filter(|it| now < it.until);
        let is_fresh = |it: &Held| it.until - now > timers::SIGHTING_LIFETIME / 2;
        let weight = |it: &Held| (it.percent, it.until);
        let best = [
            live().max_by_key(|it| it.until),
            live().filter(|it| it.is_relayed).max_by_key(|it| it.until),
            live().max_by_key(weight),
            live().filter(is_fresh).max_by_key(weight),
        ];
        self.0.clear();
        for held in best.into_iter().flatten() {
            self.0.extend((!self.0.contains(&held)).then_some(held));
        }
    }

    pub fn heaviest(&self) -> Option<Held> {
        self.0.iter().copied().max_by_key(|it| it.percent)
    }

    pub fn relayed(&self) -> Option<Held> {
        self.0.iter().copied().find(|it| it.is_relayed)
    }

    pub fn tell(&self, now: Time) -> Vec<Sighting> {
        let told = |&Held { witness, percent, is_relayed, until }| {
            let lasts_s = (until - now).as_secs() as u8;
            Sighting { witness, percent, is_relayed, lasts_s }
        };
        self.0.iter().map(told).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> Time {
        Time(0) + seconds(second)
    }

    #[test]
    fn two_stations_cannot_keep_a_sighting_alive_between_them() {
        let [mut one, mut other] = [(); 2].map(|()| Sightings::default());
        one.witness(at(0), BoatId(7), 0.05, false);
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
        held.witness(at(0), BoatId(1), 0.9, false);
        held.witness(at(10), BoatId(2), 0.03, true);
        (20..100).for_each(|second| held.witness(at(second), BoatId(3), 0.01, false));
        let mut known = |second| {
            held.keep_the_best(at(second));
            (held.heaviest().map(|it| (it.witness.0, it.percent)), held.relayed().is_some())
        };
        let expected =
            [(Some((1, MOST_PERCENT)), true), (Some((2, 4)), true), (Some((3, 2)), false), (None, false)];
        assert_eq!([100, 260, 300, 400].map(&mut known), expected);
    }
}
