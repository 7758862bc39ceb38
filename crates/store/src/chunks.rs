//! Loose chunks: one file each, for a delta, an index, or a model's block that was fetched whole.
//!
//! Invariant: a chunk that has its name was verified and is complete. It is checked again at every read.

use std::{io, ops::Range, path::Path, sync::Mutex};

use bytes::Bytes;
use driftnet_release::{BitSet, Chunk, Hash, Index, Part, Release, Symbol, Verified, XorSet};

use crate::{
    ChunkRef, JobError, Lacks, Store,
    durable::or_later,
    paths::{CHUNKS, chunk_file, chunk_prefix},
    versions::twice,
};

/// The chunk that a schedule is sending, and one that is pulled beside it.
const SERVED_KEPT: usize = 2;

/// The chunks that were last read to be sent, oldest first. Sending one takes several batches of symbols, and each is
/// of use for only a few seconds. On a slow disk, reading the chunk again would take longer than that.
#[derive(Default)]
pub(crate) struct Served(Mutex<Vec<Verified<Chunk>>>);

impl Served {
    fn get_or_read(
        &self,
        hash: Hash,
        read: impl FnOnce() -> Result<Verified<Chunk>, JobError>,
    ) -> Result<Verified<Chunk>, JobError> {
        let mut kept = self.0.lock().expect("no job panics");
        let chunk = match kept.iter().position(|chunk| chunk.hash == hash) {
            Some(at) => kept.remove(at),
            None => {
                let surplus = (kept.len() + 1).saturating_sub(SERVED_KEPT);
                kept.drain(..surplus);
                read()?
            }
        };
        kept.push(chunk.clone());
        Ok(chunk)
    }
}

impl Store {
    pub(crate) fn save_delta(&self, release: &Release, chunks: &[Verified<Chunk>]) -> Result<(), JobError> {
        if chunks.iter().any(|chunk| release.places_of(chunk.hash).next().is_none()) {
            return Err(JobError::Damaged);
        }
        for chunk in chunks {
            for number in release.places_of(chunk.hash) {
                self.drafts.place(&*self.disk, &chunk_file(release, Part::Delta, number), &chunk.bytes)?;
            }
        }
        Ok(self.disk.sync(Path::new(CHUNKS))?)
    }

    pub(crate) fn assemble(&self, chunk: &ChunkRef, mut symbols: Vec<Symbol>) -> Result<(), JobError> {
        let ChunkRef { release, part, number } = chunk;
        let (code, hash) = (release.layout(*part).code(*number), self.hash_of(chunk)?);
        symbols.sort_by_key(|symbol| symbol.xor);
        for alike in symbols.chunk_by_mut(|a, b| a.xor == b.xor).filter(|alike| !alike[0].xor.is_empty()) {
            Symbol::remove_xor(alike, code, hash, &self.xor_operands(release, alike[0].xor)?, &*self.math);
        }
        let decoded = Chunk::decode(&symbols, code, hash, &*self.math)?;
        Ok(self.drafts.save(&*self.disk, &chunk_file(release, *part, *number), &decoded.bytes)?)
    }

    pub(crate) fn encode(
        &self,
        chunk: &ChunkRef,
        xor: XorSet,
        wanted: Range<u16>,
    ) -> Result<Vec<Verified<Symbol>>, JobError> {
        let ChunkRef { release, part, number } = chunk;
        let index = || twice(|| self.index_or_rescan(release));
        let found = match part {
            Part::Delta => {
                let hash = self.hash_of(chunk)?;
                self.served.get_or_read(hash, || self.loose(release, *part, *number, hash))?
            }
            Part::Index => self.check(Ok(index()?.bytes().clone()), release.model.index)?,
            Part::Model => {
                let index = index()?;
                let hash = index.blocks()[usize::from(*number)];
                let built = || self.block(&index, &self.files(release, &index), *number);
                self.served
                    .get_or_read(hash, || self.loose(release, *part, *number, hash).or_else(|_| built()))?
            }
        };
        let others = self.xor_operands(release, xor)?;
        Ok(found.encode(release.layout(*part).code(*number), wanted, xor, &others, &*self.math))
    }

    /// The chunks that `xor` names. Only a delta's chunks are ever XORed together.
    fn xor_operands(&self, release: &Release, xor: XorSet) -> Result<Vec<Verified<Chunk>>, JobError> {
        let read = |&number: &u16| {
            let hash = self.hash_of(&ChunkRef { release: release.clone(), part: Part::Delta, number })?;
            self.loose(release, Part::Delta, number, hash).map_err(|error| match error {
                JobError::Damaged => JobError::Lacks(Lacks::Delta([number].into_iter().collect())),
                other => other,
            })
        };
        xor.chunks().iter().map(read).collect()
    }

    pub(crate) fn read_chunk(&self, chunk: &ChunkRef) -> Result<Bytes, JobError> {
        Ok(self.loose(&chunk.release, chunk.part, chunk.number, self.hash_of(chunk)?)?.bytes.clone())
    }

    pub(crate) fn save_chunk(&self, chunk: &ChunkRef, bytes: Bytes) -> Result<(), JobError> {
        self.save_delta(&chunk.release, &[Chunk::verify(bytes, self.hash_of(chunk)?, &*self.math)?])
    }

    fn hash_of(&self, chunk: &ChunkRef) -> Result<Hash, JobError> {
        let number = usize::from(chunk.number);
        Ok(match chunk.part {
            Part::Delta => chunk.release.delta.as_ref().ok_or(JobError::Damaged)?.chunks[number],
            Part::Index => chunk.release.model.index,
            Part::Model => self.index(&chunk.release).map_err(lacking_index)?.blocks()[number],
        })
    }

    /// Removes the chunk if it is corrupt, so that it is not listed again.
    pub(crate) fn loose(
        &self,
        release: &Release,
        part: Part,
        number: u16,
        hash: Hash,
    ) -> Result<Verified<Chunk>, JobError> {
        let (file, range) = (chunk_file(release, part, number), release.layout(part).range(number));
        let read = self.disk.read(&file, 0..range.end - range.start);
        let absent = read.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
        let checked = self.check(read, hash);
        if !absent && matches!(checked, Err(JobError::Damaged)) {
            or_later(self.disk.remove(&file));
        }
        checked
    }

    pub(crate) fn save_index(&self, release: &Release, index: &Index) -> io::Result<()> {
        self.drafts.save(&*self.disk, &chunk_file(release, Part::Index, 0), index.bytes())
    }

    pub(crate) fn remove_chunks(&self, release: &Release, parts: &[Part]) -> io::Result<()> {
        let names = self.disk.list(Path::new(CHUNKS))?;
        for part in parts {
            for number in numbers(&names, release, *part).iter() {
                self.disk.remove(&chunk_file(release, *part, number))?;
            }
        }
        self.disk.sync(Path::new(CHUNKS))
    }
}

/// Without the index a block cannot be checked, which says nothing against whoever sent it.
fn lacking_index(error: JobError) -> JobError {
    match error {
        JobError::Damaged => JobError::Lacks(Lacks::Index),
        other => other,
    }
}

/// Which of a part's chunks are among these file names.
pub(crate) fn numbers(names: &[String], release: &Release, part: Part) -> BitSet {
    let (prefix, count) = (chunk_prefix(release, part), release.layout(part).chunks());
    let numbers = names.iter().filter_map(|name| name.strip_prefix(&prefix)?.parse().ok());
    numbers.filter(|number| *number < count).collect()
}
