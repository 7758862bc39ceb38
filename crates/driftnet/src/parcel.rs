//! A signed record on its way to a station by hand: over the control socket, or in a file.
//!
//! It is `label ‖ the record's length ‖ the record`, and after a manifest, the whole delta.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use driftnet_node::Bundle;
use driftnet_release::{Chunk, Content, Direct, Record, Trust, Verified};

const LABEL: &[u8] = b"driftnet parcel 1\n";
const CUT_SHORT: &str = "it is damaged or cut short; copy it again";

/// Nothing in a parcel is believed until [`Parcel::verify`] has passed it.
pub struct Parcel(pub Bytes);

impl Parcel {
    pub fn new(record: &Verified<Record>, delta: &[Verified<Chunk>]) -> Self {
        let record: &[u8] = &record.bytes;
        let mut bytes = postcard::to_extend(record, LABEL.to_vec()).expect("a Vec always has room");
        delta.iter().for_each(|chunk| bytes.extend_from_slice(&chunk.bytes));
        Self(bytes.into())
    }

    /// The chunks share the parcel's memory, which so returns to the system in one piece once they are saved.
    /// The record is copied, because it stays.
    pub fn verify(&self, trust: &Trust) -> Result<Bundle> {
        let body = self.0.strip_prefix(LABEL);
        let body = body.context("it was not written by `publish --out` or `rollback --out`")?;
        let (record, rest) = postcard::take_from_bytes::<&[u8]>(body).ok().context(CUT_SHORT)?;
        let record =
            trust.verify(Bytes::copy_from_slice(record)).context("the station refuses the record")?;
        let mut chunks = Vec::new();
        if let Content::Release(release) = &record.content
            && let Some(delta) = &release.delta
        {
            ensure!(rest.len() as u64 == delta.len, CUT_SHORT);
            for (bytes, &hash) in rest.chunks(delta.cut.chunk_size as usize).zip(&delta.chunks) {
                chunks.push(Chunk::verify(self.0.slice_ref(bytes), hash, &Direct).context(CUT_SHORT)?);
            }
        }
        Ok(Bundle { records: vec![record], chunks })
    }
}
