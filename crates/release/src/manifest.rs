//! A manifest names a model, and the delta that makes it from an earlier one.

use std::{
    fmt,
    ops::Deref,
    ops::Range,
    sync::{Arc, LazyLock},
};

use serde::{Deserialize, Serialize};

use crate::{
    BitSet, Code, Description, Direct, Epoch, Hash, Index, MemoryModel, TrackName, Verified, VerifyError,
    role,
    signed::{Statement, Tracked, kind},
};

/// A model is hashed, built and repaired in blocks of this size.
pub const BLOCK_SIZE: usize = 1 << 20;

/// Chunk numbers take 16 bits on the air, and the set of chunks that a neighbour holds must fit in one frame.
pub(crate) const MAX_CHUNKS: u64 = 8192;
/// A chunk is decoded in memory.
const MAX_CHUNK_SIZE: u32 = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u32);

impl Version {
    pub const FACTORY: Self = Self(1);
    /// What `stop` is told when the boat cannot know which version it stops.
    pub const UNKNOWN: Self = Self(0);
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The hash of a release's manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReleaseId(pub Hash);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub version: Version,
    pub epoch: Epoch,
    pub model: Model,
    /// Absent only for a factory version that every station was provisioned with.
    pub delta: Option<Delta>,
    pub description: Description,
}

/// A model is its files end to end. Its index lists them and the hash of each block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Model {
    pub len: u64,
    pub index: Hash,
    pub index_len: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    pub base: ReleaseId,
    pub len: u64,
    pub cut: Cut,
    pub chunks: Vec<Hash>,
}

/// How a delta is cut and coded. The publisher chooses it to suit the fleet's radio.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub chunk_size: u32,
    /// See [`Code::new`].
    pub expansion: u8,
}

/// The three runs of bytes that boats can fetch for a release. The delta is the usual way; the index and
/// the model's own blocks serve a boat that cannot use it, or whose copy needs repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Part {
    Delta,
    Index,
    Model,
}

/// Where a part's chunks lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub len: u64,
    pub cut: Cut,
}

impl Layout {
    pub const MAX_CHUNKS: u64 = MAX_CHUNKS;

    pub fn chunks(&self) -> u16 {
        self.len.div_ceil(self.cut.chunk_size.into()) as u16
    }

    pub fn all(&self) -> BitSet {
        BitSet::full(self.chunks())
    }

    pub fn range(&self, chunk: u16) -> Range<u64> {
        assert!(chunk < self.chunks());
        let size = u64::from(self.cut.chunk_size);
        let start = u64::from(chunk) * size;
        start..self.len.min(start + size)
    }

    /// Whether both chunks exist and share one code. Only the last can differ.
    pub fn can_xor(&self, a: u16, b: u16) -> bool {
        a.max(b) < self.chunks() && self.code(a).needed() == self.code(b).needed()
    }

    pub fn code(&self, chunk: u16) -> Code {
        let range = self.range(chunk);
        Code::new((range.end - range.start) as usize, self.cut.expansion)
    }
}

impl Manifest {
    pub fn layout(&self, part: Part) -> Layout {
        let whole = |len, chunk_size| Layout { len, cut: Cut { chunk_size, expansion: 4 } };
        match (part, &self.delta) {
            (Part::Delta, Some(delta)) => Layout { len: delta.len, cut: delta.cut },
            (Part::Delta, None) => whole(0, 1),
            (Part::Index, _) => whole(self.model.index_len.into(), self.model.index_len),
            (Part::Model, _) => whole(self.model.len, BLOCK_SIZE as u32),
        }
    }

    pub fn base(&self) -> Option<ReleaseId> {
        self.delta.as_ref().map(|delta| delta.base)
    }

    /// The numbers of the delta's chunks that have this hash.
    pub fn places_of(&self, hash: Hash) -> impl Iterator<Item = u16> {
        let named = self.delta.iter().flat_map(|delta| &delta.chunks);
        named.zip(0..).filter(move |(named, _)| **named == hash).map(|(_, number)| number)
    }

    pub(crate) fn validate(&self) -> Result<(), VerifyError> {
        self.model.validate()?;
        self.description.validate()?;
        let Some(delta) = self.delta.as_ref().filter(|_| self.version > Version::FACTORY) else {
            return Err(VerifyError::Invalid("only the charter can name the factory version"));
        };
        delta.validate()
    }
}

impl Delta {
    pub(crate) fn validate(&self) -> Result<(), VerifyError> {
        let sound = (1..=MAX_CHUNK_SIZE).contains(&self.cut.chunk_size)
            && Code::EXPANSIONS.contains(&self.cut.expansion)
            && (1..=MAX_CHUNKS).contains(&(self.chunks.len() as u64))
            && self.len.div_ceil(self.cut.chunk_size.into()) == self.chunks.len() as u64;
        sound.then_some(()).ok_or(VerifyError::Invalid("its delta is too large, or cut wrongly"))
    }
}

impl Model {
    pub(crate) fn validate(&self) -> Result<(), VerifyError> {
        let sound = (1..=MAX_CHUNKS * BLOCK_SIZE as u64).contains(&self.len)
            && (1..=MAX_CHUNK_SIZE).contains(&self.index_len);
        sound
            .then_some(())
            .ok_or(VerifyError::Invalid("its model is empty, is over 8 GiB, or has too many files"))
    }
}

impl Statement for Manifest {
    const KIND: u8 = kind::MANIFEST;
    type Signer = role::Release;
}

impl Tracked for Manifest {
    const TRACK_KIND: u8 = kind::TRACK_MANIFEST;
}

/// A verified manifest with its name and its track. Cheap to clone.
#[derive(Clone, PartialEq, Eq)]
pub struct Release(Arc<(ReleaseId, Verified<Manifest>, TrackName)>);

impl Release {
    pub(crate) fn new(id: ReleaseId, track: TrackName, manifest: Verified<Manifest>) -> Self {
        Self(Arc::new((id, manifest, track)))
    }

    /// The base of a track's first delta, which every station has because [`MemoryModel::blank`] is part of the program.
    /// This base lets a new track's factory version travel as any other release does.
    pub fn blank() -> &'static Self {
        static BLANK: LazyLock<Release> = LazyLock::new(|| {
            let manifest = Manifest {
                version: Version::UNKNOWN,
                epoch: Epoch::FIRST,
                model: Index::of(&MemoryModel::blank(), &Direct).expect("one byte is a model").model(),
                delta: None,
                description: Description::default(),
            };
            Release::new(ReleaseId(Hash::of(b"driftnet blank")), TrackName::DEFAULT, Verified(manifest))
        });
        &BLANK
    }

    pub fn id(&self) -> ReleaseId {
        self.0.0
    }

    pub fn track(&self) -> TrackName {
        self.0.2
    }

    /// Whether it is its track's version 1, which only the root can name.
    pub fn is_factory(&self) -> bool {
        self.version == Version::FACTORY
    }

    pub fn is_blank(&self) -> bool {
        self.version == Version::UNKNOWN
    }
}

impl Deref for Release {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        &self.0.1
    }
}

impl fmt::Debug for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.track().is_default() {
            write!(f, "{} ", self.track())?;
        }
        write!(f, "version {} ({:?})", self.version, self.id().0)
    }
}
