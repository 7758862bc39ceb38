//! What a boat makes of the instructions in shore's lists, and of recordings of them.

use std::time::Duration;

use driftnet_node::{CrewsHold, Hook, wire::*};
use driftnet_release::*;
use driftnet_store::{Kept, Lane, Remembered};

use crate::a_hold_stops_only_moves_forward::offer_second;
use crate::aboard::{Aboard, obeys};
use crate::bench::{Bench, FLEET, publish};

const BOAT: BoatId = BoatId(1);

/// A list that was signed at this `clock`, with the hold that was ordered at `since`, if any.
pub fn list(clock: u32, hold: Option<(u32, u32)>) -> MissingList {
    let instructions = hold.into_iter().flat_map(|(since, length_s)| {
        Instruction::for_boats(
            since,
            Task::Hold(Hold { track: None, since, length_s }),
            &[BOAT.0].into_iter().collect(),
        )
    });
    MissingList {
        stamp: Stamp { number: clock, shore_boot: 1 },
        clock,
        instructions: instructions.collect(),
        ..Default::default()
    }
}

pub fn hear(boat: &mut Bench, list: &MissingList) {
    boat.receive(
        BoatId(3),
        Body::Messages(vec![Message::MissingList(list.sign(&FLEET.rollout_key, &FLEET.trust))]),
    );
}

fn left_after(boat: &mut Bench, list: &MissingList) -> u64 {
    hear(boat, list);
    boat.pass(3);
    boat.node.status().held_for_s
}

/// The hold that the boat's reports confirm within a minute beside shore, while only these lanes work.
fn confirmed(boat: &mut Bench, lanes: &[Lane]) -> Option<u32> {
    let mut confirmed = None;
    for _ in 0..60 {
        let hello = Message::Hello(boat.node.ledger().digest());
        let advert = Message::GradientAdvert(GradientAdvert { hops: 0, missing_list: 0 });
        boat.receive(BoatId::SHORE, Body::Messages(vec![hello, advert]));
        boat.wait(1.0);
        boat.work(lanes);
        for message in boat.take_said() {
            let Message::Reports(batch) = message else { continue };
            let holds =
                batch.envelopes.iter().map(|it| Report::claimed(&it.report).unwrap().health.shore_hold);
            confirmed = holds.fold(confirmed, Option::max);
            let taken = Message::Taken {
                rest_ms: 0,
                from: BOAT,
                number: batch.number,
                count: batch.envelopes.len() as u8,
            };
            boat.receive(BoatId::SHORE, Body::Messages(vec![taken]));
        }
    }
    confirmed
}

#[test]
fn a_hold_runs_down_through_restarts_and_replays() {
    let (mut boat, order) = (Bench::new(), list(1000, Some((1000, 600))));
    assert!((595..600).contains(&left_after(&mut boat, &order)));
    boat.pass(400);
    boat = boat.restart();
    assert!((180..220).contains(&left_after(&mut boat, &order)));
    boat.pass(220);
    assert_eq!(left_after(&mut boat.restart(), &order), 0);
}

#[test]
fn a_hold_that_was_ended_stays_ended() {
    let (mut boat, order) = (Bench::new(), list(1000, Some((1000, 600))));
    assert!(left_after(&mut boat, &order) > 0);
    assert_eq!(left_after(&mut boat, &list(1010, Some((1010, 0)))), 0);
    assert_eq!(left_after(&mut boat.restart(), &order), 0);
}

#[test]
fn shores_clock_shortens_a_hold_that_came_late_and_never_lengthens_one() {
    let mut boat = Bench::new();
    assert!((495..500).contains(&left_after(&mut boat, &list(1100, Some((1000, 600))))));
    assert!((95..100).contains(&left_after(&mut boat, &list(1500, None))));
    assert!((90..97).contains(&left_after(&mut boat, &MissingList { clock: 5, ..list(1501, None) })));
}

#[test]
fn only_the_rollout_key_holds_a_boat() {
    let mut boat = Bench::new();
    let forged = list(1000, Some((1000, 600))).sign(&Secret::from_seed([66; 32]), &FLEET.trust);
    boat.receive(BoatId(3), Body::Messages(vec![Message::MissingList(forged)]));
    boat.pass(3);
    assert_eq!(boat.node.status().held_for_s, 0);
}

#[test]
fn neither_shore_nor_the_crew_ends_the_others_hold() {
    let mut boat = Bench::new();
    left_after(&mut boat, &list(1000, Some((1000, 600))));
    boat.node.hold(boat.now, TrackName::DEFAULT, Duration::from_secs(100)).unwrap();
    assert!(boat.node.status().held_for_s > 500);
    assert_eq!(left_after(&mut boat, &list(1010, Some((1010, 0)))), 97);
}

