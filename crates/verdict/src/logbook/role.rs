//! What the stages that a boat knows of ask of it.

use std::time::Duration;

use driftnet_base::BoatId;

use crate::{
    Clock, MOST_METRICS, Metric, Stage,
    constants::WATCHED_STAGE,
    measurements::{MOST_BASELINES, MOST_LOST, Tag},
    plan::{in_order, newest_planned, uncompared},
};

/// A boat measures for the newest staged release, and for the one before, whose holdback may still last.
const RELEASES: usize = 2;

#[derive(Clone, Debug)]
pub(super) struct Role {
    pub metrics: Vec<(Tag, Metric)>,
    pub slot_s: u32,
    pub settle: Duration,
    pub soak_s: u32,
    /// The stages to keep a baseline for, the most needed first.
    pub baselines: Vec<Clock>,
    /// The stage by which the newest release went to every boat untried. The boat notes its usual levels for that.
    pub uncompared: Option<Clock>,
    /// The first stage that includes the boat, of the newest release that has one, and that release's version.
    pub staged_by: Option<(Tag, u64)>,
    /// The version of each release that has staged the boat, newest first.
    pub staged_versions: Vec<u64>,
    /// When the newest stage was signed.
    pub signed_at: Clock,
    /// The newest stage for which the boat reports unasked, and a number that its whole group shares.
    pub watched: Option<(Tag, u32)>,
    /// The boats whose silence this boat reports.
    pub mates: Vec<BoatId>,
}

impl Role {
    pub fn new(boat: BoatId, releases: &[(u64, &[Stage])]) -> Self {
        let newest_first = releases.iter().rev().filter(|(_, stages)| !stages.is_empty());
        let (versions, releases): (Vec<_>, Vec<_>) =
            newest_first.take(RELEASES).map(|&(version, stages)| (version, in_order(stages))).unzip();
        let staged =
            |(version, stages): (u64, &Vec<Stage>)| Some((Tag::of_stage(staging(stages, boat)?), version));
        let staged: Vec<_> = versions.into_iter().zip(&releases).filter_map(staged).collect();
        let plans = || releases.iter().filter_map(|stages| stages.last()).map(|stage| stage.plan);
        let newest = plans().next();
        let mut role = Self {
            metrics: Vec::new(),
            slot_s: newest.map_or(1, |plan| plan.slot_s()),
            settle: newest.map_or(Duration::ZERO, |plan| plan.settle()),
            soak_s: newest.map_or(u32::MAX, |plan| plan.soak_s),
            baselines: Vec::new(),
            uncompared: releases.first().and_then(|stages| uncompared(stages)),
            staged_by: staged.first().copied(),
            staged_versions: staged.iter().map(|&(_, version)| version).collect(),
            signed_at: newest.map_or(Clock(u32::MAX), |plan| plan.signed_at),
            watched: releases.first().and_then(|stages| watching(stages, boat)),
            mates: Vec::new(),
        };
        // With no stage at all, the score is still reported, for display.
        let score = newest.is_none().then(|| Metric::score(f64::INFINITY));
        for metric in plans().flat_map(|plan| &plan.metrics).chain(&score) {
            let tag = Tag::of_metric(&metric.name);
            if role.metrics.len() < MOST_METRICS && role.metrics.iter().all(|(known, _)| *known != tag) {
                role.metrics.push((tag, metric.clone()));
            }
        }
        role.join_groups(boat, &releases);
        role
    }

    /// Finds the boat's group mates, and the stages whose baselines shore will compare them by.
    fn join_groups(&mut self, boat: BoatId, releases: &[Vec<Stage>]) {
        let mut needed = Vec::new();
        let mut spare = Vec::new();
        for stages in releases {
            needed.extend(staging(stages, boat));
            needed.extend(stages.last().map(|stage| stage.plan.signed_at));
            for stage in stages.iter().rev() {
                let tosses = stage.plan.lots.draws.iter().flat_map(|draw| &draw.tosses);
                for toss in tosses.filter(|toss| toss.members().any(|member| member == boat)) {
                    self.mates.extend(toss.members().filter(|&member| member != boat));
                    needed.push(stage.plan.signed_at);
                }
                // Each boat of a tiny stage counts, and its own group may be out of its range, so every boat listens for it.
                let tiny = stage.boats.filter(|boats| boats.len() <= MOST_LOST).into_iter();
                self.mates.extend(tiny.flat_map(|boats| boats.iter()).map(BoatId).filter(|&it| it != boat));
                spare.push(stage.plan.signed_at);
            }
        }
        self.mates.sort_unstable();
        self.mates.dedup();
        let room = MOST_BASELINES - usize::from(self.uncompared.is_some());
        for stage in needed.into_iter().chain(spare) {
            if self.baselines.len() < room && !self.baselines.contains(&stage) {
                self.baselines.push(stage);
            }
        }
    }
}

fn staging(stages: &[Stage], boat: BoatId) -> Option<Clock> {
    stages.iter().find(|stage| stage.includes(boat)).map(|stage| stage.plan.signed_at)
}

/// Looks at the newest planned stage, and the extra ones since.
fn watching(stages: &[Stage], boat: BoatId) -> Option<(Tag, u32)> {
    stages[newest_planned(stages)..].iter().rev().find_map(|stage| {
        let lots = &stage.plan.lots;
        // The later turns of the last stage are left to report changes, or shore would hear from half the fleet.
        let draw = lots.draws.iter().find(|draw| !draw.tosses.iter().any(|toss| lots.holds_back(toss)));
        let group = draw.and_then(|draw| {
            let index = draw.tosses.iter().position(|toss| toss.members().any(|member| member == boat))?;
            draw.is_watched(index).then_some(index as u32)
        });
        let is_small = stage.boats.is_some_and(|boats| boats.len() <= WATCHED_STAGE);
        Some((
            Tag::of_stage(stage.plan.signed_at),
            group.or((is_small && stage.includes(boat)).then_some(0))?,
        ))
    })
}
