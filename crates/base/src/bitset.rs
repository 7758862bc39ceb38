//! A set of small numbers (boats in a stage, chunks in a holding), as the bitmap that goes on the air.

use serde::{Deserialize, Serialize};

/// Number `n` is bit `n % 8` of byte `n / 8`. The last byte is never zero, so equal sets are equal bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u8>")]
pub struct BitSet(Vec<u8>);

impl BitSet {
    /// Every number below `count`.
    pub fn full(count: u16) -> Self {
        let mut bytes = vec![u8::MAX; usize::from(count / 8)];
        bytes.push((1 << (count % 8)) - 1);
        bytes.into()
    }

    pub fn contains(&self, n: u16) -> bool {
        self.byte(usize::from(n / 8)) >> (n % 8) & 1 == 1
    }

    /// Returns whether `n` is new.
    pub fn insert(&mut self, n: u16) -> bool {
        let (at, new) = (usize::from(n / 8), !self.contains(n));
        self.0.resize(self.0.len().max(at + 1), 0);
        self.0[at] |= 1 << (n % 8);
        new
    }

    /// Adds every member of `other`.
    pub fn add(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours |= theirs);
    }

    pub fn remove(&mut self, n: u16) {
        if self.contains(n) {
            self.0[usize::from(n / 8)] &= !(1 << (n % 8));
            self.trim();
        }
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = u16> + '_ {
        members(self.0.iter().copied())
    }

    /// The members that `other` lacks.
    pub fn without<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = u16> + 'a {
        members(self.0.iter().enumerate().map(|(at, byte)| byte & !other.byte(at)))
    }

    /// The members that `other` has too.
    pub fn common<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = u16> + 'a {
        members(self.0.iter().zip(&other.0).map(|(ours, theirs)| ours & theirs))
    }

    pub fn count_common(&self, other: &Self) -> usize {
        self.0.iter().zip(&other.0).map(|(ours, theirs)| (ours & theirs).count_ones() as usize).sum()
    }

    fn byte(&self, at: usize) -> u8 {
        self.0.get(at).copied().unwrap_or(0)
    }

    fn trim(&mut self) {
        while self.0.pop_if(|byte| *byte == 0).is_some() {}
    }
}

fn members(bytes: impl Iterator<Item = u8>) -> impl Iterator<Item = u16> {
    bytes.enumerate().flat_map(|(at, mut byte)| {
        std::iter::from_fn(move || {
            let bit = (byte != 0).then(|| byte.trailing_zeros())?;
            byte &= byte - 1;
            Some(at as u16 * 8 + bit as u16)
        })
    })
}

impl From<Vec<u8>> for BitSet {
    fn from(mut bytes: Vec<u8>) -> Self {
        bytes.truncate((usize::from(u16::MAX) + 1) / 8);
        let mut set = Self(bytes);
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
