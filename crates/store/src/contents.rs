//! What a store holds when it is opened.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use driftnet_release::{
    BitSet, Content, Record, Release, ReleaseId, RetryOrder, Score, Stage, Summary, TrackName, Trust,
    Verified, Version,
};
use serde::{Deserialize, Serialize};

use crate::{Kept, Reading, Settled};

/// Found from names and records alone, so opening is quick. Bytes are checked when they are read.
///
/// The fields that tell of versions and of the detector are about one track: that of `factory`.
#[derive(Clone, Debug)]
pub struct Contents {
    pub factory: Release,
    /// The contents of the other tracks, if these are the default track's. Each has only its own `records`, and no `notes`.
    pub tracks: Vec<Self>,
    /// Whether this boat has given the detector any version of the track.
    pub has_run: bool,
    /// See [`Service::is_inherited`](crate::Service::is_inherited).
    pub is_inherited: bool,
    /// The boat has no right to the track's models, though it may have to obey their rollbacks.
    pub only_relays: bool,
    /// A hold began on this version, so [`Store::recover`](crate::Store::recover) and the checks of `current` allow no newer
    /// one. The store cannot read holds, so the caller sets it.
    pub highest_start: Option<Version>,
    /// `None` unless the store was [opened by a boat](crate::Store::open_as).
    pub service: Option<Settled>,
    /// With the amendments among `records`.
    pub trust: Trust,
    /// Those that stand, amendments first.
    pub records: Vec<Verified<Record>>,
    /// Which chunks of each release's delta are on disk.
    pub deltas: Vec<(Release, BitSet)>,
    /// The fully built versions, withdrawn ones included. The default track's factory version is always here.
    /// Any factory version that is here is `Loaded`.
    pub built: Vec<Release>,
    /// Versions that are not built, but have an index or loose blocks here, or that the detector may have.
    pub unfinished: Vec<Release>,
    /// Which blocks have been fetched of those that have any.
    pub loose_blocks: Vec<(Release, BitSet)>,
    /// Oldest version first.
    pub marks: Vec<(Release, Mark)>,
    /// The versions that an earlier run of the daemon may have left the detector with, oldest first: those that have
    /// loaded, and those that `current` has pointed at since the last did. Each counts until it is removed.
    pub detector_may_have: Vec<Release>,
    /// If one of those must not run: the newest fallback, if `current` leads to that.
    pub current_fallback: Option<Release>,
    /// This folder may be older than the detector's model, and that model may be forbidden: a new rollback or a rotation came
    /// before the first load of an earlier run, and none has loaded since, or only the second place has it.
    pub is_unsettled: bool,
    /// The stages that `import --stopped` has left for a new boat. They say what to build, and allow nothing.
    pub preloaded: Vec<Stage>,
    /// The fallbacks that are not to run until a station has been heard: see [`doubt_trials`](Self::doubt_trials).
    pub unproven: Vec<Version>,
    /// What the first release of the program had measured. Nothing writes these any more.
    pub checkpoints: BTreeMap<ReleaseId, Checkpoint>,
    /// What a boat has measured of its detector, in the node's own format. `None` if that cannot be read.
    pub measurements: Option<Bytes>,
    /// The boat's last hold from shore, in the node's own format.
    pub hold: Reading<Bytes>,
    /// What the second place has of the holds on every track, and of the service record.
    pub holds_in_second: Vec<Kept>,
    /// Those of any track that either place has as proof of a rollback.
    pub summaries: Vec<Verified<Summary>>,
    /// The summary that went with the last run's hellos.
    pub latest_summary: Option<Verified<Summary>>,
    /// How many starts in a row ended before the boat had reported what it ran, or had switched. Zero if that cannot be read.
    pub short_starts: u32,
    /// The last run was ended to make way for this one, and so did not crash. Only the daemon can know that, and sets it.
    pub is_planned_start: bool,
    /// The track has no detector that could have outlived the last run, so no version is ever suspected. The daemon sets it.
    pub is_the_daemons_own: bool,
    /// A version is read whole as it loads, so it can run on while its files are damaged. The daemon sets it.
    pub runs_from_memory: bool,
    /// How long earlier runs have owed the detector a `stop`, if they noted that. The daemon sets it.
    pub stop_owed_for: Option<Duration>,
    /// The most seconds that the detector has taken to load a model. Zero if it has never been slow, or that cannot be read.
    pub slowest_load_s: u32,
    /// How much shore has counted of its holds and holdbacks, in its own format. `None` if that cannot be read.
    pub countdowns: Option<Bytes>,
    /// A boat's journal of loads and stops on every track, in the node's own format. `None` if that cannot be read.
    pub journal: Option<Bytes>,
    /// Every note that was saved and not archived, in no particular order.
    pub notes: Vec<Bytes>,
    /// Those of `records` that only the second place held. `None` if the store has no second place.
    pub from_second: Option<Vec<Verified<Record>>>,
    /// The second place did not answer, so it may hold records and notes that are not here.
    pub second_is_unread: bool,
    /// There is one, and it [is blank](crate::Remembered::is_blank).
    pub second_is_blank: bool,
    /// Shore's newest checkpoint as the data folder has it, and as the second place does. It is not verified.
    pub shores_checkpoint: [Option<crate::KeptCheckpoint>; 2],
}

