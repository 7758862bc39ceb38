//! A change to a matrix that is the product of two thin ones, as a merged LoRA is.
//!
//! The factors cannot be worked out from the weights again, so a fitted model keeps them as text in its metadata.
//! A boat builds that text like any other part of the model, and reads the factors there. They are thus sent once.
//!
//! The text is in digits of base 64. It has two for the scale of each rank, then one for each rank of each row, and
//! then likewise for each column. The sum over the ranks is in integers, so every processor agrees on it.

use std::{io, ops::Range};

use serde::{Deserialize, Serialize};

use super::{Precision, view::Reader};

/// No digit needs an escape in JSON.
const DIGITS: &[u8; 64] = b"+/0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LowRank {
    /// Where the text begins in the new model.
    pub start: u64,
    pub rank: u8,
    /// Each sum is multiplied by two to this power.
    pub exponent: i8,
}

impl LowRank {
    /// A factor lies within this much of zero.
    pub const MAX_FACTOR: i8 = 31;
    pub const MAX_SCALE: u16 = 64 * 64 - 1;
    /// A boat holds one matrix's text in memory.
    pub const MAX_LEN: u64 = 1 << 20;

    /// `factors` has those of the rows, and then those of the columns.
    pub fn text(scales: &[u16], factors: impl Iterator<Item = i8>) -> String {
        let scales = scales.iter().flat_map(|scale| [scale / 64, scale % 64]).map(usize::from);
        let factors = factors.map(|factor| (factor + Self::MAX_FACTOR) as usize);
        scales.chain(factors).map(|digit| char::from(DIGITS[digit])).collect()
    }

    /// The place of the text for a matrix of this shape.
    pub fn place(&self, [rows, columns]: [u32; 2]) -> Range<u64> {
        let len = (2 + u64::from(rows) + u64::from(columns)) * u64::from(self.rank);
        self.start..self.start.saturating_add(len)
    }

    /// Adds the product to `numbers`, which begin at number `first` of the matrix.
    pub(super) fn add(
        &self,
        shape: [u32; 2],
        first: u64,
        precision: Precision,
        numbers: &mut [u8],
        new: Reader,
    ) -> io::Result<()> {
        let (place, rank) = (self.place(shape), usize::from(self.rank));
        if rank == 0 || place.end - place.start > Self::MAX_LEN || place.end == u64::MAX {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let digit = |byte| DIGITS.binary_search(byte).unwrap_or(0) as i8;
        let digits: Vec<_> = new(place)?.iter().map(digit).collect();
        let (scales, factors) = digits.split_at(2 * rank);
        let scales: Vec<_> =
            scales.chunks(2).map(|pair| 64 * i32::from(pair[0]) + i32::from(pair[1])).collect();
        let factors_of = |line: u64| {
            factors[line as usize * rank..][..rank].iter().map(|it| i32::from(it - Self::MAX_FACTOR))
        };
        let unit = f32::from_bits(((i32::from(self.exponent) + 127).max(0) as u32) << 23);
        let [rows, columns] = shape.map(u64::from);
        for (at, number) in (first..).zip(numbers.chunks_exact_mut(precision.width().bytes())) {
            let terms = factors_of(at / columns).zip(factors_of(rows + at % columns)).zip(&scales);
            let sum: i32 = terms.map(|((row, column), scale)| row * column * scale).sum();
            precision.add(number, sum as f32 * unit);
        }
        Ok(())
    }
}
