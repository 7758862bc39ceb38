//! What a track does on finding corrupt data on its disk. The next review begins the repair.
//!
//! An error from the disk is not corruption. The job is tried again, and nothing is given up unless one place stays
//! unreadable while the rest of the disk works.

use driftnet_release::{Part, Release, Version};
use driftnet_store::{ChunkRef, JobError, Lacks, Repairs, Scrub};

use super::{Shared, Track};
use crate::{
    install::{Parities, timers},
    ledger::Ledger,
    output::{Event, Outputs},
};

impl Track {
    /// Reads the version now, and not when the scrub comes round.
    pub fn doubt(&mut self, ledger: &Ledger, version: Version) {
        if let Some(release) = ledger.release(version) {
            self.scrubber.doubt_model(release);
            if release.delta.is_some() {
                self.scrubber.doubt(Scrub::Chunks(
                    release.clone(),
                    Part::Delta,
                    release.layout(Part::Delta).all(),
                ));
            }
        }
    }

    /// A chunk could not be read to be sent.
    pub fn handle_unreadable(&mut self, shared: &mut Shared, chunk: &ChunkRef, error: &JobError) {
        let ChunkRef { release, part, number } = chunk;
        let (Self { installed, builder, scrubber, .. }, Shared { out, table, .. }) = (self, shared);
        match error {
            JobError::Disk(_) | JobError::Unreadable { .. } => {
                out.disk_error(error);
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
            _ => builder.handle_lost(chunk),
        }
    }

    pub(super) fn handle_verified(
        &mut self,
        shared: &mut Shared,
        release: &Release,
        result: Result<Repairs, JobError>,
    ) {
        let Shared { cx, out, ledger, .. } = shared;
        let timeout =
            if self.is_reverting() { timers::REVERT_READ_ERROR_TIMEOUT } else { timers::READ_ERROR_TIMEOUT };
        match self.read_errors.judge(cx.now, timeout, release, result) {
            Ok(repairs) => note_repairs(out, release, repairs),
            Err(error @ (JobError::Disk(_) | JobError::Unreadable { .. })) => {
                return self.activator.handle_unverified(cx.now, out, &error);
            }
            Err(_) => self.installed.found_damaged(out, release),
        }
        self.activator.handle_verified(cx.now, out, ledger, &mut self.installed, release);
    }

    pub(super) fn handle_factory_verified(&mut self, shared: &mut Shared, result: Result<Repairs, JobError>) {
        let factory = shared.ledger.factory().clone();
        let (installed, Shared { cx, out, .. }) = (&mut self.installed, &mut *shared);
        if result.as_ref().is_ok_and(|repairs| repairs.blocks > 0) {
            installed.found_damaged(out, &factory);
        }
        if result.is_ok() && !installed.has(&factory) {
            installed.add(&factory, cx.now);
            self.builder.look_again(cx.now);
            out.event(Event::Built { version: factory.version });
        }
        self.handle_verified(shared, &factory, result);
    }

    pub(super) fn handle_scrubbed(
        &mut self,
        shared: &mut Shared,
        scrub: Scrub,
        result: Result<Repairs, JobError>,
    ) {
        let (Self { installed, scrubber, .. }, Shared { cx, out, table, .. }) = (&mut *self, shared);
        match (&scrub, scrubber.handle_done(cx.now, &scrub, result)) {
            (Scrub::Chunks(release, ..), Ok(repairs)) => note_repairs(out, release, repairs),
            (Scrub::Chunks(release, ..), Err(JobError::Lacks(Lacks::Delta(gaps)))) => {
                table.lose(out, release, Part::Delta, gaps.iter())
            }
            (Scrub::Chunks(release, ..), Err(JobError::Damaged)) => installed.found_damaged(out, release),
            (Scrub::Current(release), Err(JobError::Damaged)) => self.activator.handle_stray_link(release),
            // The parity is checked against its model, which is corrupt, or lost and still being fetched.
            (Scrub::Parity(release), Err(JobError::Damaged | JobError::Lacks(_))) => {
                scrubber.doubt_model(release)
            }
            (_, Err(error)) => out.disk_error(&error),
            (_, Ok(_)) => {}
        }
    }

    pub(super) fn handle_parity_kept(
        &mut self,
        shared: &mut Shared,
        release: Release,
        result: Result<(), JobError>,
    ) {
        self.parities.iter_mut().for_each(Parities::handle_done);
        match result {
            Ok(()) => {}
            Err(error @ JobError::Disk(_)) => shared.out.disk_error(&error),
            // A repair may have run beside the parity check, so only the scrub can tell whether the model is corrupt.
            Err(_) => self.doubt(shared.ledger, release.version),
        }
    }
}

fn note_repairs(out: &mut Outputs, release: &Release, repairs: Repairs) {
    if repairs.unsigned > 0 {
        out.event(Event::Tampered { version: release.version });
    }
}
