//! A rotation closes one epoch and opens the next.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Hash, Keys, Public, RecordId, Release, ReleaseId, TrackName, Version, role};

/// A signature does not say when it was made, so a retired key could go on signing "in the past". The
/// rotation therefore lists the closed epoch's manifests, stages and declarations, and no others stand.
///
/// Programs that do not know tracks must still follow a rotation, so its fields cannot change. Whatever it says about
/// other tracks is therefore a hash in `stages`, where such a program sees only the name of a stage that it lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rotation {
    pub keys: Keys,
    /// Those of the default track.
    pub releases: BTreeSet<(Version, ReleaseId)>,
    pub stages: BTreeSet<RecordId>,
}

impl Rotation {
    pub fn keep(&mut self, release: &Release) {
        if release.track().is_default() {
            self.releases.insert((release.version, release.id()));
        } else {
            self.stages.extend([RecordId(release.id().0), number_mark(release.track(), release.version)]);
        }
    }

    pub(crate) fn keeps(&self, release: &Release) -> bool {
        if release.track().is_default() {
            self.releases.contains(&(release.version, release.id()))
        } else {
            self.stages.contains(&RecordId(release.id().0))
        }
    }

    /// Whether it keeps a release with this number.
    pub(crate) fn keeps_number(&self, track: TrackName, version: Version) -> bool {
        if !track.is_default() {
            return self.stages.contains(&number_mark(track, version));
        }
        let first = self.releases.range((version, ReleaseId(Hash([0; 32])))..).next();
        first.is_some_and(|(kept, _)| *kept == version)
    }

    /// Ends a track's own release key with the epoch.
    pub fn retire(&mut self, key: &Public<role::Release>) {
        self.stages.insert(retirement_mark(key));
    }

    pub(crate) fn retires(&self, key: &Public<role::Release>) -> bool {
        self.stages.contains(&retirement_mark(key))
    }
}

fn number_mark(track: TrackName, version: Version) -> RecordId {
    RecordId(Hash(blake3::derive_key("driftnet 1 kept version", format!("{track} {version}").as_bytes())))
}

fn retirement_mark(key: &Public<role::Release>) -> RecordId {
    RecordId(Hash(blake3::derive_key("driftnet 1 retired key", key.as_bytes())))
}
