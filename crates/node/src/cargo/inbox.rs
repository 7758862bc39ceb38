//! Symbols of chunks that cannot be decoded yet. They are unverified, so they are never passed on, and they
//! stay whoever sent them, so a change of provider wastes nothing.

use std::collections::BTreeMap;

use driftnet_release::{BitSet, Blend, BoatId, Code, SYMBOL_SIZE, Symbol};

use crate::wire::ChunkId;

/// Six chunks of a 45 MB delta, which is as many as a ballot can list, and a quarter of the daemon's 32 MB.
const MAX_SYMBOLS: usize = 7_000_000 / SYMBOL_SIZE;

/// Taking each blend out of a chunk's symbols costs an encoding.
const MAX_BLENDS: usize = 8;

#[derive(Default)]
pub(super) struct Inbox {
    partials: BTreeMap<ChunkId, Partial>,
    /// In all partials, those being decoded too.
    total: usize,
}

struct Partial {
    needed: u16,
    length: u16,
    seen: BitSet,
    blends: Vec<Blend>,
    /// Each with whoever vouched for it.
    symbols: Vec<(Option<BoatId>, Symbol)>,
}

impl Inbox {
    pub fn count(&self, chunk: ChunkId) -> u16 {
        self.partials.get(&chunk).map_or(0, |partial| partial.symbols.len() as u16)
    }

    pub fn is_full(&self, chunk: ChunkId) -> bool {
        self.partials.get(&chunk).is_some_and(Partial::is_full)
    }

    /// `blend` is what the symbol holds besides this chunk.
    /// Returns the chunk's symbols once there are enough. It then takes no more until some are removed.
    pub fn add(
        &mut self,
        chunk: ChunkId,
        symbol: &Symbol,
        blend: Blend,
        signer: Option<BoatId>,
        code: impl Fn() -> Code,
    ) -> Option<Vec<Symbol>> {
        if self.total >= MAX_SYMBOLS {
            self.remove(self.least_useful(chunk)?);
        }
        let partial = self.partials.entry(chunk).or_insert_with(|| Partial::new(code()));
        if partial.is_full()
            || symbol.number >= partial.length
            || !partial.admits(blend)
            || !partial.seen.insert(symbol.number)
        {
            return None;
        }
        partial.symbols.push((signer, Symbol { blend, ..symbol.clone() }));
        self.total += 1;
        partial.is_full().then(|| partial.symbols.iter().map(|(_, symbol)| symbol.clone()).collect())
    }

    /// How many of the chunk's symbols each signer vouched for.
    pub fn shares(&self, chunk: ChunkId) -> BTreeMap<Option<BoatId>, usize> {
        let mut shares = BTreeMap::new();
        for (signer, _) in self.partials.get(&chunk).iter().flat_map(|partial| &partial.symbols) {
            *shares.entry(*signer).or_default() += 1;
        }
        shares
    }

    /// Drops one signer's symbols of the chunk, and keeps the rest.
    pub fn remove_share(&mut self, chunk: ChunkId, signer: Option<BoatId>) {
        let Some(partial) = self.partials.get_mut(&chunk) else { return };
        for (_, symbol) in partial.symbols.extract_if(.., |(other, _)| *other == signer) {
            partial.seen.remove(symbol.number);
            self.total -= 1;
        }
        partial.blends.retain(|&blend| partial.symbols.iter().any(|(_, symbol)| symbol.blend == blend));
    }

    pub fn remove(&mut self, chunk: ChunkId) {
        self.total -= self.partials.remove(&chunk).map_or(0, |partial| partial.symbols.len());
    }

    pub fn retain(&mut self, wanted: impl Fn(ChunkId) -> bool) {
        self.partials.retain(|&chunk, _| wanted(chunk));
        self.total = self.partials.values().map(|partial| partial.symbols.len()).sum();
    }

    fn least_useful(&self, except: ChunkId) -> Option<ChunkId> {
        let others = self.partials.iter().filter(|&(&chunk, partial)| chunk != except && !partial.is_full());
        others.min_by_key(|(_, partial)| partial.symbols.len()).map(|(&chunk, _)| chunk)
    }
}

impl Partial {
    fn new(code: Code) -> Self {
        Self {
            needed: code.needed(),
            length: code.length(),
            seen: BitSet::default(),
            blends: Vec::new(),
            symbols: Vec::new(),
        }
    }

    fn admits(&mut self, blend: Blend) -> bool {
        if !blend.is_empty() && !self.blends.contains(&blend) && self.blends.len() < MAX_BLENDS {
            self.blends.push(blend);
        }
        blend.is_empty() || self.blends.contains(&blend)
    }

    fn is_full(&self) -> bool {
        self.symbols.len() == usize::from(self.needed)
    }
}
