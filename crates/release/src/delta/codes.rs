//! Writes how many steps each weight of a fitted tensor moved, in a form that zstd compresses well.
//!
//! A weight's code is its count of steps, zigzagged. Zstd spends at least a bit on each byte, so several codes share a
//! byte as its digits. The highest digit is an escape: that weight's code follows in a byte of its own. The literals are
//! `digits to a byte ‖ the digits ‖ the escaped codes ‖ the weights that are off the grid`.

use std::io;

use bytes::Bytes;

use super::{Grid, Precision, literals::Literals};

/// The code of a weight that is sent whole. NaN, infinity and outliers need no other treatment, and a wrong grid costs only bytes.
const OFF_GRID: u8 = u8::MAX;

/// The digits in a byte, and their base.
const PACKINGS: [(u8, u16); 5] = [(1, 256), (2, 16), (3, 6), (4, 4), (8, 2)];

/// About how many bytes of a delta it takes to make `new` of `old`, on a grid or as plain differences.
pub fn coded_len(precision: Precision, grid: Option<Grid>, old: &[u8], new: &[u8]) -> io::Result<usize> {
    let width = precision.width();
    match grid {
        Some(grid) => Literals::cost(encode(grid, precision, old, new)?),
        None => Literals::cost(width.split(new, Some(old)).chunks(new.len().div_ceil(width.bytes()).max(1))),
    }
}

/// The parts of the literals that make `new` of `old`.
pub(super) fn encode(grid: Grid, precision: Precision, old: &[u8], new: &[u8]) -> io::Result<[Vec<u8>; 2]> {
    let (width, mut whole) = (precision.width().bytes(), Vec::new());
    let code = |(old, new)| match grid.steps_between(precision, old, new) {
        Some(steps) => ((steps << 1) ^ (steps >> 7)) as u8,
        None => {
            whole.extend_from_slice(new);
            OFF_GRID
        }
    };
    let codes: Vec<_> = old.chunks_exact(width).zip(new.chunks_exact(width)).map(code).collect();
    let (mut least, mut best) = (usize::MAX, [Vec::new(), Vec::new()]);
    for packing in PACKINGS {
        let parts = pack(&codes, packing);
        let len = Literals::cost(&parts)?;
        if len < least {
            (least, best) = (len, parts);
        }
    }
    best[1].extend(whole);
    Ok(best)
}

fn pack(codes: &[u8], (per_byte, base): (u8, u16)) -> [Vec<u8>; 2] {
    let escape = (base - 1) as u8;
    let byte = |codes: &[u8]| {
        codes.iter().rev().fold(0, |byte, &code| byte * base + u16::from(code.min(escape))) as u8
    };
    let digits = [per_byte].into_iter().chain(codes.chunks(per_byte.into()).map(byte));
    [digits.collect(), codes.iter().copied().filter(|&code| code >= escape).collect()]
}

/// Turns the old `numbers` into the new. `take` gives so many of the next literals.
pub(super) fn decode(
    grid: Grid,
    precision: Precision,
    numbers: &mut [u8],
    mut take: impl FnMut(usize) -> Option<Bytes>,
) -> Option<()> {
    let (width, per_byte) = (precision.width().bytes(), take(1)?[0]);
    let (_, base) = PACKINGS.into_iter().find(|packing| packing.0 == per_byte)?;
    let (count, escape) = (numbers.len() / width, (base - 1) as u8);
    let mut codes = vec![0; count];
    for (codes, byte) in codes.chunks_mut(per_byte.into()).zip(take(count.div_ceil(per_byte.into()))?) {
        let mut rest = u16::from(byte);
        for code in codes {
            *code = (rest % base) as u8;
            rest /= base;
        }
    }
    let escaped = take(codes.iter().filter(|&&code| code == escape).count())?;
    codes.iter_mut().filter(|code| **code == escape).zip(escaped).for_each(|(code, full)| *code = full);
    for (number, code) in numbers.chunks_exact_mut(width).zip(codes) {
        match code {
            OFF_GRID => number.copy_from_slice(&take(width)?),
            _ => grid.advance(precision, number, (code >> 1) as i8 ^ -((code & 1) as i8)),
        }
    }
    Some(())
}
