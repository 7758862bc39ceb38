//! How much a station keeps on its disk, and how fast it checks that for corruption.

use std::num::NonZero;

use driftnet_release::Charter;

/// Besides these, a disk holds the factory version, the few that it is building towards or
/// from, and the records.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// Built versions: on a boat the running one and its fallbacks, at shore the newest that are live.
    pub versions: usize,
    /// Deltas are kept, and fetched, for this many of the newest releases.
    pub deltas: usize,
    /// Shore can still build this many of the newest, if that is more. The further deltas are neither fetched nor offered.
    pub shelved: usize,
    pub scrub_bytes_per_second: NonZero<u64>,
    /// Shore takes no new release once it knows this many. It keeps the records of each for good, and every boat
    /// keeps its rollback, which can be neither refused nor forgotten. So this is what bounds both.
    pub releases: usize,
    /// The old volumes of shore's audit log.
    pub audit_volumes: NonZero<u32>,
}

impl Retention {
    /// Two fallbacks, so that two rollbacks in a row need no download. Twelve deltas of 45 MB are still less than
    /// a model of 600, and the scrub comes round to that model every three minutes, at a twentieth of a slow disk.
    /// A thousand releases are nineteen years of weekly ones. Nothing can replace the audit log, so all of it is kept.
    pub const BOAT: Self = Self {
        versions: 3,
        deltas: 12,
        shelved: 0,
        scrub_bytes_per_second: NonZero::new(5_000_000).unwrap(),
        releases: 1000,
        audit_volumes: NonZero::<u32>::MAX,
    };
    /// Only a version that is built at shore can be the base of a release. Any that boats still know can be staged.
    pub const SHORE: Self = Self { versions: 8, shelved: Charter::HISTORY as usize, ..Self::BOAT };

    /// How many of the newest releases keep their deltas on the disk.
    pub fn deltas_on_disk(&self) -> usize {
        self.deltas.max(self.shelved)
    }
}
