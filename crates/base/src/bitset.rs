//! A set of small numbers (boats in a stage, chunks in a holding), as the bitmap that goes on the air.

use std::ops::Range;

use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;

const NUMBERS: usize = u16::MAX as usize + 1;

/// On the air, number `n` is bit `n % 8` of byte `n / 8`. The last byte is never zero, so equal sets are equal bytes.
///
/// In memory it is in words, of which the last is never zero either. The chunks of a usual delta need no allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Vec<u8>")]
pub struct BitSet(SmallVec<[u64; 2]>);

impl BitSet {
    /// Every number below `count`.
    pub fn full(count: u16) -> Self {
        let mut set = Self(SmallVec::from_elem(u64::MAX, usize::from(count / 64)));
        set.0.push((1 << (count % 64)) - 1);
        set.trim();
        set
    }

    #[inline]
    pub fn contains(&self, n: u16) -> bool {
        self.word(usize::from(n / 64)) >> (n % 64) & 1 == 1
    }

    /// Returns whether `n` is new.
    #[inline]
    pub fn insert(&mut self, n: u16) -> bool {
        let (at, new) = (usize::from(n / 64), !self.contains(n));
        if at >= self.0.len() {
            self.0.resize(at + 1, 0);
        }
        self.0[at] |= 1 << (n % 64);
        new
    }

    /// Adds every member of `other`.
    pub fn add(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours |= theirs);
    }

    /// The members in `range`, each moved by as much as takes the range's start to `to`. Any beyond `u16::MAX` are lost.
    pub fn moved(&self, range: Range<usize>, to: usize) -> Self {
        let len =
            range.end.min(self.0.len() * 64).saturating_sub(range.start).min(NUMBERS.saturating_sub(to));
        let mut set = Self(SmallVec::from_elem(0, (to + len) / 64 + 2));
        for done in (0..len).step_by(64) {
            let (from, to) = (range.start + done, to + done);
            let pair = u128::from(self.word(from / 64 + 1)) << 64 | u128::from(self.word(from / 64));
            let bits = (pair >> (from % 64) & ((1 << (len - done).min(64)) - 1)) << (to % 64);
            set.0[to / 64] |= bits as u64;
            set.0[to / 64 + 1] |= (bits >> 64) as u64;
        }
        set.trim();
        set
    }

    pub fn remove(&mut self, n: u16) {
        if self.contains(n) {
            self.0[usize::from(n / 64)] &= !(1 << (n % 64));
            self.trim();
        }
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = u16> + '_ {
        members(self.0.iter().copied())
    }

    /// The members that `other` lacks.
    #[inline]
    pub fn without<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = u16> + 'a {
        members(self.0.iter().enumerate().map(|(at, word)| word & !other.word(at)))
    }

    /// Removes every member of `other`.
    pub fn subtract(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours &= !theirs);
        self.trim();
    }

    /// The members that `other` has too.
    #[inline]
    pub fn common<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = u16> + 'a {
        members(self.0.iter().zip(&other.0).map(|(ours, theirs)| ours & theirs))
    }

    pub fn count_common(&self, other: &Self) -> usize {
        self.0.iter().zip(&other.0).map(|(ours, theirs)| (ours & theirs).count_ones() as usize).sum()
    }

    #[inline]
    fn word(&self, at: usize) -> u64 {
        self.0.get(at).copied().unwrap_or(0)
    }

    fn trim(&mut self) {
        while self.0.last() == Some(&0) {
            self.0.pop();
        }
    }
}

#[inline]
fn members(words: impl Iterator<Item = u64>) -> impl Iterator<Item = u16> {
    let (mut words, mut at, mut word) = (words.enumerate(), 0, 0);
    std::iter::from_fn(move || {
        while word == 0 {
            (at, word) = words.next()?;
        }
        let bit = word.trailing_zeros();
        word &= word - 1;
        Some(at as u16 * 64 + bit as u16)
    })
}

impl Serialize for BitSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let len = self.0.len() * 8 - self.0.last().map_or(0, |word| word.leading_zeros() as usize / 8);
        serializer.collect_seq((0..len).map(|at| self.0[at / 8].to_le_bytes()[at % 8]))
    }
}

impl From<Vec<u8>> for BitSet {
    fn from(mut bytes: Vec<u8>) -> Self {
        bytes.truncate(NUMBERS / 8);
        let word = |bytes: &[u8]| bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
        let mut set = Self(bytes.chunks(8).map(word).collect());
        set.trim();
        set
    }
}

impl FromIterator<u16> for BitSet {
    fn from_iter<I: IntoIterator<Item = u16>>(numbers: I) -> Self {
        let mut set = Self::default();
        set.extend(numbers);
        set
    }
}

impl Extend<u16> for BitSet {
    fn extend<I: IntoIterator<Item = u16>>(&mut self, numbers: I) {
        for n in numbers {
            self.insert(n);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_moves_as_each_of_its_members_would() {
        let mut rng = crate::Rng::with_seed(1);
        for _ in 0..200 {
            let set: BitSet = (0..rng.u16(..)).filter(|_| rng.bool()).collect();
            let (range, to) = (rng.usize(..40_000)..rng.usize(..70_000), rng.usize(..70_000));
            let members = set.iter().map(usize::from).filter(|n| range.contains(n));
            let expected: BitSet = members.filter_map(|n| u16::try_from(n - range.start + to).ok()).collect();
            assert_eq!(set.moved(range, to), expected);
        }
    }

    #[test]
    fn words_in_memory_are_bytes_on_the_air() {
        for count in [0, 1, 8, 9, 63, 64, 65, 128, 129, 1000, u16::MAX] {
            let (set, mut bytes) = (BitSet::full(count), vec![0_u8; count.div_ceil(8).into()]);
            (0..count).for_each(|n| bytes[usize::from(n / 8)] |= 1 << (n % 8));
            assert!(set.iter().eq(0..count));
            assert_eq!(postcard::to_stdvec(&set).unwrap(), postcard::to_stdvec(&bytes).unwrap());
            bytes.extend([0; 9]);
            assert_eq!(BitSet::from(bytes), set);
        }
    }
}
