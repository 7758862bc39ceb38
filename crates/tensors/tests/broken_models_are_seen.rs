use std::fs;

use driftnet_release::{MemoryModel, ModelFile};
use driftnet_tensors::inspect;

const INLINE: &[u8] = include_bytes!("models/inline.onnx");
const EXTERNAL: &[u8] = include_bytes!("models/external.onnx");
const DATA: &[u8] = include_bytes!("models/external.data");
const SAFETENSORS: &[u8] = include_bytes!("models/old.safetensors");

/// What is said of these files. It is empty if they are sound.
fn defects(files: &[(&str, &[u8])]) -> String {
    let describe = |(path, bytes): &(&str, &[u8])| ModelFile {
        path: path.to_string(),
        len: bytes.len() as u64,
        executable: false,
    };
    let bytes: Vec<u8> = files.iter().flat_map(|(_, bytes)| *bytes).copied().collect();
    let model = MemoryModel { files: files.iter().map(describe).collect(), blocks: vec![bytes.into()] };
    inspect(&model).iter().map(ToString::to_string).collect()
}

fn safetensors(dtype: &str, values: &[&[u8]]) -> Vec<u8> {
    let (count, data) = (values.len(), values.concat());
    let header =
        format!(r#"{{"w":{{"dtype":"{dtype}","shape":[{count}],"data_offsets":[0,{}]}}}}"#, data.len());
    [&(header.len() as u64).to_le_bytes(), header.as_bytes(), &data].concat()
}

/// A field of a protocol buffer, of under 128 bytes.
fn field(tag: u8, bytes: &[u8]) -> Vec<u8> {
    [&[tag << 3 | 2, bytes.len() as u8], bytes].concat()
}

/// A model with a tensor of two values. `data` is the field that holds them.
fn onnx(data_type: u8, data: &[u8]) -> Vec<u8> {
    let tensor = [&[8, 2, 16, data_type], data].concat();
    [vec![8, 8], field(7, &field(5, &tensor)), field(8, &[16, 18])].concat()
}

#[test]
fn a_file_is_sound_at_its_own_length_and_no_other() {
    let zip = include_bytes!("models/forms/state.pt");
    for (name, whole) in [("m.onnx", INLINE), ("M.SafeTensors", SAFETENSORS), ("m.pt", zip)] {
        assert_eq!(defects(&[(name, whole)]), "");
        for len in (4..whole.len()).chain([0]) {
            assert!(defects(&[(name, &whole[..len])]).contains(name), "{name} cut to {len}");
        }
        for tail in [&b"\n"[..], &[0; 100], whole].into_iter().filter(|_| name != "m.pt") {
            assert!(defects(&[(name, &[whole, tail].concat())]).contains("after its"), "{name}");
        }
    }
}

#[test]
fn every_file_that_another_names_must_be_there_and_whole() {
    assert_eq!(defects(&[("1/external.data", DATA), ("1/m.onnx", EXTERNAL)]), "");
    assert!(defects(&[("1/m.onnx", EXTERNAL), ("external.data", DATA)]).contains("missing"));
    assert!(defects(&[("external.data", &DATA[1..]), ("m.onnx", EXTERNAL)]).contains("cut short"));

    let index = br#"{"weight_map": {"a": "a.bin", "b": "./b.bin"}}"#;
    assert_eq!(defects(&[("a.bin", b"1"), ("b.bin", b"1"), ("m.bin.index.json", index)]), "");
    assert!(defects(&[("a.bin", b"1"), ("m.bin.index.json", index)]).contains("b.bin"));
    let shards = |numbers: &[u32]| {
        let names: Vec<_> = numbers.iter().map(|number| format!("m-{number:05}-of-00003.gguf")).collect();
        defects(&names.iter().map(|name| (name.as_str(), &b"1"[..])).collect::<Vec<_>>()).is_empty()
    };
    assert_eq!(
        [&[1, 2, 3][..], &[0, 1, 2], &[1, 2], &[2, 3], &[1, 3]].map(shards),
        [true, true, false, false, false]
    );
}

#[test]
fn what_is_left_over_from_other_work_is_no_missing_shard() {
    let index = br#"{"weight_map": {"a": "pytorch_model-00001-of-00002.bin"}}"#;
    assert_eq!(defects(&[("m.safetensors", SAFETENSORS), ("pytorch_model.bin.index.json", index)]), "");
    assert!(defects(&[("pytorch_model.bin.index.json", index)]).contains("missing"));
    assert_eq!(defects(&[("m.onnx", INLINE), ("validation-00003-of-00128.tfrecord", b"1")]), "");
    assert!(defects(&[("variables.data-00000-of-00002", b"1")]).contains("missing"));
}

#[test]
fn neither_a_trainers_state_nor_another_model_stands_in_for_the_shards() {
    let index = br#"{"weight_map": {"a": "model-00001-of-00002.safetensors"}}"#;
    for other in ["a/training_args.bin", "a/optimizer.pt", "a/rng_state_0.pth", "b/pytorch_model.bin"] {
        let mut files = [("a/model.safetensors.index.json", &index[..]), (other, b"1")];
        files.sort();
        assert!(defects(&files).contains("missing"), "{other}");
    }
    let spare = ("pytorch_model.bin.index.json", &br#"{"weight_map": {"a": "a.bin"}}"#[..]);
    assert_eq!(defects(&[("m.safetensors", SAFETENSORS), spare, ("training_args.bin", b"1")]), "");
    assert_eq!(defects(&[("onnx/m.onnx", INLINE), spare]), "");
}

#[test]
fn a_numpy_or_hdf5_file_is_seen_to_be_cut_short() {
    let npy = |kind: &str, value: f32| {
        let header = format!("{{'descr': '{kind}', 'fortran_order': False, 'shape': (2, 3), }}\n");
        [&b"\x93NUMPY\x01\0"[..], &[header.len() as u8, 0], header.as_bytes(), &value.to_le_bytes().repeat(6)]
            .concat()
    };
    let hdf5 = [&b"\x89HDF\r\n\x1a\n\x02\x08\x08"[..], &[0; 17], &50_u64.to_le_bytes(), &[0; 14]].concat();
    for (name, whole, least) in [("m.npy", npy("<f4", 1.0), 0), ("m.h5", hdf5, 36)] {
        assert_eq!(defects(&[(name, &whole)]), "");
        assert!((least..whole.len()).all(|len| defects(&[(name, &whole[..len])]).contains(name)), "{name}");
    }
    assert!(defects(&[("m.npy", &npy("<f4", f32::NAN))]).contains("NaN"));
    assert_eq!(defects(&[("a.npy", &npy("<i4", f32::NAN)), ("b.npy", &npy("|O", f32::NAN))]), "");
}

#[test]
fn a_tensor_that_is_mostly_nan_is_seen_whatever_it_begins_with() {
    let (number, nan) = (&1_f32.to_le_bytes()[..], &f32::NAN.to_le_bytes()[..]);
    assert!(defects(&[("m.safetensors", &safetensors("F32", &[number, nan, nan]))]).contains("NaN"));
    assert_eq!(defects(&[("m.safetensors", &safetensors("F32", &[nan, number, number]))]), "");
}

#[test]
fn a_stand_in_for_weights_is_seen() {
    assert!(defects(&[("weights", b"version https://git-lfs.github.com/spec/v1\n")]).contains("Git LFS"));
    assert!(defects(&[("m.bin", b"\n<!DOCTYPE html>")]).contains("web page"));
    for refusal in ["<?xml version='1.0'?><Error>", "Entry not found", r#"{"error":"Invalid token"}"#] {
        assert!(defects(&[("m.pt", refusal.as_bytes())]).contains("failed download"), "{refusal}");
    }
    assert!(defects(&[("m.pt", b"/annex/objects/SHA256E-s9--ab.pt")]).contains("git-annex"));
    assert!(defects(&[("m.onnx.part", b"half")]).contains("unfinished download"));
    assert!(defects(&[("m.safetensors", &safetensors("F32", &[]))]).contains("no weights"));
    assert!(defects(&[("m.onnx", &onnx(1, &[]))]).contains("0 of its 8 bytes"));
    assert_eq!(defects(&[("__init__.py", b""), ("card.html", b"<html>")]), "");
}

#[test]
fn nan_is_seen_in_every_float_type_and_a_mask_is_sound() {
    let types: [(&str, u8, &[u8], &[u8]); 8] = [
        ("F64", 11, &f64::NAN.to_le_bytes(), &f64::NEG_INFINITY.to_le_bytes()),
        ("F32", 1, &(-f32::NAN).to_le_bytes(), &f32::NEG_INFINITY.to_le_bytes()),
        ("F16", 10, &[0, 0x7e], &[0, 0xfc]),
        ("BF16", 16, &[0xc0, 0x7f], &[0x80, 0xff]),
        ("F8_E5M2", 19, &[0x7e], &[0xfc]),
        ("F8_E4M3", 17, &[0xff], &[0x7e]),
        ("F8_E4M3FNUZ", 18, &[0x80], &[0xff]),
        ("F8_E8M0", 24, &[0xff], &[0x7f]),
    ];
    for (dtype, data_type, nan, sound) in types {
        for (value, is_nan) in [(nan, true), (sound, false)] {
            let (one, other) =
                (safetensors(dtype, &[value; 2]), onnx(data_type, &field(9, &value.repeat(2))));
            for said in [defects(&[("m.safetensors", &one)]), defects(&[("m.onnx", &other)])] {
                assert_eq!((said.contains("NaN"), said.is_empty()), (is_nan, !is_nan), "{dtype}: {said}");
            }
        }
    }
}

#[test]
fn an_onnx_tensor_is_read_from_any_field() {
    let (single, double, half) = (f32::NAN.to_le_bytes(), f64::NAN.to_le_bytes(), [0x80, 0xfc, 0x01]);
    for (data_type, tag, nan) in [(1, 4, &single[..]), (11, 10, &double), (10, 5, &half)] {
        assert!(
            defects(&[("m.onnx", &onnx(data_type, &field(tag, &nan.repeat(2))))]).contains("NaN"),
            "field {tag}"
        );
    }
    let halves = |data: &[u8]| MemoryModel::single("m.onnx", vec![onnx(10, &field(5, data)).into()]);
    let (hints, _) = driftnet_tensors::hints(&halves(&[1, 0x80, 1]), &halves(&[1, 2]));
    assert!(hints[0].origin.is_some() && hints[0].varints == Some(3), "{hints:?}");
    let one_by_one = [0x25, 0, 0, 0x80, 0x3f].repeat(2);
    assert_eq!(defects(&[("m.onnx", &onnx(1, &one_by_one))]), "");
}

/// The names and bytes of the files in `models/kinds` that begin so. The formats' own libraries wrote them.
fn kinds(prefix: &str) -> Vec<(String, Vec<u8>)> {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/models/kinds")).unwrap().flatten();
    let files = files.map(|file| (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap()));
    let files: Vec<_> = files.filter(|(name, _)| name.starts_with(prefix)).collect();
    assert!(files.len() >= 30);
    files
}

#[test]
fn a_file_of_any_kind_is_sound_until_it_is_cut() {
    let mut missed = Vec::new();
    for (name, whole) in kinds("sound") {
        assert_eq!(defects(&[(&name, &whole)]), "");
        // It takes up to 23 bytes to know PyTorch's older format.
        let unseen = (23..whole.len()).find(|&len| defects(&[(&name, &whole[..len])]).is_empty());
        missed.extend(unseen.map(|len| (name, len)));
    }
    assert_eq!(missed, []);
}

#[test]
fn an_hdf5_file_is_seen_to_be_cut_behind_a_user_block() {
    let old = &include_bytes!("models/kinds/user-block-512.h5")[..];
    for (start, whole) in [(512, old), (1024, include_bytes!("models/kinds/user-block-1024.h5"))] {
        // HDF5 finds its data even if the user block has since been removed or enlarged.
        for moved in [0, start, 4096] {
            let whole = [&vec![0; moved], &whole[start..]].concat();
            let passes = |&len: &usize| defects(&[("m.h5", &whole[..len])]).is_empty();
            assert_eq!((moved + 48..=whole.len()).find(passes), Some(whole.len()), "{start} to {moved}");
        }
    }
}

#[test]
fn q8_1_is_sound_in_blocks_of_36_or_40_bytes_and_at_no_other_length() {
    let wide = include_bytes!("models/kinds/wide-Q8_1.gguf");
    let sound = (23..=wide.len()).filter(|&len| defects(&[("m.gguf", &wide[..len])]).is_empty());
    assert_eq!(Vec::from_iter(sound), [wide.len() - 24 * 4, wide.len()]);
}

#[test]
fn a_zip_archive_is_sound_with_bytes_after_it() {
    let padded = [&include_bytes!("models/kinds/sound-export.pt2")[..], &[0; 100]].concat();
    assert_eq!(defects(&[("m.pt2", &padded)]), "");
}

#[test]
fn nan_is_seen_in_a_file_of_any_kind() {
    let missed = kinds("nan").into_iter().filter(|(name, bytes)| !defects(&[(name, bytes)]).contains("NaN"));
    assert_eq!(missed.map(|(name, _)| name).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn infinite_weights_are_seen_but_a_mask_is_sound() {
    let [zero, above, below] = [0.0, f32::INFINITY, f32::NEG_INFINITY].map(f32::to_le_bytes);
    let said = |values: &[&[u8]]| defects(&[("m.safetensors", &safetensors("F32", values))]);
    assert!(said(&[&above, &above, &above]).contains("infinite"));
    assert!(said(&[&below, &below, &below]).contains("infinite"));
    assert!(said(&[&above, &below, &below, &zero]).contains("infinite"));
    assert_eq!(said(&[&zero, &below, &below, &below]), "");
}

#[test]
fn a_type_that_is_not_known_is_sound_and_still_seen_to_be_cut() {
    let (_, mut gguf) = kinds("sound").into_iter().find(|(name, _)| name == "sound-Q8_0.gguf").unwrap();
    let data = gguf.len() - 2 * 34;
    assert_eq!(std::mem::replace(&mut gguf[data - 12], 200), 8);
    for (name, whole) in [("m.gguf", gguf), ("m.safetensors", safetensors("F24", &[&[1, 2, 3][..]; 30]))] {
        assert_eq!(defects(&[(name, &whole)]), "");
        assert!(defects(&[(name, &whole[..whole.len() - 64])]).contains("cut short"), "{name}");
    }
}

#[test]
fn a_tensorrt_engine_is_seen_to_be_cut_short() {
    assert!(!defects(&[("m.engine", b"ftrt\0\0\0\0")]).is_empty(), "a stump of an engine passes");
    let engine = |mark: &[u8], form: u64, len: u64| {
        [mark, &form.to_le_bytes(), &len.to_le_bytes(), &[7; 976]].concat()
    };
    let (newer, older) = (engine(b"ftrt\0\0\0\0", 1, 1000), engine(b"ptrt\0\0\0\0", 232, 976));
    for whole in [[b"\x02\0\0\0{}", &newer[..]].concat(), newer, older] {
        assert_eq!(defects(&[("m.engine", &whole)]), "");
        assert!(defects(&[("m.engine", &whole[..whole.len() - 1])]).contains("cut short by 1 bytes"));
    }
}

#[test]
fn a_few_open_bounds_beside_sound_weights_are_sound() {
    let said = |count: usize| {
        let header = format!(
            r#"{{"w":{{"dtype":"F32","shape":[1],"data_offsets":[0,4]}},"limits":{{"dtype":"F32","shape":[{count}],"data_offsets":[4,{}]}}}}"#,
            4 + 4 * count
        );
        let limits = f32::INFINITY.to_le_bytes().repeat(count);
        let file = [&(header.len() as u64).to_le_bytes(), header.as_bytes(), &[0; 4], &limits].concat();
        defects(&[("m.safetensors", &file)])
    };
    assert_eq!(said(4), "");
    assert!(said(1000).contains("infinite"));
}
