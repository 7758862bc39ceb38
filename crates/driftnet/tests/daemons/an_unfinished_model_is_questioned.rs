use std::{fs, process::Command};

use crate::harbour::Harbour;

fn shell(harbour: &Harbour, script: &str) {
    let output = Command::new("sh").args(["-ec", script]).current_dir(harbour.path("")).output().unwrap();
    assert!(output.status.success(), "{script}: {output:?}");
}

fn second_member(archive: &[u8]) -> usize {
    let mut archive = tar::Archive::new(archive);
    let first = archive.entries().unwrap().next().unwrap().unwrap();
    (first.raw_file_position() + first.size()).next_multiple_of(512) as usize
}

#[test]
fn an_archive_that_is_cut_short_or_cannot_be_searched() {
    let harbour = Harbour::empty(&[]);
    harbour.write_model(1);
    shell(&harbour, "seq 50000 >one; seq 70000 >two");
    for (at, packer) in ["tar", "tar.gz", "tar.xz", "tar.bz2"].into_iter().enumerate() {
        shell(
            &harbour,
            &format!(
                "python3 -m tarfile -c it.{packer} one two; mv it.{packer} whole; cp whole model1/packed"
            ),
        );
        harbour.ok(&format!("new-fleet fleet{at} --model model1"));
        let whole = fs::read(harbour.path("whole")).unwrap();
        // A plain archive is also cut just where its second member begins, and the others lose only their checksums.
        for len in [whole.len() / 2, if packer == "tar" { second_member(&whole) } else { whole.len() - 4 }] {
            fs::write(harbour.path("model1/packed"), &whole[..len]).unwrap();
            harbour.refused("new-fleet other --model model1", &["packed", "cut short", "--yes"]);
        }
    }
    fs::write(harbour.path("inner"), b"7z\xbc\xaf\x27\x1c\0\x04").unwrap();
    shell(&harbour, "tar cz inner >model1/packed");
    harbour.refused("new-fleet other --model model1", &["packed", "7z", "cannot be searched"]);
    harbour.ok("new-fleet other --model model1 --yes");
}

#[test]
fn but_not_one_that_is_padded_with_zeros() {
    let harbour = Harbour::empty(&[]);
    harbour.write_model(1);
    shell(
        &harbour,
        "seq 50000 >one; for it in tar tgz tar.xz tar.bz2; do python3 -m tarfile -c it.$it one; done",
    );
    let read = |name: &str| fs::read(harbour.path(name)).unwrap();
    let zstd = zstd::encode_all(&read("it.tar")[..], 1).unwrap();
    for (at, whole) in [read("it.tgz"), read("it.tar.xz"), read("it.tar.bz2"), zstd].into_iter().enumerate() {
        let mut padded = whole.clone();
        padded.resize((whole.len() + 10240).next_multiple_of(10240), 0);
        fs::write(harbour.path("model1/packed"), &padded).unwrap();
        harbour.ok(&format!("new-fleet fleet{at} --model model1"));
        // What follows the zeros is searched too, or else asked about.
        for rest in [&whole[..whole.len() / 2], b"no stream"] {
            fs::write(harbour.path("model1/packed"), [&padded, rest].concat()).unwrap();
            harbour.refused("new-fleet other --model model1", &["packed", "cut short"]);
        }
    }
}

#[test]
fn a_download_whose_unfinished_files_are_out_of_sight() {
    for (model, file) in [
        ("model1", "model1/.cache/huggingface/download/a.1f.incomplete"),
        ("model1", "model1/._____temp/model.onnx"),
        ("hub/onnx", "hub/.cache/huggingface/download/onnx/a.1f.incomplete"),
        ("hub/snapshots/v2", "hub/blobs/1f.incomplete"),
    ] {
        let harbour = Harbour::empty(&[]);
        harbour.write_model(2);
        shell(
            &harbour,
            &format!("mkdir -p $(dirname {model}); cp -r model2 {model}; mkdir -p $(dirname {file})"),
        );
        harbour.ok(&format!("new-fleet fleet --model {model}"));
        harbour.ok("enrol --fleet fleet --out . auk");
        fs::write(harbour.path(file), "a start").unwrap();
        harbour.refused(&format!("new-fleet other --model {model}"), &["download has not finished", file]);
        harbour.refused(
            &format!("new-track sorter --fleet fleet --model {model}"),
            &["download has not finished"],
        );
    }
}
