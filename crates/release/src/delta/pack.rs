//! Makes a delta, at shore. Each model is read a block at a time; only the delta is held in memory.

use bytes::Bytes;

use super::{
    Changed, FORMAT, Head, Hint, matcher::Matcher, numbers::best_recipe, recipe::Models, repeats::Repeats,
    varints,
};
use crate::{
    Chunk, Cut, Delta, Direct, Hash, Index, Model, ModelError, ModelSource, Release, Verified, block_range,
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
    let total = base_model.size() + new.size();
    let (matcher, base_index) = study(base_model, |done| progress(done, total))?;
    if base_index.model() != base.model {
        return Err(ModelError::WrongBase);
    }
    let (model, bytes) = encode(matcher, &base_index, Models { base: base_model, new }, hints, progress)?;
    let (len, cut) = (bytes.len() as u64, cut(bytes.len() as u64));
    let chunks: Vec<_> = bytes
        .chunks(cut.chunk_size as usize)
        .map(|chunk| Verified(Chunk { hash: Hash::of(chunk), bytes: bytes.slice_ref(chunk) }))
        .collect();
    let delta = Delta { base: base.id(), len, cut, chunks: chunks.iter().map(|chunk| chunk.hash).collect() };
    Ok(Packed { model, delta, chunks })
}

/// The length of the delta that [`pack`] would make.
pub fn delta_len(
    base: &dyn ModelSource,
    new: &dyn ModelSource,
    hints: &[Hint],
    mut progress: impl FnMut(u64, u64),
) -> Result<u64, ModelError> {
    let (matcher, base_index) = study(base, |done| progress(done, base.size() + new.size()))?;
    Ok(encode(matcher, &base_index, Models { base, new }, hints, progress)?.1.len() as u64)
}

/// The new model's name, and the delta's bytes.
fn encode(
    mut matcher: Matcher,
    base_index: &Index,
    models: Models,
    hints: &[Hint],
    mut progress: impl FnMut(u64, u64),
) -> Result<(Model, Bytes), ModelError> {
    let Models { base: base_model, new } = models;
    let (count, total) = (block_count(new.files())?, base_model.size() + new.size());
    let files = (new.files() != base_index.files()).then(|| AtMost(new.files().to_vec()));
    let index = Index::of(new, &Direct)?;
    let has_changed =
        |(number, hash): &(u16, Hash)| base_index.blocks().get(usize::from(*number)) != Some(hash);
    let changed: Vec<_> = index.numbered().filter(has_changed).collect();
    let runs = changed.chunk_by(|earlier, later| earlier.0 + 1 == later.0);
    let place = |block: &(u16, Hash)| block_range(block.0, new.size());
    let runs: Vec<_> = runs.map(|run| place(&run[0]).start..place(&run[run.len() - 1]).end).collect();
    let repeats = Repeats::find(new, &runs, hints)?;
    let hints = varints::cut_at_blocks(hints, base_model, new)?;

    let (mut blocks, mut recipes) = ((0..count).map(|_| None).collect::<Vec<_>>(), Vec::new());
    for (number, hash) in changed {
        let range = block_range(number, new.size());
        let block = new.read(range.clone())?;
        let plain = repeats.improve(range.clone(), &matcher.steps(range.start, &block)?);
        let recipe = best_recipe(range.start, &block, &plain, &hints, models)?;
        blocks[usize::from(number)] = Some(Changed { hash, recipe_len: recipe.len() as u32 });
        recipes.extend(recipe);
        progress(base_model.size() + range.end, total);
    }
    progress(total, total);
    let model = index.model();

    let head = postcard::to_stdvec(&Head { files, blocks: AtMost(blocks) }).expect("a Vec always has room");
    let bytes = Bytes::from([&[FORMAT][..], &(head.len() as u32).to_le_bytes(), &head, &recipes].concat());
    Ok((model, bytes))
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
