//! Applies a delta, on a boat. Only verified chunks are read, and even their lengths are bounded.

use std::ops::Range;

use bytes::Bytes;

use super::{
    FORMAT, Head, MAX_HEAD_SIZE, PREFIX_SIZE,
    recipe::{self, MAX_RECIPE_SIZE},
};
use crate::{BLOCK_SIZE, Chunk, Index, Layout, Math, Part, Release, Verified, block_range, source::split};

/// A delta that is being applied. Taking blocks in order reads each of its chunks once, and again for a repeat.
pub struct Patch<'a> {
    chunks: Chunks<'a>,
    index: Index,
    /// Where each block's recipe is in the delta. `None` for a block that did not change.
    recipes: Vec<Option<Range<u64>>>,
    /// The last block that a repeat drew on, with zeros in place of that block's own repeats.
    original: Option<(usize, Bytes)>,
}

impl<'a> Patch<'a> {
    /// `fetch` gives the delta's chunks by number. `None` if one that holds the head is missing, or the head
    /// does not turn `base` into the index that the release names.
    pub fn open(
        release: &Release,
        base: &Index,
        fetch: impl Fn(u16) -> Option<Verified<Chunk>> + 'a,
        math: &'a dyn Math,
    ) -> Option<Self> {
        let mut chunks =
            Chunks { layout: release.layout(Part::Delta), fetch: Box::new(fetch), last: None, math };
        let prefix = chunks.read(0..PREFIX_SIZE)?;
        let head_len = u32::from_le_bytes(prefix.strip_prefix(&[FORMAT])?.try_into().ok()?);
        let mut end = PREFIX_SIZE + u64::from((head_len <= MAX_HEAD_SIZE).then_some(head_len)?);
        let head: Head = postcard::from_bytes(&chunks.read(PREFIX_SIZE..end)?).ok()?;

        let (mut hashes, mut recipes) = (Vec::new(), Vec::new());
        for (number, block) in head.blocks.0.iter().enumerate() {
            match block {
                None => {
                    hashes.push(*base.blocks().get(number)?);
                    recipes.push(None);
                }
                Some(changed) if changed.recipe_len <= MAX_RECIPE_SIZE => {
                    hashes.push(changed.hash);
                    recipes.push(Some(end..end + u64::from(changed.recipe_len)));
                    end += u64::from(changed.recipe_len);
                }
                Some(_) => return None,
            }
        }
        let files = head.files.map_or_else(|| base.files().to_vec(), |files| files.0);
        Some(Self { chunks, index: Index::checked(files, hashes, &release.model)?, recipes, original: None })
    }

    /// The new model's index.
    pub fn index(&self) -> &Index {
        &self.index
    }

    /// A block of the new model. `base` reads the base model, and need not be trusted.
    pub fn block(
        &mut self,
        number: u16,
        base: impl Fn(Range<u64>) -> Option<Bytes>,
    ) -> Option<Verified<Chunk>> {
        let math = self.chunks.math;
        let bytes = self.make(number.into(), &base, |patch, range| patch.repeated(range, &base))?;
        Chunk::verify(bytes, self.index.blocks()[usize::from(number)], math).ok()
    }

    fn make(
        &mut self,
        number: usize,
        base: &impl Fn(Range<u64>) -> Option<Bytes>,
        repeated: impl Fn(&mut Self, Range<u64>) -> Option<Bytes>,
    ) -> Option<Bytes> {
        let math = self.chunks.math;
        match self.recipes.get(number)?.clone() {
            None => base(block_range(number as u16, self.index.model().len)),
            Some(range) => {
                recipe::follow(&self.chunks.read(range)?, base, |range| repeated(self, range), math)
            }
        }
    }

    /// These bytes of the new model. No repeat is followed to make them, so a delta cannot send a boat in circles.
    fn repeated(&mut self, range: Range<u64>, base: &impl Fn(Range<u64>) -> Option<Bytes>) -> Option<Bytes> {
        let zeros =
            |_: &mut Self, range: Range<u64>| Some(vec![0; (range.end - range.start) as usize].into());
        let mut pieces = Vec::new();
        for (number, part) in split(range, BLOCK_SIZE as u64) {
            if self.original.as_ref().is_none_or(|(last, _)| *last != number) {
                self.original = Some((number, self.make(number, base, zeros)?));
            }
            // A copy, or each short repeat would keep a whole block in memory.
            pieces.extend_from_slice(self.original.as_ref()?.1.get(part)?);
        }
        Some(pieces.into())
    }
}

/// The delta as one run of bytes.
struct Chunks<'a> {
    layout: Layout,
    fetch: Box<dyn Fn(u16) -> Option<Verified<Chunk>> + 'a>,
    last: Option<(usize, Verified<Chunk>)>,
    math: &'a dyn Math,
}

impl Chunks<'_> {
    fn read(&mut self, range: Range<u64>) -> Option<Bytes> {
        if range.end > self.layout.len {
            return None;
        }
        let mut pieces = Vec::new();
        for (number, part) in split(range, self.layout.cut.chunk_size.into()) {
            if self.last.as_ref().is_none_or(|(last, _)| *last != number) {
                self.last = Some((number, (self.fetch)(number as u16)?));
            }
            let bytes = &self.last.as_ref()?.1.bytes;
            pieces.push(bytes.slice_ref(bytes.get(part)?));
        }
        Some(self.math.join(&pieces))
    }
}
