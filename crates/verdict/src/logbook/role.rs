//! What the stages that a boat knows of ask of it.

use std::time::Duration;

use driftnet_base::BoatId;

use crate::{
    Clock, MOST_METRICS, Metric, Plan, Stage,
    constants::WATCHED_STAGE,
    measurements::{MOST_BASELINES, MOST_LOST, Tag},
    plan::{in_order, newest_planned, uncompared},
};

/// A boat measures for this many of the newest releases, and for every one that it runs or may yet run.
const NEWEST_RELEASES: usize = 2;

#[derive(Clone, Debug)]
pub(super) struct Role {
    /// The metrics that the boat reports.
    pub metrics: Vec<(Tag, Metric)>,
    /// Those that it keeps baselines of, for which a report may have no room.
    pub measured: Vec<(Tag, Metric)>,
    /// The version of each stage.
    versions: Vec<(Tag, u64)>,
    pub slot_s: u32,
    pub settle: Duration,
    pub soak_s: u32,
    /// The stages to keep a baseline for, the most needed first.
    pub baselines: Vec<Clock>,
    /// The stage by which the newest release went to every boat untried. The boat notes its usual levels for that.
    pub uncompared: Option<Clock>,
    /// Each release that has staged the boat, newest first.
    pub stagings: Vec<Staging>,
    /// When the newest stage was signed.
    pub signed_at: Clock,
    /// The newest stage for which the boat reports unasked, and a number that its whole group shares.
    pub watched: Option<(Tag, u32)>,
    /// The boats whose silence this boat reports.
    pub mates: Vec<BoatId>,
    /// In step with `mates`: the version that would answer for the silence.
    pub answerable: Vec<u64>,
}

/// One release that has staged the boat.
#[derive(Clone, Debug)]
pub(super) struct Staging {
    pub version: u64,
    /// When the first stage that includes the boat was signed.
    pub signed_at: Clock,
    /// Every stage that includes it.
    pub stages: Vec<Tag>,
    pub soak_s: u32,
    pub metrics: Vec<(Tag, Metric)>,
    pub is_for_everyone: bool,
    /// The newest older version that is staged for everyone, which is what the fleet runs before this one.
    pub follows: Option<u64>,
}

/// A release's stages in order, of which it has at least one.
struct Release<'a> {
    version: u64,
    stages: Vec<Stage<'a>>,
    /// The newest stage's.
    plan: &'a Plan,
}

impl Role {
    /// `releases` come oldest first.
    pub fn new(boat: BoatId, running: Option<u64>, releases: &[(u64, &[Stage])]) -> Self {
        let mut releases: Vec<_> =
            releases.iter().rev().filter_map(|&(version, stages)| Release::new(version, stages)).collect();
        let stagings: Vec<_> =
            (0..releases.len()).filter_map(|at| Staging::new(boat, &releases[at..])).collect();
        let own = [stagings.first().map(|it| it.version), running];
        let oldest = own.into_iter().flatten().min();
        releases.truncate(releases.partition_point(|it| Some(it.version) >= oldest).max(NEWEST_RELEASES));
        let newest = releases.first();
        let mut role = Self {
            metrics: Vec::new(),
            measured: Vec::new(),
            versions: releases.iter().flat_map(|it| it.tags().map(|tag| (tag, it.version))).collect(),
            slot_s: newest.map_or(1, |it| it.plan.slot_s()),
            settle: newest.map_or(Duration::ZERO, |it| it.plan.settle()),
            soak_s: newest.map_or(u32::MAX, |it| it.plan.soak_s),
            baselines: Vec::new(),
            uncompared: newest.and_then(|it| uncompared(&it.stages)),
            stagings,
            signed_at: newest.map_or(Clock(u32::MAX), |it| it.plan.signed_at),
            watched: newest.and_then(|it| watching(&it.stages, boat)),
            mates: Vec::new(),
            answerable: Vec::new(),
        };
        // A late fall shows only against the baselines of the boats that run a release, and of those that it holds back.
        let anchor = |it: &Release| match it.staging(boat) {
            Some(signed_at) => own.contains(&Some(it.version)).then_some(signed_at),
            None => it.holding(boat),
        };
        let anchored = releases.iter().filter(|it| anchor(it).is_some());
        for (tag, metric) in newest.into_iter().chain(anchored).chain(&releases).flat_map(Release::metrics) {
            if role.measured.iter().all(|it| it.0 != tag) {
                role.measured.push((tag, metric));
            }
        }
        role.choose_metrics(running);
        // However many releases hold the boat back, they leave room for those that are its own.
        let (staged, holding): (Vec<_>, Vec<_>) = releases.iter().partition(|it| it.staging(boat).is_some());
        let anchors = staged.into_iter().chain(holding).filter_map(anchor).take(MOST_BASELINES / 2).collect();
        role.join_groups(boat, &releases, anchors);
        role
    }

