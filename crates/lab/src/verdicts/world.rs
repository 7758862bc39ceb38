//! One telling of a story: which boats it befalls, and what each would score at each moment on the old version.

use std::ops::Range;

use driftnet_base::{BoatId, Coordinates, Position, Rng};
use driftnet_verdict::{Candidate, Order, Style, cohort_size, draw};
use rand::{RngExt, seq::SliceRandom};

use super::story::{Absence, Harm, Storm, Story, Who};
use crate::{
    seed::{Dice, dice},
    sickness::standard_normal,
};

/// The world moves in steps of this many seconds, and ends 80 minutes after the first stage of its last release.
pub const TICK: i32 = 10;
pub const END: i32 = 4800;
/// The tour visits clusters of this many boats in turn.
const CLUSTER: usize = 30;
/// The share of the boats near each other on the tour that are in radio range of each other. A guess.
const IN_RANGE: f64 = 0.6;
/// Noise is drawn from a pool of this many values, which is much quicker than making each anew.
const POOL: usize = 1 << 14;

pub struct World {
    pub story: Story,
    pub seed: u64,
    pub boats: Vec<Fate>,
    pub positions: Vec<(BoatId, Position)>,
    /// Standard normal values, and the story's noise.
    normal: Vec<f64>,
    noise: Vec<f64>,
}

/// What the story holds for one boat.
#[derive(Clone, Default)]
pub struct Fate {
    pub is_canary: bool,
    /// The releases that do it their harm.
    harmed_by: Vec<usize>,
    pub is_liar: bool,
    pub is_restarted: bool,
    pub is_excused: bool,
    pub is_behind_relay: bool,
    outages: Vec<Range<i32>>,
    absences: Vec<(Absence, Range<i32>)>,
    level: f64,
    /// How much it feels a storm, where 1 is usual.
    pub feels: f64,
    /// In step with the story's storms: how deep each is here, and how late it comes.
    storms: Vec<(f64, f64)>,
}

/// Each kind of throw has its own stream.
#[derive(Clone, Copy)]
pub enum Throw {
    Noise,
    Wander,
    Delivery,
    Delay,
    Loss,
    Power,
    Failure,
    Range,
    List,
    Check,
    Window,
    Word,
}

pub fn id(boat: usize) -> BoatId {
    BoatId(boat as u16 + 1)
}

pub fn index(id: BoatId) -> usize {
    usize::from(id.0) - 1
}

impl World {
    pub fn new(story: Story, seed: u64) -> Self {
        let dice = &mut dice(seed, "world", 0);
        let normal: Vec<_> = (0..POOL).map(|_| standard_normal(dice)).collect();
        let tailed = |dice: &mut Dice| {
            standard_normal(dice) / (0..3).map(|_| standard_normal(dice).powi(2)).sum::<f64>().sqrt()
        };
        let noise = normal.iter().map(|&it| if story.scores.has_heavy_tails { tailed(dice) } else { it });
        let noise = noise.map(|it| it * story.scores.noise).collect();
        let boats = vec![Fate::default(); story.boats];
        let mut world = Self { boats, positions: Vec::new(), story, seed, normal, noise };
        world.cast();
        world.place(dice);
        world
    }

    /// Shore's lots. The world draws the first stage with them too, so that a story can be about the canaries.
    pub fn lots(&self) -> Rng {
        Rng::with_seed(self.seed)
    }