#[test]
fn a_hold_is_confirmed_only_once_it_is_saved_and_no_switch_is_under_way() {
    let mut boat = Bench::new();
    boat.pass(30);
    hear(&mut boat, &list(1000, Some((1000, 600))));
    assert_eq!((confirmed(&mut boat, &[]), boat.node.status().held_for_s > 0), (None, true));
    assert_eq!(confirmed(&mut boat, &Lane::ALL), Some(1000));

    let (mut boat, second) = (Bench::new(), publish(2, &FLEET.factory));
    boat.pass(30);
    boat.deliver(&second);
    while !boat.holds(driftnet_store::CURRENT, &second) {
        if boat.call.is_some() {
            boat.answer(true);
        }
        boat.wait(1.0);
        boat.work(&Lane::ALL);
    }
    hear(&mut boat, &list(1000, Some((1000, 600))));
    assert_eq!(confirmed(&mut boat, &Lane::ALL), None);
    boat.answer(true);
    assert_eq!((confirmed(&mut boat, &Lane::ALL), boat.runs(&second)), (Some(1000), true));
}

#[test]
fn the_next_rollout_key_ends_a_thiefs_hold_whatever_its_number() {
    let (mut boat, next) = (Bench::new(), Secret::from_seed([66; 32]));
    let stolen = list(1000, Some((u32::MAX, u32::MAX)));
    assert!((1..=u64::from(Hold::LONGEST_S)).contains(&left_after(&mut boat, &stolen)));
    let keys = Keys { rollout: next.public(), ..FLEET.trust.keys() };
    let rotation = Change::Rotate(Rotation { keys, releases: [].into(), stages: [].into() });
    boat.hear(&rotation.sign(&FLEET.root, &FLEET.trust).unwrap());
    boat.pass(3);
    let end = list(900, Some((900, 0))).sign(&next, &FLEET.trust);
    boat.receive(BoatId(3), Body::Messages(vec![Message::MissingList(end)]));
    assert_eq!(left_after(&mut boat, &stolen), 0);
    assert_eq!(left_after(&mut boat.restart(), &stolen), 0);
}

#[test]
fn with_no_sound_copy_a_boat_holds_itself_until_shore_can_repeat_the_order() {
    let order = list(1000, Some((1000, 6000)));
    let damaged = || {
        let mut boat = Bench::new();
        left_after(&mut boat, &order);
        for copy in ["shore-hold", driftnet_store::SERVICE_RECORD] {
            std::fs::remove_file(boat.path(copy)).unwrap();
            std::fs::write(boat.path(copy), "rot").unwrap();
        }
        boat.restart()
    };
    let mut boat = damaged();
    assert!(left_after(&mut boat, &list(1001, None)) > 590);
    assert_eq!(confirmed(&mut boat, &Lane::ALL), None);
    assert!(left_after(&mut boat, &list(1002, Some((1000, 6000)))) > 5900);

    let mut alone = damaged();
    alone.pass(610);
    assert_eq!(left_after(&mut alone.restart(), &list(1001, None)), 0, "a restart renewed it");
}

#[test]
fn a_confirmed_hold_names_its_version_though_no_other_write_has_ended() {
    let mut boat = Aboard::on(2);
    boat.ruin(2);
    boat.pass_until(obeys, |boat| boat.says() == Some(1));
    hear(&mut boat.bench, &list(1000, Some((1000, 3600))));
    assert_eq!(confirmed(&mut boat.bench, &Lane::ALL), Some(1000));
    std::fs::write(boat.bench.path("measurements"), "").unwrap();
    boat = boat.restart();
    let entries = vec![Kept::HeldOn(TrackName::DEFAULT, Version(2), BOAT)];
    boat.bench.node.handle_remembered(boat.bench.now, Remembered { entries, ..Remembered::default() });
    offer_second(&mut boat);
    assert_eq!(boat.has, Some(1));
}

#[test]
fn the_file_of_an_earlier_hold_does_not_name_a_later_ones_version() {
    let mut boat = Aboard::on(1);
    let hold = |boat: &mut Aboard, since, length_s| {
        hear(&mut boat.bench, &list(since, Some((since, length_s))));
        boat.pass(5, obeys);
        std::fs::read(boat.bench.path("shore-hold")).unwrap()
    };
    let earlier = hold(&mut boat, 1000, 3600);
    hold(&mut boat, 1010, 0);
    boat.deliver(2);
    boat.pass_until(obeys, |boat| boat.says() == Some(2));
    let later = hold(&mut boat, 1100, 3600);
    boat.ruin(2);
    boat.pass_until(obeys, |boat| boat.says() == Some(1));
    std::fs::remove_file(boat.bench.path("shore-hold")).unwrap();
    std::fs::write(boat.bench.path("shore-hold"), earlier).unwrap();
    boat = boat.restart();
    let track = TrackName::DEFAULT;
    let entries = vec![Kept::HeldOn(track, Version(2), BOAT), Kept::Hold(track, later.into(), BOAT)];
    boat.bench.node.handle_remembered(boat.bench.now, Remembered { entries, ..Remembered::default() });
    offer_second(&mut boat);
    assert_eq!(boat.has, Some(2));
}

