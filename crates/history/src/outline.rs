//! A few numbers for each run and track, by which a question about the whole fleet reads only the runs that bear on it.
//!
//! Leaving a run out can only make an answer vaguer, since its time then counts as a gap.

use std::{collections::BTreeMap, ops::RangeInclusive};

use driftnet_release::{
    TrackName, Version,
    journal::{Deed, RunId},
};

use crate::{Run, When};

/// So many more runs are read on either side, since they may narrow the times of those within.
const MARGIN: usize = 1;

#[derive(Clone, Debug)]
pub struct Outline {
    pub run: RunId,
    /// The run just before it. `None` also if any of its own entries is missing.
    pub follows: Option<RunId>,
    /// The earliest that it can have begun, or zero if only other runs can tell.
    pub began_ms: u64,
    pub ended: When,
    /// The lowest and the highest that it gave the detector.
    pub versions: RangeInclusive<Version>,
}

impl Outline {
    pub fn of(run: &Run) -> BTreeMap<TrackName, Self> {
        let follows = run.follows.filter(|_| run.entries.len() == run.end.count as usize);
        let mut outlines = BTreeMap::new();
        for dated in &run.entries {
            let (began_ms, versions) = (dated.when.earliest, Version(u32::MAX)..=Version::UNKNOWN);
            let new = Self { run: run.id, follows, began_ms, ended: run.end.when, versions };
            let Self { versions, .. } = outlines.entry(dated.entry.track).or_insert(new);
            if let Deed::Loading { version, .. }
            | Deed::Loaded { version, .. }
            | Deed::Linked { version, .. } = dated.entry.deed
            {
                *versions = version.min(*versions.start())..=version.max(*versions.end());
            }
        }
        outlines
    }

    /// Takes one boat's outlines in the order of their latest ends. Returns those in the period, or with a `version` only those
    /// that may have had it or follow a loss. On either side they reach out to a run whose time is known without its neighbours.
    pub fn bearing_on(all: &[Self], period: When, version: Option<Version>) -> &[Self] {
        let mut from = all.partition_point(|it| it.ended.latest < period.earliest);
        let mut to = (from..all.len()).find(|&at| all[at].began_ms > period.latest).unwrap_or(all.len());
        if let Some(version) = version {
            let follows_a_loss = |at: usize| at > 0 && all[at].follows != Some(all[at - 1].run);
            let mut wanted = (from..all.len().min(to + 1))
                .filter(|&at| all[at].versions.contains(&version) || follows_a_loss(at));
            (from, to) =
                wanted.next().map_or((from, from), |first| (first, wanted.next_back().unwrap_or(first) + 1));
        }
        let is_dated = |&at: &usize| all[at].began_ms > 0;
        let first = (0..from).rev().filter(is_dated).nth(MARGIN).unwrap_or(0);
        let end = (to..all.len()).filter(is_dated).nth(MARGIN).map_or(all.len(), |at| at + 1);
        &all[first..end]
    }
}
