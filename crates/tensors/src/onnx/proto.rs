//! The few fields of `onnx.proto` that lead to tensors. Prost skips the rest, and bounds the depth of subgraphs.

use bytes::{Buf, BufMut, Bytes};
use prost::{
    DecodeError, Message,
    encoding::{DecodeContext, WireType, skip_field},
};

#[derive(Message)]
pub struct Model {
    #[prost(int64, tag = "1")]
    pub ir_version: i64,
    /// A sound file has one. Two files end to end would otherwise be merged without a word.
    #[prost(message, repeated, tag = "7")]
    pub graph: Vec<Graph>,
    #[prost(bytes = "bytes", repeated, tag = "8")]
    pub opset_import: Vec<Bytes>,
    /// Each is a [`Property`]. They are taken as bytes, so that their places are known.
    #[prost(bytes = "bytes", repeated, tag = "14")]
    pub metadata_props: Vec<Bytes>,
    #[prost(message, repeated, tag = "20")]
    pub training_info: Vec<Training>,
    #[prost(message, repeated, tag = "25")]
    pub functions: Vec<Function>,
}

#[derive(Message)]
pub struct Property {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(bytes = "bytes", tag = "2")]
    pub value: Bytes,
}

#[derive(Message)]
pub struct Training {
    #[prost(message, tag = "1")]
    initialization: Option<Graph>,
    #[prost(message, tag = "2")]
    algorithm: Option<Graph>,
}

#[derive(Message)]
pub struct Function {
    #[prost(message, repeated, tag = "7")]
    node: Vec<Node>,
}

#[derive(Message)]
pub struct Graph {
    #[prost(message, repeated, tag = "1")]
    node: Vec<Node>,
    #[prost(message, repeated, tag = "5")]
    initializer: Vec<AnyTensor>,
    #[prost(message, repeated, tag = "15")]
    sparse_initializer: Vec<Sparse>,
}

#[derive(Message)]
struct Node {
    #[prost(string, repeated, tag = "2")]
    output: Vec<String>,
    #[prost(message, repeated, tag = "5")]
    attribute: Vec<Attribute>,
}

#[derive(Message)]
struct Attribute {
    #[prost(message, tag = "5")]
    t: Option<AnyTensor>,
    #[prost(message, tag = "6")]
    g: Option<Graph>,
    #[prost(message, repeated, tag = "10")]
    tensors: Vec<AnyTensor>,
    #[prost(message, repeated, tag = "11")]
    graphs: Vec<Graph>,
    #[prost(message, tag = "22")]
    sparse_tensor: Option<Sparse>,
    #[prost(message, repeated, tag = "23")]
    sparse_tensors: Vec<Sparse>,
}

#[derive(Message)]
struct Sparse {
    #[prost(message, tag = "1")]
    values: Option<AnyTensor>,
    #[prost(message, tag = "2")]
    indices: Option<AnyTensor>,
}

/// The packed lists of numbers are taken as bytes, since only their places are wanted.
#[derive(Message)]
pub struct Tensor {
    #[prost(int64, repeated, tag = "1")]
    pub dims: Vec<i64>,
    #[prost(int32, tag = "2")]
    pub data_type: i32,
    #[prost(bytes = "bytes", tag = "4")]
    pub float_data: Bytes,
    #[prost(bytes = "bytes", tag = "5")]
    pub int32_data: Bytes,
    #[prost(bytes = "bytes", tag = "7")]
    pub int64_data: Bytes,
    #[prost(string, tag = "8")]
    name: String,
    #[prost(bytes = "bytes", tag = "9")]
    pub raw_data: Bytes,
    #[prost(bytes = "bytes", tag = "10")]
    pub double_data: Bytes,
    #[prost(bytes = "bytes", tag = "11")]
    pub uint64_data: Bytes,
    #[prost(message, repeated, tag = "13")]
    pub external_data: Vec<Entry>,
}

#[derive(Message)]
pub struct Entry {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub value: String,
}

/// Some exporters write a list's numbers one by one, which every runtime accepts. Such a tensor is sound, but lies
/// in no one place, so it is passed over.
#[derive(Debug, Default)]
struct AnyTensor {
    tensor: Tensor,
    is_scattered: bool,
}

impl Message for AnyTensor {
    fn merge_field(
        &mut self,
        tag: u32,
        wire: WireType,
        bytes: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        if matches!(tag, 4 | 5 | 7 | 10 | 11) && wire != WireType::LengthDelimited {
            self.is_scattered = true;
            return skip_field(wire, tag, bytes, context);
        }
        self.tensor.merge_field(tag, wire, bytes, context)
    }

    fn encode_raw(&self, bytes: &mut impl BufMut) {
        self.tensor.encode_raw(bytes);
    }

    fn encoded_len(&self) -> usize {
        self.tensor.encoded_len()
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}

/// Each tensor with its name. A constant goes by the name of its node's output.
type Named<'a> = Vec<(&'a str, &'a Tensor)>;

impl Model {
    /// The encoded property that has this key, and its value.
    pub fn property(&self, key: &str) -> Option<(Bytes, Bytes)> {
        self.metadata_props.iter().find_map(|entry| {
            let property = Property::decode(entry.clone()).ok().filter(|property| property.key == key)?;
            Some((entry.clone(), property.value))
        })
    }

    pub fn tensors(&self) -> Named<'_> {
        let training = self.training_info.iter().flat_map(|it| it.initialization.iter().chain(&it.algorithm));
        let in_functions = self.functions.iter().flat_map(|function| &function.node).flat_map(Node::tensors);
        self.graph.iter().chain(training).flat_map(Graph::tensors).chain(in_functions).collect()
    }
}

impl Graph {
    fn tensors(&self) -> Named<'_> {
        let own = packed(self.initializer.iter(), self.sparse_initializer.iter());
        own.map(|tensor| (&*tensor.name, tensor)).chain(self.node.iter().flat_map(Node::tensors)).collect()
    }
}

impl Node {
    fn tensors(&self) -> Named<'_> {
        let (name, mut found) = (self.output.first().map_or("", String::as_str), Vec::new());
        for it in &self.attribute {
            let own =
                packed(it.t.iter().chain(&it.tensors), it.sparse_tensor.iter().chain(&it.sparse_tensors));
            found.extend(own.map(|tensor| (name, tensor)));
            found.extend(it.g.iter().chain(&it.graphs).flat_map(Graph::tensors));
        }
        found
    }
}

fn packed<'a>(
    dense: impl Iterator<Item = &'a AnyTensor>,
    sparse: impl Iterator<Item = &'a Sparse>,
) -> impl Iterator<Item = &'a Tensor> {
    let all = dense.chain(sparse.flat_map(|sparse| sparse.values.iter().chain(&sparse.indices)));
    all.filter(|it| !it.is_scattered).map(|it| &it.tensor)
}
