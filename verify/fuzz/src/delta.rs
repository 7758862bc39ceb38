//! A delta's head and recipes, and a model's index, as if a manifest named the input.

use bytes::Bytes;
use driftnet_release::*;

use crate::{
    FLEET, SECOND,
    fleet::{noise, one_file},
};

pub fn run(input: &[u8]) {
    let (bytes, hash) = (Bytes::copy_from_slice(input), Hash::of(input));
    let chunk = Chunk::verify(bytes, hash, &Direct).unwrap();
    Index::parse(&chunk, &SECOND.release.model);

    let cut = Cut { chunk_size: 64_000, expansion: 2 };
    let delta = Delta { base: FLEET.factory.release.id(), len: input.len() as u64, cut, chunks: vec![hash] };
    let manifest = Manifest { delta: Some(delta), ..(*SECOND.release).clone() };
    let Ok(record) = manifest.sign(&FLEET.release_key, &FLEET.trust) else { return };
    let Content::Release(release) = &record.content else { unreachable!() };
    let base = &FLEET.factory.model;
    let index = Index::of(base, &Direct).unwrap();
    if let Some(mut patch) = Patch::open(release, &index, |_| Some(chunk.clone()), &Direct) {
        let block = patch.block(0, |range| base.read(range).ok());
        assert!(block.is_none_or(|block| block.bytes == SECOND.model.blocks[0]));
    }
}

/// The head must name the true model, so the other kinds of recipe are grafted on to it.
pub fn seeds() -> Vec<Vec<u8>> {
    let true_delta = SECOND.chunks[0].bytes.to_vec();
    let squeezed = FLEET.publish(&FLEET.factory, one_file(&[noise(0, 1000), vec![7; 2000]].concat()));
    let hash = Hash::of(&SECOND.model.blocks[0]).0;
    let mut grafted = squeezed.chunks[0].bytes.to_vec();
    let at = true_delta.windows(hash.len()).position(|window| window == hash).unwrap();
    grafted[at..at + hash.len()].copy_from_slice(&hash);
    let cast = fitted(Element::Float { old: Precision::F32, new: Precision::F16 });
    let scanned = fitted(Element::Varints { old: Precision::F16, new: Precision::F16, len: 200 });
    vec![true_delta, grafted, cast, scanned, Index::of(&SECOND.model, &Direct).unwrap().bytes().to_vec()]
}

/// A delta whose one step has a transposed view, factors and a grid.
fn fitted(element: Element) -> Vec<u8> {
    const VIEWED: u8 = 5;
    let low_rank = Some(LowRank { start: 0, rank: 1, exponent: -3 });
    let view = View { start: 8, old: [4, 3], new: [4, 4], is_transposed: true, element, low_rank };
    let steps = vec![(VIEWED, view, 0_u64, 32_u32, Some(Grid::near(0.5)))];
    let recipe = [postcard::to_stdvec(&steps).unwrap(), vec![0, 4, 1, 2, 3, 0, 255, 7, 7]].concat();
    let blocks = vec![Some((Hash::of(&SECOND.model.blocks[0]), recipe.len()))];
    let head = postcard::to_stdvec(&(None::<()>, blocks)).unwrap();
    [&[1, head.len() as u8, 0, 0, 0][..], &head, &recipe].concat()
}
