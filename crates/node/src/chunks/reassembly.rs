//! Symbols of chunks that cannot be decoded yet. They are unverified, so they are never passed on, and they
//! stay whoever sent them, so a change of provider wastes nothing.

use std::collections::BTreeMap;

use driftnet_base::ChunkId;
use driftnet_release::{BitSet, BoatId, Code, SYMBOL_SIZE, Symbol, XorSet};

/// For each radio: six chunks of a 45 MB delta, which is as many as a beacon can list, and a quarter of the daemon's 32 MB.
const MAX_SYMBOLS: usize = 7_000_000 / SYMBOL_SIZE;

/// Each set of chunks that must be XORed out of a chunk's symbols costs an encoding. One more displaces the set with the fewest.
const MAX_XOR_SETS: usize = 8;

#[derive(Default)]
pub(super) struct Reassembly {
    partials: BTreeMap<ChunkId, Partial>,
    /// The symbols in all partials, including those being decoded.
    total: usize,
    most: usize,
}

struct Partial {
    code: Code,
    seen: BitSet,
    xor_sets: Vec<XorSet>,
    /// Each symbol, with the signer that vouched for it.
    symbols: Vec<(Option<BoatId>, Symbol)>,
    /// The signer whose symbols were dropped when the chunk last failed.
    suspect: Option<BoatId>,
}

impl Reassembly {
    pub fn new(radios: usize) -> Self {
        Self { most: MAX_SYMBOLS * radios, ..Self::default() }
    }

    pub fn count(&self, chunk: ChunkId) -> u16 {
        self.partials.get(&chunk).map_or(0, |partial| partial.symbols.len() as u16)
    }

    pub fn is_full(&self, chunk: ChunkId) -> bool {
        self.partials.get(&chunk).is_some_and(Partial::is_full)
    }

    /// Whether so many `symbols` fit, while these chunks stay.
    pub fn has_room_beside(&self, chunks: impl Iterator<Item = ChunkId>, symbols: u16) -> bool {
        chunks.map(|chunk| self.count(chunk)).chain([symbols]).map(usize::from).sum::<usize>() <= self.most
    }

    /// Returns the chunk's symbols once there are enough. The chunk then takes no more until some are removed. `xor`
    /// names the other chunks that the symbol holds.
    pub fn add(
        &mut self,
        chunk: ChunkId,
        symbol: &Symbol,
        xor: XorSet,
        signer: Option<BoatId>,
        code: impl Fn() -> Code,
    ) -> Option<Vec<Symbol>> {
        if self.total >= self.most {
            self.remove(self.least_useful(chunk)?);
        }
        let partial = self.partials.entry(chunk).or_insert_with(|| Partial::new(code()));
        if partial.is_full() || symbol.number >= partial.code.length() || !partial.seen.insert(symbol.number)
        {
            return None;
        }
        self.total -= partial.make_room_for(xor);
        partial.symbols.push((signer, Symbol { xor, ..symbol.clone() }));
        self.total += 1;
        partial.is_full().then(|| self.symbols(chunk))
    }

    pub fn symbols(&self, chunk: ChunkId) -> Vec<Symbol> {
        let symbols = self.partials.get(&chunk).into_iter().flat_map(|partial| &partial.symbols);
        symbols.map(|(_, symbol)| symbol.clone()).collect()
    }

    /// How many of the chunk's symbols each signer vouched for.
    pub fn shares(&self, chunk: ChunkId) -> BTreeMap<Option<BoatId>, usize> {
        let mut shares = BTreeMap::new();
        for (signer, _) in self.partials.get(&chunk).iter().flat_map(|partial| &partial.symbols) {
            *shares.entry(*signer).or_default() += 1;
        }
        shares
    }

    /// Whether a different symbol has come for the same place, so that one of the two is wrong.
    pub fn contradicts(&self, chunk: ChunkId, symbol: &Symbol) -> bool {
        let partial = self.partials.get(&chunk).filter(|partial| partial.seen.contains(symbol.number));
        let differs = |(_, held): &(_, Symbol)| {
            (held.number, held.xor) == (symbol.number, symbol.xor) && held.bytes != symbol.bytes
        };
        partial.is_some_and(|partial| partial.symbols.iter().any(differs))
    }

    /// Drops one signer's symbols of a chunk that has failed, and keeps the rest.
    pub fn remove_share(&mut self, chunk: ChunkId, signer: Option<BoatId>) {
        let Some(partial) = self.partials.get_mut(&chunk) else { return };
        partial.suspect = signer;
        self.total -= partial.remove_share(signer);
    }

    /// If the chunk has now decoded, the symbols that were kept were right. So this signer's were wrong.
    pub fn suspect(&self, chunk: ChunkId) -> Option<BoatId> {
        self.partials.get(&chunk)?.suspect
    }

    /// Drops one signer's symbols of every chunk that is not being decoded.
    pub fn purge(&mut self, signer: Option<BoatId>) {
        for partial in self.partials.values_mut().filter(|partial| !partial.is_full()) {
            let removed = partial.remove_share(signer);
            // The wrong ones may have been among these.
            partial.suspect.take_if(|_| removed > 0);
            self.total -= removed;
        }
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
        Self { code, seen: BitSet::default(), xor_sets: Vec::new(), symbols: Vec::new(), suspect: None }
    }

    /// Makes room for one more set of XORed chunks, and returns how many symbols were dropped for it.
    fn make_room_for(&mut self, xor: XorSet) -> usize {
        if xor.is_empty() || self.xor_sets.contains(&xor) {
            return 0;
        }
        let count = |xor: &XorSet| self.symbols.iter().filter(|(_, symbol)| symbol.xor == *xor).count();
        let fewest =
            self.xor_sets.iter().copied().filter(|_| self.xor_sets.len() == MAX_XOR_SETS).min_by_key(count);
        let removed = fewest.map_or(0, |fewest| self.remove(|(_, symbol)| symbol.xor == fewest));
        self.xor_sets.push(xor);
        removed
    }

    /// Returns how many symbols were dropped.
    fn remove_share(&mut self, signer: Option<BoatId>) -> usize {
        self.remove(|(other, _)| *other == signer)
    }

    fn remove(&mut self, matches: impl FnMut(&mut (Option<BoatId>, Symbol)) -> bool) -> usize {
        let share = self.symbols.extract_if(.., matches);
        let removed = share.map(|(_, symbol)| self.seen.remove(symbol.number)).count();
        self.xor_sets.retain(|&xor| self.symbols.iter().any(|(_, symbol)| symbol.xor == xor));
        removed
    }

    fn is_full(&self) -> bool {
        self.symbols.len() == usize::from(self.code.needed())
    }
}
