//! Symbols ready to send. Reading, checking and encoding a chunk is a job, so they are made in batches.

use std::{collections::VecDeque, ops::Range};

use driftnet_base::{ChunkId, StreamId, Time};
use driftnet_release::{SYMBOL_SIZE, Symbol, Verified, XorSet};
use driftnet_store::Job;
use driftnet_transfer::SymbolId;

use super::{Stream, timers::READ_RETRY_DELAY};
use crate::output::Outputs;

// Each limit is for one radio.

/// Two batches of a 45 MB delta: the one being sent, and the next.
const MAX_SYMBOLS: usize = 3_500_000 / SYMBOL_SIZE;
/// A fast link has dozens of small chunks on order at once.
const MAX_BATCHES: usize = 48;
/// Keeps the disk's queue short whatever the neighbours ask.
const MAX_PREPARING: usize = 4;

pub(crate) struct EncodeCache {
    /// Least recently used first.
    batches: VecDeque<Batch>,
    retry_at: Time,
    radios: usize,
}

struct Batch {
    chunk: ChunkId,
    xor: XorSet,
    numbers: Range<u16>,
    /// Empty while the job runs.
    symbols: Vec<Verified<Symbol>>,
}

impl EncodeCache {
    pub fn new(radios: usize) -> Self {
        Self { batches: VecDeque::new(), retry_at: Time::default(), radios }
    }

    /// If the symbol is not ready, this starts a job for it.
    pub(super) fn get(
        &mut self,
        now: Time,
        out: &mut Outputs,
        stream: &Stream,
        SymbolId { chunk, xor, number, .. }: SymbolId,
    ) -> Option<Verified<Symbol>> {
        if let Some(at) =
            self.batches.iter().rposition(|b| (b.chunk, b.xor) == (chunk, xor) && b.numbers.contains(&number))
        {
            let batch = &self.batches[at];
            let symbol = batch.symbols.get(usize::from(number - batch.numbers.start))?.clone();
            let batch = self.batches.remove(at)?;
            self.batches.push_back(batch);
            return Some(symbol);
        }
        let code = stream.layout.code(chunk.number);
        let preparing = self.batches.iter().filter(|batch| batch.symbols.is_empty()).count();
        // A job for no symbols would seem to have failed, and be asked for again at once.
        if preparing < MAX_PREPARING * self.radios && number < code.length() && now >= self.retry_at {
            // Enough for one listener at a third loss.
            let numbers = number..code.length().min(number + code.needed() * 3 / 2 + 16);
            out.job(Job::Encode(stream.chunk(chunk.number), xor, numbers.clone()));
            self.batches.push_back(Batch { chunk, xor, numbers, symbols: Vec::new() });
            self.trim();
        }
        None
    }

    /// A symbol, if it happens to be ready.
    pub fn ready(&self, chunk: ChunkId, xor: XorSet, number: u16) -> Option<&Verified<Symbol>> {
        let mut batches = self.batches.iter().filter(|batch| (batch.chunk, batch.xor) == (chunk, xor));
        batches.find_map(|batch| batch.symbols.get(usize::from(number.checked_sub(batch.numbers.start)?)))
    }

    /// Takes the answer to the oldest job, which has no symbols if the job failed.
    pub fn fill(&mut self, symbols: Vec<Verified<Symbol>>) {
        let at = self.batches.iter().position(|batch| batch.symbols.is_empty());
        let at = at.expect("a batch stays until its job ends");
        if symbols.is_empty() {
            self.batches.remove(at);
        } else {
            self.batches[at].symbols = symbols;
        }
    }

    /// A batch whose job has not ended stays regardless.
    pub fn keep_only(&mut self, keeps: impl Fn(StreamId) -> bool) {
        self.batches.retain(|batch| batch.symbols.is_empty() || keeps(batch.chunk.stream));
    }

    /// Starts no job for a while, since the disk has failed a read.
    pub fn rest(&mut self, now: Time) {
        self.retry_at = now + READ_RETRY_DELAY;
    }

    fn trim(&mut self) {
        while (self.batches.len() > MAX_BATCHES * self.radios
            || self.batches.iter().map(|b| b.numbers.len()).sum::<usize>() > MAX_SYMBOLS * self.radios)
            && let Some(oldest) = self.batches.iter().position(|batch| !batch.symbols.is_empty())
        {
            self.batches.remove(oldest);
        }
    }
}
