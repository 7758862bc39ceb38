//! Whole elections among a few boats, with no loss, and single decisions.

use super::*;
use crate::tdma::testing::{peer, topology, utility};

const CHUNKS: u16 = 10;

struct Boat {
    topology: Topology,
    plan: Plan,
    election: Election,
}

impl Boat {
    fn new(id: u16, topology: Topology, holds: u16) -> Self {
        let plan = Plan::new(&topology.peers, &BitSet::full(holds), 400, &utility());
        Self { topology, plan, election: Election::new(BoatId(id), None) }
    }

    fn decide(&mut self, step: usize, most_jammed: Option<f64>) -> Option<&'static str> {
        let Self { topology, plan, election } = self;
        let utility = &utility();
        (election.step, election.steps_left) = (step, Config::default().steps - 1 - step);
        election.decide(Situation { topology, plan, utility, most_jammed, may_claim: step > 0 });
        election.bid = election.own.score;
        election.obstacle
    }

    fn hear(&mut self, boat: u16, score: u16, revision: u8, is_claimed: bool) {
        let claim = Claim { score, state: ClaimState { revision, is_claimed }, ..Claim::default() };
        self.election.hear(&self.topology, BoatId(boat), claim);
    }
}

/// The winners among boats at these places on a line, each holding so many of the first chunks. The range is 10.
fn winners(fleet: &[(u16, u16)]) -> Vec<usize> {
    let in_range =
        |a: usize| (0..fleet.len()).filter(move |&b| a != b && fleet[a].0.abs_diff(fleet[b].0) <= 10);
    let as_peer = |boat: usize| {
        let hears: Vec<_> = in_range(boat).map(|other| other as u16).collect();
        peer(boat as u16, &hears, &(fleet[boat].1..CHUNKS).collect::<Vec<_>>())
    };
    let new = |boat: usize| Boat::new(boat as u16, topology(in_range(boat).map(as_peer)), fleet[boat].1);
    let mut boats: Vec<_> = (0..fleet.len()).map(new).collect();
    for step in 0..Config::default().steps {
        boats.iter_mut().for_each(|boat| _ = boat.decide(step, None));
        let beacon = |boat: &Boat| {
            (boat.election.own, boat.election.claims_to_repeat(&Config::default(), &boat.topology).concat())
        };
        for (from, (own, repeated)) in boats.iter().map(beacon).collect::<Vec<_>>().into_iter().enumerate() {
            for Boat { topology, election, .. } in boats
                .iter_mut()
                .enumerate()
                .filter(|(to, _)| in_range(from).any(|it| it == *to))
                .map(|(_, boat)| boat)
            {
                topology
                    .peers
                    .iter_mut()
                    .filter(|peer| usize::from(peer.id.0) == from)
                    .for_each(|peer| peer.bid = own.score);
                for &(boat, claim) in repeated.iter().chain(&[(BoatId(from as u16), own)]) {
                    election.hear(topology, boat, claim);
                }
            }
        }
    }
    (0..boats.len()).filter(|&boat| boats[boat].election.own.state.is_claimed).collect()
}

#[test]
fn of_boats_that_all_hear_each_other_one_sends() {
    assert_eq!(winners(&[(0, 5), (1, 5), (2, 5), (3, 5), (4, 0), (5, 0)]), [3]);
}

#[test]
fn of_two_hidden_senders_with_one_listener_one_sends() {
    assert_eq!(winners(&[(0, 5), (10, 0), (20, 5)]), [2]);
}

#[test]
fn along_a_line_every_third_boat_sends_counting_from_the_neediest() {
    assert_eq!(winners(&[(0, 8), (10, 7), (20, 6), (30, 6), (40, 5), (50, 4), (60, 4), (70, 3)]), [0, 3, 6]);
}

#[test]
fn two_senders_share_a_round_if_they_jam_only_a_boat_that_needs_nothing() {
    assert_eq!(winners(&[(0, 0), (10, 5), (20, CHUNKS), (30, 5), (40, 0)]), [1, 3]);
}

#[test]
fn nobody_sends_when_nobody_lacks_what_a_neighbour_has() {
    assert_eq!(winners(&[(0, 4), (5, 4)]), [0; 0]);
}

/// Boat 5, with two listeners. The first also hears boat 9.
fn sender() -> Boat {
    Boat::new(5, topology([peer(1, &[5, 9], &[0]), peer(2, &[5], &[0])]), 1)
}

#[test]
fn a_claim_is_withdrawn_for_a_stronger_one_and_made_again_when_that_goes() {
    let mut boat = sender();
    assert_eq!((boat.decide(0, None), boat.decide(1, None)), (Some("outbid"), None));
    boat.hear(9, u16::MAX, 1, true);
    assert_eq!(boat.decide(2, None), Some("it_would_collide"));
    boat.hear(9, u16::MAX, 2, false);
    boat.hear(9, u16::MAX, 1, true);
    assert_eq!(boat.decide(3, None), None);
    assert_eq!(boat.election.own.state, ClaimState { revision: 3, is_claimed: true });
}

#[test]
fn a_weaker_claim_matters_only_to_a_boat_that_is_over_its_duty_cycle() {
    let mut boat = sender();
    boat.hear(9, 1, 1, true);
    assert_eq!((boat.decide(1, None), boat.decide(2, Some(0.1))), (None, Some("duty_cycle")));
}

#[test]
fn a_claim_that_its_owner_never_made_is_taken_back() {
    let mut boat = Boat::new(5, topology([peer(1, &[5], &[])]), 1);
    boat.hear(5, 999, 2, true);
    assert_eq!(boat.election.own.state, ClaimState { revision: 3, is_claimed: false });
    assert!(boat.election.beacons(&Config::default(), &boat.topology, &BitSet::default()) > 1.0);
}

#[test]
fn a_revision_that_no_honest_claim_could_have_reached_is_ignored() {
    let mut boat = sender();
    boat.hear(9, u16::MAX, 100, true);
    assert_eq!(boat.decide(1, None), None);
}
