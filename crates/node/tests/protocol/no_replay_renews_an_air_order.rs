//! What a boat makes of the operator's orders about the air, and of recordings and forgeries of them.

use driftnet_node::wire::*;
use driftnet_release::{Allowance::*, *};

use crate::bench::{Bench, FLEET};

fn edition(number: u32, allowance: Allowance, left_s: u32) -> PassedOrder {
    PassedOrder {
        signed: AirOrder { number, allowance, left_s }.sign(&FLEET.rollout_key, &FLEET.trust),
        lease_s: 600,
        left_s: None,
    }
}

/// The order that binds the boat three seconds after it has heard this, with its seconds left.
fn after(boat: &mut Bench, passed: &PassedOrder) -> Option<(Allowance, u32)> {
    let hello = Message::Hello(boat.node.ledger().digest());
    boat.receive(BoatId(3), Body::Messages(vec![hello, Message::AirOrder(passed.clone())]));
    boat.pass(3);
    boat.node.status().air_order.map(|it| (it.allowance, it.left_s))
}

#[test]
fn a_pause_runs_down_through_restarts_and_replays() {
    let (mut boat, pause) = (Bench::new(), edition(7, Paused, 600));
    assert!(matches!(after(&mut boat, &pause), Some((Paused, 595..600))));
    boat.pass(400);
    let mut boat = boat.restart();
    assert!(matches!(after(&mut boat, &pause), Some((Paused, 150..260))));
    assert!(
        matches!(after(&mut boat, &edition(7, Paused, 500)), Some((Paused, ..260))),
        "an edition prolongs it"
    );
    boat.pass(260);
    assert_eq!(after(&mut boat, &pause), None);
    assert_eq!(after(&mut boat.restart(), &pause), None);
}

#[test]
fn a_later_order_replaces_an_earlier_one_and_a_neighbour_with_that_is_told() {
    let (mut boat, pause, end) = (Bench::new(), edition(7, Paused, 600), edition(9, Usual, 0));
    after(&mut boat, &pause);
    assert!(matches!(after(&mut boat, &edition(8, Capped(30), 60)), Some((Capped(30), _))));
    assert_eq!(after(&mut boat, &end), None);
    boat.pass(100);
    let told = |boat: &mut Bench| {
        boat.take_said().iter().any(|it| matches!(it, Message::AirOrder(it) if it.signed == end.signed))
    };
    told(&mut boat);
    (0..200).for_each(|_| _ = after(&mut boat, &end));
    assert!(!told(&mut boat), "a fleet with no order in force goes on talking of it");
    assert_eq!(after(&mut boat, &pause), None);
    assert!(told(&mut boat));
}

#[test]
fn an_order_is_passed_on_with_the_time_that_it_has_left() {
    for (passed_s, is_paused) in [(400, true), (700, false)] {
        let mut boat = Bench::new();
        after(&mut boat, &edition(7, Paused, 600));
        boat.pass(passed_s);
        let told = boat.restart().node.air_order_to_pass_on().unwrap();
        let left = after(&mut Bench::new(), &told);
        assert!(
            if is_paused { matches!(left, Some((Paused, 150..260))) } else { left.is_none() },
            "{left:?}"
        );
    }
}

#[test]
fn a_liar_ends_a_pause_only_until_another_neighbour_tells_of_it() {
    let told = |left_s| PassedOrder { left_s: Some(left_s), ..edition(7, Paused, 600) };
    let mut boat = Bench::new();
    assert_eq!(after(&mut boat, &told(0)), None);
    assert!(matches!(after(&mut boat, &told(500)), Some((Paused, 490..500))));
    assert!(matches!(after(&mut boat, &told(0)), Some((Paused, 490..500))));
    assert!(matches!(after(&mut boat, &told(u32::MAX)), Some((Paused, 580..590))));
}

#[test]
fn a_neighbour_can_shorten_a_lease_of_all_the_air_but_not_a_pause() {
    for (allowance, lease_s, lasts_s) in [(All, u16::MAX, 600), (All, 60, 60), (Paused, 0, 3600)] {
        let mut boat = Bench::new();
        let passed = PassedOrder { lease_s, ..edition(7, allowance, 3600) };
        after(&mut boat, &passed);
        boat.pass(lasts_s - 10);
        assert!(after(&mut boat, &passed).is_some());
        boat.pass(5);
        assert_eq!(after(&mut boat, &passed), None);
    }
}

#[test]
fn no_renewal_gives_all_the_air_back_to_a_boat_that_has_restarted() {
    let mut boat = Bench::new();
    assert!(after(&mut boat, &edition(7, All, 3600)).is_some());
    let mut boat = boat.restart();
    assert_eq!(after(&mut boat, &edition(7, All, 3480)), None);
    assert!(after(&mut boat, &edition(8, All, 3600)).is_some());
}

#[test]
fn only_a_sound_order_by_the_rollout_key_in_force_counts() {
    let mut boat = Bench::new();
    let next = Secret::<role::Rollout>::from_seed([4; 32]);
    let by_the_next = AirOrder { number: 1, allowance: Capped(50), left_s: 600 }.sign(&next, &FLEET.trust);
    let by_the_next = PassedOrder { signed: by_the_next, lease_s: 0, left_s: None };
    for unsound in [&by_the_next, &edition(7, Paused, AirOrder::LONGEST_S + 1), &edition(7, Capped(0), 60)] {
        assert_eq!(after(&mut boat, unsound), None);
    }
    let thiefs = edition(u32::MAX, Paused, AirOrder::LONGEST_S);
    assert!(after(&mut boat, &thiefs).is_some());
    let keys = Keys { rollout: next.public(), ..FLEET.trust.keys() };
    let rotation = Rotation { keys, releases: [].into(), stages: [].into() };
    boat.hear(&Change::Rotate(rotation).sign(&FLEET.root, &FLEET.trust).unwrap());
    boat.pass(3);
    assert_eq!(after(&mut boat, &thiefs), None);
    assert!(matches!(after(&mut boat, &by_the_next), Some((Capped(50), _))));
}
