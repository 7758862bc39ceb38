//! The shipped protocol, over a disk that lies to it: it either holds every delta, as wrong bytes, or never
//! manages to keep a chunk.

use driftnet_node::{Event, Frame, Node, Output, Settings, Time};
use driftnet_release::{BitSet, BoatId, Part, Symbol, Version};
use driftnet_store::{ChunkRef, Contents, Done, Job, JobError, Lacks};

use super::forgery;

pub(super) struct Puppet {
    pub node: Node,
    holds_everything: bool,
}

impl Puppet {
    pub fn new(mut settings: Settings, mut contents: Contents, holds_everything: bool, now: Time) -> Self {
        contents.deltas.clear();
        // A captured boat attacks the first radio, and is silent on the others.
        settings.radios.truncate(1);
        let settings = Settings { sample_every: Default::default(), ..settings };
        Self { node: Node::new(settings, contents, now), holds_everything }
    }

    /// The frames that the protocol would send by now.
    pub fn poll(&mut self, now: Time) -> Vec<(Option<BoatId>, Frame)> {
        if now >= self.node.poll_timeout() {
            self.node.handle_timeout(now);
        }
        let mut frames = Vec::new();
        while let Some(output) = self.node.poll_output() {
            match output {
                Output::Send { to, datagram, .. } => {
                    frames.extend(datagram.to_frame().map(|frame| (to, frame)));
                }
                Output::Job(job) => {
                    pretend(job).into_iter().for_each(|done| self.node.handle_done(now, done))
                }
                Output::Event(_, Event::HeardRelease { version }) if self.holds_everything => {
                    self.claim(now, version)
                }
                _ => {}
            }
        }
        frames
    }

    fn claim(&mut self, now: Time, version: Version) {
        let Some(release) = self.node.ledger().release(version).cloned() else { return };
        for number in 0..release.layout(Part::Delta).chunks() {
            let chunk = ChunkRef { release: release.clone(), part: Part::Delta, number };
            self.node.handle_done(now, Done::Assemble(chunk, Ok(())));
        }
    }
}

/// Any other job never ends, so the puppet builds and runs nothing.
fn pretend(job: Job) -> Option<Done> {
    match job {
        Job::SaveRecords(records) => Some(Done::SaveRecords(records, Ok(()))),
        Job::Assemble(chunk, _) => {
            Some(Done::Assemble(chunk, Err(JobError::Lacks(Lacks::Delta(BitSet::default())))))
        }
        Job::Encode(chunk, xor, numbers) => {
            let bytes = forgery::wrong_bytes(chunk.number.into());
            let symbol = |number| forgery::pass_off(Symbol { number, xor, half: None, bytes: bytes.clone() });
            Some(Done::Encode(chunk, Ok(numbers.map(symbol).collect())))
        }
        _ => None,
    }
}
