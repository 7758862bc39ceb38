//! Improves a block's recipe with what is known of its tensors.
//!
//! Nothing is assumed about how a tensor changed. Each way to send it is written out, and the shortest kept.
//! The recipe is never longer than the one that knows no tensors. Only a fitted tensor that is plainly cheap is taken on
//! trust, since trying the other ways would take most of the time.

use std::{io, ops::Range};

use super::{
    Grid, View,
    recipe::{self, MAX_STEPS, Models, Step, excerpt},
    varints,
};
use crate::Width;

/// A fitted tensor that shrinks by this much on its grid is taken at once.
const FITTED_GAIN: usize = 3;

/// A tensor of the new model. A wrong hint costs bytes, never a wrong model.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hint {
    pub range: Range<u64>,
    pub width: Width,
    /// Where the tensor that it probably came from begins in the base. That one has as many numbers.
    pub origin: Option<u64>,
    /// If the numbers of both are written as varints, the bytes in the origin.
    pub varints: Option<u64>,
    /// For a tensor that an origin does not describe well enough.
    pub derived: Option<Derived>,
}

/// How a tensor was made from one of the base's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Derived {
    pub view: View,
    /// The grid on which its weights moved, if it was fitted.
    pub grid: Option<Grid>,
    /// Whether its file says that it was fitted. Weights of 16 bits can lie on a fine grid by chance.
    pub is_certain: bool,
}

/// The recipe for the block that begins at `start`. `plain` makes it from copies, repeats and literals.
pub(super) fn best_recipe(
    start: u64,
    block: &[u8],
    plain: &[Step],
    tensors: &[Hint],
    models: Models,
) -> io::Result<Vec<u8>> {
    let end = start + block.len() as u64;
    let from_here = &tensors[tensors.partition_point(|tensor| tensor.range.end <= start)..];
    let (mut steps, mut covered, mut has_fitted) = (Vec::new(), 0, false);
    for tensor in from_here.iter().take_while(|tensor| tensor.range.start < end) {
        let Some(part) = whole_numbers(tensor, start..end) else { continue };
        let within = (part.start - start) as usize..(part.end - start) as usize;
        let bytes = &block[within.clone()];
        let is_fitted = tensor.derived.is_some_and(|derived| derived.is_certain);
        has_fitted |= is_fitted;
        let ways = ways(tensor, part.start - tensor.range.start, bytes);
        if let Some(step) = better(ways, is_fitted, &excerpt(plain, within.clone()), bytes, models)? {
            steps.extend(excerpt(plain, covered..within.start));
            steps.push(step);
            covered = within.end;
        }
    }
    steps.extend(excerpt(plain, covered..block.len()));
    if covered == 0 || steps.len() > MAX_STEPS {
        return recipe::write(block, plain, models);
    }
    let with_tensors = recipe::write(block, &steps, models)?;
    if has_fitted && with_tensors.len() * FITTED_GAIN < block.len() {
        return Ok(with_tensors);
    }
    Ok(std::cmp::min_by_key(recipe::write(block, plain, models)?, with_tensors, Vec::len))
}

/// The steps that could make `bytes`, which lie `skipped` bytes into the tensor. One with a grid comes first.
fn ways(tensor: &Hint, skipped: u64, bytes: &[u8]) -> Vec<Step> {
    if tensor.varints.is_some() {
        return varints::ways(tensor, bytes);
    }
    let (len, width) = (bytes.len() as u32, tensor.width);
    let first = skipped / width.bytes() as u64;
    let viewed = tensor.derived.map(|Derived { view, grid, .. }| Step::Viewed { view, first, len, grid });
    let origins = tensor.origin.map(|origin| Some(origin + skipped)).into_iter().chain([None]);
    viewed.into_iter().chain(origins.map(|from| Step::Numbers { from, len, width })).collect()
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
fn better(
    ways: Vec<Step>,
    is_fitted: bool,
    plain: &[Step],
    bytes: &[u8],
    models: Models,
) -> io::Result<Option<Step>> {
    if let [Step::Copy { .. } | Step::Repeat { .. }] = plain {
        return Ok(None);
    }
    let is_partly_repeated = plain.iter().any(|step| matches!(step, Step::Repeat { .. }));
    let (mut best, mut least) = (None, usize::MAX);
    for step in ways {
        // A hint that leads outside the base costs only bytes.
        let Ok(len) = recipe::write(bytes, &[step], models).map(|recipe| recipe.len()) else { continue };
        if is_fitted && len * FITTED_GAIN < bytes.len() && !is_partly_repeated {
            return Ok(Some(step));
        }
        if len < least {
            (best, least) = (Some(step), len);
        }
    }
    let plain_len = recipe::write(bytes, plain, models)?.len();
    Ok(best.filter(|_| least < plain_len))
}
