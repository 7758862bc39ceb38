//! How shore signs, learns and shows the pause that boats are to obey.

use driftnet_node::wire::Message;
use driftnet_release::*;
use driftnet_shore::*;

use crate::shore_alone::*;

/// Version 2 is staged to the first canaries, none of which has switched.
fn rolling_out() -> (ShoreAlone, Vec<u16>) {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, |_| {});
    shore.order(Order::Begin(NEW, Plan::default())).unwrap().unwrap();
    shore.wait(20);
    let canaries = shore.cohorts[0].1.iter().map(|boat| boat.0).collect();
    (shore, canaries)
}

fn give(shore: &mut ShoreAlone, order: Order) -> Option<PauseOrder> {
    shore.order(order).unwrap().unwrap();
    shore.wait(2);
    shore.node.pause_of(&RELEASE.release)
}

fn order(number: u32, stops: Stops) -> PauseOrder {
    PauseOrder { track: TrackName::DEFAULT, release: RELEASE.release.id(), number, stops, is_in_doubt: false }
}

fn hear_from_sea(shore: &mut ShoreAlone, number: u32, stops: Stops) {
    shore.receive(Message::Pause(order(number, stops).sign(&FLEET.rollout_key, &FLEET.trust)));
    shore.wait(3);
}

#[test]
fn status_names_the_staged_boats_that_have_not_confirmed_and_those_that_cannot() {
    let (mut shore, canaries) = rolling_out();
    let PauseOrder { release, number, .. } = give(&mut shore, Order::Pause(NEW)).unwrap();
    shore.hear(canaries.clone(), |it| {
        it.diagnosis.daemon = if it.boat.0 == canaries[0] { [0, 4, 0] } else { [0, 5, 0] };
        it.state.running = Some(if it.boat.0 > canaries[3] { NEW } else { Version::FACTORY });
    });
    for (boat, signer, number) in [(1, 1, number), (2, 2, number - 1), (3, 1, number)] {
        let receipt =
            PauseReceipt { boat: BoatId(canaries[boat]), boot: 0, epoch: Epoch::FIRST, release, number };
        shore.deliver(receipt.sign(&key(canaries[signer]), &FLEET.trust));
    }
    let named = |places: &[usize]| Vec::from_iter(places.iter().map(|&at| format!("boat{}", canaries[at])));
    let PauseView { confirmed, unconfirmed, unable, .. } = shore.view().pauses.remove(0);
    assert_eq!([unable, confirmed, unconfirmed], [named(&[0]), named(&[1]), named(&[2, 3])]);
    assert_eq!(give(&mut shore, Order::Resume(NEW)).unwrap().stops, Stops::Nobody);
    assert_eq!(shore.view().pauses, []);
}

#[test]
fn a_receipt_holds_only_for_its_boot_and_its_keys() {
    let (mut shore, canaries) = rolling_out();
    let PauseOrder { release, number, .. } = give(&mut shore, Order::Pause(NEW)).unwrap();
    shore.hear(canaries.clone(), |it| it.state.running = Some(Version::FACTORY));
    let later = Epoch(Epoch::FIRST.0 + 1);
    for (&boat, (boot, epoch)) in canaries.iter().zip([(0, Epoch::FIRST), (1, Epoch::FIRST), (0, later)]) {
        let receipt = PauseReceipt { boat: BoatId(boat), boot, epoch, release, number };
        shore.deliver(receipt.sign(&key(boat), &FLEET.trust));
    }
    assert_eq!(shore.view().pauses[0].confirmed, [format!("boat{}", canaries[0])]);
}

#[test]
fn a_pause_that_only_the_fleet_has_enters_the_log_and_can_be_ended() {
    let (mut shore, _) = rolling_out();
    hear_from_sea(&mut shore, 5000, Stops::All);
    shore.restart();
    shore.hear(1..=BOATS, |_| {});
    assert!(shore.view().rollout.unwrap().paused);
    assert_eq!(shore.node.pause_of(&RELEASE.release).unwrap().rank(), (5000, Stops::All));
    assert_eq!(give(&mut shore, Order::Resume(NEW)).unwrap().rank(), (5001, Stops::Nobody));
}

#[test]
fn a_shore_that_knows_of_no_pause_and_no_rollout_still_signs_a_resume() {
    let mut shore = ShoreAlone::new();
    shore.submit(&FLEET.stage(&RELEASE.release, 100.0)).unwrap().unwrap();
    shore.hear(1..=BOATS, |_| {});
    assert_eq!(give(&mut shore, Order::Resume(NEW)).unwrap().stops, Stops::Nobody);
}

#[test]
fn a_thiefs_number_does_not_enter_the_log() {
    let (mut shore, _) = rolling_out();
    hear_from_sea(&mut shore, u32::MAX, Stops::All);
    give(&mut shore, Order::Pause(NEW));
    shore.restart();
    shore.wait(2);
    assert!(shore.node.pause_of(&RELEASE.release).unwrap().number < 1000);
}

