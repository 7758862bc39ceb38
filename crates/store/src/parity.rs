//! Local parity for the factory version, which must survive corruption with no neighbour to ask. Shore has it for
//! every model, since each may become the only copy.
//!
//! One Reed-Solomon code spans all of the model's blocks, so it does not matter where the corruption falls. The
//! parity file is the parity blocks end to end, each after its own hash.

use std::{collections::BTreeMap, io, ops::Range, path::Path};

use bytes::Bytes;
use driftnet_release::{BLOCK_SIZE, BitSet, Hash, Math, ModelSource, Release, block_range};
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

use crate::{Disk, paths::parity_file};

/// About 3% of the model: 18 blocks of a 600 MB model can be corrupt at once. A guess at what is worth its space.
const BLOCKS_PER_PARITY: usize = 32;
const LEAST_PARITY: usize = 2;

/// The coder takes a stripe of every block at a time: this many bytes in all.
const STRIPE_BUDGET: usize = 4 << 20;
/// And no more than this of one block, since longer reads save no time. The daemon's peak in memory comes when parity
/// is made beside a build and a copy, and a small model must not spend the whole budget for nothing.
const MAX_STRIPE: usize = 16 << 10;
/// The coder works on this many bytes at once.
const LANE: usize = 64;

const HASH_SIZE: usize = size_of::<Hash>();
const FITS: &str = "a model's limits keep the code within the library's";

struct Shape {
    size: u64,
    blocks: usize,
    parity: usize,
    /// Shorter blocks are padded with zeros to this length.
    width: usize,
}

impl Shape {
    fn of(model: &dyn ModelSource) -> Self {
        let size = model.size();
        let blocks = size.div_ceil(BLOCK_SIZE as u64) as usize;
        let width = (size.min(BLOCK_SIZE as u64) as usize).next_multiple_of(LANE);
        Self { size, blocks, parity: blocks.div_ceil(BLOCKS_PER_PARITY).max(LEAST_PARITY), width }
    }

    fn stripes(&self, budget: usize) -> impl Iterator<Item = Range<usize>> + '_ {
        let step = (budget / self.blocks).next_multiple_of(LANE).min(MAX_STRIPE);
        (0..self.width).step_by(step).map(move |start| start..self.width.min(start + step))
    }

    fn column(&self, model: &dyn ModelSource, block: usize, stripe: &Range<usize>) -> io::Result<Vec<u8>> {
        let block = block_range(block as u16, self.size);
        let [start, end] = [stripe.start, stripe.end].map(|at| block.end.min(block.start + at as u64));
        let mut column = model.read(start..end)?.to_vec();
        column.resize(stripe.len(), 0);
        Ok(column)
    }
}

/// The bytes of the parity file.
pub(crate) fn make(model: &dyn ModelSource) -> io::Result<Bytes> {
    encode(model, |_, _| {})
}

/// Makes the parity file, or returns `None` unless the bytes that went into it have these `hashes`. A block may be corrupted, or
/// repaired, at any moment.
pub(crate) fn make_checked(model: &dyn ModelSource, hashes: &[Hash]) -> io::Result<Option<Bytes>> {
    let mut hashers = vec![blake3::Hasher::new(); hashes.len()];
    let file = encode(model, |block, bytes| _ = hashers[block].update(bytes))?;
    let found = hashers.iter().map(|hasher| Hash(hasher.finalize().into()));
    Ok(found.eq(hashes.iter().copied()).then_some(file))
}

/// `seen` is given each block's bytes in order, a piece at a time.
fn encode(model: &dyn ModelSource, mut seen: impl FnMut(usize, &[u8])) -> io::Result<Bytes> {
    let shape = Shape::of(model);
    let mut file = vec![0; shape.parity * (HASH_SIZE + shape.width)];
    // Each stripe costs a read of every block, so with a fixed budget the reads would grow with the square of the model.
    for stripe in shape.stripes(STRIPE_BUDGET.max(file.len() / 5)) {
        let mut encoder = ReedSolomonEncoder::new(shape.blocks, shape.parity, stripe.len()).expect(FITS);
        for block in 0..shape.blocks {
            let (column, range) =
                (shape.column(model, block, &stripe)?, block_range(block as u16, shape.size));
            let left = ((range.end - range.start) as usize).saturating_sub(stripe.start);
            seen(block, &column[..left.min(column.len())]);
            encoder.add_original_shard(column).expect(FITS);
        }
        let encoded = encoder.encode().expect(FITS);
        for (slot, column) in file.chunks_mut(HASH_SIZE + shape.width).zip(encoded.recovery_iter()) {
            slot[HASH_SIZE..][stripe.clone()].copy_from_slice(column);
        }
    }
    for slot in file.chunks_mut(HASH_SIZE + shape.width) {
        let (hash, block) = slot.split_at_mut(HASH_SIZE);
        hash.copy_from_slice(&Hash::of(block).0);
    }
    Ok(file.into())
}

/// The `corrupt` blocks of `model`, from its other blocks. `None` if too little is left.
pub(crate) fn restore(
    disk: &dyn Disk,
    math: &dyn Math,
    release: &Release,
    model: &dyn ModelSource,
    corrupt: &BitSet,
) -> Option<BTreeMap<u16, Bytes>> {
    let (shape, file) = (Shape::of(model), parity_file(release));
    let sound =
        (0..shape.parity).filter_map(|number| Some((number, read(disk, math, &file, &shape, number)?)));
    let parity: Vec<_> = sound.take(corrupt.len()).collect();
    if parity.len() < corrupt.len() {
        return None;
    }
    let mut restored = vec![Vec::new(); corrupt.len()];
    for stripe in shape.stripes(STRIPE_BUDGET) {
        let mut decoder = ReedSolomonDecoder::new(shape.blocks, shape.parity, stripe.len()).expect(FITS);
        for block in (0..shape.blocks).filter(|block| !corrupt.contains(*block as u16)) {
            decoder.add_original_shard(block, shape.column(model, block, &stripe).ok()?).expect(FITS);
        }
        for (number, block) in &parity {
            decoder.add_recovery_shard(*number, &block[stripe.clone()]).expect(FITS);
        }
        let decoded = decoder.decode().expect("there are as many parity blocks as corrupt ones");
        for (block, (_, column)) in restored.iter_mut().zip(decoded.restored_original_iter()) {
            block.extend_from_slice(column);
        }
    }
    let unpadded = corrupt.iter().zip(restored).map(|(number, mut block)| {
        let range = block_range(number, shape.size);
        block.truncate((range.end - range.start) as usize);
        (number, block.into())
    });
    Some(unpadded.collect())
}

pub(crate) fn is_sound(disk: &dyn Disk, math: &dyn Math, file: &Path, model: &dyn ModelSource) -> bool {
    let shape = Shape::of(model);
    (0..shape.parity).all(|number| read(disk, math, file, &shape, number).is_some())
}

fn read(disk: &dyn Disk, math: &dyn Math, file: &Path, shape: &Shape, number: usize) -> Option<Bytes> {
    let [start, end] = [number, number + 1].map(|number| (number * (HASH_SIZE + shape.width)) as u64);
    let mut block = disk.read(file, start..end).ok()?;
    (block.split_to(HASH_SIZE)[..] == math.hash(&block).0).then_some(block)
}
