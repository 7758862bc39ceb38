//! What a tensor's elements are, in terms that every format shares.

use driftnet_release::{Precision, Width};

use crate::float::Float;

/// Only a [plain float](Self::float) has a precision, so the width and the precision of a kind always agree.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Kind {
    pub width: Width,
    /// `None` for integers, and for what is not known.
    pub floats: Option<Floats>,
}

/// Where the floats lie that show whether training diverged: one at `offset` in every `stride` bytes.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Floats {
    pub format: Float,
    pub stride: usize,
    pub offset: usize,
    pub is_big_endian: bool,
}

impl Kind {
    pub const BYTES: Self = Self::other(1);

    /// Elements of so many bytes, which are not floats. Those of an unusual size count as plain bytes.
    pub const fn other(bytes: usize) -> Self {
        let width = match bytes {
            2 => Width::Two,
            4 => Width::Four,
            8 => Width::Eight,
            _ => Width::One,
        };
        Self { width, floats: None }
    }

    pub fn float(format: Float) -> Self {
        Self::other(format.bytes()).with(format, format.bytes(), 0)
    }

    pub fn complex(part: Float) -> Self {
        Self::other(2 * part.bytes()).with(part, 2 * part.bytes(), 0)
    }

    /// Quantised blocks of `len` bytes, each with its scale at `offset`.
    pub fn blocks(len: usize, scale: Float, offset: usize) -> Self {
        Self::BYTES.with(scale, len, offset)
    }

    fn with(self, format: Float, stride: usize, offset: usize) -> Self {
        Self { floats: Some(Floats { format, stride, offset, is_big_endian: false }), ..self }
    }

    pub fn big_endian_if(self, is_big_endian: bool) -> Self {
        Self { floats: self.floats.map(|floats| Floats { is_big_endian, ..floats }), ..self }
    }

    /// The bytes in one whole element, such as a complex number.
    pub fn bytes(self) -> u64 {
        self.floats.map_or(self.width.bytes(), |floats| floats.stride) as u64
    }

    pub fn precision(self) -> Option<Precision> {
        let known =
            [(Float::F32, Precision::F32), (Float::F16, Precision::F16), (Float::BF16, Precision::BF16)];
        known.into_iter().find_map(|(format, precision)| (self == Self::float(format)).then_some(precision))
    }
}
