//! How to make one block: steps that copy from the base or take the next literals, then the literals.

use std::{
    io::{self, Write},
    ops::Range,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::zstd_safe::CParameter;

use super::{
    matcher::MIN_MATCH,
    varints::{MAX_ORIGIN, narrow, widen, widen_to},
};
use crate::{BLOCK_SIZE, Math, ModelSource, Width, bounded::AtMost};

/// A block of literals, with room for steps, each of which saves more than it costs.
pub(super) const MAX_RECIPE_SIZE: u32 = BLOCK_SIZE as u32 + 1024;

/// The most that the matcher can find: the shortest copies, with literals around each.
pub(super) const MAX_STEPS: usize = 2 * (BLOCK_SIZE / MIN_MATCH) + 1;

/// See journal/06-deltas.md for what other levels cost and save.
const THOROUGH: &[CParameter] = &[CParameter::CompressionLevel(9)];

/// Planes of noise repeat only by chance, and such matches cost more than they save. This finds as few as zstd
/// allows. See journal/28-tensors.md.
const FOR_NOISE: &[CParameter] =
    &[CParameter::CompressionLevel(1), CParameter::MinMatch(7), CParameter::HashLog(6)];

/// A plane of this many bytes pays for an entropy table of its own. The same journal has the figures.
const MIN_PLANE_APART: usize = 64;

/// Statistics drift along a plane, so it gets a new table this often. Likewise.
const TABLE_EVERY: usize = 8192;

/// Each makes `len` bytes. New kinds go at the end: a boat that does not know one fetches that block whole.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Step {
    Literal {
        len: u32,
    },
    Copy {
        from: u64,
        len: u32,
    },
    /// The next literals are the planes of numbers, or of their differences from those at `from` in the base.
    Numbers {
        from: Option<u64>,
        len: u32,
        width: Width,
    },
    /// The bytes at `from` in the new model, where no repeat makes them.
    Repeat {
        from: u64,
        len: u32,
    },
    /// As `Numbers`, with `wide_len` bytes of literals, but old and new are written as varints. `origin` is a place
    /// and a length in the base.
    Varints {
        origin: Option<(u64, u32)>,
        len: u32,
        wide_len: u32,
        width: Width,
        signed: bool,
    },
}

impl Step {
    pub fn len(self) -> usize {
        let (Self::Literal { len }
        | Self::Copy { len, .. }
        | Self::Numbers { len, .. }
        | Self::Repeat { len, .. }
        | Self::Varints { len, .. }) = self;
        len as usize
    }
}

/// The steps that make only this part of what `plain` makes. `plain` has copies, repeats and literals alone.
pub(super) fn excerpt(plain: &[Step], part: Range<usize>) -> Vec<Step> {
    let mut end = 0;
    let clipped = plain.iter().filter_map(|step| {
        let start = end;
        end += step.len();
        let kept = part.start.clamp(start, end)..part.end.clamp(start, end);
        let (skipped, len) = ((kept.start - start) as u64, kept.len() as u32);
        (len > 0).then(|| match step {
            Step::Copy { from, .. } => Step::Copy { from: from + skipped, len },
            Step::Repeat { from, .. } => Step::Repeat { from: from + skipped, len },
            _ => Step::Literal { len },
        })
    });
    clipped.collect()
}

#[derive(Serialize, Deserialize)]
enum Literals {
    Raw,
    Zstd,
}

