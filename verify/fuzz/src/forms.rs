//! A model in any format, paired with a sound one in both directions. The input's first byte chooses the format.

use std::{fs, path::Path, sync::LazyLock};

use driftnet_release::{Hash, LowRank, MemoryModel};
use driftnet_tensors::{FactorText, Note, pairs};

use crate::{
    FLEET,
    fleet::{Published, model},
    tensors::ensure_exact,
};

const ENDINGS: [&str; 4] = ["pt", "gguf", "onnx", "safetensors"];
const NOTE: Note = Note { base_index: Hash([1; 32]), base_weights: Hash([2; 32]), budget: 3 };

static SOUND: LazyLock<Published> = LazyLock::new(|| {
    let file = include_bytes!("../../../crates/tensors/tests/models/forms/plain.safetensors");
    FLEET.publish(&FLEET.factory, model(&[("model.safetensors", file)]))
});

fn open(format: u8, file: &[u8]) -> MemoryModel {
    model(&[(&format!("model.{}", ENDINGS[usize::from(format) % ENDINGS.len()]), file)])
}

pub fn run(input: &[u8]) {
    let [format, _, ..] = *input else { return };
    let model = open(format, &input[1..]);
    if driftnet_tensors::inspect(&model).is_empty() {
        with_note(&model);
    }
    Note::of(&model);
    ensure_exact(&ensure_exact(&SOUND, model), SOUND.model.clone());
}

/// The model's file with a note, which gives its first tensor some factors.
fn with_note(model: &MemoryModel) -> Option<Vec<u8>> {
    let pair = pairs(model, model).pop().filter(|_| Note::fits_in(&model.files[0].path))?;
    let lines: u32 = pair.view?.new.iter().sum();
    let factors =
        FactorText { rank: 1, exponent: -9, text: LowRank::text(&[7], (0..lines).map(|it| (it % 9) as i8)) };
    let (edit, file) = (NOTE.edit(model, 0, [(&pair.tensor, &factors)].into_iter()).ok()?, &model.blocks[0]);
    Some([&file[..edit.range.start as usize], &edit.bytes, &file[edit.range.end as usize..]].concat())
}

pub fn seeds() -> Vec<Vec<u8>> {
    let forms = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates/tensors/tests/models/forms");
    let mut seeds = Vec::new();
    for path in fs::read_dir(forms).unwrap().map(|entry| entry.unwrap().path()) {
        let format =
            ENDINGS.iter().position(|ending| path.extension().unwrap() == *ending).unwrap_or(0) as u8;
        let file = fs::read(path).unwrap();
        let files = with_note(&open(format, &file)).into_iter().chain([file]);
        seeds.extend(files.map(|file| [vec![format], file].concat()));
    }
    seeds
}
