//! Keeps a shore's own log and ledger equal to the shared log, by copying each way whatever the other lacks.
//!
//! This one rule enters a rollback that was signed with no majority, grows a lone shore into several, brings a new or
//! restored shore up to date, and refills an etcd that has lost its data.

use driftnet_base::Time;
use driftnet_node::{Ticket, Urgency, wire::Digest};
use driftnet_release::{BoatId, Record};
use driftnet_store::Noted;

use super::Cluster;
use crate::{
    backhaul::{fingerprint, in_verifiable_order},
    context::Context,
    log::{
        AuditAction, Entry, Revision,
        seal::NO_MEMBER,
        shared::{BATCH, Item, LogReply, Page},
    },
    timers::FOUNDING_DELAY,
};

/// Stands for the state of the shore's own log, of its ledger and of the shared log.
pub(super) type Mark = (Revision, (Digest, usize), u64);

/// What came of reading one page of the shared log.
pub(crate) struct Read {
    /// The order whose entry has come back.
    pub committed: Option<Ticket>,
    pub was_in_touch: bool,
    /// This run has never before read a complete log to its end.
    pub is_first_to_the_end: bool,
}

impl Cluster {
    /// Returns the page that the shared log has sent. [Take it in](take_in), and then [count it as read](Self::count_as_read).
    pub fn open_reply(&mut self, now: Time, reply: Result<LogReply, String>) -> Option<Page> {
        if let Ok(LogReply { members, .. }) = &reply {
            self.company.note_silent_members(now, &members.silent, self.log.is_in_touch(now));
        }
        reply.and_then(Page::decode).map_err(|why| self.log.handle_failure(why)).ok()
    }

    pub fn count_as_read(&mut self, now: Time, page: Page) -> Read {
        self.note_origin_of(&page);
        let log = &mut self.log;
        let (was_in_touch, last_read) = (log.is_in_touch(now), log.current_as_of);
        let committed = if log.handle_page(page) { self.orders.proposed.take() } else { None };
        let is_first_to_the_end = !self.has_read_log && log.is_complete && log.current_as_of > last_read;
        Read { committed, was_in_touch, is_first_to_the_end }
    }

    /// Call once shore has compared its past with the first complete log that it has read.
    pub fn note_joined(&mut self) {
        (self.has_read_log, self.has_shared) = (true, true);
    }

    /// Whether the shared log has every record and entry that this shore has.
    pub(super) fn has_shared_all(&self, cx: &Context) -> bool {
        self.shared_up_to == Some(self.mark(cx))
    }

    /// Whether neither this shore nor the shared log has anything that the other lacks.
    pub fn is_level_with_log(&self, cx: &Context) -> bool {
        self.log.is_in_touch(cx.now) && !self.log.has_draft() && self.has_shared_all(cx)
    }

    fn mark(&self, cx: &Context) -> Mark {
        (cx.revision(), fingerprint(cx.node.ledgers()), self.log.length())
    }

    /// A further shore that is new must not pass an empty log off as the fleet's history.
    fn knows_history(&self, cx: &Context) -> bool {
        let is_history =
            |it: &Entry| matches!(it.action, AuditAction::Published { .. } | AuditAction::Heading(_));
        self.is_founder || cx.log.split().0.iter().any(is_history)
    }

    /// Whether this shore has yet to join the others. It knows of no rollout or hold, so it must not speak for the fleet.
    pub(super) fn is_newcomer(&self, cx: &Context) -> bool {
        !self.has_read_log && !self.knows_history(cx)
    }

    /// If every shore is new, the first one begins the log again, as a lone shore would in another's place. It must have
    /// the boats' records by then, since the others take a complete log to hold every release. Returns whether to do so now.
    pub fn founds_log_again(&mut self, cx: &Context, has_met_a_boat: bool) -> bool {
        let may_found = cx.node.id() == BoatId::SHORE && has_met_a_boat && self.is_newcomer(cx);
        let (now, connected) = (cx.now, cx.backhaul.shores().count());
        let Self { log, company, unfilled_since, is_founder, .. } = self;
        let are_all_here = company.unanswered.is_empty() && company.seen.len() == connected;
        let is_unfilled = may_found && are_all_here && log.is_in_touch(now) && !log.is_complete;
        *unfilled_since = is_unfilled.then(|| unfilled_since.unwrap_or(now));
        let is_due = unfilled_since.is_some_and(|since| now - since >= FOUNDING_DELAY);
        *is_founder |= is_due;
        is_due
    }

    /// Proposes what the shared log lacks. Returns whether it lacks nothing, and no draft is under way.
    pub(super) fn share(&mut self, cx: &mut Context) -> bool {
        if self.has_draft() {
            return false;
        }
        let knows_history = self.knows_history(cx);
        let (ledger, mark) = (cx.node.ledgers(), Some(self.mark(cx)));
        let log = &mut self.log;
        if self.shared_up_to == mark {
            return true;
        }
        if !log.is_in_touch(cx.now) || !log.is_complete && !knows_history {
            return false;
        }
        // A record that was only heard waits for its entry. No reader could verify what is signed by a key whose record waits.
        let waits = |record: &Record| log.is_complete && self.heard.contains_key(&record.id);
        if ledger.main().roots_records().into_iter().any(|record| waits(record)) {
            return false;
        }
        let records = in_verifiable_order(ledger)
            .filter(|it| !waits(it))
            .map(|it| Item { record: Some(it.bytes.clone()), note: None });
        let notes = cx.log.split().0.iter().map(|it| it.basis.note.clone()).chain(cx.log.placings());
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
        let is_shared = items.is_empty() && log.joined.contains(&cx.node.id());
        if is_shared {
            self.shared_up_to = mark;
        } else {
            let is_complete = lacking.next().is_none();
            drop(lacking);
            log.propose(cx.node.id(), items, is_complete);
            // Neither its entries nor its number need tell the others that the first shore is filling a log again.
            if self.has_shared && log.length() == 0 && cx.node.id() == BoatId::SHORE {
                self.seal_draft_for(cx, &[NO_MEMBER].into());
            }
        }
        is_shared
    }
}

/// Saves whatever this shore lacks of a page. Returns whether there was any.
pub(crate) fn take_in(cx: &mut Context, items: &[Item]) -> bool {
    let mut has_news = false;
    for item in items {
        let ledger = cx.node.ledgers();
        // A record that does not verify is one that a later rotation has dropped.
        let record = item.record.clone().and_then(|bytes| ledger.trust().verify(bytes).ok());
        let record = record.filter(|record| ledger.record(record.id.into()).is_none());
        let note = item.note.clone().filter(|note| cx.log.lacks(note, |it| cx.state.has_missed(it)));
        let brings_keys = record.as_ref().is_some_and(|it| it.content.is_roots());
        if record.is_some() || note.is_some() {
            cx.node.save_order(Noted { record, note }, Urgency::Committed, None);
            has_news = true;
        }
        if brings_keys {
            cx.node.review_now(cx.now);
        }
    }
    has_news
}
