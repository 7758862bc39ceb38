//! Records that reach a shore by air or by the backhaul, and so without an entry.
//!
//! As a rule another shore took such a record, and it is in the shared log a moment later. Otherwise it is a stray, such as
//! a rollback that was handed to a boat, and whichever shore is first enters it. The strays are worked out from the ledger
//! and the logs, so a restart finds the same ones.

use std::collections::BTreeSet;

use driftnet_base::Time;
use driftnet_release::{Record, Verified};

use crate::{
    backhaul::in_verifiable_order,
    log::{AuditAction, Author, Entry},
    shore::Shore,
    timers::STRAY_TIMEOUT,
};

/// So many of the largest records fit in one batch.
const AT_ONCE: usize = 4;

impl Shore {
    pub(crate) fn await_entries(&mut self, records: Vec<Verified<Record>>) {
        let now = self.now;
        self.cluster().heard.extend(records.into_iter().map(|record| (record.id, (now, record))));
    }

    /// Call after each read of the shared log.
    pub(super) fn forget_entered(&mut self, was_in_touch: bool) {
        let unentered = self.unentered_records();
        self.await_entries(unentered);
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

    /// Whether an entry for the record may still come, from another shore or as that of a stray.
    pub(crate) fn may_yet_be_entered(&self, record: &Record) -> bool {
        self.cluster.is_some() && !self.leads() || self.is_unshared(record)
    }

    /// Whether this is one of several shores, and has not read the record in their log.
    pub(crate) fn is_unshared(&self, record: &Record) -> bool {
        self.cluster.as_ref().is_some_and(|it| !it.log.contains(&record.bytes))
    }

    /// The records that the shared log lacks, that no entry here tells of, and that are not yet waiting for one.
    fn unentered_records(&mut self) -> Vec<Verified<Record>> {
        let Some(cluster) = &self.cluster else { return Vec::new() };
        let log = &cluster.log;
        if !log.is_complete || !log.is_in_touch(self.now) || self.has_shared_all(cluster) {
            return Vec::new();
        }
        let is_lacking =
            |it: &&Verified<Record>| !cluster.heard.contains_key(&it.id) && !log.contains(&it.bytes);
        let mut lacking: Vec<_> = self.node.ledgers().records().filter(is_lacking).cloned().collect();
        if lacking.is_empty() {
            return lacking;
        }
        let unshared: Vec<_> =
            self.log.entries().iter().filter(|it| !log.contains(&it.basis.note)).cloned().collect();
        // A log that lacks a heading has been put back, and the entries of its missing records may be archived.
        let is_put_back = unshared.iter().any(|entry| matches!(entry.action, AuditAction::Heading(_)));
        lacking.retain(|record| !is_put_back && !self.is_told_of(record, &unshared));
        lacking
    }

    fn is_told_of(&mut self, record: &Record, entries: &[Entry]) -> bool {
        [Author::Operator, Author::Shore, Author::Elsewhere].into_iter().any(|by| {
            let Entry { track, version, action, .. } = self.entry_for(record, by, None);
            let is_it = |it: &Entry| {
                (it.track, &it.action) == (track, &action)
                    && record.content.version().is_none_or(|own| own == it.version)
            };
            let is_rollback = matches!(action, AuditAction::RolledBack { .. });
            is_rollback && self.state.track(track).releases.is_rolled_back(version)
                || entries.iter().any(is_it)
        })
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
