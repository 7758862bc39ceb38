//! The jobs on loose chunks, which are those of a delta, of an index, or of a model's block that was fetched whole.
//! `packs` says how they lie on the disk.

use std::{collections::BTreeMap, io, ops::Range, path::Path, sync::Mutex};

use bytes::Bytes;
use driftnet_release::{Chunk, Hash, Index, Part, Release, Symbol, Verified, XorSet};

use crate::{
    ChunkRef, Done, JobError, Lacks, Store,
    packs::ChunkFiles,
    paths::{CHUNKS, chunk_file},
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
        let numbered: BTreeMap<_, _> = chunks
            .iter()
            .flat_map(|chunk| release.places_of(chunk.hash).map(|number| (number, chunk.clone())))
            .collect();
        // A delta that is handed over again must not take its space twice.
        let new = numbered
            .into_iter()
            .filter(|(number, chunk)| self.loose(release, Part::Delta, *number, chunk.hash).is_err());
        Ok(self.chunk_files(release, Part::Delta).save(&self.drafts, new)?)
    }

    /// Decodes chunks of one part of one release, and commits the sound ones together. The answers are in the same order.
    pub(crate) fn assemble(&self, jobs: Vec<(ChunkRef, Vec<Symbol>)>) -> Vec<Done> {
        let (chunks, symbols): (Vec<_>, Vec<_>) = jobs.into_iter().unzip();
        let mut results: Vec<_> = chunks.iter().map(|_| Ok(())).collect();
        let sound = chunks.iter().zip(symbols).zip(&mut results).filter_map(|((chunk, symbols), result)| {
            let decoded = self.decode(chunk, symbols).map_err(|error| *result = Err(error));
            Some((chunk.number, decoded.ok()?))
        });
        let mut sound = sound.peekable();
        if sound.peek().is_some()
            && let Err(error) = self.chunk_files(&chunks[0].release, chunks[0].part).save(&self.drafts, sound)
        {
            for result in results.iter_mut().filter(|result| result.is_ok()) {
                *result = Err(io::Error::new(error.kind(), error.to_string()).into());
            }
        }
        chunks.into_iter().zip(results).map(|(chunk, result)| Done::Assemble(chunk, result)).collect()
    }

    fn decode(&self, chunk: &ChunkRef, mut symbols: Vec<Symbol>) -> Result<Verified<Chunk>, JobError> {
        let ChunkRef { release, part, number } = chunk;
        let (code, hash) = (release.layout(*part).code(*number), self.hash_of(chunk)?);
        symbols.sort_by_key(|symbol| symbol.xor);
        for alike in symbols.chunk_by_mut(|a, b| a.xor == b.xor).filter(|alike| !alike[0].xor.is_empty()) {
            Symbol::remove_xor(alike, code, hash, &self.xor_operands(release, alike[0].xor)?, &*self.math);
        }
        Ok(Chunk::decode(&symbols, code, hash, &*self.math)?)
    }

    pub(crate) fn encode(
        &self,
        chunk: &ChunkRef,
        xor: XorSet,
        wanted: Range<u16>,
    ) -> Result<Vec<Verified<Symbol>>, JobError> {
        let ChunkRef { release, part, number } = chunk;
        let (found, others) = (self.to_serve(chunk)?, self.xor_operands(release, xor)?);
        Ok(found.encode(release.layout(*part).code(*number), wanted, xor, &others, &*self.math))
    }

    fn to_serve(&self, chunk: &ChunkRef) -> Result<Verified<Chunk>, JobError> {
        let ChunkRef { release, part, number } = chunk;
        let index = || twice(|| self.index_or_rescan(release));
        match part {
            Part::Delta => {
                let hash = self.hash_of(chunk)?;
                self.served.get_or_read(hash, || self.loose(release, *part, *number, hash))
            }
            Part::Index => self.check(Ok(index()?.bytes().clone()), release.model.index),
            Part::Model => {
                let index = index()?;
                let hash = index.blocks()[usize::from(*number)];
                let built = || self.block(&index, &self.files(release, &index), *number);
                self.served
                    .get_or_read(hash, || self.loose(release, *part, *number, hash).or_else(|_| built()))
            }
        }
    }

    /// The chunks that `xor` names. Only a delta's chunks are ever XORed together.
    fn xor_operands(&self, release: &Release, xor: XorSet) -> Result<Vec<Verified<Chunk>>, JobError> {
        let read = |&number: &u16| {
            let hash = self.hash_of(&ChunkRef { release: release.clone(), part: Part::Delta, number })?;
            self.delta_chunk(release, number, hash)
        };
        xor.chunks().iter().map(read).collect()
    }

    pub(crate) fn read_chunk(&self, chunk: &ChunkRef) -> Result<Bytes, JobError> {
        let found = match chunk.part {
            // Those that the radio is sending stay in memory.
            Part::Delta => self.loose(&chunk.release, chunk.part, chunk.number, self.hash_of(chunk)?),
            _ => self.to_serve(chunk),
        };
        Ok(found?.bytes.clone())
    }

    pub(crate) fn save_chunk(&self, chunk: &ChunkRef, bytes: Bytes) -> Result<(), JobError> {
        let sound = Chunk::verify(bytes, self.hash_of(chunk)?, &*self.math)?;
        match chunk.part {
            Part::Delta => self.save_delta(&chunk.release, &[sound]),
            part => Ok(self
                .chunk_files(&chunk.release, part)
                .save(&self.drafts, [(chunk.number, sound)].into_iter())?),
        }
    }

    /// For a job that needs the chunk for something else, and so must say which one is damaged.
    pub(crate) fn delta_chunk(
        &self,
        release: &Release,
        number: u16,
        hash: Hash,
    ) -> Result<Verified<Chunk>, JobError> {
        self.loose(release, Part::Delta, number, hash).map_err(|error| match error {
            JobError::Damaged => JobError::Lacks(Lacks::Delta([number].into_iter().collect())),
            other => other,
        })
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
        self.chunk_files(release, part).read(number, hash, &*self.math)
    }

    pub(crate) fn chunk_files(&self, release: &Release, part: Part) -> ChunkFiles<'_> {
        ChunkFiles::in_data_folder(&*self.disk, &self.packs, release, part)
    }

    pub(crate) fn save_index(&self, release: &Release, index: &Index) -> io::Result<()> {
        self.drafts.save(&*self.disk, &chunk_file(release, Part::Index, 0), index.bytes())
    }

    pub(crate) fn remove_chunks(&self, release: &Release, parts: &[Part]) -> io::Result<()> {
        parts.iter().try_for_each(|&part| self.chunk_files(release, part).remove_all())?;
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
