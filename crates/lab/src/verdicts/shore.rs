//! A plain model of shore and its operator, around the shipped draw and judge.

use std::rc::Rc;

use driftnet_base::Rng;
use driftnet_verdict::{
    Boat, Candidate, Case, Clock, Finding, Metric, Order, Plan, Prelude, Runs, Shortfall, Style, Verdict,
    cohort_size, default_hold_back, draw, judge,
};

use super::{
    boat::{Report, clock},
    detector::{DROP, SECOND_METRIC},
    ledger::{Signed, live, version},
    world::{World, id},
};

/// The default of `--soak`.
const SOAK_S: u32 = 300;
/// Shore prefers to draw boats that it has heard within this long, and judges the versions that they run.
const HEARD_WITHIN_S: u32 = 900;

pub struct Shore<'a> {
    world: &'a World,
    lots: Rng,
    /// A boat keeps the copy that it last heard.
    pub ledger: Rc<Vec<Signed>>,
    /// In step with the ledger.
    pub trials: Vec<Trial>,
    last_signed_at: Clock,
    pub started_at: i32,
    pub reports: Vec<Option<Report>>,
}

#[derive(Default)]
pub struct Trial {
    /// The index of the planned stage that was signed last.
    pub step: usize,
    pub is_complete: bool,
    /// When the newest stage was first found healthy.
    healthy_at: Option<i32>,
    shortfalls: Vec<Shortfall>,
    pub preludes: Vec<Prelude>,
    waited_until: Clock,
}

impl<'a> Shore<'a> {
    pub fn new(world: &'a World, now: i32) -> Self {
        Self {
            world,
            lots: world.lots(),
            ledger: Rc::default(),
            trials: Vec::new(),
            last_signed_at: Clock::default(),
            started_at: now,
            reports: vec![None; world.story.boats],
        }
    }

    /// Begins the rollout of the next release. No story lasts for the day after which a holdback ends.
    pub fn begin(&mut self, now: i32) {
        let release = self.trials.len();
        self.trials.push(Trial::default());
        Rc::make_mut(&mut self.ledger).push(Signed { began_at: now, ..Signed::default() });
        self.sign_planned(release, now);
    }

    pub fn roll_back(&mut self, release: usize) {
        Rc::make_mut(&mut self.ledger)[release].is_rolled_back = true;
    }

    /// The newest live release, and every older one that a boat in contact runs.
    pub fn watched(&self, now: i32) -> Vec<usize> {
        let heard = || self.reports.iter().flatten().filter(|report| is_recent(report, now));
        let mut live = live(&self.ledger).rev();
        let is_in_use = |&release: &usize| heard().any(|report| report.state.running == Some(release));
        live.next().into_iter().chain(live.filter(is_in_use)).collect()
    }

    pub fn look(&self, release: usize, now: i32) -> Finding {
        let (trial, stages) = (&self.trials[release], self.ledger[release].stages());
        let boat = |number: usize| {
            let report = self.reports[number].as_ref();
            let runs = report.map_or(Runs::Older, |it| it.state.runs(release, &self.ledger));
            let is_excused = self.world.boats[number].is_excused && now >= self.world.story.excused.1;
            let runs = if is_excused { Runs::Held } else { runs };
            Boat { id: id(number), runs, measurements: report.map(|it| &it.measurements) }
        };
        let boats: Vec<_> = self.world.enrolled(now).map(boat).collect();
        let staged = || boats.iter().filter(|boat| stages.iter().any(|stage| stage.includes(boat.id)));
        let heard = staged().filter(|boat| boat.measurements.is_some() && boat.runs != Runs::Unknown);
        let [newer, newer_rolled_back] = [false, true].map(|is_rolled_back| {
            let newer = self.ledger[release + 1..].iter().filter(|it| it.is_rolled_back == is_rolled_back);
            Vec::from_iter(newer.flat_map(Signed::stages))
        });
        let has_gate = self.world.story.nth(release).orders.gate_s.is_some();
        let next_percent = self.next_percent(release);
        let next_size = next_percent.filter(|_| !has_gate).map(|percent| cohort_size(boats.len(), percent));
        let began_at = self.ledger[release].began_at;
        let paused_until = Some(self.world.sent_at(began_at)).filter(|&it| it > began_at);
        let reports =
            || self.reports.iter().enumerate().filter_map(|(number, it)| Some((id(number), it.as_ref()?)));
        let staying =
            reports().filter(|(_, it)| it.state.is_fetching || it.state.is_held || it.state.is_waiting);
        let last_words =
            reports().flat_map(|(witness, it)| it.last_words.iter().map(move |&word| (witness, word)));
        judge(&Case {
            now: clock(now),
            listening_since: clock(self.started_at),
            in_transit_until: Clock::default(),
            paused_until: paused_until.map_or(Clock::default(), |it| clock(it.min(now))),
            version: version(Some(release)),
            stages: &stages,
            newer: &newer,
            newer_rolled_back: &newer_rolled_back,
            staying: &Vec::from_iter(staying.map(|(boat, _)| boat)),
            last_words: &Vec::from_iter(last_words),
            held_before: &[],
            positions: &self.world.positions,
            is_gated: has_gate && next_percent.is_some(),
            boats: &boats,
            next_size,
            has_passed: trial.healthy_at.is_some()
                && next_size.is_none()
                && 2 * heard.count() > staged().count(),
            shortfalls: &trial.shortfalls,
            preludes: &trial.preludes,
            waited_until: trial.waited_until,
        })
    }

