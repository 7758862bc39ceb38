//! What this boat would send if it won the next round, and the utility of that to each neighbour.
//!
//! Collisions and fades leave listeners short of different chunks, by different amounts. Symbols of several chunks can
//! be XORed together, which serves everyone who lacks exactly one of those chunks, and nobody who lacks two. A plan is
//! therefore a list of parts. Each part sends the best such set until a listener has finished its chunk, and the
//! next part is chosen for the needs that are then left.
//!
//! Beside other traffic, a relay on a poor link often ends a turn a few symbols short. Its top-up then goes first, even if
//! many more listeners want the next chunk. See journal entry 950.

use driftnet_base::{BitSet, StreamId, XorSet};

use super::{peer::Peer, utility::Utility};
use crate::stripe;

/// A part that any listener can still use lasts for at least this share of the round. Each set of chunks costs the sender
/// and its listeners an encoding, and shorter parts were no quicker.
const SHORTEST_PART: f64 = 1.0 / 6.0;
/// A frame counts for up to this much more as its chunk nears completion, since only a whole chunk can be passed on.
const FINISHING_BONUS: f64 = 0.3;
/// A relay's top-up is urgent if it takes at most this share of the round. Listeners on better links can spare that.
const URGENT_SHARE: f64 = 0.2;
/// An urgent top-up is worth a whole round, but each of its frames at most this many others.
const MOST_URGENT: f64 = 20.0;

/// A stretch of a turn: some frames of one chunk, with other chunks XORed into it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Part {
    pub chunk: u16,
    pub xor: XorSet,
    pub frames: u32,
}

#[derive(Default)]
pub(super) struct Plan {
    /// The stream that the plan is for, unless that is the schedule's host.
    pub guest: Option<StreamId>,
    /// In the order of sending.
    pub parts: Vec<Part>,
    /// The utility to each peer, in the order of the peers.
    pub gains: Vec<f64>,
}

/// The frames of one chunk that one listener could still use.
struct Demand {
    /// The listener's place among the peers.
    listener: usize,
    weight: f64,
    chunk: u16,
    /// Whether this radio is to bring it that chunk.
    is_own: bool,
    frames: u32,
    /// For an urgent top-up, how many other frames each of these is worth.
    urgency: Option<f64>,
}

impl Plan {
    /// Fills the round's `slots` from the chunks that this boat will `have`.
    pub fn new(peers: &[Peer], have: &BitSet, slots: u32, utility: &Utility) -> Self {
        let mut plan = Self { gains: vec![0.0; peers.len()], ..Self::default() };
        let (mut demands, mut left) = (demands(peers, have, utility), slots);
        while left > 0 {
            let shortest = left.min((f64::from(slots) * SHORTEST_PART).ceil() as u32);
            let Some(best) = best_part(&demands, shortest, utility) else { break };
            let part = Part { frames: best.frames.min(left), ..best };
            for at in Vec::from_iter(served(&demands, part)) {
                let demand = &mut demands[at];
                let used = demand.frames.min(part.frames);
                plan.gains[demand.listener] += demand.weight * f64::from(used);
                demand.frames -= used;
            }
            demands.retain(|demand| demand.frames > 0);
            left -= part.frames;
            match plan.parts.last_mut().filter(|last| last.has_the_chunks_of(part)) {
                Some(last) => last.frames += part.frames,
                None => plan.parts.push(part),
            }
        }
        plan
    }

    /// The longest part, which stands for the whole plan in a claim.
    pub fn main(&self) -> Part {
        self.parts.iter().copied().max_by_key(|part| part.frames).unwrap_or_default()
    }

    /// Counts on this boat's symbols reaching the peer.
    pub fn send_to(&self, peer: &mut Peer, utility: &Utility) {
        for part in &self.parts {
            if let Some(chunk) = peer.decodes(part.chunk, part.xor) {
                peer.is_sent(None, chunk, part.frames, utility);
            }
        }
    }

    pub fn total(&self) -> f64 {
        self.gains.iter().sum()
    }
}

impl Part {
    fn has(&self, chunk: u16) -> bool {
        self.chunk == chunk || self.xor.chunks().contains(&chunk)
    }

