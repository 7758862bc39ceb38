//! The arithmetic of a [`Slowness`].

use driftnet_base::{MAX_DATAGRAM, Radio};

use crate::wire::Slowness;

const STEPS_TO_DOUBLE: u8 = 4;
/// A step still suits symbols that take this many times as long as it says.
pub(super) const TOLERANCE: f64 = 1.06;

impl Slowness {
    /// The stated rate. No word makes a station send faster than its config allows.
    pub const NONE: Self = Self(0);
    /// A radio of 54 Mbps that falls back to 1 Mbps is 26 times slower.
    pub const MOST: Self = Self(5 * STEPS_TO_DOUBLE);

    /// The least step that suits symbols which take this many times as long as stated.
    pub(super) fn suiting(factor: f64) -> Self {
        Self(((factor / TOLERANCE).log2() * f64::from(STEPS_TO_DOUBLE)).ceil() as u8).min(Self::MOST)
    }

    pub fn factor(self) -> f64 {
        (f64::from(self.0) / f64::from(STEPS_TO_DOUBLE)).exp2()
    }

    pub(super) fn doubled(self) -> Self {
        Self(self.0 + STEPS_TO_DOUBLE)
    }

    pub(super) fn a_step_less(self) -> Option<Self> {
        self.0.checked_sub(1).map(Self)
    }

    /// The `stated` radio, at the rate that makes its symbols this slow.
    pub fn of(self, stated: Radio) -> Radio {
        if self == Self::NONE {
            return stated;
        }
        stated.with_symbol_time(stated.bare_airtime(MAX_DATAGRAM).mul_f64(self.factor()))
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::RadioKind;

    use super::*;

    #[test]
    fn a_time_is_rounded_up_to_a_step_and_never_under_the_stated_one() {
        let steps = [-1.0, 0.5, 1.05, 1.1, 1.41, 1.96, 3.88, 1e9].map(|it| Slowness::suiting(it).0);
        assert_eq!(steps, [0, 0, 0, 1, 2, 4, 8, Slowness::MOST.0]);
    }

    #[test]
    fn four_steps_double_a_symbols_time_exactly_so_that_periods_still_agree() {
        let stated = Radio { kind: RadioKind::Channel, bits_per_second: 2_000_000, share: 1.0 };
        let micros = [0, 4, 8].map(|it| Slowness(it).of(stated).bare_airtime(MAX_DATAGRAM).as_micros());
        assert_eq!(micros, [6250, 12_500, 25_000]);
    }
}
