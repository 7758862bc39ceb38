//! What this boat would send if it won the next round, and the utility of that to each neighbour.
//!
//! Boats that sat between two senders missed different chunks, and one at a time each would cost a whole round. So
//! several chunks can be XORed together. That serves everyone who lacks exactly one of them, and nobody who lacks two.

use std::cmp::Reverse;

use driftnet_base::{BitSet, StreamId, XorSet};

use super::{peer::Peer, utility::Utility};

/// So many frames of one chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Share {
    pub chunk: u16,
    pub frames: u32,
}

#[derive(Default)]
pub(super) struct Plan {
    /// The stream that it is for, unless that is the schedule's host.
    pub guest: Option<StreamId>,
    /// These go first, and so free their chunks sooner.
    pub top_ups: Vec<Share>,
    pub main: Share,
    /// The chunks that are XORed into the main one.
    pub xor: XorSet,
    /// The utility to each peer, in the order of the peers.
    pub gains: Vec<f64>,
}

impl Plan {
    /// Gives each of the round's `slots` to the chunk that the most weight of listeners could still use.
    pub fn new(peers: &[Peer], have: &BitSet, slots: u32, utility: &Utility) -> Self {
        let mut top_ups = share_out(demands(peers, have, utility), slots);
        let Some(mut main) = top_ups.pop() else {
            return Self { gains: vec![0.0; peers.len()], ..Self::default() };
        };
        let xor = choose_xor(peers, have, Share { frames: slots, ..main }, utility);
        let covered = top_ups.extract_if(.., |share| xor.chunks().contains(&share.chunk));
        main.frames += covered.map(|share| share.frames).sum::<u32>();
        let gain = |peer: &Peer| {
            let decoded = peer.decodes(main.chunk, xor).map(|chunk| Share { chunk, ..main });
            top_ups.iter().chain(&decoded).map(|share| peer.gain(share.chunk, share.frames, utility)).sum()
        };
        Self { guest: None, gains: peers.iter().map(gain).collect(), top_ups, main, xor }
    }

    /// Counts on this boat's symbols reaching the peer.
    pub fn send_to(&self, peer: &mut Peer, utility: &Utility) {
        self.top_ups.iter().for_each(|share| peer.is_sent(None, share.chunk, share.frames, utility));
        if let Some(chunk) = peer.decodes(self.main.chunk, self.xor) {
            peer.is_sent(None, chunk, self.main.frames, utility);
        }
    }

    pub fn total(&self) -> f64 {
        self.gains.iter().sum()
    }
}

/// The frames that listeners could use of each chunk that we `have`, with their weight. All who lack the whole of a
/// chunk count as one listener.
fn demands(peers: &[Peer], have: &BitSet, utility: &Utility) -> Vec<(Share, f64)> {
    let mut whole = vec![(0.0, 0.0); utility.layout.chunks.into()];
    let mut demands = Vec::new();
    for peer in peers {
        for chunk in peer.needs.chunks.common(have) {
            let frames = peer.frames(chunk, utility);
            if peer.missing(chunk, utility) == utility.symbols {
                let (weighted_frames, weight) = &mut whole[usize::from(chunk)];
                (*weighted_frames, *weight) =
                    (*weighted_frames + peer.weight * frames, *weight + peer.weight);
            } else {
                demands.push((Share { chunk, frames: frames.round() as u32 }, peer.weight));
            }
        }
    }
    for (chunk, (weighted_frames, weight)) in (0..).zip(whole).filter(|(_, (_, weight))| *weight > 0.0) {
        demands.push((Share { chunk, frames: (weighted_frames / weight).round() as u32 }, weight));
    }
    demands
}

/// A chunk's first frames serve all who want it, and its last only those who lack the most. So each chunk is cut into
/// slices of falling worth, and the best slices fill the round. Returns the smallest share first.
fn share_out(mut demands: Vec<(Share, f64)>, mut slots: u32) -> Vec<Share> {
    demands.sort_by_key(|(share, _)| (share.chunk, Reverse(share.frames)));
    let mut slices = Vec::new();
    for of_chunk in demands.chunk_by(|a, b| a.0.chunk == b.0.chunk) {
        let mut worth = 0.0;
        for (at, &(share, weight)) in of_chunk.iter().enumerate() {
            worth += weight;
            let shared_with_next = of_chunk.get(at + 1).map_or(0, |next| next.0.frames);
            slices.push((worth, Share { frames: share.frames - shared_with_next, ..share }));
        }
    }
    slices.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut shares: Vec<Share> = Vec::new();
    for (_, slice) in slices {
        let frames = slice.frames.min(slots);
        slots -= frames;
        match shares.iter_mut().find(|share| share.chunk == slice.chunk) {
            Some(share) => share.frames += frames,
            None if frames > 0 => shares.push(Share { frames, ..slice }),
            None => {}
        }
    }
    shares.sort_by_key(|share| share.frames);
    shares
}

