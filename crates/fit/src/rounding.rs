//! Rounds each weight's move to whole steps, and steers the errors to where they matter least.
//!
//! A layer's gradients are products with its inputs, so the directions in which tuning changed a matrix most are those
//! of the inputs that it really meets. The error along those directions is fed back until little is left there.
//! This needs no data, and asks nothing of a boat.

use driftnet_release::Grid;
use nalgebra::DMatrix;

use crate::{band::Band, directions, plan::Treatment};

/// A weight that moved farther than this, in steps, is kept exactly.
pub(crate) const MAX_MOVE: f32 = Grid::MAX_STEPS as f32;

/// A move is rounded up only from this far past a step. Above a half, that gives more zeros, which are cheap to send.
const ROUND_UP_FROM: f32 = 0.6;

/// The share of the error that is fed back in each round.
const FEEDBACK: [f32; 4] = [0.7, 0.5, 0.35, 0.25];

/// The error is cleared from one direction in this many, and from no more than the second number.
const ONE_DIRECTION_IN: usize = 12;
const MOST_DIRECTIONS: usize = 96;

pub(crate) fn steps(moved: f32) -> i8 {
    ((moved + (1.0 - ROUND_UP_FROM).copysign(moved)) as i8).max(-Grid::MAX_STEPS)
}

/// The band's fitted weights.
pub(crate) fn apply(band: &Band, treatment: Treatment) -> Vec<u8> {
    let (cut, grid, aims) = match treatment {
        Treatment::Exact => return band.new.clone(),
        Treatment::Drop => (f32::INFINITY, Grid::near(0.0), DMatrix::zeros(0, 0)),
        Treatment::Round { cut, grid } => (cut, grid, steer(band.matrix(cut, MAX_MOVE), grid.step() / cut)),
    };
    let (precision, width, mut fitted) = (band.precision, band.precision.width().bytes(), band.old.clone());
    let aims = band.moves(cut, MAX_MOVE).zip(aims.as_slice().iter().chain(std::iter::repeat(&0.0)));
    for ((weight, new), (moved, &aim)) in
        fitted.chunks_exact_mut(width).zip(band.new.chunks_exact(width)).zip(aims)
    {
        grid.advance(precision, weight, steps(aim));
        if moved.is_none() || !precision.read(weight).is_finite() {
            weight.copy_from_slice(new);
        }
    }
    fitted
}

/// The moves to round in place of the `wanted` ones. A step is `stretch` of their units.
fn steer(wanted: DMatrix<f32>, stretch: f32) -> DMatrix<f32> {
    let count = MOST_DIRECTIONS.min(wanted.nrows().min(wanted.ncols()) / ONE_DIRECTION_IN);
    if count == 0 {
        return wanted;
    }
    let directions = directions::strongest(&wanted, count);
    let (mut aim, mut error) = (wanted.clone(), wanted.clone());
    for share in FEEDBACK {
        for ((error, wanted), &aim) in
            error.as_mut_slice().iter_mut().zip(wanted.as_slice()).zip(aim.as_slice())
        {
            *error = wanted - stretch * f32::from(steps(aim));
        }
        aim.gemm(share, &directions, &(directions.transpose() * &error), 1.0);
    }
    aim
}
