//! A signed list of rolled-back versions, as version 0.1.0 stored it. Nothing signs or sends one now. But a boat's disk may
//! hold one as its only proof of a rollback, and a signature cannot be migrated.

use serde::{Deserialize, Serialize};

use crate::{
    Epoch, Release, Trust, Verified, VerifyError, role,
    signed::{self, Statement, kind},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    epoch: Epoch,
    /// How many versions had a rollback.
    rollbacks: u32,
    /// Newest first.
    runs: Vec<Run>,
}

/// Versions in a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    /// How far its newest is below the oldest of the run before. For the first run, it is that version itself.
    step: u32,
    /// How many follow its newest.
    more: u32,
}

impl Statement for Summary {
    const KIND: u8 = kind::SUMMARY;
    type Signer = role::Rollout;
}

impl Summary {
    /// Only the key in force will do, since a rotation must end a thief's.
    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        Ok(Verified(signed::verify(bytes, &trust.keys().rollout, trust.fleet())?.0))
    }

    /// Whether a summary that was once verified stands now.
    pub fn stands(&self, trust: &Trust) -> bool {
        trust.keys_of(self.epoch).is_some_and(|keys| keys.rollout == trust.keys().rollout)
    }

    /// Like a rollback, a summary forbids every release with one of its numbers, except those of a later epoch.
    /// A summary never covers the factory version, or any track but the default one.
    pub fn forbids(&self, release: &Release) -> bool {
        let mut oldest = None;
        let has_it = |run: &Run| {
            let newest = oldest.map_or(run.step, |oldest: u32| oldest.saturating_sub(run.step));
            (*oldest.insert(newest.saturating_sub(run.more))..=newest).contains(&release.version.0)
        };
        release.track().is_default()
            && !release.is_factory()
            && release.epoch <= self.epoch
            && self.runs.iter().any(has_it)
    }
}
