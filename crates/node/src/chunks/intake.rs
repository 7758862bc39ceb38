//! From a symbol on the air to a verified chunk.

use driftnet_base::{ChunkId, StreamId, Time};
use driftnet_release::{BoatId, Fingerprint, Part, Symbol, XorSet};
use driftnet_store::{ChunkRef, Job, JobError, Lacks};

use super::{ChunkTable, Stream, timers::WRITE_RETRY_INTERVAL};
use crate::{
    air::Interfaces,
    context::Context,
    output::{Event, Outputs},
    wire::stream_id,
};

/// A chunk that the disk would not take. Its symbols are kept, and no more of its stream is asked for until it is
/// saved, since all that came would be thrown away too.
pub(super) struct Refused {
    number: u16,
    retry_at: Time,
}

impl ChunkTable {
    /// Whether asking for the stream can do any good. Refused chunks are never displaced, so a few can fill the memory.
    pub(super) fn can_take(&self, id: StreamId) -> bool {
        let refused = self.refused.iter().map(|(id, refused)| id.chunk(refused.number));
        !self.refused.contains_key(&id)
            && self.reassembly.has_room_beside(refused, self.streams[&id].state.layout.usual.needed)
    }

    pub(super) fn retry_refused(&mut self, now: Time, out: &mut Outputs) {
        self.refused.retain(|id, refused| self.reassembly.is_full(id.chunk(refused.number)));
        for (id, refused) in self.refused.iter_mut().filter(|(_, refused)| now >= refused.retry_at) {
            let symbols = self.reassembly.symbols(id.chunk(refused.number));
            out.job(Job::Assemble(self.streams[id].chunk(refused.number), symbols));
            refused.retry_at = Time::NEVER;
        }
    }

    /// Returns the chunk that the symbol helps this boat with, which is none while it waits for a voucher. No honest
    /// voucher names a half. `place` is that of the radio which heard the sender.
    pub fn handle_symbol(
        &mut self,
        cx: &mut Context,
        interfaces: &mut Interfaces,
        out: &mut Outputs,
        (place, sender): (usize, BoatId),
        chunk: ChunkId,
        symbol: &Symbol,
    ) -> Option<ChunkId> {
        if self.reassembly.contradicts(chunk, symbol) {
            self.start_verifying(cx, interfaces);
        }
        if !self.is_verifying(cx.now) {
            self.take(cx.now, out, chunk, symbol, None)
        } else if symbol.half.is_none()
            && self.verifying.clears(cx, &interfaces[place], sender, chunk, symbol)
        {
            self.take(cx.now, out, chunk, symbol, Some(sender))
        } else {
            None
        }
    }

    pub fn handle_voucher(&mut self, now: Time, out: &mut Outputs, signer: BoatId, voucher: &[Fingerprint]) {
        if self.is_verifying(now) && !self.verifying.bans(now, signer) {
            let cleared = self.verifying.hear(signer, voucher);
            cleared.iter().for_each(|(chunk, symbol)| _ = self.take(now, out, *chunk, symbol, Some(signer)));
        }
    }

    /// Drops the symbols that were taken on trust, since they are probably spoilt too.
    fn start_verifying(&mut self, cx: &mut Context, interfaces: &mut Interfaces) {
        if self.verifying.raise(cx, interfaces) {
            self.reassembly.purge(None);
        }
    }

    fn is_verifying(&self, now: Time) -> bool {
        self.verifying.is_on(now) && !self.priority.streams().is_empty()
    }

