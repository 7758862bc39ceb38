//! Long records of which some pieces have come.
//!
//! Invariant: every piece here is proven to be of a record that one of the fleet's keys signed. So nothing that a
//! neighbour sends, under any name, can spoil one.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

use bytes::Bytes;
use driftnet_release::{BitSet, Record, RecordId, Signature, Slice, Trust, Verified};

use crate::wire::{Piece, RecordTag};

/// This many pieces take about 4 MB. To push a record out, a liar must send as many true pieces of others between two
/// of its own.
const MAX_PIECES: usize = 3000;

/// The record that last gained a piece is first.
#[derive(Default)]
pub(super) struct Partials(VecDeque<Partial>);

struct Partial {
    record: RecordId,
    /// Each piece as it came, so that it can be passed on, and the part of it that is the record's.
    pieces: BTreeMap<u16, (Piece, Bytes)>,
    /// How many pieces the record has, which is known once the last is here.
    count: Option<usize>,
    /// The signatures, by signer. A thief of one key can sign the name of another key's record, so each is tried.
    signatures: BTreeMap<[u8; 32], Signature>,
}

pub(super) enum Gain {
    Piece(Slice),
    Record(Verified<Record>),
    /// Every piece is here, and they make no record that stands.
    Refused(RecordTag),
}

impl Partials {
    pub fn has_begun(&self, record: RecordTag) -> bool {
        self.find(record).is_some()
    }

    pub fn held(&self, record: RecordTag) -> BitSet {
        self.find(record).into_iter().flat_map(|partial| partial.pieces.keys().copied()).collect()
    }

    pub fn piece(&self, record: RecordTag, number: u16) -> Option<&Piece> {
        Some(&self.find(record)?.pieces.get(&number)?.0)
    }

    pub fn forget(&mut self, record: RecordId) {
        self.0.retain(|partial| partial.record != record);
    }

    /// `None` if the piece is false by each of these chains of amendments, or is here already.
    pub fn add(&mut self, chains: &[&Trust], piece: &Piece) -> Option<Gain> {
        let slice = Slice::open(piece.number, piece.count, &piece.bytes)?;
        let (record, tag) =
            (slice.record, Some(RecordTag::from(slice.record)).filter(|&tag| tag == piece.record)?);
        let at = chains.iter().find_map(|trust| self.place_for(trust, &slice))?;
        let partial = &mut self.0[at];
        let Entry::Vacant(place) = partial.pieces.entry(slice.number) else { return None };
        place.insert((piece.clone(), piece.bytes.slice(piece.bytes.len() - slice.chunk.len()..)));
        partial.count = partial.count.or(slice.is_last.then_some(usize::from(slice.number) + 1));
        if partial.count == Some(partial.pieces.len()) {
            let chunks = || partial.pieces.values().map(|(_, chunk)| chunk);
            let mut joined = partial.signatures.values().map(|signature| Slice::join(chunks(), signature));
            let verified =
                joined.find_map(|bytes| chains.iter().find_map(|trust| trust.verify(bytes.clone()).ok()));
            self.forget(record);
            return Some(verified.map_or(Gain::Refused(tag), Gain::Record));
        }
        self.0.make_contiguous()[..=at].rotate_right(1);
        while self.0.iter().map(|partial| partial.pieces.len()).sum::<usize>() > MAX_PIECES {
            self.0.pop_back();
        }
        Some(Gain::Piece(slice))
    }

    /// Checks the signature, unless that has been done for another piece.
    fn place_for(&mut self, trust: &Trust, slice: &Slice) -> Option<usize> {
        let known = self.0.iter().position(|partial| partial.record == slice.record);
        if known.is_some_and(|at| self.0[at].signatures.values().any(|checked| *checked == slice.signature)) {
            return known;
        }
        let signer = trust.signer_of(slice.record, &slice.signature)?;
        let at = known.unwrap_or_else(|| {
            let (pieces, signatures) = Default::default();
            self.0.push_front(Partial { record: slice.record, pieces, count: None, signatures });
            0
        });
        self.0[at].signatures.insert(signer, slice.signature);
        Some(at)
    }

    fn find(&self, record: RecordTag) -> Option<&Partial> {
        self.0.iter().find(|partial| RecordTag::from(partial.record) == record)
    }
}
