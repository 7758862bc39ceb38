//! A build holds the path of every folder in memory, and one short line of an index can name hundreds.

use driftnet_release::*;

/// Whether a boat takes the index of so many files, each that deep in folders of its own.
fn is_taken(files: usize, depth: usize) -> bool {
    let file = |number| {
        let path = format!("{number:05}{}", "/a".repeat(depth));
        ModelFile { path, len: u64::from(number == 0), executable: false }
    };
    let listed = (Vec::from_iter((0..files).map(file)), vec![Hash::of(b"x")]);
    let bytes = postcard::to_extend(&listed, vec![1]).unwrap();
    let model = Model { len: 1, index: Hash::of(&bytes), index_len: bytes.len() as u32 };
    Index::parse(&Chunk::verify(bytes.into(), model.index, &Direct).unwrap(), &model).is_some()
}

#[test]
fn and_none_that_lies_very_deep() {
    assert!(is_taken(256, 64) && is_taken(16_384, 1));
    assert!(!is_taken(2000, 510) && !is_taken(257, 64) && !is_taken(1, 65));
}
