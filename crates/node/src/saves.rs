//! The queue of what is on its way to the log: records, shore's notes, and the operator's orders.
//!
//! Each save has an [`Effect`] on the station and a [`WriteState`] on the disk. The two are apart because a disk may hang:
//!
//! ```text
//! Effect:      Undecided ──► Accepted ──► InForce           when its write has ended, or it has waited long enough
//! WriteState:  Waiting ──► Saving ──► Synced | Failed       Refused, from either of the first two, only while Undecided
//! ```
//!
//! Invariants:
//! - One job is under way at a time, and takes all that waits. So a rollback waits for that job and no other.
//! - Saves are accepted, or refused, in the order that they came. Only a guarded one takes effect any later than that.
//! - A save is refused only if none of it can be on the disk. Any other takes effect, so memory and disk never disagree.
//! - While something is synced nowhere in the log, nothing that can be refused is written.

use std::mem;

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_release::{Content, Record, Release, Verified};
use driftnet_store::{Fate, Job, JobError, Noted};

use crate::{output::Ticket, timers};

/// With this much unsaved, a station takes only urgent records from the air. Its neighbours offer the others again.
const MOST_BACKLOG: usize = 16 << 20;
/// A record counts as at least this large, so that the backlog is of 2,048 at most.
const LEAST_SIZE: usize = 8 << 10;

pub(crate) const SILENT: &str = "the disk does not answer";

/// What becomes of a save if the disk fails or hangs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// The save makes the fleet safer, so it takes effect whatever the disk does.
    Urgent,
    /// The save only records something that has happened already.
    Routine,
    /// An order that can be given again.
    Refusable,
    /// An order that can be given again, and of which nobody can be told that it is unsynced. So it takes no effect
    /// until it is synced in some place.
    Guarded,
    /// The order's entry in the audit log is synced already, so the order takes effect at once.
    Committed,
}

pub(crate) struct Save {
    pub entries: Vec<Noted>,
    /// Records that came with the entries, and that the ledger had already.
    pub known: Vec<Verified<Record>>,
    /// `None` once the caller has been answered.
    pub ticket: Option<Ticket>,
    /// The release whose delta is whole once this takes effect.
    pub delta: Option<Release>,
    /// The records that the save has brought into the ledger, and whether they have been logged as heard.
    pub news: Vec<Verified<Record>>,
    pub announced: bool,
    pub effect: Effect,
    pub write: WriteState,
    pub urgency: Urgency,
    since: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effect {
    Undecided,
    /// The save can no longer be refused. Only a guarded one stays here, until it is synced.
    Accepted,
    InForce {
        since: Time,
    },
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) enum WriteState {
    Waiting,
    /// If the write fails, the log takes back what was `on_offer`, and keeps the rest.
    Saving {
        on_offer: bool,
    },
    Synced,
    /// The log keeps the entries, and writes them with the next save.
    Failed(String),
    Refused(String),
}

impl Save {
    pub fn new(now: Time, urgency: Urgency, entries: Vec<Noted>) -> Self {
        Self {
            entries,
            known: Vec::new(),
            ticket: None,
            delta: None,
            news: Vec::new(),
            announced: false,
            effect: Effect::Undecided,
            write: WriteState::Waiting,
            urgency,
            since: now,
        }
    }

    pub fn records(&self) -> impl Iterator<Item = &Verified<Record>> {
        self.entries.iter().flat_map(|entry| &entry.record)
    }

    pub fn notes(&self) -> impl Iterator<Item = &Bytes> {
        self.entries.iter().flat_map(|entry| &entry.note)
    }

    pub fn has_ended(&self) -> bool {
        !matches!(self.write, WriteState::Waiting | WriteState::Saving { .. })
    }

    pub fn is_in_force(&self) -> bool {
        matches!(self.effect, Effect::InForce { .. })
    }

    /// The release that the save publishes, or publishes again.
    pub fn release(&self) -> Option<&Release> {
        let mut own = self.records().chain(&self.known).filter(|record| !record.content.is_roots());
        self.delta.as_ref().or_else(|| own.next().filter(|_| own.next().is_none())?.content.release())
    }

    fn is_refusable(&self) -> bool {
        matches!(self.urgency, Urgency::Refusable | Urgency::Guarded) && self.effect == Effect::Undecided
    }

    fn is_overdue(&self, now: Time) -> bool {
        let timeout =
            if self.urgency == Urgency::Urgent { timers::URGENT_SAVE_TIMEOUT } else { timers::SAVE_TIMEOUT };
        self.effect == Effect::Undecided && now - self.since >= timeout
    }

    fn size(&self) -> usize {
        self.records().map(|record| record.bytes.len().max(LEAST_SIZE)).sum()
    }
}

#[derive(Default)]
pub(crate) struct Saves {
    pub queue: Vec<Save>,
    /// When the job under way began.
    began_at: Option<Time>,
    /// When to write again what one of the log's copies still lacks.
    retry_at: Option<Time>,
    /// Why the last job left neither copy synced.
    failure: Option<String>,
    /// Bytes of records that are synced in neither copy.
    backlog: usize,
}

impl Saves {
    pub fn push(&mut self, save: Save) {
        self.backlog += save.size();
        self.queue.push(save);
    }

    pub fn is_full(&self) -> bool {
        self.backlog >= MOST_BACKLOG
    }

