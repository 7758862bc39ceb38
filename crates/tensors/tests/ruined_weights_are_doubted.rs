use driftnet_release::{Hash, MemoryModel, ModelFile};
use driftnet_tensors::{described, doubts, inspect};

type Files<'a> = &'a [(&'a str, &'a [u8])];

const PAGE: &[u8] = b"<!DOCTYPE html><html><title>Sign in</title></html>";

fn model(files: Files) -> MemoryModel {
    let describe = |(path, bytes): &(&str, &[u8])| ModelFile {
        path: path.to_string(),
        len: bytes.len() as u64,
        executable: false,
    };
    let bytes = Vec::from_iter(files.iter().flat_map(|(_, bytes)| *bytes).copied());
    let blocks = bytes.chunks(driftnet_release::BLOCK_SIZE).map(|block| block.to_vec().into()).collect();
    MemoryModel { files: files.iter().map(describe).collect(), blocks }
}

/// All that `publish` would ask about.
fn said(base: Files, new: Files) -> String {
    let defects = inspect(&model(new)).into_iter().map(|defect| defect.to_string());
    defects.chain(doubts(&model(base), &model(new)).unwrap()).collect()
}

fn about(name: &str, old: &[u8], new: &[u8]) -> String {
    said(&[(name, old)], &[(name, new)])
}

fn weights(seed: u8, count: u32) -> Vec<u8> {
    let weight = |at: u32| {
        let [a, b, ..] = Hash::of(&[&at.to_le_bytes()[..], &[seed]].concat()).0;
        (f32::from(i16::from_le_bytes([a, b])) / 654_321.0).to_le_bytes()
    };
    (0..count).flat_map(weight).collect()
}

/// With `count` floats of this value, from the byte `at` on.
fn with(bytes: &[u8], at: usize, count: usize, value: f32) -> Vec<u8> {
    [&bytes[..at], &value.to_le_bytes().repeat(count), &bytes[at + 4 * count..]].concat()
}

fn safetensors(tensors: &[(&str, &[u8])]) -> Vec<u8> {
    let (mut header, mut data) = (serde_json::Map::new(), Vec::<u8>::new());
    for (name, bytes) in tensors {
        let place = [data.len(), data.len() + bytes.len()];
        let about = serde_json::json!({ "dtype": "F32", "shape": [bytes.len() / 4], "data_offsets": place });
        header.insert(name.to_string(), about);
        data.extend(*bytes);
    }
    let header = serde_json::to_vec(&header).unwrap();
    [&(header.len() as u64).to_le_bytes()[..], &header, &data].concat()
}

#[test]
fn a_format_is_known_under_any_name() {
    let files: [&[u8]; 7] = [
        include_bytes!("models/inline.onnx"),
        include_bytes!("models/forms/exported.onnx"),
        include_bytes!("models/old.safetensors"),
        include_bytes!("models/forms/state.pt"),
        include_bytes!("models/forms/old.bin"),
        include_bytes!("models/forms/q8.gguf"),
        include_bytes!("models/kinds/sound-complex.npy"),
    ];
    for (number, whole) in files.into_iter().enumerate() {
        for name in ["best.torchscript", "weights", "model.bin"] {
            assert!(!described(&model(&[(name, whole)])).is_empty(), "file {number} as {name}");
            assert_eq!(said(&[], &[(name, whole)]), "");
            assert!(
                said(&[], &[(name, &whole[..whole.len() * 3 / 4])]).contains("cut short"),
                "file {number}"
            );
        }
    }
    assert!(said(&[], &[("best.torchscript", include_bytes!("models/kinds/nan-frozen.pt"))]).contains("NaN"));
}

#[test]
fn weights_are_as_long_as_the_file_that_describes_them_says() {
    let openvino: [(&str, &[u8]); 2] = [
        ("a/best.bin", include_bytes!("models/pairs/best.bin")),
        ("a/best.xml", include_bytes!("models/pairs/best.xml")),
    ];
    let tensorflow: [(&str, &[u8]); 2] = [
        ("a/variables.data-00000-of-00001", include_bytes!("models/pairs/variables.data-00000-of-00001")),
        ("a/variables.index", include_bytes!("models/pairs/variables.index")),
    ];
    for pair @ [(name, data), graph] in [openvino, tensorflow] {
        assert_eq!(said(&pair, &pair), "");
        assert!(said(&[], &[graph]).contains("missing"), "{name}");
        assert!(said(&[], &[(name, &data[..data.len() - 1]), graph]).contains("cut short"), "{name}");
        assert!(said(&[], &[(name, data), (graph.0, &graph.1[..graph.1.len() / 2])]).contains("cut short"));
        let said = said(&pair, &[(name, &with(data, 1100, 1, f32::NAN)), graph]);
        assert!(said.contains("1 of the weights of \"second"), "{said}");
    }
    assert_eq!(said(&[], &[("faces.index", b"IxF2"), ("nets.xml", b"<net id='1'><node/></net>")]), "");
}

