//! Rearranges a run of numbers so that zstd can compress it.
//!
//! Tuning moves each weight a little, so read as integers, old and new differ by little. Zigzag gives a small
//! difference of either sign zeros in its high bytes. Then all the first bytes go together, all the second
//! bytes, and so on, since each such plane has statistics of its own. It is integer arithmetic on
//! little-endian bytes, so it is exact for any bits and on any processor.

use serde::{Deserialize, Serialize};

/// The bytes in each number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Width {
    One,
    Two,
    Four,
    Eight,
}

impl Width {
    #[inline]
    pub fn bytes(self) -> usize {
        1 << self as usize
    }

    /// The planes of `numbers`, or of their differences from `base`. Both are the same count of whole numbers.
    pub(crate) fn split(self, numbers: &[u8], base: Option<&[u8]>) -> Vec<u8> {
        let (width, count) = (self.bytes(), numbers.len() / self.bytes());
        let mut planes = vec![0; numbers.len()];
        for (place, at) in self.order(count, base).enumerate() {
            let number = self.read(numbers, at);
            let coded = base.map_or(number, |base| self.zigzag(number.wrapping_sub(self.read(base, at))));
            for (plane, byte) in coded.to_le_bytes().into_iter().take(width).enumerate() {
                planes[plane * count + place] = byte;
            }
        }
        planes
    }

    /// Undoes [`Self::split`].
    pub(crate) fn weave(self, planes: &[u8], base: Option<&[u8]>) -> Vec<u8> {
        let (width, count) = (self.bytes(), planes.len() / self.bytes());
        let mut numbers = vec![0; planes.len()];
        for (place, at) in self.order(count, base).enumerate() {
            let coded = little_endian((0..width).map(|plane| planes[plane * count + place]));
            let number = base.map_or(coded, |base| self.read(base, at).wrapping_add(unzigzag(coded)));
            numbers[at * width..][..width].copy_from_slice(&number.to_le_bytes()[..width]);
        }
        numbers
    }

    /// The order that numbers take in the planes: by the eight bits below the old one's sign, then as they lie.
    ///
    /// Those bits hold a float's exponent. The same change is more steps of a small float than of a large one,
    /// so this puts like differences together.
    fn order(self, count: usize, base: Option<&[u8]>) -> impl Iterator<Item = usize> {
        let exponent = |at| match base {
            Some(base) if self != Self::One => (self.read(base, at) >> (8 * self.bytes() - 9)) as u8,
            _ => 0,
        };
        let mut by_exponent = vec![Vec::new(); 256];
        (0..count).for_each(|at| by_exponent[usize::from(exponent(at))].push(at as u32));
        by_exponent.into_iter().flatten().map(|at| at as usize)
    }

    fn read(self, numbers: &[u8], at: usize) -> u64 {
        little_endian(numbers[at * self.bytes()..][..self.bytes()].iter().copied())
    }

    /// 0, -1, 1, -2 become 0, 1, 2, 3. Bits above the width are of no account, in or out.
    fn zigzag(self, difference: u64) -> u64 {
        let negative = (difference >> (8 * self.bytes() - 1)) & 1;
        (difference << 1) ^ negative.wrapping_neg()
    }
}

fn unzigzag(coded: u64) -> u64 {
    (coded >> 1) ^ (coded & 1).wrapping_neg()
}

fn little_endian(bytes: impl DoubleEndedIterator<Item = u8>) -> u64 {
    bytes.rev().fold(0, |number, byte| number << 8 | u64::from(byte))
}
