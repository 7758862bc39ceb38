//! Looks for signs that a model cannot run, before it is signed.
//!
//! Only what is certain, or nearly, counts: a file in a format that is not known here is taken to be sound.

use std::{collections::BTreeSet, ops::Range, path::Path};

use driftnet_release::{ModelFile, ModelSource, places};
use serde_json::Value;

use crate::{
    Parsed, Unknown, divergence::ensure_numbers, extension, file_beside, format::HEAD_SIZE,
    lengths::ensure_whole, parse,
};

/// The endings of files that hold weights, which are never empty and never a web page.
const WEIGHTS: [&str; 19] = [
    "bin",
    "ckpt",
    "engine",
    "gguf",
    "h5",
    "hdf5",
    "keras",
    "npy",
    "npz",
    "onnx",
    "onnx_data",
    "ort",
    "pb",
    "plan",
    "pt",
    "pth",
    "safetensors",
    "tflite",
    "weights",
];

/// How the files begin that a trainer saves beside the weights, and with the same endings.
const TRAINERS_STATE: [&str; 7] =
    ["optimizer", "random_states", "rng_state", "scaler", "scheduler", "tokenizer", "training_args"];

/// How the answers of a web server begin, when it refuses a download. These are in lower case.
const ERROR_PAGES: [&str; 7] =
    ["<!doctype html", "<html", "<?xml", "{\"error\"", "entry not found", "not found", "404: not found"];

/// The endings that browsers and model hubs give a file until its download is complete.
const UNFINISHED: [&str; 9] =
    ["aria2", "crdownload", "download", "filepart", "gstmp", "incomplete", "opdownload", "part", "partial"];

/// A list of shards has a line for each tensor, and so is never near this large.
const MAX_INDEX_SIZE: u64 = 64 << 20;

/// A file that cannot be what its name or its first bytes say.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{path:?} is broken: {reason}")]
pub struct Defect {
    pub path: String,
    pub reason: String,
}

/// The first defect of each file that has one.
pub fn inspect(model: &dyn ModelSource) -> Vec<Defect> {
    let defect = |(file, place): (&ModelFile, _)| {
        let error = inspect_file(model, &file.path, &place).err()?;
        Some(Defect { path: file.path.clone(), reason: error.to_string() })
    };
    places(model.files()).filter(|(file, _)| !file.is_folder()).filter_map(defect).collect()
}

fn inspect_file(model: &dyn ModelSource, path: &str, place: &Range<u64>) -> Parsed<()> {
    let head = model.read(place.start..place.end.min(place.start + HEAD_SIZE))?;
    let (holds_weights, text) = (is_named_like_weights(path), head.trim_ascii_start().to_ascii_lowercase());
    if text.starts_with(b"version https://git-lfs.") {
        return Err("it is a Git LFS pointer, and not the file itself; run `git lfs pull`".into());
    }
    if text.starts_with(b"/annex/objects/") {
        return Err("it is a git-annex pointer, and not the file itself; run `git annex get`".into());
    }
    if is_named_like_an_unfinished_download(path) {
        return Err("its name is that of an unfinished download".into());
    }
    if holds_weights && head.is_empty() {
        return Err("it is empty".into());
    }
    if holds_weights && is_an_error_page(&head) {
        return Err("it is a web page, as a failed download leaves".into());
    }
    ensure_whole(model, place, &head)?;
    if path.ends_with(".index.json") && place.end - place.start <= MAX_INDEX_SIZE {
        ensure_listed_shards(model, path, place)?;
    }
    if holds_weights {
        ensure_next_shard(model, path)?;
    }
    match parse(model, path, place) {
        Err(error) if error.is::<Unknown>() => Ok(()),
        contents => ensure_numbers(model, &contents?.tensors),
    }
}

pub fn is_named_like_an_unfinished_download(path: &str) -> bool {
    UNFINISHED.contains(&extension(path).as_str())
}

/// TensorFlow calls its own `variables.data-00000-of-00001`.
pub(crate) fn is_named_like_weights(path: &str) -> bool {
    let ending = extension(path);
    WEIGHTS.contains(&ending.as_str()) || ending.starts_with("data-") && ending.contains("-of-")
}

pub(crate) fn is_an_error_page(head: &[u8]) -> bool {
    let text =
        head.strip_prefix("\u{feff}".as_bytes()).unwrap_or(head).trim_ascii_start().to_ascii_lowercase();
    ERROR_PAGES.iter().any(|start| text.starts_with(start.as_bytes()))
}

/// The index of a sharded checkpoint maps each tensor to the file that holds it.
fn ensure_listed_shards(model: &dyn ModelSource, path: &str, place: &Range<u64>) -> Parsed<()> {
    let index: Value = serde_json::from_slice(&model.read(place.clone())?)
        .map_err(|error| format!("it is cut short, or is not JSON ({error})"))?;
    let shards = index["weight_map"].as_object().into_iter().flat_map(|map| map.values());
    let shards: BTreeSet<_> = shards.filter_map(Value::as_str).collect();
    // A download of only one format from a model hub often brings the index of another.
    let format = shards.first().map(|shard| extension(shard));
    let folder = Path::new(path).parent().unwrap_or(Path::new(""));
    let may_be_weights = |file: &&ModelFile| {
        let name = file.path.rsplit('/').next().unwrap_or_default();
        Path::new(&file.path).starts_with(folder) && !TRAINERS_STATE.iter().any(|it| name.starts_with(it))
    };
    let formats =
        BTreeSet::from_iter(model.files().iter().filter(may_be_weights).map(|it| extension(&it.path)));
    let has_weights = WEIGHTS.iter().any(|ending| formats.contains(*ending));
    if has_weights && format.is_some_and(|format| !formats.contains(&format)) {
        return Ok(());
    }
    shards.into_iter().try_for_each(|shard| file_beside(model, path, shard).map(drop))
}

/// A name such as `model-00001-of-00003.gguf` calls for the next shard, and the last calls for the first.
fn ensure_next_shard(model: &dyn ModelSource, path: &str) -> Parsed<()> {
    let next = || {
        let (before, after) = Path::new(path).file_name()?.to_str()?.rsplit_once("-of-")?;
        let (stem, number) = before.rsplit_once('-').filter(|(_, number)| number.len() == 5)?;
        let (number, count): (u32, u32) = (number.parse().ok()?, after.get(..5)?.parse().ok()?);
        let name = |number: u32| format!("{stem}-{number:05}-of-{after}");
        // TensorFlow and a few others count from 0, so their last shard is one short of the count.
        let counts_from_zero = file_beside(model, path, &name(0)).is_ok();
        let is_last = number + u32::from(counts_from_zero) >= count;
        (!(is_last && counts_from_zero)).then(|| name(if is_last { 1 } else { number + 1 }))
    };
    next().map_or(Ok(()), |next| file_beside(model, path, &next).map(drop))
}