fn next_key() -> Secret<role::Rollout> {
    Secret::from_seed([9; 32])
}

fn replace_the_rollout_key(shore: &mut ShoreAlone) {
    shore.restart_with_the_next_key(next_key());
    shore.hear(1..=BOATS, |_| {});
    let keys = Keys { rollout: next_key().public(), ..FLEET.trust.keys() };
    let rotation = Rotation { keys, releases: [(NEW, RELEASE.release.id())].into(), stages: [].into() };
    shore.submit(&Change::Rotate(rotation).sign(&FLEET.root, &FLEET.trust).unwrap()).unwrap().unwrap();
}

/// What shore holds once a boat has said that a pause by this key stops it.
fn hear_voided(shore: &mut ShoreAlone, number: u32, signer: &Secret<role::Rollout>) -> Option<Stops> {
    hear_voided_order(shore, order(number, Stops::All), signer)
}

fn hear_voided_order(
    shore: &mut ShoreAlone,
    order: PauseOrder,
    signer: &Secret<role::Rollout>,
) -> Option<Stops> {
    let word = VoidedPause { boat: BoatId(1), order: order.sign(signer, &FLEET.trust) };
    shore.deliver(word.sign(&key(1), &FLEET.trust));
    shore.wait(3);
    shore.node.pause_of(&RELEASE.release).map(|it| it.stops)
}

#[test]
fn a_boats_voided_pause_is_entered_once_and_only_if_a_retired_key_signed_it() {
    let (mut shore, _) = rolling_out();
    replace_the_rollout_key(&mut shore);
    assert_eq!(hear_voided(&mut shore, 5000, &Secret::from_seed([8; 32])), None);
    assert_eq!(hear_voided(&mut shore, 5000, &FLEET.rollout_key), Some(Stops::All));
    assert!(shore.view().rollout.unwrap().paused);
    give(&mut shore, Order::Resume(NEW));
    shore.restart_with_the_next_key(next_key());
    assert_eq!(hear_voided(&mut shore, 6000, &FLEET.rollout_key), Some(Stops::Nobody));
    assert!(!shore.view().rollout.unwrap().paused);
}

#[test]
fn a_voided_pause_that_frees_some_boats_gives_way_to_a_later_one_and_then_to_no_other() {
    let (mut shore, _) = rolling_out();
    replace_the_rollout_key(&mut shore);
    let by_hand = Stops::AllButStagedBy(shore.clock());
    for (number, held) in [(5000, by_hand), (4000, by_hand), (6000, Stops::All), (7000, Stops::All)] {
        assert_eq!(hear_voided_order(&mut shore, order(number, by_hand), &FLEET.rollout_key), Some(held));
    }
    assert_eq!(shore.node.pause_of(&RELEASE.release), Some(order(5001, Stops::All)));
}

#[test]
fn a_resume_that_a_restored_shore_has_learnt_gives_way_to_a_later_voided_pause() {
    let (mut shore, _) = rolling_out();
    let pause = give(&mut shore, Order::Pause(NEW)).unwrap();
    shore.restart_with(notes_of_restore(&shore.notes(), 0, 7).0);
    shore.hear(1..=BOATS, |_| {});
    hear_from_sea(&mut shore, pause.number + 2, Stops::Nobody);
    replace_the_rollout_key(&mut shore);
    assert_eq!(hear_voided(&mut shore, pause.number + 1, &FLEET.rollout_key), Some(Stops::Nobody));
    assert_eq!(hear_voided(&mut shore, pause.number + 3, &FLEET.rollout_key), Some(Stops::All));
}

/// An island has only exports, and cannot ask for the resume.
#[test]
fn a_restored_shore_signs_its_backups_resume_under_the_new_key_unasked() {
    let (mut shore, _) = rolling_out();
    give(&mut shore, Order::Pause(NEW));
    let resume = give(&mut shore, Order::Resume(NEW)).unwrap();
    shore.restart_with(notes_of_restore(&shore.notes(), 0, 7).0);
    replace_the_rollout_key(&mut shore);
    shore.wait(3);
    assert_eq!(shore.node.pause_of(&RELEASE.release), Some(PauseOrder { is_in_doubt: true, ..resume }));
}

#[test]
fn one_with_a_thiefs_number_is_ended() {
    let (mut shore, _) = rolling_out();
    replace_the_rollout_key(&mut shore);
    assert_eq!(hear_voided(&mut shore, u32::MAX, &FLEET.rollout_key), Some(Stops::Nobody));
    assert!(!shore.view().rollout.unwrap().paused);
}

#[test]
fn a_rotation_undoes_a_thiefs_resume() {
    let (mut shore, _) = rolling_out();
    let pause = give(&mut shore, Order::Pause(NEW)).unwrap();
    hear_from_sea(&mut shore, pause.number + 1, Stops::Nobody);
    replace_the_rollout_key(&mut shore);
    shore.wait(3);
    assert_eq!(shore.node.pause_of(&RELEASE.release), Some(pause));
}
