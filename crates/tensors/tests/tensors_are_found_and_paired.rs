//! The files in `models/` were written by the formats' own libraries. Every byte of a tensor is its letter.

use std::{fs, path::Path};

use driftnet_release::{Hint, MemoryModel, ModelFile, ModelSource, Width};
use driftnet_tensors::hints;

const OLD: [(char, Width, Option<char>); 4] = [
    ('A', Width::Four, Some('A')),
    ('B', Width::Two, Some('B')),
    ('C', Width::Eight, Some('C')),
    ('D', Width::One, Some('D')),
];

/// These files, in a folder of the model.
fn model(names: &[&str]) -> MemoryModel {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/models");
    let (mut files, mut bytes) = (Vec::new(), Vec::new());
    for name in names {
        let content = fs::read(folder.join(name)).unwrap();
        files.push(ModelFile { path: format!("1/{name}"), len: content.len() as u64, executable: false });
        bytes.extend(content);
    }
    MemoryModel { files, blocks: vec![bytes.into()] }
}

/// Each tensor's letter and width, and the letter of its origin.
fn pairs(base: &MemoryModel, new: &MemoryModel) -> Vec<(char, Width, Option<char>)> {
    let (hints, unparsed) = hints(base, new);
    assert!(unparsed.is_empty(), "{unparsed:?}");
    let describe = |Hint { range, width, origin, .. }| {
        let letter = |model: &MemoryModel, start| {
            let bytes = model.read(start..start + range.end - range.start).unwrap();
            assert!(bytes.len() >= 16 && bytes.iter().all(|byte| *byte == bytes[0]));
            char::from(bytes[0])
        };
        (letter(new, range.start), width, origin.map(|origin| letter(base, origin)))
    };
    let mut pairs: Vec<_> = hints.into_iter().map(describe).collect();
    pairs.sort();
    pairs
}

#[test]
fn a_tensor_is_found_and_keeps_its_name_in_every_format() {
    let models = [&["inline.onnx"][..], &["external.data", "external.onnx"], &["old.safetensors"]].map(model);
    for base in &models {
        models.iter().for_each(|new| assert_eq!(pairs(base, new), OLD));
    }
}

#[test]
fn a_name_pairs_first_then_a_shape_and_a_tensor_that_grew_has_no_origin() {
    let expected = [
        ('N', Width::Four, None),
        ('X', Width::Four, Some('A')),
        ('Y', Width::Two, Some('B')),
        ('Z', Width::Eight, None),
    ];
    assert_eq!(pairs(&model(&["old.safetensors"]), &model(&["new.safetensors"])), expected);
}

#[test]
fn missing_external_data_is_a_warning_and_other_files_still_count() {
    let (hints, unparsed) = hints(&model(&["inline.onnx"]), &model(&["external.onnx", "old.safetensors"]));
    assert_eq!((hints.len(), unparsed.len()), (4, 1));
    assert!(unparsed[0].to_string().contains("publish the folder"));
}

#[test]
fn no_damage_to_a_file_gives_a_hint_outside_the_model() {
    for names in [&["inline.onnx"][..], &["external.data", "external.onnx"], &["old.safetensors"]] {
        let sound = model(names);
        let mut warnings = 0;
        for (at, byte) in
            (0..sound.blocks[0].len()).flat_map(|at| [0, b'9', 0x7f, 0xff].map(|byte| (at, byte)))
        {
            let mut bytes = sound.blocks[0].to_vec();
            bytes[at] = byte;
            let damaged = MemoryModel { blocks: vec![bytes.into()], ..sound.clone() };
            let (hints, unparsed) = hints(&damaged, &damaged);
            assert!(hints.windows(2).all(|pair| pair[0].range.end <= pair[1].range.start));
            for Hint { range, origin, .. } in hints {
                assert!(range.start.max(origin.unwrap_or(0)) + (range.end - range.start) <= sound.size());
            }
            warnings += unparsed.len();
        }
        assert!(warnings > 0);
    }
}
