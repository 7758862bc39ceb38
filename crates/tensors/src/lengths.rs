//! Formats whose tensors are not read, but which say where they end. Each is known by its signature.

use std::{iter, ops::Range};

use bytes::Buf;
use driftnet_release::ModelSource;

use crate::{Parsed, reader::read_up_to, tflite};

/// `head` is the start of the file at `place`.
pub fn ensure_whole(model: &dyn ModelSource, place: &Range<u64>, head: &[u8]) -> Parsed<()> {
    if head.starts_with(b"PK\x03\x04") {
        return ensure_zip_ends(model, place);
    }
    if head.get(4..8) == Some(b"TFL3") {
        return tflite::ensure_whole(model, place);
    }
    let (stated, held) = (hdf5_end(model, place)?.max(tensorrt_end(model, place)?), place.end - place.start);
    if held < stated { Err(format!("it is cut short by {} bytes", stated - held).into()) } else { Ok(()) }
}

/// PyTorch, Keras and NumPy save zip archives. One that is whole ends in a record of 22 bytes, and perhaps a comment.
///
/// An archive inside it has such a record too, but only the file's own gives the place of a directory in the file.
fn ensure_zip_ends(model: &dyn ModelSource, place: &Range<u64>) -> Parsed<()> {
    const RECORD_SIZE: usize = 22;
    /// In the form for large archives, this comes before the record, and points to a wider one.
    const LOCATOR_SIZE: usize = 20;
    let most = (LOCATOR_SIZE + RECORD_SIZE) as u64 + u64::from(u16::MAX);
    let tail = model.read(place.start.max(place.end.saturating_sub(most))..place.end)?;
    for (at, record) in tail.windows(RECORD_SIZE).enumerate() {
        let comment = usize::from((&record[20..]).get_u16_le());
        if !record.starts_with(b"PK\x05\x06") || at + RECORD_SIZE + comment > tail.len() {
            continue;
        }
        let (target, signature) = match tail[..at].last_chunk::<LOCATOR_SIZE>() {
            Some(locator @ [b'P', b'K', 6, 7, ..]) => ((&locator[8..]).get_u64_le(), b"PK\x06\x06"),
            _ => ((&record[16..]).get_u32_le().into(), b"PK\x01\x02"),
        };
        if read_up_to(model, place, target, 4)?.starts_with(signature) {
            return Ok(());
        }
    }
    Err("it is a zip archive that is cut short".into())
}

/// Where a TensorRT engine says that it ends, or 0 for any other file. NVIDIA does not publish the header, so this goes by
/// engines of TensorRT 8.6 and 10.0.
fn tensorrt_end(model: &dyn ModelSource, place: &Range<u64>) -> Parsed<u64> {
    const HEADER: u64 = 24;
    // Ultralytics puts a JSON object in front, after its length.
    let start = match read_up_to(model, place, 0, 5)?[..] {
        [a, b, c, d, b'{'] => 4 + u64::from(u32::from_le_bytes([a, b, c, d])),
        _ => 0,
    };
    let header = read_up_to(model, place, start, HEADER)?;
    let stated = header.get(16..).and_then(|mut it| it.try_get_u64_le().ok());
    Ok(start.saturating_add(match (header.get(..8), stated) {
        (Some(b"ftrt\0\0\0\0" | b"ptrt\0\0\0\0"), None) => HEADER,
        // The outer header counts itself. The inner one, which is all that an older engine has, does not.
        (Some(b"ftrt\0\0\0\0"), Some(len)) if header[8] == 1 => len,
        (Some(b"ptrt\0\0\0\0"), Some(len)) => len.saturating_add(HEADER),
        _ => return Ok(0),
    }))
}

/// Keras saves HDF5 files, whose superblock says where they end. It comes first, or after a user block whose size is a
/// power of two from 512. Returns 0 for any other file.
fn hdf5_end(model: &dyn ModelSource, place: &Range<u64>) -> Parsed<u64> {
    let starts = iter::once(0).chain((9..64).map(|power| 1 << power));
    for start in starts.take_while(|&start| start < place.end - place.start) {
        if let Some(len) = hdf5_length(&read_up_to(model, place, start, 64)?) {
            return Ok(start.saturating_add(len));
        }
    }
    Ok(0)
}

/// The bytes from the superblock to the end. Only addresses of eight bytes are read.
fn hdf5_length(superblock: &[u8]) -> Option<u64> {
    let (width_at, base_at) = match superblock.strip_prefix(b"\x89HDF\r\n\x1a\n")?.first()? {
        0 => (13, 24),
        1 => (13, 28),
        2 | 3 => (9, 12),
        _ => return None,
    };
    let address = |at: usize| superblock.get(at..)?.try_get_u64_le().ok();
    address(base_at + 16)?.checked_sub(address(base_at)?).filter(|_| superblock[width_at] == 8)
}
