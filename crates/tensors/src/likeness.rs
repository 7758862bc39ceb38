//! Tells whether one tensor was made from another, by a sample of their numbers.
//!
//! The sample is where certain rows and columns cross. Their numbers are the same in every tensor, and lie ever farther
//! apart. So it spans the whole tensor, and yet stays where it is when that grows, shrinks or is transposed.

use std::iter::successors;

use driftnet_release::{ModelSource, Precision, Width};

use crate::Tensor;

/// The gap after a sampled row or column is its number divided by this. A matrix of 768 by 768 gives 20 of each.
const MATRIX_DENSITY: u64 = 3;
const VECTOR_DENSITY: u64 = 48;

/// Sampled numbers within a stretch of this many are read together.
const STRETCH: u64 = 4096;

pub(crate) struct Sample {
    columns: usize,
    values: Vec<f32>,
    precision: Precision,
}

impl Sample {
    /// `None` unless the tensor is of floats or of bytes, and can be read.
    pub fn of(tensor: &Tensor, model: &dyn ModelSource) -> Option<Self> {
        let (shape, precision) = (tensor.matrix()?, tensor.precision());
        let view = tensor.view(shape, precision, false);
        let view = view.filter(|_| precision.is_some() || tensor.kind.width == Width::One)?;
        let density = if shape[0] == 1 { VECTOR_DENSITY } else { MATRIX_DENSITY };
        let [rows, columns] = shape.map(|len| {
            let lines = successors(Some(0), |line| Some(line + 1 + line / density));
            lines.take_while(|&line| line < len.into()).collect::<Vec<u64>>()
        });
        let starts = rows.iter().map(|row| row * u64::from(shape[1]));
        let numbers: Vec<_> = starts.flat_map(|start| columns.iter().map(move |it| start + it)).collect();
        let mut values = Vec::new();
        for near in numbers.chunk_by(|a, b| a / STRETCH == b / STRETCH) {
            let bytes = view.read(near[0]..near[near.len() - 1] + 1, model, model).ok()?;
            let wanted =
                near.iter().map(|number| &bytes[(number - near[0]) as usize * view.width().bytes()..]);
            values
                .extend(wanted.map(|bytes| precision.map_or(f32::from(bytes[0] as i8), |it| it.read(bytes))));
        }
        Some(Self { columns: columns.len(), values, precision: precision.unwrap_or(Precision::F32) })
    }

    fn get(&self, row: usize, column: usize) -> Option<f32> {
        let value = self.values.get(row * self.columns + column).filter(|_| column < self.columns);
        value.copied().filter(|value| value.is_finite())
    }

    /// Our number and theirs, at each place where both are finite.
    fn beside(&self, old: &Self, is_transposed: bool) -> impl Iterator<Item = (f32, f32)> {
        let rows = 0..self.values.len() / self.columns;
        rows.flat_map(|row| (0..self.columns).map(move |column| (row, column))).filter_map(
            move |(row, column)| {
                self.get(row, column).zip(if is_transposed {
                    old.get(column, row)
                } else {
                    old.get(row, column)
                })
            },
        )
    }

    /// Whether the old numbers are these, once they are cast.
    pub fn equals(&self, old: &Self, is_transposed: bool) -> bool {
        self.beside(old, is_transposed).all(|(ours, theirs)| {
            let mut cast = [0; 4];
            self.precision.write(theirs, &mut cast);
            self.precision.read(&cast) == ours
        })
    }

    /// The distance is 0 between equal samples, and about 1 between unrelated ones. One number throughout tells nothing.
    pub fn distance(&self, old: &Self, is_transposed: bool) -> f64 {
        let (mut count, mut sum, mut squares, mut apart) = (0.0, 0.0, 0.0, 0.0);
        for (ours, theirs) in self.beside(old, is_transposed) {
            let (ours, theirs) = (f64::from(ours), f64::from(theirs));
            count += 2.0;
            sum += ours + theirs;
            squares += ours * ours + theirs * theirs;
            apart += (ours - theirs).powi(2);
        }
        let spread = squares - sum * sum / count;
        if spread > 0.0 { apart / spread } else { 1.0 }
    }
}
