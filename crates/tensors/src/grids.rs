//! Works out a fitted tensor's step from its weights and the base's, so that no tool can strip it from a model.

use std::io;

use driftnet_release::{BLOCK_SIZE, Grid, ModelSource, Precision, View};

use crate::Tensor;

/// `fit` keeps smaller tensors exact, so they are not searched.
pub const MIN_FITTED: u64 = 1024;

/// This many weights that moved are enough to tell a step from its neighbours, even in bfloat16.
const ENOUGH: usize = 8192;

/// Whether `fit` rounds a weight's move. It does not disturb a weight that is frozen, pruned to zero, NaN or infinite.
#[inline]
pub fn may_be_rounded(old: f32, new: f32) -> bool {
    old != new && new != 0.0 && (new - old).is_finite()
}

/// The grid on which nearly all of the tensor's weights moved, if there is one.
pub(crate) fn recover(
    tensor: &Tensor,
    view: &View,
    base: &dyn ModelSource,
    model: &dyn ModelSource,
) -> io::Result<Option<Grid>> {
    let Some(precision) = view.precision().filter(|_| tensor.count() >= MIN_FITTED) else { return Ok(None) };
    let (width, mut moves) = (precision.width().bytes(), Vec::new());
    let (mut first, mut stride, mut has_changed) = (0, 4 * ENOUGH as u64, false);
    while first < tensor.count() && moves.len() < ENOUGH {
        let end = tensor.count().min(first + stride);
        let [from, to] = [first, end].map(|number| tensor.range.start + number * width as u64);
        let (old, new) = (view.read(first..end, base, model)?, model.read(from..to)?);
        if old != new {
            has_changed = true;
            let both = precision.values(&old).zip(precision.values(&new));
            moves.extend(both.filter(|&(old, new)| may_be_rounded(old, new)).take(ENOUGH));
        }
        (first, stride) = (end, (BLOCK_SIZE / width) as u64);
    }
    // A tensor that was only pruned is cheap on any grid.
    Ok(if moves.is_empty() { has_changed.then(|| Grid::near(1.0)) } else { likeliest(precision, moves) })
}

/// The coarsest of the grids that miss the fewest moves.
fn likeliest(precision: Precision, mut moves: Vec<(f32, f32)>) -> Option<Grid> {
    // Small floats are the most precise, so they are the quickest to rule a grid out.
    moves.sort_unstable_by_key(|(old, new)| old.abs().max(new.abs()).to_bits());
    let least = moves.iter().map(|(old, new)| (new - old).abs()).min_by(f32::total_cmp)?;
    let (mut best, mut fewest) = (None, moves.len().div_ceil(2));
    // The least move is one step or more, though rounding may have halved it.
    for grid in Grid::near(2.0 * least).down_to(Grid::near(least / (f32::from(Grid::MAX_STEPS) + 1.0))) {
        if let Some(misses) = count_misses(grid, precision, &moves, fewest) {
            (best, fewest) = (Some(grid), misses);
        }
    }
    best
}

/// `None` as soon as the grid has missed `limit` of the moves, or an eighth of those so far.
fn count_misses(grid: Grid, precision: Precision, moves: &[(f32, f32)], limit: usize) -> Option<usize> {
    let (mut misses, mut old, mut new) = (0, [0; 4], [0; 4]);
    for (seen, &(from, to)) in moves.iter().enumerate() {
        precision.write(from, &mut old);
        precision.write(to, &mut new);
        misses += usize::from(grid.steps_between(precision, &old, &new).is_none());
        if misses >= limit.min(3 + seen / 8) {
            return None;
        }
    }
    Some(misses)
}