/// Adds chunks that we `have`, best first, for as long as one brings much more than it spoils.
fn choose_xor(peers: &[Peer], have: &BitSet, main: Share, utility: &Utility) -> XorSet {
    let fits =
        |chunk: u16| chunk.abs_diff(main.chunk) <= XorSet::REACH && utility.layout.can_xor(main.chunk, chunk);
    let mut candidates: BitSet = have.iter().filter(|&chunk| chunk != main.chunk && fits(chunk)).collect();
    let mut xor = XorSet::NONE;
    while utility.config.xor_coding && xor.chunks().len() < XorSet::MAX {
        let mut worth = vec![0.0; utility.layout.chunks.into()];
        for peer in peers {
            let served = peer.decodes(main.chunk, xor).map(|chunk| peer.gain(chunk, main.frames, utility));
            let is_idle = !xor.with(main.chunk).any(|chunk| peer.needs.chunks.contains(chunk));
            for chunk in peer.needs.chunks.common(&candidates) {
                worth[usize::from(chunk)] += match served {
                    Some(gain) => -utility.config.xor_gain * gain,
                    None if is_idle => peer.gain(chunk, main.frames, utility),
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

#[cfg(test)]
mod tests {
    use driftnet_base::BoatId;

    use super::*;
    use crate::tdma::{
        Config,
        testing::{PARAMS, peer, utility},
    };

    const SLOTS: u32 = PARAMS.frames as u32;

    fn plan(peers: &[Peer], have: &[u16]) -> Plan {
        Plan::new(peers, &have.iter().copied().collect(), SLOTS, &utility())
    }

    #[test]
    fn the_round_goes_to_the_chunk_that_most_weight_lacks() {
        let plan = plan(&[peer(1, &[], &[0, 1]), peer(2, &[], &[1, 2]), peer(3, &[], &[5])], &[0, 1, 2]);
        assert_eq!((plan.main, plan.xor), (Share { chunk: 1, frames: SLOTS }, XorSet::NONE));
        assert!(plan.gains[0] > 0.0 && plan.gains[0] == plan.gains[1] && plan.gains[2] == 0.0);
    }

    #[test]
    fn boats_that_lack_different_chunks_are_served_at_once() {
        let plan = plan(&[peer(1, &[], &[0]), peer(2, &[], &[1]), peer(3, &[], &[2])], &[0, 1, 2]);
        assert_eq!(plan.xor.with(plan.main.chunk).collect::<BitSet>(), BitSet::full(3));
        assert!(plan.gains.iter().all(|&gain| gain > 0.0));
    }

    #[test]
    fn a_top_up_goes_first_and_the_rest_of_the_round_to_the_next_chunk() {
        let mut peers = [peer(1, &[], &[0, 1]), peer(2, &[], &[0, 1])];
        peers.iter_mut().for_each(|peer| peer.needs.partial = vec![(0, 8)]);
        let plan = plan(&peers, &[0, 1]);
        assert_eq!(plan.top_ups, [Share { chunk: 0, frames: 22 }]);
        assert_eq!(plan.main, Share { chunk: 1, frames: SLOTS - 22 });
    }

    #[test]
    fn with_nothing_to_give_there_is_no_gain() {
        assert_eq!(plan(&[peer(1, &[], &[3])], &[0]).total(), 0.0);
    }

    #[test]
    fn a_top_up_is_as_long_as_its_neediest_listener_wants() {
        let mut peers = [peer(1, &[], &[0]), peer(2, &[], &[0])];
        (peers[0].needs.partial, peers[1].needs.partial) = (vec![(0, 8)], vec![(0, 80)]);
        assert_eq!(plan(&peers, &[0]).main.frames, peers[1].frames(0, &utility()).round() as u32);
    }

    #[test]
    fn a_chunk_is_not_xored_in_if_it_spoils_the_round_for_a_boat_that_lacks_both() {
        let xored = |lack_the_other: u16| {
            let mut peers = vec![peer(0, &[], &[0, 1, 2])];
            peers.extend((1..=9).map(|id| peer(id, &[], &[0, 8, 9])));
            peers.extend((0..lack_the_other).map(|id| peer(10 + id, &[], &[1, 8, 9])));
            let plan = plan(&peers, &[0, 1]);
            assert_eq!((plan.main.chunk, plan.top_ups), (0, vec![]));
            plan.xor != XorSet::NONE
        };
        assert!(!xored(3) && xored(5));
    }

    #[test]
    fn no_more_chunks_are_xored_than_a_symbol_can_name_and_none_of_another_length() {
        let peers = Vec::from_iter((0..10).map(|id| peer(id, &[], &[id])));
        assert_eq!(plan(&peers, &Vec::from_iter(0..10)).xor.chunks().len(), XorSet::MAX);
        let mut utility = utility();
        utility.layout.last.needed -= 1;
        assert_eq!(Plan::new(&peers[8..], &BitSet::full(10), SLOTS, &utility).xor, XorSet::NONE);
    }

    #[test]
    fn a_relay_with_an_island_behind_it_outweighs_a_few_leaves() {
        let served_first = |config| {
            let utility = Utility { config, ..utility() };
            let mut peers = [1, 2, 3, 4].map(|id| Peer::new(BoatId(id)));
            peers[0].subtree.importance *= 5;
            for (peer, lacks) in peers.iter_mut().zip([0, 1, 1, 1]) {
                peer.presume(&[lacks].into_iter().collect(), &utility);
            }
            Plan::new(&peers, &BitSet::full(2), SLOTS, &utility).main.chunk
        };
        assert_eq!(served_first(Config::default()), 0);
        assert_eq!(served_first(Config { subtree_weights: false, ..Config::default() }), 1);
    }

    #[test]
    fn a_long_round_gives_a_whole_chunk_only_the_frames_that_it_takes() {
        let plan = Plan::new(&[peer(1, &[], &[0, 1])], &BitSet::full(2), SLOTS + 100, &utility());
        assert_eq!((plan.main.frames, plan.top_ups.len()), (SLOTS, 1));
    }

    #[test]
    fn a_boat_that_lacks_two_of_the_chunks_is_no_reason_to_add_a_third() {
        let mut peers = vec![peer(0, &[], &[0, 1, 2])];
        peers.extend((1..=19).map(|id| peer(id, &[], &[u16::from(id > 10), 8, 9])));
        let plan = plan(&peers, &[0, 1, 2]);
        assert_eq!(plan.xor.with(plan.main.chunk).collect::<BitSet>(), BitSet::full(2));
    }
}
