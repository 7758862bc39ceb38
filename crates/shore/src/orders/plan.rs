//! What the operator asks for: one stage, or a rollout that walks several.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use driftnet_node::Ledger;
use driftnet_release::{
    BitSet, BoatId, Roster, Score, Selection, Stage, Version,
    verdict::{self, Clock, MOST_METRICS, Metric, Style, Widening, cohort_size, default_hold_back},
};
use serde::{Deserialize, Serialize};

use super::{Named, Refusal, Wishes, check_percent, stageable};

/// Each held-back boat is compared with several neighbours that have switched.
const MOST_HELD_PERCENT: f64 = 20.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollout {
    pub version: Version,
    pub plan: Plan,
    pub paused: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// The shares of the stages in percent, which must rise.
    pub stages: Vec<f64>,
    pub watch: Watch,
    /// Whether each stage after the first waits for the operator.
    pub gate: bool,
    pub picks: Picks,
    #[serde(default)]
    pub hold_back: Option<HoldBack>,
    /// In an order: what it changes, in place of the fields above. `None` names them all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub named: Option<Box<Named>>,
}

/// How a stage is judged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    /// How long the boats of each stage must run the version.
    pub soak_s: u32,
    /// The smallest fall in the score that matters. `None` stands for the usual one.
    pub drop: Option<Score>,
    /// The metrics that are watched besides the score.
    #[serde(default)]
    pub metrics: Vec<Metric>,
    /// Whether a boat whose own metrics have fallen may try its previous version.
    // It rescues a sick boat that no rollback can reach. It is off because versions then no longer only move forward,
    // and a storm costs extra loads. Turn it on where boats are often cut off. See journal/77-stepping-back.md.
    #[serde(default)]
    pub step_back: bool,
}

/// The operator's wishes about who is staged. The exclusions bear only on stages below 100%.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Picks {
    pub pin: Vec<String>,
    pub exclude: Vec<String>,
    #[serde(default)]
    pub labels: Selection,
}

/// Boats that stay on their old version after the stage of 100%, so that a late fall can be told from weather.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HoldBack {
    /// `None` leaves the number to the verdict, which goes by the size of the fleet.
    pub percent: Option<f64>,
    pub for_s: u32,
}

/// One stage, as the operator would order it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Staging {
    pub version: Version,
    pub percent: f64,
    pub watch: Watch,
    pub picks: Picks,
    /// As in [`Plan`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub named: Option<Box<Named>>,
}

/// One stage, and how its boats are to be drawn.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Step {
    pub staging: Staging,
    pub style: Style,
    pub hold_back_s: u32,
    /// If set, the stage is for none but these boats, whoever else has gained its labels.
    pub within: Option<BitSet>,
    /// The boats that the operator's order for this very stage names.
    pub named: Vec<String>,
}

impl Default for Plan {
    fn default() -> Self {
        let (watch, picks) = Default::default();
        Self { stages: vec![3.0, 25.0, 100.0], watch, gate: false, picks, hold_back: None, named: None }
    }
}

impl Default for Watch {
    fn default() -> Self {
        Self {
            soak_s: Stage::USUAL_SOAK_S,
            drop: Some(Score::new(Stage::USUAL_DROP)),
            metrics: Vec::new(),
            step_back: false,
        }
    }
}

impl Default for HoldBack {
    /// A day includes a night, which is when some models fail.
    fn default() -> Self {
        Self { percent: None, for_s: 24 * 3600 }
    }
}

impl Watch {
    pub fn soak(&self) -> Duration {
        Duration::from_secs(self.soak_s.into())
    }

    /// Every metric that is watched, the score first.
    pub fn all_metrics(&self) -> Vec<Metric> {
        // A stored plan may name so many other metrics that a report has no room for the score.
        let usual = (self.metrics.len() < MOST_METRICS).then(|| Score::new(Stage::USUAL_DROP));
        let score = self.drop.or(usual).map(|drop| Metric::score(drop.value()));
        score.into_iter().chain(self.metrics.iter().cloned()).collect()
    }

    /// The rules that a stage was signed with.
    pub fn of(plan: &verdict::Plan) -> Self {
        let (score, metrics): (Vec<_>, _) =
            plan.metrics.iter().cloned().partition(|metric| *metric == Metric::score(metric.drop));
        let drop = score.first().map(|score| Score::new(score.drop));
        Self { soak_s: plan.soak_s, drop, metrics, step_back: plan.step_back }
    }

    /// These rules in the form that is signed, with no lots drawn yet.
    pub(crate) fn to_plan(&self, signed_at: Clock) -> Result<verdict::Plan, Refusal> {
        let plan = verdict::Plan::new(signed_at, self.soak_s, self.all_metrics());
        plan.check().map_err(Refusal::BadMetrics)?;
        Ok(verdict::Plan { step_back: self.step_back, ..plan })
    }
}

impl Picks {
    /// The pinned boats and the excluded ones.
    pub(crate) fn resolve(&self, roster: &Roster) -> Result<[BTreeSet<BoatId>; 2], Refusal> {
        let ids: BTreeMap<_, _> = roster.boats.iter().map(|boat| (&boat.name, boat.id)).collect();
        let find = |name| ids.get(name).copied().ok_or_else(|| Refusal::NoSuchBoat(String::clone(name)));
        let pinned: BTreeSet<_> = self.pin.iter().map(find).collect::<Result<_, _>>()?;
        let excluded = self.exclude.iter().map(|name| match find(name)? {
            boat if pinned.contains(&boat) => Err(Refusal::PinnedAndExcluded(name.clone())),
            boat => Ok(boat),
        });
        let excluded = excluded.collect::<Result<_, _>>()?;
        Ok([pinned, excluded])
    }

