//! What the reports say about a staged version, boiled down to counts of boats.
//!
//! Each boat has one vote, however loud its numbers. Boats inside and outside the stage are counted by the same
//! rule, and those whose bad news is still on its way dilute both sides alike.

use driftnet_release::{BoatId, Health, Score, State, Version, Watch};
use serde::{Deserialize, Serialize};

use super::Heard;

/// Boats named in the evidence, of each kind.
const NAMED: usize = 32;
/// The fewest boats whose scores can stand in for another's missing baseline: a tenth of them is then one liar.
const FEWEST_PEERS: usize = 10;

/// One boat on the roster.
#[derive(Clone, Copy)]
pub struct Witness {
    pub boat: BoatId,
    pub place: Place,
    pub heard: Heard,
    /// From its latest report.
    pub word: Option<(State, Health)>,
    /// It has said that it is down since before any stage included it.
    pub down_already: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// No stage includes it.
    Outside,
    /// The widest stage added it, and so its soak is the one that is waited for.
    Newcomer,
    Veteran,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    /// The boats that a stage includes and those that none does, whether or not they have been heard from.
    pub included: usize,
    pub outside: usize,
    /// The boats in the stage. Those that would not load the version are down.
    pub staged: Group,
    /// The boats on older versions.
    pub others: Group,
    /// Staged boats that went down during their own soak.
    pub down_in_soak: usize,
    pub refused: usize,
    /// Boats of earlier stages whose own soak is over, and how many of them are down now.
    pub proven: usize,
    pub proven_down: usize,
    /// Staged boats that are down and have not switched yet, so that the version is not to blame.
    pub down_before: usize,
    /// Staged boats that are down on the version, and were before it came to them.
    pub down_already: usize,
    /// The boats that the widest stage added, and how many of them have reported a whole soak.
    pub newcomers: usize,
    pub soaked: usize,
    /// Some of the staged boats that are down, and some of the newcomers that shore is waiting for.
    pub down: Vec<BoatId>,
    pub awaited: Vec<BoatId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Group {
    /// Only those that have been heard from.
    pub boats: usize,
    pub down: usize,
    /// Medians, for people. The verdict does not use them.
    pub score: Option<Score>,
    pub baseline: Option<Score>,
}

impl Evidence {
    pub fn gather(version: Version, watch: Watch, witnesses: &[Witness]) -> Self {
        let outside = witnesses.iter().filter(|witness| witness.place == Place::Outside).count();
        let mut evidence = Self { included: witnesses.len() - outside, outside, ..Self::default() };
        let earlier = earlier_scores(version, witnesses);
        let (corroborated, floor) = (earlier.len() > 1, floor(watch, earlier, witnesses.len()));
        let (mut staged, mut others) = (Vec::new(), Vec::new());
        for witness in witnesses {
            let low = witness.word.is_some_and(|(_, health)| {
                health.baseline.is_none() && health.score.is_some() && health.score < floor
            });
            if witness.place == Place::Newcomer {
                // A score says nothing if it cannot be found low, or is low by one boat's word. That matters
                // while there are boats left to spare.
                let needs_baseline = outside > 0 && (floor.is_none() || low && !corroborated);
                evidence.count_newcomer(version, watch, witness, needs_baseline);
            }
            let Some((state, health)) = witness.word.filter(|_| witness.heard != Heard::Never) else {
                continue;
            };
            let on_trial = health.trial == Some(version);
            let down = on_trial && (health.fell_at_s.is_some() || low && corroborated);
            if witness.place == Place::Outside {
                evidence.others.count(down);
                others.push(health);
                continue;
            }
            let runs = state.running == Some(version);
            staged.extend(runs.then_some(health));
            let refused = state.refused == Some(version);
            // Without a baseline the boat has restarted since it switched, and this is not its first soak.
            let early =
                health.baseline.and(health.fell_at_s).is_some_and(|at| (1..=watch.soak_s).contains(&at));
            let proven = witness.place == Place::Veteran && runs && health.watched_s >= watch.soak_s;
            evidence.count_staged(witness.boat, refused || runs && down, refused || early, proven);
            evidence.down_before += usize::from(down && !runs && !refused);
            evidence.down_already += usize::from(down && runs && witness.down_already);
            evidence.refused += usize::from(refused);
        }
        evidence.staged.describe(&staged);
        evidence.others.describe(&others);
        evidence
    }

    fn count_staged(&mut self, boat: BoatId, down: bool, in_soak: bool, proven: bool) {
        self.staged.count(down);
        self.proven += usize::from(proven);
        if down {
            self.down_in_soak += usize::from(in_soak);
            self.proven_down += usize::from(proven);
            name(&mut self.down, boat);
        }
    }

    fn count_newcomer(&mut self, version: Version, watch: Watch, witness: &Witness, needs_baseline: bool) {
        self.newcomers += 1;
        let covers = |(state, health): (State, Health)| {
            let telling = health.score.is_some() && (health.baseline.is_some() || !needs_baseline);
            state.running == Some(version) && telling && health.watched_s >= watch.soak_s
        };
        if witness.heard == Heard::Lately && witness.word.is_some_and(covers) {
            self.soaked += 1;
        } else {
            name(&mut self.awaited, witness.boat);
        }
    }
}

impl Group {
    fn count(&mut self, down: bool) {
        self.boats += 1;
        self.down += usize::from(down);
    }

    fn describe(&mut self, healths: &[Health]) {
        self.score = quantile(healths.iter().filter_map(|health| health.score).collect(), 2);
        self.baseline = quantile(healths.iter().filter_map(|health| health.baseline).collect(), 2);
    }
}

/// What the boats scored on older versions.
fn earlier_scores(version: Version, witnesses: &[Witness]) -> Vec<Score> {
    let earlier = |(state, health): (State, Health)| match health.baseline {
        Some(baseline) if health.trial == Some(version) => Some(baseline),
        _ => health.score.filter(|_| state.running < Some(version)),
    };
    let heard = witnesses.iter().filter(|witness| witness.heard != Heard::Never);
    heard.filter_map(|witness| earlier(witness.word?)).collect()
}

/// A boat that restarted has lost its own earlier scores. It is down if it scores a drop below what nine boats
/// in ten scored on older versions.
fn floor(watch: Watch, earlier: Vec<Score>, fleet: usize) -> Option<Score> {
    let enough = earlier.len() >= FEWEST_PEERS.min(fleet / 2);
    Some(Score::new(quantile(earlier, 10).filter(|_| enough)?.value() - watch.drop.value()))
}

/// The score that one in `parts` lies below.
fn quantile(mut scores: Vec<Score>, parts: usize) -> Option<Score> {
    let rank = scores.len() / parts;
    (!scores.is_empty()).then(|| *scores.select_nth_unstable(rank).1)
}

fn name(list: &mut Vec<BoatId>, boat: BoatId) {
    list.extend((list.len() < NAMED).then_some(boat));
}
