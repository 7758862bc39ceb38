//! Records and deltas that an operator hands to this node. A delta is saved before the manifest that comes with it.

use std::collections::VecDeque;

use driftnet_base::{Recent, Time};
use driftnet_release::{BitSet, Chunk, Part, Record, Release, Verified};
use driftnet_store::{Job, JobError};

use crate::{
    output::{Outputs, Ticket},
    saves::SILENT,
    timers,
};

/// Bounds what abandoned imports leave in memory. Fewer deltas than this can be handed in at once.
pub(crate) const MAX_PARTIAL: usize = 8;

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
    /// For each job under way: whose it is, unless that has been refused, which chunks it saves, and since when.
    saving_delta: VecDeque<(Option<Submission>, BitSet, Time)>,
    /// The chunks saved so far of deltas that are not complete.
    partial: Recent<(Release, BitSet), MAX_PARTIAL>,
    /// Until when more of an upload may come.
    pub open_until: Time,
    /// At one of several shores: the submissions that wait for a majority.
    pub held: Option<Vec<Submission>>,
}

pub(crate) struct Submission {
    pub ticket: Ticket,
    pub records: Vec<Verified<Record>>,
    /// The release whose chunks came with them.
    pub delta: Option<Release>,
}

impl Submissions {
    /// Returns the submission if its records can be saved at once.
    pub fn submit(
        &mut self,
        now: Time,
        ticket: Ticket,
        out: &mut Outputs,
        BundlePart { records, chunks }: BundlePart,
    ) -> Option<Submission> {
        let release = records.iter().find_map(|record| record.content.release());
        let delta = release.filter(|_| !chunks.is_empty()).cloned();
        let submission = Submission { ticket, records, delta: delta.clone() };
        let Some(release) = delta else { return Some(submission) };
        let numbers = chunks.iter().flat_map(|chunk| release.places_of(chunk.hash)).collect();
        self.saving_delta.push_back((Some(submission), numbers, now));
        out.job(Job::SaveDelta(release, chunks));
        None
    }

    /// The releases whose chunks are being saved.
    pub fn pending(&self) -> impl Iterator<Item = &Release> {
        self.saving_delta.iter().flat_map(|(submission, ..)| submission).flat_map(|it| &it.delta)
    }

    /// Call when the release's chunks are being removed from the disk.
    pub fn forget_chunks(&mut self, release: &Release) {
        self.partial.retain(|(other, _)| other != release);
    }

    pub fn ticket(&mut self) -> Ticket {
        self.issued += 1;
        Ticket(self.issued)
    }

    pub fn holds_any(&self) -> bool {
        self.held.as_ref().is_some_and(|held| !held.is_empty())
    }

    pub fn is_saving(&self) -> bool {
        self.saving_delta.iter().any(|(submission, ..)| submission.is_some())
    }

    /// Returns the submission if its delta is now whole.
    pub fn handle_delta_saved(
        &mut self,
        out: &mut Outputs,
        release: Release,
        result: Result<(), JobError>,
    ) -> Option<Submission> {
        let (submission, mut held, _) =
            self.saving_delta.pop_front().expect("each saved delta was submitted");
        let submission = submission?;
        if let Err(error) = result {
            out.answer(submission.ticket, Err(format!("could not save the delta: {error}")));
            return None;
        }
        if let Some((_, earlier)) = self.partial.take(|(other, _)| *other == release) {
            held.add(&earlier);
        }
        if held.len() == usize::from(release.layout(Part::Delta).chunks()) {
            return Some(submission);
        }
        self.partial.push((release, held));
        out.answer(submission.ticket, Ok(()));
        None
    }

    pub fn refuse_overdue(&mut self, now: Time, out: &mut Outputs) {
        for (submission, _, since) in &mut self.saving_delta {
            if let Some(submission) = submission.take_if(|_| now - *since >= timers::DELTA_SAVE_TIMEOUT) {
                out.answer(submission.ticket, Err(format!("could not save the delta: {SILENT}")));
            }
        }
    }
}