/// The boat loses version 2 and restarts. Also returns what its second place has.
fn restarted_without_second(mut boat: Aboard) -> (Aboard, Remembered) {
    let (track, saved) = (TrackName::DEFAULT, std::fs::read(boat.bench.path("shore-hold")).unwrap());
    boat.ruin(2);
    boat.pass_until(obeys, |boat| boat.says() == Some(1));
    std::fs::remove_file(boat.bench.path("shore-hold")).unwrap();
    let entries = vec![Kept::Hold(track, saved.into(), BOAT), Kept::HeldOn(track, Version(2), BOAT)];
    (boat.restart(), Remembered { entries, ..Remembered::default() })
}

#[test]
fn a_hold_that_came_during_a_swap_is_saved_with_the_new_version() {
    let mut boat = Aboard::on(1);
    boat.deliver(2);
    boat.pass_until(|_, _| None, |boat| boat.is_calling(Hook::Check, 2));
    boat.bench.answer(true);
    boat.bench.run_job(Lane::Swaps);
    boat.bench.report_jobs();
    hear(&mut boat.bench, &list(1000, Some((1000, 36000))));
    boat.pass_until(obeys, |boat| boat.says() == Some(2));
    assert_eq!(confirmed(&mut boat.bench, &Lane::ALL), Some(1000));
    let (mut boat, second_place) = restarted_without_second(boat);
    boat.bench.node.handle_remembered(boat.bench.now, second_place);
    offer_second(&mut boat);
    assert_eq!(boat.has, Some(2));
}

#[test]
fn a_lease_that_turns_out_to_have_ended_names_no_version() {
    for end_comes_first in [false, true] {
        let mut boat = Aboard::on(2);
        hear(&mut boat.bench, &list(1000, Some((1000, 36000))));
        boat.pass(5, obeys);
        let (mut boat, second_place) = restarted_without_second(boat);
        let (now, node) = (boat.bench.now, &mut boat.bench.node);
        let lease = |left_s| CrewsHold { left: Duration::from_secs(left_s), began_on: Some(Version(1)) };
        node.resume_hold(TrackName::DEFAULT, lease(3600));
        if end_comes_first {
            node.resume_hold(TrackName::DEFAULT, lease(0));
            node.handle_remembered(now, second_place);
        } else {
            node.handle_remembered(now, second_place);
            node.resume_hold(TrackName::DEFAULT, lease(0));
        }
        offer_second(&mut boat);
        assert_eq!(boat.has, Some(2));
    }
}

/// What a held boat that has lost its order ends on, if its second place answers this long after shore has repeated that.
fn held_on_with_a_second_place_late_by(seconds: u32) -> Option<u32> {
    let (mut boat, order) = (Aboard::on(2), list(1000, Some((1000, 36000))));
    hear(&mut boat.bench, &order);
    boat.pass(5, obeys);
    let (mut boat, second_place) = restarted_without_second(boat);
    boat.bench = boat.bench.restart_awaiting_the_second_place();
    boat.pass_until(obeys, |boat| boat.says() == Some(1));
    hear(&mut boat.bench, &order);
    boat.pass(seconds, obeys);
    boat.bench.node.handle_remembered(boat.bench.now, second_place);
    offer_second(&mut boat);
    boat.has
}

#[test]
fn a_hold_that_shore_repeats_before_the_second_place_has_answered_keeps_its_version() {
    assert_eq!(held_on_with_a_second_place_late_by(5), Some(2));
}

#[test]
fn and_so_does_one_whose_second_place_takes_minutes() {
    assert!(held_on_with_a_second_place_late_by(120) == Some(2), "it is held on the older version");
}

#[test]
fn a_second_place_that_never_answers_only_delays_a_hold() {
    let mut boat = Aboard::on(1);
    boat.bench = boat.bench.restart_awaiting_the_second_place();
    hear(&mut boat.bench, &list(1000, Some((1000, 36000))));
    boat.deliver(2);
    boat.pass(120, obeys);
    assert_eq!(boat.has, Some(1));
    assert_eq!(confirmed(&mut boat.bench, &Lane::ALL), Some(1000));
}
