//! A rotation closes one epoch and opens the next.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Hash, Keys, Public, RecordId, Release, ReleaseId, TrackName, Trust, Version, role};

/// A signature does not say when it was made, so a retired key could go on signing "in the past". The
/// rotation therefore lists the closed epoch's manifests, stages and declarations, and no others stand.
///
/// Programs that do not know tracks must still follow a rotation, so its fields cannot change. Whatever it says about
/// other tracks, or about what it withdraws, is therefore a hash in `stages`, where such a program sees only the name of a
/// stage that it lacks.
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

    pub fn keeps(&self, release: &Release) -> bool {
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

    /// Notes that the number of a release which is not kept has been used.
    pub fn withdraw(&mut self, release: &Release) {
        self.stages.insert(withdrawal_mark(release.track(), release.version));
    }

    /// Notes that the model of a release which is not kept was found bad.
    pub fn recall(&mut self, release: &Release) {
        self.stages.insert(recall_mark(release.track(), release.model.index, release.version));
    }

    /// Ends a track's own release key with the epoch.
    pub fn retire(&mut self, key: &Public<role::Release>) {
        self.stages.insert(retirement_mark(key));
    }

    pub(crate) fn retires(&self, key: &Public<role::Release>) -> bool {
        self.stages.contains(&retirement_mark(key))
    }
}

/// What the rotations say of releases whose manifests are gone. It guides publishing, and never decides which records stand.
impl Trust {
    /// Whether a rotation has kept a release with this number, which a boat may have forgotten since.
    pub fn has_kept(&self, track: TrackName, version: Version) -> bool {
        self.rotations().any(|rotation| rotation.keeps_number(track, version))
    }

    pub fn has_withdrawn(&self, track: TrackName, version: Version) -> bool {
        let mark = withdrawal_mark(track, version);
        self.rotations().any(|rotation| rotation.stages.contains(&mark))
    }

    /// The withdrawn version whose model had this index, if it was found bad.
    pub fn recalled_as(&self, track: TrackName, index: Hash) -> Option<Version> {
        let [least, most] = [0, u32::MAX].map(|number| recall_mark(track, index, Version(number)));
        let RecordId(Hash(mark)) = self.rotations().find_map(|it| it.stages.range(least..=most).next())?;
        mark.last_chunk().copied().map(u32::from_be_bytes).map(Version)
    }
}

fn withdrawal_mark(track: TrackName, version: Version) -> RecordId {
    RecordId(Hash(blake3::derive_key(
        "driftnet 1 withdrawn version",
        format!("{track} {version}").as_bytes(),
    )))
}

/// It ends with the version, so that the model is enough to find it.
fn recall_mark(track: TrackName, index: Hash, version: Version) -> RecordId {
    let about = [&index.0, track.as_str().as_bytes()].concat();
    let mut mark = blake3::derive_key("driftnet 1 recalled model", &about);
    mark[28..].copy_from_slice(&version.0.to_be_bytes());
    RecordId(Hash(mark))
}

fn number_mark(track: TrackName, version: Version) -> RecordId {
    RecordId(Hash(blake3::derive_key("driftnet 1 kept version", format!("{track} {version}").as_bytes())))
}

fn retirement_mark(key: &Public<role::Release>) -> RecordId {
    RecordId(Hash(blake3::derive_key("driftnet 1 retired key", key.as_bytes())))
}
