//! What this boat would send if it won the next round, and the good that would do each neighbour.

use driftnet_release::{BitSet, XorSet};

use super::{
    blending,
    neighbour::{Neighbour, Scale},
};

#[derive(Default)]
pub(super) struct Plan {
    /// Chunks with their frames. Top-ups go first, and free their chunks sooner.
    pub top_ups: Vec<(u16, u32)>,
    pub main: (u16, u32),
    pub xor: XorSet,
    /// For each neighbour in order: its weight, times the frames that it could use.
    pub good: Vec<f64>,
}

impl Plan {
    /// Gives each of the round's `slots` to the chunk that the most weight of listeners could still use.
    pub fn new(boats: &[Neighbour], have: &BitSet, slots: u32, scale: &Scale) -> Self {
        let mut whole = vec![(0.0, 0.0); scale.chunks.into()];
        let mut wants = Vec::new();
        for boat in boats {
            for chunk in boat.needs.chunks.common(have) {
                let frames = boat.frames(chunk, scale);
                if boat.missing(chunk, scale) == scale.symbols {
                    let whole = &mut whole[usize::from(chunk)];
                    *whole = (whole.0 + boat.weight * frames, whole.1 + boat.weight);
                } else {
                    wants.push((chunk, frames.round() as u32, boat.weight));
                }
            }
        }
        let whole = (0..).zip(whole).filter(|(_, (_, weight))| *weight > 0.0);
        wants
            .extend(whole.map(|(chunk, (frames, weight))| (chunk, (frames / weight).round() as u32, weight)));
        let mut shares = share_out(wants, slots);
        let Some((main, mut frames)) = shares.pop() else {
            return Self { good: vec![0.0; boats.len()], ..Self::default() };
        };
        let xor = blending::choose(boats, have, main, slots, scale);
        frames +=
            shares.extract_if(.., |share| xor.chunks().contains(&share.0)).map(|share| share.1).sum::<u32>();
        let good = |boat: &Neighbour| {
            let top_ups = shares.iter().map(|&(chunk, frames)| boat.frames(chunk, scale).min(frames.into()));
            boat.weight * top_ups.sum::<f64>()
                + blending::benefit(boat, main, xor, frames, scale).map_or(0.0, |b| b.1)
        };
        Self { good: boats.iter().map(good).collect(), top_ups: shares, main: (main, frames), xor }
    }
}

/// `wants` are chunk, frames and weight. A chunk's first frames serve all who want it, its last only those
/// who lack the most, so each is cut into slices of falling worth and the best slices fill the round.
fn share_out(mut wants: Vec<(u16, u32, f64)>, mut slots: u32) -> Vec<(u16, u32)> {
    wants.sort_by_key(|&(chunk, frames, _)| (chunk, std::cmp::Reverse(frames)));
    let frames = |want: Option<&(u16, u32, f64)>| want.map_or(0, |want| want.1);
    let mut slices = Vec::new();
    for wants in wants.chunk_by(|a, b| a.0 == b.0) {
        let mut worth = 0.0;
        for (at, want) in wants.iter().enumerate() {
            worth += want.2;
            slices.push((worth, want.0, frames(Some(want)) - frames(wants.get(at + 1))));
        }
    }
    slices.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut shares: Vec<(u16, u32)> = Vec::new();
    for (_, chunk, frames) in slices {
        let frames = frames.min(slots);
        slots -= frames;
        match shares.iter_mut().find(|share| share.0 == chunk) {
            Some(share) => share.1 += frames,
            None if frames > 0 => shares.push((chunk, frames)),
            None => {}
        }
    }
    shares.sort_by_key(|share| share.1);
    shares
}