    pub fn failure(&self, now: Time) -> Option<&str> {
        let hangs = self.began_at.is_some_and(|at| now - at >= timers::SAVE_TIMEOUT);
        self.failure.as_deref().or(hangs.then_some(SILENT))
    }

    /// The saves that have not yet taken effect.
    pub fn undecided(&self) -> impl Iterator<Item = &Save> {
        self.queue.iter().filter(|save| !save.is_in_force())
    }

    /// Whether the record is sure to take effect.
    pub fn will_bring(&self, record: &Record) -> bool {
        let sure = self.undecided().filter(|save| !save.is_refusable());
        sure.flat_map(Save::records).any(|other| other.id == record.id)
    }

    /// Whether the ledger has a record whose first save has not ended.
    pub fn has_first_saves(&self) -> bool {
        self.first_saves().next().is_some()
    }

    /// The rollbacks whose first save has not ended, each with the time when it came.
    pub fn unsaved_rollbacks(&self) -> impl Iterator<Item = (&Verified<Record>, Time)> {
        let news = self.first_saves().flat_map(|save| save.news.iter().map(|record| (record, save.since)));
        news.filter(|(record, _)| matches!(record.content, Content::Rollback(_)))
    }

    fn first_saves(&self) -> impl Iterator<Item = &Save> {
        self.queue.iter().filter(|save| !save.has_ended() && !save.news.is_empty())
    }

    pub fn annotate(&mut self, ticket: Option<Ticket>, notes: Vec<(Verified<Record>, Bytes)>) {
        let is_wanted = |save: &&mut Save| {
            save.ticket == ticket
                && notes.first().is_some_and(|(it, _)| save.records().any(|own| own.id == it.id))
        };
        let Some(save) = self.queue.iter_mut().rfind(is_wanted) else { return };
        let mut entries = save.entries.iter_mut();
        for (record, note) in notes {
            let entry = entries.find(|entry| entry.record.as_ref().is_some_and(|own| own.id == record.id));
            entry.expect("the notes come in the order of their records").note = Some(note);
        }
    }

    pub fn next_job(&mut self, now: Time) -> Option<Job> {
        let is_due = self.retry_at.is_some_and(|at| now >= at);
        if self.began_at.is_some()
            || !is_due && self.queue.iter().all(|save| save.write != WriteState::Waiting)
        {
            return None;
        }
        self.began_at = Some(now);
        self.retry_at = None;
        let (mut sure, mut refusable) = (Vec::new(), Vec::new());
        for save in self.queue.iter_mut().filter(|save| save.write == WriteState::Waiting) {
            // The job then shows whether the disk works again.
            if save.is_refusable() && self.failure.is_some() {
                break;
            }
            let on_offer = save.is_refusable();
            if on_offer { &mut refusable } else { &mut sure }.extend(save.entries.iter().cloned());
            save.write = WriteState::Saving { on_offer };
        }
        Some(if refusable.is_empty() && sure.iter().all(|entry| entry.note.is_none()) {
            Job::SaveRecords(sure.into_iter().flat_map(|entry| entry.record).collect())
        } else {
            Job::SaveOrders { sure, refusable }
        })
    }

    pub fn handle_done(&mut self, now: Time, result: Result<(), JobError>) {
        self.began_at = None;
        self.retry_at = result.is_err().then_some(now + timers::SAVE_RETRY);
        let is_taken_back = matches!(result, Err(JobError::Unsaved(Fate::TakenBack, _)));
        let was_failing = self.failure.is_some();
        self.failure = match result {
            // A start reads both copies, so one is enough.
            Ok(()) | Err(JobError::Unsaved(Fate::InOneCopy, _)) => None,
            Err(error) => Some(error.to_string()),
        };
        for save in &mut self.queue {
            save.write = match (&save.write, self.failure.clone()) {
                (WriteState::Saving { .. } | WriteState::Failed(_), None) => WriteState::Synced,
                (WriteState::Saving { .. }, Some(error)) if is_taken_back && save.is_refusable() => {
                    WriteState::Refused(error)
                }
                // The save was accepted while the disk hung, so it must be written after all.
                (WriteState::Saving { on_offer: true }, _) if is_taken_back => WriteState::Waiting,
                (WriteState::Saving { .. }, Some(error)) => WriteState::Failed(error),
                (WriteState::Waiting, Some(error)) if was_failing && save.is_refusable() => {
                    WriteState::Refused(error)
                }
                _ => continue,
            };
        }
        if self.failure.is_none() {
            self.backlog = self.queue.iter().filter(|save| !save.has_ended()).map(Save::size).sum();
        }
    }

    /// Takes the saves out, each with whether it is to be accepted now. The caller puts back those that it is not done with.
    pub fn take(&mut self, now: Time) -> Vec<(Save, bool)> {
        let overdue = self.queue.iter().rposition(|save| save.is_overdue(now)).map_or(0, |last| last + 1);
        let decide = |(at, mut save): (usize, Save)| {
            if at < overdue && save.is_refusable() && save.write == WriteState::Waiting {
                save.write = WriteState::Refused(SILENT.into());
            }
            let is_refused = matches!(save.write, WriteState::Refused(_));
            self.backlog = self.backlog.saturating_sub(if is_refused { save.size() } else { 0 });
            let is_ready = at < overdue || save.has_ended() || save.urgency == Urgency::Committed;
            let is_due = save.effect == Effect::Undecided && !is_refused && is_ready;
            (save, is_due)
        };
        mem::take(&mut self.queue).into_iter().enumerate().map(decide).collect()
    }
}