    /// Returns the chunk that the symbol helps this boat with, which is none if it XORs two that are lacking.
    fn take(
        &mut self,
        now: Time,
        out: &mut Outputs,
        chunk: ChunkId,
        symbol: &Symbol,
        signer: Option<BoatId>,
    ) -> Option<ChunkId> {
        let stream = self.streams.get(&chunk.stream)?;
        let (number, xor) = if symbol.xor.is_empty() {
            (chunk.number, XorSet::NONE)
        } else {
            self.split_xor(stream, chunk, symbol.xor)?
        };
        let chunk = ChunkId { number, ..chunk };
        if stream.state.want.contains(number) && !self.refused.contains_key(&chunk.stream) {
            self.priority.received(now, chunk.stream);
            if let Some(symbols) =
                self.reassembly.add(chunk, symbol, xor, signer, || stream.layout.code(number))
            {
                out.job(Job::Assemble(stream.chunk(number), symbols));
            }
        }
        Some(chunk)
    }

    /// Splits an XOR-coded symbol into the one chunk that is lacking, if any is, and the rest. A chunk that is being decoded
    /// counts as held, since its job is ahead in the lane.
    fn split_xor(&self, stream: &Stream, chunk: ChunkId, xor: XorSet) -> Option<(u16, XorSet)> {
        let all = || xor.with(chunk.number);
        let sound =
            stream.part == Part::Delta && all().all(|other| stream.layout.can_xor(chunk.number, other));
        let mut lacking = all().filter(|&number| {
            !stream.state.have.contains(number) && !self.reassembly.is_full(ChunkId { number, ..chunk })
        });
        let number = lacking.next().unwrap_or(chunk.number);
        (sound && lacking.next().is_none())
            .then(|| (number, all().filter(|&other| other != number).collect()))
    }

    pub fn handle_assembled(
        &mut self,
        cx: &mut Context,
        interfaces: &mut Interfaces,
        out: &mut Outputs,
        chunk: &ChunkRef,
        result: &Result<(), JobError>,
    ) {
        let id = stream_id(chunk.release.id(), chunk.part).chunk(chunk.number);
        self.settle_symbols(cx, interfaces, out, id, result);
        match result {
            Ok(()) if self.is_removing(&chunk.release) => {}
            Ok(()) if chunk.part == Part::Delta && self.streams.contains_key(&id.stream) => {
                self.add(out, &chunk.release, [chunk.number]);
            }
            Ok(()) => {}
            Err(JobError::Disk(error)) => out.disk_error(error),
            Err(JobError::Lacks(Lacks::Delta(chunks))) => {
                self.lose(out, &chunk.release, Part::Delta, chunks.iter())
            }
            Err(JobError::Lacks(Lacks::Index)) => {}
            Err(_) => {
                out.event_of(chunk.release.track(), Event::BadSymbols { version: chunk.release.version })
            }
        }
    }

    /// Keeps or drops the symbols of a chunk whose job has ended, and judges those who vouched for them.
    fn settle_symbols(
        &mut self,
        cx: &mut Context,
        interfaces: &mut Interfaces,
        out: &mut Outputs,
        id: ChunkId,
        result: &Result<(), JobError>,
    ) {
        let shares = self.reassembly.shares(id);
        self.refused.retain(|&stream, refused| stream.chunk(refused.number) != id);
        let guilty = match result {
            Err(JobError::Disk(_)) if !self.refused.contains_key(&id.stream) => {
                let retry_at = cx.now + WRITE_RETRY_INTERVAL;
                self.refused.insert(id.stream, Refused { number: id.number, retry_at });
                None
            }
            Err(JobError::Damaged) => {
                self.start_verifying(cx, interfaces);
                let suspect = self.verifying.blame(cx.now, out, &shares);
                self.reassembly.remove_share(id, suspect);
                suspect.filter(|_| shares.len() == 1)
            }
            _ => {
                let guilty = self.reassembly.suspect(id).filter(|_| result.is_ok());
                self.reassembly.remove(id);
                guilty
            }
        };
        if result.is_ok() {
            self.verifying.acquit(shares.into_keys().flatten());
        }
        if let Some(boat) = guilty {
            self.verifying.convict(cx.now, out, boat);
            self.reassembly.purge(guilty);
        }
    }
}