    fn has_the_chunks_of(&self, other: Self) -> bool {
        self.xor.chunks().len() == other.xor.chunks().len()
            && other.xor.with(other.chunk).all(|it| self.has(it))
    }
}

impl Demand {
    /// What the next frame of the chunk counts for.
    fn worth(&self, utility: &Utility) -> f64 {
        let done = (1.0 - f64::from(self.frames) / f64::from(utility.params.frames)).max(0.0);
        self.weight * (1.0 + FINISHING_BONUS * done) * self.urgency.unwrap_or(1.0)
    }
}

/// Every listener's demands for the chunks that this boat will `have`, in the order of the peers.
fn demands(peers: &[Peer], have: &BitSet, utility: &Utility) -> Vec<Demand> {
    let listeners = peers.iter().enumerate().filter(|(_, peer)| peer.weight > 0.0);
    let demands = listeners.flat_map(|(listener, peer)| {
        peer.needs.chunks.common(have).map(move |chunk| {
            let frames = peer.frames(chunk, utility).round().max(1.0) as u32;
            let share = f64::from(frames) / f64::from(utility.params.frames);
            let is_urgent = share <= URGENT_SHARE && peer.holds_others_up(utility);
            Demand {
                listener,
                weight: peer.weight_for(chunk, utility),
                chunk,
                is_own: peer.stripe.has(chunk),
                frames,
                urgency: is_urgent.then(|| share.recip().min(MOST_URGENT)),
            }
        })
    });
    demands.collect()
}

/// The places of the demands that a part serves: those whose listener lacks no other of its chunks.
fn served(demands: &[Demand], part: Part) -> impl Iterator<Item = usize> {
    let mut start = 0;
    demands.chunk_by(|a, b| a.listener == b.listener).filter_map(move |own| {
        let mut lacked = (start..start + own.len()).filter(|&at| part.has(demands[at].chunk));
        start += own.len();
        lacked.next().filter(|_| lacked.next().is_none())
    })
}

/// Takes the chunk that is worth most, and XORs others into it for as long as one brings much more than it spoils.
fn best_part(demands: &[Demand], shortest: u32, utility: &Utility) -> Option<Part> {
    let mut part = Part { chunk: best_chunk(demands, None, utility)?, ..Part::default() };
    while utility.config.xor_coding
        && part.xor.chunks().len() < XorSet::MAX
        && let Some(chunk) = best_chunk(demands, Some(part), utility)
    {
        part.xor = part.xor.with(chunk).collect();
    }
    let served = || served(demands, part).map(|at| &demands[at]);
    let lengths = || served().map(|demand| demand.frames);
    // The other listeners lose each frame that an urgent top-up takes, so it is not drawn out.
    let urgent = served().filter(|demand| demand.urgency.is_some()).map(|demand| demand.frames).max();
    Some(Part { frames: urgent.unwrap_or(shortest.clamp(lengths().min()?, lengths().max()?)), ..part })
}

/// The chunk that adds most to a part, or to an empty one. Of equals it is the lowest in [rank](stripe::rank).
fn best_chunk(demands: &[Demand], part: Option<Part>, utility: &Utility) -> Option<u16> {
    let mut worth = vec![0.0; utility.layout.chunks.into()];
    for own in demands.chunk_by(|a, b| a.listener == b.listener) {
        let mut lacked = own.iter().filter(|demand| part.is_some_and(|part| part.has(demand.chunk)));
        let (served, None) = (lacked.next(), lacked.next()) else { continue };
        let spoilt = served.map(|served| -utility.config.xor_gain * served.worth(utility));
        let mut place_in_line = 1.0;
        for demand in own {
            let factor = if demand.is_own { place_in_line } else { 1.0 };
            worth[usize::from(demand.chunk)] += spoilt.unwrap_or_else(|| demand.worth(utility) * factor);
            if demand.is_own && utility.is_outpaced {
                place_in_line *= utility.config.in_order;
            }
        }
    }
    let fits = |chunk: u16| {
        part.is_none_or(|it| {
            chunk.abs_diff(it.chunk) <= XorSet::REACH && utility.layout.can_xor(it.chunk, chunk)
        })
    };
    let candidates = (0..).zip(worth).filter(|&(chunk, worth)| worth > 0.0 && fits(chunk));
    let own: BitSet = demands.iter().filter(|it| it.is_own).map(|it| it.chunk).collect();
    let rank = |chunk| stripe::rank(chunk, own.contains(chunk));
    candidates.min_by(|a, b| b.1.total_cmp(&a.1).then(rank(a.0).cmp(&rank(b.0)))).map(|(chunk, _)| chunk)
}

