//! Which bytes of a symbol are in each [`Half`].
//!
//! The code works on 16-bit numbers, each in a column of its own. A lane of 64 bytes holds 32 low bytes and then their high
//! bytes, and a symbol's shorter last lane is laid out alike. Each half takes half of the full lanes and half of the last
//! lane's numbers. So a half is itself a symbol of a narrower code, and both are as long.

use std::ops::Range;

use bytes::Bytes;
use driftnet_base::Half;

use crate::{SYMBOL_SIZE, Symbol, Verified};

pub const HALF_SIZE: usize = SYMBOL_SIZE / 2;

const LANE: usize = 64;
/// A half's bytes that are in full lanes, and its numbers in the last lane.
const IN_LANES: usize = HALF_SIZE / LANE * LANE;
const IN_LAST_LANE: usize = (HALF_SIZE - IN_LANES) / 2;

const _: () = assert!(2 * IN_LANES == SYMBOL_SIZE / LANE * LANE && SYMBOL_SIZE.is_multiple_of(4));

/// Where the half's bytes lie in a whole symbol.
fn places(half: Half) -> [Range<usize>; 3] {
    let (lanes, low) = (half as usize * IN_LANES, 2 * IN_LANES + half as usize * IN_LAST_LANE);
    let high = low + 2 * IN_LAST_LANE;
    [lanes..lanes + IN_LANES, low..low + IN_LAST_LANE, high..high + IN_LAST_LANE]
}

/// Copies a half's bytes to their places in a `whole` symbol.
pub(crate) fn paste(whole: &mut [u8], half: Half, mut bytes: &[u8]) {
    for place in places(half) {
        let part;
        (part, bytes) = bytes.split_at(place.len());
        whole[place].copy_from_slice(part);
    }
}

/// That half of a `whole` symbol's bytes, or all of them for `None`.
pub fn part_of(whole: &Bytes, half: Option<Half>) -> Bytes {
    half.map_or_else(|| whole.clone(), |half| places(half).map(|place| &whole[place]).concat().into())
}

impl Symbol {
    /// Whether it is as long as a symbol, or a half, should be.
    pub fn is_well_formed(&self) -> bool {
        self.bytes.len() == if self.half.is_some() { HALF_SIZE } else { SYMBOL_SIZE }
    }

    /// Whether it is that half, or is whole.
    pub fn has(&self, half: Half) -> bool {
        self.half.is_none_or(|own| own == half)
    }

    /// Only that half, if the symbol has it. The symbol must be well formed.
    pub fn only(&self, half: Half) -> Option<Self> {
        let bytes = || part_of(&self.bytes, self.half.is_none().then_some(half));
        self.has(half).then(|| Self { half: Some(half), bytes: bytes(), ..*self })
    }
}

impl Verified<Symbol> {
    /// See [`Symbol::only`].
    pub fn verified_half(&self, half: Half) -> Option<Self> {
        self.only(half).map(Verified)
    }
}
