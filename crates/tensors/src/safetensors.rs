//! A safetensors file is the length of its header, the header in JSON, and the data. Only the header is read.

use std::ops::Range;

use bytes::Bytes;
use driftnet_release::ModelSource;
use safetensors::{Dtype, tensor::Metadata};
use serde_json::{Value, json};

use crate::{Contents, Edit, Parsed, Tensor, float::Float, kind::Kind, note};

const PREFIX_SIZE: u64 = 8;

/// The format's own limit.
pub(super) const MAX_HEADER_SIZE: u64 = 100_000_000;

/// The text of the header, and the place of the data.
fn split(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<(Bytes, Range<u64>)> {
    let room = (file.end - file.start).checked_sub(PREFIX_SIZE).ok_or("it has no header")?;
    let prefix = model.read(file.start..file.start + PREFIX_SIZE)?;
    let header_len = u64::from_le_bytes(prefix[..].try_into()?);
    if header_len > room.min(MAX_HEADER_SIZE) {
        return Err("it is cut short within its header, or is not a safetensors file".into());
    }
    let data = file.start + PREFIX_SIZE + header_len..file.end;
    Ok((model.read(file.start + PREFIX_SIZE..data.start)?, data))
}

/// A tensor of a type that is newer than this program is taken for plain bytes.
fn read_header(text: &[u8]) -> serde_json::Result<Metadata> {
    let mut header: serde_json::Map<_, _> = serde_json::from_slice(text)?;
    for tensor in header.values_mut().filter(|tensor| tensor["dtype"].is_string()) {
        if let [Some(start), Some(end)] = [0, 1].map(|at| tensor["data_offsets"][at].as_u64())
            && serde_json::from_value::<Dtype>(tensor["dtype"].clone()).is_err()
        {
            *tensor =
                json!({ "dtype": "U8", "shape": [end.saturating_sub(start)], "data_offsets": [start, end] });
        }
    }
    serde_json::from_value(header.into())
}

pub(super) fn contents(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<Contents> {
    let (text, data) = split(model, file)?;
    let header = read_header(&text)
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
        let (shape, (start, end)) = (info.shape.iter().map(|&len| len as u64), info.data_offsets);
        Tensor::new(name, kind(info.dtype), shape, &data, start as u64..end as u64)
    };
    // A note needs no escapes, so the header has its very bytes.
    let note = header.metadata().as_ref().and_then(|metadata| {
        let note = metadata.get(note::KEY)?;
        let start = file.start + PREFIX_SIZE + str::from_utf8(&text).ok()?.find(note)? as u64;
        Some(start..start + note.len() as u64)
    });
    Ok(Contents { tensors: header.offset_keys().iter().map(tensor).collect::<Parsed<_>>()?, note })
}

/// Writes the header anew. Its places count from its end, so they do not change.
pub(super) fn add_note(model: &dyn ModelSource, file: &Range<u64>, note: String) -> Parsed<Edit> {
    let (text, data) = split(model, file)?;
    let mut header: serde_json::Map<_, _> = serde_json::from_slice(&text)?;
    // Transformers loads a file that has no metadata, but some of its versions refuse metadata that names no format.
    let mut metadata = match header.remove("__metadata__") {
        Some(Value::Object(metadata)) => metadata,
        _ => [("format".into(), "pt".into())].into_iter().collect(),
    };
    metadata.insert(note::KEY.into(), note.into());
    header.insert("__metadata__".into(), metadata.into());
    let mut text = serde_json::to_vec(&header)?;
    text.resize(text.len().next_multiple_of(8), b' ');
    Ok(Edit {
        range: file.start..data.start,
        bytes: [&(text.len() as u64).to_le_bytes()[..], &text].concat().into(),
    })
}

fn kind(dtype: Dtype) -> Kind {
    Kind::float(match dtype {
        Dtype::F64 => Float::F64,
        Dtype::F32 => Float::F32,
        Dtype::F16 => Float::F16,
        Dtype::BF16 => Float::BF16,
        Dtype::F8_E5M2 => Float::E5M2,
        Dtype::F8_E4M3 => Float::E4M3,
        Dtype::F8_E4M3FNUZ | Dtype::F8_E5M2FNUZ => Float::FNUZ,
        Dtype::F8_E8M0 => Float::E8M0,
        Dtype::C64 => return Kind::complex(Float::F32),
        _ => return Kind::other(dtype.bitsize() / 8),
    })
}
