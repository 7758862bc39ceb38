//! An ONNX file is a protocol buffer. Its tensors lie inside it, or in other files that it names.
//!
//! The messages here are the few fields of `onnx.proto` that lead to tensors; prost skips the rest.

use std::{ops::Range, path::Path};

use bytes::Bytes;
use driftnet_release::{ModelSource, Width};
use prost::Message;

use crate::{Parsed, Tensor, places};

/// The limit of any protocol buffer. The file is held in memory while it is parsed.
const MAX_FILE_SIZE: u64 = 2 << 30;

#[derive(Message)]
struct ModelProto {
    #[prost(message, tag = "7")]
    graph: Option<GraphProto>,
}

#[derive(Message)]
struct GraphProto {
    #[prost(message, repeated, tag = "1")]
    node: Vec<NodeProto>,
    #[prost(message, repeated, tag = "5")]
    initializer: Vec<TensorProto>,
}

#[derive(Message)]
struct NodeProto {
    #[prost(string, repeated, tag = "2")]
    output: Vec<String>,
    #[prost(message, repeated, tag = "5")]
    attribute: Vec<AttributeProto>,
}

#[derive(Message)]
struct AttributeProto {
    #[prost(message, tag = "5")]
    t: Option<TensorProto>,
    #[prost(message, tag = "6")]
    g: Option<GraphProto>,
}

#[derive(Message)]
struct TensorProto {
    #[prost(int32, tag = "2")]
    data_type: i32,
    /// Packed floats, which on the wire are just their bytes.
    #[prost(bytes = "bytes", tag = "4")]
    float_data: Bytes,
    #[prost(string, tag = "8")]
    name: String,
    #[prost(bytes = "bytes", tag = "9")]
    raw_data: Bytes,
    #[prost(message, repeated, tag = "13")]
    external_data: Vec<StringStringEntryProto>,
}

#[derive(Message)]
struct StringStringEntryProto {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(string, tag = "2")]
    value: String,
}

pub(super) fn tensors(model: &dyn ModelSource, path: &str, file: &Range<u64>) -> Parsed<Vec<Tensor>> {
    if file.end - file.start > MAX_FILE_SIZE {
        return Err("it is over 2 GiB".into());
    }
    let bytes = model.read(file.clone())?;
    let graph = ModelProto::decode(bytes.clone())?.graph.ok_or("it has no graph")?;
    let mut tensors = Vec::new();
    for (name, proto) in graph.tensors() {
        let data = if proto.raw_data.is_empty() { &proto.float_data } else { &proto.raw_data };
        if let Some((file, within)) = proto.external(model, path)? {
            tensors.push(Tensor::new(name, proto.width(), &file, within)?);
        } else if !data.is_empty() {
            // Decoding `Bytes` copies nothing, so the data's address tells its place.
            let start = (data.as_ptr().addr() - bytes.as_ptr().addr()) as u64;
            tensors.push(Tensor::new(name, proto.width(), file, start..start + data.len() as u64)?);
        }
    }
    Ok(tensors)
}

impl GraphProto {
    /// With those of its subgraphs, whose depth prost bounds. A constant goes by the name of its output.
    fn tensors(&self) -> Vec<(&str, &TensorProto)> {
        let mut found: Vec<_> = self.initializer.iter().map(|tensor| (&*tensor.name, tensor)).collect();
        for node in &self.node {
            let name = node.output.first().map_or("", String::as_str);
            for attribute in &node.attribute {
                found.extend(attribute.t.iter().map(|tensor| (name, tensor)));
                found.extend(attribute.g.iter().flat_map(Self::tensors));
            }
        }
        found
    }
}

impl TensorProto {
    fn width(&self) -> Width {
        match self.data_type {
            4 | 5 | 10 | 16 => Width::Two,    // uint16, int16, float16, bfloat16
            1 | 6 | 12 | 14 => Width::Four,   // float, int32, uint32, complex64
            7 | 11 | 13 | 15 => Width::Eight, // int64, double, uint64, complex128
            _ => Width::One,
        }
    }

    /// If its data is in another file: that file's place in the model, and the data's place in the file.
    fn external(&self, model: &dyn ModelSource, onnx: &str) -> Parsed<Option<(Range<u64>, Range<u64>)>> {
        let entry = |key| self.external_data.iter().find(|entry| entry.key == key).map(|entry| &entry.value);
        let Some(location) = entry("location") else { return Ok(None) };
        let wanted = Path::new(onnx).with_file_name(location.trim_start_matches("./"));
        let (_, file) = places(model)
            .find(|(path, _)| Path::new(path) == wanted)
            .ok_or_else(|| format!("it needs {location:?}; publish the folder that holds both"))?;
        let start: u64 = entry("offset").map_or(Ok(0), |offset| offset.parse())?;
        let end = match entry("length") {
            Some(length) => start.saturating_add(length.parse()?),
            None => file.end - file.start,
        };
        Ok(Some((file, start..end)))
    }
}
