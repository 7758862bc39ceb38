//! Shore's signed list of the versions that are rolled back. One signature proves them all, so it fits in every hello.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Epoch, Release, Secret, Trust, Verified, VerifyError, Version, role,
    signed::{self, Statement, kind},
};

/// A summary leaves its oldest versions out to stay within this. It holds 160 runs or more of small numbers.
pub const MAX_SUMMARY_SIZE: usize = 400;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub edition: Edition,
    /// Newest first.
    runs: Vec<Run>,
}

/// Of two summaries, the greater is the later. No rollback is dropped but by a rotation, which begins an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    pub epoch: Epoch,
    /// How many versions had a rollback.
    pub rollbacks: u32,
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
    pub fn new(edition: Edition, versions: &BTreeSet<Version>) -> Self {
        let (mut summary, mut last) = (Self { edition, runs: Vec::new() }, None);
        for &Version(version) in versions.iter().rev() {
            let step = last.replace(version).map_or(version, |last| last - version);
            match summary.runs.last_mut() {
                Some(run) if step == 1 => run.more += 1,
                _ => summary.runs.push(Run { step, more: 0 }),
            }
        }
        summary.runs.truncate(MAX_SUMMARY_SIZE / 2);
        while signed::size(&summary) > MAX_SUMMARY_SIZE {
            summary.runs.pop();
        }
        summary
    }

    /// As a rollback does, it speaks of every release with such a number, but for those of a later epoch.
    /// It never names the factory version.
    pub fn names(&self, release: &Release) -> bool {
        let mut oldest = None;
        let has_it = |run: &Run| {
            let newest = oldest.map_or(run.step, |oldest: u32| oldest.saturating_sub(run.step));
            (*oldest.insert(newest.saturating_sub(run.more))..=newest).contains(&release.version.0)
        };
        release.version != Version::FACTORY
            && release.epoch <= self.edition.epoch
            && self.runs.iter().any(has_it)
    }

    pub fn newest(&self) -> Option<Version> {
        self.runs.first().map(|run| Version(run.step))
    }

    pub fn sign(&self, key: &Secret<role::Rollout>, trust: &Trust) -> Bytes {
        signed::sign(self, key, trust.fleet())
    }

    /// What the bytes say, true or not. It spares checking the signature in every hello.
    pub fn claimed(bytes: &[u8]) -> Option<Self> {
        signed::peek(bytes).ok().filter(|_| bytes.len() <= MAX_SUMMARY_SIZE)
    }

    /// Only the key in force will do.
    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        if bytes.len() > MAX_SUMMARY_SIZE {
            return Err(VerifyError::Malformed);
        }
        Ok(Verified(signed::verify(bytes, &trust.keys().rollout, trust.fleet())?.0))
    }
}
