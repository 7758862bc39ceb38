//! Records that reach a shore by air or by the backhaul, and so without an entry.
//!
//! As a rule another shore took such a record, and it is in the shared log a moment later. Otherwise it is a stray, such as
//! a rollback that was handed to a boat, and whichever shore is first enters it.

use std::time::Duration;

use driftnet_base::seconds;
use driftnet_release::{Content, Record, Verified};

use crate::{Author, Shore};

/// How long the shore that took a record has to enter it.
const ENTERED_WITHIN: Duration = seconds(5);
/// So many of the largest records fit in one batch.
const AT_ONCE: usize = 4;

impl Shore {
    pub(crate) fn await_entries(&mut self, records: Vec<Verified<Record>>) {
        let now = self.now;
        self.cluster().heard.extend(records.into_iter().map(|record| (record.id, (now, record))));
    }

    /// Call after each read of the shared log.
    pub(super) fn forget_entered(&mut self, was_in_touch: bool) {
        let (now, cluster) = (self.now, self.cluster());
        cluster.heard.retain(|_, (_, record)| !cluster.log.contains(&record.bytes));
        if !was_in_touch {
            // The shore that took a record may have been without a majority too.
            cluster.heard.values_mut().for_each(|(since, _)| *since = now);
        }
    }

    pub(super) fn enter_strays(&mut self) {
        let (now, cluster) = (self.now, self.cluster());
        if cluster.log.has_draft() || !cluster.log.is_complete || !cluster.log.is_in_touch(now) {
            return;
        }
        let due = cluster.heard.values().filter(|(since, _)| now - *since >= ENTERED_WITHIN);
        let mut strays = Vec::from_iter(due.map(|(_, record)| record.clone()));
        strays.sort_by_key(|record| match &record.content {
            Content::Amendment(amendment) => amendment.place,
            _ => u32::MAX,
        });
        strays.truncate(AT_ONCE);
        self.propose_records(strays, Author::Elsewhere, None);
    }
}
