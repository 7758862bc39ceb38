//! Looks for senders and their phases such that a chunk reaches every boat, with each sender sending it once.
//!
//! This is simulated annealing. A try changes a few senders around one place, and is kept if it costs little more than
//! the last. The cost counts the boats that are left out, and the rounds that a chunk takes to reach the last. A boat costs
//! more the longer it is left out, which drives the search out of dead ends.

use driftnet_base::{BoatId, Rng};
use fixedbitset::FixedBitSet;

use super::links::{Links, SHORE};
use crate::tdma::phase;

const PHASES: usize = phase::PHASES as usize;

// A boat that is left out costs one at first. The other costs were tuned on drawn fleets, in journal entries 670 and 711.
const COST_OF_A_ROUND: f64 = 1.0;
const COST_OF_A_SENDER: f64 = 0.1;
/// For each round that any sender comes later than its hops demand. This guides the search where the last boat does not.
const COST_OF_A_WAIT: f64 = 0.05;
/// A try that costs this much more is kept about one time in three.
const TEMPERATURE: f64 = 0.15;
/// After so many tries, the boats that are left out grow dearer by about `RISE`, and all earlier rises fade by `FADE`.
const TRIES_A_RISE: u32 = 100;
const RISE: f64 = 5.0;
const FADE: f64 = 0.99;
/// The share of bridges that add a sender, which takes its chunks from a near one. The rest move the near one.
const ADDED_BRIDGES: f64 = 0.75;
/// The chance that a sender which is moved must stay in range of each sender that it reached.
const KEPT_LINKS: f64 = 0.8;
/// More tries than this seldom helped.
const MAX_TRIES: u32 = 200_000;
/// Once no sender needs to wait, this many more tries go to doing with fewer senders.
const LAST_TRIES: u32 = 10_000;
/// A timetable whose chunks take more rounds than this beyond the fleet's hops is no quicker than elections alone.
const MAX_EXTRA_ROUNDS: usize = 6;

#[derive(Clone, Copy, PartialEq)]
struct Sender {
    station: usize,
    phase: usize,
}

/// Some senders, and what becomes of a chunk that they pass on.
#[derive(Clone, Default)]
struct Attempt {
    senders: Vec<Sender>,
    left_out: Vec<usize>,
    rounds: usize,
    waits: usize,
}

pub(super) struct Search {
    links: Links,
    /// For each station, those that it reaches. The ones that are nearer to shore come first, and this many are.
    neighbours: Vec<(Vec<u16>, usize)>,
    reachable: FixedBitSet,
    /// The hops of the furthest boat, which is the fewest rounds that a chunk can take.
    depth: usize,
    rng: Rng,
    tries_left: u32,
    /// What it costs to leave each station out.
    costs: Vec<f64>,
    current: Attempt,
    /// The best attempt that leaves no boat out.
    best: Option<Attempt>,
}

impl Search {
    pub fn new(links: Links) -> Self {
        let hops = &links.hops;
        let neighbours = links.reaches.iter().zip(hops).map(|(reached, &own)| {
            let (mut nearer, others): (Vec<_>, Vec<_>) =
                reached.ones().map(|it| it as u16).partition(|&it| hops[usize::from(it)] < own);
            let count = nearer.len();
            nearer.extend(others);
            (nearer, count)
        });
        let mut search = Self {
            neighbours: neighbours.collect(),
            depth: links.depth().into(),
            reachable: links.reachable(),
            // The same map gives the same timetable.
            rng: Rng::with_seed(0),
            tries_left: MAX_TRIES,
            costs: vec![1.0; hops.len()],
            current: Attempt::default(),
            best: None,
            links,
        };
        search.current = search.play(vec![Sender { station: SHORE, phase: 0 }]);
        search
    }

    pub fn is_over(&self) -> bool {
        self.tries_left == 0
    }

    pub fn has_succeeded(&self) -> bool {
        self.best.as_ref().is_some_and(|it| it.rounds <= self.depth + MAX_EXTRA_ROUNDS)
    }

    /// The senders of each phase, if the search has succeeded.
    pub fn best(&self) -> Option<[Vec<BoatId>; PHASES]> {
        let best = self.best.as_ref().filter(|_| self.has_succeeded())?;
        let of = |phase| best.senders.iter().filter(move |it| it.phase == phase);
        Some(std::array::from_fn(|phase| of(phase).map(|it| self.links.boats[it.station]).collect()))
    }

