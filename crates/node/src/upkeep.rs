//! How much a station keeps on its disk, and how fast it looks that over.

use std::num::NonZero;

/// Besides these, a disk holds the factory version, the few that it is building towards or
/// from, and the records.
#[derive(Clone, Copy, Debug)]
pub struct Upkeep {
    /// Built versions: on a boat the running one and its fallbacks, at shore the newest that are live.
    pub versions: usize,
    /// Deltas are kept, and fetched, for this many of the newest releases.
    pub deltas: usize,
    pub scrub_bytes_per_second: NonZero<u64>,
}

impl Upkeep {
    /// Two fallbacks, so that two rollbacks in a row need no download. Twelve deltas of 45 MB are still less than
    /// a model of 600, and the scrub comes round to that model every three minutes, at a twentieth of a slow disk.
    pub const BOAT: Self =
        Self { versions: 3, deltas: 12, scrub_bytes_per_second: NonZero::new(5_000_000).unwrap() };
    /// Only a version that is built at shore can be the base of a release.
    pub const SHORE: Self = Self { versions: 8, ..Self::BOAT };
}
