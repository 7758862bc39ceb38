//! What a node does on finding that its disk has rotted. The next review sets about mending it.

use driftnet_release::Part;
use driftnet_store::{ChunkRef, JobError, Lacks, Scrub};

use super::Node;

impl Node {
    /// A chunk could not be read to be sent.
    pub(super) fn handle_unreadable(
        &mut self,
        ChunkRef { release, part, number }: &ChunkRef,
        error: &JobError,
    ) {
        let Self { io, cargo, shelf, builder, .. } = self;
        cargo.handle_encoded(Vec::new());
        if let JobError::Disk(error) = error {
            io.disk_error(error);
        }
        if *part != Part::Delta {
            cargo.withdraw(release, *part);
        }
        match (part, error) {
            (Part::Delta, JobError::Lacks(Lacks::Delta(blended))) => cargo.lose(io, release, blended.iter()),
            (Part::Delta, _) => cargo.lose(io, release, [*number]),
            _ if shelf.has(release) => shelf.found_damaged(io, release),
            _ => builder.handle_lost(release),
        }
    }

    pub(super) fn handle_scrubbed(&mut self, scrub: Scrub, result: Result<(), JobError>) {
        let Self { io, cargo, shelf, scrubber, .. } = self;
        scrubber.handle_done();
        match (scrub, result) {
            (_, Ok(())) => {}
            (Scrub::Chunks(release, ..), Err(JobError::Lacks(Lacks::Delta(gaps)))) => {
                cargo.lose(io, &release, gaps.iter())
            }
            (Scrub::Chunks(release, ..), Err(_)) => shelf.found_damaged(io, &release),
            (Scrub::Records | Scrub::Parity, Err(error)) => io.disk_error(&error),
        }
    }
}
