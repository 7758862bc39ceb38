//! The phase keeps lone relays in step. A relay needs three rounds for each chunk: one to hear it, one to send it, and
//! one of silence while the next hop sends. A lone relay has no round to spare, so the boats behind it never win back
//! one that it loses.
//!
//! In a fleet with such a relay, each round therefore favours the senders at every third hop from shore. A wide fleet
//! does better than three rounds a chunk, so there the coordinator leaves the phase off. Each lone relay recognises itself
//! from its neighbours' lists, and the news goes to the coordinator with the [subtrees](super::subtree). Where shore has found a
//! [timetable](super::timetable), that takes the place of the hops.

use driftnet_base::Neighbours;

use super::peer::Peer;

pub(super) const PHASES: u8 = 3;

/// Whether this boat gets its chunks through one neighbour alone. A delegate abreast of it that does
/// not hear that neighbour must have another way.
pub(super) fn has_one_feeder(neighbours: &Neighbours, delegates: &[&Peer]) -> bool {
    let [feeder] = Vec::from_iter(neighbours.nearer().take(2))[..] else { return false };
    let mut abreast = delegates.iter().filter(|peer| peer.hops == neighbours.hops());
    abreast.all(|peer| peer.hears.is_empty() || peer.hears(feeder))
}

/// Whether a boat that is so many `hops` from shore is the only link between some relay further out and the rest of
/// these `delegates`. A gap in the lists can look like that, so most of the boats beyond it must agree.
pub(super) fn is_lone_relay(hops: u8, delegates: &[&Peer]) -> bool {
    let (mut unreached, mut reached): (Vec<&Peer>, Vec<_>) =
        delegates.iter().partition(|peer| peer.hops > hops);
    while let Some(relay) = reached.pop() {
        reached.extend(unreached.extract_if(.., |peer| relay.hears(peer.id) || peer.hears(relay.id)));
    }
    let agreeing = unreached.iter().filter(|peer| peer.has_one_feeder).count();
    hops > 0 && 2 * agreeing > unreached.len() && unreached.iter().any(|peer| peer.is_relay)
}

#[cfg(test)]
mod tests {
    use driftnet_base::{BoatId, Time};

    use super::*;
    use crate::tdma::{
        Params, Schedule,
        testing::{PARAMS, SCHEDULE, peer, round_at},
    };

    fn at(hops: u8, id: u16, hears: &[u16], has_one_feeder: bool) -> Peer {
        let mut peer = peer(id, hears, &[]);
        (peer.hops, peer.has_one_feeder, peer.is_relay) = (hops, has_one_feeder, true);
        peer
    }

    #[test]
    fn a_relay_is_lone_if_no_other_boat_joins_the_next_relay_to_the_last() {
        let (last, next, beside) = (at(1, 1, &[9], true), at(3, 3, &[9], true), at(2, 2, &[1, 3], true));
        assert!(is_lone_relay(2, &[&last, &next]));
        assert!(!is_lone_relay(2, &[&last, &next, &beside]));
    }

    #[test]
    fn neither_a_leaf_nor_a_group_with_other_feeders_makes_a_relay_lone() {
        let (last, mut next, fed) = (at(1, 1, &[9], true), at(3, 3, &[9], true), at(3, 4, &[9], false));
        assert!(!is_lone_relay(2, &[&last, &next, &fed]));
        next.is_relay = false;
        assert!(!is_lone_relay(2, &[&last, &next]));
    }

    #[test]
    fn a_relay_has_one_feeder_only_if_the_boats_abreast_of_it_share_that() {
        let mut neighbours = Neighbours::new(BoatId(9));
        neighbours.greeted(Time(0), BoatId(1), 0);
        neighbours.set_hops(BoatId(1), 1);
        let (next, sibling, cousin) = (at(3, 3, &[9], false), at(2, 2, &[1], false), at(2, 4, &[7], false));
        assert!(has_one_feeder(&neighbours, &[&next, &sibling]));
        assert!(!has_one_feeder(&neighbours, &[&next, &cousin]));
    }

    #[test]
    fn the_phase_moves_out_by_a_hop_in_each_round() {
        let schedule = Schedule { params: Params { phase: Some(2), ..PARAMS }, ..SCHEDULE };
        let at = |now| round_at(schedule, now);
        let first = at(0);
        assert_eq!([0, 1, 2].map(|rounds| first.phase_after(rounds)), [2, 0, 1].map(Some));
        assert_eq!(at(first.end_after(4)).phase_after(0), first.phase_after(5));
    }
}
