//! Makes the Reed-Solomon library's decoder quick for short codes.
//!
//! To restore lost symbols, the decoder evaluates the error locator at all 65,536 points of the field. That takes most of
//! a millisecond for each stripe, though a chunk on links uses only the first hundred or two.

use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables::get_exp_log,
};

const MODULUS: u32 = GF_MODULUS as u32;

/// The library's engine, with an error locator that stops after the last symbol received. Only the low-rate decoder
/// may use it, since that one puts the symbols to restore before the repair symbols.
#[derive(Default)]
pub(crate) struct ShortCodeEngine(DefaultEngine);

impl Engine for ShortCodeEngine {
    fn fft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, truncated: usize, skew: usize) {
        self.0.fft(data, pos, size, truncated, skew);
    }

    fn ifft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, truncated: usize, skew: usize) {
        self.0.ifft(data, pos, size, truncated, skew);
    }

    fn mul(&self, shard: &mut [[u8; 64]], log: GfElement) {
        self.0.mul(shard, log);
    }

    /// The locator's logarithm at point `i` is the sum of `log(i ^ j)` over the erased points `j`. All of the field's
    /// logarithms sum to zero, so that is minus the same sum over the few points that are not erased. Such a sum is a
    /// convolution, which the Walsh-Hadamard transform turns into a product.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], _: usize) {
        let is_any_known = |points: &[GfElement]| points.iter().fold(1, |all, erased| all & erased) == 0;
        let len =
            (64 * erasures.chunks(64).rposition(is_any_known).map_or(1, |last| last + 1)).next_power_of_two();
        let known = walsh_hadamard(erasures[..len].iter().map(|&erased| u32::from(erased == 0)));
        let logs = walsh_hadamard([0].iter().chain(&get_exp_log().log[1..len]).map(|&log| log.into()));
        let sums = walsh_hadamard(known.iter().zip(&logs).map(|(a, b)| a * b % MODULUS));
        // Transforming twice multiplies by `len`. This undoes that, since 65,536 is 1 modulo 65,535.
        let inverse = (GF_ORDER / len) as u32;
        for (locator, sum) in erasures.iter_mut().zip(sums) {
            *locator = (MODULUS - sum * inverse % MODULUS) as GfElement;
        }
    }
}

fn walsh_hadamard(values: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut values: Vec<_> = values.collect();
    for half in (0..values.len().ilog2()).map(|level| 1 << level) {
        for (low, high) in values.chunks_mut(2 * half).map(|pair| pair.split_at_mut(half)) {
            for (a, b) in low.iter_mut().zip(high) {
                (*a, *b) = ((*a + *b) % MODULUS, (*a + MODULUS - *b) % MODULUS);
            }
        }
    }
    values
}

#[cfg(test)]
mod tests {
    use proptest::{collection::btree_set, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn the_locator_is_the_librarys_up_to_the_last_point_known(
            known in (1..=16_u32).prop_flat_map(|bits| btree_set(0..1_usize << bits, 1..=bits.pow(2) as usize / 2 + 1)),
        ) {
            let mut ours = [1; GF_ORDER];
            known.iter().for_each(|&point| ours[point] = 0);
            let mut theirs = ours;
            ShortCodeEngine::eval_poly(&mut ours, GF_ORDER);
            DefaultEngine::eval_poly(&mut theirs, GF_ORDER);
            for point in 0..=*known.last().unwrap() {
                prop_assert_eq!(ours[point] % GF_MODULUS, theirs[point] % GF_MODULUS);
            }
        }
    }
}