impl Contents {
    /// Of a track that has nothing on this disk.
    pub fn empty(trust: Trust, factory: Release) -> Self {
        Self {
            factory,
            tracks: Vec::new(),
            has_run: false,
            is_inherited: false,
            only_relays: false,
            highest_start: None,
            service: None,
            trust,
            records: Vec::new(),
            deltas: Vec::new(),
            built: Vec::new(),
            unfinished: Vec::new(),
            loose_blocks: Vec::new(),
            marks: Vec::new(),
            detector_may_have: Vec::new(),
            current_fallback: None,
            is_unsettled: false,
            preloaded: Vec::new(),
            unproven: Vec::new(),
            checkpoints: BTreeMap::new(),
            measurements: None,
            hold: Reading::Absent,
            holds_in_second: Vec::new(),
            summaries: Vec::new(),
            latest_summary: None,
            short_starts: 0,
            is_planned_start: false,
            is_the_daemons_own: false,
            runs_from_memory: false,
            stop_owed_for: None,
            slowest_load_s: 0,
            countdowns: None,
            journal: None,
            notes: Vec::new(),
            from_second: None,
            second_is_unread: false,
            second_is_blank: false,
            shores_checkpoint: [None, None],
        }
    }

    /// The default track's first.
    pub fn of_each_track(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(&self.tracks)
    }

    pub fn of(&self, track: TrackName) -> Option<&Self> {
        self.of_each_track().find(|contents| contents.factory.track() == track)
    }

    /// By the rollout key, or by a rotation that did not keep it.
    pub fn is_rolled_back(&self, release: &Release) -> bool {
        let forbids = |record: &Verified<Record>| matches!(&record.content, Content::Rollback(it) if it.forbids(release));
        self.records.iter().any(forbids) || !self.trust.upholds_release(release)
    }

    /// For a boat, which takes a stored summary's word too.
    pub fn must_not_run(&self, release: &Release) -> bool {
        self.is_rolled_back(release) || self.summaries.iter().any(|summary| summary.forbids(release))
    }

    /// Whether the detector may be started on this version before the daemon has chosen one.
    pub(crate) fn may_start_on(&self, release: &Release) -> bool {
        !self.must_not_run(release) && self.highest_start.is_none_or(|highest| release.version <= highest)
    }

    /// The built versions that have loaded on this boat and are not rolled back, newest first. One that was passed
    /// over counts only once a newer one has loaded.
    pub fn fallbacks(&self) -> impl Iterator<Item = &Release> {
        let newest = self.marks.iter().rfind(|(_, mark)| *mark == Mark::Loaded).map(|(it, _)| it.version);
        let counts = move |(release, mark): &&(Release, Mark)| {
            *mark == Mark::LeftDamaged || mark.has_loaded() && Some(release.version) <= newest
        };
        let loaded = self.marks.iter().rev().filter(counts).map(|(release, _)| release);
        loaded.filter(|release| self.built.contains(release) && self.may_start_on(release))
    }
}

/// What the detector made of a version on this boat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    Loaded,
    /// The version failed `check` or `activate`. This mark outlives the version's folder.
    Failed,
    /// The version was given to the detector in this many runs of the daemon, and none lived to hear the answer.
    Tried(u8),
    /// The version failed after this order to try again, so only a later order counts.
    FailedAfter(RetryOrder),
    /// The version has loaded, but the boat has since fallen past it, so a restart does not begin with it. The number is as
    /// for `Tried`.
    PassedOver(u8),
    /// The version has loaded, and the boat fell past it only because it was damaged. A restart begins with it if it is sound.
    LeftDamaged,
    /// The version has loaded, and was removed only because newer ones took its place among the fallbacks.
    Displaced,
}

impl Mark {
    pub fn has_loaded(self) -> bool {
        matches!(self, Self::Loaded | Self::PassedOver(_) | Self::LeftDamaged)
    }
}

/// What a boat has measured of a staged version, and could not measure again after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// How long it had run the version when it first ended a soak in good health, or zero.
    pub soaked_s: u32,
    /// The boat's mean score on an older version, and how many samples that was of.
    pub baseline: Score,
    pub samples: u8,
    /// Which version that was, if it is known.
    pub measured_on: Option<Version>,
    /// What it had usually scored, if the baseline was taken in a storm.
    pub usual: Option<Score>,
}

impl Checkpoint {
    /// One that says no more than the first form of checkpoint did.
    pub fn new(soaked_s: u32, baseline: Score, samples: u8) -> Self {
        Self { soaked_s, baseline, samples, measured_on: None, usual: None }
    }
}
