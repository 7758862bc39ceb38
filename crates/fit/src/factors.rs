//! Recognises a change of low rank, such as a merged LoRA, and rounds its factors to the digits that boats read.

use std::io;

use driftnet_release::{LowRank, View};
use driftnet_tensors::FactorText;
use nalgebra::DMatrix;

use crate::{band::Band, change::Change, directions};

/// Ranks of up to 64 are usual, and a few more directions are needed to see that the rank ends.
const MOST_DIRECTIONS: usize = 72;

/// A rank ends where the square of a singular value is this many times the next.
const CLIFF: f32 = 4.0;

/// A square that is under this share of the first one is lost in the rounding of 32-bit floats.
const NOISE: f32 = 1e-5;

/// The factors must account for this share of the squares of the moves. The rest is mostly the rounding of 16-bit weights.
const MIN_EXPLAINED: f64 = 0.8;

/// A move of this many times the usual one would pass for a rank by itself, and is left to be sent exactly.
const OUTLIER: f32 = 256.0;

/// All rows of such a change lie in the same few directions, so the first band is enough to find those.
pub(crate) fn find(
    view: View,
    bands: impl Iterator<Item = io::Result<Band>>,
    change: &Change,
) -> io::Result<Option<FactorText>> {
    let unit = change.usual_move() as f32;
    let mut moves = bands.map(|band| band.map(|band| band.matrix(unit, OUTLIER)));
    let first = moves.next().expect("no chosen tensor is empty")?;
    let Some(of_columns) = few_directions(&first) else { return Ok(None) };
    let mut of_rows = Vec::new();
    for moves in [Ok(first)].into_iter().chain(moves) {
        of_rows.extend((&of_columns * moves?).iter());
    }
    let of_rows = DMatrix::from_vec(of_columns.nrows(), view.new[0] as usize, of_rows);
    let explained = f64::from(of_rows.norm_squared()) / change.weights as f64;
    let text = (explained >= MIN_EXPLAINED).then(|| round([of_rows, of_columns], unit));
    Ok(text.filter(|it| it.text.len() as u64 <= LowRank::MAX_LEN))
}

/// A row for each left singular vector before the last cliff in the singular values, if they have one.
fn few_directions(moves: &DMatrix<f32>) -> Option<DMatrix<f32>> {
    let count = Some(MOST_DIRECTIONS.min(moves.nrows().min(moves.ncols()) / 4)).filter(|&count| count > 1)?;
    let span = directions::strongest(moves, count).transpose();
    let within = &span * moves;
    let eigen = (&within * within.transpose()).try_symmetric_eigen(f32::EPSILON, 100 * count)?;
    let mut order: Vec<_> = (0..count).collect();
    order.sort_by(|&a, &b| eigen.eigenvalues[b].total_cmp(&eigen.eigenvalues[a]));
    let square = |place: usize| eigen.eigenvalues[order[place]].max(NOISE * eigen.eigenvalues[order[0]]);
    let rank = (1..count).rfind(|&rank| square(rank - 1) > CLIFF * square(rank))?;
    Some(eigen.eigenvectors.select_columns(&order[..rank]).transpose() * span)
}

/// Each factor has a row for each rank. Their product is in `unit`s.
fn round(mut factors: [DMatrix<f32>; 2], unit: f32) -> FactorText {
    let mut scales = vec![unit; factors[0].nrows()];
    for factor in &mut factors {
        for (mut row, scale) in factor.row_iter_mut().zip(&mut scales) {
            let step = best_step(&row.iter().copied().collect::<Vec<_>>());
            row.apply(|number| *number = digit(*number, step));
            *scale *= step;
        }
    }
    let largest = scales.iter().copied().fold(0.0, f32::max);
    let exponent = (largest / f32::from(LowRank::MAX_SCALE)).log2().ceil() as i8;
    let whole = |scale: &f32| ((scale / f32::from(exponent).exp2()).round() as u16).min(LowRank::MAX_SCALE);
    let scales: Vec<_> = scales.iter().map(whole).collect();
    let digits = factors.iter().flatten().map(|factor| *factor as i8);
    FactorText { rank: scales.len() as u8, exponent, text: LowRank::text(&scales, digits) }
}

fn digit(number: f32, step: f32) -> f32 {
    let most = f32::from(LowRank::MAX_FACTOR);
    (number / step).round().clamp(-most, most)
}

/// The step whose digits come nearest to these numbers. A finer one than the largest needs may serve the rest better.
fn best_step(numbers: &[f32]) -> f32 {
    let coarsest = numbers.iter().fold(0.0, |most, it| it.abs().max(most)) / f32::from(LowRank::MAX_FACTOR);
    let error = |step: f32| numbers.iter().map(|&it| (it - step * digit(it, step)).abs()).sum::<f32>();
    let steps = (0..64_u8).map(|finer| coarsest * (1.0 - f32::from(finer) / 400.0));
    steps.map(|step| (error(step), step)).min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are steps").1
}
