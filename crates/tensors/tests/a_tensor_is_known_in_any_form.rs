//! The files in `models/forms/` hold the same two matrices, as the formats' own libraries wrote them.

use std::{fs, path::Path};

use driftnet_release::{MemoryModel, ModelSource};
use driftnet_tensors::{Pair, hints, inspect, pairs};

const FORMS: [&str; 9] = [
    "plain.safetensors",
    "state.pt",
    "module.pth",
    "old.bin",
    "checkpoint.ckpt",
    "views.pt",
    "strided.pt",
    "f16.gguf",
    "exported.onnx",
];

fn bytes_of(name: &str) -> Vec<u8> {
    fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/models/forms").join(name)).unwrap()
}

fn model(name: &str, bytes: Vec<u8>) -> MemoryModel {
    MemoryModel::single(name, vec![bytes.into()])
}

fn form(name: &str) -> MemoryModel {
    model(name, bytes_of(name))
}

#[test]
fn the_view_of_the_base_has_the_very_bytes_of_each_form() {
    let base = form("plain.safetensors");
    for name in FORMS {
        let new = form(name);
        let pairs = pairs(&base, &new);
        assert_eq!((pairs.len(), inspect(&new).len()), (2, 0), "{name}");
        for Pair { tensor, view, .. } in pairs {
            let viewed = view.expect(name).read(0..tensor.count(), &base, &new).unwrap();
            assert!(viewed == new.read(tensor.range).unwrap(), "{name}");
        }
    }
    assert!(!Path::new("the-pickle-ran").exists());
}

#[test]
fn tensors_have_their_names_and_sizes() {
    for (name, sizes) in
        [("checkpoint.ckpt", [768, 512]), ("old.bin", [768, 512]), ("q8.gguf", [6 * 34, 4 * 34])]
    {
        let found = pairs(&form(name), &form(name)).into_iter().map(|pair| pair.tensor);
        let mut found: Vec<_> = found.map(|it| (it.name, it.range.end - it.range.start)).collect();
        found.sort();
        assert_eq!(found, [("0.weight".into(), sizes[0]), ("1.weight".into(), sizes[1])], "{name}");
    }
}

#[test]
fn a_gguf_file_that_is_cut_anywhere_is_broken() {
    let whole = bytes_of("f16.gguf");
    for len in "GGUF".len()..whole.len() {
        assert_eq!(inspect(&model("cut.gguf", whole[..len].to_vec())).len(), 1, "{len}");
    }
}

#[test]
fn a_pickle_that_is_not_understood_is_a_warning_and_no_defect() {
    let mut bytes = bytes_of("state.pt");
    let at = bytes.windows(12).position(|window| window == b"ccollections").unwrap();
    bytes[at] = 0xff;
    let strange = model("strange.pt", bytes);
    assert!(inspect(&strange).is_empty());
    assert!(hints(&form("state.pt"), &strange).1[0].reason.contains("opcode 0xff"));
}

#[test]
fn no_damage_to_a_file_gives_a_view_that_cannot_be_read() {
    for name in ["state.pt", "old.bin", "f16.gguf"] {
        let sound = bytes_of(name);
        for (at, byte) in (0..sound.len()).flat_map(|at| [0, b'9', 0xff].map(|byte| (at, byte))) {
            let damaged = model(name, [&sound[..at], &[byte], &sound[at + 1..]].concat());
            for Pair { tensor, view, .. } in pairs(&damaged, &damaged) {
                assert!(tensor.range.end <= damaged.size());
                assert!(view.is_none_or(|view| view.read(0..tensor.count(), &damaged, &damaged).is_ok()));
            }
        }
    }
}
