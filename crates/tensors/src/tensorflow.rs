//! A TensorFlow checkpoint, which every SavedModel has. `NAME.index` gives each tensor's place in `NAME.data-*`.
//!
//! The index is one of LevelDB's tables: blocks of sorted entries, a block that lists those, and a footer that points to it.

use std::{ops::Range, path::Path};

use driftnet_release::ModelSource;
use prost::{Message, encoding::decode_varint};

use crate::{Parsed, Tensor, Unknown, file_beside, float::Float, kind::Kind, reader::read_up_to};

const MAGIC: [u8; 8] = 0xdb47_7524_8b80_fb57_u64.to_le_bytes();
const FOOTER_SIZE: u64 = 48;
/// TensorFlow ends a block at 256 KiB.
const MAX_BLOCK_SIZE: u64 = 16 << 20;
const MAX_NAME: usize = 4096;

/// The value of the first entry, whose key is empty.
#[derive(Message)]
struct Header {
    #[prost(int32, tag = "1")]
    shards: i32,
    #[prost(bool, tag = "2")]
    is_big_endian: bool,
}

#[derive(Message)]
struct Entry {
    #[prost(int32, tag = "1")]
    element: i32,
    #[prost(message, tag = "2")]
    shape: Option<Shape>,
    #[prost(int32, tag = "3")]
    shard: i32,
    #[prost(uint64, tag = "4")]
    offset: u64,
    #[prost(uint64, tag = "5")]
    size: u64,
}

#[derive(Message)]
struct Shape {
    #[prost(message, repeated, tag = "2")]
    axes: Vec<Axis>,
}

#[derive(Message)]
struct Axis {
    #[prost(uint64, tag = "1")]
    len: u64,
}

/// Other programs have files that end in `.index` too. Those have no tensors.
pub(super) fn tensors(model: &dyn ModelSource, path: &str, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    let stem = Path::new(path).file_stem().unwrap_or_default().display();
    let footer = read_up_to(model, file, (file.end - file.start).saturating_sub(FOOTER_SIZE), FOOTER_SIZE)?;
    if !footer.ends_with(&MAGIC) {
        let data = format!("{}.data-00000-of-", &path[..path.len() - ".index".len()]);
        let has_data = model.files().iter().any(|file| file.path.starts_with(&data));
        return if has_data {
            Err("it is a checkpoint's index that is cut short".into())
        } else {
            Ok(Vec::new())
        };
    }
    let (header, entries) =
        read_table(model, file, &footer).map_err(|_| Unknown("it is not a checkpoint's index".into()))?;
    let tensor = |(name, entry): (String, Entry)| {
        let shard = format!("{stem}.data-{:05}-of-{:05}", entry.shard, header.shards);
        let shape = entry.shape.into_iter().flat_map(|shape| shape.axes).map(|axis| axis.len);
        let kind = kind(entry.element).big_endian_if(header.is_big_endian);
        let within = entry.offset..entry.offset.saturating_add(entry.size);
        Tensor::new(&name, kind, shape, &file_beside(model, path, &shard)?, within)
            .map_err(|_| format!("it needs more of {shard:?}, which is cut short").into())
    };
    entries.into_iter().map(tensor).collect()
}

fn read_table(
    model: &dyn ModelSource,
    file: &Range<u64>,
    mut footer: &[u8],
) -> Parsed<(Header, Vec<(String, Entry)>)> {
    // Blocks do not overlap, so a sound table is read only once.
    let mut bytes_left = file.end - file.start;
    let mut block_at = |mut handle: &[u8]| -> Parsed<_> {
        let (start, len) = (decode_varint(&mut handle)?, decode_varint(&mut handle)?.min(MAX_BLOCK_SIZE));
        bytes_left = bytes_left.checked_sub(len).ok_or("its blocks overlap")?;
        let block = read_up_to(model, file, start, len + 1)?;
        Ok(entries_of(block.strip_suffix(&[0]).ok_or("it is compressed")?).ok_or("a block is not valid")?)
    };
    // The first handle is that of a block of filters.
    (0..2).try_for_each(|_| decode_varint(&mut footer).map(drop))?;
    let (mut header, mut entries) = (None, Vec::new());
    for (_, handle) in block_at(footer)? {
        for (key, value) in block_at(&handle)? {
            match &key[..] {
                [] => header = Some(Header::decode(&value[..])?),
                name => entries.push((String::from_utf8_lossy(name).into(), Entry::decode(&value[..])?)),
            }
        }
    }
    Ok((header.ok_or("it has no header")?, entries))
}

/// Each key shares its start with the one before. A list of 32-bit places ends the block, and then their number.
fn entries_of(block: &[u8]) -> Option<Vec<(Vec<u8>, Vec<u8>)>> {
    let (rest, places) = block.split_last_chunk()?;
    let mut rest = &rest[..rest.len().checked_sub(4 * u32::from_le_bytes(*places) as usize)?];
    let (mut entries, mut key) = (Vec::new(), Vec::new());
    while !rest.is_empty() {
        let mut len = || usize::try_from(decode_varint(&mut rest).ok()?).ok();
        let (shared, own, value) = (len().filter(|&it| it <= MAX_NAME)?, len()?, len()?);
        key.truncate(shared);
        key.extend(rest.split_off(..own)?);
        entries.push((key.clone(), rest.split_off(..value)?.to_vec()));
    }
    Some(entries)
}

/// `element` is a number of TensorFlow's `DataType`.
fn kind(element: i32) -> Kind {
    match element {
        1 => Kind::float(Float::F32),
        2 => Kind::float(Float::F64),
        14 => Kind::float(Float::BF16),
        19 => Kind::float(Float::F16),
        3 | 22 => Kind::other(4),
        9 | 23 => Kind::other(8),
        _ => Kind::BYTES,
    }
}
