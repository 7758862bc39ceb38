//! A long record travels in slices, each of which can be checked without the others.
//!
//! A record's name is a BLAKE3 hash, and so the root of a binary tree over chunks of 1,024 bytes. A slice is
//! `signature ‖ proof ‖ chunk`, where the proof is the hash of the sibling at each level, from the chunk up. The chunk
//! and the proof give a name, and the signature shows whether one of the fleet's keys signed that name.

use std::ops::Range;

use blake3::{
    CHUNK_LEN, Hasher, OUT_LEN,
    hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root},
};
use bytes::Bytes;

use crate::{
    FleetId, Hash, MAX_RECORD_SIZE, Record, RecordId, Signature, TrackName, Trust, Version,
    signed::{self, PREFIX_SIZE, SIGNATURE_SIZE, kind},
};

/// Every field but the signature is proven to belong to the record that has this name.
#[derive(Clone, Debug, PartialEq)]
pub struct Slice {
    pub record: RecordId,
    pub number: u16,
    /// The sender's count shapes the proof, but is itself proven only by the last slice.
    pub is_last: bool,
    pub chunk: Bytes,
    /// For [`Trust::signer_of`](crate::Trust::signer_of).
    pub signature: Signature,
}

impl Slice {
    /// Of the largest record.
    pub const MOST: u16 = Self::count(MAX_RECORD_SIZE);

    /// For a record of this length.
    pub const fn count(len: usize) -> u16 {
        (PREFIX_SIZE + len - SIGNATURE_SIZE).div_ceil(CHUNK_LEN) as u16
    }

    /// The record must have at least two.
    pub fn cut(record: &Record, fleet: FleetId, number: u16) -> Bytes {
        let (body, signature) = record.bytes.split_at(record.bytes.len() - SIGNATURE_SIZE);
        let hashed = [&signed::prefix(fleet), body].concat();
        let bytes_of =
            |chunks: Range<u16>| &hashed[offset(chunks.start)..offset(chunks.end).min(hashed.len())];
        let mut slice = signature.to_vec();
        for sibling in siblings(number, Self::count(record.bytes.len())) {
            slice.extend(subtree(sibling.start, bytes_of(sibling)));
        }
        slice.extend(bytes_of(number..number + 1));
        slice.into()
    }

    /// Any change to the proof or the chunk gives another name, which nobody has signed.
    pub fn open(number: u16, count: u16, bytes: &[u8]) -> Option<Self> {
        if number >= count || count > Self::MOST {
            return None;
        }
        let siblings = siblings(number, count);
        let (signature, rest) = bytes.split_first_chunk()?;
        let (proof, chunk) = rest.split_at_checked(siblings.len() * OUT_LEN)?;
        if !(1..=CHUNK_LEN).contains(&chunk.len()) {
            return None;
        }
        let children = |own, (sibling, hash): (&Range<u16>, &[u8])| {
            let hash: ChainingValue = hash.try_into().expect("a proof is whole hashes");
            if sibling.start < number { (hash, own) } else { (own, hash) }
        };
        let mut levels = siblings.iter().zip(proof.chunks(OUT_LEN));
        let top = levels.next_back()?;
        let below_top = levels.fold(subtree(number, chunk), |own, level| {
            let (left, right) = children(own, level);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        });
        let (left, right) = children(below_top, top);
        Some(Self {
            record: RecordId(Hash(merge_subtrees_root(&left, &right, Mode::Hash).into())),
            number,
            is_last: number + 1 == count,
            chunk: Bytes::copy_from_slice(chunk),
            signature: *signature,
        })
    }

    /// The track and the version, if this is the first slice of a manifest that the track's present release key has signed.
    pub fn announces(&self, trust: &Trust) -> Option<(TrackName, Version)> {
        let (track, version) =
            match self.chunk.get(PREFIX_SIZE..).filter(|_| self.number == 0)?.split_first()? {
                (&kind::MANIFEST, body) => (TrackName::DEFAULT, postcard::from_bytes(body).ok()?),
                (&kind::TRACK_MANIFEST, body) => postcard::from_bytes(body).ok()?,
                _ => return None,
            };
        let mut keys = trust.release_keys(track, trust.epoch());
        keys.any(|key| key.signed(&self.record.0.0, &self.signature)).then_some((track, version))
    }

    /// A record's bytes, from all of its chunks in order.
    pub fn join<'a>(chunks: impl IntoIterator<Item = &'a Bytes>, signature: &'a Signature) -> Bytes {
        chunks.into_iter().flatten().skip(PREFIX_SIZE).chain(signature).copied().collect()
    }
}

/// The chunks under each sibling on the way from this chunk to the root.
fn siblings(number: u16, count: u16) -> Vec<Range<u16>> {
    let (mut own, mut siblings) = (0..count, Vec::new());
    while own.len() > 1 {
        let middle = own.start + (own.len().next_power_of_two() / 2) as u16;
        let (left, right) = (own.start..middle, middle..own.end);
        let sibling;
        (own, sibling) = if number < middle { (left, right) } else { (right, left) };
        siblings.push(sibling);
    }
    siblings.reverse();
    siblings
}

fn subtree(first_chunk: u16, bytes: &[u8]) -> ChainingValue {
    Hasher::new().set_input_offset(offset(first_chunk) as u64).update(bytes).finalize_non_root()
}

fn offset(chunk: u16) -> usize {
    usize::from(chunk) * CHUNK_LEN
}
