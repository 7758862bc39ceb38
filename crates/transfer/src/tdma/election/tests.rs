//! Whole elections among a few boats, with no loss, and single decisions.

use super::*;
use crate::tdma::testing::{World, peer, topology, utility};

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
        election.decide(Situation { topology, plan, utility, most_jammed, may_claim: step > 0, bonus: 0 });
        election.bid = election.own.score;
        election.obstacle
    }

    fn hear(&mut self, boat: u16, score: u16, revision: u8, is_claimed: bool) {
        let claim = Claim { score, state: ClaimState { revision, is_claimed }, ..Claim::default() };
        self.election.hear(&self.topology, BoatId(boat), claim);
    }

    /// How many beacons it sends in this step, if it lacks the first so many chunks.
    fn beacons(&mut self, step: usize, lacks: u16) -> f64 {
        self.decide(step, None);
        self.topology.poll(&mut World::new(5).cx(), &Config::default(), true);
        self.election.beacons(&Config::default(), &self.topology, &BitSet::full(lacks))
    }

    /// This boat's part of a neighbourhood's echo.
    fn echo(&self) -> f64 {
        self.topology.part_of(Config::default().echo_beacons)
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

/// Boat 5, which hears boats 1, 2 and 3, and has no claim since none of them lacks anything.
fn bystander() -> Boat {
    Boat::new(5, topology([peer(1, &[5], &[]), peer(2, &[5], &[]), peer(3, &[5, 9], &[])]), 1)
}

#[test]
fn a_claim_carries_the_plan_and_is_revised_only_for_a_change_that_matters() {
    let mut boat = Boat::new(5, topology([peer(1, &[5], &[1]), peer(2, &[5], &[2])]), 3);
    let mut revision_after = |change: fn(&mut Plan)| {
        change(&mut boat.plan);
        boat.decide(1, None);
        assert_eq!(
            (boat.election.own.chunk, boat.election.own.xor),
            (boat.plan.main().chunk, boat.plan.main().xor)
        );
        boat.election.own.state.revision
    };
    assert_eq!(revision_after(|_| {}), 1);
    assert_eq!(revision_after(|plan| plan.gains[0] *= 1.02), 1);
    assert_eq!(revision_after(|plan| plan.gains[0] *= 2.0), 2);
    assert_eq!(revision_after(|plan| plan.parts[0].chunk = 0), 3);
}

#[test]
fn a_boats_own_claim_is_said_again_for_an_echo_that_is_stale_or_altered_and_not_for_a_true_one() {
    let after_echo = |alter: fn(&mut Claim)| {
        let mut boat = sender();
        boat.decide(1, None);
        boat.decide(8, None);
        let mut echo = boat.election.own;
        alter(&mut echo);
        boat.election.hear(&boat.topology, BoatId(5), echo);
        (boat.election.own.state.revision, boat.beacons(8, 0) > 1.0)
    };
    assert_eq!(after_echo(|_| {}), (1, false));
    assert_eq!(after_echo(|echo| echo.state.revision = 0), (1, true));
    assert_eq!(after_echo(|echo| echo.score += 1), (2, true));
}

#[test]
fn a_claim_is_told_more_often_while_it_is_news_and_most_when_a_neighbour_has_one_too() {
    let (mut boat, config) = (sender(), Config::default());
    assert_eq!(
        [0, 1, 4, 5].map(|step| boat.beacons(step, 0)),
        [0.0, config.own_claim_beacons, config.own_claim_beacons, 1.0]
    );
    boat.hear(2, 1, 1, true);
    assert_eq!(boat.beacons(10, 0), config.clash_beacons);
}

#[test]
fn neighbours_share_the_echo_of_a_claim_or_a_withdrawal_while_it_is_news() {
    let mut boat = bystander();
    boat.hear(2, 500, 0, false);
    assert_eq!(boat.beacons(1, 0), 0.0);
    boat.hear(1, 500, 1, true);
    assert_eq!([4, 5].map(|step| boat.beacons(step, 0)), [boat.echo(), 0.0]);
    boat.hear(1, 500, 1, true);
    assert_eq!(boat.beacons(6, 0), 0.0);
    boat.hear(1, 500, 2, false);
    assert_eq!(boat.beacons(7, 0), boat.echo());
}

#[test]
fn a_boat_between_two_hidden_winners_keeps_saying_so_if_it_needs_what_either_sends() {
    let mut boat = bystander();
    boat.hear(1, 500, 1, true);
    boat.election.hear(&boat.topology, BoatId(2), Claim { chunk: 5, ..boat.election.known[0].claim });
    assert_eq!([0, 1].map(|lacks| boat.beacons(9, lacks)), [0.0, Config::default().clash_beacons]);
}

#[test]
fn a_beacon_repeats_the_claims_of_neighbours_and_of_the_boats_that_they_hear() {
    let mut boat = bystander();
    [1, 9, 20].into_iter().for_each(|other| boat.hear(other, 500, 1, true));
    let repeated = boat.election.claims_to_repeat(&Config::default(), &boat.topology);
    assert_eq!(repeated.map(|claims| Vec::from_iter(claims.iter().map(|it| it.0.0))), [[1], [9]]);
}

#[test]
fn a_claim_falls_to_a_stronger_one_next_to_it_unless_that_has_fallen_too() {
    let mut boat = Boat::new(5, topology([peer(1, &[2], &[]), peer(2, &[1, 3], &[]), peer(3, &[2], &[])]), 1);
    [(1, 900), (2, 800), (3, 700)].into_iter().for_each(|(other, score)| boat.hear(other, score, 1, true));
    boat.decide(1, None);
    assert_eq!(Vec::from_iter(boat.election.winners().map(|it| it.0.0)), [1, 3]);
}

#[test]
fn the_nearest_winner_out_of_range_is_the_one_that_most_neighbours_hear() {
    let mut boat = sender();
    [2, 9, 20].into_iter().for_each(|other| boat.hear(other, 1, 1, true));
    boat.decide(1, None);
    let nearest = boat.election.nearest_winner().unwrap();
    assert_eq!((nearest.boat, nearest.gap.width, nearest.is_stronger), (BoatId(9), 500, false));
    boat.hear(9, u16::MAX, 2, true);
    assert!(boat.election.nearest_winner().unwrap().is_stronger);
    boat.hear(9, u16::MAX, 3, false);
    boat.decide(2, None);
    assert_eq!(boat.election.nearest_winner().unwrap().boat, BoatId(20));
}

#[test]
fn a_stronger_interferer_is_given_the_round_and_the_neighbours_are_warned() {
    let mut boat = sender();
    boat.topology.interferers.end_turn(Some(BoatId(20)));
    boat.decide(0, None);
    boat.election.step = 2;
    boat.hear(20, u16::MAX, 1, true);
    assert_eq!(boat.decide(2, None), Some("an_interferer_won"));
    assert_eq!(boat.election.claims_to_repeat(&Config::default(), &boat.topology)[1].len(), 1);
    assert_eq!([3, 4].map(|step| boat.beacons(step, 0)), [boat.echo() / 2.0, 0.0]);
}

#[test]
fn a_boat_waits_longer_to_claim_the_more_free_neighbours_have_bid_more() {
    let first_step = |rivals: u16, withdrawn: u16| {
        let mut boat = Boat::new(0, topology((1..=9).map(|id| peer(id, &[0], &[0]))), 1);
        boat.topology.peers[..rivals.into()].iter_mut().for_each(|rival| rival.bid = u16::MAX);
        (1..=withdrawn).for_each(|rival| boat.hear(rival, u16::MAX, 2, false));
        (0..Config::default().steps).find(|&step| boat.decide(step, None).is_none())
    };
    assert_eq!([0, 1, 2, 4].map(|rivals| first_step(rivals, 0)), [1, 2, 3, 4].map(Some));
    assert_eq!(first_step(4, 3), Some(2));
}

#[test]
fn a_boat_over_its_duty_cycle_still_sends_if_little_is_jammed() {
    let mut boat = sender();
    boat.hear(9, 1, 1, true);
    assert_eq!((boat.decide(1, Some(0.6)), boat.decide(2, Some(0.4))), (None, Some("duty_cycle")));
}

#[test]
fn a_score_rises_with_the_boats_served_and_falls_with_those_that_are_silenced_for_nothing() {
    let score = |served: u16, others: u16| {
        let peers = (0..served + others).map(|id| peer(10 + id, &[5], &[u16::from(id >= served)]));
        let mut boat = Boat::new(5, topology(peers), 1);
        boat.decide(0, None);
        f64::from(boat.election.own.score)
    };
    let doubling = POINTS * 2f64.ln();
    assert!((score(2, 0) - score(1, 0) - doubling).abs() < 1.0);
    assert!((score(1, 0) - score(1, 1) - Config::default().tidiness * doubling).abs() < 1.0);
}

#[test]
fn beside_a_stronger_sender_a_claim_must_bring_twice_what_it_spoils_and_a_fifth_of_its_worth() {
    // Boat 9 would serve those that hear only it, and boat 8 jams it for the rest.
    let claims = |served: usize, spoilt: usize, lost_anyway: usize| {
        let hears = [vec![&[5][..]; served], vec![&[5, 9]; spoilt], vec![&[5, 8, 9]; lost_anyway]].concat();
        let mut boat = Boat::new(5, topology((10..).zip(hears).map(|(id, hears)| peer(id, hears, &[0]))), 1);
        [8, 9].into_iter().for_each(|other| boat.hear(other, u16::MAX, 1, true));
        boat.decide(0, None);
        boat.decide(1, None).is_none()
    };
    assert!(claims(5, 2, 0) && !claims(3, 2, 0));
    assert!(claims(1, 0, 3) && !claims(1, 0, 5));
}

#[test]
fn a_full_beacon_has_the_neighbours_claims_that_stand_and_then_their_withdrawals() {
    let mut boat = bystander();
    for (step, other, is_claimed) in [(0, 1, true), (0, 3, false), (8, 2, false), (9, 9, true)] {
        boat.election.step = step;
        boat.hear(other, 500, 1, is_claimed);
    }
    boat.decide(9, None);
    let repeated = |repeated_claims| {
        let config = Config { repeated_claims, ..Config::default() };
        Vec::from_iter(
            boat.election.claims_to_repeat(&config, &boat.topology).concat().iter().map(|it| it.0.0),
        )
    };
    assert_eq!([1, 2, 3].map(repeated), [vec![1], vec![1, 2], vec![1, 2, 9]]);
}

#[test]
fn a_neighbour_is_warned_for_as_long_as_its_claim_is_too_near_another() {
    let warns = |sense| {
        let mut boat = bystander();
        boat.topology.interferers.learn(Gap { width: sense, is_in_metres: true }, true);
        // About 11 km apart.
        for (other, latitude) in [(1, 0.0), (20, 0.1)] {
            let position = Position::new(driftnet_base::Coordinates { latitude, longitude: 0.0 });
            let state = ClaimState { revision: 1, is_claimed: true };
            let claim = Claim { score: 500, state, position, ..Claim::default() };
            boat.election.hear(&boat.topology, BoatId(other), claim);
        }
        boat.beacons(9, 0) > 0.0
    };
    assert_eq!([5_000, 15_000].map(warns), [false, true]);
}

#[test]
fn a_withdrawal_in_the_last_steps_does_not_set_a_crowd_claiming() {
    let claims = |rivals: usize, step| {
        let mut boat = Boat::new(0, topology((1..=9).map(|id| peer(id, &[0], &[0]))), 1);
        boat.topology.peers[..rivals].iter_mut().for_each(|rival| rival.bid = u16::MAX);
        boat.decide(0, None);
        boat.decide(step, None).is_none()
    };
    let last = Config::default().steps - 1;
    assert!(claims(5, last / 2) && !claims(5, last - 1) && claims(0, last));
}
