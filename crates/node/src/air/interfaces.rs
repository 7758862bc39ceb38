//! All of a station's radios, and the one way to shore that they share.
//!
//! A station has one count of hops, the least by any radio, and says it on all of them. So a fleet that only its radios together
//! connect has a way to shore from every boat. A slow radio counts only as a [last resort](super::last_resort).

use std::ops::{Deref, DerefMut};

use driftnet_base::{BoatId, MAX_DATAGRAM, Neighbour, Radio, RadioNumber, Time, UNREACHABLE};
use driftnet_release::{Earshot, RadioReach};

use super::{Interface, last_resort::LastResort};
use crate::context::Context;

/// In the order of their numbers. There is always a first.
pub(crate) struct Interfaces {
    all: Vec<Interface>,
    homeward: usize,
    last_resort: LastResort,
}

impl Interfaces {
    pub fn new(cx: &mut Context, radios: impl Iterator<Item = (RadioNumber, Radio)>) -> Self {
        let all = radios.enumerate().map(|(place, (number, radio))| Interface::new(cx, place, number, radio));
        let all = Vec::from_iter(all);
        let is_in_order = all.is_sorted_by(|a, b| a.number < b.number);
        assert!(is_in_order && all[0].number == RadioNumber::FIRST, "radios come in order, from the first");
        Self { last_resort: LastResort::new(all.iter().map(|it| it.radio)), all, homeward: 0 }
    }

    pub fn place_of(&self, radio: RadioNumber) -> Option<usize> {
        self.all.iter().position(|it| it.number == radio)
    }

    /// Something of which there is one for each radio, by [place](Interface::place).
    pub fn each<T>(&self, make: impl FnMut(&Interface) -> T) -> Vec<T> {
        self.all.iter().map(make).collect()
    }

    /// The radio by which reports leave for shore.
    pub fn homeward(&self) -> &Interface {
        &self.all[self.homeward]
    }

    pub fn homeward_mut(&mut self) -> &mut Interface {
        &mut self.all[self.homeward]
    }

    /// Call about once a second.
    pub fn review(&mut self, now: Time) {
        self.last_resort.review(now);
        self.count_hops();
    }

    /// Call whenever a radio's count of hops may have changed.
    pub fn count_hops(&mut self) {
        if self.all.len() == 1 {
            return;
        }
        self.last_resort.handicap(&mut self.all);
        let direct = |it: &Interface| it.neighbours.counted_hops();
        let least = self.all.iter().map(direct).fold(UNREACHABLE, u8::min);
        self.all.iter_mut().for_each(|it| it.neighbours.set_hops_elsewhere(least));
        if direct(self.homeward()) > least || self.homeward().neighbours.count() == 0 {
            let rank =
                |it: &&Interface| (direct(it), it.neighbours.count() == 0, it.radio.airtime(MAX_DATAGRAM));
            self.homeward = self.all.iter().min_by_key(rank).map_or(0, |it| it.place);
        }
    }

    /// A report has gone unanswered. The radio may have died, so the next that is as near to shore takes over.
    pub fn try_another_way(&mut self) {
        self.count_hops();
        let hops = self.homeward().neighbours.counted_hops();
        let mut in_turn = (1..self.all.len()).map(|step| &self.all[(self.homeward + step) % self.all.len()]);
        self.homeward =
            in_turn.find(|it| it.neighbours.counted_hops() == hops).map_or(self.homeward, |it| it.place);
    }

    /// What is known of a station by the radio that heard it last.
    pub fn neighbour(&self, boat: BoatId) -> Option<&Neighbour> {
        self.all.iter().filter_map(|it| it.neighbours.get(boat)).max_by_key(|it| it.heard_at)
    }

    /// Each station that is in range of any radio, once.
    pub fn neighbours(&self) -> impl Iterator<Item = (BoatId, &Neighbour)> {
        let entries = self.all.iter().flat_map(|it| it.neighbours.iter());
        entries.filter(|&(boat, entry)| {
            self.all.len() == 1 || self.neighbour(boat).is_some_and(|latest| std::ptr::eq(latest, entry))
        })
    }

    pub fn neighbour_count(&self) -> usize {
        if let [only] = &self.all[..] { only.neighbours.count() } else { self.neighbours().count() }
    }

    pub fn has_neighbours(&self) -> bool {
        self.all.iter().any(|it| it.neighbours.count() > 0)
    }

    /// What a report says of the radios, which is nothing if there is only one.
    pub fn reach(&self) -> Vec<RadioReach> {
        let of = |Interface { number, neighbours, .. }: &Interface| {
            let reach = match neighbours.count() {
                0 => Earshot::Nobody,
                _ if neighbours.direct_hops() > neighbours.hops() => Earshot::Neighbours,
                _ => Earshot::Shoreward,
            };
            RadioReach { radio: *number, reach }
        };
        if self.all.len() > 1 { self.each(of) } else { Vec::new() }
    }

    /// The frame key has been replaced, so each neighbour must show that it has the new one.
    pub fn rekeyed(&mut self) {
        self.all.iter_mut().for_each(|it| it.neighbours.rekeyed());
    }
}

impl Deref for Interfaces {
    type Target = [Interface];

    fn deref(&self) -> &[Interface] {
        &self.all
    }
}

impl DerefMut for Interfaces {
    fn deref_mut(&mut self) -> &mut [Interface] {
        &mut self.all
    }
}
