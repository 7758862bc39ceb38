//! Measures how far a tensor's weights moved, and how large they are.

use std::io;

use driftnet_tensors::may_be_rounded;

use crate::band::Band;

/// A number is an outlier if its exponent is more than this above those of 99 numbers in 100.
const OUTLIER_OCTAVES: usize = 7;

/// Sums over the weights that moved, without their outliers. One huge weight must not set the step for all the others.
#[derive(Clone, Copy)]
pub(crate) struct Change {
    pub weights: u64,
    /// The sum of the squares of their moves.
    pub moved: f64,
    /// The sum of the squares of their trained values.
    size: f64,
}

impl Change {
    pub fn of(bands: impl Iterator<Item = io::Result<Band>>) -> io::Result<Self> {
        let (mut moves, mut sizes) = (Squares::EMPTY, Squares::EMPTY);
        for band in bands {
            for (old, new) in band?.pairs().filter(|&(old, new)| may_be_rounded(old, new)) {
                moves.add(new - old);
                sizes.add(new);
            }
        }
        Ok(Self { weights: moves.count(), moved: moves.without_outliers(), size: sizes.without_outliers() })
    }

    /// The root mean square of the moves.
    pub fn usual_move(&self) -> f64 {
        (self.moved / self.weights.max(1) as f64).sqrt()
    }

    pub fn usual_size(&self) -> f64 {
        (self.size / self.weights.max(1) as f64).sqrt()
    }
}

/// For each exponent of a float, how many numbers have it, and the sum of their squares.
pub(crate) struct Squares([(u64, f64); 256]);

impl Squares {
    pub const EMPTY: Self = Self([(0, 0.0); 256]);

    pub fn add(&mut self, number: f32) {
        let (count, sum) = &mut self.0[usize::from((number.to_bits() >> 23) as u8)];
        *count += 1;
        *sum += f64::from(number).powi(2);
    }

    fn count(&self) -> u64 {
        self.0.iter().map(|(count, _)| count).sum()
    }

    pub fn without_outliers(&self) -> f64 {
        let (mut seen, all) = (0, self.count());
        let usual = self.0.iter().take_while(|(count, _)| {
            seen += count;
            seen < all - all / 100
        });
        self.0.iter().take(usual.count() + 1 + OUTLIER_OCTAVES).map(|(_, sum)| sum).sum()
    }
}
