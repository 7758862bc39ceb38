//! Tells whether one tensor was made from another, by the numbers in their first rows and columns.
//!
//! The corner stays where it is when a tensor grows, shrinks or is transposed.

use driftnet_release::{ModelSource, Width};

use crate::Tensor;

const SIDE: u32 = 16;

pub(crate) struct Corner {
    columns: usize,
    values: Vec<f32>,
}

impl Corner {
    /// `None` unless the tensor is of floats or of bytes, and can be read.
    pub fn of(tensor: &Tensor, model: &dyn ModelSource) -> Option<Self> {
        let [rows, columns] = tensor.matrix()?;
        let columns = columns.min(if rows == 1 { SIDE * SIDE } else { SIDE });
        let rows = rows.min(SIDE);
        let view = tensor.view([rows, columns], tensor.precision(), false)?;
        let bytes = view.read(0..u64::from(rows * columns), model, model).ok()?;
        let values = match (tensor.precision(), tensor.width) {
            (Some(precision), _) => precision.values(&bytes).collect(),
            (None, Width::One) => bytes.iter().map(|&byte| f32::from(byte as i8)).collect(),
            _ => return None,
        };
        Some(Self { columns: columns as usize, values })
    }

    fn get(&self, row: usize, column: usize) -> Option<f64> {
        let value = self.values.get(row * self.columns + column).filter(|_| column < self.columns)?;
        value.is_finite().then_some((*value).into())
    }

    /// The distance is 0 between equal corners, and about 1 between unrelated ones.
    pub fn distance(&self, old: &Self, is_transposed: bool) -> f64 {
        let (mut count, mut sum, mut squares, mut apart) = (0.0, 0.0, 0.0, 0.0);
        for row in 0..self.values.len() / self.columns {
            for column in 0..self.columns {
                let theirs = if is_transposed { old.get(column, row) } else { old.get(row, column) };
                let Some((ours, theirs)) = self.get(row, column).zip(theirs) else { continue };
                count += 2.0;
                sum += ours + theirs;
                squares += ours * ours + theirs * theirs;
                apart += (ours - theirs).powi(2);
            }
        }
        if apart == 0.0 { 0.0 } else { apart / (squares - sum * sum / count).abs() }
    }
}
