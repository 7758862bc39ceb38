//! The media of all a scenario's radios, seen as one.

use std::{borrow::Cow, collections::BTreeMap};

use super::{AirUse, Medium, air::AirMeter, medium::hop_counts};
use crate::scenario::{RadioNumber, Station};

/// In the order of the radios' numbers.
pub struct Media<'a>(Vec<&'a mut Medium>);

impl<'a> Media<'a> {
    pub fn new(all: impl IntoIterator<Item = &'a mut Medium>) -> Self {
        Self(all.into_iter().collect())
    }

    /// The boats sail in this one, and the others [follow](Self::follow_the_first).
    pub fn first(&mut self) -> &mut Medium {
        self.0[0]
    }

    pub fn follow_the_first(&mut self) {
        let (first, others) = self.0.split_at_mut(1);
        others.iter_mut().for_each(|other| other.follow(first[0]));
    }

    /// The medium of that radio, or else of each.
    pub fn of(&mut self, radio: Option<RadioNumber>) -> impl Iterator<Item = &mut Medium> {
        let all = self.0.iter_mut().map(|it| &mut **it);
        all.filter(move |it| radio.is_none_or(|radio| it.settings.number == radio))
    }

    /// The stations in range of this one on any radio, in rising order. A radio that one of the two is deaf on counts
    /// only if that station is deaf on all.
    pub fn neighbours(&self, station: Station) -> Cow<'_, [Station]> {
        if let [only] = &self.0[..] {
            return only.neighbours(station).into();
        }
        let counts = |medium: &Medium, end| !medium.is_deaf(end) || self.is_deaf(end);
        let media = self.0.iter().filter(|it| counts(it, station));
        let mut near =
            Vec::from_iter(media.flat_map(|it| {
                it.neighbours(station).iter().copied().filter(move |&other| counts(it, other))
            }));
        near.sort();
        near.dedup();
        near.into()
    }

    /// Whether this station loses every frame on each radio that it has.
    pub fn is_deaf(&self, station: Station) -> bool {
        self.0[0].is_deaf(station)
            && self.0[1..].iter().all(|it| it.is_deaf(station) || it.sea.is_off(station))
    }

    /// The most hops from shore to any station that it can reach.
    pub fn hops(&self) -> usize {
        let counts = hop_counts(&self.0[0].shores, self.0[0].hearers.len(), |it| self.neighbours(it));
        counts.into_iter().flatten().max().unwrap_or(0)
    }

    pub fn sent_by(&self, station: Station) -> u64 {
        self.0.iter().map(|it| it.sent_by(station)).sum()
    }

    /// What was counted on all radios together. A link is then a pair of stations, whichever radios join them.
    pub fn air_use(&self, copy: u64) -> AirUse {
        if let [only] = &self.0[..] {
            return only.air_use(copy);
        }
        let mut pairs = BTreeMap::<_, u64>::new();
        for (ends, bytes) in self.0.iter().flat_map(|it| it.bytes_by_link()) {
            *pairs.entry(ends).or_default() += bytes;
        }
        let meters = Vec::from_iter(self.0.iter().map(|it| &it.meter));
        let busiest_share = self.0.iter().filter_map(|it| it.air_use(copy).busiest_share).reduce(f64::max);
        AirUse { busiest_share, ..AirMeter::read(&meters, pairs.into_values(), copy) }
    }
}
