//! Shares the budget among the tensors, by giving each a step.
//!
//! One number, the coarseness, sets every step, and adding one to it doubles them all. Its cost is estimated by coding each tensor's sample.

use std::io;

use driftnet_release::{Grid, coded_len};
use rayon::prelude::*;

use crate::{band::Band, progress::Progress, rounding, target::Target};

/// The coarseness at which no weight is rounded, and at which none moves.
pub(crate) const FINEST: f64 = -20.0;
pub(crate) const COARSEST: f64 = 8.0;
const BISECTIONS: u64 = 10;

/// A tensor with fewer weights than this gets a finer step, since it matters as much and costs little.
const LARGE: f64 = 65_536.0;

/// Stretching by 2 would add all the error that rounding had removed, and errors would then grow from release to release.
const MAX_STRETCH: f64 = 1.5;

#[derive(Clone, Copy)]
pub(crate) enum Treatment {
    /// The tensor is the new model's.
    Exact,
    /// The tensor stays as the base has it.
    Drop,
    /// Each move is counted in `cut`s, and the weight then moves that many of the grid's steps.
    Round { cut: f32, grid: Grid, is_steered: bool },
}

/// The least coarseness that should cost no more than `room` bytes.
pub(crate) fn estimate(targets: &[Target], room: f64, progress: Progress) -> io::Result<f64> {
    let (mut fine, mut coarse) = (FINEST, COARSEST);
    for done in 0..BISECTIONS {
        progress.0("Planning", done, BISECTIONS);
        let middle = fine.midpoint(coarse);
        let costs = targets.par_iter().map(|target| cheapest(target, middle).map(|(_, cost)| cost));
        if costs.sum::<io::Result<u64>>()? < room as u64 { coarse = middle } else { fine = middle }
    }
    Ok(coarse)
}

/// A tensor's treatment at this coarseness, and its cost. Very fine steps cost more than the exact tensor.
pub(crate) fn cheapest(target: &Target, coarseness: f64) -> io::Result<(Treatment, u64)> {
    if coarseness >= COARSEST {
        return Ok((Treatment::Drop, 0));
    }
    let treatment = rounded(target, coarseness.exp2());
    let cost = cost(&target.sample, target.count, treatment)?;
    Ok(if cost < target.exact_cost { (treatment, cost) } else { (Treatment::Exact, target.exact_cost) })
}

/// A step in proportion to the weights would lose small changes altogether, and one in proportion to the change would
/// spend bits on tensors that hardly moved. Their geometric mean does better than either.
fn rounded(target: &Target, factor: f64) -> Treatment {
    let scale =
        target.change.usual_move() * target.change.usual_size() * (target.count as f64 / LARGE).min(1.0);
    let cut = Grid::near((factor * scale.sqrt()) as f32).step();
    // What factors leave over is noise, which says nothing of a layer's inputs.
    let is_steered = target.view.low_rank.is_none();
    Treatment::Round { cut, grid: Grid::near(cut * stretch(target, cut) as f32), is_steered }
}

/// Rounding drops the small moves, which weakens the tuning as a whole. Longer steps give it back its strength.
fn stretch(target: &Target, cut: f32) -> f64 {
    let (mut wanted, mut along, mut made) = (0.0, 0.0, 0.0);
    for moved in target.sample.moves(cut, rounding::MAX_MOVE).flatten() {
        let (steps, moved) = (f64::from(rounding::steps(moved)), f64::from(moved));
        wanted += moved * moved;
        along += moved * steps;
        made += steps * steps;
    }
    if made > 0.0 { (wanted / along).min(MAX_STRETCH * along / made) } else { 1.0 }
}

/// The bytes that a tensor of `count` weights should take, going by its sample.
pub(crate) fn cost(sample: &Band, count: u64, treatment: Treatment) -> io::Result<u64> {
    let grid = if let Treatment::Round { grid, .. } = treatment { Some(grid) } else { None };
    let len = coded_len(sample.precision, grid, &sample.old, &rounding::apply(sample, treatment))?;
    Ok(len as u64 * count / sample.columns as u64)
}
