//! Everything slow that the protocol needs done, and the answers. `Ok` always means synced.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use driftnet_release::{
    BadChunk, BitSet, Chunk, Part, Record, Release, Symbol, TrackName, Verified, Version, XorSet,
};

use crate::{Kept, Mark, Past, Place, SecondChange, SpareDelta, SpareModel, Spared, Volume, VolumeFile};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkRef {
    pub release: Release,
    pub part: Part,
    pub number: u16,
}

/// A record, a note of shore's audit log, or a record with the note that tells of it. It is saved whole or not at all.
#[derive(Clone, Debug)]
pub struct Noted {
    pub record: Option<Verified<Record>>,
    pub note: Option<Bytes>,
}

impl From<Verified<Record>> for Noted {
    fn from(record: Verified<Record>) -> Self {
        Self { record: Some(record), note: None }
    }
}

#[derive(Clone, Debug)]
pub enum Job {
    /// Needs no new space, within a generous reserve.
    SaveRecords(Vec<Verified<Record>>),
    /// Saves records and notes, from that reserve too. If the job fails with [`Fate::TakenBack`], the `refusable` ones will never be found.
    /// Whatever else a save could not write, the next one does.
    SaveOrders {
        sure: Vec<Noted>,
        refusable: Vec<Noted>,
    },
    /// Replaces [`Contents::latest_summary`](crate::Contents::latest_summary). A summary that `forbids` some versions, of
    /// which the boat has no rollback, goes into the log instead, as a rollback would.
    SaveSummary {
        track: TrackName,
        signed: Bytes,
        forbids: Vec<Version>,
    },
    /// Moves notes from the log into a file of their own.
    Archive(Volume),
    /// Lists the files that `Archive` has made.
    ListVolumes,
    /// Reads the oldest such file whose name is not among these, for another shore.
    ReadVolume(BTreeSet<String>),
    /// Saves chunks of a delta that the operator handed over: all of them, or any few.
    SaveDelta(Release, Vec<Verified<Chunk>>),
    /// Decodes a chunk, checks it against its hash and saves it. Here and in `Encode`, an XOR operand that is
    /// missing or corrupt gives [`Lacks::Delta`]. A model's block needs the index first.
    Assemble(ChunkRef, Vec<Symbol>),
    /// Reads a chunk (from a built version too), checks it and makes these symbols. A loose chunk that
    /// fails the check is removed. The last two that passed it are kept in memory.
    Encode(ChunkRef, XorSet, Range<u16>),
    /// Reads a chunk of a delta for the backhaul, and checks it. A chunk that fails the check is removed.
    ReadChunk(ChunkRef),
    /// Checks a chunk from the backhaul against its hash, and saves it.
    SaveChunk(ChunkRef, Bytes),
    /// Makes the version's folder whole. Each block comes from wherever it verifies: the folder itself, the
    /// delta applied to `base`, a chunk fetched for it, or any other built version. For the factory version,
    /// its parity too. A folder that is not whole is never visible under its final name for the first time.
    Build {
        release: Release,
        base: Option<Release>,
    },
    /// Reads the whole version and checks it. Whatever has been added to its folder is removed.
    Verify(Release),
    /// Verifies the factory version, and repairs it at once if this disk has the means. That version is a revert's
    /// last resort, and cannot wait for a build.
    VerifyFactory(Release),
    /// Notes in the log that the detector may have this version. Needs no new space.
    Offer(Release),
    /// Points `current` at the version. Needs no new space. It waits for the log only if that has yet to note the offer.
    Swap(Release),
    /// Removes `current` if it leads to this version, which must not run.
    Unlink(Release),
    /// Needs no new space.
    Mark(Release, Mark),
    /// See [`Contents::short_starts`](crate::Contents::short_starts). No record or revert waits for it.
    SaveStarts(TrackName, u32),
    /// Replaces [`Contents::slowest_load_s`](crate::Contents::slowest_load_s). No record or revert waits for it.
    SaveSlowestLoad(TrackName, u32),
    /// Replaces [`Contents::measurements`](crate::Contents::measurements). No record or revert waits for it.
    SaveMeasurements(TrackName, Bytes),
    /// Replaces [`Contents::hold`](crate::Contents::hold). No record or revert waits for it.
    SaveHold(TrackName, Bytes),
    /// Replaces [`Contents::countdowns`](crate::Contents::countdowns). No record waits for it.
    SaveCountdowns(Bytes),
    /// Replaces the data folder's [`ServiceRecord`](crate::ServiceRecord). No record or revert waits for it.
    SaveServiceRecord(Bytes),
    /// Replaces [`Contents::journal`](crate::Contents::journal). No record or revert waits for it.
    SaveJournal(Bytes),
    /// Removes the version's folder with its `Loaded` mark, its index and any blocks fetched for it. Never
    /// the factory version. Needs no new space.
    RemoveVersion(Release),
    RemoveDelta(Release),
    /// Shortens the log. The marks and checkpoints of a release go with its manifest.
    Forget(Past),
    Scrub(Scrub),
    /// Checks the parity of a built version and its spare index, and makes them if need be. Removes those of versions
    /// that have gone.
    KeepParity(Release),
    /// Brings the second place up to date. Needs no new space, within a reserve.
    SaveSecond(SecondChange),
    /// Replaces shore's checkpoint in one place.
    SaveCheckpoint(Place, crate::KeptCheckpoint),
    /// Makes a delta whole in both places. [`JobError::Damaged`] means that neither has some chunk.
    SpareDelta(SpareDelta),
    /// Copies some blocks of a built version to shore's second place, unless they are sound there.
    SpareModel(SpareModel),
    /// Builds a version from that copy.
    RestoreModel(Release),
    /// Makes this many of the audit log's newest files whole in both places.
    SpareAudit(u32),
}

