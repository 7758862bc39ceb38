//! Remembers pure computations, so that a thousand boats working on the same bytes pay for them once.
//!
//! Invariant: every answer equals [`Direct`]'s. An answer is remembered under the addresses of its inputs,
//! and only if they lie inside buffers that are kept here for good. Those can never change or be reused,
//! so the same address and length are the same bytes. Anything else is computed afresh.

use std::{
    collections::{BTreeMap, HashMap},
    hash,
    ops::Range,
    sync::{
        Arc, Mutex, OnceLock, RwLock, RwLockReadGuard, RwLockWriteGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use driftnet_release::{
    Code, Direct, Half, Hash, Math, SYMBOL_SIZE, Symbol, Width, XorSet, part_of, xor_into,
};

/// Codewords are dropped when they pass this size. Those of a 45 MB delta take 200 to 700 MB.
const CODEWORD_BUDGET: usize = 1 << 30;
/// Symbols share buffers. With a buffer each, every use of a symbol would miss the processor's cache for its reference
/// count. With one buffer for all, threads would contend for its count.
const SYMBOLS_IN_A_BUFFER: usize = 32;
/// The receivers of one sender decode within a round or two of each other, so few subtractions need remembering.
const SUBTRACTIONS_KEPT: usize = 256;
/// Senders all over a large fleet blend the same chunks, and would otherwise each hold a megabyte of the same symbols.
const BLENDS_KEPT: usize = 512;

static LEAKS_CODEWORDS: AtomicBool = AtomicBool::new(false);

/// Call only in a process that plays one scenario. Symbols that are never freed need no reference counts, which all
/// threads would write to several times for each frame. The check of sent symbols holds every codeword until the run
/// ends anyway.
pub fn never_free_codewords() {
    LEAKS_CODEWORDS.store(true, Relaxed);
}

/// An address and a length.
type Place = (usize, usize);

/// Every symbol of a chunk, made by the first thread to need it.
type Codeword = Arc<OnceLock<Vec<Bytes>>>;

/// Some of one code's symbols, by number.
type SymbolTable = Arc<Mutex<Vec<Option<Bytes>>>>;

/// For each symbol's [`slot`], an XOR-coded symbol whose subtraction has been seen to leave the true one. Holding the
/// symbol stops its address from being reused.
type Subtraction = SymbolTable;

#[derive(Default)]
pub struct SharedMath(RwLock<Memory>);

/// The hash maps are only ever looked up, so their order does not matter.
#[derive(Default)]
struct Memory {
    kept: HashMap<Hash, Bytes>,
    /// The kept buffers' start and end addresses.
    addresses: BTreeMap<usize, usize>,
    hashes: HashMap<Place, Hash>,
    joins: HashMap<Vec<Place>, Bytes>,
    decompressed: HashMap<Place, Bytes>,
    woven: HashMap<(Width, Place, Option<Place>), Bytes>,
    codewords: HashMap<(Code, Hash), Codeword>,
    codeword_bytes: usize,
    /// By the chunks that are XORed together.
    blends: HashMap<(Code, Vec<Hash>), SymbolTable>,
    /// By the chunk that is left, and those that are taken out.
    subtractions: HashMap<(Code, Hash, Vec<Hash>), Subtraction>,
}

impl Memory {
    fn keeps(&self, (start, len): Place) -> bool {
        self.addresses.range(..=start).next_back().is_some_and(|(_, end)| start + len <= *end)
    }
}

impl SharedMath {
    /// Returns equal bytes, in a buffer that is kept and shared by all who have them.
    pub fn keep(&self, bytes: &Bytes) -> Bytes {
        if self.recall().keeps(place(bytes)) {
            return bytes.clone();
        }
        let hash = Hash::of(bytes);
        let mut memory = self.learn();
        let kept = memory.kept.entry(hash).or_insert_with(|| bytes.clone()).clone();
        let (start, len) = place(&kept);
        let end = memory.addresses.entry(start).or_default();
        *end = (start + len).max(*end);
        memory.hashes.insert((start, len), hash);
        kept
    }

    /// `None` unless a chunk with this hash is kept.
    fn with_codeword<T>(&self, code: Code, hash: Hash, then: impl FnOnce(Bytes, &[Bytes]) -> T) -> Option<T> {
        let (chunk, known) = {
            let memory = self.recall();
            let chunk = memory.kept.get(&hash).filter(|chunk| chunk.len() == code.chunk_len())?;
            (chunk.clone(), memory.codewords.get(&(code, hash)).cloned())
        };
        let codeword = known.unwrap_or_else(|| self.make_room(code, hash));
        let symbols = codeword.get_or_init(|| {
            code.encode(&chunk, 0..code.length())
                .chunks(SYMBOLS_IN_A_BUFFER)
                .flat_map(in_one_buffer)
                .collect()
        });
        Some(then(chunk, symbols))
    }

    fn make_room(&self, code: Code, hash: Hash) -> Codeword {
        let mut memory = self.learn();
        if memory.codeword_bytes > CODEWORD_BUDGET && !LEAKS_CODEWORDS.load(Relaxed) {
            memory.codewords.clear();
            memory.codeword_bytes = 0;
        }
        if !memory.codewords.contains_key(&(code, hash)) {
            memory.codeword_bytes += usize::from(code.length()) * SYMBOL_SIZE;
        }
        memory.codewords.entry((code, hash)).or_default().clone()
    }

    fn subtraction(&self, code: Code, left: Hash, chunks: &[&Bytes]) -> Subtraction {
        let key = (code, left, chunks.iter().map(|chunk| self.hash(chunk)).collect());
        table(&mut self.learn().subtractions, key, 2 * code.length(), SUBTRACTIONS_KEPT)
    }

    /// What is left of each symbol once the chunks are taken out.
    fn left_of(&self, code: Code, chunks: &[&Bytes], symbols: &[&Symbol]) -> Vec<Vec<u8>> {
        let (parts, mut left): (Vec<_>, Vec<_>) =
            symbols.iter().map(|symbol| ((symbol.number, symbol.half), symbol.bytes.to_vec())).unzip();
        self.add_symbols(code, chunks, &parts, &mut left);
        left
    }

    /// XORs the chunks' symbols of these numbers, or those halves of them, into `sums`.
    fn add_symbols(
        &self,
        code: Code,
        chunks: &[&Bytes],
        parts: &[(u16, Option<Half>)],
        sums: &mut [Vec<u8>],
    ) {
        for chunk in chunks {
            let added =
                self.with_codeword(code.for_len(chunk.len()), self.hash(&self.keep(chunk)), |_, codeword| {
                    sums.iter_mut().zip(parts).for_each(|(sum, &(number, half))| {
                        xor_into(sum, &part_of(&codeword[usize::from(number)], half))
                    });
                });
            added.expect("the chunk was just kept");
        }
    }

    fn recall(&self) -> RwLockReadGuard<'_, Memory> {
        self.0.read().expect("nothing panics while learning")
    }

    fn learn(&self) -> RwLockWriteGuard<'_, Memory> {
        self.0.write().expect("nothing panics while learning")
    }
}

