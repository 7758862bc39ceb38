//! Tells whether one tensor was made from another, by the numbers in their first rows and columns.
//!
//! That corner stays where it is when a tensor grows, shrinks or is transposed.

use driftnet_release::{ModelSource, Width};

use crate::Tensor;

const SIDE: u64 = 16;

pub(crate) struct Corner {
    columns: usize,
    values: Vec<f32>,
}

impl Corner {
    /// `None` unless the tensor is of floats or of bytes, and can be read.
    pub fn of(tensor: &Tensor, model: &dyn ModelSource) -> Option<Self> {
        let ([rows, stride], width) = (tensor.matrix()?.map(u64::from), tensor.width.bytes() as u64);
        let (columns, mut values) = (stride.min(if rows == 1 { SIDE * SIDE } else { SIDE }), Vec::new());
        for row in 0..rows.min(SIDE) {
            let start = tensor.range.start + row * stride * width;
            let bytes = model.read(start..start + columns * width).ok()?;
            match (tensor.precision(), tensor.width) {
                (Some(precision), _) => values.extend(precision.values(&bytes)),
                (None, Width::One) => values.extend(bytes.iter().map(|&byte| f32::from(byte as i8))),
                _ => return None,
            }
        }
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
