//! A safetensors file is the length of its header, the header in JSON, and the data. Only the header is read.

use std::ops::Range;

use driftnet_release::{ModelSource, Width};
use safetensors::tensor::Metadata;

use crate::{Parsed, Tensor};

const PREFIX_SIZE: u64 = 8;

/// The format's own limit.
const MAX_HEADER_SIZE: u64 = 100_000_000;

pub(super) fn tensors(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    let room = (file.end - file.start).checked_sub(PREFIX_SIZE).ok_or("it has no header")?;
    let prefix = model.read(file.start..file.start + PREFIX_SIZE)?;
    let header_len = u64::from_le_bytes(prefix[..].try_into()?);
    if header_len > room.min(MAX_HEADER_SIZE) {
        return Err("its header is too long".into());
    }
    let data = file.start + PREFIX_SIZE + header_len..file.end;
    let header: Metadata = serde_json::from_slice(&model.read(file.start + PREFIX_SIZE..data.start)?)?;
    let tensor = |name: &String| {
        let info = header.info(name).expect("the header listed it");
        let width = match info.dtype.bitsize() {
            16 => Width::Two,
            32 => Width::Four,
            64 => Width::Eight,
            _ => Width::One,
        };
        Tensor::new(name, width, &data, info.data_offsets.0 as u64..info.data_offsets.1 as u64)
    };
    header.offset_keys().iter().map(tensor).collect()
}
