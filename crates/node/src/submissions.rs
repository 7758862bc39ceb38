//! Records and deltas that an operator hands to this node. Nothing is spread or confirmed before it is
//! synced, and a delta is saved before the manifest that names it.

use std::collections::VecDeque;

use driftnet_release::{Chunk, Content, Record, Release, Verified};
use driftnet_store::{Job, JobError};

use crate::{Ledger, Output, io::Io, shore};

#[derive(Clone, Debug, Default)]
pub struct Bundle {
    pub records: Vec<Verified<Record>>,
    /// The whole delta of the release among the records, if there is one.
    pub chunks: Vec<Verified<Chunk>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(u64);

#[derive(Default)]
pub(crate) struct Submissions {
    issued: u64,
    saving_delta: VecDeque<Submission>,
    saving_records: Vec<Submission>,
}

struct Submission {
    ticket: Ticket,
    records: Vec<Verified<Record>>,
}

impl Submissions {
    pub fn submit(&mut self, io: &mut Io, ledger: &Ledger, Bundle { records, chunks }: Bundle) -> Ticket {
        self.issued += 1;
        let submission = Submission { ticket: Ticket(self.issued), records };
        let ticket = submission.ticket;
        match submission.release().cloned() {
            None => self.save_records(io, submission),
            Some(release) => match self.check(ledger, &release, &chunks) {
                Ok(()) => {
                    io.job(Job::SaveDelta(release, chunks));
                    self.saving_delta.push_back(submission);
                }
                Err(error) => answer(io, ticket, Err(error)),
            },
        }
        ticket
    }

    pub fn handle_delta_saved(&mut self, io: &mut Io, result: Result<(), JobError>) {
        let submission = self.saving_delta.pop_front().expect("each saved delta was submitted");
        match result {
            Ok(()) => self.save_records(io, submission),
            Err(error) => answer(io, submission.ticket, Err(format!("could not save the delta: {error}"))),
        }
    }

    /// The ticket, if these records were submitted and not heard.
    pub fn claim(&mut self, records: &[Verified<Record>]) -> Option<Ticket> {
        let at = self.saving_records.iter().position(|submission| submission.records == records)?;
        Some(self.saving_records.remove(at).ticket)
    }

    fn check(&self, ledger: &Ledger, release: &Release, chunks: &[Verified<Chunk>]) -> Result<(), String> {
        let named = release.delta.iter().flat_map(|delta| &delta.chunks);
        if !named.eq(chunks.iter().map(|chunk| &chunk.hash)) {
            return Err("the chunks are not the ones that the manifest names".into());
        }
        let mut pending =
            self.saving_delta.iter().chain(&self.saving_records).filter_map(Submission::release);
        if let Some(other) = pending.find(|other| other.version >= release.version) {
            return Err(format!("version {} is being published right now", other.version));
        }
        shore::check_release(ledger, release).map_err(|refusal| refusal.to_string())
    }

    fn save_records(&mut self, io: &mut Io, submission: Submission) {
        io.job(Job::SaveRecords(submission.records.clone()));
        self.saving_records.push(submission);
    }
}

impl Submission {
    fn release(&self) -> Option<&Release> {
        self.records.iter().find_map(|record| match &record.content {
            Content::Release(release) => Some(release),
            _ => None,
        })
    }
}

pub(crate) fn answer(io: &mut Io, ticket: Ticket, result: Result<(), String>) {
    io.outputs.push_back(Output::Submitted { ticket, result });
}
