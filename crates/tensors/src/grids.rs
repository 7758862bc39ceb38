//! Works out a fitted tensor's step from its weights and the base's, so that no tool can strip it from a model.

use std::io;

use driftnet_release::{BLOCK_SIZE, Grid, ModelSource, Precision, View, coded_len};

use crate::Tensor;

/// `fit` keeps smaller tensors exact, so they are not searched.
pub const MIN_FITTED: u64 = 1024;

/// This many weights that moved are enough to tell a step from its neighbours, even in bfloat16.
const ENOUGH: usize = 8192;

/// Whether `fit` rounds a weight's move. It does not disturb a weight that is frozen, NaN or infinite, nor a whole
/// number, which comes of pruning, a mask or an index and not of training.
#[inline]
pub fn may_be_rounded(old: f32, new: f32) -> bool {
    // Every float that is too large for the cast is a whole number.
    old != new && new != new as i32 as f32 && new.abs() < i32::MAX as f32 && (new - old).is_finite()
}

/// The grid on which nearly all of the tensor's weights moved, if there is one.
pub(crate) fn recover(
    tensor: &Tensor,
    view: &View,
    base: &dyn ModelSource,
    model: &dyn ModelSource,
) -> io::Result<Option<Grid>> {
    let Some(precision) = view.precision().filter(|_| tensor.count() >= MIN_FITTED) else { return Ok(None) };
    let (width, mut moves, mut returns) = (precision.width().bytes(), Vec::new(), Vec::new());
    let (mut first, mut stride, mut has_changed) = (0, 4 * ENOUGH as u64, false);
    while first < tensor.count() && moves.len() < ENOUGH {
        let end = tensor.count().min(first + stride);
        let [from, to] = [first, end].map(|number| tensor.range.start + number * width as u64);
        let (old, new) = (view.read(first..end, base, model)?, model.read(from..to)?);
        if old != new {
            has_changed = true;
            // Factors move the frozen weights too. Their way back says nothing of the grid on which the others moved.
            let plain = view.low_rank.map(|_| View { low_rank: None, ..*view }.read(first..end, base, model));
            let plain = plain.transpose()?;
            let both = precision.values(&old).zip(precision.values(&new));
            let all = both.zip(precision.values(plain.as_ref().unwrap_or(&old)));
            for ((old, new), plain) in all.filter(|&((old, new), _)| may_be_rounded(old, new)) {
                let list = if new == plain { &mut returns } else { &mut moves };
                list.extend((list.len() < ENOUGH).then_some((old, new)));
            }
        }
        (first, stride) = (end, (BLOCK_SIZE / width) as u64);
    }
    if moves.is_empty() {
        return has_changed.then(|| cheapest(precision, &returns)).transpose();
    }
    Ok(likeliest(precision, moves))
}

/// The best grid for moves that were made on none, and are each a few of their weight's last digits. With no moves, as
/// in a tensor that was only pruned, any grid is cheap.
fn cheapest(precision: Precision, moves: &[(f32, f32)]) -> io::Result<Grid> {
    let width = precision.width().bytes();
    let (mut old, mut new) = (vec![0; moves.len() * width], vec![0; moves.len() * width]);
    for (number, &(from, to)) in moves.iter().enumerate() {
        precision.write(from, &mut old[number * width..]);
        precision.write(to, &mut new[number * width..]);
    }
    // A step just over a power of two rounds to one last digit in the weights of two octaves, which so share a code.
    let grids = (-30..0).map(|exponent| Grid::near(1.125 * 2_f32.powi(exponent)));
    let costs = grids.map(|grid| Ok((coded_len(precision, Some(grid), &old, &new)?, grid)));
    let costs = costs.collect::<io::Result<Vec<_>>>()?;
    Ok(costs.into_iter().min_by_key(|&(cost, _)| cost).expect("there are grids").1)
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