    /// Drops the names that the roster lacks, unless they are spared.
    pub(crate) fn keep(names: &mut Vec<String>, roster: &Roster, is_spared: impl Fn(&String) -> bool) {
        let known: BTreeSet<_> = roster.boats.iter().map(|boat| &boat.name).collect();
        names.retain(|name| known.contains(name) || is_spared(name));
    }
}

impl HoldBack {
    /// How many boats of a fleet of this size are held back.
    pub fn boats(&self, fleet: usize) -> usize {
        self.percent.map_or(default_hold_back(fleet), |percent| cohort_size(fleet, percent))
    }
}

impl Step {
    /// A stage that takes effect at once, with no turns and no holdback.
    pub fn by_hand(staging: Staging) -> Self {
        Self { staging, style: Style::ByHand, hold_back_s: 0, within: None, named: Vec::new() }
    }

    /// The stage that adds the boats which this one held back, and no others.
    pub fn ending_holdback(stage: &Stage, settings: &Plan) -> Self {
        let within = stage.audience.as_ref().map(|audience| audience.boats.clone());
        Self { within, ..Self::by_hand(settings.staging(stage.version, 100.0)) }
    }
}

impl Rollout {
    /// The share of the planned stage that follows `percent`.
    pub(crate) fn percent_after(&self, percent: f64) -> Option<f64> {
        self.plan.stages.iter().copied().find(|&stage| stage > percent)
    }

    /// The planned stage that follows `percent`, for a version that is meant for so many boats.
    pub(crate) fn step_after(&self, percent: f64, audience: usize) -> Option<Step> {
        let percent = self.percent_after(percent)?;
        let held = self.plan.hold_back.filter(|_| percent == 100.0);
        let style = Style::Rollout { hold_back: held.map_or(0, |held| held.boats(audience)) };
        Some(Step {
            style,
            hold_back_s: held.map_or(0, |it| it.for_s),
            ..Step::by_hand(self.plan.staging(self.version, percent))
        })
    }

    /// The `last` stage again, with the few more boats that the verdict has asked for.
    pub(crate) fn extra_step(&self, widening: &Widening, last: &Stage) -> Step {
        let staging = self.plan.staging(self.version, last.percent);
        Step { style: Style::Again(widening.clone()), ..Step::by_hand(staging) }
    }
}

impl Plan {
    pub fn staging(&self, version: Version, percent: f64) -> Staging {
        let Self { watch, picks, named, .. } = self.clone();
        Staging { version, percent, watch, picks, named }
    }

    /// Whether this plan is neither wider nor quicker than the `approved` one, and judges no less strictly.
    pub(crate) fn is_within(&self, approved: &Self) -> bool {
        let Self { stages, watch, gate, picks, hold_back, named: _ } = approved;
        let Watch { soak_s, drop, metrics, step_back } = watch;
        // A stage just short of 100% would do without the turns and the holdback of that one.
        let widest_trial = stages.iter().rfind(|&&stage| stage < 100.0);
        let last = self.stages.last();
        let holds_back = |held: HoldBack| {
            self.hold_back.is_some_and(|own| own.percent == held.percent && own.for_s >= held.for_s)
        };
        self.stages.iter().all(|stage| Some(stage) <= widest_trial || stages.contains(stage))
            && stages.iter().all(|stage| Some(stage) > last || self.stages.contains(stage))
            && (self.gate || !gate)
            && hold_back.is_none_or(holds_back)
            && self.watch.soak_s >= *soak_s
            && (self.watch.drop, self.watch.step_back) == (*drop, *step_back)
            && metrics.iter().all(|metric| self.watch.metrics.contains(metric))
            && self.picks == *picks
    }

    /// Finds now what would otherwise stop the rollout in the night.
    pub(crate) fn check(&self, ledger: &Ledger, roster: &Roster, version: Version) -> Result<(), Refusal> {
        let release = stageable(ledger, version)?;
        if let Some((newer, _)) = ledger.on_trial().filter(|(staged, _)| staged.version > version) {
            return Err(Refusal::Superseded { version, newer: newer.version });
        }
        if self.stages.is_empty() || !self.stages.is_sorted_by(|a, b| a < b) {
            return Err(Refusal::StagesDoNotRise);
        }
        self.watch.to_plan(Clock::default())?;
        let held = self.hold_back.and_then(|held| held.percent);
        if held.is_some_and(|percent| !(percent > 0.0 && percent <= MOST_HELD_PERCENT)) {
            return Err(Refusal::BadHoldBack { most: MOST_HELD_PERCENT });
        }
        Wishes::check_exclusions(&self.picks, roster, ledger.stages(release))?;
        let wishes = Wishes::of(&self.picks, roster, ledger.stages(release))?;
        self.stages.iter().try_for_each(|&percent| check_percent(percent))?;
        let mut to_come = self.stages.iter().filter(|&&it| it > ledger.staged_percent(release)).peekable();
        if to_come.peek().is_none()
            && let Some(boat) = wishes.unsigned_pin(ledger.stages(release)).and_then(|it| roster.get(it))
        {
            return Err(Refusal::LatePin { version, name: boat.name.clone() });
        }
        to_come.try_for_each(|&percent| wishes.check_room(roster, percent))
    }
}