/// Something to check for corruption.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scrub {
    /// Chunks of a delta, which are removed if corrupt, or blocks of a built version.
    Chunks(Release, Part, BitSet),
    /// Both copies of the log and of the charter, which are repaired from memory.
    Records,
    /// Checks that `current` leads to this version.
    Current(Release),
    /// The factory version's parity and both copies of its index, which are made again if need be.
    Parity(Release),
}

/// Jobs in one lane run in order. Lanes run side by side, so a rollback never waits behind a build.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Records,
    /// Apart from every write, since a disk whose writes hang can still be read.
    Verifies,
    /// Apart from the log, so that `current` can move while that hangs.
    Swaps,
    /// What the log says of each version.
    Marks,
    Chunks,
    /// Encoding is apart from saving, so that a relay goes on sending during its own syncs.
    Encodes,
    Builds,
    /// The only one that is not on the data folder's disk.
    Second,
    /// This lane uses both disks, so nothing else may wait behind it.
    Spares,
}

impl Lane {
    pub const ALL: [Self; 9] = [
        Self::Records,
        Self::Verifies,
        Self::Swaps,
        Self::Marks,
        Self::Chunks,
        Self::Encodes,
        Self::Builds,
        Self::Second,
        Self::Spares,
    ];

    /// Whether its jobs wait, at their next read or write, while a revert has the disk.
    pub fn gives_way(self) -> bool {
        matches!(self, Self::Chunks | Self::Encodes | Self::Builds)
    }
}

impl Job {
    pub fn lane(&self) -> Lane {
        match self {
            Self::SaveRecords(_)
            | Self::SaveOrders { .. }
            | Self::Archive(_)
            | Self::Forget(_)
            | Self::Scrub(Scrub::Records) => Lane::Records,
            Self::SaveSummary { forbids, .. } if forbids.is_empty() => Lane::Spares,
            Self::SaveSummary { .. } => Lane::Records,
            Self::Verify(_) | Self::VerifyFactory(_) => Lane::Verifies,
            // Only shore asks for it, and shore has no other use for this lane.
            Self::KeepParity(_) => Lane::Verifies,
            Self::Swap(_) | Self::Unlink(_) => Lane::Swaps,
            Self::Offer(_) | Self::Mark(..) | Self::RemoveVersion(_) => Lane::Marks,
            Self::SaveDelta(..) | Self::Assemble(..) | Self::SaveChunk(..) | Self::RemoveDelta(_) => {
                Lane::Chunks
            }
            Self::Encode(..) | Self::ReadChunk(_) | Self::ListVolumes | Self::ReadVolume(_) => Lane::Encodes,
            Self::Build { .. } | Self::Scrub(_) | Self::SaveSlowestLoad(..) => Lane::Builds,
            // Only shore asks for it, which marks no version.
            Self::SaveCountdowns(_) => Lane::Marks,
            Self::SaveSecond(_) => Lane::Second,
            Self::SaveCheckpoint(Place::Second, _) => Lane::Second,
            Self::SaveCheckpoint(Place::Data, _) => Lane::Spares,
            Self::SpareDelta(_) | Self::SpareModel(_) | Self::RestoreModel(_) | Self::SpareAudit(_) => {
                Lane::Spares
            }
            // Only a boat asks for it, which has no other use for this lane. A start must count even in a revert.
            Self::SaveStarts(..)
            | Self::SaveMeasurements(..)
            | Self::SaveHold(..)
            | Self::SaveJournal(_)
            | Self::SaveServiceRecord(_) => Lane::Spares,
        }
    }

