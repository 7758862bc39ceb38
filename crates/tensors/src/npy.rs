//! A NumPy file is one array. Its header is a Python dictionary, of which only the type and the shape are read.

use std::ops::Range;

use driftnet_release::{ModelSource, Width};

use crate::{Parsed, Tensor, float::Float};

/// NumPy reads no longer header unless it is told to.
const MAX_HEADER_SIZE: u64 = 10_000;

/// An array of objects or of records has no plain layout, and gives no tensor.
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
    let Some((width, float, shape)) = layout(&header) else { return Ok(Vec::new()) };
    let bytes = shape.iter().copied().fold(width.bytes() as u64, u64::saturating_mul);
    Ok(vec![Tensor::new("array", (width, float), shape, file, data..data.saturating_add(bytes))?])
}

/// The header is such as `{'descr': '<f4', 'fortran_order': False, 'shape': (3), }`.
fn layout(header: &str) -> Option<(Width, Option<Float>, Vec<u64>)> {
    let between = |start, end| Some(header.split_once(start)?.1.split_once(end)?.0);
    let (width, float) = match between("'descr': '", '\'')? {
        "<f2" => (Width::Two, Some(Float::F16)),
        "<f4" => (Width::Four, Some(Float::F32)),
        "<f8" => (Width::Eight, Some(Float::F64)),
        "|i1" | "|u1" | "|b1" => (Width::One, None),
        "<i2" | "<u2" => (Width::Two, None),
        "<i4" | "<u4" => (Width::Four, None),
        "<i8" | "<u8" => (Width::Eight, None),
        _ => return None,
    };
    let sizes = between("'shape': (", ')')?.split_terminator(',');
    Some((width, float, sizes.map(|size| size.trim().parse().ok()).collect::<Option<_>>()?))
}
