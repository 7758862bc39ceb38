//! Reads the formats that models come in. Only the publisher does this, for four purposes:
//!
//! - [`inspect()`] finds files that are broken, before they are signed.
//! - [`doubts()`] finds files that look ruined, above all beside their base.
//! - [`hints()`] pairs a new model's tensors with its base's. A file that cannot be parsed is matched as plain bytes.
//! - [`pairs`] and [`Note`] give `fit` the tensors to work on, and a place for what it has to say.

mod divergence;
mod doubts;
mod edited;
mod float;
mod format;
mod gguf;
mod grids;
mod hints;
mod inspect;
mod kind;
mod lengths;
mod likeness;
mod note;
mod npy;
mod onnx;
mod openvino;
mod pairing;
mod reader;
mod safetensors;
mod tensor;
mod tensorflow;
mod tflite;
mod torch;

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    error::Error,
    ops::Range,
    path::{Component, Path},
};

use driftnet_release::{ModelSource, places};

use crate::format::Format;
pub use doubts::doubts;
pub use edited::{Edit, Edited};
pub use grids::{MIN_FITTED, may_be_rounded};
pub use hints::{Pair, hints, pairs};
pub use inspect::{Defect, inspect, is_named_like_an_unfinished_download};
pub use note::{FactorText, Note, hash_of_weights};
pub use reader::FileReader;
pub use tensor::Tensor;

/// A file that is named like a format we know, or begins like one, but is not one.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the tensors in {path:?} cannot be read ({reason}), so the delta may be larger than it need be")]
pub struct Unparsed {
    pub path: String,
    pub reason: String,
    /// Whether it is only of a kind that is not understood here.
    pub may_be_sound: bool,
}

type Parsed<T> = Result<T, Box<dyn Error>>;

/// The error for a file that is not understood here, but may well be sound.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Unknown(String);

/// What one file describes.
struct Contents {
    tensors: Vec<Tensor>,
    /// The place in the model of its [`Note`].
    note: Option<Range<u64>>,
}

/// What a whole model holds.
#[derive(Default)]
struct Found {
    /// None is empty.
    tensors: Vec<Tensor>,
    /// By the number of the file.
    notes: BTreeMap<usize, Range<u64>>,
    unparsed: Vec<Unparsed>,
}

/// The files of a model that seem to be of a known format, and cannot be read as one.
pub fn unparsed(model: &dyn ModelSource) -> Vec<Unparsed> {
    find(model).unparsed
}

/// Returns the model with every float that can be fitted at a fixed place, so that it can be overwritten.
pub fn with_fixed_widths(model: &dyn ModelSource) -> Result<Edited<'_>, Defect> {
    let (tensors, mut edits) = (find(model).tensors, Vec::new());
    for (number, (file, place)) in places(model.files()).enumerate() {
        let edit = onnx::raw_data::edit(model, place, tensors.iter().filter(|tensor| tensor.file == number))
            .map_err(|error| Defect { path: file.path.clone(), reason: error.to_string() })?;
        edits.extend(edit.map(|edit| (number, edit)));
    }
    Ok(Edited::new(model, edits))
}

/// Every tensor as each file describes it, and so as any loader finds it. Several may share their bytes.
pub fn described(model: &dyn ModelSource) -> Vec<Tensor> {
    parse_all(model).tensors
}

/// The tensors are in order of place, and no two overlap.
fn find(model: &dyn ModelSource) -> Found {
    let mut found = parse_all(model);
    defer_to_outer_files(model, &mut found.tensors);
    found.tensors.sort_by_key(|tensor| (tensor.range.start, Reverse(tensor.range.end)));
    // Tied weights share their bytes.
    found.tensors.dedup_by(|later, earlier| later.range.start < earlier.range.end);
    found
}

/// A note would move the bytes of a file into which another file points. That other file takes the note instead.
fn defer_to_outer_files(model: &dyn ModelSource, tensors: &mut [Tensor]) {
    let ends: Vec<_> = places(model.files()).map(|(_, place)| place.end).collect();
    let holder = |tensor: &Tensor| ends.partition_point(|&end| end <= tensor.range.start);
    let outer: BTreeMap<_, _> = (tensors.iter().map(|tensor| (holder(tensor), tensor.file)))
        .filter(|&(inner, outer)| inner != outer && Note::fits_in(&model.files()[inner].path))
        .collect();
    tensors.iter_mut().for_each(|tensor| tensor.file = *outer.get(&tensor.file).unwrap_or(&tensor.file));
}

fn parse_all(model: &dyn ModelSource) -> Found {
    let mut found = Found::default();
    for (number, (file, place)) in places(model.files()).enumerate() {
        match parse(model, &file.path, &place) {
            Ok(Contents { mut tensors, note }) => {
                tensors.iter_mut().for_each(|tensor| tensor.file = number);
                found.tensors.extend(tensors);
                found.notes.extend(note.map(|note| (number, note)));
            }
            Err(error) => {
                let (path, may_be_sound) = (file.path.clone(), error.is::<Unknown>());
                found.unparsed.push(Unparsed { path, reason: error.to_string(), may_be_sound });
            }
        }
    }
    found.tensors.retain(|tensor| !tensor.range.is_empty());
    found
}

/// A file of no known format has no tensors.
fn parse(model: &dyn ModelSource, path: &str, place: &Range<u64>) -> Parsed<Contents> {
    let format = Format::promised_by(path).map_or_else(|| Format::of(model, place), |it| Ok(Some(it)))?;
    let tensors = match format {
        Some(Format::Onnx) => return onnx::contents(model, path, place),
        Some(Format::Safetensors) => return safetensors::contents(model, place),
        Some(Format::Gguf) => gguf::tensors(model, place)?,
        Some(Format::Npy) => npy::tensors(model, place)?,
        Some(Format::Zip | Format::OldTorch) => torch::tensors(model, place)?,
        Some(Format::OpenVino) => openvino::tensors(model, path, place)?,
        None if path.ends_with(".index") => tensorflow::tensors(model, path, place)?,
        Some(Format::Tflite | Format::Hdf5 | Format::Gzip) | None => Vec::new(),
    };
    Ok(Contents { tensors, note: None })
}

/// The place of `part`, which was borrowed from `whole`, if `whole` begins at `start`.
fn place_of(part: &[u8], whole: &[u8], start: u64) -> Range<u64> {
    let start = start + (part.as_ptr().addr() - whole.as_ptr().addr()) as u64;
    start..start + part.len() as u64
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
