//! Finds the tensors in a model's files, and pairs a new model's with its base's.
//!
//! Only the publisher does this, and what it finds are only hints. So a file that cannot be parsed is a
//! warning, and is matched as plain bytes.

mod onnx;
mod safetensors;

use std::{
    collections::{BTreeMap, VecDeque},
    error::Error,
    ops::Range,
};

use driftnet_release::{Hint, ModelSource, Width};

/// A file that is named like a format we know, but is not one.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the tensors in {path} cannot be read ({reason}), so the delta may be larger than it need be")]
pub struct Unparsed {
    pub path: String,
    pub reason: String,
}

type Parsed<T> = Result<T, Box<dyn Error>>;

struct Tensor {
    name: String,
    width: Width,
    /// Its place in the model.
    range: Range<u64>,
    origin: Option<u64>,
}

impl Tensor {
    /// `within` counts from the start of `file`.
    fn new(name: &str, width: Width, file: &Range<u64>, within: Range<u64>) -> Parsed<Self> {
        if within.start > within.end || within.end > file.end - file.start {
            return Err(format!("{name:?} lies outside its file").into());
        }
        let range = file.start + within.start..file.start + within.end;
        Ok(Self { name: name.to_owned(), width, range, origin: None })
    }

    fn shape(&self) -> (Width, u64) {
        (self.width, self.range.end - self.range.start)
    }
}

/// Hints for [`pack`](driftnet_release::pack), and the files of either model that gave none.
pub fn hints(base: &dyn ModelSource, new: &dyn ModelSource) -> (Vec<Hint>, Vec<Unparsed>) {
    let (old, mut unparsed) = find(base);
    unparsed.iter_mut().for_each(|file| file.path.insert_str(0, "the base's "));
    let (mut tensors, also_unparsed) = find(new);
    unparsed.extend(also_unparsed);

    let left = pair_by(old, &mut tensors, |tensor| (tensor.name.clone(), tensor.shape()));
    // Exporters number the tensors that have no name, so one new layer can rename all that follow it.
    pair_by(left, &mut tensors, Tensor::shape);
    let hint = |Tensor { range, width, origin, .. }| Hint { range, width, origin };
    (tensors.into_iter().map(hint).collect(), unparsed)
}

/// Gives each tensor that has no origin the first unused one with the same key. Returns those still unused.
fn pair_by<K: Ord>(old: Vec<Tensor>, new: &mut [Tensor], key: impl Fn(&Tensor) -> K) -> Vec<Tensor> {
    let mut unused = BTreeMap::<K, VecDeque<Tensor>>::new();
    for tensor in old {
        unused.entry(key(&tensor)).or_default().push_back(tensor);
    }
    for tensor in new.iter_mut().filter(|tensor| tensor.origin.is_none()) {
        let origin = unused.get_mut(&key(tensor)).and_then(VecDeque::pop_front);
        tensor.origin = origin.map(|origin| origin.range.start);
    }
    let mut left: Vec<_> = unused.into_values().flatten().collect();
    left.sort_by_key(|tensor| tensor.range.start);
    left
}

fn find(model: &dyn ModelSource) -> (Vec<Tensor>, Vec<Unparsed>) {
    let (mut tensors, mut unparsed) = (Vec::new(), Vec::new());
    for (path, file) in places(model) {
        let found = match path.rsplit_once('.') {
            Some((_, "onnx")) => onnx::tensors(model, path, &file),
            Some((_, "safetensors")) => safetensors::tensors(model, &file),
            _ => continue,
        };
        match found {
            Ok(found) => tensors.extend(found),
            Err(error) => unparsed.push(Unparsed { path: path.to_owned(), reason: error.to_string() }),
        }
    }
    tensors.retain(|tensor| !tensor.range.is_empty());
    tensors.sort_by_key(|tensor| tensor.range.start);
    // Tied weights share their bytes.
    tensors.dedup_by(|later, earlier| later.range.start < earlier.range.end);
    (tensors, unparsed)
}

/// Each file's path, and its place in the model.
fn places(model: &dyn ModelSource) -> impl Iterator<Item = (&str, Range<u64>)> {
    model.files().iter().scan(0, |end, file| {
        *end += file.len;
        Some((file.path.as_str(), *end - file.len..*end))
    })
}
