//! The floating-point formats that weights come in, as far as is needed to tell a number from NaN.

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Float {
    /// As in IEEE 754: an exponent of all ones is infinity or NaN.
    Ieee { bits: u32, exponent: u32 },
    /// Eight bits with no infinity. Only the patterns that equal `nan` under `mask` are NaN.
    Finite { mask: u8, nan: u8 },
}

#[derive(PartialEq)]
pub(crate) enum Class {
    Number,
    Infinite { is_negative: bool },
    Nan,
}

impl Float {
    pub const F64: Self = Self::Ieee { bits: 64, exponent: 11 };
    pub const F32: Self = Self::Ieee { bits: 32, exponent: 8 };
    pub const F16: Self = Self::Ieee { bits: 16, exponent: 5 };
    pub const BF16: Self = Self::Ieee { bits: 16, exponent: 8 };
    pub const E5M2: Self = Self::Ieee { bits: 8, exponent: 5 };
    pub const E4M3: Self = Self::Finite { mask: 0x7f, nan: 0x7f };
    /// Either format whose name ends in FNUZ. Its NaN takes the place of negative zero.
    pub const FNUZ: Self = Self::Finite { mask: 0xff, nan: 0x80 };
    pub const E8M0: Self = Self::Finite { mask: 0xff, nan: 0xff };

    pub fn bytes(self) -> usize {
        match self {
            Self::Ieee { bits, .. } => bits as usize / 8,
            Self::Finite { .. } => 1,
        }
    }

    pub fn classify(self, pattern: u64) -> Class {
        match self {
            Self::Finite { mask, nan } if pattern as u8 & mask == nan => Class::Nan,
            Self::Finite { .. } => Class::Number,
            Self::Ieee { bits, exponent } => {
                let infinity = ((1 << exponent) - 1) << (bits - 1 - exponent);
                match (pattern & (u64::MAX >> (65 - bits))).cmp(&infinity) {
                    std::cmp::Ordering::Less => Class::Number,
                    std::cmp::Ordering::Equal => {
                        Class::Infinite { is_negative: pattern >> (bits - 1) & 1 == 1 }
                    }
                    std::cmp::Ordering::Greater => Class::Nan,
                }
            }
        }
    }
}
