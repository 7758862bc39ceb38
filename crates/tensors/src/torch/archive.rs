//! PyTorch's zip archives. Each has an entry for every storage, and others that describe the tensors in them.

use std::{collections::BTreeMap, ops::Range};

use driftnet_release::ModelSource;
use serde_json::Value;
use zip::{CompressionMethod, ZipArchive};

use super::{
    MAX_PICKLE_SIZE, locate,
    pickle::{Axis, Described, Key, Scan},
};
use crate::{
    Parsed, Tensor,
    reader::{FileReader, read_up_to},
};

/// The place of each entry in the file, by its name within the archive's one folder. One that is compressed has none.
type Entries = BTreeMap<String, Option<Range<u64>>>;

pub fn tensors(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    let (entries, mut tensors) = (entries(model, file)?, Vec::new());
    // PyTorch itself loads no archive without this entry.
    if !entries.contains_key("version") && !entries.contains_key(".data/version") {
        return Ok(tensors);
    }
    let place = |name: &str| entries.get(name).cloned().flatten();
    let read = |name: &str| -> Parsed<_> {
        let place = place(name).filter(|place| place.end - place.start <= MAX_PICKLE_SIZE);
        let place = place.ok_or("its list of tensors is compressed, or too large")?;
        Ok(read_up_to(model, file, place.start, place.end - place.start)?)
    };
    let mut add = |described: Vec<Described>, folder: &str, ending: &str| -> Parsed<()> {
        for tensor in described {
            let storage = place(&format!("{folder}/{}{ending}", tensor.storage));
            tensors.extend(storage.and_then(|storage| locate(&tensor, &storage, file)).transpose()?);
        }
        Ok(())
    };
    let is_package = entries.contains_key(".data/extern_modules");
    // A frozen TorchScript module has its weights in `constants`.
    for folder in ["data", "constants"] {
        let name = format!("{folder}.pkl");
        if place(&name).is_some() || folder == "data" && entries.contains_key(&name) {
            add(Scan::of(&mut &read(&name)?[..])?.tensors, folder, "")?;
        }
    }
    for name in entries.keys() {
        if name.starts_with("data/weights/") && name.ends_with("_config.json") {
            let list: Value = serde_json::from_slice(&read(name)?)?;
            add(
                list["config"].as_object().into_iter().flatten().filter_map(exported).collect(),
                "data/weights",
                "",
            )?;
        } else if is_package && !name.starts_with(".data/") {
            // `torch.package` lets its user name the pickles, and store anything else beside them.
            let bytes = read(name).unwrap_or_default();
            add(Scan::of(&mut &bytes[..]).unwrap_or_default().tensors, ".data", ".storage")?;
        }
    }
    let is_big_endian = read("byteorder").is_ok_and(|order| order == "big");
    tensors.iter_mut().for_each(|tensor| tensor.kind = tensor.kind.big_endian_if(is_big_endian));
    Ok(tensors)
}

fn entries(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<Entries> {
    let (mut archive, mut entries) = (ZipArchive::new(FileReader::buffered(model, file))?, Entries::new());
    for number in 0..archive.len() {
        let entry = archive.by_index_raw(number)?;
        let start = entry.data_start().ok_or("an entry of its archive has no place")?;
        let place = start..start.saturating_add(entry.size());
        let is_readable =
            entry.compression() == CompressionMethod::Stored && place.end <= file.end - file.start;
        if let Some((_, name)) = String::from_utf8_lossy(entry.name_raw()).split_once('/') {
            entries.insert(name.to_owned(), is_readable.then_some(place));
        }
    }
    Ok(entries)
}

/// `torch.export` describes a tensor in JSON, where a type has a number.
fn exported<'a>((name, entry): (&'a String, &'a Value)) -> Option<Described<'a>> {
    let meta = (entry["use_pickle"] == false).then_some(&entry["tensor_meta"])?;
    let element = match meta["dtype"].as_u64()? {
        1 | 2 | 12 => "Byte",
        3 | 28 => "Short",
        4 | 34 => "Int",
        5 | 35 => "Long",
        6 => "Half",
        7 => "Float",
        8 => "Double",
        9 => "complex32",
        10 => "ComplexFloat",
        11 => "ComplexDouble",
        13 => "BFloat16",
        29 => "float8_e4m3fn",
        30 => "float8_e5m2",
        31 => "float8_e4m3fnuz",
        32 => "float8_e5m2fnuz",
        33 => "float8_e8m0fnu",
        _ => return None,
    };
    let number = |value: &Value| value["as_int"].as_u64();
    let axes = meta["sizes"].as_array()?.iter().zip(meta["strides"].as_array()?);
    let axes = axes.map(|(len, stride)| Some(Axis { len: number(len)?, stride: number(stride)? }));
    let (storage, offset) = (Key::Name(entry["path_name"].as_str()?), number(&meta["storage_offset"])?);
    Some(Described { name, storage, element, offset, axes: axes.collect::<Option<_>>()? })
}
