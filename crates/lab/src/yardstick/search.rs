//! Picks the senders of one slot, by a large neighbourhood search: a greedy choice, and then many attempts to do
//! better by clearing one area and choosing its senders again.

use rand::{RngExt, seq::IndexedRandom};

use super::{
    demand::Demand,
    network::{Air, Network},
};
use crate::{scenario::Station, seed::Dice};

const ATTEMPTS: usize = 300;
/// Each greedy choice underrates each candidate by a random share of up to this, so that attempts differ.
const UNDERRATING: f32 = 0.3;

#[derive(Clone, Copy)]
struct Candidate {
    station: Station,
    /// What it added when it was last looked at. More senders seldom raise that, so it serves as an upper bound.
    gain: f32,
    rating: f32,
}

impl Candidate {
    fn score(&self) -> f32 {
        self.gain * self.rating
    }
}

pub fn best_senders<'a>(network: &'a Network, demand: &'a Demand, dice: &mut Dice) -> Air<'a> {
    let mut best = Plan::new(network, demand, []);
    let alone = |station| Candidate { station, gain: demand.best(station, &best.air).1, rating: 1.0 };
    let candidates = Vec::from_iter((0..network.size()).map(alone).filter(|candidate| candidate.gain > 0.0));
    best.extend(candidates.iter().copied(), dice);
    for _ in 0..ATTEMPTS {
        // The best of a few draws, so that areas that matter are cleared more often.
        let draws = (0..1 << dice.random_range(0..5)).filter_map(|_| candidates.choose(dice).copied());
        let Some(centre) = draws.max_by(|a, b| a.gain.total_cmp(&b.gain)) else { break };
        let radius = dice.random_range(1.0..2.5);
        let from_centre = |station| network.distance(station, centre.station);

        let kept = best.air.senders().iter().copied().filter(|&sender| from_centre(sender) > radius);
        let mut attempt = Plan::new(network, demand, kept);
        if dice.random() {
            attempt.extend([centre], dice);
        }
        attempt.extend(
            candidates.iter().copied().filter(|other| from_centre(other.station) < radius + 1.0),
            dice,
        );
        if attempt.lead_over(&best) >= 0.0 {
            best = attempt;
        }
    }
    let is_heard = |&sender: &Station| demand.best(sender, &best.air).1 > 0.0;
    Air::new(network, best.air.senders().iter().copied().filter(is_heard))
}

/// Some senders, and what each listener gets from them.
struct Plan<'a> {
    network: &'a Network,
    demand: &'a Demand,
    air: Air<'a>,
    /// By listener: the worth of what it hears.
    worth: Vec<f32>,
    /// By listener: the power that another sender may add without spoiling that.
    margin: Vec<f32>,
}

impl<'a> Plan<'a> {
    fn new(network: &'a Network, demand: &'a Demand, senders: impl IntoIterator<Item = Station>) -> Self {
        let nothing = vec![0.0; network.size()];
        let mut plan = Self {
            network,
            demand,
            air: Air::new(network, senders),
            worth: nothing.clone(),
            margin: nothing,
        };
        plan.evaluate();
        plan
    }

    fn evaluate(&mut self) {
        self.worth.fill(0.0);
        for &sender in self.air.senders() {
            let (chunk, total) = self.demand.best(sender, &self.air);
            for link in self.air.clear_links(sender).filter(|_| total > 0.0) {
                self.worth[link.to] = self.demand.worth(link.to, chunk) * link.delivery;
                self.margin[link.to] = self.air.margin(link);
            }
        }
    }

    /// Adds the best of the candidates, for as long as one brings more than it spoils.
    fn extend(&mut self, candidates: impl IntoIterator<Item = Candidate>, dice: &mut Dice) {
        let rate = |candidate| Candidate { rating: 1.0 - UNDERRATING * dice.random::<f32>(), ..candidate };
        let mut candidates = Vec::from_iter(candidates.into_iter().map(rate));
        while let Some(sender) = self.best_of(&mut candidates) {
            self.air.add(sender);
            self.evaluate();
        }
    }

    fn best_of(&self, candidates: &mut Vec<Candidate>) -> Option<Station> {
        candidates.retain(|candidate| candidate.gain > 0.0 && self.air.has_room_for(candidate.station));
        candidates.sort_unstable_by(|a, b| b.score().total_cmp(&a.score()));
        let (mut best, mut to_beat) = (None, 0.0);
        for candidate in candidates {
            if candidate.score() <= to_beat {
                break;
            }
            candidate.gain = self.demand.best(candidate.station, &self.air).1;
            if candidate.score() > to_beat {
                candidate.gain -= self.spoiled_by(candidate.station);
            }
            if candidate.score() > to_beat {
                (best, to_beat) = (Some(candidate.station), candidate.score());
            }
        }
        best
    }

    fn spoiled_by(&self, sender: Station) -> f32 {
        let listeners = self.network.power[sender].iter().zip(&self.margin).zip(&self.worth);
        listeners.map(|((power, margin), &worth)| if power > margin { worth } else { 0.0 }).sum()
    }

    /// Listener by listener, since a sum of the most urgent boats would round the least urgent away.
    fn lead_over(&self, other: &Self) -> f64 {
        self.worth.iter().zip(&other.worth).map(|(ours, theirs)| f64::from(ours - theirs)).sum()
    }
}
