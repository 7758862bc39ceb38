//! Improves a block's recipe with what is known of its tensors.
//!
//! Nothing is assumed about how a tensor changed. Each way to send it is written out, and the shortest kept.
//! Invariant: the recipe is never longer than the one that knows no tensors.

use std::{io, ops::Range};

use super::{
    recipe::{self, MAX_STEPS, Step, excerpt},
    varints,
};
use crate::{ModelSource, Width};

/// A tensor of the new model. A wrong hint costs bytes, never a wrong model.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hint {
    pub range: Range<u64>,
    pub width: Width,
    /// Where the tensor that it probably came from begins in the base. That one has as many numbers.
    pub origin: Option<u64>,
    /// If the numbers of both are written as varints, the bytes in the origin.
    pub varints: Option<u64>,
}

/// The recipe for the block that begins at `start`. `plain` makes it from copies, repeats and literals.
pub(super) fn best_recipe(
    start: u64,
    block: &[u8],
    plain: &[Step],
    tensors: &[Hint],
    base: &dyn ModelSource,
) -> io::Result<Vec<u8>> {
    let end = start + block.len() as u64;
    let from_here = &tensors[tensors.partition_point(|tensor| tensor.range.end <= start)..];
    let (mut steps, mut covered) = (Vec::new(), 0);
    for tensor in from_here.iter().take_while(|tensor| tensor.range.start < end) {
        let Some(part) = whole_numbers(tensor, start..end) else { continue };
        let within = (part.start - start) as usize..(part.end - start) as usize;
        let (len, width) = (within.len() as u32, tensor.width);
        let origin = tensor.origin.map(|origin| origin + (part.start - tensor.range.start));
        let ways = match tensor.varints {
            Some(_) => varints::ways(tensor, &block[within.clone()]),
            None => origin
                .map(Some)
                .into_iter()
                .chain([None])
                .map(|from| Step::Numbers { from, len, width })
                .collect(),
        };
        if let Some(step) = better(ways, &excerpt(plain, within.clone()), &block[within.clone()], base)? {
            steps.extend(excerpt(plain, covered..within.start));
            steps.push(step);
            covered = within.end;
        }
    }
    let without = recipe::write(block, plain, base)?;
    if steps.is_empty() {
        return Ok(without);
    }
    steps.extend(excerpt(plain, covered..block.len()));
    if steps.len() > MAX_STEPS {
        return Ok(without);
    }
    Ok(std::cmp::min_by_key(without, recipe::write(block, &steps, base)?, Vec::len))
}

/// The part of a tensor that lies in a block, less any number that the block's edges cut in two.
fn whole_numbers(tensor: &Hint, block: Range<u64>) -> Option<Range<u64>> {
    // Runs of varints have been cut to fit already.
    let width = if tensor.varints.is_some() { 1 } else { tensor.width.bytes() as u64 };
    let Range { start, end } = &tensor.range;
    let numbers = block.start.saturating_sub(*start).div_ceil(width)..(block.end.min(*end) - start) / width;
    (!numbers.is_empty()).then(|| start + numbers.start * width..start + numbers.end * width)
}

/// The shortest of these ways to make `bytes`, if it is shorter than `plain`.
fn better(ways: Vec<Step>, plain: &[Step], bytes: &[u8], base: &dyn ModelSource) -> io::Result<Option<Step>> {
    if let [Step::Copy { .. } | Step::Repeat { .. }] = plain {
        return Ok(None);
    }
    let (mut best, mut least) = (None, recipe::write(bytes, plain, base)?.len());
    for step in ways {
        let len = recipe::write(bytes, &[step], base)?.len();
        if len < least {
            (best, least) = (Some(step), len);
        }
    }
    Ok(best)
}
