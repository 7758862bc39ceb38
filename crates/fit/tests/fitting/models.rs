//! Small models of random weights, and the way from a trainer to a boat.

use std::fs;

use driftnet_fit::{FitError, Outcome};
use driftnet_release::{BLOCK_SIZE, Direct, Index, MemoryModel, ModelSource, Part, Patch, Precision, places};
use driftnet_store::ModelFiles;
use nalgebra::DMatrix;
use serde_json::json;
use tempfile::TempDir;

use crate::fleet::{self, Fleet};

pub type Matrix = DMatrix<f32>;

/// Numbers that are about normal, with this standard deviation.
pub fn random(seed: u64, rows: usize, columns: usize, spread: f32) -> Matrix {
    let mut random = fastrand::Rng::with_seed(seed);
    Matrix::from_fn(rows, columns, |_, _| spread * (0..3).map(|_| 2.0 * random.f32() - 1.0).sum::<f32>())
}

pub fn weights(seed: u64, rows: usize, columns: usize) -> Matrix {
    random(seed, rows, columns, 0.05)
}

/// Every weight moves, by 4% of the usual one.
pub fn tuned(matrix: &Matrix, seed: u64) -> Matrix {
    matrix + random(1000 + seed, matrix.nrows(), matrix.ncols(), 0.002)
}

pub fn bytes(matrix: &Matrix, precision: Precision) -> Vec<u8> {
    let mut bytes = vec![0; matrix.len() * precision.width().bytes()];
    let numbers = bytes.chunks_exact_mut(precision.width().bytes());
    numbers.zip(&matrix.transpose()).for_each(|(number, &value)| precision.write(value, number));
    bytes
}

/// A tensor whose name begins with "ids" is declared to be of integers, and one named "complex" of complex numbers.
pub fn safetensors(precision: Precision, tensors: &[(&str, &Matrix)]) -> Vec<u8> {
    let (mut header, mut data) = (json!({ "__metadata__": { "by": "a test" } }), Vec::new());
    for &(name, matrix) in tensors {
        let start = data.len();
        data.extend(bytes(matrix, precision));
        let kind = if name.starts_with("ids") {
            format!("I{}", 8 * precision.width().bytes())
        } else {
            format!("{precision:?}")
        };
        header[name] = json!({ "dtype": kind, "shape": matrix.shape(), "data_offsets": [start, data.len()] });
        if name == "complex" {
            header[name]["dtype"] = "C64".into();
            header[name]["shape"][1] = (matrix.ncols() / 2).into();
        }
    }
    let header = header.to_string();
    [&(header.len() as u64).to_le_bytes(), header.as_bytes(), &data].concat()
}

pub fn model(precision: Precision, tensors: &[(&str, &Matrix)]) -> MemoryModel {
    fleet::model(&[("model.safetensors", &safetensors(precision, tensors))])
}

#[derive(Clone, Copy, PartialEq)]
pub enum Stored {
    Raw,
    External,
    Varints,
}

fn varint(value: usize) -> Vec<u8> {
    postcard::to_stdvec(&value).unwrap()
}

fn number(tag: usize, value: usize) -> Vec<u8> {
    [varint(tag << 3), varint(value)].concat()
}

fn field(tag: usize, bytes: &[u8]) -> Vec<u8> {
    [varint(tag << 3 | 2), varint(bytes.len()), bytes.to_vec()].concat()
}

/// The field of an ONNX tensor that says one thing of its external data.
pub fn external(key: &str, value: &str) -> Vec<u8> {
    field(13, &[field(1, key.as_bytes()), field(2, value.as_bytes())].concat())
}

/// `place` is the fields that hold its data, or lead to it.
pub fn initializer(name: &str, precision: Precision, matrix: &Matrix, place: Vec<u8>) -> Vec<u8> {
    let kind = match precision {
        Precision::F32 => 1,
        Precision::F16 => 10,
        Precision::BF16 => 16,
    };
    let shape = [number(1, matrix.nrows()), number(1, matrix.ncols())].concat();
    field(5, &[shape, number(2, kind), field(8, name.as_bytes()), place].concat())
}

pub fn onnx_file(initializers: &[u8]) -> Vec<u8> {
    [number(1, 8), field(7, initializers), field(8, &number(2, 17))].concat()
}

