//! How often the verdict is right, over thousands of rollouts.
//!
//! Every boat's CUSUM test and shore's judge are the shipped code. The radio is not simulated: a boat switches, and
//! a report arrives, after a random delay like those that `sim` shows. Cohorts are plain random samples, which
//! is harder than shore's even spread. Nor are polls: the other boats answer at once, and a boat
//! that is cut off is found silent after the time that shore would take.

use std::{collections::VecDeque, fmt::Write, mem::take, ops::Range, time::Duration};

use driftnet_node::{Cusum, Time};
use driftnet_release::{BoatId, Health, Score, State, Version, Watch};
use driftnet_shore::{
    Circumstances, Doubt, Heard, Judge, LATELY, Membership, Observation, Restarting, Restarts, Verdict,
    Widening, a_few_more, cohort_size,
};
use rand::{RngExt, seq::SliceRandom};
use rayon::prelude::*;

use self::{
    kinds::{KINDS, Kind},
    stories::{NEWER, Story},
};
use crate::{
    seed::{Dice, dice},
    sickness::WELL,
    units::SECOND,
};

mod kinds;
mod stories;

const OLD: Version = Version(1);
const NEW: Version = Version(3);

/// All times here are seconds from the first stage.
const SAMPLE_EVERY: u64 = 10;
const LOOK_EVERY: u64 = 2;
/// A rollout that is short of 100% after this long is held.
const LIMIT: u64 = 3600;
/// One that got there is watched for this long after.
const WATCHED: u64 = 1800;
/// From when shore begins to ask until it finds a boat silent.
const FOUND_SILENT: u64 = 330;
const POLLED: usize = 12;
/// Samples before the first stage: the scenarios' warm-up.
const WARM_UP: usize = 12;
/// From its stage until a boat runs the version. Canaries must wait for the delta too.
const CANARY_SWITCH: Range<u64> = 20..200;
const LATER_SWITCH: Range<u64> = 5..30;
const REPORT_DELAY: Range<u64> = 1..40;

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    /// At the first stage, at one between, or at 100%.
    RolledBack {
        stage: usize,
    },
    /// Still waiting at the limit, short of 100%.
    Held {
        alert: bool,
    },
    ReachedAll {
        alert: bool,
    },
}

/// A Markdown table, with a row for each kind of rollout.
pub fn table(rollouts: u64, seed: u64) -> String {
    table_of("", rollouts, seed)
}

/// The same, of the kinds that have this text in the first two columns.
pub fn table_of(named: &str, rollouts: u64, seed: u64) -> String {
    let mut table = "| Release | Boats | Stages | Rolled back at the first | at one between | at 100% \
        | Held, with an alert | Held, without | Reached all | of those, with an alert |\n\
        |---|--:|---|--:|--:|--:|--:|--:|--:|--:|"
        .to_owned();
    for kind in KINDS.iter().filter(|kind| format!("{} | {} |", kind.name, kind.boats).contains(named)) {
        let play = |number| Rollout::new(kind, dice(seed, kind.name, number)).play();
        let outcomes: Vec<_> = (0..rollouts).into_par_iter().map(play).collect();
        let count = |wanted| outcomes.iter().filter(|&&outcome| outcome == wanted).count();
        let [alerted, quiet] = [true, false].map(|alert| count(Outcome::ReachedAll { alert }));
        let held = [true, false].map(|alert| Outcome::Held { alert });
        let counts = (0..3).map(|stage| Outcome::RolledBack { stage }).chain(held).map(count);
        let counts: Vec<_> =
            counts.chain([alerted + quiet, alerted]).map(|count| count.to_string()).collect();
        let stages = kind.stages.iter().map(f64::to_string).collect::<Vec<_>>().join(", ");
        write!(table, "\n| {} | {} | {stages} | {} |", kind.name, kind.boats, counts.join(" | "))
            .expect("a String always has room");
    }
    table
}

struct Rollout {
    kind: &'static Kind,
    dice: Dice,
    /// In the order in which stages include them.
    boats: Vec<Boat>,
    /// In step with `boats`: what shore has heard.
    observations: Vec<Observation>,
    storm_at: u64,
}

struct Boat {
    /// Its place on the chart. The lowest numbers share an island.
    number: usize,
    /// Its place in the order of inclusion.
    rank: usize,
    level: f64,
    score_before: Option<Score>,
    switch_at: u64,
    /// Shore hears nothing that it sends from then on.
    cut_off_at: u64,
    heard_at: u64,
    cusum: Cusum,
    /// When it last started, and whether it has restarted since its last report.
    up_since: u64,
    restarted: bool,
    reports: VecDeque<ReportInFlight>,
    /// Shore's count.
    restarts: Restarts,
}