    pub fn step(&mut self) {
        let senders = self.vary();
        let attempt = self.play(senders);
        if self.cost(&attempt) < self.cost(&self.current) - TEMPERATURE * self.rng.f64().ln() {
            self.current = attempt;
            self.keep_if_best();
        }
        self.tries_left = self.tries_left.saturating_sub(1);
        if self.tries_left.is_multiple_of(TRIES_A_RISE) {
            self.costs.iter_mut().for_each(|cost| *cost = 1.0 + (*cost - 1.0) * FADE);
            let left_out = &self.current.left_out;
            left_out.iter().for_each(|&it| self.costs[it] += RISE / (left_out.len() as f64).sqrt());
        }
    }

    fn keep_if_best(&mut self) {
        let (current, rank) = (&self.current, |it: &Attempt| (it.rounds, it.senders.len()));
        if current.left_out.is_empty() && self.best.as_ref().is_none_or(|best| rank(current) < rank(best)) {
            if current.rounds <= self.depth {
                self.tries_left = self.tries_left.min(LAST_TRIES);
            }
            self.best = Some(current.clone());
        }
    }

    fn cost(&self, attempt: &Attempt) -> f64 {
        attempt.left_out.iter().map(|&it| self.costs[it]).sum::<f64>()
            + COST_OF_A_ROUND * attempt.rounds.max(self.depth) as f64
            + COST_OF_A_SENDER * attempt.senders.len() as f64
            + COST_OF_A_WAIT * attempt.waits as f64
    }

    /// The current senders, with up to three changes. Each is made where the last one was.
    fn vary(&mut self) -> Vec<Sender> {
        let (rng, mut senders) = (&mut self.rng, self.current.senders.clone());
        let left_out = rng.choice(&self.current.left_out).copied().filter(|_| rng.f64() < 0.7);
        let mut place = left_out.unwrap_or_else(|| senders[rng.usize(..senders.len())].station);
        for _ in 0..self.rng.usize(1..=3) {
            let change = if self.rng.bool() { Self::bridge } else { Self::change };
            place = change(self, &mut senders, place).unwrap_or(place);
        }
        senders
    }

    /// Adds or moves a sender so that it reaches this `place`, and returns its station. In a crowd few boats reach both the
    /// relay before and the relay after, so a boat that is drawn blindly is seldom one of them.
    fn bridge(&mut self, senders: &mut Vec<Sender>, place: usize) -> Option<usize> {
        let (Self { rng, links: Links { reaches, .. }, .. }, mut anchors) = (&mut *self, senders.clone());
        let mut candidates = reaches[place].clone();
        let is_near = |it: &Sender| it.station != place && !reaches[it.station].is_disjoint(&candidates);
        let near = rng.choice(Vec::from_iter(senders.iter().copied().filter(is_near)))?;
        let phase = if near.station == SHORE || rng.f64() < ADDED_BRIDGES {
            anchors = vec![near];
            (near.phase + 1) % PHASES
        } else {
            anchors.retain(|it| reaches[near.station].contains(it.station) && rng.f64() < KEPT_LINKS);
            rng.shuffle(&mut anchors);
            senders.retain(|&it| it != near);
            near.phase
        };
        for anchor in anchors.iter().map(|it| &reaches[it.station]) {
            if !candidates.is_disjoint(anchor) {
                candidates.intersect_with(anchor);
            }
        }
        let station = rng.choice(Vec::from_iter(candidates.ones()))?;
        Some(self.put(senders, Sender { station, phase }))
    }

