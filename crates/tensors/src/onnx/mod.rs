//! An ONNX file is a protocol buffer. Its tensors lie inside it, or in other files that it names.

mod proto;
pub(super) mod raw_data;

use std::ops::Range;

use bytes::Bytes;
use driftnet_release::ModelSource;
use prost::Message;

use crate::{Contents, Edit, Parsed, Tensor, file_beside, float::Float, kind::Kind, note, place_of};

/// The limit of any protocol buffer. The file is held in memory while it is parsed.
const MAX_FILE_SIZE: u64 = 2 << 30;

/// From this version of the format on, a file must say which operators it uses. That list follows the graph.
const FIRST_WITH_OPSETS: i64 = 3;

/// The file's bytes, and what they say. Decoding `Bytes` copies nothing, so the address of a field tells its place.
fn decode(model: &dyn ModelSource, file: &Range<u64>) -> Parsed<(Bytes, proto::Model)> {
    if file.end - file.start > MAX_FILE_SIZE {
        return Err("it is over 2 GiB, the limit of an ONNX file; export it with external data".into());
    }
    let bytes = model.read(file.clone())?;
    let onnx = proto::Model::decode(bytes.clone())
        .map_err(|_| "it is cut short, has bytes after its end, or is not an ONNX file")?;
    Ok((bytes, onnx))
}

pub(super) fn contents(model: &dyn ModelSource, path: &str, file: &Range<u64>) -> Parsed<Contents> {
    let (bytes, onnx) = decode(model, file)?;
    match onnx.graph.len() {
        0 => return Err("it has no graph".into()),
        1 if onnx.ir_version >= FIRST_WITH_OPSETS && onnx.opset_import.is_empty() => {
            return Err("it is cut short after its graph".into());
        }
        1 => {}
        _ => return Err("it has another model after its end".into()),
    }
    let locate = |(name, tensor): (&str, &proto::Tensor)| match tensor.external("location") {
        Some(location) => tensor.in_file(name, &file_beside(model, path, location)?, location),
        None => tensor.inline(name, file, &bytes),
    };
    let note = onnx.property(note::KEY).map(|(_, note)| note).filter(|note| !note.is_empty());
    let note = note.map(|note| place_of(&note, &bytes, file.start));
    Ok(Contents { tensors: onnx.tensors().into_iter().map(locate).collect::<Parsed<_>>()?, note })
}

/// A protocol buffer's fields may come in any order, so a new property goes at the file's end.
pub(super) fn add_note(model: &dyn ModelSource, file: &Range<u64>, note: String) -> Parsed<Edit> {
    let (bytes, onnx) = decode(model, file)?;
    let field = |entry| proto::Model { metadata_props: vec![entry], ..Default::default() };
    let range = onnx.property(note::KEY).map_or(file.end..file.end, |(entry, _)| {
        let end = place_of(&entry, &bytes, file.start).end;
        end - field(entry).encoded_len() as u64..end
    });
    let entry = proto::Property { key: note::KEY.into(), value: note.into() }.encode_to_vec();
    Ok(Edit { range, bytes: field(entry.into()).encode_to_vec().into() })
}

impl proto::Tensor {
    /// The bits in each element, and its kind. `None` for strings, and for types that are newer than this.
    fn element(&self) -> Option<(u64, Kind)> {
        let float = |format: Float| (8 * format.bytes() as u64, Kind::float(format));
        let other = |bits| (bits, Kind::other(bits as usize / 8));
        Some(match self.data_type {
            1 => float(Float::F32),
            10 => float(Float::F16),
            11 => float(Float::F64),
            14 => (64, Kind::complex(Float::F32)),
            15 => (128, Kind::complex(Float::F64)),
            16 => float(Float::BF16),
            17 => float(Float::E4M3),
            18 | 20 => float(Float::FNUZ),
            19 => float(Float::E5M2),
            24 => float(Float::E8M0),
            25 | 26 => other(2),   // uint2, int2
            21..=23 => other(4),   // uint4, int4, float4
            2 | 3 | 9 => other(8), // uint8, int8, bool
            4 | 5 => other(16),    // uint16, int16
            6 | 12 => other(32),   // int32, uint32
            7 | 13 => other(64),   // int64, uint64
            _ => return None,
        })
    }

    /// The bytes that its shape calls for, where each element has a fixed width.
    fn needed(&self) -> Option<u64> {
        let bits = self.dims.iter().fold(self.element()?.0, |bits, &dim| bits.saturating_mul(dim as u64));
        Some(bits.div_ceil(8))
    }

    fn at(&self, name: &str, file: &Range<u64>, within: Range<u64>) -> Parsed<Tensor> {
        let kind = self.element().map_or(Kind::BYTES, |(_, kind)| kind);
        Tensor::new(name, kind, self.dims.iter().map(|&len| len as u64), file, within)
    }

    /// `bytes` are those of the ONNX file, from which this tensor was decoded.
    fn inline(&self, name: &str, file: &Range<u64>, bytes: &Bytes) -> Parsed<Tensor> {
        let filled = |fields: [&Bytes; 3]| fields.into_iter().find(|data| !data.is_empty()).cloned();
        let fixed = filled([&self.raw_data, &self.float_data, &self.double_data]);
        let varints =
            filled([&self.int32_data, &self.int64_data, &self.uint64_data]).filter(|_| fixed.is_none());
        let held = fixed.as_ref().map_or(0, Bytes::len) as u64;
        if let Some(needed) = self.needed().filter(|needed| varints.is_none() && held < *needed) {
            return Err(format!("the tensor {name:?} has {held} of its {needed} bytes").into());
        }
        let within = fixed.as_ref().or(varints.as_ref()).map_or(0..0, |data| place_of(data, bytes, 0));
        let mut tensor = self.at(name, file, within)?;
        tensor.varints = varints.map(|_| self.needed().unwrap_or(0));
        Ok(tensor)
    }

    fn external(&self, key: &str) -> Option<&str> {
        self.external_data.iter().find(|entry| entry.key == key).map(|entry| entry.value.as_str())
    }

    fn in_file(&self, name: &str, file: &Range<u64>, location: &str) -> Parsed<Tensor> {
        let size = file.end - file.start;
        let start: u64 = self.external("offset").map_or(Ok(0), str::parse)?;
        let stated: Option<u64> = self.external("length").map(str::parse).transpose()?;
        let end = stated.max(self.needed()).map_or(size, |len| start.saturating_add(len));
        if end > size {
            return Err(format!(
                "it needs {end} bytes or more of {location:?}, which is cut short at {size}"
            )
            .into());
        }
        self.at(name, file, start..end)
    }
}
