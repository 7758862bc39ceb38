//! Makes a delta, at shore. Each model is read a block at a time, and each recipe is handed on as soon as it is made.

use std::io::{self, Read, Write};

use bytes::Bytes;

use super::{
    Changed, FORMAT, Head, Hint, matcher::Matcher, numbers::best_recipe, recipe::Models, repeats::Repeats,
    varints,
};
use crate::{
    Chunk, Cut, Delta, Hash, Index, Model, ModelError, ModelSource, Release, Verified, block_range,
    bounded::AtMost, index::block_count, join, map_in_parallel,
};

/// What a manifest needs, and the chunks to hand over with it.
#[derive(Clone, Debug)]
pub struct Packed {
    pub model: Model,
    pub delta: Delta,
    pub chunks: Vec<Verified<Chunk>>,
}

/// All of a delta but its recipes, which may be too large for memory.
pub struct Outline {
    /// The model that the delta makes.
    pub model: Model,
    /// The bytes that come before the recipes.
    pub front: Vec<u8>,
    /// The length of the whole delta.
    pub len: u64,
}

/// The delta that makes `new` from the release `base`, whose bytes are `base_model`. It is all held in memory.
///
/// `cut` is told the delta's length. `hints` and `progress` are as for [`write_recipes`].
pub fn pack(
    base: &Release,
    base_model: &dyn ModelSource,
    new: &dyn ModelSource,
    hints: &[Hint],
    cut: impl FnOnce(u64) -> Cut,
    progress: impl FnMut(u64, u64),
) -> Result<Packed, ModelError> {
    let mut recipes = Vec::new();
    let outline = write_recipes(Some(base.model), base_model, new, hints, &mut recipes, progress)?;
    let delta = outline.cut(base, cut(outline.len), &recipes[..]).expect("the recipes are all there");
    let bytes = Bytes::from([outline.front, recipes].concat());
    let chunks = bytes.chunks(delta.cut.chunk_size as usize).zip(&delta.chunks);
    let chunks =
        chunks.map(|(chunk, &hash)| Verified(Chunk { hash, bytes: bytes.slice_ref(chunk) })).collect();
    Ok(Packed { model: outline.model, delta, chunks })
}

/// The length of the delta that [`pack`] would make. Once that is over `most`, this returns the length so far.
pub fn delta_len(
    base: &dyn ModelSource,
    new: &dyn ModelSource,
    hints: &[Hint],
    most: u64,
    progress: impl FnMut(u64, u64),
) -> Result<u64, ModelError> {
    let mut counter = Counter { len: 0, most };
    match write_recipes(None, base, new, hints, &mut counter, progress) {
        Err(ModelError::Write(_)) => Ok(counter.len),
        outline => Ok(outline?.len),
    }
}

/// Counts what is written to it, and fails beyond `most`.
struct Counter {
    len: u64,
    most: u64,
}

impl Write for Counter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.len += bytes.len() as u64;
        if self.len > self.most { Err(io::ErrorKind::FileTooLarge.into()) } else { Ok(bytes.len()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes the recipes that make `new` from `base` to `out`. It fails early if `base` is not the model `expected`.
///
/// `hints` are in order of place, and do not overlap. `progress` is told the bytes read so far, and how many there are.
/// The bytes written do not depend on the number of threads.
pub fn write_recipes(
    expected: Option<Model>,
    base: &dyn ModelSource,
    new: &dyn ModelSource,
    hints: &[Hint],
    out: &mut dyn Write,
    mut progress: impl FnMut(u64, u64),
) -> Result<Outline, ModelError> {
    let (index, base_index) = (Index::in_parallel(new)?, Index::in_parallel(base)?);
    if expected.is_some_and(|expected| expected != base_index.model()) {
        return Err(ModelError::WrongBase);
    }
    let (base_size, size) = (base.size(), new.size());
    let total = base_size + size;
    let has_changed =
        |(number, hash): &(u16, Hash)| base_index.blocks().get(usize::from(*number)) != Some(hash);
    let changed: Vec<_> = index.numbered().filter(has_changed).collect();
    let runs = changed.chunk_by(|earlier, later| earlier.0 + 1 == later.0);
    let place = |block: &(u16, Hash)| block_range(block.0, size);
    let runs: Vec<_> = runs.map(|run| place(&run[0]).start..place(&run[run.len() - 1]).end).collect();
    let (matcher, repeats) =
        join(|| study(base, |done| progress(done, total)), || Repeats::find(new, &runs, hints));
    let (mut matcher, repeats) = (matcher?, repeats?);
    let hints = varints::cut_at_blocks(hints, base, new)?;

    // Each match starts from the one before it, so only the compressing is done in parallel.
    let matched = changed.iter().map(place).map(|range| {
        let block = new.read(range.clone())?;
        io::Result::Ok((
            range.start,
            repeats.improve(range.clone(), &matcher.steps(range.start, &block)?),
            block,
        ))
    });
    let recipes = map_in_parallel(matched, |matched| {
        matched.and_then(|(start, plain, block)| {
            best_recipe(start, &block, &plain, &hints, Models { base, new })
        })
    });
    let (mut blocks, mut len) = (index.blocks().iter().map(|_| None).collect::<Vec<_>>(), 0);
    for (block @ &(number, hash), recipe) in changed.iter().zip(recipes) {
        let recipe = recipe?;
        out.write_all(&recipe).map_err(ModelError::Write)?;
        blocks[usize::from(number)] = Some(Changed { hash, recipe_len: recipe.len() as u32 });
        len += recipe.len() as u64;
        progress(base_size + place(block).end, total);
    }
    progress(total, total);

    let files = (new.files() != base_index.files()).then(|| AtMost(new.files().to_vec()));
    let head = postcard::to_stdvec(&Head { files, blocks: AtMost(blocks) }).expect("a Vec always has room");
    let front = [&[FORMAT][..], &(head.len() as u32).to_le_bytes(), &head].concat();
    Ok(Outline { model: index.model(), len: len + front.len() as u64, front })
}

impl Outline {
    /// Reads the recipes back, and names the delta's chunks.
    pub fn cut(&self, base: &Release, cut: Cut, recipes: impl Read) -> io::Result<Delta> {
        let (mut bytes, mut buffer) = (self.front.chain(recipes), vec![0; cut.chunk_size as usize]);
        let hash = |start: u64| {
            let chunk = &mut buffer[..(self.len - start).min(cut.chunk_size.into()) as usize];
            bytes.read_exact(chunk).map(|()| Hash::of(chunk))
        };
        let chunks = (0..self.len).step_by(cut.chunk_size as usize).map(hash).collect::<io::Result<_>>()?;
        Ok(Delta { base: base.id(), len: self.len, cut, chunks })
    }
}

/// One pass over the base, for its anchors.
fn study(base: &dyn ModelSource, mut progress: impl FnMut(u64)) -> Result<Matcher<'_>, ModelError> {
    let mut matcher = Matcher::new(base);
    for number in 0..block_count(base.files())? {
        let range = block_range(number, base.size());
        matcher.learn(range.start, &base.read(range.clone())?);
        progress(range.end);
    }
    Ok(matcher)
}
