//! Rounds a matrix's moves so that the errors fall where they matter least.
//!
//! A layer's gradients are products with its inputs, so the directions in which tuning changed a matrix most are those
//! of the inputs that it really meets. The weights of a row are rounded in turn, and each makes up for some of the error
//! that the earlier ones left along those directions. This needs no data, and asks nothing of a boat.
//!
//! This is the error feedback of GPTQ (Frantar and others, 2022), with the change itself in place of calibration data.

use nalgebra::{DMatrix, DVector};

use crate::{directions, rounding::steps};

/// The error is steered away from one direction in this many, and from no more than the second number.
const ONE_DIRECTION_IN: usize = 4;
const MOST_DIRECTIONS: usize = 192;

/// All other directions together are taken to have at least this share of the change.
const MIN_REST: f64 = 0.01;

/// The feedback between batches of this many weights is done by matrix products, which are fast.
const BATCH: usize = 32;

/// The steps for each of the `wanted` moves, which have a column for each of the tensor's rows. A step is `stretch` of their units.
pub(crate) fn round(wanted: &DMatrix<f32>, stretch: f32) -> DMatrix<i8> {
    let count = MOST_DIRECTIONS.min(wanted.nrows() / ONE_DIRECTION_IN).min(wanted.ncols() / 2);
    if count == 0 {
        return wanted.map(steps);
    }
    let directions = directions::strongest(wanted, count);
    let gains = gains(&directions, importance(&directions, wanted));
    // All rows are rounded side by side, so each now has a row here too.
    let wanted = wanted.transpose();
    let mut rounded = DMatrix::zeros(wanted.nrows(), wanted.ncols());
    let mut error_so_far = DMatrix::zeros(wanted.nrows(), count);
    for first in (0..wanted.ncols()).step_by(BATCH) {
        let len = BATCH.min(wanted.ncols() - first);
        let (gains, directions) = (gains.columns(first, len), directions.rows(first, len));
        let (mut amends, within) = (&error_so_far * gains, directions * gains);
        let mut errors = DMatrix::zeros(wanted.nrows(), len);
        for turn in 0..len {
            amends.column_mut(turn).gemv(
                1.0,
                &errors.columns(0, turn),
                &within.column(turn).rows(0, turn),
                1.0,
            );
            for (row, &wanted) in wanted.column(first + turn).iter().enumerate() {
                // A weight that is kept exactly can make up for nothing.
                let steps = if wanted == 0.0 { 0 } else { steps(wanted + amends[(row, turn)]) };
                rounded[(row, first + turn)] = steps;
                errors[(row, turn)] = wanted - stretch * f32::from(steps);
            }
        }
        error_so_far.gemm(1.0, &errors, &directions, 1.0);
    }
    rounded.transpose()
}

/// How much more an error costs along the directions than along any other, going by the squares of the moves.
fn importance(directions: &DMatrix<f32>, wanted: &DMatrix<f32>) -> DMatrix<f64> {
    let along = directions.transpose() * wanted;
    let (squares, total) = ((&along * along.transpose()).cast::<f64>(), f64::from(wanted.norm_squared()));
    let rest = (total - squares.trace()).max(MIN_REST * total).max(f64::MIN_POSITIVE);
    squares * (wanted.nrows() - directions.ncols()) as f64 / rest
}

/// For each weight, the share of the error so far along each direction that it should make up.
///
/// An error costs less the more weights are left to spread it over, so this works backwards from the last.
fn gains(directions: &DMatrix<f32>, mut cost: DMatrix<f64>) -> DMatrix<f32> {
    let mut gains = DMatrix::zeros(directions.ncols(), directions.nrows());
    for weight in (0..directions.nrows()).rev() {
        let reach: DVector<f64> = directions.row(weight).transpose().cast();
        let effect = &cost * &reach;
        let gain = &effect / (1.0 + reach.dot(&effect));
        cost.ger(-1.0, &gain, &effect, 1.0);
        gains.set_column(weight, &gain.cast());
    }
    gains
}