#[derive(Clone, Copy)]
struct ReportInFlight {
    arrives_at: u64,
    report: (State, Health),
    restarted: bool,
}

impl Rollout {
    fn new(kind: &'static Kind, mut dice: Dice) -> Self {
        let mut numbers: Vec<_> = (0..kind.boats).collect();
        numbers.shuffle(&mut dice);
        let boats =
            numbers.into_iter().zip(0..).map(|(number, rank)| Boat::new(kind, number, rank, &mut dice));
        let boats: Vec<_> = boats.collect();
        let observation = |boat: &Boat| Observation {
            boat: BoatId(boat.number as u16),
            membership: Membership::Outside,
            heard: Heard::Lately,
            quiet: Duration::ZERO,
            report: Some((state(OLD, None), Health { trial: None, ..boat.cusum.health() })),
            score_before: boat.score_before,
            unhealthy_already: false,
            restarting: Restarting::No,
            restarts: 0,
            cannot_score: false,
            silent: false,
            since_restart: None,
            has_left: false,
        };
        let storm_at = dice.random_range(kind.storm_begins.clone());
        Self { kind, dice, observations: boats.iter().map(observation).collect(), boats, storm_at }
    }

    fn play(mut self) -> Outcome {
        let Kind { stages, story, .. } = *self.kind;
        let (watch, mut judge) = (Watch::default(), Judge::default());
        let (mut stage, mut percent, mut alert, mut asked_at) = (0, stages[0], false, None);
        let mut is_complete = false;
        self.stage(0, percent, CANARY_SWITCH);
        let mut end = if stages.len() > 1 { LIMIT } else { WATCHED };
        for now in (0..).step_by(LOOK_EVERY as usize) {
            if now >= end {
                break;
            }
            asked_at = asked_at.or(judge.needs_answers().then_some(now));
            self.sail(now, asked_at);
            if story.is_revoked(now) && self.boats[0].rank == 0 {
                self.boats.remove(0);
                self.observations.remove(0);
            }
            let next = stages.get(stage + 1).copied();
            let wider = next.and_then(|next| a_few_more(self.boats.len(), percent, stages[stage], next));
            let widening = match wider {
                _ if story.is_manual(now) => Widening::Manual,
                Some(_) => Widening::Possible,
                None => Widening::NoRoom,
            };
            let may_promote = !story.is_overtaken(now) && !is_complete;
            let circumstances = Circumstances { checked: self.others_confirm(now), widening, may_promote };
            let finding = judge.look(Time(now * SECOND), NEW, watch, &self.observations, circumstances);
            is_complete |= next.is_none() && finding.verdict == Verdict::Healthy;
            alert = finding.alert;
            match (finding.verdict, wider, next) {
                (Verdict::Sick, _, None) => return Outcome::RolledBack { stage: 2 },
                (Verdict::Sick, ..) => return Outcome::RolledBack { stage: stage.min(1) },
                _ if widening == Widening::Manual => continue,
                (Verdict::Healthy, _, Some(next)) => {
                    (stage, percent, judge) = (stage + 1, next, Judge::default())
                }
                (Verdict::NotEnoughEvidence(Doubt::Inconclusive), Some(wider), _) => {
                    (percent, judge) = (wider, judge.widened())
                }
                _ => continue,
            }
            self.stage(now, percent, LATER_SWITCH);
            if percent == 100.0 {
                end = now + WATCHED;
            }
        }
        if percent < 100.0 { Outcome::Held { alert } } else { Outcome::ReachedAll { alert } }
    }

    /// Whether three in four of the other boats that shore takes for well would say so now.
    fn others_confirm(&self, now: u64) -> bool {
        let is_well = |(state, health): (State, Health)| !health.is_unhealthy(&state);
        let seems_well =
            |it: &Observation| it.membership == Membership::Outside && it.report.is_some_and(is_well);
        let asked =
            self.boats.iter().zip(&self.observations).filter(|(_, observation)| seems_well(observation));
        let answers = asked.take(POLLED).map(|(boat, observation)| {
            let is_heard = observation.heard == Heard::Lately && !self.kind.story.away(boat).contains(&now);
            is_heard && boat.reports.back().is_none_or(|sent| is_well(sent.report))
        });
        let answers: Vec<_> = answers.collect();
        answers.iter().filter(|&&well| well).count() * 4 >= answers.len() * 3
    }