    fn cast(&mut self) {
        let fleet = self.story.boats;
        let tour: Vec<_> =
            (0..fleet).map(|boat| Candidate { kind: 0, id: id(boat), is_heard: true }).collect();
        let order = Order {
            fleet,
            size: cohort_size(fleet, self.story.stages[0]),
            pinned: &[],
            named: &[],
            style: Style::ByHand,
        };
        let canaries = draw(&order, &[], &tour, &mut self.lots()).ok().and_then(|cohort| cohort.boats);
        for (boat, fate) in self.boats.iter_mut().enumerate() {
            fate.is_canary = canaries.as_ref().is_none_or(|canaries| canaries.contains(id(boat).0));
        }
        let story = self.story.clone();
        for (index, release) in story.releases().enumerate() {
            self.mark(release.harmed, "harmed", |fate| fate.harmed_by.push(index));
        }
        for (who, absence, during) in story.absences {
            self.mark(who, &format!("{absence:?}"), |fate| fate.absences.push((absence, during.clone())));
        }
        self.mark(story.liars.0, "liars", |fate| fate.is_liar = true);
        self.mark(story.restarts.0, "restarted", |fate| fate.is_restarted = true);
        self.mark(story.excused.0, "excused", |fate| fate.is_excused = true);
        self.mark(story.relay.0, "relay", |fate| fate.is_behind_relay = true);
        for (who, during) in story.outages {
            self.mark(who, "outage", |fate| fate.outages.push(during.clone()));
        }
    }

    fn mark(&mut self, who: Who, purpose: &str, mark: impl Fn(&mut Fate)) {
        self.choose(who, purpose).into_iter().for_each(|boat| mark(&mut self.boats[boat]));
    }

    fn choose(&self, who: Who, purpose: &str) -> Vec<usize> {
        let all = 0..self.boats.len();
        match who {
            Who::Nobody => Vec::new(),
            Who::All => all.collect(),
            Who::Island(size) => {
                let first = dice(self.seed, "island", size as u64).random_range(0..=all.len() - size);
                (first..first + size).collect()
            }
            Who::Scattered(count) => {
                let mut boats: Vec<_> = all.collect();
                boats.shuffle(&mut dice(self.seed, purpose, 0));
                boats[..count].to_vec()
            }
            Who::Canaries(count) => all.filter(|&boat| self.boats[boat].is_canary).take(count).collect(),
            Who::NotCanaries => all.filter(|&boat| !self.boats[boat].is_canary).collect(),
        }
    }

    /// Scatters the clusters over a square sea, and works out how each boat feels each storm.
    fn place(&mut self, dice: &mut Dice) {
        let centres: Vec<[f64; 2]> = (0..self.boats.len().div_ceil(CLUSTER)).map(|_| dice.random()).collect();
        let near = |boat: usize| centres[boat / CLUSTER].map(|it: f64| it + 0.05 * standard_normal(dice));
        let places: Vec<_> = (0..self.boats.len()).map(near).collect();
        // The sea is a degree wide.
        let position = |&[longitude, latitude]: &[f64; 2]| Position::new(Coordinates { latitude, longitude });
        self.positions = (0..).map(id).zip(places.iter().filter_map(position)).collect();
        let scores = self.story.scores;
        for fate in &mut self.boats {
            fate.level = 0.95
                - scores.spread * dice.random::<f64>()
                - if fate.is_canary { 0.0 } else { scores.canaries_lead };
            fate.feels = 1.0 + self.story.unevenness * dice.random_range(-1.0..1.0);
        }
        for storm in self.story.storms.clone() {
            let eye = places[dice.random_range(0..places.len())];
            let mut depths = vec![0.0; places.len()];
            for boat in self.choose(storm.over, "storm") {
                let radii = storm
                    .radius
                    .map_or(0.0, |it| (places[boat][0] - eye[0]).hypot(places[boat][1] - eye[1]) / it);
                // The storm fades from 0.8 of its radius to 1.2.
                depths[boat] = storm.depth * self.boats[boat].feels * (3.0 - 2.5 * radii).clamp(0.0, 1.0);
            }
            for ((fate, depth), place) in self.boats.iter_mut().zip(depths).zip(&places) {
                fate.storms.push((depth, storm.crossing_s * place[0]));
            }
        }
    }

    /// A number from 0 to 1 that depends on nothing but its arguments, so that every judge meets the same luck.
    pub fn throw(&self, kind: Throw, boat: usize, time: i32) -> f64 {
        let name = (kind as u64) << 56 | (boat as u64) << 32 | u64::from(time as u32);
        Rng::with_seed(self.seed.wrapping_add(name.wrapping_mul(0x9e37_79b9_7f4a_7c15))).f64()
    }

