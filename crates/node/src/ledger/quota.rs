//! How much a station takes from the air under the keys in force, so that a thief's records cost bounded work and memory.
//!
//! No honest fleet's window comes near these. A station that is full refuses what comes next and drops nothing, so it never
//! forgets a rollback. A rotation empties every quota, and needs none itself.

use driftnet_release::{Content, Epoch, Record};

/// This is more manifests than a rotation can keep.
const MOST_MANIFESTS: usize = 8192;
/// This allows over two hundred stages for each recent release.
const MOST_STAGES: usize = 16_384;
const MOST_ROLLBACKS: usize = 8192;
/// The limit on the bytes of each kind of record. A window of the largest manifests takes 19 MB.
const MOST_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(super) struct Quota {
    manifests: Usage,
    stages: Usage,
    rollbacks: Usage,
}

#[derive(Default)]
struct Usage {
    count: usize,
    bytes: usize,
}

impl Quota {
    /// For a ledger that has just been read or rebuilt. Shore keeps every release, so only those in the window may count.
    pub fn of<'a>(in_window: impl Iterator<Item = &'a Record>, open: Epoch) -> Self {
        let mut quota = Self::default();
        in_window.for_each(|record| quota.note(record, open));
        quota
    }

    pub fn note(&mut self, record: &Record, open: Epoch) {
        let usage = match &record.content {
            Content::Release(release) if release.epoch == open => &mut self.manifests,
            Content::Stage(stage) if stage.epoch == open => &mut self.stages,
            Content::Rollback(rollback) if rollback.epoch == open => &mut self.rollbacks,
            _ => return,
        };
        usage.count += 1;
        usage.bytes += record.bytes.len();
    }

    /// The records of a closed epoch are bounded by its rotation.
    pub fn has_room_for(&self, record: &Content, open: Epoch) -> bool {
        let takes_rollbacks = self.rollbacks.is_under(MOST_ROLLBACKS);
        match record {
            // A station that refuses rollbacks takes no manifest, since it may have refused that release's rollback.
            Content::Release(release) if release.epoch == open => {
                takes_rollbacks && self.manifests.is_under(MOST_MANIFESTS)
            }
            Content::Stage(stage) if stage.epoch == open => self.stages.is_under(MOST_STAGES),
            Content::Rollback(rollback) if rollback.epoch == open => takes_rollbacks,
            _ => true,
        }
    }
}

impl Usage {
    fn is_under(&self, most: usize) -> bool {
        self.count < most && self.bytes < MOST_BYTES
    }
}
