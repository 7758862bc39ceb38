//! Tensors whose numbers are varints, as ONNX writes float16 and small integers outside `raw_data`.
//!
//! A tuned number may take more or fewer bytes than before, so old and new are lined up by counting numbers. They are
//! then widened, and sent like any other tensor.

use std::{io, ops::Range};

use bytes::Bytes;

use super::{Hint, recipe::Step, view::Reader};
use crate::{BLOCK_SIZE, ModelSource, Width};

/// The bytes of the longest varint.
const LONGEST: u64 = 10;

/// Boats hold an origin in memory, so one that is longer than this is not used.
pub(super) const MAX_ORIGIN: u32 = 2 * BLOCK_SIZE as u32;

fn ends_a_number(byte: u8) -> bool {
    byte < 0x80
}

/// The hints, with each of varints cut into runs of whole numbers that lie within one block.
pub(super) fn cut_at_blocks(
    hints: &[Hint],
    base: &dyn ModelSource,
    new: &dyn ModelSource,
) -> io::Result<Vec<Hint>> {
    let mut runs = Vec::new();
    for hint in hints {
        let Some(origin_len) = hint.varints else {
            runs.push(hint.clone());
            continue;
        };
        let (mut start, mut old) =
            (hint.range.start, hint.origin.map_or(0..0, |from| from..from + origin_len));
        let mut is_within_number = false;
        while start < hint.range.end {
            let end = hint.range.end.min((start + 1).next_multiple_of(BLOCK_SIZE as u64));
            let bytes = new.read(start..end)?;
            let ends: Vec<u64> =
                (start + 1..).zip(&bytes).filter(|(_, byte)| ends_a_number(**byte)).map(|it| it.0).collect();
            // The number that the block's edge cut in two is sent as plain bytes.
            let skipped = usize::from(is_within_number).min(ends.len());
            take(base, &mut old, skipped)?;
            let origin = take(base, &mut old, ends.len() - skipped)?;
            if let Some(&last) = ends[skipped..].last() {
                let range = if is_within_number { ends[0] } else { start }..last;
                let varints = Some(origin.end - origin.start);
                runs.push(Hint {
                    range,
                    width: hint.width,
                    origin: hint.origin.map(|_| origin.start),
                    varints,
                    derived: None,
                });
            }
            (start, is_within_number) = (end, ends.last() != Some(&end));
        }
    }
    Ok(runs)
}

/// Takes the place of `count` numbers off the front of `rest`, or all of it if it has fewer.
fn take(model: &dyn ModelSource, rest: &mut Range<u64>, count: usize) -> io::Result<Range<u64>> {
    let start = rest.start;
    let bytes = model.read(start..rest.end.min(start + LONGEST * count as u64))?;
    let numbers = bytes.split_inclusive(|byte| ends_a_number(*byte)).take(count);
    rest.start += numbers.map(|number| number.len() as u64).sum::<u64>();
    Ok(start..rest.start)
}

/// Reads a list of varints by their numbers, from the front to the back.
pub(super) struct Scan {
    /// The place of the numbers that have not been passed.
    rest: Range<u64>,
    passed: u64,
    width: Width,
}

impl Scan {
    const READ_SIZE: u64 = 64 << 10;

    pub fn new(list: Range<u64>, width: Width) -> Self {
        Self { rest: list, passed: 0, width }
    }

    /// These numbers, widened. They must lie behind those of the last call.
    pub fn read(&mut self, numbers: Range<u64>, model: Reader) -> io::Result<Bytes> {
        let (mut wide, width) = (Vec::new(), self.width);
        self.pass(numbers.start, model, |_| {})?;
        self.pass(numbers.end, model, |varints| wide.extend(low_bytes(varints, width)))?;
        Ok(wide.into())
    }

    fn pass(&mut self, until: u64, model: Reader, mut see: impl FnMut(&[u8])) -> io::Result<()> {
        while self.passed < until {
            let wanted = until - self.passed;
            let len = (wanted * LONGEST).min(Self::READ_SIZE).min(self.rest.end - self.rest.start);
            let bytes = model(self.rest.start..self.rest.start + len)?;
            let mut ends = (0..bytes.len()).filter(|&at| ends_a_number(bytes[at]));
            let count = ends.clone().count() as u64;
            let last = if count > wanted { ends.nth(wanted as usize - 1) } else { ends.next_back() };
            let last = last.ok_or(io::ErrorKind::InvalidData)?;
            see(&bytes[..=last]);
            self.rest.start += last as u64 + 1;
            self.passed += count.min(wanted);
        }
        Ok(())
    }
}

/// The steps that make exactly `bytes`, which are those of `run`: with its origin, and without.
pub(super) fn ways(run: &Hint, bytes: &[u8]) -> Vec<Step> {
    let (width, len, numbers) = (run.width, bytes.len() as u32, widen(bytes, run.width));
    let signed = [false, true].into_iter().find(|&signed| narrow(&numbers, width, signed) == bytes);
    // A block's literals must never be longer than the block.
    let Some(signed) = signed.filter(|_| numbers.len() <= bytes.len()) else { return Vec::new() };
    let origin = run.origin.zip(run.varints).filter(|(_, len)| *len <= MAX_ORIGIN.into());
    let origins = origin.map(|(from, len)| Some((from, len as u32))).into_iter().chain([None]);
    origins
        .map(|origin| Step::Varints { origin, len, wide_len: numbers.len() as u32, width, signed })
        .collect()
}

/// Each varint's low bytes, least significant first.
pub fn widen(varints: &[u8], width: Width) -> Vec<u8> {
    low_bytes(varints, width).collect()
}

fn low_bytes(varints: &[u8], width: Width) -> impl Iterator<Item = u8> {
    let value =
        |number: &[u8]| number.iter().rev().fold(0, |value: u64, byte| value << 7 | u64::from(byte & 0x7f));
    let numbers = varints.split_inclusive(|byte| ends_a_number(*byte));
    numbers.flat_map(move |number| value(number).to_le_bytes().into_iter().take(width.bytes()))
}

/// As [`widen`], but cut or padded to `wide_len` bytes, since a wrong hint may give an origin of another length.
pub(super) fn widen_to(varints: &[u8], width: Width, wide_len: u32) -> Vec<u8> {
    low_bytes(varints, width).chain(std::iter::repeat(0)).take(wide_len as usize).collect()
}

/// Undoes [`widen`]. A protocol buffer extends a negative number to 64 bits.
pub(super) fn narrow(numbers: &[u8], width: Width, signed: bool) -> Vec<u8> {
    let mut varints = Vec::new();
    for number in numbers.chunks_exact(width.bytes()) {
        let is_negative = signed && number[number.len() - 1] >= 0x80;
        let mut wide = [if is_negative { 0xff } else { 0 }; 8];
        wide[..number.len()].copy_from_slice(number);
        let mut value = u64::from_le_bytes(wide);
        while value >= 0x80 {
            varints.push(value as u8 | 0x80);
            value >>= 7;
        }
        varints.push(value as u8);
    }
    varints
}
