//! Records that reach a shore by air or by the backhaul, and so without an entry.
//!
//! As a rule another shore took such a record, and it is in the shared log a moment later. Otherwise it is a stray, such as
//! a rollback that was handed to a boat, and whichever shore is first enters it. The strays are worked out from the ledger
//! and the logs, so a restart finds the same ones.

use std::collections::BTreeSet;

use driftnet_base::Time;
use driftnet_release::{Record, Verified};

use super::Cluster;
use crate::{
    backhaul::in_verifiable_order,
    context::Context,
    log::{AuditAction, Author, Entry},
    timers::STRAY_TIMEOUT,
};

/// So many of the largest records fit in one batch.
const AT_ONCE: usize = 4;

impl Cluster {
    pub fn await_entries(&mut self, now: Time, records: Vec<Verified<Record>>) {
        self.heard.extend(records.into_iter().map(|record| (record.id, (now, record))));
    }

    /// Call after each read of the shared log.
    pub fn forget_entered(&mut self, cx: &Context, was_in_touch: bool) {
        let unentered = self.unentered_records(cx);
        self.await_entries(cx.now, unentered);
        let (now, ledgers) = (cx.now, cx.node.ledgers());
        // A rotation may have dropped a record since it came.
        self.heard.retain(|&id, (_, record)| {
            ledgers.record(id.into()).is_some() && !self.log.contains(&record.bytes)
        });
        if !was_in_touch {
            // The shore that took a record may have been without a majority too.
            self.heard.values_mut().for_each(|(since, _)| *since = now);
        }
    }

    /// Whether an entry for the record may still come, from another shore or as that of a stray.
    pub fn may_yet_be_entered(&self, cx: &Context, record: &Record) -> bool {
        !self.leads(cx) || self.is_unshared(record)
    }

    /// Whether this shore has not read the record in the shared log.
    pub fn is_unshared(&self, record: &Record) -> bool {
        !self.log.contains(&record.bytes)
    }

    /// The records that the shared log lacks, that no entry here tells of, and that are not yet waiting for one.
    fn unentered_records(&self, cx: &Context) -> Vec<Verified<Record>> {
        let log = &self.log;
        if !log.is_complete || !log.is_in_touch(cx.now) || self.has_shared_all(cx) {
            return Vec::new();
        }
        let is_lacking =
            |it: &&Verified<Record>| !self.heard.contains_key(&it.id) && !log.contains(&it.bytes);
        let mut lacking: Vec<_> = cx.node.ledgers().records().filter(is_lacking).cloned().collect();
        if lacking.is_empty() {
            return lacking;
        }
        let unshared: Vec<_> =
            cx.log.entries().iter().filter(|it| !log.contains(&it.basis.note)).cloned().collect();
        // A log that lacks a heading has been put back, and the entries of its missing records may be archived.
        let is_put_back = unshared.iter().any(|entry| matches!(entry.action, AuditAction::Heading(_)));
        lacking.retain(|record| !is_put_back && !is_told_of(cx, record, &unshared));
        lacking
    }

    /// The next few strays that this shore should propose.
    pub fn due_strays(&self, cx: &Context) -> Vec<Verified<Record>> {
        if self.log.has_draft() || !self.has_majority(cx.now) {
            return Vec::new();
        }
        let is_due = |since: Time| cx.now - since >= STRAY_TIMEOUT;
        let due = BTreeSet::from_iter(
            self.heard.iter().filter(|(_, (since, _))| is_due(*since)).map(|(&id, _)| id),
        );
        if due.is_empty() {
            return Vec::new();
        }
        let strays = in_verifiable_order(cx.node.ledgers()).filter(|record| due.contains(&record.id));
        strays.take(AT_ONCE).cloned().collect()
    }
}

fn is_told_of(cx: &Context, record: &Record, entries: &[Entry]) -> bool {
    [Author::Operator, Author::Shore, Author::Elsewhere].into_iter().any(|by| {
        let (track, action) =
            (record.content.track().unwrap_or_default(), AuditAction::of_record(&record.content, by));
        let is_it = |it: &Entry| {
            (it.track, &it.action) == (track, &action)
                && record.content.version().is_none_or(|own| own == it.version)
        };
        record.content.rollback().is_some_and(|it| cx.state.track(track).releases.is_rolled_back(it.version))
            || entries.iter().any(is_it)
    })
}
