//! How many boats are fed through each one. A strait's one relay must outweigh an island's crowd of listeners. By lag
//! alone it does so only after standing idle for four chunks, which the boats behind it never win back.
//!
//! Releases come from shore, so the count runs towards shore. A boat adds itself to what it is handed from further
//! out, and divides the sum among its neighbours that are nearer. It is only a hint: if it is stale, or the release
//! comes from elsewhere, lag still puts things right.

use super::{Subtree, peer::Peer};

/// A boat's importance is the square root of its subtree's size. A leaf with this many neighbours has an importance of
/// one.
const USUAL_CROWD: f64 = 10.0;
/// Among more neighbours a boat counts for less, by this power, so a whole crowd weighs little more than a few boats.
const CROWD_POWER: f64 = 0.85;
const SIXTEENTHS: f64 = 16.0;

impl Subtree {
    /// The subtree of a neighbour that has not told of one.
    pub(super) const LEAF: Self = Self { share: 0, importance: SIXTEENTHS as u8 };

    /// The subtree of a boat that is so many `hops` from shore. Each peer's share counts at the distance for which the
    /// peer worked it out. Distances from hellos are older, and by those two boats can each count the other without end.
    /// A boat that `is_new` has yet to hear its crowd, and must not take itself for a lone relay.
    pub(super) fn count(hops: u8, peers: &[&Peer], is_new: bool) -> Self {
        let further_out = peers.iter().filter(|peer| peer.hops > hops);
        let boats = 1.0 + further_out.map(|peer| f64::from(peer.subtree.share)).sum::<f64>() / SIXTEENTHS;
        let share = boats / peers.iter().filter(|peer| peer.hops < hops).count().max(1) as f64;
        let crowd = (peers.len() as f64).max(if is_new { USUAL_CROWD } else { 1.0 });
        let importance = boats.sqrt() * (USUAL_CROWD / crowd).powf(CROWD_POWER);
        Self {
            share: (share * SIXTEENTHS).round() as u16,
            importance: (importance * SIXTEENTHS).round() as u8,
        }
    }

    /// Whether the change from the `other` is worth telling.
    pub(super) fn differs_from(self, other: Self) -> bool {
        self.share.abs_diff(other.share) > self.share.min(other.share) / 2 + SIXTEENTHS as u16
    }

    pub(super) fn importance(self) -> f64 {
        f64::from(self.importance.max(1)) / SIXTEENTHS
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::BoatId;

    use super::*;

    #[test]
    fn a_boat_hands_on_what_is_behind_it_in_equal_shares() {
        let peers = [(1, 1), (2, 1), (3, 2), (4, 3)].map(|(boat, hops)| {
            let mut peer = Peer::new(BoatId(boat));
            (peer.hops, peer.subtree.share) = (hops, 39 * 16);
            peer
        });
        let subtree = Subtree::count(2, &peers.iter().collect::<Vec<_>>(), false);
        assert_eq!((subtree.share, subtree.importance()), (20 * 16, 13.75));
    }

    #[test]
    fn a_boat_that_has_just_started_does_not_take_itself_for_a_lone_relay() {
        assert_eq!(Subtree::count(2, &[], true).importance(), 1.0);
        assert!(Subtree::count(2, &[], false).importance() > 7.0);
    }
}
