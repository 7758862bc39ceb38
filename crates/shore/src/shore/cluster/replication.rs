//! Keeps a shore's own log and ledger equal to the shared log, by copying each way whatever the other lacks.
//!
//! This one rule enters a rollback that was signed with no majority, grows a lone shore into several, brings a new or
//! restored shore up to date, and refills an etcd that has lost its data.

use driftnet_node::{Urgency, wire::Digest};
use driftnet_release::{BoatId, Record};
use driftnet_store::Noted;

use super::Cluster;
use crate::{
    backhaul::{fingerprint, in_verifiable_order},
    log::{
        AuditAction, Entry, Revision,
        seal::NO_MEMBER,
        shared::{BATCH, Item, LogReply, Page},
    },
    shore::{Shore, notes_of_restore},
    timers::FOUNDING_DELAY,
};

/// Stands for the state of the shore's own log, of its ledger and of the shared log.
pub(super) type Mark = (Revision, (Digest, usize), u64);

impl Shore {
    pub(super) fn handle_log_reply(&mut self, reply: Result<LogReply, String>) {
        if let Ok(LogReply { members, .. }) = &reply {
            let (now, Cluster { company, log, .. }) = (self.now, self.cluster());
            company.note_silent_members(now, &members.silent, log.is_in_touch(now));
        }
        match reply.and_then(Page::decode) {
            Err(why) => self.cluster().log.handle_failure(why),
            Ok(page) => {
                if page.items.iter().any(|item| item.note.is_some()) {
                    self.note_lack_of_a_past();
                }
                // Whatever shore decides meanwhile is drafted for the old head, and so is dropped.
                self.take_in(&page.items);
                self.cluster().note_origin_of(&page);
                let (now, log) = (self.now, &mut self.cluster().log);
                let (was_in_touch, last_read) = (log.is_in_touch(now), log.current_as_of);
                if log.handle_page(page) {
                    self.handle_draft_committed();
                }
                self.forget_entered(was_in_touch);
                let cluster = self.cluster();
                if !cluster.has_read_log && cluster.log.is_complete && cluster.log.current_as_of > last_read {
                    self.compare_past_with_log();
                    self.note_holds_found();
                    let cluster = self.cluster();
                    (cluster.has_read_log, cluster.has_shared) = (true, true);
                }
            }
        }
        self.review_peers();
    }

    fn take_in(&mut self, items: &[Item]) {
        let mut has_news = false;
        for item in items {
            let ledger = self.node.ledgers();
            // A record that does not verify is one that a later rotation has dropped.
            let record = item.record.clone().and_then(|bytes| ledger.trust().verify(bytes).ok());
            let record = record.filter(|record| ledger.record(record.id.into()).is_none());
            let note = item.note.clone().filter(|note| self.log.lacks(note, |it| self.state.has_missed(it)));
            let brings_keys = record.as_ref().is_some_and(|it| it.content.is_roots());
            if record.is_some() || note.is_some() {
                self.node.save_order(Noted { record, note }, Urgency::Committed, None);
                has_news = true;
            }
            if brings_keys {
                self.node.review_now(self.now);
            }
        }
        if has_news {
            self.node.review_now(self.now);
            self.listen();
        }
    }

    /// Whether the shared log has every record and entry that this shore has.
    pub(super) fn has_shared_all(&self, cluster: &Cluster) -> bool {
        cluster.shared_up_to == Some(self.mark(cluster))
    }

    /// Whether this is one of several shores, and neither it nor their log has anything that the other lacks.
    pub(crate) fn is_level_with_log(&self) -> bool {
        self.cluster
            .as_ref()
            .is_some_and(|it| it.log.is_in_touch(self.now) && !it.log.has_draft() && self.has_shared_all(it))
    }

    /// Whether a snapshot of the state may be entered now. Any shore may need one, for an entry that only it has.
    pub(crate) fn may_sum_up(&self) -> bool {
        self.cluster.is_none() || self.is_level_with_log() && self.desk.queue.is_empty()
    }

    fn mark(&self, cluster: &Cluster) -> Mark {
        (self.revision, fingerprint(self.node.ledgers()), cluster.log.length())
    }

