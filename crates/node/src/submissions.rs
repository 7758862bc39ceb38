//! Records and deltas that an operator hands to this node. Nothing is confirmed before it is
//! synced, and a delta is saved before the manifest that comes with it.

use std::collections::VecDeque;

use driftnet_base::Recent;
use driftnet_release::{BitSet, Chunk, Part, Record, Release, Verified};
use driftnet_store::{Job, JobError};

use crate::{
    ledger::{Ledger, LedgerError},
    output::{Outputs, Ticket},
};

/// More than can be handed over at once. It bounds what abandoned imports leave in memory.
const MAX_PARTIAL: usize = 8;

/// Records alone, or a manifest with chunks of its delta.
///
/// A delta can come in as many bundles as keep them small, each with the manifest. The bundle that completes
/// the delta is the one whose records take effect.
#[derive(Clone, Debug, Default)]
pub struct BundlePart {
    pub records: Vec<Verified<Record>>,
    pub chunks: Vec<Verified<Chunk>>,
}

#[derive(Default)]
pub(crate) struct Submissions {
    issued: u64,
    saving_delta: VecDeque<(Submission, BitSet)>,
    /// The chunks saved so far of deltas that are not complete.
    partial: Recent<(Release, BitSet), MAX_PARTIAL>,
    saving_records: Vec<Submission>,
}

struct Submission {
    ticket: Ticket,
    records: Vec<Verified<Record>>,
    /// The release whose chunks came with them.
    delta: Option<Release>,
    /// False if this station signed them.
    handed_in: bool,
}

impl Submissions {
    /// Records that are `saved` already are not written again. `vet` is given the base of a new release.
    pub fn submit(
        &mut self,
        out: &mut Outputs,
        ledger: &Ledger,
        BundlePart { mut records, chunks }: BundlePart,
        saved: impl Fn(&Verified<Record>) -> bool,
        vet: impl Fn(&Release) -> Result<(), LedgerError>,
    ) -> Ticket {
        let ticket = self.ticket();
        let release = records.iter().find_map(|record| record.content.release());
        let delta = release.filter(|_| !chunks.is_empty()).cloned();
        records.retain(|record| !saved(record));
        let submission = Submission { ticket, records, delta: delta.clone(), handed_in: true };
        match delta.map(|release| self.check(ledger, &release, vet).map(|()| release)) {
            None => out.job(self.save_records(submission)),
            Some(Ok(release)) => {
                let numbers = chunks.iter().flat_map(|chunk| release.places_of(chunk.hash)).collect();
                self.saving_delta.push_back((submission, numbers));
                out.job(Job::SaveDelta(release, chunks));
            }
            Some(Err(error)) => out.answer(ticket, Err(error)),
        }
        ticket
    }

    pub fn ticket(&mut self) -> Ticket {
        self.issued += 1;
        Ticket(self.issued)
    }

    /// Returns the job that saves a stage or rollback that this station has just signed.
    pub fn save(&mut self, ticket: Ticket, record: Verified<Record>) -> Job {
        self.save_records(Submission { ticket, records: vec![record], delta: None, handed_in: false })
    }

    pub fn is_idle(&self) -> bool {
        self.saving_delta.is_empty() && self.saving_records.is_empty()
    }

    /// Those that wait for the disk.
    pub fn records(&self) -> impl Iterator<Item = &Verified<Record>> {
        self.saving_records.iter().flat_map(|submission| &submission.records)
    }

    pub fn handle_delta_saved(&mut self, out: &mut Outputs, release: Release, result: Result<(), JobError>) {
        let (submission, mut held) = self.saving_delta.pop_front().expect("each saved delta was submitted");
        if let Err(error) = result {
            return out.answer(submission.ticket, Err(format!("could not save the delta: {error}")));
        }
        if let Some((_, earlier)) = self.partial.take(|(other, _)| *other == release) {
            held.add(&earlier);
        }
        if held.len() == usize::from(release.layout(Part::Delta).chunks()) {
            return out.job(self.save_records(submission));
        }
        self.partial.push((release, held));
        out.answer(submission.ticket, Ok(()));
    }

    /// Call when a save of records has ended. Unless they came from a neighbour, it returns their ticket, the release
    /// whose delta is now whole, and whether they were handed in.
    pub fn claim(&mut self, records: &[Verified<Record>]) -> Option<(Ticket, Option<Release>, bool)> {
        let at = self.saving_records.iter().position(|submission| submission.records == records)?;
        let Submission { ticket, delta, handed_in, .. } = self.saving_records.remove(at);
        Some((ticket, delta, handed_in))
    }

    /// The delta of a release that the fleet knows is always welcome. A new release must follow the others.
    fn check(
        &self,
        ledger: &Ledger,
        release: &Release,
        vet: impl Fn(&Release) -> Result<(), LedgerError>,
    ) -> Result<(), String> {
        if ledger.releases().contains(&release) {
            return Ok(());
        }
        let pending = self.saving_delta.iter().map(|(submission, _)| submission).chain(&self.saving_records);
        let mut others = pending.flat_map(|submission| &submission.delta).filter(|other| *other != release);
        if let Some(other) = others.find(|other| other.version >= release.version) {
            return Err(format!("version {} is being published right now", other.version));
        }
        ledger.check_release(release).and_then(vet).map_err(|error| error.to_string())
    }

    fn save_records(&mut self, submission: Submission) -> Job {
        let job = Job::SaveRecords(submission.records.clone());
        self.saving_records.push(submission);
        job
    }
}