    /// Adds, drops, retimes or replaces a sender near this `place`, and returns the station that it changed.
    fn change(&mut self, senders: &mut Vec<Sender>, place: usize) -> Option<usize> {
        let is_near = |it: &&Sender| it.station == place || self.links.jams[place].contains(it.station);
        let near = Vec::from_iter(senders.iter().filter(|it| it.station != SHORE).filter(is_near).copied());
        let (draw, any_phase) = (self.rng.f64(), self.rng.usize(..PHASES));
        let Some(old) = self.rng.choice(near).filter(|_| draw >= 0.35) else {
            let (all, nearer) = &self.neighbours[place];
            let among = if self.rng.bool() && *nearer > 0 { &all[..*nearer] } else { all };
            let station = usize::from(*self.rng.choice(among)?);
            let by_hops = usize::from(self.links.hops[station]) % PHASES;
            let phase = if self.rng.bool() { by_hops } else { any_phase };
            return Some(self.put(senders, Sender { station, phase }));
        };
        senders.retain(|&it| it != old);
        Some(match draw {
            ..0.45 => old.station,
            ..0.55 => self.put(senders, Sender { phase: any_phase, ..old }),
            ..0.92 => {
                let station = usize::from(*self.rng.choice(&self.neighbours[old.station].0)?);
                self.put(senders, Sender { station, ..old })
            }
            _ => self.retime_branch(senders, old),
        })
    }

    /// Moves a sender and all that it leads to by the same number of rounds.
    fn retime_branch(&mut self, senders: &mut Vec<Sender>, root: Sender) -> usize {
        let (Links { reaches, hops, .. }, mut branch, mut next) = (&self.links, vec![root], 0);
        while let Some(&Sender { station, .. }) = branch.get(next) {
            let follows =
                |it: &mut Sender| reaches[station].contains(it.station) && hops[it.station] > hops[station];
            branch.extend(senders.extract_if(.., follows));
            next += 1;
        }
        let later = self.rng.usize(1..PHASES);
        for sender in branch {
            self.put(senders, Sender { phase: (sender.phase + later) % PHASES, ..sender });
        }
        root.station
    }

    /// Adds a sender in place of any that its radio would wait for, unless that is shore. Returns its station.
    fn put(&self, senders: &mut Vec<Sender>, new: Sender) -> usize {
        let clashes = |it: &Sender| {
            it.station == new.station
                || it.phase == new.phase && self.links.jams[new.station].contains(it.station)
        };
        if !clashes(&Sender { station: SHORE, phase: 0 }) {
            senders.retain(|it| !clashes(it));
            senders.push(new);
        }
        new.station
    }

    /// Follows one chunk from shore, while the senders of every round are busy with other chunks.
    fn play(&self, senders: Vec<Sender>) -> Attempt {
        let Links { reaches, hops, .. } = &self.links;
        let (deaf, mut waiting, mut attempt) = (self.deaf(&senders), senders.clone(), Attempt::default());
        let (mut lacking, mut served) = (self.reachable.clone(), FixedBitSet::with_capacity(hops.len()));
        lacking.remove(SHORE);
        let (mut round, mut idle) = (0, 0);
        while !waiting.is_empty() {
            let phase = round % PHASES;
            idle += 1;
            for sender in waiting.extract_if(.., |it| it.phase == phase && !lacking.contains(it.station)) {
                served.union_with(&reaches[sender.station]);
                attempt.waits += round.saturating_sub(hops[sender.station].into());
                idle = 0;
            }
            round += 1;
            served.difference_with(&deaf[phase]);
            if !served.is_disjoint(&lacking) {
                attempt.rounds = attempt.rounds.max(round);
            }
            lacking.difference_with(&served);
            served.clear();
            // A sender that gets no chunk counts as one boat, and not as all that are behind it. The search can then
            // mend one place at a time.
            if idle == PHASES
                && let Some(unfed) = waiting.iter().map(|it| it.station).min_by_key(|&it| hops[it])
            {
                attempt.left_out.push(unfed);
                lacking.remove(unfed);
                (round, idle) = (hops[unfed].into(), 0);
            }
        }
        attempt.left_out.extend(lacking.ones());
        Attempt { senders, ..attempt }
    }

    /// For each phase, the stations that then send, or are in range of two senders.
    fn deaf(&self, senders: &[Sender]) -> [FixedBitSet; PHASES] {
        let nobody = || FixedBitSet::with_capacity(self.links.boats.len());
        let mut twice = nobody();
        std::array::from_fn(|phase| {
            let (mut once, mut deaf) = (nobody(), nobody());
            for sender in senders.iter().filter(|it| it.phase == phase) {
                let jammed = &self.links.jams[sender.station];
                twice.clone_from(&once);
                twice.intersect_with(jammed);
                deaf.union_with(&twice);
                deaf.insert(sender.station);
                once.union_with(jammed);
            }
            deaf
        })
    }
}