    pub fn normal(&self, kind: Throw, boat: usize, time: i32) -> f64 {
        self.normal[(self.throw(kind, boat, time) * POOL as f64) as usize]
    }

    /// The boat's score on the old version, with weather and noise but without its wander.
    pub fn score(&self, boat: usize, time: i32) -> f64 {
        let noise = self.noise[(self.throw(Throw::Noise, boat, time) * POOL as f64) as usize];
        let felt = |(storm, &(depth, late_s)): (&Storm, &(f64, f64))| {
            depth * storm.strength(f64::from(time) - late_s)
        };
        let fate = &self.boats[boat];
        fate.level + noise - self.story.storms.iter().zip(&fate.storms).map(felt).sum::<f64>()
    }

    pub fn harm(&self, boat: usize, release: Option<usize>) -> Harm {
        let harming = release.filter(|it| self.boats[boat].harmed_by.contains(it));
        harming.map_or(Harm::None, |it| self.story.nth(it).harm)
    }

    pub fn is_absent(&self, boat: usize, absence: Absence, time: i32) -> bool {
        self.boats[boat].absences.iter().any(|(it, during)| *it == absence && during.contains(&time))
    }

    pub fn enrolled(&self, time: i32) -> impl Iterator<Item = usize> {
        (0..self.boats.len()).filter(move |&boat| !self.is_absent(boat, Absence::Unenrolled, time))
    }

    /// The first moment from `time` on at which the boat and shore are in contact.
    pub fn contact(&self, boat: usize, time: i32) -> i32 {
        let outage = self.boats[boat].outages.iter().find(|outage| outage.contains(&time));
        outage.map_or(time, |outage| self.contact(boat, outage.end))
    }

    pub fn is_in_contact(&self, boat: usize, time: i32) -> bool {
        self.contact(boat, time) == time
    }

    /// Whether one boat's radio hears another's. Boats that are cut off still hear each other.
    pub fn hears(&self, boat: usize, other: usize, time: i32) -> bool {
        let is_near = self.throw(Throw::Range, boat.min(other), boat.max(other) as i32) < IN_RANGE;
        is_near && self.is_in_contact(boat, time) == self.is_in_contact(other, time)
    }

    /// When the boat could run a release that is staged at this time. As the rollout begins it must wait for the delta.
    pub fn ready_at(&self, boat: usize, began_at: i32, signed: i32) -> i32 {
        let sent_at = self.sent_at(began_at);
        let heard = self.contact(boat, signed.max(sent_at));
        let luck = self.throw(Throw::Delivery, boat, 0);
        heard + if heard == sent_at { 20.0 + 180.0 * luck } else { 5.0 + 25.0 * luck } as i32
    }

    /// When the delta begins to move, of a rollout that began then.
    pub fn sent_at(&self, began_at: i32) -> i32 {
        let pause = self.story.delivery_pauses.iter().find(|pause| pause.contains(&began_at));
        pause.map_or(began_at, |pause| self.sent_at(pause.end))
    }

    /// How long `check` takes on the boat, which is within a quarter of the usual.
    pub fn check_s(&self, boat: usize) -> i32 {
        (self.story.check_s * (0.75 + 0.5 * self.throw(Throw::Check, boat, 0))) as i32
    }

    pub fn may_switch(&self, boat: usize, time: i32) -> bool {
        self.story.window.is_none_or(|it| it.is_open(self.throw(Throw::Window, boat, 0), time))
            && !self.story.switch_pauses.iter().any(|pause| pause.contains(&time))
    }

    /// How long after its first stage the operator gives up on a release.
    pub fn patience_s(&self) -> i32 {
        END + self.story.hindered_s + self.story.window.map_or(0, |it| it.delay_s())
    }

    /// How long a report takes to reach shore.
    pub fn delay(&self, boat: usize, time: i32) -> i32 {
        1 + (39.0 * self.throw(Throw::Delay, boat, time)) as i32
    }
}