impl Math for SharedMath {
    fn hash(&self, bytes: &Bytes) -> Hash {
        if let Some(hash) = self.recall().hashes.get(&place(bytes)) {
            return *hash;
        }
        let hash = Direct.hash(bytes);
        if self.recall().keeps(place(bytes)) {
            let mut memory = self.learn();
            memory.hashes.insert(place(bytes), hash);
            memory.kept.entry(hash).or_insert_with(|| bytes.clone());
        }
        hash
    }

    fn encode(&self, code: Code, chunk: &Bytes, wanted: Range<u16>) -> Vec<Symbol> {
        let symbols = self.with_codeword(code, self.hash(&self.keep(chunk)), |_, codeword| {
            wanted
                .map(|number| Symbol {
                    number,
                    xor: XorSet::NONE,
                    half: None,
                    bytes: codeword[usize::from(number)].clone(),
                })
                .collect()
        });
        symbols.expect("the chunk was just kept, and is as long as its code says")
    }

    /// The code is linear, so the symbols of a sum are the sums of the symbols.
    fn encode_sum(&self, code: Code, chunks: &[&Bytes], numbers: &[u16]) -> Vec<Bytes> {
        let mut hashes: Vec<_> = chunks.iter().map(|chunk| self.hash(chunk)).collect();
        hashes.sort_by_key(|hash| hash.0);
        let blend = table(&mut self.learn().blends, (code, hashes), code.length(), BLENDS_KEPT);
        let mut blend = blend.lock().expect("nothing panics while learning");
        let new: Vec<_> =
            numbers.iter().copied().filter(|&number| blend[usize::from(number)].is_none()).collect();
        let mut sums = vec![vec![0; SYMBOL_SIZE]; new.len()];
        self.add_symbols(code, chunks, &Vec::from_iter(new.iter().map(|&number| (number, None))), &mut sums);
        new.iter().zip(sums).for_each(|(&number, sum)| blend[usize::from(number)] = Some(sum.into()));
        numbers.iter().map(|&number| blend[usize::from(number)].clone().expect("just made")).collect()
    }

    /// All who hear a frame share its bytes, so only the first of them need work out what is left.
    fn subtract(&self, code: Code, chunks: &[&Bytes], symbols: &mut [Symbol], expected: Hash) {
        let subtraction = self.subtraction(code, expected, chunks);
        let mut seen = subtraction.lock().expect("nothing panics while learning");
        let recognised = self.with_codeword(code, expected, |_, codeword| {
            let truth = |symbol: &Symbol| part_of(&codeword[usize::from(symbol.number)], symbol.half);
            let is_new = |symbol: &&Symbol| !has_seen(&seen, symbol);
            let new: Vec<_> = symbols.iter().filter(is_new).collect();
            for (symbol, left) in new.iter().zip(self.left_of(code, chunks, &new)) {
                seen[slot(symbol)] = (truth(symbol) == left).then(|| symbol.bytes.clone());
            }
            let are_genuine = symbols.iter().all(|symbol| has_seen(&seen, symbol));
            for symbol in symbols.iter_mut().filter(|_| are_genuine) {
                symbol.bytes = truth(symbol);
            }
            are_genuine
        });
        if recognised != Some(true) {
            let left = self.left_of(code, chunks, &Vec::from_iter(&*symbols));
            symbols.iter_mut().zip(left).for_each(|(symbol, left)| symbol.bytes = left.into());
        }
    }

