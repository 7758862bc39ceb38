//! Plays a story's rollouts, and compares what shore finds with the truth.

use std::collections::{BTreeMap, VecDeque};

use driftnet_base::BitSet;
use driftnet_verdict::{Finding, Metric, Verdict};

use super::{
    boat::{Boat, News, Report, State},
    detector::DROP,
    outcome::Outcome,
    shore::Shore,
    story::{Relay, Storm},
    world::{TICK, Throw, World, id},
};

/// A sick release that is replaced or rolled back by hand counts as missed only if it has done harm for this long.
const DUE_S: i32 = 900;
/// A story goes on for this long after its last release is rolled back, which may bring down an earlier one.
const AFTERMATH_S: i32 = 1200;
/// A logbook remembers no further back than this.
const HISTORY_S: i32 = 360;
/// The share of reports that never arrive.
const LOSS: f64 = 0.05;
/// Shore's list of wanted boats takes from one tick to this many to reach a boat.
const LIST_TICKS: usize = 3;

struct Rollout<'a> {
    world: &'a World,
    boats: Vec<Boat>,
    /// The reports that are on their way, by when they arrive.
    air: BTreeMap<i32, Vec<(usize, Report)>>,
    /// Shore's latest lists of wanted boats, the newest first.
    lists: VecDeque<BitSet>,
    reports_sent: usize,
    shore: Shore<'a>,
    /// In step with shore's ledger.
    courses: Vec<Course>,
    /// The storms that rollbacks have brought, by release.
    squalls: BTreeMap<usize, Storm>,
}

/// How one release is going.
#[derive(Default)]
struct Course {
    outcome: Outcome,
    /// When its rollout was complete or rolled back, or the operator gave up waiting.
    ended_at: Option<i32>,
    rolled_back_at: Option<i32>,
    reached_all_at: Option<i32>,
    /// Whether the operator ended its rollout early, with a rollback or a quick fix.
    is_cut_short: bool,
}

/// Returns the outcome of each release. `trace` is shown each finding, with its time, its release, and whether gross falls
/// have been reported.
pub fn play(world: &World, mut trace: impl FnMut(i32, usize, &Finding, bool)) -> Vec<Outcome> {
    let mut now = -world.story.scores.history_s.min(HISTORY_S.max(3 * world.story.scores.every_s));
    let mut rollout = Rollout::new(world, now);
    while !rollout.is_over(now) {
        rollout.operate(now);
        rollout.sail(now);
        let mut wanted = BitSet::default();
        for release in rollout.shore.watched(now) {
            let finding = rollout.shore.look(release, now);
            let has_gross_falls = rollout.has_gross_falls(release);
            trace(now, release, &finding, has_gross_falls);
            wanted.extend(finding.wanted.iter().map(|boat| boat.0));
            rollout.note(release, now, &finding, has_gross_falls);
            rollout.shore.act(release, now, finding);
        }
        rollout.lists.push_front(wanted);
        rollout.lists.truncate(LIST_TICKS);
        rollout.note_progress(now);
        now += TICK;
    }
    (0..rollout.courses.len()).map(|release| rollout.outcome(release, now)).collect()
}

impl<'a> Rollout<'a> {
    fn new(world: &'a World, now: i32) -> Self {
        Self {
            world,
            boats: (0..world.story.boats).map(|number| Boat::new(world, number, now)).collect(),
            air: BTreeMap::new(),
            lists: VecDeque::new(),
            reports_sent: 0,
            shore: Shore::new(world, now),
            courses: Vec::new(),
            squalls: BTreeMap::new(),
        }
    }

    fn is_over(&self, now: i32) -> bool {
        let (last, ledger) = (self.world.story.later.len(), &self.shore.ledger);
        let Some(course) = self.courses.get(last) else { return false };
        let is_on_trial =
            |release: usize| self.world.story.nth(release).is_sick && !ledger[release].is_rolled_back;
        now >= ledger[last].began_at + self.world.patience_s()
            || ledger.iter().all(|it| it.is_rolled_back)
            || course.rolled_back_at.is_some_and(|at| now >= at + AFTERMATH_S) && !(0..last).any(is_on_trial)
    }