    pub fn act(&mut self, release: usize, now: i32, finding: Finding) {
        let (has_next, is_under_way) =
            (self.next_percent(release).is_some(), self.under_way() == Some(release));
        let gate_s = self.world.story.nth(release).orders.gate_s.unwrap_or(0);
        let trial = &mut self.trials[release];
        (trial.shortfalls, trial.preludes) = (finding.shortfalls, finding.preludes);
        trial.waited_until = finding.waited_until;
        match finding.verdict {
            Verdict::Promote => {
                let healthy_at = *trial.healthy_at.get_or_insert(now);
                trial.is_complete |= is_under_way && !has_next;
                if has_next && now >= healthy_at + gate_s {
                    trial.step += 1;
                    self.sign_planned(release, now);
                }
            }
            Verdict::TossAgain(widening) => self.sign(release, now, widening.size, Style::Again(widening)),
            Verdict::Recall(_) => self.roll_back(release),
            Verdict::Wait(_) => {}
        }
    }

    /// Whether a verdict of healthy would pass a stage.
    pub fn awaits_health(&self, release: usize) -> bool {
        self.trials[release].healthy_at.is_none()
    }

    fn under_way(&self) -> Option<usize> {
        let newest = self.trials.len().checked_sub(1);
        newest.filter(|&it| !self.trials[it].is_complete && !self.ledger[it].is_rolled_back)
    }

    fn next_percent(&self, release: usize) -> Option<f64> {
        let next = self.world.story.stages_of(release).get(self.trials[release].step + 1);
        next.copied().filter(|_| self.under_way() == Some(release))
    }

    fn sign_planned(&mut self, release: usize, now: i32) {
        let (story, fleet) = (&self.world.story, self.world.enrolled(now).count());
        let size = cohort_size(fleet, story.stages_of(release)[self.trials[release].step]);
        let asked = story.nth(release).orders.hold_back_percent;
        let hold_back = asked.map_or(default_hold_back(fleet), |percent| cohort_size(fleet, percent));
        self.sign(release, now, size, Style::Rollout { hold_back });
    }

    fn sign(&mut self, release: usize, now: i32, size: usize, style: Style) {
        let candidate = |number: usize| Candidate {
            kind: 0,
            id: id(number),
            is_heard: now == 0
                || self.reports[number].as_ref().is_some_and(|it| is_recent(it, now) && !it.state.is_held),
        };
        let tour: Vec<_> = self.world.enrolled(now).map(candidate).collect();
        let (orders, stages) = (self.world.story.nth(release).orders, self.ledger[release].stages());
        // The operator pins the same neighbours for every release, unless they are unheard.
        let pins = if stages.is_empty() && size < tour.len() { orders.pins.min(size) } else { 0 };
        let pinned: Vec<_> = tour.iter().filter(|it| it.is_heard).map(|it| it.id).take(pins).collect();
        let order = Order { fleet: tour.len(), size, pinned: &pinned, named: &[], style };
        let cohort = draw(&order, &stages, &tour, &mut self.lots).expect("the tour has every boat");

        let second = Metric { name: SECOND_METRIC.to_owned(), ..Metric::score(DROP) };
        let metrics = [Metric::score(DROP)].into_iter().chain(orders.watches_second_metric.then_some(second));
        // Reports know a stage by its date, so no two have the same.
        self.last_signed_at = clock(now).max(Clock(self.last_signed_at.0 + 1));
        let plan = Plan { lots: cohort.lots, ..Plan::new(self.last_signed_at, SOAK_S, metrics.collect()) };
        Rc::make_mut(&mut self.ledger)[release].stages.push((cohort.boats, plan));
        self.trials[release].healthy_at = None;
    }
}

fn is_recent(report: &Report, now: i32) -> bool {
    clock(now).since(report.measurements.until) < HEARD_WITHIN_S
}
