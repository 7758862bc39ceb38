//! How often the verdict is right, over thousands of rollouts.
//!
//! Every boat's gauge and shore's judge are the shipped code. The radio is not simulated: a boat switches, and
//! a report arrives, after a random delay like those that `sim` shows. Cohorts are plain random samples, which
//! is harder than shore's even spread.

use std::{collections::VecDeque, fmt::Write, ops::Range, time::Duration};

use driftnet_node::{
    Gauge, Time,
    shore::{
        Doubt, Evidence, Footing, Heard, Judge, Place, Plan, Verdict, Witness, cohort_size, one_boat_wider,
    },
};
use driftnet_release::{BoatId, Health, State, Version, Watch};
use rand::{RngExt, seq::SliceRandom};
use rayon::prelude::*;

use self::kinds::{KINDS, Kind};
use crate::{
    seed::{Dice, dice},
    sickness::{WELL, noisy},
    units::SECOND,
};

mod kinds;

const OLD: Version = Version(1);
const NEW: Version = Version(2);

/// All times here are seconds from the first stage.
const SAMPLE_EVERY: u64 = 10;
const LOOK_EVERY: u64 = 2;
const LIMIT: u64 = 1800;
/// Samples before the first stage: the scenarios' warm-up.
const WARM_UP: usize = 12;
/// From its stage until a boat runs the version. Canaries must wait for the delta too.
const CANARY_SWITCH: Range<u64> = 20..200;
const LATER_SWITCH: Range<u64> = 5..30;
const REPORT_DELAY: Range<u64> = 1..40;

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    RolledBack {
        stage: usize,
    },
    /// Still waiting at the limit, short of 100%.
    Held,
    ReachedAll,
}

/// A Markdown table, with a row for each kind of rollout.
pub fn table(rollouts: u64, seed: u64) -> String {
    let mut table =
        "| Release | Boats | Rolled back at 3% | at 25% | at 100% | Held | Reached all |\n".to_owned();
    table += "|---|--:|--:|--:|--:|--:|--:|";
    for kind in KINDS {
        let play = |number| Rollout::new(kind, dice(seed, kind.name, number)).play();
        let outcomes: Vec<_> = (0..rollouts).into_par_iter().map(play).collect();
        let columns =
            (0..3).map(|stage| Outcome::RolledBack { stage }).chain([Outcome::Held, Outcome::ReachedAll]);
        let counts =
            columns.map(|column| outcomes.iter().filter(|&&outcome| outcome == column).count().to_string());
        let counts = counts.collect::<Vec<_>>().join(" | ");
        write!(table, "\n| {} | {} | {counts} |", kind.name, kind.boats).expect("a String always has room");
    }
    table
}

struct Rollout {
    kind: &'static Kind,
    dice: Dice,
    /// In the order in which stages include them.
    boats: Vec<Boat>,
    /// In step with `boats`: what shore has heard.
    witnesses: Vec<Witness>,
    storm_at: u64,
}

struct Boat {
    /// Its place on the chart. The lowest numbers share an island.
    number: usize,
    /// Its place in the order of inclusion.
    rank: usize,
    level: f64,
    switch_at: u64,
    gauge: Gauge,
    reports: VecDeque<(u64, State, Health)>,
}

impl Rollout {
    fn new(kind: &'static Kind, mut dice: Dice) -> Self {
        let mut numbers: Vec<_> = (0..kind.boats).collect();
        numbers.shuffle(&mut dice);
        let boats =
            numbers.into_iter().zip(0..).map(|(number, rank)| Boat::new(kind, number, rank, &mut dice));
        let boats: Vec<_> = boats.collect();
        let witness = |boat: &Boat| Witness {
            boat: BoatId(boat.number as u16),
            place: Place::Outside,
            heard: Heard::Lately,
            word: Some((state(OLD, None), Health { trial: None, ..boat.gauge.health() })),
            down_already: false,
        };
        let storm_at = dice.random_range(kind.storm_begins.clone());
        Self { kind, dice, witnesses: boats.iter().map(witness).collect(), boats, storm_at }
    }

    fn play(mut self) -> Outcome {
        let Plan { stages, watch, .. } = Plan::default();
        let mut times = (0..LIMIT).step_by(LOOK_EVERY as usize);
        for (stage, &percent) in stages.iter().enumerate() {
            let (mut judge, mut unsigned) = (Judge::default(), Some(percent));
            let footing = Footing { checked: true, may_widen: percent < 100.0 };
            loop {
                let Some(now) = times.next() else {
                    return if percent < 100.0 { Outcome::Held } else { Outcome::ReachedAll };
                };
                if let Some(percent) = unsigned.take() {
                    self.stage(now, percent, if stage == 0 { CANARY_SWITCH } else { LATER_SWITCH });
                }
                self.sail(now);
                let evidence = Evidence::gather(NEW, watch, &self.witnesses);
                let wider = one_boat_wider(self.kind.boats, evidence.included);
                match judge.look(Time(now * SECOND), watch, evidence, footing).verdict {
                    Verdict::Sick => return Outcome::RolledBack { stage },
                    Verdict::NotEnoughEvidence(Doubt::Split) => {
                        (judge, unsigned) = (Judge::default(), Some(wider))
                    }
                    verdict if verdict.allows(*stages.get(stage + 1).unwrap_or(&percent)) => break,
                    _ => {}
                }
            }
        }
        Outcome::ReachedAll
    }

    fn stage(&mut self, now: u64, percent: f64, switch: Range<u64>) {
        let cohort =
            self.boats.iter_mut().zip(&mut self.witnesses).take(cohort_size(self.kind.boats, percent));
        for (boat, witness) in cohort {
            if witness.place == Place::Outside {
                boat.switch_at = now + self.dice.random_range(switch.clone());
                witness.place = Place::Newcomer;
            } else {
                witness.place = Place::Veteran;
            }
        }
    }

    fn sail(&mut self, now: u64) {
        for (boat, witness) in self.boats.iter_mut().zip(&mut self.witnesses) {
            if (now / LOOK_EVERY + boat.number as u64).is_multiple_of(SAMPLE_EVERY / LOOK_EVERY) {
                let (state, health) = self.kind.sample(boat, now, self.storm_at, &mut self.dice);
                boat.reports.push_back((now + self.dice.random_range(REPORT_DELAY), state, health));
            }
            while let Some(&(_, state, health)) = boat.reports.front().filter(|report| report.0 <= now) {
                witness.word = Some((state, health));
                witness.down_already =
                    health.is_down(&state) && (witness.down_already || witness.place == Place::Outside);
                boat.reports.pop_front();
            }
        }
    }
}

impl Boat {
    fn new(kind: &Kind, number: usize, rank: usize, dice: &mut Dice) -> Self {
        let level = WELL - kind.spread * dice.random::<f64>();
        let mut boat = Self {
            number,
            rank,
            level,
            switch_at: u64::MAX,
            gauge: Gauge::default(),
            reports: VecDeque::new(),
        };
        (0..WARM_UP).for_each(|_| boat.sample(OLD, Some(noisy(level, kind.noise, dice))));
        boat.gauge.set_trial(Some((NEW, Watch::default().drop)));
        boat
    }

    fn sample(&mut self, running: Version, score: Option<f64>) {
        self.gauge.set_running(running);
        self.gauge.sample(score, Duration::from_secs(SAMPLE_EVERY));
    }
}

fn state(running: Version, refused: Option<Version>) -> State {
    State { running: Some(running), newest: NEW, held_percent: 100, waiting: None, refused }
}