    fn stage(&mut self, now: u64, percent: f64, switch: Range<u64>) {
        let size = cohort_size(self.boats.len(), percent);
        for (boat, observation) in self.boats.iter_mut().zip(&mut self.observations).take(size) {
            if observation.membership == Membership::Outside {
                let away = self.kind.story.away(boat);
                let hears_at = if away.contains(&now) { away.end } else { now };
                boat.switch_at = hears_at.saturating_add(self.dice.random_range(switch.clone()));
                observation.membership = Membership::Newcomer;
            } else if boat.rank < cohort_size(self.kind.boats, self.kind.stages[0]) {
                observation.membership = Membership::Canary;
            } else {
                observation.membership = Membership::Earlier;
            }
        }
    }

    /// Shore has been asking the staged boats to report since `asked_at`.
    fn sail(&mut self, now: u64, asked_at: Option<u64>) {
        let story = self.kind.story;
        for (boat, observation) in self.boats.iter_mut().zip(&mut self.observations) {
            if (now / LOOK_EVERY + boat.number as u64).is_multiple_of(story.sample_every() / LOOK_EVERY)
                && now < boat.cut_off_at
                && !story.away(boat).contains(&now)
            {
                let report = self.kind.sample(boat, now, self.storm_at, &mut self.dice);
                let arrives_at = now + self.dice.random_range(REPORT_DELAY);
                boat.reports.push_back(ReportInFlight {
                    arrives_at,
                    report,
                    restarted: take(&mut boat.restarted),
                });
            }
            while let Some(&sent) = boat.reports.front().filter(|sent| sent.arrives_at <= now) {
                boat.reports.pop_front();
                let (state, health) = sent.report;
                (boat.heard_at, observation.has_left) = (now, state.running == Some(NEWER));
                observation.report = (!observation.has_left).then(|| (state, health.about(NEW)));
                observation.unhealthy_already = health.is_unhealthy(&state)
                    && (observation.unhealthy_already || observation.membership == Membership::Outside);
                boat.restarts.note(Time(now * SECOND), &state, &health, sent.restarted);
            }
            observation.restarting = boat.restarts.at(Time(now * SECOND));
            observation.restarts = boat.restarts.on(NEW);
            observation.since_restart = boat.restarts.latest().map(|at| Time(now * SECOND) - at);
            observation.quiet = Duration::from_secs(now - boat.heard_at);
            observation.silent = asked_at.is_some_and(|at| now - at.max(boat.heard_at) >= FOUND_SILENT);
            observation.heard = if observation.quiet < LATELY { Heard::Lately } else { Heard::AWhileAgo };
        }
    }
}

impl Boat {
    fn new(kind: &Kind, number: usize, rank: usize, dice: &mut Dice) -> Self {
        let is_canary = rank < cohort_size(kind.boats, kind.stages[0]);
        let level = WELL - kind.spread * dice.random::<f64>() - if is_canary { 0.0 } else { kind.lead };
        let mut boat = Self {
            number,
            rank,
            level,
            score_before: None,
            switch_at: u64::MAX,
            cut_off_at: if (kind.cut_off)(rank) { dice.random_range(CANARY_SWITCH) } else { u64::MAX },
            heard_at: 0,
            cusum: Cusum::default(),
            up_since: 0,
            restarted: false,
            reports: VecDeque::new(),
            restarts: Restarts::default(),
        };
        kind.story.warm_up(&mut boat, kind.noise, dice);
        boat.score_before = boat.cusum.health().score.filter(|_| kind.story != Story::FollowsARollback);
        boat.cusum.set_trial(NEW, Watch::default(), None);
        boat
    }

    fn restart(&mut self, now: u64) {
        let saved = self.cusum.checkpoint(NEW);
        (self.cusum, self.up_since, self.restarted) = (Cusum::default(), now, true);
        self.cusum.set_trial(NEW, Watch::default(), saved);
    }

    fn sample(&mut self, running: Version, score: Option<f64>, covers_s: u64) {
        self.cusum.set_running(running);
        self.cusum.sample(score, Duration::from_secs(covers_s));
    }
}

fn state(running: Version, refused: Option<Version>) -> State {
    State { running: Some(running), newest: NEW, held_percent: 100, waiting: None, refused }
}