#[test]
fn one_new_nan_or_infinity_is_doubted_but_not_what_the_base_had() {
    let (sound, file) = (weights(1, 5000), |name, bytes: &[u8]| safetensors(&[(name, bytes)]));
    for (value, word) in [(f32::NAN, "NaN"), (f32::INFINITY, "infinite"), (f32::NEG_INFINITY, "infinite")] {
        let spoilt = with(&sound, 400, 1, value);
        assert!(about("m", &file("w", &sound), &file("w", &spoilt)).contains(word));
        assert!(about("m", &file("w", &sound), &file("renamed", &spoilt)).contains(word));
        assert!(said(&[], &[("m", &file("w", &spoilt))]).contains(word));
        assert!(about("m", &file("w", &spoilt), &file("w", &with(&sound, 0, 99, value))).contains(word));
        assert_eq!(about("m", &file("w", &spoilt), &file("w", &spoilt)), "");
        assert_eq!(about("m", &file("w", &spoilt), &file("renamed", &spoilt)), "");
    }
    let bias = &sound[..64];
    assert!(about("m", &file("b", bias), &file("b", &with(bias, 0, 1, f32::NAN))).contains("NaN"));
    let (mask, constant) = (with(&sound, 0, 2400, f32::NEG_INFINITY), f32::NAN.to_le_bytes());
    let more = safetensors(&[("w", &sound), ("mask", &mask), ("constant", &constant)]);
    assert_eq!(about("m", &file("w", &sound), &more), "");
}

#[test]
fn a_file_of_any_format_and_name_is_compared_with_its_base() {
    let (old, new) = (weights(1, 400_001), weights(2, 400_001));
    let zip = include_bytes!("models/forms/state.pt");
    let ruined: [(&[u8], &str); 12] = [
        (b"", "empty"),
        (PAGE, "web page"),
        (b"Access denied. Ask for a new link.\n", "it is text"),
        (zip, "its format is zip"),
        (&new[..100], "cut short"),
        (&new[..100 * 4096], "cut short"),
        (&old[..1_500_001], "cut short"),
        (&vec![0; old.len()], "zeros"),
        (&with(&new, 1_590_004, 2500, 0.0), "zeros"),
        (&with(&new, 1_010_000, 20_000, 0.0), "zeros"),
        (&with(&new, 4000, 500, f32::NAN), "NaN"),
        (&with(&new, 4001, 500, -f32::NAN), "NaN"),
    ];
    for name in ["detector.hef", "weights"] {
        for (bytes, word) in ruined {
            let said = about(name, &old, bytes);
            assert!(said.contains(word), "{word}, at {} bytes: {said}", bytes.len());
            assert_eq!(about(name, bytes, bytes), "", "{word} is asked about only once");
        }
        let pruned = (0..50).fold(new.clone(), |bytes, row| with(&bytes, row * 30_000, 2000, 0.0));
        for sound in [&new, &new[..400_002], &[&new[..], &old].concat(), &pruned] {
            assert_eq!(about(name, &old, sound), "", "at {} bytes", sound.len());
        }
    }
}

#[test]
fn zeros_are_doubted_where_the_base_has_weights() {
    let (large, small, zeros) = (weights(1, 100_000), weights(2, 2000), vec![0; 200_000]);
    let file = |head: &[u8], body: &[u8]| safetensors(&[("head", head), ("body", body)]);
    let old = file(&small, &large);
    for ruined in [
        file(&zeros[..8000], &large),
        file(&small, &with(&large, 392_000, 2000, 0.0)),
        file(&small, &with(&large, 100_000, 20_000, 0.0)),
    ] {
        assert!(about("m.safetensors", &old, &ruined).contains("zeros"));
        assert!(said(&[("other.safetensors", &old)], &[("m.safetensors", &ruined)]).contains("zeros"));
        assert_eq!(about("m.safetensors", &ruined, &ruined), "");
    }
    let with_an_adapter = safetensors(&[("head", &small), ("body", &large), ("adapter", &zeros)]);
    for sound in [with_an_adapter, file(&small, &[&large[..], &zeros].concat())] {
        assert_eq!(about("m.safetensors", &old, &sound), "");
    }
    let unfinished = with(&old, old.len() - 300_000, 75_000, 0.0);
    assert!(said(&[], &[("m.safetensors", &unfinished)]).contains("zeros"));
}