/// An ONNX model of one matrix.
pub fn onnx(precision: Precision, matrix: &Matrix, stored: Stored) -> MemoryModel {
    let data = bytes(matrix, precision);
    let as_varint = |&float| varint(u16::from_le_bytes(float).into());
    let place = match stored {
        Stored::Raw => field(9, &data),
        Stored::External => external("location", "weights"),
        Stored::Varints => field(5, &data.as_chunks().0.iter().flat_map(as_varint).collect::<Vec<_>>()),
    };
    let file = onnx_file(&initializer("w", precision, matrix, place));
    fleet::model(
        &[("1/model.onnx", &file[..]), ("1/weights", &data)][..1 + usize::from(stored == Stored::External)],
    )
}

/// An ONNX model whose external data lies in safetensors files. Its graph lacks any tensor that is named "unlisted".
pub fn onnx_over_shards(precision: Precision, shards: &[&[(&str, &Matrix)]]) -> MemoryModel {
    let (mut files, mut graph) = (Vec::new(), Vec::new());
    for (number, tensors) in shards.iter().enumerate() {
        let (path, file) = (format!("model-{number}.safetensors"), safetensors(precision, tensors));
        let mut offset = 8 + u64::from_le_bytes(*file.first_chunk().unwrap()) as usize;
        for &(name, matrix) in *tensors {
            let place = [external("location", &path), external("offset", &offset.to_string())].concat();
            if name != "unlisted" {
                graph.extend(initializer(name, precision, matrix, place));
            }
            offset += matrix.len() * precision.width().bytes();
        }
        files.push((path, file));
    }
    files.push(("model.onnx".into(), onnx_file(&graph)));
    fleet::model(&files.iter().map(|(path, file)| (&path[..], &file[..])).collect::<Vec<_>>())
}

pub fn tensor(model: &MemoryModel, name: &str) -> Vec<u8> {
    let pair = driftnet_tensors::pairs(model, model).into_iter().find(|pair| pair.tensor.name == name);
    model.read(pair.unwrap().tensor.range).unwrap().into()
}

/// The model's tensor "w", which has the shape of `like`.
pub fn matrix(model: &MemoryModel, precision: Precision, like: &Matrix) -> Matrix {
    Matrix::from_row_iterator(like.nrows(), like.ncols(), precision.values(&tensor(model, "w")))
}

fn on_disk(model: &MemoryModel) -> (ModelFiles, TempDir) {
    let folder = TempDir::new().unwrap();
    for (file, place) in places(model.files()) {
        let path = folder.path().join(&file.path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, model.read(place).unwrap()).unwrap();
    }
    (ModelFiles::open(folder.path()).unwrap(), folder)
}

/// Checks that the fitted model is sound, and that its delta is as long as `fit` said, and within the budget.
pub fn fit(base: &MemoryModel, new: &MemoryModel, budget: usize) -> Result<(MemoryModel, Outcome), FitError> {
    let (old, new, out) = (on_disk(base), on_disk(new), TempDir::new().unwrap());
    let outcome = driftnet_fit::fit(&old.0, &new.0, budget as u64, out.path(), &|_, _, _| {})?;
    let files = ModelFiles::open(out.path()).unwrap();
    let blocks =
        (0..files.size().div_ceil(BLOCK_SIZE as u64)).map(|number| files.block(number as u16).unwrap());
    let fitted = MemoryModel { files: files.files().to_vec(), blocks: blocks.collect() };
    assert!(driftnet_tensors::inspect(&fitted).is_empty());
    assert_eq!(send(base, &fitted), outcome.delta_bytes as usize);
    assert!(outcome.delta_bytes <= budget as u64);
    Ok((fitted, outcome))
}

/// Publishes a model, checks that a boat makes the same bytes, and returns the delta's length.
pub fn send(base: &MemoryModel, new: &MemoryModel) -> usize {
    let (fleet, (hints, _)) = (Fleet::new(base.clone()), driftnet_tensors::hints(base, new));
    let published = fleet.publish_with(&fleet.factory, new.clone(), &hints);
    let fetch = |number| published.chunks.get(usize::from(number)).cloned();
    let mut patch =
        Patch::open(&published.release, &Index::of(base, &Direct).unwrap(), fetch, &Direct).unwrap();
    for (number, block) in (0..).zip(&new.blocks) {
        assert!(patch.block(number, |range| base.read(range).ok()).unwrap().bytes == block);
    }
    published.release.layout(Part::Delta).len as usize
}