    /// The release with this version, if it has staged the boat.
    pub fn staging_of(&self, version: Option<u64>) -> Option<&Staging> {
        self.stagings.iter().find(|it| Some(it.version) == version)
    }

    pub fn version_of(&self, stage: Tag) -> Option<u64> {
        self.versions.iter().find(|it| it.0 == stage).map(|it| it.1)
    }

    /// Fills the room that a report has, first with the metrics of the version that the boat runs. Returns whether that has
    /// changed anything.
    pub fn choose_metrics(&mut self, running: Option<u64>) -> bool {
        let own = self.staging_of(running).map_or(&[][..], |it| &it.metrics);
        let is_own = |tag: Tag| own.iter().any(|it| it.0 == tag);
        let others = self.measured.iter().map(|it| it.0).filter(|&it| !is_own(it));
        let others = Vec::from_iter(others.take(MOST_METRICS.saturating_sub(own.len())));
        let chosen =
            self.measured.iter().filter(|it| is_own(it.0) || others.contains(&it.0)).cloned().collect();
        let before = std::mem::replace(&mut self.metrics, chosen);
        // With no stage at all, the score is still reported, for display.
        if self.metrics.is_empty() {
            self.metrics.push((Tag::of_metric(Metric::SCORE), Metric::score(f64::INFINITY)));
        }
        before != self.metrics
    }

    /// Finds the boat's group mates, and the stages whose baselines shore will compare them by.
    fn join_groups(&mut self, boat: BoatId, releases: &[Release], mut needed: Vec<Clock>) {
        let (mut spare, mut superseded) = (Vec::new(), Vec::new());
        for (at, release) in releases.iter().enumerate() {
            // Trials that have followed one another on a few boats must not crowd out the version that the rest run.
            let is_superseded = at >= NEWEST_RELEASES && release.is_superseded_by(&releases[..at]);
            let needed = if is_superseded { &mut superseded } else { &mut needed };
            needed.extend(release.staging(boat));
            needed.push(release.plan.signed_at);
            for stage in release.stages.iter().rev() {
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
        let staged_by = |mate| releases.iter().find(|it| it.staging(mate).is_some()).unwrap_or(&releases[0]);
        self.answerable = self.mates.iter().map(|&mate| staged_by(mate).version).collect();
        let room = MOST_BASELINES - usize::from(self.uncompared.is_some());
        for stage in needed.into_iter().chain(superseded).chain(spare) {
            if self.baselines.len() < room && !self.baselines.contains(&stage) {
                self.baselines.push(stage);
            }
        }
    }
}

impl Staging {
    /// Of the first of these releases. The rest are the older ones.
    fn new(boat: BoatId, releases: &[Release]) -> Option<Self> {
        let (release, older) = releases.split_first()?;
        Some(Self {
            version: release.version,
            signed_at: release.staging(boat)?,
            stages: release
                .stages
                .iter()
                .filter(|it| it.includes(boat))
                .map(|it| Tag::of_stage(it.plan.signed_at))
                .collect(),
            soak_s: release.plan.soak_s,
            metrics: release.metrics().collect(),
            is_for_everyone: release.is_for_everyone(),
            follows: older.iter().find(|it| it.is_for_everyone()).map(|it| it.version),
        })
    }

    pub fn stage(&self) -> Tag {
        Tag::of_stage(self.signed_at)
    }

    pub fn put_off(&self) -> Tag {
        Tag::of_put_off(self.signed_at)
    }
}

impl<'a> Release<'a> {
    fn new(version: u64, stages: &[Stage<'a>]) -> Option<Self> {
        let stages = in_order(stages);
        Some(Self { version, plan: stages.last()?.plan, stages })
    }

    fn metrics(&self) -> impl Iterator<Item = (Tag, Metric)> {
        self.plan.metrics.iter().map(|metric| (Tag::of_metric(&metric.name), metric.clone()))
    }

    fn tags(&self) -> impl Iterator<Item = Tag> {
        self.stages.iter().map(|stage| Tag::of_stage(stage.plan.signed_at))
    }

    /// Whether it names its boats, and these releases have staged them all.
    fn is_superseded_by(&self, newer: &[Self]) -> bool {
        let has_left = |boat| newer.iter().any(|it| it.staging(BoatId(boat)).is_some());
        self.stages.iter().all(|stage| stage.boats.is_some_and(|boats| boats.iter().all(has_left)))
    }

    fn is_for_everyone(&self) -> bool {
        self.stages.iter().any(|stage| stage.boats.is_none())
    }

    /// When the first stage that includes the boat was signed.
    fn staging(&self, boat: BoatId) -> Option<Clock> {
        self.stages.iter().find(|stage| stage.includes(boat)).map(|stage| stage.plan.signed_at)
    }

    /// When the stage that holds the boat back was signed.
    fn holding(&self, boat: BoatId) -> Option<Clock> {
        self.stages.iter().find(|it| it.plan.lots.held.contains(boat.0)).map(|stage| stage.plan.signed_at)
    }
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
