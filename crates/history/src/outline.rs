//! A few numbers for each run and track, which the history's file has beside the run.
//!
//! No answer rests on them, since any run may bear on the times of any other. A shore that falls back to 0.4.0 finds runs by them.

use std::{collections::BTreeMap, ops::RangeInclusive};

use driftnet_release::{
    TrackName, Version,
    journal::{Deed, RunId},
};

use crate::{Run, When};

#[derive(Clone, Debug)]
pub struct Outline {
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
            let new = Self { follows, began_ms, ended: run.end.when, versions };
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
}
