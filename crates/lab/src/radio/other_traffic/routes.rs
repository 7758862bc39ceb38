//! Who sends to whom, and how often.
//!
//! The rates are those at which the busiest place would have the scenario's share if every first try succeeded. No rates
//! give every place of a real fleet just the same share, so for `even` it is their mean that has it.

use std::{iter::successors, ops::Range};

use rand::{RngExt, seq::IndexedRandom};

use super::Message;
use crate::{
    radio::Medium,
    scenario::{Chart, Pattern, RadioKind, Station},
    seed::Dice,
};

/// Somewhere that has a share of the air: a station on a channel, or on links its sending or its receiving side.
pub(super) type Place = usize;

/// Each round brings the places of `even` nearer to the same share, and the rates of some boats nearer to nothing.
const LEVELLING_ROUNDS: usize = 30;
const TRIMMING_ROUNDS: usize = 5;
/// A place with this much of the highest load is among the busiest. Their mean is steadier to measure than their maximum.
const NEARLY_BUSIEST: f64 = 0.95;

/// The places that a frame keeps busy.
pub(super) fn places(medium: &Medium, from: Station, to: Station) -> impl Iterator<Item = Place> {
    let (hearers, receiver) = match medium.settings.kind {
        RadioKind::Channel => (&medium.hearers[from][..], None),
        RadioKind::Links => (&[][..], Some(medium.hearers.len() + to)),
    };
    hearers.iter().copied().chain([from]).chain(receiver)
}

pub(super) struct Routes {
    boats: Range<Station>,
    is_relayed: bool,
    /// The [`Medium::placings`] that all this is from.
    placing: u64,
    /// Each boat's addressee, which for relayed messages is nearer to a shore.
    next: Vec<Option<Station>>,
    /// For each station, the messages a microsecond of it and of all the stations before it.
    running_rates: Vec<f64>,
    /// The places by which the share is judged, each with the share that those rates give it.
    pub gauges: Vec<(Place, f64)>,
}

/// The airtime that one of a boat's messages takes at each place. A place may be listed more than once.
type Footprint = Vec<(Place, f64)>;

impl Routes {
    pub fn new(chart: &Chart) -> Self {
        Self {
            boats: chart.boats(),
            is_relayed: false,
            placing: 0,
            next: vec![None; chart.stations().len()],
            running_rates: Vec::new(),
            gauges: Vec::new(),
        }
    }

    /// Catches up with where the stations are. A boat keeps its addressee for as long as that will do.
    pub fn follow(&mut self, medium: &Medium, dice: &mut Dice) {
        if std::mem::replace(&mut self.placing, medium.placings) == medium.placings {
            return;
        }
        let (settings, hops) = (medium.settings.other_traffic, medium.hop_counts());
        self.is_relayed = settings.pattern == Pattern::Relayed;
        for boat in self.boats.clone() {
            let will_do = |&other: &Station| !self.is_relayed || hops[other] < hops[boat];
            let choice = Vec::from_iter(medium.hearers[boat].iter().copied().filter(will_do));
            let kept = self.next[boat].filter(|next| choice.contains(next));
            self.next[boat] = kept.or_else(|| choice.choose(dice).copied());
        }
        let footprints = Vec::from_iter((0..self.next.len()).map(|boat| self.footprint(medium, boat)));
        let mut rates = Vec::from_iter(self.next.iter().map(|next| f64::from(next.is_some())));
        let is_even = settings.pattern == Pattern::Even;
        if is_even {
            level(&footprints, &mut rates);
        }
        let loads = loads(&footprints, &rates);
        let highest = loads.iter().copied().fold(0.0, f64::max);
        let least = if is_even { 0.0 } else { NEARLY_BUSIEST * highest };
        self.gauges = loads.iter().copied().enumerate().filter(|&(_, load)| load > least).collect();
        let gauged = if is_even { loads.iter().sum::<f64>() / self.gauges.len() as f64 } else { highest };
        let scale = if self.gauges.is_empty() { 0.0 } else { settings.share.0 / gauged };
        self.gauges.iter_mut().for_each(|(_, load)| *load *= scale);
        let add = |sum: &mut f64, rate: &f64| {
            *sum += rate * scale;
            Some(*sum)
        };
        self.running_rates = rates.iter().scan(0.0, add).collect();
    }

