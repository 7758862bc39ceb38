//! The scenario's models: incompressible bytes, the same for the same seed.

use bytes::Bytes;
use driftnet_release::{BLOCK_SIZE, MemoryModel, TrackName};
use rand::{Rng, RngExt};

use crate::{
    scenario::{FACTORY, Scenario, Version},
    seed::{Dice, dice},
};

/// The name of every model's one file.
pub const MODEL_FILE: &str = "model.bin";
/// The longest run of changed bytes, from the contract.
const LONGEST_RUN: usize = 1_000_000;

/// One file, in blocks of [`BLOCK_SIZE`]. Versions share the blocks that they have in common.
#[derive(Clone)]
pub struct Model {
    blocks: Vec<Bytes>,
    hash: String,
}

impl Model {
    pub fn factory(seed: u64, size: u64) -> Self {
        Self::random(size, dice(seed, "model", FACTORY.into()))
    }

    /// Version 1 of a track other than the default one.
    pub fn first_of(scenario: &Scenario, track: TrackName) -> Self {
        Self::random(scenario.model_size(track), dice(scenario.seed, &format!("model of {track}"), 0))
    }

    fn random(size: u64, mut dice: Dice) -> Self {
        let blocks = (0..size).step_by(BLOCK_SIZE).map(|start| {
            let mut block = vec![0; BLOCK_SIZE.min((size - start) as usize)];
            dice.fill_bytes(&mut block);
            block.into()
        });
        Self::new(blocks.collect())
    }

    /// A copy with `delta` bytes replaced, in runs at random places that do not overlap.
    pub fn changed(&self, seed: u64, version: Version, delta: u64) -> Self {
        let mut dice = dice(seed, "model", version.into());
        let size = self.blocks.iter().map(Bytes::len).sum();
        let mut blocks = self.blocks.clone();
        for (mut at, end) in runs(size, delta as usize, &mut dice) {
            while at < end {
                let (number, offset) = (at / BLOCK_SIZE, at % BLOCK_SIZE);
                let length = (end - at).min(BLOCK_SIZE - offset);
                let mut block = blocks[number].to_vec();
                dice.fill_bytes(&mut block[offset..][..length]);
                blocks[number] = block.into();
                at += length;
            }
        }
        Self::new(blocks)
    }

    pub fn blocks(&self) -> &[Bytes] {
        &self.blocks
    }

    pub fn as_file(&self) -> MemoryModel {
        MemoryModel::single(MODEL_FILE, self.blocks.clone())
    }

    /// The BLAKE3 of the file, in hex: what `publish` and `running` lines carry.
    pub fn hash(&self) -> &str {
        &self.hash
    }

    fn new(blocks: Vec<Bytes>) -> Self {
        Self { hash: hash(&blocks), blocks }
    }
}

/// The BLAKE3 of these pieces end to end, in hex.
pub fn hash(pieces: &[Bytes]) -> String {
    let mut hasher = blake3::Hasher::new();
    for piece in pieces {
        hasher.update(piece);
    }
    hasher.finalize().to_string()
}

/// Starts and ends. Each run goes at a random place among the unchanged bytes, so none can overlap.
fn runs(size: usize, delta: usize, dice: &mut Dice) -> Vec<(usize, usize)> {
    let (mut places, mut left) = (Vec::new(), delta);
    while left > 0 {
        let length = dice.random_range(1..=LONGEST_RUN).min(left);
        places.push((dice.random_range(0..=size - delta), length));
        left -= length;
    }
    places.sort_unstable();
    let mut changed = 0;
    let place = |(unchanged, length)| {
        let start = unchanged + changed;
        changed += length;
        (start, start + length)
    };
    places.into_iter().map(place).collect()
}