    /// The operator rolls releases back, and begins the next. A sick one that is stuck is rolled back after 80 minutes.
    fn operate(&mut self, now: i32) {
        let story = &self.world.story;
        for (index, (course, release)) in self.courses.iter_mut().zip(story.releases()).enumerate() {
            let age_s = now - self.shore.ledger[index].began_at;
            let is_stuck = course.ended_at.is_none() && age_s >= self.world.patience_s();
            let is_unwanted = release.orders.rolls_back_after_s.is_some_and(|it| age_s >= it);
            if course.rolled_back_at.is_none() && (is_unwanted || is_stuck && release.is_sick) {
                self.shore.roll_back(index);
                course.rolled_back_at = Some(now);
                course.is_cut_short |= is_unwanted && course.ended_at.is_none();
            }
            if is_stuck || is_unwanted {
                course.ended_at.get_or_insert(now);
            }
        }
        let Some(next) = story.releases().nth(self.courses.len()).map(|it| it.orders) else { return };
        let due_at = match self.courses.last().zip(self.shore.ledger.last()) {
            Some((_, signed)) if next.is_quick_fix => Some(signed.began_at + next.waits_s),
            Some((course, _)) => course.ended_at.map(|at| at + next.waits_s),
            None => Some(0),
        };
        if due_at.is_some_and(|at| now >= at) {
            if let Some(last) = self.courses.last_mut().filter(|it| it.ended_at.is_none()) {
                (last.ended_at, last.is_cut_short) = (Some(now), true);
            }
            self.courses.push(Course::default());
            self.shore.begin(now);
        }
    }

    /// Whether shore has reports of gross falls from a tenth of the boats that run the release, and at least three.
    fn has_gross_falls(&self, release: usize) -> bool {
        let boats = self.boats.iter().zip(&self.shore.reports);
        let running = boats.filter(|(boat, _)| boat.detector.running == Some(release));
        let reports = running.clone().filter_map(|(_, report)| report.as_ref());
        let fallen = || reports.clone().filter(|it| it.has_gross_fall && it.state.running == Some(release));
        self.world.story.nth(release).is_sick && fallen().count() >= running.count().div_ceil(10).max(3)
    }

    fn note(&mut self, release: usize, now: i32, finding: &Finding, has_gross_falls: bool) {
        let Course { outcome, rolled_back_at, .. } = &mut self.courses[release];
        outcome.alerts = finding.alert.is_some();
        outcome.has_alerted |= outcome.alerts;
        match finding.verdict {
            Verdict::Recall(_) => (outcome.recalled_at, *rolled_back_at) = (Some(now), Some(now)),
            Verdict::Promote if self.shore.awaits_health(release) => {
                outcome.passed_beside_falls |= has_gross_falls
            }
            Verdict::Promote => outcome.stayed_healthy_beside_falls |= has_gross_falls,
            Verdict::TossAgain(_) | Verdict::Wait(_) => {}
        }
    }

    fn note_progress(&mut self, now: i32) {
        for (release, (course, trial)) in self.courses.iter_mut().zip(&self.shore.trials).enumerate() {
            if trial.is_complete || course.rolled_back_at.is_some() {
                course.ended_at.get_or_insert(now);
            }
            if self.world.story.stages_of(release)[trial.step] == 100.0 {
                course.reached_all_at.get_or_insert(now);
            }
        }
    }

