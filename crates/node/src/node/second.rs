//! Keeps the second place in step with the ledger and the holds, both ways. Only a move forward ever waits for it.
//!
//! One job is under way at a time, so a place that hangs costs no more memory than what it should hold.

use std::{collections::BTreeSet, mem};

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_release::{Record, RecordId, Release, Summary, Verified, VerifyError};
use driftnet_store::{Contents, Job, JobError, Kept, Remembered, SecondChange};

use super::Node;
use crate::{
    output::{Event, Notice},
    saves::Save,
    timers,
};

#[derive(Default)]
pub(super) struct SecondPlace {
    /// False if the driver gave this station no second place.
    pub exists: bool,
    /// Shore keeps every record here, so that no note tells of one that an old data folder lacks.
    keeps_all: bool,
    waiting: SecondChange,
    /// What the job under way adds, and when it began.
    saving: Option<(Vec<Kept>, Time)>,
    /// The entries of the jobs that failed. The store remembers them, and writes them with the next.
    unsynced: Vec<Kept>,
    synced: BTreeSet<Kept>,
    /// The entries about the boat itself that the place has, or is being given.
    holds: Vec<Kept>,
    check_at: Time,
    /// If the place did not answer at the start: until when it is awaited.
    awaited_until: Time,
    pub was_read: bool,
    pub error: Option<String>,
}

impl SecondPlace {
    pub fn new(now: Time, contents: &Contents, keeps_all: bool) -> Self {
        let awaited_until = if contents.second_is_unread { now + timers::UNREAD_TIMEOUT } else { now };
        let mut second =
            Self { exists: contents.from_second.is_some(), keeps_all, awaited_until, ..Self::default() };
        contents.records.iter().for_each(|record| second.add_record(record));
        contents.notes.iter().for_each(|note| second.add(Kept::Note(note.clone())));
        contents.summaries.iter().for_each(|summary| second.add(Kept::Summary(summary.signed().clone())));
        second
    }

    pub fn takes_spares(&self) -> bool {
        self.exists && self.keeps_all
    }

    pub fn has_synced_all(&self) -> bool {
        self.waiting.add.is_empty() && self.saving.is_none() && self.unsynced.is_empty()
    }

    fn add_record(&mut self, record: &Record) {
        self.entry_for(record).into_iter().for_each(|entry| self.add(entry));
    }

    fn entry_for(&self, record: &Record) -> Option<Kept> {
        if self.keeps_all { Some(Kept::Record(record.bytes.clone())) } else { Kept::of(record) }
    }

    fn add(&mut self, entry: Kept) {
        if self.exists && !self.synced.contains(&entry) {
            self.waiting.add.push(entry);
        }
    }

    fn remove(&mut self, entries: impl IntoIterator<Item = Kept>) {
        if self.exists {
            self.waiting.remove.extend(entries.into_iter().inspect(|entry| _ = self.synced.remove(entry)));
        }
    }
}

