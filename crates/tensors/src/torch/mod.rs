//! `torch.save` writes a pickle that describes the tensors, and apart from it the storages that hold their numbers.
//!
//! Since PyTorch 1.6 these are the entries of a zip archive. Before that, they lay end to end.

mod archive;
mod pickle;

use std::{collections::BTreeMap, error::Error, ops::Range};

use driftnet_release::ModelSource;

use self::pickle::{Described, Scan};
use crate::{Parsed, Tensor, Unknown, float::Float, kind::Kind, reader::read_up_to};

/// A pickle has about 100 bytes for each tensor.
const MAX_PICKLE_SIZE: u64 = 16 << 20;

/// The pickled number with which the older format begins, after the pickle's own version and any frame.
const OLD_MAGIC: &[u8] = b"\x8a\x0a\x6c\xfc\x9c\x46\xf9\x20\x6a\xa8\x50\x19";

const MAX_BEFORE_MAGIC: usize = 11;

/// A file that PyTorch did not write has no tensors, and is no error.
pub(super) fn tensors(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    let head = read_up_to(model, file, 0, (MAX_BEFORE_MAGIC + OLD_MAGIC.len()) as u64)?;
    match &head[..] {
        [b'P', b'K', 3, 4, ..] => archive::tensors(model, file).map_err(unknown),
        _ if is_of_the_older_format(&head) => end_to_end(model, file),
        _ => Ok(Vec::new()),
    }
}

pub(super) fn is_of_the_older_format(head: &[u8]) -> bool {
    matches!(head, [0x80, _, 0x95, _, _, _, _, _, _, _, _, rest @ ..] | [0x80, _, rest @ ..] if rest.starts_with(OLD_MAGIC))
}

fn unknown(error: Box<dyn Error>) -> Box<dyn Error> {
    Unknown(error.to_string()).into()
}

/// Five pickles come first, of which the fourth is the model. Each storage then follows its length, in order of key.
fn end_to_end(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    let (head, size) =
        (model.read(file.start..file.end.min(file.start + MAX_PICKLE_SIZE))?, file.end - file.start);
    let mut rest = &head[..];
    let scans = (0..5).map(|_| Scan::of(&mut rest)).collect::<Parsed<Vec<_>>>();
    let scan = if size > MAX_PICKLE_SIZE { scans.map_err(unknown) } else { scans }?.swap_remove(3);
    let (mut end, mut storages) = ((head.len() - rest.len()) as u64, BTreeMap::new());
    for (key, storage) in
        scan.storages.iter().map(|storage| (storage.key, storage)).collect::<BTreeMap<_, _>>()
    {
        let kind =
            kind(storage.class).ok_or_else(|| Unknown("a storage is of a class that is not known".into()))?;
        let start = end.saturating_add(8);
        end = start.saturating_add(storage.count.saturating_mul(kind.bytes()));
        storages.insert(key, start..end);
    }
    if end > size {
        return Err(format!("it is cut short by {} bytes", end - size).into());
    }
    let tensors = scan.tensors.iter().filter_map(|it| locate(it, storages.get(&it.storage)?, file));
    tensors.collect::<Parsed<_>>().map_err(unknown)
}

/// `name` is that of a class of storage, or of a type.
fn kind(name: &str) -> Option<Kind> {
    Some(match name.trim_end_matches("Storage") {
        "Double" => Kind::float(Float::F64),
        "Float" => Kind::float(Float::F32),
        "Half" => Kind::float(Float::F16),
        "BFloat16" => Kind::float(Float::BF16),
        "float8_e5m2" => Kind::float(Float::E5M2),
        "float8_e4m3fn" => Kind::float(Float::E4M3),
        "float8_e4m3fnuz" | "float8_e5m2fnuz" => Kind::float(Float::FNUZ),
        "float8_e8m0fnu" => Kind::float(Float::E8M0),
        "ComplexDouble" => Kind::complex(Float::F64),
        "ComplexFloat" => Kind::complex(Float::F32),
        "complex32" => Kind::complex(Float::F16),
        "Long" | "uint64" => Kind::other(8),
        "Int" | "QInt32" | "uint32" => Kind::other(4),
        "Short" | "uint16" => Kind::other(2),
        "Char" | "Byte" | "Bool" | "QInt8" | "QUInt8" | "Untyped" => Kind::BYTES,
        _ => return None,
    })
}

/// A tensor's axes are taken in the order in which they are stored. One that skips numbers stands for its whole storage.
fn locate(tensor: &Described, storage: &Range<u64>, file: &Range<u64>) -> Option<Parsed<Tensor>> {
    let element = kind(tensor.element)?;
    let mut axes: Vec<_> = tensor.axes.iter().filter(|axis| axis.len != 1).collect();
    axes.sort_by_key(|axis| axis.stride);
    let dense = axes
        .iter()
        .try_fold(1, |count: u64, axis| count.checked_mul(axis.len).filter(|_| axis.stride == count));
    let Some(count) = dense else {
        return Some(Tensor::new(tensor.name, element, [], file, storage.clone()));
    };
    let place = |number: u64| storage.start.saturating_add(number.saturating_mul(element.bytes()));
    let within = place(tensor.offset)..place(tensor.offset.saturating_add(count)).min(storage.end);
    Some(Tensor::new(tensor.name, element, axes.iter().rev().map(|axis| axis.len), file, within))
}
