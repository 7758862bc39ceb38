//! What a boat keeps of each version that it has moved on from.
//!
//! A later release is measured against these levels if the version in between was sick, and a revert takes up the soak
//! and the fall where the boat left them.

use serde::{Deserialize, Serialize};

use crate::measurements::Tag;

/// As many as a boat follows the stages of.
const VERSIONS_REMEMBERED: usize = 8;

/// Version 0.2.0 does not know this part of [`Saved`](super::Saved), so the caller stores it after everything else.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Past {
    /// Newest first. All are older than the version that the boat runs.
    pub(super) stints: Vec<Stint>,
    /// If the boat was down before it switched to that version: its gain then, in drops.
    pub(super) inherited_gain: Option<f32>,
}

/// A boat's time on one version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Stint {
    pub version: u64,
    pub ran_s: u32,
    pub soak_s: u32,
    pub fell_at_s: Option<u32>,
    /// Every metric that `health` printed at the end, watched or not. Empty if the version was then in doubt.
    pub means: Vec<(Tag, f32)>,
}

impl Past {
    /// Notes a switch, and returns the boat's earlier time on the version that it goes `to`.
    pub(super) fn switch(&mut self, left: Stint, to: u64) -> Option<Stint> {
        let resumed = self.stints.iter().find(|it| it.version == to).cloned();
        self.stints.insert(0, left);
        self.stints.retain(|it| it.version < to);
        self.stints.truncate(VERSIONS_REMEMBERED);
        resumed
    }

    /// Whether the fall that the boat has inherited began in the first soak of an earlier version.
    pub(super) fn fell_in_a_soak(&self) -> bool {
        let origin = self.stints.iter().find(|it| it.fell_at_s != Some(0));
        origin.is_some_and(|it| it.fell_at_s.is_some_and(|at_s| at_s <= it.soak_s))
    }
}

impl Stint {
    pub fn mean(&self, metric: Tag) -> Option<f64> {
        self.means.iter().find(|(tag, _)| *tag == metric).map(|&(_, mean)| mean.into())
    }

    /// The date of a fall that outlasts a return to this version. It is zero, which accuses nobody, if the boat had
    /// soaked the version well.
    pub fn date_of_a_fall(&self) -> u32 {
        self.fell_at_s.unwrap_or(if self.ran_s < self.soak_s { self.ran_s.max(1) } else { 0 })
    }
}
