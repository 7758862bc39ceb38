//! A thief with the release key signs lists of the shortest items, each of which is far larger once it is read.
//! Alone in its file, so that the process's memory is this one test's.

mod common;

use common::{Fleet, noise, one_file, peak_kb};
use driftnet_release::*;

/// Half of what the daemon is allowed.
const LIMIT_KB: u64 = 16_000;

/// `count` as a length, and that many items of `size` zeros.
fn list(count: usize, size: usize) -> Vec<u8> {
    [postcard::to_stdvec(&count).unwrap(), vec![0; count * size]].concat()
}

#[test]
fn endless_blocks_files_and_steps_are_refused() {
    let fleet = Fleet::new(one_file(&noise(1, 1000)));
    let honest = fleet.publish(&fleet.factory, one_file(&noise(2, 1000)));
    let [base, new] = [&fleet.factory, &honest].map(|version| Index::of(&version.model, &Direct).unwrap());
    let makes_a_block = |head: &[u8], recipe: &[u8]| {
        let bytes = [&[1][..], &(head.len() as u32).to_le_bytes(), head, recipe].concat();
        let (mut manifest, hash) = ((*honest.release).clone(), Hash::of(&bytes));
        let delta = manifest.delta.as_mut().unwrap();
        (delta.len, delta.cut.chunk_size, delta.chunks) = (bytes.len() as u64, 2 << 20, vec![hash]);
        let chunk = Chunk::verify(bytes.into(), hash, &Direct).ok();
        let patch = Patch::open(&fleet.sign(&manifest).0, &base, |_| chunk.clone(), &Direct);
        patch.and_then(|mut patch| patch.block(0, |_| None)).is_some()
    };
    let head_for = |recipe: &[u8]| {
        postcard::to_stdvec(&(None::<()>, vec![Some((new.blocks()[0], recipe.len() as u32))])).unwrap()
    };
    let sound = [&[1, 0, 0xe8, 7, 0][..], &noise(2, 1000)].concat();
    assert!(makes_a_block(&head_for(&sound), &sound), "this test knows the format");

    let before = peak_kb();
    let assert_bounded = |what| assert!(peak_kb() - before < LIMIT_KB, "{what}: {} kB", peak_kb() - before);
    let steps = [list(500_000, 2), vec![0]].concat();
    assert!(!makes_a_block(&head_for(&steps), &steps));
    assert_bounded("steps");
    assert!(!makes_a_block(&[vec![0], list(2_000_000, 1)].concat(), &[]));
    assert_bounded("blocks");
    let files = [vec![1], list(690_000, 3), vec![0]].concat();
    assert!(!makes_a_block(&files, &[]));
    assert_bounded("files");

    let model = Model { len: 1, index: Hash::of(&files), index_len: files.len() as u32 };
    assert_eq!(Index::parse(&Chunk::verify(files.into(), model.index, &Direct).unwrap(), &model), None);
    assert_bounded("an index's files");
}
