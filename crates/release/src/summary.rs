//! Shore's signed list of a track's rolled-back versions. One signature proves them all, so it fits in a hello, and tells
//! even a boat that cannot ask for the rollbacks themselves.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Epoch, Release, SigningKey, TrackName, Trust, Verified, VerifyError, Version, role,
    signed::{self, Statement, Tracked, kind},
};

/// A summary leaves out its oldest versions to stay within this many bytes, which hold some 150 runs of small numbers.
const MAX_SIZE: usize = 400;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    #[serde(skip)]
    track: TrackName,
    /// Empty until it is verified.
    #[serde(skip)]
    signed: Bytes,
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

impl Tracked for Summary {
    const TRACK_KIND: u8 = kind::TRACK_SUMMARY;
}

impl Summary {
    /// The `versions` must come newest first.
    pub fn new(
        track: TrackName,
        (epoch, rollbacks): (Epoch, u32),
        versions: impl Iterator<Item = Version>,
    ) -> Self {
        let (mut runs, mut last) = (Vec::<Run>::new(), None);
        for Version(version) in versions {
            let step = last.replace(version).map_or(version, |last| last - version);
            match runs.last_mut() {
                Some(run) if step == 1 => run.more += 1,
                _ => runs.push(Run { step, more: 0 }),
            }
        }
        runs.truncate(MAX_SIZE / 2);
        let mut named = (track, Self { track, signed: Bytes::new(), epoch, rollbacks, runs });
        while signed::size(&named) > MAX_SIZE {
            named.1.runs.pop();
        }
        named.1
    }

    pub fn sign<K: SigningKey<role::Rollout>>(self, key: &K, trust: &Trust) -> Result<Bytes, K::Error> {
        let track = self.track;
        self.sign_on(track, key, trust.fleet())
    }

    /// What the bytes say, true or not.
    pub fn claimed(bytes: &[u8]) -> Option<Self> {
        let (track, summary) = Self::peek_on(bytes).ok().filter(|_| bytes.len() <= MAX_SIZE)?;
        Some(Self { track, ..summary })
    }

    /// Like a rollback, a summary outlives the key that signed it.
    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        let claimed = Self::claimed(bytes).ok_or(VerifyError::Malformed)?;
        let keys = trust.keys_of(claimed.epoch).unwrap_or(trust.keys());
        Self::verify_on(bytes, &keys.rollout, trust.fleet())?;
        Ok(Verified(Self { signed: Bytes::copy_from_slice(bytes), ..claimed }))
    }

    pub fn track(&self) -> TrackName {
        self.track
    }

    pub fn signed(&self) -> &Bytes {
        &self.signed
    }

    /// The signer's epoch, and how many versions had a rollback. Of two summaries, the greater is the later.
    pub fn edition(&self) -> (Epoch, u32) {
        (self.epoch, self.rollbacks)
    }

    pub fn versions(&self) -> impl Iterator<Item = Version> {
        self.ranges().flatten().map(Version)
    }

    fn ranges(&self) -> impl Iterator<Item = RangeInclusive<u32>> {
        let mut oldest = None;
        self.runs.iter().map(move |run| {
            let newest = oldest.map_or(run.step, |oldest: u32| oldest.saturating_sub(run.step));
            *oldest.insert(newest.saturating_sub(run.more))..=newest
        })
    }

    /// Whether its key is still in force. No station takes another from the air, or passes it on.
    pub fn stands(&self, trust: &Trust) -> bool {
        trust.keys_of(self.epoch).is_some_and(|keys| keys.rollout == trust.keys().rollout)
    }

    /// Like a rollback, a summary forbids every release with one of its numbers, except those of a later epoch.
    /// A summary never covers the factory version.
    pub fn forbids(&self, release: &Release) -> bool {
        release.track() == self.track
            && !release.is_factory()
            && release.epoch <= self.epoch
            && self.ranges().any(|range| range.contains(&release.version.0))
    }
}
