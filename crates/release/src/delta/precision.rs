//! The formats of float that a delta can do arithmetic on. Conversions use only integers, so every processor agrees.

use half::{bf16, f16};
use serde::{Deserialize, Serialize};

use crate::Width;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Precision {
    F32,
    F16,
    BF16,
}

impl Precision {
    #[inline]
    pub fn width(self) -> Width {
        if self == Self::F32 { Width::Four } else { Width::Two }
    }

    /// The value of one little-endian number.
    #[inline]
    pub fn read(self, number: &[u8]) -> f32 {
        match self {
            Self::F32 => f32::from_le_bytes([number[0], number[1], number[2], number[3]]),
            Self::F16 => f16::from_le_bytes([number[0], number[1]]).to_f32_const(),
            Self::BF16 => bf16::from_le_bytes([number[0], number[1]]).to_f32_const(),
        }
    }

    #[inline]
    pub fn values(self, numbers: &[u8]) -> impl Iterator<Item = f32> {
        numbers.chunks_exact(self.width().bytes()).map(move |number| self.read(number))
    }

    /// Writes the number that is nearest to `value`. A tie goes to the even one.
    #[inline]
    pub fn write(self, value: f32, number: &mut [u8]) {
        match self {
            Self::F32 => number[..4].copy_from_slice(&value.to_le_bytes()),
            Self::F16 => number[..2].copy_from_slice(&f16::from_f32_const(value).to_le_bytes()),
            Self::BF16 => number[..2].copy_from_slice(&bf16::from_f32_const(value).to_le_bytes()),
        }
    }

    /// Adds to a number, with one rounding in 32 bits and another to its own format. Processors disagree about the
    /// bits of a NaN, so the number stays as it is unless the sum is finite.
    #[inline]
    pub(super) fn add(self, number: &mut [u8], amount: f32) {
        let sum = self.read(number) + amount;
        if amount != 0.0 && sum.is_finite() {
            self.write(sum, number);
        }
    }
}
