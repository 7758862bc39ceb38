//! How to make one block: steps that copy from the base or take the next literals, then the literals.

use std::{io, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Grid, View, codes,
    literals::{Coding, Literals},
    matcher::MIN_MATCH,
    varints::{MAX_ORIGIN, narrow, widen, widen_to},
};
use crate::{BLOCK_SIZE, Math, ModelSource, Width, bounded::AtMost};

/// A block of literals, with room for steps, each of which saves more than it costs.
pub(super) const MAX_RECIPE_SIZE: u32 = BLOCK_SIZE as u32 + 1024;

/// The most that the matcher can find: the shortest copies, with literals around each.
pub(super) const MAX_STEPS: usize = 2 * (BLOCK_SIZE / MIN_MATCH) + 1;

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
    /// Numbers that follow those of a view, from its number `first` on. With a grid, the next literals say how many steps
    /// each moved. Otherwise they are planes of differences, as for `Numbers`.
    Viewed {
        view: View,
        first: u64,
        len: u32,
        grid: Option<Grid>,
    },
}

impl Step {
    pub fn len(self) -> usize {
        let (Self::Literal { len }
        | Self::Copy { len, .. }
        | Self::Numbers { len, .. }
        | Self::Repeat { len, .. }
        | Self::Varints { len, .. }
        | Self::Viewed { len, .. }) = self;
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

/// The two models that a delta lies between.
#[derive(Clone, Copy)]
pub(super) struct Models<'a> {
    pub base: &'a dyn ModelSource,
    pub new: &'a dyn ModelSource,
}

/// The recipe that makes `block` by `steps`.
pub(super) fn write(block: &[u8], steps: &[Step], Models { base, new }: Models) -> io::Result<Vec<u8>> {
    let (mut literals, mut rest) = (Literals::default(), block);
    for step in steps {
        let bytes = rest.split_off(..step.len()).expect("the steps cover the block");
        match *step {
            Step::Literal { .. } => literals.add(bytes),
            Step::Copy { .. } | Step::Repeat { .. } => {}
            Step::Numbers { from, len, width } => {
                let old = from.map(|from| base.read(from..from + u64::from(len))).transpose()?;
                literals.add_planes(&width.split(bytes, old.as_deref()), width);
            }
            Step::Varints { origin, wide_len, width, .. } => {
                let old = origin.map(|(from, len)| base.read(from..from + u64::from(len))).transpose()?;
                let old = old.map(|old| widen_to(&old, width, wide_len));
                literals.add_planes(&width.split(&widen(bytes, width), old.as_deref()), width);
            }
            Step::Viewed { view, first, len, grid } => {
                let old = view.read(numbers_of(view, first, len), base, new)?;
                match grid.zip(view.precision()) {
                    Some((grid, precision)) => {
                        literals.add_apart(codes::encode(grid, precision, &old, bytes)?);
                        literals.is_sparse |= view.low_rank.is_some();
                    }
                    None => literals.add_planes(&view.width().split(bytes, Some(&old)), view.width()),
                }
            }
        }
    }
    let (coding, literals) = literals.finish()?;
    let mut recipe = postcard::to_stdvec(&(steps, coding)).expect("a Vec always has room");
    recipe.extend(literals);
    Ok(recipe)
}

fn numbers_of(view: View, first: u64, len: u32) -> Range<u64> {
    first..first.saturating_add(u64::from(len) / view.width().bytes() as u64)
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
        Coding::Raw => recipe.slice_ref(rest),
        Coding::Zstd => math.decompress(&recipe.slice_ref(rest))?,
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
            Step::Viewed { view, first, len, grid } => {
                let numbers = numbers_of(view, first, len);
                let mut old =
                    view.read_with(numbers, &mut exactly(&base), &mut exactly(&mut repeated)).ok()?;
                let Some((grid, precision)) = grid.zip(view.precision()) else {
                    return Some(math.weave(view.width(), &take(old.len())?, Some(&old.into())));
                };
                codes::decode(grid, precision, &mut old, &mut take).map(|()| old.into())
            }
            Step::Numbers { from: None, width, .. } => Some(math.weave(width, &take(len)?, None)),
            Step::Numbers { from: Some(from), width, .. } => {
                Some(math.weave(width, &take(len)?, Some(&copy(from, len)?)))
            }
        }
    });
    Some(math.join(&pieces.collect::<Option<Vec<_>>>()?))
}

/// Makes an error of a reading that failed or was short.
fn exactly(mut read: impl FnMut(Range<u64>) -> Option<Bytes>) -> impl FnMut(Range<u64>) -> io::Result<Bytes> {
    move |range| {
        let len = range.end - range.start;
        read(range).filter(|bytes| bytes.len() as u64 == len).ok_or(io::ErrorKind::UnexpectedEof.into())
    }
}