    /// Whether this job can share the syncs of `first`, if it waits right behind that in their lane. No job waits for
    /// company, so a group is as large as the disk is behind the radio.
    pub fn commits_with(&self, first: &Self) -> bool {
        let (Self::Assemble(chunk, symbols), Self::Assemble(other, _)) = (self, first) else { return false };
        // XOR-coded symbols may need a chunk that is ahead of them in the lane, which must then be on the disk.
        chunk.release == other.release
            && chunk.part == other.part
            && symbols.iter().all(|it| it.xor.is_empty())
    }

    /// The track whose version this job verifies. Such a job is given up as soon as another is asked for on the same
    /// track, since only the last answer counts.
    pub fn verifies(&self) -> Option<TrackName> {
        match self {
            Self::Verify(release) | Self::VerifyFactory(release) => Some(release.track()),
            _ => None,
        }
    }
}

/// The answer to the [`Job`] of the same name.
#[derive(Debug)]
pub enum Done {
    SaveRecords(Vec<Verified<Record>>, Result<(), JobError>),
    SaveOrders(Result<(), JobError>),
    SaveSummary(TrackName, Vec<Version>, Result<(), JobError>),
    Archive(Result<(), JobError>),
    SaveCountdowns(Result<(), JobError>),
    ListVolumes(Result<Vec<String>, JobError>),
    ReadVolume(Option<VolumeFile>),
    SaveDelta(Release, Result<(), JobError>),
    Assemble(ChunkRef, Result<(), JobError>),
    Encode(ChunkRef, Result<Vec<Verified<Symbol>>, JobError>),
    ReadChunk(ChunkRef, Result<Bytes, JobError>),
    SaveChunk(ChunkRef, Result<(), JobError>),
    Build(Release, Result<(), JobError>),
    Verify(Release, Result<Repairs, JobError>),
    VerifyFactory(Release, Result<Repairs, JobError>),
    Offer(Release, Result<(), JobError>),
    Swap(Release, Result<(), JobError>),
    Unlink(Release, Result<(), JobError>),
    Mark(Release, Mark, Result<(), JobError>),
    SaveStarts(TrackName, Result<(), JobError>),
    SaveMeasurements(TrackName, Result<(), JobError>),
    SaveHold(TrackName, Result<(), JobError>),
    SaveServiceRecord(Result<(), JobError>),
    SaveJournal(Result<(), JobError>),
    SaveSlowestLoad(TrackName, Result<(), JobError>),
    RemoveVersion(Release, Result<(), JobError>),
    RemoveDelta(Release, Result<(), JobError>),
    Forget(Result<(), JobError>),
    Scrub(Scrub, Result<Repairs, JobError>),
    KeepParity(Release, Result<(), JobError>),
    /// With what the place holds that was never added by this process, nor told of before. `None` if it could not be read.
    SaveSecond(Option<Vec<Kept>>, Result<(), JobError>),
    SaveCheckpoint(Place, Result<(), JobError>),
    SpareDelta(Release, Spared, Result<(), JobError>),
    /// With the block that comes next, unless the copy is whole.
    SpareModel(Release, Result<Option<u16>, JobError>),
    RestoreModel(Release, Result<(), JobError>),
    SpareAudit(Result<(), JobError>),
}

/// What was put right in a version's folder on the way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Repairs {
    /// Corrupt blocks that were written again.
    pub blocks: usize,
    /// Unsigned files that were removed, and modes that were set back.
    pub unsigned: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum JobError {
    /// The bytes are wrong or missing. Trying again will not help.
    #[error("the bytes do not match the manifest")]
    Damaged,
    #[error("some of the model is not on this disk")]
    Lacks(Lacks),
    /// Something could not be read, though the rest of the disk could. That may pass, or it may be a bad sector.
    #[error("{error}")]
    Unreadable { error: std::io::Error, if_lasting: Box<JobError> },
    /// A save did not reach both copies of the log.
    #[error("{1}")]
    Unsaved(Fate, std::io::Error),
    /// A full second place has synced all that was added, except for holds and the service record, and has removed nothing.
    #[error("{0}")]
    OnlyAdded(std::io::Error),
    /// The disk or the computer failed, which says nothing against the bytes.
    #[error(transparent)]
    Disk(#[from] std::io::Error),
}

/// What has become of the entries of a save that failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The entries are synced in one copy of the log.
    InOneCopy,
    /// The entries are synced in neither copy, but a start may find them.
    Unsure,
    /// The entries are synced in neither copy, and no start will ever find those that could be refused.
    TakenBack,
}

impl From<BadChunk> for JobError {
    fn from(_: BadChunk) -> Self {
        Self::Damaged
    }
}

/// What a build could not find.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lacks {
    /// These chunks of the delta were missing or corrupt, and are now gone. Only when a `base` was given.
    Delta(BitSet),
    Index,
    Blocks(BitSet),
}
