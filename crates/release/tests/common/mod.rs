//! A small fleet's keys and releases. The store's tests use this too.

#![allow(dead_code, reason = "each test file uses its own share")]

use bytes::Bytes;
use driftnet_release::*;

#[derive(Clone)]
pub struct Fleet {
    pub root: Secret<role::Root>,
    pub release_key: Secret<role::Release>,
    pub rollout_key: Secret<role::Rollout>,
    pub trust: Trust,
    pub factory: Published,
}

#[derive(Clone)]
pub struct Published {
    pub release: Release,
    pub model: MemoryModel,
    /// Empty for the factory version, like `chunks`.
    pub records: Vec<Verified<Record>>,
    pub chunks: Vec<Verified<Chunk>>,
}

impl Fleet {
    pub fn new(model: MemoryModel) -> Self {
        Self::with_root(Secret::from_seed([1; 32]), model)
    }

    pub fn with_root(root: Secret<role::Root>, model: MemoryModel) -> Self {
        let (release_key, rollout_key) = (Secret::from_seed([2; 32]), Secret::from_seed([3; 32]));
        let charter = Charter {
            history: Charter::HISTORY,
            root: root.public(),
            release: release_key.public(),
            rollout: rollout_key.public(),
            factory: Index::of(&model, &Direct).unwrap().model(),
        };
        let trust = charter.sign(&root).unwrap();
        let factory = Published { release: trust.factory().clone(), model, records: vec![], chunks: vec![] };
        Self { root, release_key, rollout_key, trust, factory }
    }

    /// The version after `base`.
    pub fn publish(&self, base: &Published, model: MemoryModel) -> Published {
        self.publish_with(base, model, &[])
    }

    pub fn publish_with(&self, base: &Published, model: MemoryModel, hints: &[Hint]) -> Published {
        let cut = |_| Cut { chunk_size: 64_000, expansion: 2 };
        let Packed { model: named, delta, chunks } =
            pack(&base.release, &base.model, &model, hints, cut, |_, _| {}).unwrap();
        let version = Version(base.release.version.0.saturating_add(1));
        let (release, record) = self.sign(&Manifest {
            version,
            epoch: self.trust.epoch(),
            model: named,
            delta: Some(delta),
            description: Default::default(),
        });
        Published { release, model, records: vec![record], chunks }
    }

    pub fn sign(&self, manifest: &Manifest) -> (Release, Verified<Record>) {
        let record = manifest.sign(&self.release_key, &self.trust).unwrap();
        let Content::Release(release) = &record.content else { unreachable!() };
        (release.clone(), record)
    }

    pub fn stage(&self, release: &Release, percent: f64) -> Verified<Record> {
        let stage = Stage { percent, ..Stage::for_all(release.id(), release.version, self.trust.epoch()) };
        stage.sign(&self.rollout_key, &self.trust).unwrap()
    }

    pub fn rollback(&self, release: &Release) -> Verified<Record> {
        let rollback =
            Rollback { track: TrackName::DEFAULT, version: release.version, epoch: self.trust.epoch() };
        rollback.sign(&self.rollout_key, &self.trust).unwrap()
    }
}

/// Incompressible bytes.
pub fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

/// `bytes` with `len` of them replaced by noise at `at`.
pub fn overwritten(bytes: &[u8], at: usize, len: usize) -> Vec<u8> {
    [&bytes[..at], &noise((at + len) as u64 + 1000, len), &bytes[at + len..]].concat()
}

/// Paths must be in order. Those under `bin/` are executable.
pub fn model(files: &[(&str, &[u8])]) -> MemoryModel {
    let bytes = Bytes::from(files.iter().map(|(_, bytes)| *bytes).collect::<Vec<_>>().concat());
    let describe = |(path, bytes): &(&str, &[u8])| ModelFile {
        path: path.to_string(),
        len: bytes.len() as u64,
        executable: path.starts_with("bin/"),
    };
    let blocks = bytes.chunks(BLOCK_SIZE).map(|block| bytes.slice_ref(block)).collect();
    MemoryModel { files: files.iter().map(describe).collect(), blocks }
}

pub fn one_file(bytes: &[u8]) -> MemoryModel {
    model(&[("model.bin", bytes)])
}

/// The most memory that this process has had.
pub fn peak_kb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

/// A summary of versions 2, 5, 6 and 300, as version 0.1.0 signed it under [`Fleet::new`]'s rollout key.
pub fn stored_summary() -> Vec<u8> {
    include_bytes!("summary-0.1.0.bin").to_vec()
}
