//! Lines up a tensor of the base with one that was made from it, but is transposed, of another size, or in another
//! precision. The view has one number for each of the new tensor's, and a recipe says how those differ.

use std::{io, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{LowRank, Precision, varints::Scan};
use crate::{ModelSource, Width};

/// Gives exactly these bytes of a model.
pub(super) type Reader<'a> = &'a mut dyn FnMut(Range<u64>) -> io::Result<Bytes>;

/// A transposed tensor is read a little from each row. Rows that are this short are read whole, many at a time.
const SHORT_ROW: u64 = 8 << 10;
const READ_SIZE: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Where the old tensor begins in the base.
    pub start: u64,
    /// The old tensor's rows and columns, once it is transposed. Beyond them the view has zeros.
    pub old: [u32; 2],
    /// The new tensor's rows and columns.
    pub new: [u32; 2],
    pub is_transposed: bool,
    pub element: Element,
    /// A product that is added to the old numbers, if they are floats.
    pub low_rank: Option<LowRank>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Element {
    Float {
        old: Precision,
        new: Precision,
    },
    /// Any other number, which both tensors write alike.
    Other(Width),
    /// As `Float`, but the old tensor is `len` bytes of varints, each with the bits of one float.
    Varints {
        old: Precision,
        new: Precision,
        len: u32,
    },
}

impl Element {
    fn old_width(self) -> Width {
        match self {
            Self::Float { old, .. } | Self::Varints { old, .. } => old.width(),
            Self::Other(width) => width,
        }
    }

    /// The precisions of the old tensor and of the new one, if they are of floats.
    fn precisions(self) -> Option<(Precision, Precision)> {
        match self {
            Self::Float { old, new } | Self::Varints { old, new, .. } => Some((old, new)),
            Self::Other(_) => None,
        }
    }
}

impl View {
    /// An old tensor that is transposed or of varints is read again for each block, so the reading grows as the square of its bytes.
    pub const MAX_REREAD: u64 = 128 << 20;

    /// The precision of the new tensor, if it is of floats.
    pub fn precision(&self) -> Option<Precision> {
        self.element.precisions().map(|(_, new)| new)
    }

    /// The width of the new tensor's numbers.
    pub fn width(&self) -> Width {
        self.precision().map_or(self.element.old_width(), Precision::width)
    }

    /// These numbers of the view, counted along its rows, in the new tensor's format.
    pub fn read(
        &self,
        numbers: Range<u64>,
        base: &dyn ModelSource,
        new: &dyn ModelSource,
    ) -> io::Result<Vec<u8>> {
        self.read_with(numbers, &mut |range| base.read(range), &mut |range| new.read(range))
    }

    pub(super) fn read_with(&self, numbers: Range<u64>, base: Reader, new: Reader) -> io::Result<Vec<u8>> {
        if !self.is_sound() || numbers.is_empty() || numbers.end > area(self.new) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut bytes = vec![0; (numbers.end - numbers.start) as usize * self.element.old_width().bytes()];
        let mut scan = match self.element {
            Element::Varints { old, len, .. } => {
                Some(Scan::new(self.start..self.start.saturating_add(len.into()), old.width()))
            }
            Element::Float { .. } | Element::Other(_) => None,
        };
        let read = &mut |range: Range<u64>| match &mut scan {
            Some(scan) => scan.read(range, base),
            None => base(self.offset(range.start)..self.offset(range.end)),
        };
        if self.is_transposed {
            self.gather_columns(&numbers, &mut bytes, read)?;
        } else {
            self.gather_rows(&numbers, &mut bytes, read)?;
        }
        let Some((old, precision)) = self.element.precisions() else { return Ok(bytes) };
        if old != precision {
            bytes = cast(&bytes, old, precision);
        }
        if let Some(low_rank) = self.low_rank {
            low_rank.add(self.new, numbers.start, precision, &mut bytes, new)?;
        }
        Ok(bytes)
    }

    /// Whether a boat would read this view.
    pub fn is_sound(&self) -> bool {
        let is_reread = self.is_transposed || matches!(self.element, Element::Varints { .. });
        let most = if is_reread { Self::MAX_REREAD } else { u64::MAX };
        let len = area(self.old).checked_mul(self.element.old_width().bytes() as u64);
        len.is_some_and(|len| len > 0 && len <= most && self.start.checked_add(len).is_some())
    }

    fn offset(&self, number: u64) -> u64 {
        self.start + number * self.element.old_width().bytes() as u64
    }

    /// `read` gives numbers of the old tensor, as it is stored.
    fn gather_rows(&self, numbers: &Range<u64>, into: &mut [u8], read: Reader) -> io::Result<()> {
        let (mut rows, mut old_columns, mut columns) =
            (self.old[0].into(), self.old[1].into(), self.new[1].into());
        if old_columns == columns {
            // The rows line up, so the tensors are read as one row each.
            (rows, old_columns, columns) = (1, area(self.old), area(self.new));
        }
        for row in numbers.start / columns..numbers.end.div_ceil(columns).min(rows) {
            let first = row * columns;
            let part =
                numbers.start.saturating_sub(first)..(numbers.end - first).min(columns).min(old_columns);
            if !part.is_empty() {
                let old = read(row * old_columns + part.start..row * old_columns + part.end)?;
                let at = (first + part.start - numbers.start) as usize * self.element.old_width().bytes();
                into[at..][..old.len()].copy_from_slice(&old);
            }
        }
        Ok(())
    }

    /// As [`Self::gather_rows`], but the old tensor is stored column after column.
    fn gather_columns(&self, numbers: &Range<u64>, into: &mut [u8], read: Reader) -> io::Result<()> {
        let (height, columns) = (u64::from(self.old[0]), u64::from(self.new[1]));
        let width = self.element.old_width().bytes();
        let rows = numbers.start / columns..numbers.end.div_ceil(columns).min(height);
        let shared = if rows.is_empty() { 0 } else { columns.min(self.old[1].into()) };
        let stride = height * width as u64;
        let at_once = if stride <= SHORT_ROW { READ_SIZE / stride } else { 1 };
        for first in (0..shared).step_by(at_once as usize) {
            let (last, start) = (shared.min(first + at_once) - 1, first * height + rows.start);
            let old = read(start..last * height + rows.end)?;
            for (row, column) in rows.clone().flat_map(|row| (first..=last).map(move |column| (row, column)))
            {
                let (to, from) = (row * columns + column, (column * height + row - start) as usize * width);
                if numbers.contains(&to) {
                    into[(to - numbers.start) as usize * width..][..width]
                        .copy_from_slice(&old[from..][..width]);
                }
            }
        }
        Ok(())
    }
}

fn area([rows, columns]: [u32; 2]) -> u64 {
    u64::from(rows) * u64::from(columns)
}

fn cast(numbers: &[u8], from: Precision, to: Precision) -> Vec<u8> {
    let mut cast = vec![0; numbers.len() / from.width().bytes() * to.width().bytes()];
    for (number, value) in cast.chunks_exact_mut(to.width().bytes()).zip(from.values(numbers)) {
        to.write(value, number);
    }
    cast
}
