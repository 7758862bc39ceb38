//! Reads the formats that models come in. Only the publisher does this, for two purposes:
//!
//! - [`inspect()`] finds files that are broken, before they are signed.
//! - [`hints`] pairs a new model's tensors with its base's. A file that cannot be parsed is matched as plain bytes.

mod float;
mod inspect;
mod lengths;
mod npy;
mod onnx;
mod safetensors;

use std::{
    collections::{BTreeMap, VecDeque},
    error::Error,
    ops::Range,
    path::{Component, Path},
};

use driftnet_release::{Hint, ModelSource, Width, places};

use float::Float;
pub use inspect::{Defect, inspect};

/// A file that is named like a format we know, but is not one.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the tensors in {path:?} cannot be read ({reason}), so the delta may be larger than it need be")]
pub struct Unparsed {
    pub path: String,
    pub reason: String,
}

type Parsed<T> = Result<T, Box<dyn Error>>;

struct Tensor {
    name: String,
    width: Width,
    /// `None` for integers and the like.
    float: Option<Float>,
    /// If each value is a varint of a protocol buffer, the bytes that they would take at their fixed width.
    varints: Option<u64>,
    /// Its place in the model.
    range: Range<u64>,
    origin: Option<Range<u64>>,
}

impl Tensor {
    /// `within` counts from the start of `file`.
    fn new(
        name: &str,
        width: Width,
        float: Option<Float>,
        file: &Range<u64>,
        within: Range<u64>,
    ) -> Parsed<Self> {
        if within.start > within.end || within.end > file.end - file.start {
            return Err(format!("the file that holds {name:?} is cut short").into());
        }
        let range = file.start + within.start..file.start + within.end;
        Ok(Self { name: name.to_owned(), width, float, varints: None, range, origin: None })
    }

    fn shape(&self) -> (Width, u64, bool) {
        (self.width, self.varints.unwrap_or(self.range.end - self.range.start), self.varints.is_some())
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
    let hint = |Tensor { range, width, origin, varints, .. }| {
        let varints = varints.map(|_| origin.as_ref().map_or(0, |origin| origin.end - origin.start));
        Hint { range, width, origin: origin.map(|origin| origin.start), varints }
    };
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
        tensor.origin = origin.map(|origin| origin.range);
    }
    let mut left: Vec<_> = unused.into_values().flatten().collect();
    left.sort_by_key(|tensor| tensor.range.start);
    left
}

fn find(model: &dyn ModelSource) -> (Vec<Tensor>, Vec<Unparsed>) {
    let (mut tensors, mut unparsed) = (Vec::new(), Vec::new());
    for (file, place) in places(model.files()) {
        match tensors_in(model, &file.path, &place) {
            Some(Ok(found)) => tensors.extend(found),
            Some(Err(error)) => {
                unparsed.push(Unparsed { path: file.path.clone(), reason: error.to_string() })
            }
            None => {}
        }
    }
    tensors.retain(|tensor| !tensor.range.is_empty());
    tensors.sort_by_key(|tensor| tensor.range.start);
    // Tied weights share their bytes.
    tensors.dedup_by(|later, earlier| later.range.start < earlier.range.end);
    (tensors, unparsed)
}

/// `None` if the file is not named like a format that is known here.
fn tensors_in(model: &dyn ModelSource, path: &str, place: &Range<u64>) -> Option<Parsed<Vec<Tensor>>> {
    match extension(path).as_str() {
        "npy" => Some(npy::tensors(model, place)),
        "onnx" => Some(onnx::tensors(model, path, place)),
        "safetensors" => Some(safetensors::tensors(model, place)),
        _ => None,
    }
}

fn extension(path: &str) -> String {
    path.rsplit_once('.').map_or_else(String::new, |(_, extension)| extension.to_ascii_lowercase())
}

/// The place in the model of the file that `path` refers to as `name`.
fn file_beside(model: &dyn ModelSource, path: &str, name: &str) -> Parsed<Range<u64>> {
    let mut wanted = Path::new(path).with_file_name("");
    for part in Path::new(name).components() {
        match part {
            Component::CurDir => {}
            Component::ParentDir if wanted.file_name().is_some() => _ = wanted.pop(),
            part => wanted.push(part),
        }
    }
    let found = places(model.files()).find(|(file, _)| Path::new(&file.path) == wanted);
    Ok(found
        .ok_or_else(|| format!("it needs {name:?}, which is missing; publish the folder that holds both"))?
        .1)
}
