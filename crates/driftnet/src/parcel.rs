//! Signed records on their way to a station by hand: over the control socket, or in a file.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use driftnet_node::Bundle;
use driftnet_release::{Chunk, Content, Direct, Trust};
use serde::{Deserialize, Serialize};

const LABEL: &[u8] = b"driftnet parcel 1\n";

/// Nothing in a parcel is believed until [`Parcel::verify`] has passed it.
#[derive(Serialize, Deserialize)]
pub struct Parcel {
    pub records: Vec<Bytes>,
    /// The whole delta of the manifest among the records, if there is one.
    pub chunks: Vec<Bytes>,
}

impl Parcel {
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, LABEL.to_vec()).expect("a Vec always has room")
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let body =
            bytes.strip_prefix(LABEL).context("it was not written by `publish --out` or `rollback --out`")?;
        postcard::from_bytes(body).ok().context("it is damaged or cut short; copy it again")
    }

    pub fn verify(self, trust: &Trust) -> Result<Bundle> {
        let records = self.records.into_iter().map(|record| trust.verify(record));
        let records: Vec<_> = records.collect::<Result<_, _>>().context("the station refuses the record")?;
        let hashes: Vec<_> = records
            .iter()
            .filter_map(|record| match &record.content {
                Content::Release(release) => release.delta.as_ref(),
                _ => None,
            })
            .flat_map(|delta| &delta.chunks)
            .collect();
        ensure!(
            hashes.len() == self.chunks.len(),
            "the parcel does not hold the whole delta; publish it again"
        );
        let chunks =
            self.chunks.into_iter().zip(hashes).map(|(chunk, &hash)| Chunk::verify(chunk, hash, &Direct));
        let chunks =
            chunks.collect::<Result<_, _>>().context("the delta is damaged; copy or publish it again")?;
        Ok(Bundle { records, chunks })
    }
}
