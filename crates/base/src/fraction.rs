//! A number from zero to one, in a byte.

use serde::{Deserialize, Serialize};

/// A fraction in steps of 1/255.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fraction(pub u8);

const STEPS: f64 = u8::MAX as f64;

impl Fraction {
    pub const ZERO: Self = Self(0);
    pub const ONE: Self = Self(u8::MAX);

    pub fn nearest(value: f64) -> Self {
        Self((value * STEPS).round() as u8)
    }

    pub fn floor(value: f64) -> Self {
        Self((value * STEPS) as u8)
    }

    #[inline]
    pub fn get(self) -> f64 {
        f64::from(self.0) / STEPS
    }

    /// The best guess at the value that [`Fraction::floor`] was given.
    pub fn midpoint(self) -> f64 {
        (f64::from(self.0) + 0.5) / STEPS
    }
}