    fn footprint(&self, medium: &Medium, boat: Station) -> Footprint {
        let (frame, acknowledgement) =
            (medium.other_airtime(boat) as f64, medium.acknowledgement_airtime(boat) as f64);
        let one_way = |from, to, part: f64| {
            let (back_from, back_to) =
                if medium.settings.kind == RadioKind::Links { (from, to) } else { (to, from) };
            let there = places(medium, from, to).map(move |place| (place, part * frame));
            there.chain(places(medium, back_from, back_to).map(move |place| (place, part * acknowledgement)))
        };
        let hops = self.way_from(boat).filter_map(|from| Some((from, self.next[from]?)));
        match self.is_relayed {
            true => {
                hops.flat_map(|(far, near)| one_way(far, near, 0.5).chain(one_way(near, far, 0.5))).collect()
            }
            false => hops.take(1).flat_map(|(from, to)| one_way(from, to, 1.0)).collect(),
        }
    }

    /// The boat, its addressee, and so on. Only the way of a relayed message has an end.
    fn way_from(&self, boat: Station) -> impl Iterator<Item = Station> {
        successors(Some(boat), |&station| self.next[station])
    }

    /// Messages a microsecond, in the whole fleet.
    pub fn rate(&self) -> f64 {
        self.running_rates.last().copied().unwrap_or(0.0)
    }

    /// Where a new message starts, and whose it is. Shore sends half of the relayed ones.
    pub fn draw(&self, dice: &mut Dice) -> (Station, Station) {
        let throw = dice.random_range(0.0..self.rate());
        let boat = self.running_rates.partition_point(|&sum| sum <= throw);
        let shore = (self.is_relayed && dice.random()).then(|| self.way_from(boat).last()).flatten();
        (shore.unwrap_or(boat), boat)
    }

    /// `None` if the routes have changed, and no longer lead on from here.
    pub fn next_hop(&self, from: Station, message: &Message) -> Option<Station> {
        match message.is_from_shore {
            true => self.way_from(message.boat).find(|&station| self.next[station] == Some(from)),
            false => self.next[from],
        }
    }

    pub fn ends_at(&self, station: Station, message: &Message) -> bool {
        match message.is_from_shore {
            true => station == message.boat,
            false => !self.is_relayed || !self.boats.contains(&station),
        }
    }
}

fn loads(footprints: &[Footprint], rates: &[f64]) -> Vec<f64> {
    let mut loads = vec![0.0; 2 * footprints.len()];
    for (footprint, rate) in footprints.iter().zip(rates) {
        footprint.iter().for_each(|&(place, airtime)| loads[place] += rate * airtime);
    }
    loads
}

/// Brings every place near to a load of one. Each boat's rate is divided by the mean load of the places that it
/// reaches, and in the last rounds by the highest, so that no place stands out.
fn level(footprints: &[Footprint], rates: &mut [f64]) {
    for round in 0..LEVELLING_ROUNDS + TRIMMING_ROUNDS {
        let loads = loads(footprints, rates);
        for (footprint, rate) in footprints.iter().zip(&mut *rates).filter(|(_, rate)| **rate > 0.0) {
            *rate /= if round < LEVELLING_ROUNDS {
                let weighted: f64 = footprint.iter().map(|&(place, airtime)| loads[place] * airtime).sum();
                weighted / footprint.iter().map(|(_, airtime)| airtime).sum::<f64>()
            } else {
                footprint.iter().map(|&(place, _)| loads[place]).fold(0.0, f64::max)
            };
        }
    }
}
