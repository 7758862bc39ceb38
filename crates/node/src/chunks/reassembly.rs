//! Symbols of chunks that cannot be decoded yet. They are unverified, so they are never passed on, and they
//! stay whoever sent them, so a change of provider wastes nothing.

use std::collections::BTreeMap;

use driftnet_base::ChunkId;
use driftnet_release::{BitSet, BoatId, Code, HALF_SIZE, Half, Symbol, XorSet};

/// For each radio: six chunks of a 45 MB delta, which is as many as a beacon can list, and a quarter of the daemon's 32 MB.
const MAX_HALVES: usize = 7_000_000 / HALF_SIZE / 2 * 2;

/// Each set of chunks that must be XORed out of a chunk's symbols costs an encoding. One more displaces the set with the fewest.
const MAX_XOR_SETS: usize = 8;

#[derive(Default)]
pub(super) struct Reassembly {
    partials: BTreeMap<ChunkId, Partial>,
    /// The halves in all partials, including those being decoded. A whole symbol is two.
    total: usize,
    most: usize,
}

struct Partial {
    code: Code,
    /// For each half, the numbers that are held and how many they are.
    seen: [BitSet; 2],
    counts: [u16; 2],
    xor_sets: Vec<XorSet>,
    /// Each symbol, with the signer that vouched for it.
    symbols: Vec<(Option<BoatId>, Symbol)>,
    /// The signer whose symbols were dropped when the chunk last failed.
    suspect: Option<BoatId>,
}

impl Reassembly {
    pub fn new(radios: usize) -> Self {
        Self { most: MAX_HALVES * radios, ..Self::default() }
    }

    /// How many symbols are held of the half that is further behind.
    pub fn count(&self, chunk: ChunkId) -> u16 {
        self.partials.get(&chunk).map_or(0, |partial| partial.counts[0].min(partial.counts[1]))
    }

    pub fn is_full(&self, chunk: ChunkId) -> bool {
        self.partials.get(&chunk).is_some_and(Partial::is_full)
    }

    /// Whether so many `symbols` fit, while these chunks stay.
    pub fn has_room_beside(&self, chunks: impl Iterator<Item = ChunkId>, symbols: u16) -> bool {
        let held: usize = chunks.filter_map(|chunk| self.partials.get(&chunk)).map(Partial::halves).sum();
        held + 2 * usize::from(symbols) <= self.most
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
        let symbol = Symbol { xor, ..partial.useful_part(symbol)? };
        self.total -= partial.make_room_for(xor);
        self.total += partial.push(signer, symbol);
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
        let has_seen = |partial: &&Partial| places(symbol).any(|at| partial.seen[at].contains(symbol.number));
        let partial = self.partials.get(&chunk).filter(has_seen);
        let differs = |(_, held): &(_, Symbol)| {
            (held.number, held.xor) == (symbol.number, symbol.xor)
                && match held.half.xor(symbol.half) {
                    Some(half) => held.only(half) != symbol.only(half),
                    None => held.half == symbol.half && held.bytes != symbol.bytes,
                }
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
        self.total -= self.partials.remove(&chunk).map_or(0, |partial| partial.halves());
    }

    pub fn retain(&mut self, wanted: impl Fn(ChunkId) -> bool) {
        self.partials.retain(|&chunk, _| wanted(chunk));
        self.total = self.partials.values().map(Partial::halves).sum();
    }

    fn least_useful(&self, except: ChunkId) -> Option<ChunkId> {
        let others = self.partials.iter().filter(|&(&chunk, partial)| chunk != except && !partial.is_full());
        others.min_by_key(|(_, partial)| partial.halves()).map(|(&chunk, _)| chunk)
    }
}

impl Partial {
    fn new(code: Code) -> Self {
        let (seen, counts, xor_sets, symbols) = Default::default();
        Self { code, seen, counts, xor_sets, symbols, suspect: None }
    }

    fn halves(&self) -> usize {
        self.counts.map(usize::from).iter().sum()
    }

    /// As much of the symbol as is new, and is of a half that still lacks some.
    fn useful_part(&self, symbol: &Symbol) -> Option<Symbol> {
        let is_useful = |half: Half| {
            symbol.has(half)
                && symbol.number < self.code.length()
                && self.counts[half as usize] < self.code.needed()
                && !self.seen[half as usize].contains(symbol.number)
        };
        match Half::BOTH.map(is_useful) {
            [true, true] => Some(symbol.clone()),
            [true, false] => symbol.only(Half::First),
            [false, true] => symbol.only(Half::Second),
            [false, false] => None,
        }
    }

    /// Returns how many halves that adds.
    fn push(&mut self, signer: Option<BoatId>, symbol: Symbol) -> usize {
        let before = self.halves();
        for at in places(&symbol) {
            self.seen[at].insert(symbol.number);
            self.counts[at] += 1;
        }
        self.symbols.push((signer, symbol));
        self.halves() - before
    }

    /// Makes room for one more set of XORed chunks, and returns how many halves were dropped for it.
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

    /// Returns how many halves were dropped.
    fn remove_share(&mut self, signer: Option<BoatId>) -> usize {
        self.remove(|(other, _)| *other == signer)
    }

    fn remove(&mut self, matches: impl FnMut(&mut (Option<BoatId>, Symbol)) -> bool) -> usize {
        let before = self.halves();
        for (_, symbol) in self.symbols.extract_if(.., matches) {
            for at in places(&symbol) {
                self.seen[at].remove(symbol.number);
                self.counts[at] -= 1;
            }
        }
        self.xor_sets.retain(|&xor| self.symbols.iter().any(|(_, symbol)| symbol.xor == xor));
        before - self.halves()
    }

    fn is_full(&self) -> bool {
        self.counts == [self.code.needed(); 2]
    }
}

/// The places of the symbol's halves in a [`Partial`]'s pairs.
fn places(symbol: &Symbol) -> impl Iterator<Item = usize> {
    Half::BOTH.into_iter().filter(|&half| symbol.has(half)).map(|half| half as usize)
}
