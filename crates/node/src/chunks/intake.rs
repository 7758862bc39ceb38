//! From a symbol on the air to a verified chunk.

use std::time::Duration;

use driftnet_base::seconds;
use driftnet_release::{BoatId, Part, Symbol, Trust, XorSet};
use driftnet_store::{ChunkRef, Job, JobError, Lacks};

use super::{Holdings, Stream};
use crate::{
    Event, RadioKind,
    io::Io,
    wire::{ChunkId, Message},
};

/// After the disk refuses a chunk, asking for more at once would only waste air.
const DISK_REST: Duration = seconds(10);

impl Holdings {
    /// Returns the chunk that the symbol is of, if the transfer should know of it.
    pub fn handle_symbol(
        &mut self,
        io: &mut Io,
        sender: BoatId,
        chunk: ChunkId,
        symbol: &Symbol,
    ) -> Option<ChunkId> {
        if self.inbox.contradicts(chunk, symbol) {
            self.grow_wary(io);
        }
        if !self.is_wary(io) {
            self.take(io, chunk, symbol, None)
        } else if self.wariness.clears(io, sender, chunk, symbol) {
            self.take(io, chunk, symbol, Some(sender))
        } else {
            // A link stalls without receipts, and its next voucher comes only with more symbols.
            (io.radio.kind == RadioKind::Links).then_some(chunk)
        }
    }

    pub fn handle_message(&mut self, io: &mut Io, trust: &Trust, message: &Message) {
        match message {
            Message::Wary => self.vouching.asked(io.now),
            Message::Voucher(voucher) if self.is_wary(io) => {
                let Some((signer, cleared)) = self.wariness.hear(io.now, trust, voucher) else { return };
                cleared.iter().for_each(|(chunk, symbol)| _ = self.take(io, *chunk, symbol, Some(signer)));
            }
            _ => {}
        }
    }

    /// What was taken on trust before is probably spoilt too.
    fn grow_wary(&mut self, io: &mut Io) {
        if self.wariness.raise(io) {
            self.inbox.purge(None);
        }
    }

    fn is_wary(&self, io: &Io) -> bool {
        self.wariness.is_on(io.now) && self.wanted().next().is_some()
    }

    /// Returns the chunk that the symbol is of, to this boat: none if it blends two that are lacking.
    fn take(
        &mut self,
        io: &mut Io,
        chunk: ChunkId,
        symbol: &Symbol,
        signer: Option<BoatId>,
    ) -> Option<ChunkId> {
        let stream = self.streams.get(&chunk.stream)?;
        let (number, xor) = if symbol.xor.is_empty() {
            (chunk.number, XorSet::NONE)
        } else {
            self.sort_out(stream, chunk, symbol.xor)?
        };
        let chunk = ChunkId { number, ..chunk };
        if stream.want.contains(number) {
            self.agenda.fed(io.now, chunk.stream);
            if let Some(symbols) = self.inbox.add(chunk, symbol, xor, signer, || stream.layout.code(number)) {
                io.out.job(Job::Assemble(stream.chunk(number), symbols));
            }
        }
        Some(chunk)
    }

    /// Splits a blend into the one chunk that is lacking, if any is, and the rest. A chunk that is being decoded
    /// counts as held, since its job is ahead in the lane.
    fn sort_out(&self, stream: &Stream, chunk: ChunkId, xor: XorSet) -> Option<(u16, XorSet)> {
        let all = || xor.chunks().iter().copied().chain([chunk.number]);
        let sound =
            stream.part == Part::Delta && all().all(|other| stream.layout.can_xor(chunk.number, other));
        let mut lacking = all().filter(|&number| {
            !stream.have.contains(number) && !self.inbox.is_full(ChunkId { number, ..chunk })
        });
        let number = lacking.next().unwrap_or(chunk.number);
        (sound && lacking.next().is_none())
            .then(|| (number, all().filter(|&other| other != number).collect()))
    }

    pub fn handle_assembled(&mut self, io: &mut Io, chunk: &ChunkRef, result: &Result<(), JobError>) {
        let id = id_of(chunk);
        let shares = self.inbox.shares(id);
        let guilty = match result {
            Err(JobError::Damaged) => {
                self.grow_wary(io);
                let suspect = self.wariness.blame(io, &shares);
                self.inbox.remove_share(id, suspect);
                suspect.filter(|_| shares.len() == 1)
            }
            _ => {
                let guilty = self.inbox.suspect(id).filter(|_| result.is_ok());
                self.inbox.remove(id);
                guilty
            }
        };
        if result.is_ok() {
            self.wariness.acquit(shares.into_keys().flatten());
        }
        if let Some(boat) = guilty {
            self.wariness.convict(io, boat);
            self.inbox.purge(guilty);
        }
        match result {
            Ok(()) if chunk.part == Part::Delta && self.streams.contains_key(&id.stream) => {
                self.add(io, &chunk.release, [chunk.number]);
            }
            Ok(()) => {}
            Err(JobError::Disk(error)) => {
                io.out.disk_error(error);
                self.rest_until = io.now + DISK_REST;
            }
            Err(JobError::Lacks(Lacks::Delta(blended))) => {
                self.lose(io, &chunk.release, Part::Delta, blended.iter())
            }
            Err(_) => io.out.event(Event::BadSymbols { version: chunk.release.version }),
        }
    }
}

fn id_of(chunk: &ChunkRef) -> ChunkId {
    ChunkId { stream: crate::wire::stream_id(chunk.release.id(), chunk.part), number: chunk.number }
}
