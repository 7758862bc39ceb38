//! Elects one round's senders. Together the boats run a greedy choice: the best sender first, then the next
//! that does more good than it spoils, and so on.
//!
//! At the roll call each boat bids the good that it could do. In each later step a boat claims the round if
//! few free neighbours bid more, and withdraws if stronger claims leave it too little. Rivals that matter are
//! often hidden from each other, so the listeners between them echo their claims.

use std::cmp::Reverse;

use driftnet_release::{BitSet, BoatId};

use super::{
    blending,
    neighbour::{Neighbour, Scale},
    neighbourhood::Neighbourhood,
    plan::Plan,
    reserve::Reserve,
    schedule::STEPS,
};
use crate::wire::Claim;

/// A score is this many times a logarithm.
const SCALE: f64 = 32.0;
/// How much a score favours a sender that suits all of its neighbours, since it silences them all.
const TIDINESS: f64 = 2.0;
/// A claim must bring this many times the good that it spoils, and this share of the good it could do alone.
const HARM: f64 = 2.0;
const LEAST_SHARE: f64 = 0.2;
/// By how much, for each step gone, a newcomer must outscore a claim to ignore it. Late changes go unheard.
const STICKINESS: u16 = 4;
/// A smaller change of score is not worth telling.
const SAME_SCORE: u16 = 3;
/// A boat claims once fewer than `IMPATIENCE^(step - 1)` free neighbours have bid more.
const IMPATIENCE: f64 = 2.0;
/// A late withdrawal frees a whole crowd at once. So a boat also waits while this many bid more, to the power of
/// the steps that are left to sort them out.
const SORTED_A_STEP: f64 = 3.0;

/// For this many steps a change is news. It is then told by its owner this often a step, and echoed this often
/// by all of the owner's neighbours together; two claims that clash, this often by all who hear both.
const NEWS_FOR: usize = 3;
const OWN_REPEATS: f64 = 1.5;
const ECHOES: f64 = 4.0;
const ALARMS: f64 = 3.0;
/// The most that a claim's revision can rise in one step.
const REVISIONS: usize = 3;
const MAX_ECHOED: usize = 8;
const MAX_KNOWN: usize = 64;

pub(super) struct Election {
    id: BoatId,
    pub own: Claim,
    pub step: usize,
    /// From this boat's [`Thrift`](super::thrift::Thrift).
    pub most_jammed: Option<f64>,
    own_changed: usize,
    /// Strongest first, once settled.
    known: Vec<Known>,
}

struct Known {
    boat: BoatId,
    claim: Claim,
    is_neighbour: bool,
    changed: usize,
    /// Claimed, and not overridden by a stronger claim next to it.
    stands: bool,
}

/// A sender out of our range that our radio may yet defer to.
#[derive(Clone, Copy)]
pub(super) struct Rival {
    pub boat: BoatId,
    pub overlap: f64,
    pub is_stronger: bool,
}

impl Election {
    pub fn new(id: BoatId) -> Self {
        Self { id, own: Claim::default(), step: 0, most_jammed: None, own_changed: 0, known: Vec::new() }
    }

    pub fn learn(&mut self, around: &Neighbourhood, boat: BoatId, claim: Claim) {
        if usize::from(claim.revision) > REVISIONS * (self.step + 2) {
            return;
        }
        if boat == self.id {
            if claim.revision > self.own.revision
                || claim.revision == self.own.revision && claim.is_made() && claim != self.own
            {
                // We never said that. A later revision takes it back.
                self.own.revision = claim.revision + 1 + u8::from(claim.is_made() == self.own.is_made());
            }
            if claim.revision < self.own.revision {
                self.own_changed = self.step;
            }
        } else if let Some(known) = self.known.iter_mut().find(|known| known.boat == boat) {
            // Whichever of us is behind, it is worth saying again.
            if claim.revision != known.claim.revision {
                known.changed = self.step;
            }
            known.claim = std::cmp::max_by_key(claim, known.claim, |claim| claim.revision);
        } else if claim.revision > 0 && self.known.len() < MAX_KNOWN {
            let is_neighbour = around.get(boat).is_some();
            self.known.push(Known { boat, claim, is_neighbour, changed: self.step, stands: false });
        }
    }

    /// The other boats that will send, as far as we know.
    pub fn winners(&self) -> impl Iterator<Item = (BoatId, Claim)> {
        self.known.iter().filter(|known| known.stands).map(|known| (known.boat, known.claim))
    }

    /// The share of the plan's good that they would jam.
    fn jammed(&self, around: &Neighbourhood, plan: &Plan) -> f64 {
        let is_jammed = |boat: &Neighbour| self.winners().any(|(winner, _)| boat.hears(winner));
        let jammed = around.boats().iter().zip(&plan.good).filter(|(boat, _)| is_jammed(boat));
        jammed.map(|(_, good)| good).sum::<f64>() / plan.good.iter().sum::<f64>()
    }

    /// The likeliest to slow us: the nearest that has not been cleared, even if we share no neighbour.
    pub fn nearest_rival(&self, around: &Neighbourhood, reserve: &Reserve) -> Option<Rival> {
        let rivals =
            self.known.iter().filter(|known| known.stands && !known.is_neighbour).map(|known| Rival {
                boat: known.boat,
                overlap: around.overlap(known.boat),
                is_stronger: (known.claim.score, known.boat) > self.rank(),
            });
        let suspicion = |rival: &Rival| rival.overlap + f64::from(!reserve.is_clear_of(rival.boat));
        rivals.filter(|rival| suspicion(rival) > 0.0).max_by(|a, b| suspicion(a).total_cmp(&suspicion(b)))
    }

