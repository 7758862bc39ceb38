//! A tensor as any format describes it.

use std::ops::Range;

use driftnet_release::{Precision, Width};

use crate::{Parsed, float::Float};

pub struct Tensor {
    pub name: String,
    /// Its place in the model.
    pub range: Range<u64>,
    /// The number of the file that describes it. The data of an ONNX file may lie in another.
    pub file: usize,
    pub(crate) width: Width,
    /// `None` for integers and the like.
    pub(crate) float: Option<Float>,
    /// If each value is a varint of a protocol buffer, the bytes that they would take at their fixed width.
    pub(crate) varints: Option<u64>,
    /// The length of its outermost axis that is longer than 1.
    outermost: u64,
}

impl Tensor {
    /// `within` counts from the start of `file`.
    pub(crate) fn new(
        name: &str,
        (width, float): (Width, Option<Float>),
        shape: impl IntoIterator<Item = u64>,
        file: &Range<u64>,
        within: Range<u64>,
    ) -> Parsed<Self> {
        if within.start > within.end || within.end > file.end - file.start {
            return Err(format!("the file that holds {name:?} is cut short").into());
        }
        let range = file.start + within.start..file.start + within.end;
        let outermost = shape.into_iter().find(|&len| len > 1).unwrap_or(1);
        Ok(Self { name: name.to_owned(), range, file: 0, width, float, varints: None, outermost })
    }

    /// How many numbers it has.
    pub fn count(&self) -> u64 {
        self.varints.unwrap_or(self.range.end - self.range.start) / self.width.bytes() as u64
    }

    /// Its rows and columns, with every inner axis counted as columns. A vector is one row.
    pub(crate) fn matrix(&self) -> Option<[u32; 2]> {
        let count = Some(self.count()).filter(|&count| count > 0 && self.varints.is_none())?;
        let rows =
            if self.outermost < count && count.is_multiple_of(self.outermost) { self.outermost } else { 1 };
        Some([rows.try_into().ok()?, (count / rows).try_into().ok()?])
    }

    /// `None` unless its bytes are plain floats that a delta can do arithmetic on.
    pub fn precision(&self) -> Option<Precision> {
        match self.float.filter(|_| self.varints.is_none())? {
            Float::F32 => Some(Precision::F32),
            Float::F16 => Some(Precision::F16),
            Float::BF16 => Some(Precision::BF16),
            _ => None,
        }
    }
}