impl Node {
    /// Has shore's records saved in the second place by the same write as their notes.
    pub(super) fn keep_together_in_second<'a>(
        &mut self,
        records: impl Iterator<Item = &'a Verified<Record>>,
        notes: impl Iterator<Item = &'a Bytes>,
    ) {
        if self.second.keeps_all {
            records.for_each(|record| self.second.add_record(record));
            notes.for_each(|note| self.second.add(Kept::Note(note.clone())));
            self.review_second();
        }
    }

    pub(super) fn keep_summary_in_second(&mut self, signed: Bytes) {
        self.second.add(Kept::Summary(signed));
        self.review_second();
    }

    pub(super) fn drop_from_second(&mut self, notes: Vec<Bytes>) {
        self.second.remove(notes.into_iter().map(Kept::Note));
    }

    pub(super) fn is_synced_in_second(&self, entry: &Kept) -> bool {
        self.second.synced.contains(entry)
    }

    pub(super) fn has_manifest_in_second(&self, release: &Release) -> bool {
        let manifest = self.ledgers.record(RecordId(release.id().0).into());
        manifest.is_some_and(|it| self.is_synced_in_second(&Kept::Record(it.bytes.clone())))
    }

    /// Whether the place has synced all that it is to keep of a save that is in force. `None` while it is too soon to say.
    pub(super) fn outcome_in_second(&self, save: &Save) -> Option<Result<(), String>> {
        let second = &self.second;
        let records = save.records().chain(&save.known).filter_map(|record| second.entry_for(record));
        let entries = records.chain(save.notes().cloned().map(Kept::Note));
        let lacking: BTreeSet<_> = entries.filter(|entry| !second.synced.contains(entry)).collect();
        let under_way = second.saving.iter().flat_map(|(entries, _)| entries);
        match second
            .waiting
            .add
            .iter()
            .chain(under_way)
            .chain(&second.unsynced)
            .any(|it| lacking.contains(it))
        {
            true => second.error.clone().filter(|_| second.saving.is_none()).map(Err),
            false => Some(Ok(())),
        }
    }

    /// Tries a place that has failed again at once, so that an order is not answered with an old error.
    pub(super) fn retry_second(&mut self) {
        if self.second.error.is_some() {
            self.second.check_at = self.cx.now;
            self.review_second();
        }
    }

    /// Call when a record has entered the ledger. `lapsed` are those that it has put out.
    pub(super) fn keep_in_second(&mut self, record: &Record, lapsed: &[Verified<Record>]) {
        self.second.add_record(record);
        let spent: Vec<_> = lapsed.iter().filter_map(|record| self.second.entry_for(record)).collect();
        self.second.remove(spent);
        self.review_second();
    }

    /// Takes the entries about the boat itself that an earlier run left in the second place.
    pub(super) fn recall_holds(&mut self, mut entries: Vec<Kept>) {
        // A version is capped by the latest hold, so that must be known first.
        entries.sort_by_key(|entry| matches!(entry, Kept::HeldOn(..)));
        for entry in entries {
            if !self.second.holds.contains(&entry) {
                self.with_each_track(|track, shared| {
                    track.recall_hold(shared.cx.now, shared.cx.id, shared.ledger, &entry)
                });
                entry.service_record().into_iter().for_each(|copy| self.recall_service(&copy));
                self.second.holds.push(entry);
            }
        }
    }

    fn keep_holds(&mut self) {
        let holds = self.tracks.iter().flat_map(|track| track.holds_to_keep(self.cx.id));
        let wanted = Vec::from_iter(holds.chain(self.service.iter().flat_map(|it| it.entry_for_second())));
        let second = &mut self.second;
        if wanted != second.holds {
            let mut spent = mem::replace(&mut second.holds, wanted.clone());
            spent.retain(|entry| !wanted.contains(entry));
            second.remove(spent);
            second.waiting.remove.retain(|entry| !wanted.contains(entry));
            second.waiting.add.retain(|entry| !entry.is_about_the_boat());
            second.waiting.add.extend(wanted);
        }
    }

    pub(super) fn review_second(&mut self) {
        let is_awaited = self.cx.now < self.second.awaited_until && !self.cx.id.is_shore();
        self.gossip.waking.awaits_a_place = is_awaited;
        if self.second.exists && !is_awaited {
            self.keep_holds();
        }
        let (now, second) = (self.cx.now, &mut self.second);
        let has_news = !second.waiting.add.is_empty() || !second.waiting.remove.is_empty();
        match &second.saving {
            Some((_, since)) if now - *since >= timers::SECOND_PLACE_TIMEOUT => {
                self.note_second_error("it does not answer".into())
            }
            None if second.exists && (has_news || now >= second.check_at) => {
                let change = mem::take(&mut second.waiting);
                second.saving = Some((change.add.clone(), now));
                self.out.job(Job::SaveSecond(change));
            }
            _ => {}
        }
    }

    pub(super) fn handle_second_saved(&mut self, found: Option<Vec<Kept>>, result: Result<(), JobError>) {
        let was_read = found.is_some();
        // While these are admitted the job still counts as under way, so the next one takes them all.
        let notes = self.merge(found.unwrap_or_default());
        let second = &mut self.second;
        second.was_read |= was_read;
        if was_read {
            second.awaited_until = self.cx.now;
        }
        second.unsynced.extend(second.saving.take().expect("it was sent from here").0);
        second.unsynced.retain(|entry| !entry.is_about_the_boat());
        second.check_at = self.cx.now
            + if result.is_ok() { timers::SECOND_PLACE_INTERVAL } else { timers::SECOND_PLACE_RETRY };
        if matches!(result, Ok(()) | Err(JobError::OnlyAdded(_))) {
            second.synced.extend(second.unsynced.drain(..));
        }
        match result {
            Ok(()) => second.error = None,
            Err(error) => self.note_second_error(error.to_string()),
        }
        self.review_second();
        self.out.notice(Notice::SecondAnswered { found: notes, was_read, was_blank: false });
    }

    /// Takes what the second place held at the start, if it was too slow to answer then. The first save finds the same
    /// entries, but reports them only once it has written, which a slow place may never do.
    pub fn handle_remembered(&mut self, now: Time, remembered: Remembered) {
        self.cx.now = now;
        let (was_read, was_blank) = (!remembered.is_unread, remembered.is_blank());
        let is_foreign = remembered.is_foreign(self.ledgers.trust());
        let found = if is_foreign { Vec::new() } else { self.merge(remembered.entries) };
        remembered.checkpoint.iter().for_each(|signed| self.keep_checkpoint(signed));
        if was_read {
            self.second.awaited_until = now;
        }
        self.out.notice(Notice::SecondAnswered { found, was_read, was_blank });
        self.review();
    }

    /// Takes in the records that stand, has those that a rotation put out removed, and returns the notes.
    fn merge(&mut self, found: Vec<Kept>) -> Vec<Bytes> {
        let (mut records, mut notes, mut summaries) = (Vec::new(), Vec::new(), Vec::new());
        let mut holds = Vec::new();
        for entry in found {
            match entry {
                Kept::Record(bytes) => records.push(bytes),
                Kept::Note(note) => notes.push(note),
                Kept::Summary(summary) => summaries.push(summary),
                Kept::Hold(..) | Kept::HeldOn(..) | Kept::Service(_) => holds.push(entry),
            }
        }
        for record in self.ledgers.trust().clone().replay(records.clone()) {
            self.take_in(record, false);
        }
        self.recall_holds(holds);
        for summary in summaries.iter().filter(|_| !self.cx.id.is_shore()) {
            Summary::verify(summary, self.ledgers.trust()).into_iter().for_each(|it| self.ledgers.heed(it));
        }
        records
            .retain(|bytes| matches!(self.ledgers.trust().verify(bytes.clone()), Err(VerifyError::Outdated)));
        self.second.remove(records.into_iter().map(Kept::Record));
        notes
    }

    /// Logs the first failure, and not every try.
    fn note_second_error(&mut self, error: String) {
        if self.second.error.replace(error.clone()).is_none() {
            self.out.event(Event::SecondPlaceFailed { error });
        }
    }
}