#[test]
fn json_and_protocol_buffers_are_seen_to_be_cut_short() {
    let json = serde_json::to_vec(&Vec::from_iter(0..500)).unwrap();
    for ruined in [&json[..900], b"Unauthorized", b""] {
        assert_ne!(about("tokenizer.json", &json, ruined), "");
    }
    assert_eq!(about("tokenizer.json", &json, "\u{feff}{\"loss\": NaN}\r\n".as_bytes()), "");
    let graph = |seed| [&b"\x08\x01\x12\xa0\x9c\x01"[..], &weights(seed, 5000)].concat();
    assert_eq!(about("saved_model.pb", &graph(1), &graph(2)), "");
    assert!(about("saved_model.pb", &graph(1), &graph(2)[..15_000]).contains("cut short"));
}

#[test]
fn a_new_file_is_no_web_page_unless_it_is_named_so() {
    assert!(said(&[], &[("detector.hef", PAGE)]).contains("web page"));
    assert!(said(&[], &[("detector.tflite", b"Forbidden")]).contains("text"));
    assert!(said(&[], &[("variables.data-00000-of-00001", b"")]).contains("empty"));
    assert_eq!(said(&[], &[("card.html", PAGE), ("extra.pth", b"../lib\n"), ("labels", b"buoy\n")]), "");
    assert_eq!(about("labels.txt", &b"buoy\n".repeat(999), b"boat\n"), "");
}

#[test]
fn a_tensor_that_was_finite_is_no_mask_or_constant() {
    let file = |name, bytes: &[u8]| safetensors(&[("w", &weights(2, 99)), (name, bytes)]);
    for (count, spoilt, value) in [(256, 50, f32::INFINITY), (32, 31, f32::INFINITY), (1, 1, f32::NAN)] {
        let sound = weights(1, count);
        let ruined = with(&sound, 0, spoilt, value);
        assert!(about("m", &file("bias", &sound), &file("bias", &ruined)).contains("bias"), "{count}");
        assert_eq!(about("m", &file("bias", &ruined), &file("bias", &ruined)), "");
    }
    let [one, nan] = [1.0, f32::NAN].map(|it| file("Constant_7", &it.to_le_bytes()));
    assert_eq!(about("m", &one, &nan), "");
}

#[test]
fn a_text_file_is_compared_with_its_base() {
    let trees = b"leaf_value=0.25 0.5\n".repeat(5001);
    let denied = b"<?xml version=\"1.0\"?>\n<Error><Code>AccessDenied</Code></Error>";
    for ruined in [&trees[..4096], &trees[..50_007], b"Invalid username or password."] {
        assert!(about("trees.txt", &trees, ruined).contains("cut short"), "{}", ruined.len());
    }
    for sound in [&trees[..50_000], &trees[..49_999]] {
        assert_eq!(about("trees.txt", &trees, sound), "");
    }
    for (ruined, word) in [(&denied[..], "web page"), (b"", "empty"), (&[0; 100], "zeros")] {
        assert!(about("labels.txt", &b"buoy\n".repeat(20), ruined).contains(word), "{word}");
    }
    assert!(about("best.xml", include_bytes!("models/pairs/best.xml"), b"Forbidden").contains("format"));
}

#[test]
fn one_nan_in_a_tflite_file_is_doubted_once() {
    let sound = include_bytes!("models/floats.tflite");
    let spoilt = with(sound, sound.len() - 400, 1, f32::NAN);
    assert_eq!(about("m.tflite", sound, &with(sound, sound.len() - 400, 1, 0.5)), "");
    assert!(about("m.tflite", sound, &spoilt).contains("1 of the weights"));
    assert!(said(&[], &[("m.tflite", &spoilt)]).contains("are NaN"));
    assert_eq!(about("m.tflite", &spoilt, &spoilt), "");
}