    fn outcome(&self, release: usize, end: i32) -> Outcome {
        let (course, trial) = (&self.courses[release], &self.shore.trials[release]);
        let stints = self.boats.iter().map(|boat| &boat.detector.stints[release]);
        let outcome = course.outcome.clone().with_harm(stints);
        // The operator rolled it back, or a newer release that stayed live was staged for every boat.
        let newer = self.courses[release + 1..].iter().filter(|it| it.rolled_back_at.is_none());
        let replaced_at = newer.filter_map(|it| it.reached_all_at).chain(course.rolled_back_at).min();
        let was_brief = replaced_at.is_some_and(|at| outcome.first_harm_at.is_none_or(|it| at - it < DUE_S));
        let is_overtaken = match self.world.story.nth(release).is_sick {
            true => was_brief || course.is_cut_short && course.reached_all_at.is_none(),
            false => course.is_cut_short,
        };
        Outcome {
            step: trial.step,
            has_reached_all: course.reached_all_at.is_some(),
            is_complete: trial.is_complete,
            is_overtaken: is_overtaken && outcome.recalled_at.is_none(),
            reports_per_s: self.reports_sent as f64 / f64::from(outcome.recalled_at.unwrap_or(end) + TICK),
            ..outcome
        }
    }

    /// What the usual boat loses now to the squalls that follow rollbacks.
    fn squall(&mut self, now: i32) -> f64 {
        for (index, (course, release)) in self.courses.iter().zip(self.world.story.releases()).enumerate() {
            let running = || self.boats.iter().filter(|boat| boat.detector.running == Some(index)).count();
            if let Some((at, squall)) = course.rolled_back_at.zip(release.squall)
                && now - at <= TICK
                && 2 * running() > self.boats.len()
            {
                self.squalls.insert(index, squall.after(at));
            }
        }
        self.squalls.values().map(|storm| storm.depth * storm.strength(now.into())).sum()
    }

    /// Lets every boat live for a tick, and brings shore the reports that arrive.
    fn sail(&mut self, now: i32) {
        let world = self.world;
        if world.story.shore_restarts.contains(&now) {
            self.shore.started_at = now;
            self.shore.reports.fill(None);
            self.shore.trials.iter_mut().for_each(|trial| trial.preludes.clear());
            self.air.clear();
            self.boats.iter_mut().for_each(|boat| boat.prompt(now));
        }
        let squall = self.squall(now);
        let signals: Vec<_> = self.boats.iter().map(Boat::signal).collect();
        for (number, boat) in self.boats.iter_mut().enumerate() {
            let list = self.lists.get((world.throw(Throw::List, number, 0) * LIST_TICKS as f64) as usize);
            let news = News {
                ledger: &self.shore.ledger,
                is_asked: list.is_some_and(|list| list.contains(id(number).0)),
            };
            let Some(report) = boat.tick(world, now, &news, &signals, squall) else { continue };
            self.reports_sent += usize::from(now >= 0);
            if world.throw(Throw::Loss, number, now) >= LOSS && is_relayed(world, number, now, &report) {
                self.air.entry(now + world.delay(number, now)).or_default().push((number, report));
            }
        }
        let later = self.air.split_off(&(now + 1));
        for (number, report) in std::mem::replace(&mut self.air, later).into_values().flatten() {
            let latest = &mut self.shore.reports[number];
            if latest.as_ref().is_none_or(|known| known.measurements.until <= report.measurements.until) {
                *latest = Some(report);
            }
        }
    }
}

/// Whether a captured relay passes the report on.
fn is_relayed(world: &World, boat: usize, now: i32, Report { state, measurements, .. }: &Report) -> bool {
    if now < 0 || !world.boats[boat].is_behind_relay {
        return true;
    }
    match world.story.relay.1 {
        Relay::DropsAll => false,
        Relay::DropsStaged => *state == State::default(),
        tactic @ (Relay::PicksAccusers | Relay::HidesFallenControls) => {
            let behind = (0..world.boats.len()).filter(|&other| world.boats[other].is_behind_relay);
            let scores: Vec<_> = behind.map(|other| world.score(other, now)).collect();
            let mean = scores.iter().sum::<f64>() / scores.len() as f64;
            // In fair weather the relay passes everything on, so that the rollout goes ahead.
            let is_low = measurements.latest(Metric::SCORE).is_some_and(|score| score < mean - DROP / 2.0);
            let is_staged = state.running.is_some();
            mean > 0.9 || is_low == is_staged || is_staged && tactic == Relay::HidesFallenControls
        }
    }
}
