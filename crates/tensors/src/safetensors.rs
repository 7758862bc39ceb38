//! A safetensors file is the length of its header, the header in JSON, and the data. Only the header is read.

use std::ops::Range;

use driftnet_release::{ModelSource, Width};
use safetensors::{Dtype, tensor::Metadata};

use crate::{Parsed, Tensor, float::Float};

const PREFIX_SIZE: u64 = 8;

/// The format's own limit.
const MAX_HEADER_SIZE: u64 = 100_000_000;

pub(super) fn tensors(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    let room = (file.end - file.start).checked_sub(PREFIX_SIZE).ok_or("it has no header")?;
    let prefix = model.read(file.start..file.start + PREFIX_SIZE)?;
    let header_len = u64::from_le_bytes(prefix[..].try_into()?);
    if header_len > room.min(MAX_HEADER_SIZE) {
        return Err("it is cut short within its header, or is not a safetensors file".into());
    }
    let data = file.start + PREFIX_SIZE + header_len..file.end;
    let header: Metadata = serde_json::from_slice(&model.read(file.start + PREFIX_SIZE..data.start)?)
        .map_err(|error| format!("its header is not valid ({})", error.to_string().escape_debug()))?;
    match (header.data_len() as u64, data.end - data.start) {
        (named, held) if held < named => {
            return Err(format!("it is cut short by {} bytes", named - held).into());
        }
        (named, held) if held > named => {
            return Err(format!("it has {} bytes after its last tensor", held - named).into());
        }
        (0, _) => return Err("it holds no weights".into()),
        _ => {}
    }
    let tensor = |name: &String| {
        let info = header.info(name).expect("the header listed it");
        let width = match info.dtype.bitsize() {
            16 => Width::Two,
            32 => Width::Four,
            64 => Width::Eight,
            _ => Width::One,
        };
        Tensor::new(
            name,
            width,
            float(info.dtype),
            &data,
            info.data_offsets.0 as u64..info.data_offsets.1 as u64,
        )
    };
    header.offset_keys().iter().map(tensor).collect()
}

fn float(dtype: Dtype) -> Option<Float> {
    Some(match dtype {
        Dtype::F64 => Float::F64,
        Dtype::F32 | Dtype::C64 => Float::F32,
        Dtype::F16 => Float::F16,
        Dtype::BF16 => Float::BF16,
        Dtype::F8_E5M2 => Float::E5M2,
        Dtype::F8_E4M3 => Float::E4M3,
        Dtype::F8_E4M3FNUZ | Dtype::F8_E5M2FNUZ => Float::FNUZ,
        Dtype::F8_E8M0 => Float::E8M0,
        _ => return None,
    })
}
