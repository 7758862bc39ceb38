//! What a boat makes of the pause of a rollout, and of recordings and forgeries of it.

use bytes::Bytes;
use driftnet_node::wire::*;
use driftnet_release::*;

use crate::bench::{Bench, FLEET, publish};

fn order(release: ReleaseId, number: u32, stops: Stops) -> PauseOrder {
    PauseOrder { track: TrackName::DEFAULT, release, number, stops, is_in_doubt: false }
}

fn signed(release: &Release, number: u32, stops: Stops) -> Bytes {
    order(release.id(), number, stops).sign(&FLEET.rollout_key, &FLEET.trust)
}

/// Whether a pause stops the boat three seconds after it has heard this.
fn is_stopped_after(boat: &mut Bench, signed: &Bytes) -> bool {
    let hello = Message::Hello(boat.node.ledger().digest());
    boat.receive(BoatId(3), Body::Messages(vec![hello, Message::Pause(signed.clone())]));
    boat.pass(3);
    boat.node.status().pauses.iter().any(|it| it.stops_this_boat)
}

/// A boat that is staged for version 2, and has yet to fetch it.
fn staged() -> (Bench, Release) {
    let (mut boat, second) = (Bench::new(), publish(2, &FLEET.factory));
    second.records.iter().for_each(|record| boat.hear(record));
    boat.hear(&FLEET.stage(&second.release, 100.0));
    (boat, second.release)
}

#[test]
fn no_replay_ends_a_pause_or_revives_one_even_after_a_restart() {
    let (mut boat, release) = staged();
    let [early_end, pause, end] =
        [(6, Stops::Nobody), (7, Stops::All), (8, Stops::Nobody)].map(|(n, it)| signed(&release, n, it));
    assert!(is_stopped_after(&mut boat, &pause));
    let mut boat = boat.restart();
    assert!(is_stopped_after(&mut boat, &early_end));
    assert!(!is_stopped_after(&mut boat, &end));
    let mut boat = boat.restart();
    boat.pass(100);
    boat.take_said();
    assert!(!is_stopped_after(&mut boat, &pause));
    assert!(boat.take_said().contains(&Message::Pause(end)), "the neighbour is not told of the resume");
}

#[test]
fn a_new_rollout_key_voids_a_pause_and_no_other_key_gives_one() {
    let (mut boat, release) = staged();
    let next = Secret::<role::Rollout>::from_seed([4; 32]);
    let by_the_next = order(release.id(), 1, Stops::All).sign(&next, &FLEET.trust);
    assert!(!is_stopped_after(&mut boat, &by_the_next));
    let thiefs = signed(&release, u32::MAX, Stops::All);
    assert!(is_stopped_after(&mut boat, &thiefs));

    let keys = Keys { rollout: next.public(), ..FLEET.trust.keys() };
    let (releases, stages) =
        ([(release.version, release.id())].into(), [FLEET.stage(&release, 100.0).id].into());
    boat.hear(&Change::Rotate(Rotation { keys, releases, stages }).sign(&FLEET.root, &FLEET.trust).unwrap());
    boat.pass(3);
    assert!(!is_stopped_after(&mut boat, &thiefs));
    assert!(is_stopped_after(&mut boat, &by_the_next));
}

/// The boat hears a rotation that keeps its stage. Returns the new rollout key.
fn rotate(boat: &mut Bench, release: &Release) -> Secret<role::Rollout> {
    let next = Secret::<role::Rollout>::from_seed([4; 32]);
    let keys = Keys { rollout: next.public(), ..FLEET.trust.keys() };
    let (releases, stages) =
        ([(release.version, release.id())].into(), [FLEET.stage(release, 100.0).id].into());
    boat.hear(&Change::Rotate(Rotation { keys, releases, stages }).sign(&FLEET.root, &FLEET.trust).unwrap());
    boat.pass(3);
    next
}

#[test]
fn a_voided_pause_holds_until_an_order_under_the_new_key_whatever_its_number() {
    let (mut boat, release) = staged();
    let thiefs = signed(&release, u32::MAX, Stops::All);
    assert!(is_stopped_after(&mut boat, &thiefs));
    let next = rotate(&mut boat, &release);
    boat.pass(300);
    let mut boat = boat.restart();
    is_stopped_after(&mut boat, &signed(&release, u32::MAX, Stops::Nobody));
    assert_eq!(boat.node.status().voided_pauses, [release.version]);

    let end = order(release.id(), 0, Stops::Nobody).sign(&next, &FLEET.trust);
    assert!(!is_stopped_after(&mut boat, &end));
    let mut boat = boat.restart();
    boat.pass(100);
    boat.take_said();
    assert!(!is_stopped_after(&mut boat, &thiefs));
    assert_eq!(boat.node.status().voided_pauses, []);
    assert!(boat.take_said().contains(&Message::Pause(end)), "the neighbour is not told of the resume");
}

#[test]
fn an_order_in_doubt_ends_only_an_earlier_one() {
    let (mut boat, release) = staged();
    assert!(is_stopped_after(&mut boat, &signed(&release, 7, Stops::All)));
    let next = rotate(&mut boat, &release);
    for (number, left) in [(6, &[release.version][..]), (7, &[release.version]), (8, &[])] {
        let end = PauseOrder { is_in_doubt: true, ..order(release.id(), number, Stops::Nobody) };
        is_stopped_after(&mut boat, &end.sign(&next, &FLEET.trust));
        assert_eq!(boat.node.status().voided_pauses, left);
    }
}

#[test]
fn a_retired_key_stops_no_boat_that_it_had_not_stopped() {
    let (mut boat, release) = staged();
    rotate(&mut boat, &release);
    assert!(!is_stopped_after(&mut boat, &signed(&release, 1, Stops::All)));
    assert_eq!(boat.node.status().voided_pauses, []);
}

#[test]
fn orders_for_unknown_releases_are_bounded_and_push_out_no_other() {
    let (mut boat, release) = staged();
    assert!(is_stopped_after(&mut boat, &signed(&release, 1, Stops::All)));
    for made_up in 1..=17 {
        let pause = order(ReleaseId(Hash([made_up; 32])), 100 + u32::from(made_up), Stops::All);
        assert!(is_stopped_after(&mut boat, &pause.sign(&FLEET.rollout_key, &FLEET.trust)));
        assert_eq!(boat.node.pauses_to_pass_on().count(), 1 + usize::from(made_up.min(16)));
    }
}
