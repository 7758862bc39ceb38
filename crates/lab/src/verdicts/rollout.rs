//! Plays a rollout with the shipped draw and judge.

use std::collections::{BTreeMap, VecDeque};

use driftnet_base::{BitSet, Rng};
use driftnet_verdict::{
    self as verdict, Candidate, Case, Finding, Measurements, Metric, Order, Plan, Runs, Shortfall, Stage,
    Style, Verdict, cohort_size, default_hold_back, draw, judge,
};

use super::{
    boat::{Boat, News, clock},
    detector::DROP,
    outcome::Outcome,
    story::Relay,
    world::{END, TICK, Throw, World, id},
};

/// The default of `--soak`.
const SOAK_S: u32 = 300;
/// A logbook remembers no further back than this.
const HISTORY_S: i32 = 360;
/// The share of reports that never arrive.
const LOSS: f64 = 0.05;
/// Shore's list of wanted boats takes from one tick to this many to reach a boat.
const LIST_TICKS: usize = 3;
/// Shore prefers to draw boats that it has heard within this long.
const HEARD_WITHIN_S: u32 = 900;

type Report = (Runs, Measurements);

struct Rollout<'a> {
    world: &'a World,
    boats: Vec<Boat>,
    /// The reports that are on their way, by when they arrive.
    air: BTreeMap<i32, Vec<(usize, Report)>>,
    /// Shore's latest lists of wanted boats, the newest first.
    lists: VecDeque<BitSet>,
    reports_sent: usize,
    shore: Shore,
}

struct Shore {
    lots: Rng,
    stages: Vec<(Option<BitSet>, Plan)>,
    /// The index of the planned stage that was signed last.
    step: usize,
    is_complete: bool,
    shortfalls: Vec<Shortfall>,
    started_at: i32,
    reports: Vec<Option<Report>>,
}

/// `trace` is shown each finding, and its time.
pub fn play(world: &World, mut trace: impl FnMut(i32, &Finding)) -> Outcome {
    let start = -world.story.scores.history_s.min(HISTORY_S.max(3 * world.story.scores.every_s));
    let mut rollout = Rollout::new(world, start);
    let mut outcome = Outcome::default();
    for now in (start..END).step_by(TICK as usize) {
        if now == 0 {
            rollout.shore.sign_planned(world, now);
        }
        rollout.sail(now);
        if now < 0 {
            continue;
        }
        let finding = rollout.shore.look(world, now);
        trace(now, &finding);
        outcome.alerts = finding.alert.is_some();
        outcome.has_alerted |= outcome.alerts;
        rollout.lists.push_front(finding.wanted.iter().map(|boat| boat.0).collect());
        rollout.lists.truncate(LIST_TICKS);
        if let Verdict::Recall(_) = finding.verdict {
            outcome.recalled_at = Some(now);
            break;
        }
        rollout.shore.shortfalls = finding.shortfalls;
        rollout.shore.act(world, now, finding.verdict);
    }
    outcome.step = rollout.shore.step;
    outcome.has_reached_all = rollout.shore.step + 1 == world.story.stages.len();
    outcome.is_complete = rollout.shore.is_complete;
    outcome.reports_per_s =
        rollout.reports_sent as f64 / f64::from(outcome.recalled_at.unwrap_or(END) + TICK);
    outcome.with_harm(rollout.boats.iter().map(|boat| &boat.detector))
}

impl<'a> Rollout<'a> {
    fn new(world: &'a World, now: i32) -> Self {
        let fleet = world.story.boats;
        let shore = Shore {
            lots: world.lots(),
            stages: Vec::new(),
            step: 0,
            is_complete: false,
            shortfalls: Vec::new(),
            started_at: now,
            reports: vec![None; fleet],
        };
        let boats = (0..fleet).map(|number| Boat::new(world, number, now)).collect();
        Self { world, boats, air: BTreeMap::new(), lists: VecDeque::new(), reports_sent: 0, shore }
    }

    /// Lets every boat live for a tick, and brings shore the reports that arrive.
    fn sail(&mut self, now: i32) {
        let world = self.world;
        if world.story.shore_restarts.contains(&now) {
            self.shore.started_at = now;
            self.shore.reports.fill(None);
            self.air.clear();
            self.boats.iter_mut().for_each(|boat| boat.prompt(now));
        }
        let stages = self.shore.stages();
        let is_dead: Vec<_> = self.boats.iter().map(|boat| boat.detector.is_dead).collect();
        for (number, boat) in self.boats.iter_mut().enumerate() {
            let list = self.lists.get((world.throw(Throw::List, number, 0) * LIST_TICKS as f64) as usize);
            let news =
                News { stages: &stages, is_asked: list.is_some_and(|list| list.contains(id(number).0)) };
            let Some(measurements) = boat.tick(world, now, &news, &is_dead) else { continue };
            self.reports_sent += usize::from(now >= 0);
            let report = (boat.runs(), measurements);
            if world.throw(Throw::Loss, number, now) >= LOSS && is_relayed(world, number, now, &report) {
                self.air.entry(now + world.delay(number, now)).or_default().push((number, report));
            }
        }
        let later = self.air.split_off(&(now + 1));
        for (number, report) in std::mem::replace(&mut self.air, later).into_values().flatten() {
            let latest = &mut self.shore.reports[number];
            if latest.as_ref().is_none_or(|(_, known)| known.until <= report.1.until) {
                *latest = Some(report);
            }
        }
    }
}

