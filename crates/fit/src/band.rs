//! A tensor is worked on a band of rows at a time, so that a model of any size takes little memory.

use std::{io, ops::Range};

use driftnet_release::{ModelSource, Precision, View};
use driftnet_tensors::may_be_rounded;
use nalgebra::DMatrix;

use crate::Models;

/// This holds the largest matrix of a model such as BERT or ViT whole.
const MOST_WEIGHTS: u64 = 2_400_000;

/// Some weights as the base has them, and as the new model does.
pub(crate) struct Band {
    pub precision: Precision,
    /// The weights in each row.
    pub columns: usize,
    pub old: Vec<u8>,
    pub new: Vec<u8>,
}

impl Band {
    /// The bands of the tensor that begins at `start` in the new model. `noted` is the model that has the view's factors.
    /// Those are added only to the weights that may be rounded.
    pub fn all<'a>(
        start: u64,
        view: View,
        models: Models<'a>,
        noted: &'a dyn ModelSource,
    ) -> impl Iterator<Item = io::Result<Self>> {
        let precision = view.precision().expect("only floats are fitted");
        let place = move |number| start + number * view.width().bytes() as u64;
        ranges(view.new).map(move |numbers| {
            let columns = (numbers.end - numbers.start).min(view.new[1].into()) as usize;
            let new: Vec<u8> = models.new.read(place(numbers.start)..place(numbers.end))?.into();
            let mut old = View { low_rank: None, ..view }.read(numbers.clone(), models.base, noted)?;
            if view.low_rank.is_some() {
                let (factored, width) = (view.read(numbers, models.base, noted)?, view.width().bytes());
                let weights = old.chunks_exact_mut(width).zip(new.chunks_exact(width));
                for ((old, new), factored) in weights.zip(factored.chunks_exact(width)) {
                    let is_free = may_be_rounded(precision.read(old), precision.read(new));
                    old.copy_from_slice(if is_free { factored } else { new });
                }
            }
            Ok(Self { precision, columns, old, new })
        })
    }

    pub fn pairs(&self) -> impl Iterator<Item = (f32, f32)> {
        self.precision.values(&self.old).zip(self.precision.values(&self.new))
    }

    /// How far each weight moved, in `unit`s. `None` for a weight that is kept exactly, as one that moved over `most` is.
    pub fn moves(&self, unit: f32, most: f32) -> impl Iterator<Item = Option<f32>> {
        self.pairs().map(move |(old, new)| {
            Some((new - old) / unit).filter(|it| may_be_rounded(old, new) && it.abs() <= most)
        })
    }

    /// The [moves](Self::moves), with a column for each of the tensor's rows.
    pub fn matrix(&self, unit: f32, most: f32) -> DMatrix<f32> {
        let moves: Vec<_> = self.moves(unit, most).map(Option::unwrap_or_default).collect();
        DMatrix::from_vec(self.columns, moves.len() / self.columns, moves)
    }
}

/// Bands of about equal height. A row that is too long for one is cut.
fn ranges(shape: [u32; 2]) -> impl Iterator<Item = Range<u64>> {
    let [rows, columns] = shape.map(u64::from);
    let count = rows * columns;
    let len = if columns > MOST_WEIGHTS {
        MOST_WEIGHTS
    } else {
        rows.div_ceil(count.div_ceil(MOST_WEIGHTS)) * columns
    };
    (0..count).step_by(len as usize).map(move |first| first..count.min(first + len))
}