    /// A further shore that is new must not pass an empty log off as the fleet's history.
    fn knows_history(&self) -> bool {
        let is_history =
            |it: &Entry| matches!(it.action, AuditAction::Published { .. } | AuditAction::Heading(_));
        self.cluster.as_ref().is_none_or(|it| it.is_founder) || self.log.split().0.iter().any(is_history)
    }

    /// Whether this shore has yet to join the others. It knows of no rollout or hold, so it must not speak for the fleet.
    pub(super) fn is_newcomer(&self) -> bool {
        self.cluster.as_ref().is_some_and(|it| !it.has_read_log) && !self.knows_history()
    }

    /// If every shore is new, the first one begins the log again, as a lone shore would in another's place. It must have
    /// the boats' records by then, since the others take a complete log to hold every release.
    pub(super) fn found_log_again_if_lost(&mut self) {
        let may_found = self.node.id() == BoatId::SHORE && self.recovery.has_met_a_boat && self.is_newcomer();
        let (now, connected) = (self.now, self.backhaul.shores().count());
        let Cluster { log, company, unfilled_since, is_founder, .. } = self.cluster();
        let are_all_here = company.unanswered.is_empty() && company.seen.len() == connected;
        let is_unfilled = may_found && are_all_here && log.is_in_touch(now) && !log.is_complete;
        *unfilled_since = is_unfilled.then(|| unfilled_since.unwrap_or(now));
        if unfilled_since.is_some_and(|since| now - since >= FOUNDING_DELAY) {
            *is_founder = true;
            let known = Vec::from_iter(self.log.entries().iter().map(|it| it.basis.note.clone()));
            for note in notes_of_restore(&known, self.clock.unix_s(now), self.node.rng().u32(1..)).0 {
                // The entry must be in the first batch, which is drafted before the save takes effect.
                self.handle_committed(&note);
                self.node.save_order(Noted { record: None, note: Some(note) }, Urgency::Committed, None);
            }
        }
    }

    /// Proposes what the shared log lacks. Returns whether it lacks nothing, and no draft is under way.
    pub(super) fn share(&mut self) -> bool {
        let knows_history = self.knows_history();
        let (ledger, mark) = (self.node.ledgers(), self.cluster.as_ref().map(|it| self.mark(it)));
        let Some(cluster) = self.cluster.as_mut().filter(|it| !it.log.has_draft()) else { return false };
        let log = &mut cluster.log;
        if cluster.shared_up_to == mark {
            return true;
        }
        if !log.is_in_touch(self.now) || !log.is_complete && !knows_history {
            return false;
        }
        // A record that was only heard waits for its entry. No reader could verify what is signed by a key whose record waits.
        let waits = |record: &Record| log.is_complete && cluster.heard.contains_key(&record.id);
        if ledger.main().roots_records().into_iter().any(|record| waits(record)) {
            return false;
        }
        let records = in_verifiable_order(ledger)
            .filter(|it| !waits(it))
            .map(|it| Item { record: Some(it.bytes.clone()), note: None });
        let notes = self.log.split().0.iter().map(|it| it.basis.note.clone()).chain(self.log.placings());
        let notes = notes.map(|note| Item { record: None, note: Some(note) });
        let mut lacking = records.chain(notes).filter(|item| !item.parts().all(|part| log.contains(part)));
        let (mut items, mut size) = (Vec::new(), 0);
        while size < BATCH
            && let Some(item) = lacking.next()
        {
            size += item.parts().map(|part| part.len()).sum::<usize>();
            items.push(item);
        }
        // A shore with nothing to add writes one empty batch, so that the log itself says who has joined it.
        let is_shared = items.is_empty() && log.joined.contains(&self.node.id());
        if is_shared {
            cluster.shared_up_to = mark;
        } else {
            let is_complete = lacking.next().is_none();
            drop(lacking);
            log.propose(self.node.id(), items, is_complete);
            // Neither its entries nor its number need tell the others that the first shore is filling a log again.
            if cluster.has_shared && log.length() == 0 && self.node.id() == BoatId::SHORE {
                self.seal_draft_for(&[NO_MEMBER].into());
            }
        }
        is_shared
    }
}
