//! Three versions of a model, and the jobs that bring them aboard. The lab's disk tests use this too.

#![allow(dead_code, reason = "each test file uses its own share")]

#[path = "../../../release/tests/common/mod.rs"]
pub mod fleet;

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
};

use driftnet_release::*;
use driftnet_store::*;
use fleet::{Fleet, Published, model, noise, overwritten};
use tempfile::TempDir;

pub const WEIGHTS: &str = "weights/all.bin";

/// Four blocks each. Version 2 changes block 1, and version 3 changes block 3 as well.
pub static FLEET: LazyLock<Fleet> = LazyLock::new(|| Fleet::new(with_changes(0)));
pub static SECOND: LazyLock<Published> = LazyLock::new(|| FLEET.publish(&FLEET.factory, with_changes(1)));
pub static THIRD: LazyLock<Published> = LazyLock::new(|| FLEET.publish(&SECOND, with_changes(2)));

fn with_changes(count: usize) -> MemoryModel {
    let changes = [(1_500_000, 150_000), (3_200_000, 5000)];
    let weights =
        changes[..count].iter().fold(noise(1, 3_300_000), |old, (at, len)| overwritten(&old, *at, *len));
    model(&[("bin/run", b"#!/bin/sh"), ("empty", b""), (WEIGHTS, &weights)])
}

pub fn chunk(version: &Published, part: Part, number: u16) -> ChunkRef {
    ChunkRef { release: version.release.clone(), part, number }
}

/// The file that holds a chunk, and where in it the chunk is.
pub fn place_of(disk: &dyn Disk, chunk: &ChunkRef) -> Option<(PathBuf, Range<u64>)> {
    let mut files =
        disk.list(Path::new(CHUNKS)).unwrap().into_iter().map(|name| Path::new(CHUNKS).join(name));
    files.find_map(|file| chunk.range_in(&file).map(|range| (file, range)))
}

/// Assembles a chunk from repair symbols.
pub fn receive(version: &Published, part: Part, number: u16) -> Job {
    let bytes = match part {
        Part::Delta => version.chunks[usize::from(number)].bytes.clone(),
        Part::Index => Index::of(&version.model, &Direct).unwrap().bytes().clone(),
        Part::Model => version.model.blocks[usize::from(number)].clone(),
    };
    let code = version.release.layout(part).code(number);
    Job::Assemble(chunk(version, part, number), code.encode(&bytes, code.needed()..2 * code.needed()))
}

pub fn download(version: &Published) -> Vec<Job> {
    let chunks = (0..version.chunks.len() as u16).map(|number| receive(version, Part::Delta, number));
    [Job::SaveRecords(version.records.clone())].into_iter().chain(chunks).collect()
}

pub fn build(version: &Published, base: Option<&Published>) -> Job {
    Job::Build { release: version.release.clone(), base: base.map(|base| base.release.clone()) }
}

/// Downloads, builds, swaps and marks.
pub fn upgrade(version: &Published, base: &Published) -> Vec<Job> {
    let release = version.release.clone();
    [
        download(version),
        vec![build(version, Some(base)), Job::Swap(release.clone()), Job::Mark(release, Mark::Loaded)],
    ]
    .concat()
}

pub fn outcome(done: Done) -> Result<(), JobError> {
    match done {
        Done::Encode(_, result) => result.map(drop),
        Done::ReadChunk(_, result) => result.map(drop),
        Done::SaveOrders(result)
        | Done::SaveChunk(_, result)
        | Done::SaveCountdowns(result)
        | Done::SaveMeasurements(_, result)
        | Done::SaveHold(_, result)
        | Done::SaveSummary(.., result)
        | Done::SaveStarts(_, result)
        | Done::SaveSlowestLoad(_, result)
        | Done::SaveRecords(_, result)
        | Done::Assemble(_, result)
        | Done::Mark(_, _, result) => result,
        Done::SaveDelta(_, result) | Done::Build(_, result) => result,
        Done::ListVolumes(result) => result.map(drop),
        Done::SpareModel(_, result) => result.map(drop),
        Done::ReadVolume(_) => Ok(()),
        Done::Archive(result) | Done::Forget(result) | Done::SaveSecond(_, result) => result,
        Done::SaveCheckpoint(_, result) => result,
        Done::Verify(_, result) | Done::VerifyFactory(_, result) | Done::Scrub(_, result) => result.map(drop),
        Done::Offer(_, result)
        | Done::Swap(_, result)
        | Done::Unlink(_, result)
        | Done::RemoveVersion(_, result)
        | Done::SpareDelta(.., result)
        | Done::RestoreModel(_, result)
        | Done::SpareAudit(result)
        | Done::KeepParity(_, result)
        | Done::SaveServiceRecord(result)
        | Done::SaveJournal(result)
        | Done::RemoveDelta(_, result) => result,
    }
}

pub fn run_all(store: &Store, jobs: impl IntoIterator<Item = Job>) {
    jobs.into_iter().for_each(|job| outcome(store.run(job)).unwrap());
}

/// A store in a real folder.
pub struct Boat {
    pub folder: TempDir,
    pub store: Store,
}

impl Boat {
    pub fn new() -> Self {
        let folder = TempDir::new().unwrap();
        Store::provision(&RealDisk::new(folder.path()), &FLEET.trust, &FLEET.factory.model).unwrap();
        Self::open(folder)
    }

    pub fn open(folder: TempDir) -> Self {
        let (store, _) = Store::open(Arc::new(RealDisk::new(folder.path())), Arc::new(Direct)).unwrap();
        Self { folder, store }
    }

    pub fn restart(&mut self) -> Contents {
        let (store, contents) =
            Store::open(Arc::new(RealDisk::new(self.path(""))), Arc::new(Direct)).unwrap();
        self.store = store;
        contents
    }

    pub fn recover(&mut self) -> Result<Version, JobError> {
        let contents = self.restart();
        self.store.recover(&contents, || false).map(|release| release.version)
    }

    pub fn run(&self, job: Job) -> Result<(), JobError> {
        outcome(self.store.run(job))
    }

    pub fn run_all(&self, jobs: impl IntoIterator<Item = Job>) {
        run_all(&self.store, jobs);
    }

    pub fn lacks(&self, job: Job) -> Lacks {
        match self.run(job) {
            Err(JobError::Lacks(lacks)) => lacks,
            other => panic!("expected something to be lacking, not {other:?}"),
        }
    }

    /// Whether `current` holds exactly this version's files.
    pub fn runs(&self, version: &Published) -> bool {
        let found = Index::of(&ModelFiles::open(self.path(CURRENT)).unwrap(), &Direct).unwrap();
        found.model() == version.release.model
    }

    pub fn path(&self, path: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(path)
    }

    /// Flips a byte in a new copy of the file, since other folders may share the old one.
    pub fn corrupt(&self, file: impl AsRef<Path>, at: usize) {
        let file = self.path(file);
        let mut bytes = fs::read(&file).unwrap();
        bytes[at] ^= 1;
        fs::remove_file(&file).unwrap();
        fs::write(&file, bytes).unwrap();
    }

    pub fn corrupt_block(&self, version: &Published, block: usize) {
        self.corrupt(version_folder(&version.release).join(WEIGHTS), block * BLOCK_SIZE + 100);
    }
}