    /// Enough distinct symbols of a codeword can only decode to its chunk, so every byte is compared.
    fn decode(&self, code: Code, symbols: &[Symbol], expected: Hash) -> Option<Bytes> {
        let recognised = self.with_codeword(code, expected, |chunk, codeword| {
            let is_genuine = |symbol: &Symbol| {
                codeword.get(usize::from(symbol.number)).is_some_and(|truth| match symbol.half {
                    None => are_equal(truth, &symbol.bytes),
                    Some(_) => part_of(truth, symbol.half) == symbol.bytes,
                })
            };
            let has_enough = |half| {
                let mut seen = vec![false; codeword.len()];
                let of_half = || symbols.iter().filter(|symbol| symbol.has(half));
                of_half().all(|symbol| !std::mem::replace(&mut seen[usize::from(symbol.number)], true))
                    && of_half().count() >= usize::from(code.needed())
            };
            (symbols.iter().all(is_genuine) && Half::BOTH.into_iter().all(has_enough)).then_some(chunk)
        });
        recognised.flatten().or_else(|| code.decode(symbols))
    }

    fn join(&self, pieces: &[Bytes]) -> Bytes {
        if pieces.len() <= 1 {
            return Direct.join(pieces);
        }
        let places: Vec<_> = pieces.iter().map(place).collect();
        if let Some(joined) = self.recall().joins.get(&places) {
            return joined.clone();
        }
        let joined = Direct.join(pieces);
        if !places.iter().all(|place| self.recall().keeps(*place)) {
            return joined;
        }
        let joined = self.keep(&joined);
        self.learn().joins.insert(places, joined.clone());
        joined
    }

    fn weave(&self, width: Width, planes: &Bytes, base: Option<&Bytes>) -> Bytes {
        let inputs = (width, place(planes), base.map(place));
        if let Some(numbers) = self.recall().woven.get(&inputs) {
            return numbers.clone();
        }
        let numbers = Direct.weave(width, planes, base);
        if !base.into_iter().chain([planes]).all(|input| self.recall().keeps(place(input))) {
            return numbers;
        }
        let numbers = self.keep(&numbers);
        self.learn().woven.insert(inputs, numbers.clone());
        numbers
    }

    fn decompress(&self, bytes: &Bytes) -> Option<Bytes> {
        if let Some(plain) = self.recall().decompressed.get(&place(bytes)) {
            return Some(plain.clone());
        }
        let plain = Direct.decompress(bytes)?;
        if !self.recall().keeps(place(bytes)) {
            return Some(plain);
        }
        let plain = self.keep(&plain);
        self.learn().decompressed.insert(place(bytes), plain.clone());
        Some(plain)
    }
}

/// The table under this key, which is empty if it is new. All are forgotten once there are over `most`.
fn table<K: Eq + hash::Hash>(
    tables: &mut HashMap<K, SymbolTable>,
    key: K,
    len: u16,
    most: usize,
) -> SymbolTable {
    if tables.len() > most {
        tables.clear();
    }
    tables.entry(key).or_insert_with(|| Arc::new(Mutex::new(vec![None; len.into()]))).clone()
}

fn in_one_buffer(symbols: &[Symbol]) -> impl Iterator<Item = Bytes> {
    let buffer = Vec::from_iter(symbols.iter().map(|symbol| &symbol.bytes[..])).concat();
    let buffer =
        if LEAKS_CODEWORDS.load(Relaxed) { Bytes::from_static(buffer.leak()) } else { buffer.into() };
    (0..symbols.len()).map(move |at| buffer.slice(at * SYMBOL_SIZE..(at + 1) * SYMBOL_SIZE))
}

/// A symbol's place in a [`Subtraction`]. Both halves of one number may be held at once, but not beside the whole.
fn slot(symbol: &Symbol) -> usize {
    2 * usize::from(symbol.number) + usize::from(symbol.half == Some(Half::Second))
}

fn has_seen(seen: &[Option<Bytes>], symbol: &Symbol) -> bool {
    seen[slot(symbol)].as_ref().is_some_and(|bytes| place(bytes) == place(&symbol.bytes))
}

/// Compares two buffers, without reading them if they are one and the same.
pub(crate) fn are_equal(one: &Bytes, other: &Bytes) -> bool {
    place(one) == place(other) || one == other
}

fn place(bytes: &Bytes) -> Place {
    (bytes.as_ptr().addr(), bytes.len())
}