/// The recipe that makes `block` by `steps`.
pub(super) fn write(block: &[u8], steps: &[Step], base: &dyn ModelSource) -> io::Result<Vec<u8>> {
    let (mut raw, mut breaks, mut rest) = (Vec::new(), Vec::new(), block);
    for step in steps {
        let bytes = rest.split_off(..step.len()).expect("the steps cover the block");
        match *step {
            Step::Literal { .. } => raw.extend_from_slice(bytes),
            Step::Copy { .. } | Step::Repeat { .. } => {}
            Step::Numbers { from, len, width } => {
                let old = from.map(|from| base.read(from..from + u64::from(len))).transpose()?;
                add_planes(&mut raw, &mut breaks, width.split(bytes, old.as_deref()), width);
            }
            Step::Varints { origin, wide_len, width, .. } => {
                let old = origin.map(|(from, len)| base.read(from..from + u64::from(len))).transpose()?;
                let old = old.map(|old| widen_to(&old, width, wide_len));
                add_planes(&mut raw, &mut breaks, width.split(&widen(bytes, width), old.as_deref()), width);
            }
        }
    }
    let mut squeezed = compress(&raw, &breaks, THOROUGH)?;
    if !breaks.is_empty() {
        squeezed = std::cmp::min_by_key(squeezed, compress(&raw, &breaks, FOR_NOISE)?, Vec::len);
    }
    let (kind, literals) =
        if squeezed.len() < raw.len() { (Literals::Zstd, squeezed) } else { (Literals::Raw, raw) };
    let mut recipe = postcard::to_stdvec(&(steps, kind)).expect("a Vec always has room");
    recipe.extend(literals);
    Ok(recipe)
}

fn add_planes(raw: &mut Vec<u8>, breaks: &mut Vec<usize>, planes: Vec<u8>, width: Width) {
    let plane_len = planes.len() / width.bytes();
    if plane_len >= MIN_PLANE_APART {
        breaks.extend((raw.len()..=raw.len() + planes.len()).step_by(plane_len));
    }
    raw.extend(planes);
}

/// At each break, and often between them, zstd is flushed, which lets it begin a new entropy table.
fn compress(raw: &[u8], breaks: &[usize], settings: &[CParameter]) -> io::Result<Vec<u8>> {
    let mut encoder = zstd::Encoder::new(Vec::new(), zstd::DEFAULT_COMPRESSION_LEVEL)?;
    settings.iter().try_for_each(|&setting| encoder.set_parameter(setting))?;
    encoder.set_pledged_src_size(Some(raw.len() as u64))?;
    let mut start = 0;
    for &end in breaks {
        for run in raw[start..end].chunks(TABLE_EVERY) {
            encoder.write_all(run)?;
            encoder.flush()?;
        }
        start = end;
    }
    encoder.write_all(&raw[start..])?;
    encoder.finish()
}

/// `None` if the recipe is malformed, or `base` or `repeated` cannot give a range. Never makes more than a block.
pub(super) fn follow(
    recipe: &Bytes,
    base: impl Fn(Range<u64>) -> Option<Bytes>,
    mut repeated: impl FnMut(Range<u64>) -> Option<Bytes>,
    math: &dyn Math,
) -> Option<Bytes> {
    let ((steps, kind), rest): ((AtMost<Step, MAX_STEPS>, _), _) = postcard::take_from_bytes(recipe).ok()?;
    let mut literals = match kind {
        Literals::Raw => recipe.slice_ref(rest),
        Literals::Zstd => math.decompress(&recipe.slice_ref(rest))?,
    };
    let mut take = |len| (len <= literals.len()).then(|| literals.split_to(len));
    let copy = |from: u64, len| base(from..from.checked_add(len as u64)?).filter(|old| old.len() == len);
    let mut room = BLOCK_SIZE;
    let pieces = steps.0.into_iter().map(|step| {
        let len = step.len();
        room = room.checked_sub(len)?;
        match step {
            Step::Literal { .. } => take(len),
            Step::Copy { from, .. } => copy(from, len),
            Step::Repeat { from, .. } => repeated(from..from.checked_add(len as u64)?),
            Step::Varints { origin, wide_len, width, signed, .. } => {
                let planes = take(wide_len as usize)?;
                let old = match origin {
                    Some((_, len)) if len > MAX_ORIGIN => return None,
                    Some((from, len)) => Some(widen_to(&copy(from, len as usize)?, width, wide_len).into()),
                    None => None,
                };
                let made = narrow(&math.weave(width, &planes, old.as_ref()), width, signed);
                (made.len() == len).then(|| made.into())
            }
            Step::Numbers { from: None, width, .. } => Some(math.weave(width, &take(len)?, None)),
            Step::Numbers { from: Some(from), width, .. } => {
                Some(math.weave(width, &take(len)?, Some(&copy(from, len)?)))
            }
        }
    });
    Some(math.join(&pieces.collect::<Option<Vec<_>>>()?))
}
