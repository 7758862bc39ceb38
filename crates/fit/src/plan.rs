//! Shares the budget among the tensors, by giving each a step.
//!
//! One number, the coarseness, sets every step. Its cost is estimated by coding each tensor's sample.

use std::io;

use driftnet_release::{Grid, coded_len};
use rayon::prelude::*;

use crate::{progress::Progress, rounding, target::Target};

/// The logarithms of the coarseness at which no weight is rounded, and at which none moves.
const FINEST: f64 = -20.0;
const COARSEST: f64 = 8.0;
const BISECTIONS: u64 = 13;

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
    Round { cut: f32, grid: Grid },
}

/// Whether the new model may be within the budget as it is. Finding that out for certain takes long.
pub(crate) fn may_fit_exactly(targets: &[Target], budget: u64) -> io::Result<bool> {
    let costs = targets.par_iter().map(|target| cost(target, Treatment::Exact));
    Ok(costs.sum::<Result<f64, _>>()? <= 1.25 * budget as f64)
}

/// The finest treatments that should cost no more than `allowance` bytes.
pub(crate) fn within(targets: &[Target], allowance: f64, progress: Progress) -> io::Result<Vec<Treatment>> {
    let exact =
        targets.par_iter().map(|target| cost(target, Treatment::Exact)).collect::<Result<Vec<_>, _>>()?;
    let (mut fine, mut coarse, mut best) = (FINEST, COARSEST, vec![Treatment::Drop; targets.len()]);
    for done in 0..BISECTIONS {
        progress.0("Planning", done, BISECTIONS);
        let middle = fine.midpoint(coarse);
        let cheaper = |(target, &exact): (&Target, &f64)| {
            let treatment = rounded(target, middle.exp2());
            cost(target, treatment)
                .map(|cost| if cost < exact { (treatment, cost) } else { (Treatment::Exact, exact) })
        };
        let (treatments, costs): (Vec<_>, Vec<_>) =
            targets.par_iter().zip(&exact).map(cheaper).collect::<Result<_, _>>()?;
        if costs.iter().sum::<f64>() < allowance {
            (coarse, best) = (middle, treatments);
        } else {
            fine = middle;
        }
    }
    Ok(best)
}

/// A step in proportion to the weights would lose small changes altogether, and one in proportion to the change would
/// spend bits on tensors that hardly moved. Their geometric mean does better than either.
fn rounded(target: &Target, coarseness: f64) -> Treatment {
    let scale =
        target.change.usual_move() * target.change.usual_size() * (target.count as f64 / LARGE).min(1.0);
    let cut = Grid::near((coarseness * scale.sqrt()) as f32).step();
    Treatment::Round { cut, grid: Grid::near(cut * stretch(target, cut) as f32) }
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

/// The bytes that the tensor should take, going by its sample.
fn cost(Target { sample, count, .. }: &Target, treatment: Treatment) -> io::Result<f64> {
    let grid = if let Treatment::Round { grid, .. } = treatment { Some(grid) } else { None };
    let len = coded_len(sample.precision, grid, &sample.old, &rounding::apply(sample, treatment))?;
    Ok(len as f64 * *count as f64 / sample.columns as f64)
}

/// The bytes that a plan was allowed, and those that it really used.
#[derive(Clone, Copy, Default)]
pub(crate) struct Trial {
    pub allowance: f64,
    pub used: f64,
}

/// The latest trial on each side of the budget. Samples are not steered as whole tensors are, so estimates are a little low.
#[derive(Default)]
pub(crate) struct Trials {
    under: Trial,
    over: Option<Trial>,
}

impl Trials {
    pub fn add(&mut self, trial: Trial, room: f64) {
        if trial.used <= room { self.under = trial } else { self.over = Some(trial) }
    }

    /// The allowance that should use `wanted` bytes. It is never less than one that was within the budget.
    pub fn allowance_for(&self, wanted: f64) -> f64 {
        let (under, other) = (self.under, self.over.unwrap_or_default());
        let slope = (other.allowance - under.allowance).abs() / (other.used - under.used).abs().max(1.0);
        under.allowance + slope * (wanted - under.used).max(0.0)
    }
}
