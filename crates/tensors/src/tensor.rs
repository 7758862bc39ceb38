//! A tensor as any format describes it.

use std::{io, ops::Range};

use driftnet_release::{BLOCK_SIZE, Element, ModelSource, Precision, View, Width};

use crate::{Parsed, kind::Kind};

pub struct Tensor {
    pub name: String,
    /// The tensor's bytes in the model.
    pub range: Range<u64>,
    /// The number of the file that describes it, and takes its note. The data of an ONNX file may lie in another.
    pub file: usize,
    pub(crate) kind: Kind,
    /// If each value is a varint of a protocol buffer, the bytes that they would take at their fixed width.
    pub(crate) varints: Option<u64>,
    /// The length of its outermost axis that is longer than 1.
    outermost: u64,
}

impl Tensor {
    /// `within` counts from the start of `file`.
    pub(crate) fn new(
        name: &str,
        kind: Kind,
        shape: impl IntoIterator<Item = u64>,
        file: &Range<u64>,
        within: Range<u64>,
    ) -> Parsed<Self> {
        if within.start > within.end || within.end > file.end - file.start {
            return Err(format!("the file that holds {name:?} is cut short").into());
        }
        let range = file.start + within.start..file.start + within.end;
        let outermost = shape.into_iter().find(|&len| len > 1).unwrap_or(1);
        Ok(Self { name: name.to_owned(), range, file: 0, kind, varints: None, outermost })
    }

    /// How many bytes it has.
    pub fn size(&self) -> u64 {
        self.range.end - self.range.start
    }

    /// How many numbers it has.
    pub fn count(&self) -> u64 {
        self.varints.unwrap_or(self.size()) / self.kind.width.bytes() as u64
    }

    /// The tensor's rows and columns, with every inner axis counted as columns. A vector is one row.
    pub(crate) fn matrix(&self) -> Option<[u32; 2]> {
        let can_be_viewed = self.varints.is_none() || self.precision().is_some();
        let count = Some(self.count()).filter(|&count| count > 0 && can_be_viewed)?;
        let rows =
            if self.outermost < count && count.is_multiple_of(self.outermost) { self.outermost } else { 1 };
        Some([rows.try_into().ok()?, (count / rows).try_into().ok()?])
    }

    /// This tensor, seen in the shape `new`. Floats need a `precision` to be seen in, and other numbers take none.
    pub(crate) fn view(
        &self,
        new: [u32; 2],
        precision: Option<Precision>,
        is_transposed: bool,
    ) -> Option<View> {
        let Range { start, end } = self.range;
        let element = match (self.precision(), precision) {
            (Some(old), Some(new)) if self.varints.is_some() => {
                Element::Varints { old, new, len: (end - start).try_into().ok()? }
            }
            (Some(old), Some(new)) => Element::Float { old, new },
            (None, None) => Element::Other(self.kind.width),
            _ => return None,
        };
        let [rows, columns] = self.matrix().filter(|&[rows, _]| rows > 1 || !is_transposed)?;
        let old = if is_transposed { [columns, rows] } else { [rows, columns] };
        Some(View { start, old, new, is_transposed, element, low_rank: None }).filter(View::is_sound)
    }

    /// Whether this view of the base has the very bytes of this tensor of `model`.
    pub fn equals(&self, view: View, base: &dyn ModelSource, model: &dyn ModelSource) -> io::Result<bool> {
        let (width, at_once) = (self.kind.width.bytes() as u64, BLOCK_SIZE / self.kind.width.bytes());
        for first in (0..self.count()).step_by(at_once) {
            let end = self.count().min(first + at_once as u64);
            let own = model.read(self.range.start + first * width..self.range.start + end * width)?;
            if view.read(first..end, base, model)? != own {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// `None` unless its numbers are floats that a delta can do arithmetic on.
    pub fn precision(&self) -> Option<Precision> {
        self.kind.precision().filter(|_| self.varints.is_none() || self.kind.width == Width::Two)
    }
}