    /// Bids, claims or withdraws, by what is known now.
    pub fn decide(
        &mut self,
        around: &Neighbourhood,
        plan: &Plan,
        scale: &Scale,
        reserve: &Reserve,
        may_claim: bool,
    ) {
        self.settle(around);
        let (before, claimed) = (self.own, self.own.is_made());
        let (score, chunk) = (score(around, plan), plan.main.0);
        if !claimed || chunk != before.chunk || score.abs_diff(before.score) > SAME_SCORE {
            self.own = Claim { score, chunk, xor: plan.xor, ..before };
        }
        let handicap = if claimed { 0 } else { STICKINESS * self.step as u16 };
        let stronger =
            |known: &&Known| (known.claim.score.saturating_add(handicap), known.boat) > self.rank();
        let stronger: Vec<_> = self.known.iter().filter(|known| known.stands).filter(stronger).collect();
        let claims = (claimed || may_claim && self.is_our_turn(around, &stronger))
            && !stronger.iter().any(|known| known.is_neighbour || reserve.forbids(known.boat, around))
            && is_worth_it(around, plan, scale, &stronger)
            && self.most_jammed.is_none_or(|most| self.jammed(around, plan) <= most);
        if claims != claimed || claims && self.own != before {
            self.own.revision = before.revision.saturating_add(if claims == claimed { 2 } else { 1 });
            self.own_changed = self.step;
        }
    }

    /// How many ballots this boat should send in this step, on average.
    pub fn urge(&self, around: &Neighbourhood, needs: &BitSet) -> f64 {
        let own = match self.own.revision > 0 && self.is_news(self.own_changed) {
            true => OWN_REPEATS,
            false => f64::from(self.own.is_made()),
        };
        let near = || self.known.iter().filter(|known| known.is_neighbour);
        let news =
            near().any(|known| (known.stands || !known.claim.is_made()) && self.is_news(known.changed));
        let echo = if news { ECHOES / around.boats().len() as f64 } else { 0.0 };
        let mut heard = near().filter(|known| known.stands);
        let clash = heard.next().zip(heard.next()).filter(|(a, b)| {
            [a.claim, b.claim]
                .iter()
                .any(|claim| claim.xor.with(claim.chunk).any(|chunk| needs.contains(chunk)))
        });
        let witnesses = clash
            .and_then(|(a, b)| Some(around.get(a.boat)?.hears.common(&around.get(b.boat)?.hears).count()));
        own.max(echo).max(witnesses.map_or(0.0, |witnesses| ALARMS / witnesses.max(1) as f64))
    }

    /// The claims to pass on: of neighbours, and of boats that a neighbour hears.
    pub fn echoes(&self, around: &Neighbourhood) -> [Vec<(BoatId, Claim)>; 2] {
        let matters =
            |known: &&Known| known.is_neighbour || around.boats().iter().any(|boat| boat.hears(known.boat));
        let mut known: Vec<_> = self.known.iter().filter(matters).collect();
        known.sort_by_key(|k| {
            Reverse((k.is_neighbour && k.stands, k.is_neighbour && self.is_news(k.changed), k.changed))
        });
        known.truncate(MAX_ECHOED);
        [true, false]
            .map(|near| known.iter().filter(|k| k.is_neighbour == near).map(|k| (k.boat, k.claim)).collect())
    }

    fn settle(&mut self, around: &Neighbourhood) {
        self.known.sort_by_key(|known| Reverse((known.claim.score, known.boat)));
        for at in 0..self.known.len() {
            let (stronger, rest) = self.known.split_at_mut(at);
            let overridden =
                stronger.iter().any(|other| other.stands && around.adjacent(other.boat, rest[0].boat));
            rest[0].stands = rest[0].claim.is_made() && !overridden;
        }
    }

    fn is_our_turn(&self, around: &Neighbourhood, stronger: &[&Known]) -> bool {
        let rivals = around.boats().iter().filter(|boat| {
            (boat.bid, boat.id) > self.rank()
                && !stronger.iter().any(|known| boat.hears(known.boat))
                && !self.known.iter().any(|known| known.boat == boat.id)
        });
        let steps_left = (STEPS - 1 - self.step) as i32;
        (rivals.count() as f64) < IMPATIENCE.powi(self.step as i32 - 1).min(SORTED_A_STEP.powi(steps_left))
    }

    fn rank(&self) -> (u16, BoatId) {
        (self.own.score, self.id)
    }

    fn is_news(&self, changed: usize) -> bool {
        self.step <= changed + NEWS_FOR
    }
}

fn score(around: &Neighbourhood, plan: &Plan) -> u16 {
    let good: f64 = plan.good.iter().sum();
    let weight: f64 = around.boats().iter().map(|boat| boat.weight).sum();
    // The 16 keeps the smallest good above zero.
    if good > 0.0 {
        (SCALE * (16.0 + good.ln() + TIDINESS * (good / weight).ln())).max(1.0) as u16
    } else {
        0
    }
}

/// We would serve the neighbours that hear no stronger sender, and jam those that hear exactly one.
fn is_worth_it(around: &Neighbourhood, plan: &Plan, scale: &Scale, stronger: &[&Known]) -> bool {
    let (mut served, mut spoilt) = (0.0, 0.0);
    for (boat, good) in around.boats().iter().zip(&plan.good) {
        let mut heard = stronger.iter().filter(|known| boat.hears(known.boat));
        match (heard.next(), heard.next()) {
            (None, _) => served += good,
            (Some(sender), None) => {
                spoilt += blending::benefit(boat, sender.claim.chunk, sender.claim.xor, u32::MAX, scale)
                    .map_or(0.0, |b| b.1)
            }
            (Some(_), Some(_)) => {}
        }
    }
    served > HARM * spoilt && served > LEAST_SHARE * plan.good.iter().sum::<f64>()
}