#[cfg(test)]
mod tests {
    use driftnet_base::{BoatId, Fraction};

    use super::*;
    use crate::tdma::{
        Config,
        testing::{PARAMS, peer, utility},
    };

    const SLOTS: u32 = PARAMS.frames as u32;

    fn plain(chunk: u16, frames: u32) -> Part {
        Part { chunk, xor: XorSet::NONE, frames }
    }

    fn chunks(part: Part) -> BitSet {
        part.xor.with(part.chunk).collect()
    }

    fn plan(peers: &[Peer], have: &[u16]) -> Plan {
        Plan::new(peers, &have.iter().copied().collect(), SLOTS, &utility())
    }

    #[test]
    fn the_round_goes_to_the_chunk_that_most_weight_lacks() {
        let plan = plan(&[peer(1, &[], &[0, 1]), peer(2, &[], &[1, 2]), peer(3, &[], &[5])], &[0, 1, 2]);
        assert_eq!(plan.parts, [plain(1, SLOTS)]);
        assert!(plan.gains[0] > 0.0 && plan.gains[0] == plan.gains[1] && plan.gains[2] == 0.0);
    }

    #[test]
    fn boats_that_lack_different_chunks_are_served_at_once() {
        let plan = plan(&[peer(1, &[], &[0]), peer(2, &[], &[1]), peer(3, &[], &[2])], &[0, 1, 2]);
        assert_eq!(chunks(plan.main()), BitSet::full(3));
        assert!(plan.gains.iter().all(|&gain| gain > 0.0));
    }

    #[test]
    fn a_top_up_goes_first_and_the_rest_of_the_round_to_the_next_chunk() {
        let mut peers = [peer(1, &[], &[0, 1]), peer(2, &[], &[0, 1])];
        peers.iter_mut().for_each(|peer| peer.needs.partial = vec![(0, 8)]);
        let plan = plan(&peers, &[0, 1]);
        assert_eq!(plan.parts, [plain(0, 22), plain(1, SLOTS - 22)]);
    }

    #[test]
    fn top_ups_of_different_chunks_share_a_part() {
        let mut peers = [peer(1, &[], &[0, 2]), peer(2, &[], &[1, 2])];
        (peers[0].needs.partial, peers[1].needs.partial) = (vec![(0, 80), (2, 80)], vec![(1, 80), (2, 80)]);
        let parts = plan(&peers, &[0, 1, 2]).parts;
        assert_eq!(Vec::from_iter(parts.into_iter().map(chunks)), [BitSet::from_iter([2]), BitSet::full(2)]);
    }

    #[test]
    fn a_sender_that_a_quicker_radio_feeds_fills_a_hole_before_it_begins_a_fresh_chunk() {
        let peers = [
            peer(1, &[], &[0, 1]),
            peer(2, &[], &[0, 1]),
            peer(3, &[], &[0, 1]),
            peer(5, &[], &[0, 1]),
            peer(4, &[], &[1, 2]),
        ];
        let first = |is_outpaced| {
            Plan::new(&peers, &BitSet::full(2), SLOTS, &Utility { is_outpaced, ..utility() }).main().chunk
        };
        assert_eq!([false, true].map(first), [1, 0]);
    }

    #[test]
    fn with_nothing_to_give_there_is_no_gain() {
        assert_eq!(plan(&[peer(1, &[], &[3])], &[0]).total(), 0.0);
    }

