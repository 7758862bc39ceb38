//! What a node does on finding that its disk has rotted. The next review sets about mending it.

use driftnet_release::{Part, Release};
use driftnet_store::{ChunkRef, JobError, Lacks, Scrub};

use super::Node;
use crate::Event;

impl Node {
    /// A chunk could not be read to be sent.
    pub(super) fn handle_unreadable(
        &mut self,
        ChunkRef { release, part, number }: &ChunkRef,
        error: &JobError,
    ) {
        let Self { io, holdings, shelf, builder, .. } = self;
        holdings.handle_encoded(Vec::new());
        if let JobError::Disk(error) = error {
            io.disk_error(error);
        }
        match error {
            JobError::Lacks(Lacks::Delta(blended)) => holdings.lose(io, release, *part, blended.iter()),
            _ => holdings.lose(io, release, *part, [*number]),
        }
        match part {
            Part::Delta => {}
            _ if shelf.has(release) => shelf.found_damaged(io, release),
            _ => builder.handle_lost(release),
        }
    }

    pub(super) fn handle_verified(&mut self, release: &Release, sound: bool) {
        if !sound {
            self.shelf.found_damaged(&mut self.io, release);
        }
        self.activator.handle_verified(&mut self.io, &self.ledger, &mut self.shelf, release);
    }

    pub(super) fn handle_factory_verified(&mut self, mended: Option<usize>) {
        let factory = self.ledger.trust().factory().clone();
        let Self { io, shelf, .. } = self;
        if mended > Some(0) {
            shelf.found_damaged(io, &factory);
        }
        if mended.is_some() && shelf.is_damaged(&factory) {
            shelf.add(&factory, io.now);
            io.event(Event::Built { version: factory.version });
        }
        self.handle_verified(&factory, mended.is_some());
    }

    pub(super) fn handle_scrubbed(&mut self, scrub: Scrub, result: Result<(), JobError>) {
        let Self { io, holdings, shelf, scrubber, .. } = self;
        scrubber.handle_done();
        match (scrub, result) {
            (_, Ok(())) => {}
            (Scrub::Chunks(release, ..), Err(JobError::Lacks(Lacks::Delta(gaps)))) => {
                holdings.lose(io, &release, Part::Delta, gaps.iter())
            }
            (Scrub::Chunks(release, ..), Err(_)) => shelf.found_damaged(io, &release),
            (Scrub::Records | Scrub::Parity, Err(error)) => io.disk_error(&error),
        }
    }
}
