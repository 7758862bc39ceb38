//! Moves each weight of a band from the base's value by whole steps.

use driftnet_release::Grid;
use nalgebra::DMatrix;

use crate::{band::Band, plan::Treatment, steering};

/// A weight that moved farther than this, in steps, is kept exactly.
pub(crate) const MAX_MOVE: f32 = Grid::MAX_STEPS as f32;

/// A move is rounded up only from this far past a step. Above a half, that gives more zeros, which are cheap to send.
const ROUND_UP_FROM: f32 = 0.6;

pub(crate) fn steps(moved: f32) -> i8 {
    ((moved + (1.0 - ROUND_UP_FROM).copysign(moved)) as i8).max(-Grid::MAX_STEPS)
}

/// The band's fitted weights.
pub(crate) fn apply(band: &Band, treatment: Treatment) -> Vec<u8> {
    let (cut, grid, counts) = match treatment {
        Treatment::Exact => return band.new.clone(),
        Treatment::Drop => (f32::INFINITY, Grid::near(0.0), DMatrix::zeros(0, 0)),
        Treatment::Round { cut, grid, is_steered } => {
            let moves = band.matrix(cut, MAX_MOVE);
            (
                cut,
                grid,
                if is_steered { steering::round(&moves, grid.step() / cut) } else { moves.map(steps) },
            )
        }
    };
    let (precision, width, mut fitted) = (band.precision, band.precision.width().bytes(), band.old.clone());
    // A tensor with no negative weight may hold variances, whose roots or logarithms are taken.
    let must_be_positive = band.pairs().all(|(_, new)| new >= 0.0);
    let is_sound = |weight: f32| weight.is_finite() && (weight > 0.0 || !must_be_positive);
    let counts = band.moves(cut, MAX_MOVE).zip(counts.as_slice().iter().chain(std::iter::repeat(&0)));
    for ((weight, new), (moved, &steps)) in
        fitted.chunks_exact_mut(width).zip(band.new.chunks_exact(width)).zip(counts)
    {
        grid.advance(precision, weight, steps);
        if moved.is_none() || !is_sound(precision.read(weight)) {
            weight.copy_from_slice(new);
        }
    }
    fitted
}