    #[test]
    fn a_top_up_is_as_long_as_its_neediest_listener_wants() {
        let mut peers = [peer(1, &[], &[0]), peer(2, &[], &[0])];
        (peers[0].needs.partial, peers[1].needs.partial) = (vec![(0, 8)], vec![(0, 80)]);
        assert_eq!(plan(&peers, &[0]).main().frames, peers[1].frames(0, &utility()).round() as u32);
    }

    #[test]
    fn a_chunk_is_not_xored_in_if_it_spoils_the_round_for_a_boat_that_lacks_both() {
        let xored = |lack_the_other: u16| {
            let mut peers = vec![peer(0, &[], &[0, 1, 2])];
            peers.extend((1..=9).map(|id| peer(id, &[], &[0, 8, 9])));
            peers.extend((0..lack_the_other).map(|id| peer(10 + id, &[], &[1, 8, 9])));
            let plan = plan(&peers, &[0, 1]);
            assert_eq!((plan.main().chunk, plan.parts.len()), (0, 1));
            plan.main().xor != XorSet::NONE
        };
        assert!(!xored(3) && xored(5));
    }

    #[test]
    fn no_more_chunks_are_xored_than_a_symbol_can_name_and_none_of_another_length() {
        let peers = Vec::from_iter((0..10).map(|id| peer(id, &[], &[id])));
        assert_eq!(plan(&peers, &Vec::from_iter(0..10)).main().xor.chunks().len(), XorSet::MAX);
        let mut utility = utility();
        utility.layout.last.needed -= 1;
        assert_eq!(Plan::new(&peers[8..], &BitSet::full(10), SLOTS, &utility).main().xor, XorSet::NONE);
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
            Plan::new(&peers, &BitSet::full(2), SLOTS, &utility).main().chunk
        };
        assert_eq!(served_first(Config::default()), 0);
        assert_eq!(served_first(Config { subtree_weights: false, ..Config::default() }), 1);
    }

    #[test]
    fn a_long_round_gives_a_whole_chunk_only_the_frames_that_it_takes() {
        let plan = Plan::new(&[peer(1, &[], &[0, 1])], &BitSet::full(2), SLOTS + 100, &utility());
        assert_eq!(plan.parts, [plain(0, SLOTS), plain(1, 100)]);
    }

    #[test]
    fn a_boat_that_lacks_two_of_the_chunks_is_no_reason_to_add_a_third() {
        let mut peers = vec![peer(0, &[], &[0, 1, 2])];
        peers.extend((1..=19).map(|id| peer(id, &[], &[u16::from(id > 10), 8, 9])));
        let plan = plan(&peers, &[0, 1, 2]);
        assert_eq!(chunks(plan.main()), BitSet::full(2));
    }

    /// A listener lacks so many symbols of the last chunk, and hears this share. It and three others lack the next.
    fn parts_beside_traffic(is_relay: bool, missing: u16, link: f64) -> Vec<Part> {
        let utility = Utility { meets_other_traffic: true, ..utility() };
        let mut peers = [peer(1, &[], &[0, 1]), peer(2, &[], &[1]), peer(3, &[], &[1]), peer(4, &[], &[1])];
        (peers[0].is_relay, peers[0].needs.partial) = (is_relay, vec![(0, missing)]);
        peers[0].delivery.link.end_round(Some(Fraction::floor(link)));
        peers[0].weigh(&utility);
        Plan::new(&peers, &BitSet::full(2), SLOTS, &utility).parts
    }

    #[test]
    fn beside_other_traffic_a_relays_short_top_up_goes_before_a_chunk_that_all_lack() {
        let chunks = |(is_relay, missing)| {
            Vec::from_iter(parts_beside_traffic(is_relay, missing, 0.8).iter().map(|part| part.chunk))
        };
        assert_eq!([(true, 20), (false, 20), (true, 150)].map(chunks), [vec![0, 1], vec![1], vec![1]]);
    }

    #[test]
    fn such_a_top_up_is_as_long_as_the_senders_own_link_needs() {
        for link in [0.5, 0.65, 0.8] {
            let arrive = f64::from(parts_beside_traffic(true, 20, link)[0].frames) * link;
            assert!((25.0..31.0).contains(&arrive), "{arrive} at {link}");
        }
    }
}
