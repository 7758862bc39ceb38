//! Formats whose tensors are not read, but which say where they end. Each is known by its first bytes.

use std::ops::Range;

use driftnet_release::ModelSource;

use crate::{Parsed, tflite};

/// `head` is the start of the file at `place`.
pub fn ensure_whole(model: &dyn ModelSource, place: &Range<u64>, head: &[u8]) -> Parsed<()> {
    if head.starts_with(b"PK\x03\x04") {
        return ensure_zip_ends(model, place);
    }
    if head.get(4..8) == Some(b"TFL3") {
        return tflite::ensure_whole(model, place);
    }
    let (stated, held) = (hdf5_length(head).unwrap_or(0), place.end - place.start);
    if held < stated { Err(format!("it is cut short by {} bytes", stated - held).into()) } else { Ok(()) }
}

/// PyTorch, Keras and NumPy save zip archives. One that is whole ends in a record of 22 bytes, and perhaps a comment.
fn ensure_zip_ends(model: &dyn ModelSource, place: &Range<u64>) -> Parsed<()> {
    const RECORD_SIZE: usize = 22;
    let most = RECORD_SIZE as u64 + u64::from(u16::MAX);
    let tail = model.read(place.start.max(place.end.saturating_sub(most))..place.end)?;
    let is_end = |(at, record): (usize, &[u8])| {
        let comment = usize::from(u16::from_le_bytes([record[20], record[21]]));
        record.starts_with(b"PK\x05\x06") && at + RECORD_SIZE + comment <= tail.len()
    };
    match tail.windows(RECORD_SIZE).enumerate().any(is_end) {
        true => Ok(()),
        false => Err("it is a zip archive that is cut short".into()),
    }
}

/// Keras saves HDF5 files, whose superblock has the address of their end. Only addresses of eight bytes are read.
fn hdf5_length(head: &[u8]) -> Option<u64> {
    let (width_at, end_at) = match head.strip_prefix(b"\x89HDF\r\n\x1a\n")?.first()? {
        0 => (13, 40),
        1 => (13, 44),
        2 | 3 => (9, 28),
        _ => return None,
    };
    let end = u64::from_le_bytes(*head.get(end_at..)?.first_chunk()?);
    (head[width_at] == 8).then_some(end)
}
