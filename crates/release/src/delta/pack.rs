//! Makes a delta, at shore. Each model is read a block at a time; only the delta is held in memory.

use bytes::Bytes;

use super::{Changed, FORMAT, Head, Hint, matcher::Matcher, numbers::best_recipe};
use crate::{
    Chunk, Cut, Delta, Hash, Index, Model, ModelError, ModelSource, Release, Verified, block_range,
    bounded::AtMost, index::block_count,
};

/// What a manifest needs, and the chunks to hand over with it.
#[derive(Clone, Debug)]
pub struct Packed {
    pub model: Model,
    pub delta: Delta,
    pub chunks: Vec<Verified<Chunk>>,
}

/// The delta that makes `new` from the release `base`, whose bytes are `base_model`.
///
/// `hints` are in order of place, and do not overlap. `cut` is told the delta's length.
/// `progress` is told the bytes read so far, and how many there are.
pub fn pack(
    base: &Release,
    base_model: &dyn ModelSource,
    new: &dyn ModelSource,
    hints: &[Hint],
    cut: impl FnOnce(u64) -> Cut,
    mut progress: impl FnMut(u64, u64),
) -> Result<Packed, ModelError> {
    let count = block_count(new.files())?;
    let total = base_model.size() + new.size();
    let (mut matcher, base_index) = study(base_model, |done| progress(done, total))?;
    if base_index.model() != base.model {
        return Err(ModelError::WrongBase);
    }

    let files = (new.files() != base_index.files()).then(|| AtMost(new.files().to_vec()));
    let (mut blocks, mut hashes, mut recipes) = (Vec::new(), Vec::new(), Vec::new());
    for number in 0..count {
        let range = block_range(number, new.size());
        let block = new.read(range.clone())?;
        let hash = Hash::of(&block);
        if base_index.blocks().get(usize::from(number)) == Some(&hash) {
            blocks.push(None);
        } else {
            let plain = matcher.steps(range.start, &block)?;
            let recipe = best_recipe(range.start, &block, &plain, hints, base_model)?;
            blocks.push(Some(Changed { hash, recipe_len: recipe.len() as u32 }));
            recipes.extend(recipe);
        }
        hashes.push(hash);
        progress(base.model.len + range.end, total);
    }
    let model = Index::new(new.files().to_vec(), hashes)?.model();

    let head = postcard::to_stdvec(&Head { files, blocks: AtMost(blocks) }).expect("a Vec always has room");
    let bytes = Bytes::from([&[FORMAT][..], &(head.len() as u32).to_le_bytes(), &head, &recipes].concat());
    let (len, cut) = (bytes.len() as u64, cut(bytes.len() as u64));
    let chunks: Vec<_> = bytes
        .chunks(cut.chunk_size as usize)
        .map(|chunk| Verified(Chunk { hash: Hash::of(chunk), bytes: bytes.slice_ref(chunk) }))
        .collect();
    let delta = Delta { base: base.id(), len, cut, chunks: chunks.iter().map(|chunk| chunk.hash).collect() };
    Ok(Packed { model, delta, chunks })
}

/// One pass over the base, for its anchors and its index.
fn study(base: &dyn ModelSource, mut progress: impl FnMut(u64)) -> Result<(Matcher<'_>, Index), ModelError> {
    let (mut matcher, mut hashes) = (Matcher::new(base), Vec::new());
    for number in 0..block_count(base.files())? {
        let range = block_range(number, base.size());
        let block = base.read(range.clone())?;
        matcher.learn(range.start, &block);
        hashes.push(Hash::of(&block));
        progress(range.end);
    }
    Ok((matcher, Index::new(base.files().to_vec(), hashes)?))
}
