//! Records that reach a shore by air or by the backhaul, and so without an entry.
//!
//! As a rule another shore took such a record, and it is in the shared log a moment later. Otherwise it is a stray, such as
//! a rollback that was handed to a boat, and whichever shore is first enters it.

use std::collections::BTreeSet;

use driftnet_base::Time;
use driftnet_release::{Record, Verified};

use crate::{backhaul::in_verifiable_order, log::Author, shore::Shore, timers::STRAY_TIMEOUT};

/// So many of the largest records fit in one batch.
const AT_ONCE: usize = 4;

impl Shore {
    pub(crate) fn await_entries(&mut self, records: Vec<Verified<Record>>) {
        let now = self.now;
        self.cluster().heard.extend(records.into_iter().map(|record| (record.id, (now, record))));
    }

    /// Call after each read of the shared log.
    pub(super) fn forget_entered(&mut self, was_in_touch: bool) {
        let (now, ledgers, Some(cluster)) = (self.now, self.node.ledgers(), &mut self.cluster) else {
            return;
        };
        // A rotation may have dropped a record since it came.
        cluster.heard.retain(|&id, (_, record)| {
            ledgers.record(id.into()).is_some() && !cluster.log.contains(&record.bytes)
        });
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
        let is_due = |since: Time| now - since >= STRAY_TIMEOUT;
        let due = BTreeSet::from_iter(
            cluster.heard.iter().filter(|(_, (since, _))| is_due(*since)).map(|(&id, _)| id),
        );
        if !due.is_empty() {
            let strays = in_verifiable_order(self.node.ledgers()).filter(|record| due.contains(&record.id));
            self.propose_records(strays.take(AT_ONCE).cloned().collect(), Author::Elsewhere, None);
        }
    }
}
