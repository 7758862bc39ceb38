//! `torch.save` writes a pickle that describes the tensors, and apart from it the storages that hold their numbers.
//!
//! Since PyTorch 1.6 these are the entries of a zip archive. Before that, they lay end to end.

mod pickle;

use std::{collections::BTreeMap, ops::Range};

use driftnet_release::{ModelSource, Width};
use zip::{CompressionMethod, ZipArchive};

use self::pickle::{Described, Scan};
use crate::{Parsed, Tensor, Unknown, float::Float, reader::FileReader};

/// A pickle has about 100 bytes for each tensor.
const MAX_PICKLE_SIZE: u64 = 16 << 20;

/// The pickled number with which the older format begins, after the pickle's own version.
const OLD_MAGIC: &[u8] = b"\x8a\x0a\x6c\xfc\x9c\x46\xf9\x20\x6a\xa8\x50\x19";

/// The place of each storage in its file, by key.
type Storages = BTreeMap<String, Range<u64>>;

/// Other programs use the same endings, so a file that PyTorch did not write has no tensors and is no error.
pub(super) fn tensors(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    let head = model.read(file.start..file.end.min(file.start + 2 + OLD_MAGIC.len() as u64))?;
    let found = match &head[..] {
        [b'P', b'K', 3, 4, ..] => in_archive(model, file),
        [0x80, _, magic @ ..] if magic == OLD_MAGIC => end_to_end(model, file),
        _ => Ok(Vec::new()),
    };
    // A pickle may hold anything, so one that is not understood here may still be sound.
    found.map_err(|error| Unknown(error.to_string()).into())
}

fn in_archive(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    let mut archive = ZipArchive::new(FileReader::buffered(model, file))?;
    let (mut pickle, mut storages) = (None, Storages::new());
    for number in 0..archive.len() {
        let entry = archive.by_index_raw(number)?;
        let start = entry.data_start().ok_or("an entry of its archive has no place")?;
        let place = start..start.saturating_add(entry.size());
        let is_readable =
            entry.compression() == CompressionMethod::Stored && place.end <= file.end - file.start;
        match String::from_utf8_lossy(entry.name_raw()).split('/').collect::<Vec<_>>()[..] {
            [_, "data.pkl"] if is_readable && entry.size() <= MAX_PICKLE_SIZE => pickle = Some(place),
            [_, "data.pkl"] => return Err("its pickle is compressed, or too large".into()),
            [_, "data", key] if is_readable => _ = storages.insert(key.to_owned(), place),
            _ => {}
        }
    }
    let Some(pickle) = pickle else { return Ok(Vec::new()) };
    let pickle = model.read(file.start + pickle.start..file.start + pickle.end)?;
    Scan::of(&mut &pickle[..])?.tensors.iter().filter_map(|it| locate(it, &storages, file)).collect()
}

/// Five pickles come first, of which the fourth is the model. Each storage then follows its length, in order of key.
fn end_to_end(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    let head = model.read(file.start..file.end.min(file.start + MAX_PICKLE_SIZE))?;
    let mut rest = &head[..];
    let scan = (0..5).map(|_| Scan::of(&mut rest)).collect::<Parsed<Vec<_>>>()?.swap_remove(3);
    let (mut end, mut storages) = ((head.len() - rest.len()) as u64, Storages::new());
    for (key, storage) in
        scan.storages.iter().map(|storage| (storage.key, storage)).collect::<BTreeMap<_, _>>()
    {
        let (width, _) = element(storage.class).ok_or("a storage is of a class that is not known")?;
        let start = end.saturating_add(8);
        end = start.saturating_add(storage.count.saturating_mul(width.bytes() as u64));
        storages.insert(key.to_owned(), start..end);
    }
    scan.tensors.iter().filter_map(|it| locate(it, &storages, file)).collect()
}

fn element(class: &str) -> Option<(Width, Option<Float>)> {
    Some(match class.strip_suffix("Storage")? {
        "Double" => (Width::Eight, Some(Float::F64)),
        "Float" => (Width::Four, Some(Float::F32)),
        "Half" => (Width::Two, Some(Float::F16)),
        "BFloat16" => (Width::Two, Some(Float::BF16)),
        "Long" => (Width::Eight, None),
        "Int" | "QInt32" => (Width::Four, None),
        "Short" => (Width::Two, None),
        "Char" | "Byte" | "Bool" | "QInt8" | "QUInt8" | "Untyped" => (Width::One, None),
        _ => return None,
    })
}

/// A tensor's axes are taken in the order in which they are stored. One that skips numbers stands for its whole storage.
fn locate(tensor: &Described, storages: &Storages, file: &Range<u64>) -> Option<Parsed<Tensor>> {
    let (storage, element) = (storages.get(tensor.storage.key)?, element(tensor.storage.class)?);
    let mut axes: Vec<_> = tensor.axes.iter().filter(|axis| axis.len != 1).collect();
    axes.sort_by_key(|axis| axis.stride);
    let dense = axes
        .iter()
        .try_fold(1, |count: u64, axis| count.checked_mul(axis.len).filter(|_| axis.stride == count));
    let Some(count) = dense else {
        return Some(Tensor::new(tensor.name, element, [], file, storage.clone()));
    };
    let place = |number: u64| storage.start.saturating_add(number.saturating_mul(element.0.bytes() as u64));
    let within = place(tensor.offset)..place(tensor.offset.saturating_add(count)).min(storage.end);
    Some(Tensor::new(tensor.name, element, axes.iter().rev().map(|axis| axis.len), file, within))
}
