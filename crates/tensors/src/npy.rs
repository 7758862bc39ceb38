//! A NumPy file is one array. Its header is a Python dictionary, with the type, the order and the shape.

use std::ops::Range;

use driftnet_release::ModelSource;

use crate::{Parsed, Tensor, float::Float, kind::Kind};

/// The file gives its array no name.
pub(super) const NAME: &str = "array";

/// NumPy reads no longer header unless it is told to.
const MAX_HEADER_SIZE: u64 = 10_000;

/// An array of objects is a pickle, and gives no tensor.
pub(super) fn tensors(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    let head = model.read(file.start..file.end.min(file.start + MAX_HEADER_SIZE))?;
    let (start, len) = match head.strip_prefix(b"\x93NUMPY") {
        Some(&[1, _, a, b, ..]) => (10, u32::from_le_bytes([a, b, 0, 0])),
        Some(&[_, _, a, b, c, d, ..]) => (12, u32::from_le_bytes([a, b, c, d])),
        _ => return Err("it is cut short within its header, or is not a NumPy file".into()),
    };
    let data = start + u64::from(len);
    if data > file.end - file.start {
        return Err("it is cut short within its header".into());
    }
    let header = String::from_utf8_lossy(&head[start as usize..head.len().min(data as usize)]);
    let Some((kind, bytes, shape)) = layout(&header) else { return Ok(Vec::new()) };
    Ok(vec![Tensor::new(NAME, kind, shape, file, data..data.saturating_add(bytes))?])
}

/// The array's kind, its bytes, and its axes in the order in which they are stored.
///
/// The header is such as `{'descr': '<f4', 'fortran_order': False, 'shape': (3,), }`. The type of a record is a list,
/// such as `[('id', '<i8'), ('box', '<f4', (4,))]`.
fn layout(header: &str) -> Option<(Kind, u64, Vec<u64>)> {
    let texts: Vec<_> = header.split('\'').skip(1).collect();
    if texts.contains(&"|O") {
        return None;
    }
    let field = |&[code, after]: &[&str; 2]| {
        let (kind, size) = element(code)?;
        Some((
            kind,
            after.strip_prefix(", (").and_then(axes).into_iter().flatten().fold(size, u64::saturating_mul),
        ))
    };
    let fields = texts.as_chunks().0.iter().filter_map(field);
    let (kind, size) = fields.reduce(|(_, sum), (_, size)| (Kind::BYTES, sum.saturating_add(size)))?;
    let mut shape = axes(header.split_once("'shape': (")?.1)?;
    if header.contains("'fortran_order': True") {
        shape.reverse();
    }
    Some((kind, shape.iter().copied().fold(size, u64::saturating_mul), shape))
}

/// Reads a tuple of numbers, from just after its opening bracket.
fn axes(text: &str) -> Option<Vec<u64>> {
    text.split_once(')')?.0.split_terminator(',').map(|size| size.trim().parse().ok()).collect()
}

/// The kind and the bytes of a type such as `<f4` or `<M8[ns]`: a byte order, a letter and a size.
fn element(code: &str) -> Option<(Kind, u64)> {
    let (letter, size) = code.strip_prefix(['<', '>', '|'])?.split_at_checked(1)?;
    let size: u32 = size.split('[').next()?.parse().ok()?;
    let kind = match (letter, size) {
        ("f", 2) => Kind::float(Float::F16),
        ("f", 4) => Kind::float(Float::F32),
        ("f", 8) => Kind::float(Float::F64),
        ("c", 8) => Kind::complex(Float::F32),
        ("c", 16) => Kind::complex(Float::F64),
        ("U", _) => return Some((Kind::other(4), 4 * u64::from(size))),
        _ => Kind::other(size as usize),
    };
    Some((kind.big_endian_if(code.starts_with('>')), size.into()))
}