/// Whether a captured relay passes the report on.
fn is_relayed(world: &World, boat: usize, now: i32, (runs, measurements): &Report) -> bool {
    if now < 0 || !world.boats[boat].is_behind_relay {
        return true;
    }
    match world.story.relay.1 {
        Relay::DropsAll => false,
        Relay::DropsStaged => *runs == Runs::Older,
        tactic @ (Relay::PicksAccusers | Relay::HidesFallenControls) => {
            let behind = (0..world.boats.len()).filter(|&other| world.boats[other].is_behind_relay);
            let scores: Vec<_> = behind.map(|other| world.score(other, now)).collect();
            let mean = scores.iter().sum::<f64>() / scores.len() as f64;
            // In fair weather the relay passes everything on, so that the rollout goes ahead.
            let is_low = measurements.latest(Metric::SCORE).is_some_and(|score| score < mean - DROP / 2.0);
            let is_staged = *runs == Runs::This;
            mean > 0.9 || is_low == is_staged || is_staged && tactic == Relay::HidesFallenControls
        }
    }
}

impl Shore {
    fn stages(&self) -> Vec<Stage<'_>> {
        self.stages.iter().map(|(boats, plan)| Stage { boats: boats.as_ref(), plan }).collect()
    }

    fn look(&self, world: &World, now: i32) -> Finding {
        let story = &world.story;
        let boats = self.reports.iter().enumerate().map(|(number, report)| {
            let is_excused = world.boats[number].is_excused && now >= story.excused.1;
            let runs = report.as_ref().map_or(Runs::Older, |&(runs, _)| runs);
            let measurements = report.as_ref().map(|(_, measurements)| measurements);
            verdict::Boat { id: id(number), runs: if is_excused { Runs::Held } else { runs }, measurements }
        });
        judge(&Case {
            now: clock(now),
            listening_since: clock(self.started_at),
            in_transit_until: Default::default(),
            stages: &self.stages(),
            newer: &[],
            newer_rolled_back: &[],
            still_fetching: &[],
            is_gated: false,
            boats: &boats.collect::<Vec<_>>(),
            next_size: story.stages.get(self.step + 1).map(|&percent| cohort_size(story.boats, percent)),
            has_passed: self.is_complete,
            shortfalls: &self.shortfalls,
        })
    }

    fn act(&mut self, world: &World, now: i32, verdict: Verdict) {
        match verdict {
            Verdict::Promote if self.step + 1 == world.story.stages.len() => self.is_complete = true,
            Verdict::Promote => {
                self.step += 1;
                self.sign_planned(world, now);
            }
            Verdict::TossAgain(widening) => self.sign(now, widening.size, Style::Again(widening)),
            Verdict::Wait(_) | Verdict::Recall(_) => {}
        }
    }

    fn sign_planned(&mut self, world: &World, now: i32) {
        let fleet = world.story.boats;
        let size = cohort_size(fleet, world.story.stages[self.step]);
        self.sign(now, size, Style::Rollout { hold_back: default_hold_back(fleet) });
    }

    fn sign(&mut self, now: i32, size: usize, style: Style) {
        let candidate = |(number, report): (usize, &Option<Report>)| {
            let is_recent = |(_, it): &Report| clock(now).since(it.until) < HEARD_WITHIN_S;
            Candidate {
                kind: 0,
                id: id(number),
                is_heard: now == 0 || report.as_ref().is_some_and(is_recent),
            }
        };
        let tour: Vec<_> = self.reports.iter().enumerate().map(candidate).collect();
        let order = Order { fleet: tour.len(), size, pinned: &[], style };
        let mut lots = self.lots.clone();
        let cohort = draw(&order, &self.stages(), &tour, &mut lots).expect("the tour has every boat");
        self.lots = lots;
        let plan = Plan { lots: cohort.lots, ..Plan::new(clock(now), SOAK_S, vec![Metric::score(DROP)]) };
        self.stages.push((cohort.boats, plan));
    }
}
