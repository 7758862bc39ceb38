//! A TFLite file is a FlatBuffer, which does not state its length. It is whole if all that it points to lies within it.

use std::ops::Range;

use driftnet_release::ModelSource;

use self::Shape::{Buffer, Numbers, Table, Tables};
use crate::{Parsed, Tensor, float::Float, kind::Kind, reader::read_up_to};

/// What an offset points to.
#[derive(Clone, Copy)]
enum Shape {
    /// A vector of numbers, each of so many bytes.
    Numbers(u64),
    /// A table, with the numbers and shapes of those fields that are offsets.
    Table(&'static [(u64, Shape)]),
    Tables(&'static Shape),
    /// A table with a tensor's data, or else with the place and length of data that follows the FlatBuffer.
    Buffer,
}

const TEXT: Shape = Numbers(1);
const NAMED: Shape = Table(&[(0, TEXT)]);
/// Its minima, maxima, scales and zero points.
const QUANTISATION: Shape = Table(&[(0, Numbers(4)), (1, Numbers(4)), (2, Numbers(4)), (3, Numbers(8))]);
const TENSOR: Shape = Table(&[(0, Numbers(4)), (3, TEXT), (4, QUANTISATION), (7, Numbers(4))]);
/// Its inputs, its outputs, and two kinds of options.
const OPERATOR: Shape = Table(&[(1, Numbers(4)), (2, Numbers(4)), (4, Table(&[])), (5, Numbers(1))]);
const GRAPH: Shape =
    Table(&[(0, Tables(&TENSOR)), (1, Numbers(4)), (2, Numbers(4)), (3, Tables(&OPERATOR)), (4, TEXT)]);
const OPERATOR_CODE: Shape = Table(&[(1, TEXT)]);
const SIGNATURE: Shape = Table(&[(0, Tables(&NAMED)), (1, Tables(&NAMED)), (2, TEXT)]);
const MODEL: Shape = Table(&[
    (1, Tables(&OPERATOR_CODE)),
    (2, Tables(&GRAPH)),
    (3, TEXT),
    (4, Tables(&Buffer)),
    (6, Tables(&NAMED)),
    (7, Tables(&SIGNATURE)),
]);

pub(crate) fn ensure_whole(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<()> {
    Walk { model, file, offsets_left: file.end - file.start }.follow(0, MODEL)
}

/// The constant tensors of floats. They serve only to look for NaN, so they have no shapes.
pub(crate) fn floats(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    /// A name is only shown, and compared with the base's.
    const LONGEST_NAME: u64 = 512;
    // This also bounds the work below.
    ensure_whole(model, file)?;
    let walk = Walk { model, file, offsets_left: 0 };
    let root = walk.number(0, 4)?;
    let (buffers, mut tensors) = (walk.tables(root, 4)?, Vec::new());
    for graph in walk.tables(root, 2)? {
        for tensor in walk.tables(graph, 0)? {
            let format = match walk.scalar(tensor, 1, 1)? {
                0 => Float::F32,
                1 => Float::F16,
                18 => Float::BF16,
                _ => continue,
            };
            let Some(&buffer) = buffers.get(walk.scalar(tensor, 2, 4)? as usize) else { continue };
            let mut data = walk.vector(buffer, 0, 1)?;
            if data.is_empty() {
                let start = walk.scalar(buffer, 1, 8)?;
                data = start..start + walk.scalar(buffer, 2, 8)?;
            }
            let name = walk.vector(tensor, 3, 1)?;
            let name = read_up_to(model, file, name.start, (name.end - name.start).min(LONGEST_NAME))?;
            tensors.push(Tensor::new(&String::from_utf8_lossy(&name), Kind::float(format), [], file, data)?);
        }
    }
    tensors.retain(|tensor| !tensor.range.is_empty());
    Ok(tensors)
}

struct Walk<'a> {
    model: &'a dyn ModelSource,
    file: &'a Range<u64>,
    /// Tables can be shared, so a small file could otherwise take very long.
    offsets_left: u64,
}

impl Walk<'_> {
    fn ensure_reaches(&self, end: u64) -> Parsed<()> {
        if end > self.file.end - self.file.start {
            Err("it is a TFLite file that is cut short".into())
        } else {
            Ok(())
        }
    }

    fn number(&self, at: u64, len: u64) -> Parsed<u64> {
        self.ensure_reaches(at + len)?;
        let bytes = self.model.read(self.file.start + at..self.file.start + at + len)?;
        Ok(bytes.iter().rfold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    /// Checks what the offset at `at` points to.
    fn follow(&mut self, at: u64, shape: Shape) -> Parsed<()> {
        self.offsets_left = self.offsets_left.checked_sub(1).ok_or("it has more offsets than bytes")?;
        let start = at + self.number(at, 4)?;
        match shape {
            Numbers(width) => self.ensure_reaches(start + 4 + width * self.number(start, 4)?),
            Tables(shape) => {
                (1..=self.number(start, 4)?).try_for_each(|it| self.follow(start + 4 * it, *shape))
            }
            Table(fields) => {
                self.ensure_reaches(start + self.number(self.directory(start)? + 2, 2)?)?;
                fields.iter().try_for_each(|&(number, shape)| {
                    self.field(start, number)?.map_or(Ok(()), |at| self.follow(at, shape))
                })
            }
            Buffer => {
                self.ensure_reaches(self.scalar(start, 1, 8)?.saturating_add(self.scalar(start, 2, 8)?))?;
                self.follow(at, Table(&[(0, Numbers(1))]))
            }
        }
    }

    /// A field of `len` bytes, which is 0 if the table lacks it.
    fn scalar(&self, table: u64, number: u64, len: u64) -> Parsed<u64> {
        self.field(table, number)?.map_or(Ok(0), |at| self.number(at, len))
    }

    /// The place of the items of a field that is a vector.
    fn vector(&self, table: u64, number: u64, width: u64) -> Parsed<Range<u64>> {
        let Some(at) = self.field(table, number)? else { return Ok(0..0) };
        let start = at + self.number(at, 4)?;
        Ok(start + 4..start + 4 + width * self.number(start, 4)?)
    }

    fn tables(&self, table: u64, number: u64) -> Parsed<Vec<u64>> {
        self.vector(table, number, 4)?.step_by(4).map(|at| Ok(at + self.number(at, 4)?)).collect()
    }

    /// The place of a table's vtable, which has its own length, the table's, and then the place of each field.
    fn directory(&self, table: u64) -> Parsed<u64> {
        let back = i64::from(self.number(table, 4)? as i32);
        Ok(table.checked_add_signed(-back).ok_or("a table of it lies before its start")?)
    }

    fn field(&self, table: u64, number: u64) -> Parsed<Option<u64>> {
        let (directory, entry) = (self.directory(table)?, 4 + 2 * number);
        let place = if entry < self.number(directory, 2)? { self.number(directory + entry, 2)? } else { 0 };
        Ok((place > 0).then_some(table + place))
    }
}
