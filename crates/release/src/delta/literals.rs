//! Collects the bytes that a recipe's steps take, and compresses them.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};
use zstd::zstd_safe::CParameter;

use crate::{BLOCK_SIZE, Width};

/// See journal/06-deltas.md for what other levels cost and save.
const THOROUGH: &[CParameter] = &[CParameter::CompressionLevel(9)];

/// Planes of noise repeat only by chance, and such matches cost more than they save. This finds as few as zstd
/// allows. See journal/28-tensors.md.
const FOR_NOISE: &[CParameter] =
    &[CParameter::CompressionLevel(1), CParameter::MinMatch(7), CParameter::HashLog(6)];

/// Codes that are nearly all zero take a bit for each byte, unless zstd searches hard for their runs. See
/// journal/291-frozen-weights-under-factors.md.
const FOR_SPARSE: &[CParameter] = &[CParameter::CompressionLevel(19)];

/// A plane of this many bytes pays for an entropy table of its own. The same journal has the figures.
const MIN_PLANE_APART: usize = 64;

/// Statistics drift along a plane, so it gets a new table this often. Likewise.
const TABLE_EVERY: usize = 8192;

#[derive(Serialize, Deserialize)]
pub(super) enum Coding {
    Raw,
    Zstd,
}

#[derive(Default)]
pub(super) struct Literals {
    raw: Vec<u8>,
    /// The places at which the statistics of the bytes change.
    breaks: Vec<usize>,
    /// Whether they hold the few steps that low-rank factors leave over.
    pub is_sparse: bool,
}

impl Literals {
    pub fn add(&mut self, bytes: &[u8]) {
        self.raw.extend_from_slice(bytes);
    }

    pub fn add_planes(&mut self, planes: &[u8], width: Width) {
        self.add_apart(planes.chunks((planes.len() / width.bytes()).max(1)));
    }

    /// Adds parts that each have statistics of their own.
    pub fn add_apart(&mut self, parts: impl IntoIterator<Item = impl AsRef<[u8]>>) {
        for part in parts {
            let start = self.raw.len();
            self.add(part.as_ref());
            if part.as_ref().len() >= MIN_PLANE_APART {
                self.breaks.extend([start, self.raw.len()]);
            }
        }
    }

    /// A quick estimate of the compressed length of these parts.
    pub fn cost(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> io::Result<usize> {
        let mut literals = Self::default();
        literals.add_apart(parts);
        Ok(literals.compress(FOR_NOISE, TABLE_EVERY)?.len())
    }

    pub fn finish(self) -> io::Result<(Coding, Vec<u8>)> {
        let mut squeezed = self.compress(THOROUGH, TABLE_EVERY)?;
        if !self.breaks.is_empty() {
            squeezed = std::cmp::min_by_key(squeezed, self.compress(FOR_NOISE, TABLE_EVERY)?, Vec::len);
        }
        if self.is_sparse && 4 * squeezed.len() < self.raw.len() {
            squeezed = std::cmp::min_by_key(squeezed, self.compress(FOR_SPARSE, BLOCK_SIZE)?, Vec::len);
        }
        // A boat unpacks no more than a block. Longer literals stay raw, so that their recipe loses to a plain one.
        let is_better = squeezed.len() < self.raw.len() && self.raw.len() <= BLOCK_SIZE;
        Ok(if is_better { (Coding::Zstd, squeezed) } else { (Coding::Raw, self.raw) })
    }

    /// At each break, and `every` so many bytes between them, zstd is flushed, which lets it begin a new entropy table.
    fn compress(&self, settings: &[CParameter], every: usize) -> io::Result<Vec<u8>> {
        let mut encoder = zstd::Encoder::new(Vec::new(), zstd::DEFAULT_COMPRESSION_LEVEL)?;
        settings.iter().try_for_each(|&setting| encoder.set_parameter(setting))?;
        encoder.set_pledged_src_size(Some(self.raw.len() as u64))?;
        let mut start = 0;
        for &end in &self.breaks {
            for run in self.raw[start..end].chunks(every) {
                encoder.write_all(run)?;
                encoder.flush()?;
            }
            start = end;
        }
        encoder.write_all(&self.raw[start..])?;
        encoder.finish()
    }
}
