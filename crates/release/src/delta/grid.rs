//! The weights of a fitted tensor have each moved from the base by a whole number of steps.
//!
//! A step has 8 significant bits and a count has 7, so their product is exact. All that a boat computes is one IEEE
//! addition, which is the same on x86 and ARM.

use half::bf16;
use serde::{Deserialize, Serialize};

use super::Precision;

/// The bits of the step, as a bfloat16.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid(u16);

impl Grid {
    /// A weight that moved more steps than this is sent whole.
    pub const MAX_STEPS: i8 = i8::MAX;

    /// The grid whose step is nearest to this one.
    pub fn near(step: f32) -> Self {
        Self(bf16::from_f32_const(step.clamp(1e-30, 1e30)).to_bits())
    }

    /// Each grid from this one down to `finest`.
    pub fn down_to(self, finest: Self) -> impl Iterator<Item = Self> {
        (finest.0..=self.0).rev().map(Self)
    }

    #[inline]
    pub fn step(self) -> f32 {
        f32::from_bits(u32::from(self.0) << 16)
    }

    #[inline]
    pub fn advance(self, precision: Precision, number: &mut [u8], steps: i8) {
        precision.add(number, f32::from(steps) * self.step());
    }

    /// The fewest steps that make `new` of `old`, if any do. In 16 bits, several counts may round to one number.
    #[inline]
    pub fn steps_between(self, precision: Precision, old: &[u8], new: &[u8]) -> Option<i8> {
        let (from, to) = (precision.read(old), precision.read(new));
        if !(from.is_finite() && to.is_finite()) {
            return (old == new).then_some(0);
        }
        if from.to_bits() == to.to_bits() {
            return Some(0);
        }
        let arrives = |steps: i8| {
            let mut number = [0; 4];
            precision.write(from, &mut number);
            self.advance(precision, &mut number, steps);
            steps != i8::MIN && precision.read(&number).to_bits() == to.to_bits()
        };
        let distance = (to - from) / self.step();
        let nearest = (distance + 0.5_f32.copysign(distance)) as i8;
        let mut steps =
            [0, 1, -1].map(|off| nearest.saturating_add(off)).into_iter().find(|&it| arrives(it))?;
        while arrives(steps - steps.signum()) {
            steps -= steps.signum();
        }
        Some(steps)
    }
}
