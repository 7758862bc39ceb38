//! Chooses more chunks to XOR into a round's main one.
//!
//! Boats that sat between two senders missed different chunks, and one at a time each would cost a whole round.
//! A blend serves everyone who lacks exactly one of its chunks, and fails everyone who lacks two.

use driftnet_release::{BitSet, XorSet};

use super::neighbour::{Neighbour, Scale};

/// A chunk is added if it brings this many times the good that it spoils.
const CAUTION: f64 = 4.0;

/// The good that `frames` of a blend would do a neighbour, and the chunk that it would get from them.
pub(super) fn benefit(
    boat: &Neighbour,
    main: u16,
    xor: XorSet,
    frames: u32,
    scale: &Scale,
) -> Option<(u16, f64)> {
    let mut lacked = xor.with(main).filter(|&chunk| boat.needs.chunks.contains(chunk));
    let (Some(chunk), None) = (lacked.next(), lacked.next()) else { return None };
    Some((chunk, boat.weight * boat.frames(chunk, scale).min(frames.into())))
}

/// Adds the chunks that we `have`, best first.
pub(super) fn choose(boats: &[Neighbour], have: &BitSet, main: u16, frames: u32, scale: &Scale) -> XorSet {
    let fits = |chunk: u16| {
        chunk != main && chunk.abs_diff(main) <= XorSet::REACH && scale.layout.can_xor(main, chunk)
    };
    let mut candidates: BitSet = have.iter().filter(|&chunk| fits(chunk)).collect();
    let mut xor = XorSet::NONE;
    while xor.chunks().len() < XorSet::MAX {
        let mut worth = vec![0.0; scale.chunks.into()];
        for boat in boats {
            let served = benefit(boat, main, xor, frames, scale);
            let idle = !xor.with(main).any(|chunk| boat.needs.chunks.contains(chunk));
            for chunk in boat.needs.chunks.common(&candidates) {
                worth[usize::from(chunk)] += match served {
                    Some((_, good)) => -CAUTION * good,
                    None if idle => boat.weight * boat.frames(chunk, scale).min(frames.into()),
                    None => 0.0,
                };
            }
        }
        let best = (0..).zip(worth).filter(|&(_, worth)| worth > 0.0).max_by(|a, b| a.1.total_cmp(&b.1));
        let Some((best, _)) = best else { break };
        xor = xor.chunks().iter().copied().chain([best]).collect();
        candidates.remove(best);
    }
    xor
}
