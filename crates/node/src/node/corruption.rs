//! What a node does on finding corrupt data on its disk. The next review begins the repair.
//!
//! An error from the disk is not corruption. The job is tried again, and nothing is given up unless one place stays
//! unreadable while the rest of the disk works.

use std::time::Duration;

use driftnet_base::seconds;
use driftnet_release::{Part, Release, Version};
use driftnet_store::{ChunkRef, JobError, Lacks, Repairs, Scrub};

use super::Node;
use crate::{
    install::{LASTING, Parities},
    output::Event,
};

/// A revert cannot wait long for a fallback that will not be read. The boat returns to it once it can be.
const LASTING_IN_A_REVERT: Duration = seconds(5);

impl Node {
    /// For a version that someone else has found corrupt. It is read now, and not when the scrub comes round.
    pub fn doubt(&mut self, version: Version) {
        if let Some(release) = self.ledger.release(version) {
            self.scrubber.doubt(Scrub::Chunks(
                release.clone(),
                Part::Model,
                release.layout(Part::Model).all(),
            ));
        }
    }

    /// A chunk could not be read to be sent.
    pub(super) fn handle_unreadable(&mut self, chunk: &ChunkRef, error: &JobError) {
        let ChunkRef { release, part, number } = chunk;
        let Self { link, out, table, installed, builder, scrubber, .. } = self;
        self.transfer.cache.fill(Vec::new());
        match error {
            JobError::Disk(_) | JobError::Unreadable { .. } => {
                out.disk_error(error);
                self.transfer.cache.rest(link.now);
                if let JobError::Unreadable { .. } = error {
                    scrubber.doubt(Scrub::Chunks(release.clone(), *part, [*number].into_iter().collect()));
                }
                return;
            }
            JobError::Lacks(Lacks::Delta(chunks)) => table.lose(out, release, *part, chunks.iter()),
            _ => table.lose(out, release, *part, [*number]),
        }
        match part {
            Part::Delta => {}
            _ if installed.has(release) => installed.found_damaged(out, release),
            _ => builder.handle_lost(release),
        }
    }

    pub(super) fn handle_verified(&mut self, release: &Release, result: Result<Repairs, JobError>) {
        let patience = if self.is_reverting() { LASTING_IN_A_REVERT } else { LASTING };
        match self.read_errors.judge(self.link.now, patience, release, result) {
            Ok(repairs) => self.note_repairs(release, repairs),
            Err(error @ (JobError::Disk(_) | JobError::Unreadable { .. })) => {
                return self.activator.handle_unverified(self.link.now, &mut self.out, &error);
            }
            Err(_) => self.installed.found_damaged(&mut self.out, release),
        }
        let Self { link, out, ledger, installed, activator, .. } = self;
        activator.handle_verified(link.now, out, ledger, installed, release);
    }

    pub(super) fn handle_factory_verified(&mut self, result: Result<Repairs, JobError>) {
        let factory = self.ledger.trust().factory().clone();
        let Self { link, out, installed, .. } = self;
        if result.as_ref().is_ok_and(|repairs| repairs.blocks > 0) {
            installed.found_damaged(out, &factory);
        }
        if result.is_ok() && installed.is_damaged(&factory) {
            installed.add(&factory, link.now);
            self.builder.look_again(link.now);
            out.event(Event::Built { version: factory.version });
        }
        self.handle_verified(&factory, result);
    }

    pub(super) fn handle_scrubbed(&mut self, scrub: Scrub, result: Result<Repairs, JobError>) {
        let Self { link, out, table, installed, scrubber, .. } = self;
        match (&scrub, scrubber.handle_done(link.now, &scrub, result)) {
            (Scrub::Chunks(release, ..), Ok(repairs)) => self.note_repairs(release, repairs),
            (Scrub::Chunks(release, ..), Err(JobError::Lacks(Lacks::Delta(gaps)))) => {
                table.lose(out, release, Part::Delta, gaps.iter())
            }
            (Scrub::Chunks(release, ..), Err(JobError::Damaged)) => installed.found_damaged(out, release),
            (Scrub::Current(release), Err(JobError::Damaged)) => self.activator.handle_stray_link(release),
            (_, Err(error)) => out.disk_error(&error),
            (_, Ok(_)) => {}
        }
    }

    pub(super) fn handle_parity_kept(&mut self, release: Release, result: Result<(), JobError>) {
        self.parities.iter_mut().for_each(Parities::handle_done);
        match result {
            Ok(()) => {}
            Err(error @ JobError::Disk(_)) => self.out.disk_error(&error),
            // A repair may have run beside it, so the scrub is the judge.
            Err(_) => self.doubt(release.version),
        }
    }

    fn note_repairs(&mut self, release: &Release, repairs: Repairs) {
        if repairs.unsigned > 0 {
            self.out.event(Event::Tampered { version: release.version });
        }
    }
}
