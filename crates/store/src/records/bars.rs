//! Keeps version 0.2.0 from running a release whose rollback only a summary proves.
//!
//! That program may be a boat's package. It reads only the default track's summaries, and those only until a rotation. So
//! each such release gets a bar: a mark that the release has failed, which outranks every other mark and every order to
//! retry. This program ignores bars.

use std::collections::BTreeMap;

use driftnet_release::{Release, ReleaseId, Summary};

use super::Entry;
use crate::Mark;

/// The serial number of every bar. No other mark's comes near it.
pub(super) const SERIAL: u64 = 1 << 62;

#[derive(Default)]
pub(super) struct Bars {
    proofs: Vec<Summary>,
    unbarred: BTreeMap<ReleaseId, Release>,
}

impl Bars {
    pub fn note_proof(&mut self, summary: &[u8]) {
        self.proofs.extend(Summary::claimed(summary));
    }

    pub fn note_release(&mut self, release: &Release) {
        self.unbarred.insert(release.id(), release.clone());
    }

    pub fn forget(&mut self, is_gone: impl Fn(&ReleaseId) -> bool) {
        self.unbarred.retain(|id, _| !is_gone(id));
    }

    /// The bars that have fallen due since the last call.
    pub fn take_due(&mut self) -> Vec<Entry> {
        let is_forbidden = |release: &&Release| self.proofs.iter().any(|proof| proof.forbids(release));
        let due = Vec::from_iter(self.unbarred.values().filter(is_forbidden).map(Release::id));
        due.iter().for_each(|id| _ = self.unbarred.remove(id));
        due.into_iter().map(bar).collect()
    }
}

fn bar(release: ReleaseId) -> Entry {
    let last_order = postcard::to_stdvec(&(u32::MAX, u16::MAX)).and_then(|it| postcard::from_bytes(&it));
    let mark = Mark::FailedAfter(last_order.expect("an order is an epoch and a count"));
    Entry::Mark { serial: SERIAL, release, mark: Some(mark) }
}
