//! A symbol can carry several chunks at once, XORed. The code is linear, so a listener that holds all but one of
//! them takes those out again and is left with a symbol of the one it lacks. One broadcast then serves
//! listeners that lack different chunks.

use serde::{Deserialize, Serialize};

/// The chunks that are XORed into a symbol besides its own, by number. Usually none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Vec<u16>", into = "Vec<u16>")]
pub struct XorSet {
    chunks: [u16; Self::MAX],
    len: u8,
}

impl XorSet {
    /// A frame has four bytes to spare, and names a chunk in one by its distance from the symbol's own.
    pub const MAX: usize = 4;
    pub const REACH: u16 = i8::MAX as u16;

    pub const NONE: Self = Self { chunks: [0; Self::MAX], len: 0 };

    pub fn chunks(&self) -> &[u16] {
        &self.chunks[..self.len.into()]
    }

    /// Every chunk in a symbol of `main`.
    pub fn with(&self, main: u16) -> impl Iterator<Item = u16> {
        self.chunks().iter().copied().chain([main])
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

/// Takes the first [`XorSet::MAX`].
impl FromIterator<u16> for XorSet {
    fn from_iter<I: IntoIterator<Item = u16>>(chunks: I) -> Self {
        let mut set = Self::NONE;
        for (place, chunk) in set.chunks.iter_mut().zip(chunks) {
            *place = chunk;
            set.len += 1;
        }
        set
    }
}

impl From<Vec<u16>> for XorSet {
    fn from(chunks: Vec<u16>) -> Self {
        chunks.into_iter().collect()
    }
}

impl From<XorSet> for Vec<u16> {
    fn from(set: XorSet) -> Self {
        set.chunks().to_vec()
    }
}
