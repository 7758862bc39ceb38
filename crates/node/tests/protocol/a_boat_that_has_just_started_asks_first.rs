//! A boat cannot tell that its disks are old. So after a start it asks before it loads, and before it moves forward.

use std::{fs, time::Duration};

use crate::bench::{Bench, FLEET, fleet::Published, publish};
use driftnet_base::UNREACHABLE;
use driftnet_node::{BundlePart, Hook, wire::*};
use driftnet_release::{BoatId, Part, TrackName};
use driftnet_store::{CURRENT, Lane, chunk_file, version_folder};

/// Just restarted, with version 2 built and staged but never loaded.
fn with_a_version_ready() -> (Bench, Published) {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.node.hold(bench.now, TrackName::DEFAULT, Duration::from_secs(60)).unwrap();
    bench.deliver(&second);
    bench.pass(30);
    (bench.restart_alone(), second)
}

fn running_second() -> (Bench, Published) {
    let (bench, second) = with_a_version_ready();
    let mut bench = bench.woken_by(BoatId::SHORE);
    bench.pass(1);
    assert!(bench.runs(&second));
    (bench.restart_alone(), second)
}

fn hear_a_stranger(bench: &mut Bench) {
    bench.receive(BoatId(2), Body::Messages(vec![Message::Hello(Digest(77))]));
}

fn was_stopped(bench: &Bench) -> bool {
    bench.events.iter().any(|event| matches!(event, driftnet_node::Event::NothingToRun { .. }))
}

#[test]
fn it_leaves_the_detector_alone_for_twenty_seconds_if_nobody_agrees() {
    for is_alone in [true, false] {
        let (mut bench, second) = running_second();
        for _ in 0..20 {
            if !is_alone {
                hear_a_stranger(&mut bench);
            }
            bench.work(&Lane::ALL);
            assert_eq!((&bench.call, bench.node.status().running), (&None, None));
            bench.wait(1.0);
        }
        bench.pass(1);
        assert!(bench.runs(&second));
    }
}

#[test]
fn it_loads_as_soon_as_shore_agrees() {
    let (bench, second) = running_second();
    let mut bench = bench.woken_by(BoatId::SHORE);
    bench.pass(1);
    assert!(bench.runs(&second));
}

#[test]
fn a_boat_that_agrees_may_have_lost_as_much_and_so_it_waits_for_shore_or_twenty_seconds() {
    for is_shore_heard in [false, true] {
        let (bench, second) = running_second();
        let mut bench = bench.woken();
        for _ in 2..20 {
            if is_shore_heard {
                bench.receive(BoatId::SHORE, Body::Messages(vec![Message::Hello(Digest(77))]));
            }
            bench.work(&Lane::ALL);
            assert_eq!(bench.call, None);
            bench.wait(1.0);
        }
        bench.pass(1);
        assert!(bench.runs(&second));
    }
}

#[test]
fn but_its_word_is_enough_for_a_revert() {
    let (bench, second) = running_second();
    let mut bench = bench.woken();
    bench.hear(&FLEET.rollback(&second.release));
    bench.pass(1);
    assert!(bench.runs(&FLEET.factory));
}

#[test]
fn a_revert_does_not_wait() {
    let (mut bench, second) = running_second();
    hear_a_stranger(&mut bench);
    bench.hear(&FLEET.rollback(&second.release));
    bench.pass(1);
    assert!(bench.runs(&FLEET.factory));
}

#[test]
fn it_never_moves_forward_alone_and_waits_twenty_seconds_for_a_station_that_knows_more() {
    let (mut bench, second) = with_a_version_ready();
    bench.pass(3600);
    for _ in 0..20 {
        assert!(bench.runs(&FLEET.factory));
        hear_a_stranger(&mut bench);
        bench.pass(1);
    }
    // Like any move forward, it then waits until the stranger's claim has lapsed.
    bench.pass(16);
    assert!(bench.runs(&second));
}

#[test]
fn an_import_of_stages_lets_it_move_forward_and_a_lone_rollback_does_not() {
    let (mut bench, second) = with_a_version_ready();
    let other = FLEET.rollback(&publish(3, &second).release);
    for (record, moves) in [(other, false), (FLEET.stage(&second.release, 100.0), true)] {
        bench.node.submit(bench.now, BundlePart { records: vec![record], chunks: Vec::new() });
        bench.pass(60);
        assert_eq!(bench.holds(CURRENT, &second), moves);
    }
}

/// Just restarted on version 3, it hears a station that knows more.
fn catching_up() -> (Bench, Published, Published) {
    let (bench, second) = running_second();
    let (mut bench, third) = (bench.woken(), publish(3, &second));
    bench.deliver(&third);
    bench.pass(30);
    assert!(bench.runs(&third));
    let mut bench = bench.restart_alone();
    hear_a_stranger(&mut bench);
    (bench, second, third)
}

fn reverting_before_it_has_caught_up() -> (Bench, Published) {
    let (mut bench, second, third) = catching_up();
    bench.hear(&FLEET.rollback(&third.release));
    (bench, second)
}

#[test]
fn it_loads_no_fallback_whose_rollback_is_a_moment_behind() {
    let (mut bench, second) = reverting_before_it_has_caught_up();
    for _ in 0..2 {
        bench.work(&Lane::ALL);
        assert_eq!(bench.call, None);
        bench.wait(1.0);
    }
    bench.hear(&FLEET.rollback(&second.release));
    bench.pass(1);
    assert!(bench.runs(&FLEET.factory));
}

/// The boat reverts from version 3 beside a boat that agrees. Returns whether it loads version 2 before shore, in a fade of
/// this length, has told it that that is rolled back too.
fn loads_its_fallback_in_a_fade_of(seconds: u64) -> bool {
    let (bench, second, third) = catching_up();
    let mut bench = bench.restart_alone().woken();
    bench.hear(&FLEET.rollback(&third.release));
    bench.pass(seconds);
    bench.runs(&second)
}

#[test]
fn nor_one_whose_rollback_only_shore_has() {
    assert!(!loads_its_fallback_in_a_fade_of(7));
}

#[test]
fn even_in_a_fade_that_takes_most_of_its_twenty_seconds() {
    assert!(!loads_its_fallback_in_a_fade_of(12) && !loads_its_fallback_in_a_fade_of(16));
}

/// No wait that fits in a revert's 30 s outlasts every fade.
#[test]
#[should_panic(expected = "V13")]
fn however_long_shore_is_in_a_fade() {
    assert!(!loads_its_fallback_in_a_fade_of(25), "V13: a rolled-back version was loaded");
}

/// Seconds from the rollback until it runs its fallback, beside a boat that agrees and is so many hops from shore.
fn reverts_in(load_s: u32, hops: u8) -> u32 {
    let (bench, second, third) = catching_up();
    let mut bench = bench.restart_alone().woken_by(BoatId::SHORE);
    let load = |bench: &mut Bench| {
        bench.wait(load_s.into());
        bench.answer(true);
        bench.work(&Lane::ALL);
    };
    bench.work(&Lane::ALL);
    load(&mut bench);
    let mut bench = bench.restart_alone();
    let advert = Message::GradientAdvert(GradientAdvert { hops, missing_list: Default::default() });
    bench.receive(BoatId(2), Body::Messages(vec![Message::Hello(bench.node.ledger().digest()), advert]));
    bench.hear(&FLEET.rollback(&third.release));
    for waited in 0..30 {
        bench.work(&Lane::ALL);
        if let Some(call) = &bench.call {
            assert_eq!(call.hook, Hook::Activate, "a detector with a sound fallback was stopped");
            load(&mut bench);
            assert!(bench.runs(&second));
            return waited + load_s;
        }
        bench.wait(1.0);
    }
    panic!("it never loaded");
}

#[test]
fn that_wait_leaves_a_slow_detector_the_time_that_it_needs() {
    for load_s in [0, 6, 10, 15, 18] {
        assert!(reverts_in(load_s, UNREACHABLE) <= 26, "with a load of {load_s} s");
    }
}

#[test]
fn and_is_not_made_beside_a_boat_with_a_way_to_shore() {
    assert!(reverts_in(0, 3) <= 9);
}

#[test]
fn nor_again_by_the_next_start() {
    let (bench, second, third) = catching_up();
    let mut bench = bench.restart_alone().woken();
    bench.hear(&FLEET.rollback(&third.release));
    bench.pass(12);
    let mut bench = bench.restart_alone().woken();
    bench.pass(10);
    assert!(bench.runs(&second));
}

/// Both places may be from a copy that was taken in a revert.
#[test]
fn a_start_into_a_revert_listens_for_a_moment_before_it_takes_itself_for_alone() {
    for is_alone in [false, true] {
        let (mut bench, second) = reverting_before_it_has_caught_up();
        bench.work(&[Lane::Records]);
        let mut bench = bench.restart_alone();
        bench.pass(2);
        assert!(was_stopped(&bench) && !bench.runs(&second), "Z33: it loaded before it had listened");
        if !is_alone {
            bench.hear(&FLEET.rollback(&second.release));
        }
        bench.pass(2);
        assert!(bench.runs(if is_alone { &second } else { &FLEET.factory }));
    }
}

#[test]
fn a_version_that_is_repaired_while_its_fallback_waits_is_loaded_in_its_place() {
    let (bench, second, third) = catching_up();
    fs::remove_file(bench.path(version_folder(&third.release)).join("model.bin")).unwrap();
    fs::remove_file(bench.path(chunk_file(&third.release, Part::Delta, 0))).unwrap();
    let mut bench = bench.restart_alone().woken();
    bench.node.doubt(TrackName::DEFAULT, third.release.version);
    while !bench.holds(CURRENT, &second) {
        bench.pass(1);
    }
    assert_eq!(bench.node.status().running, None);
    bench.hear_part(&third, Part::Delta);
    for _ in 0..25 {
        bench.pass(1);
        assert!(!bench.runs(&second), "Z35: it stepped back from a sound version");
    }
    assert!(bench.runs(&third));
}

#[test]
fn a_station_that_never_agrees_keeps_no_rolled_back_model_on_and_no_fallback_off() {
    let (mut bench, second) = reverting_before_it_has_caught_up();
    bench.pass(4);
    for _ in 0..6 {
        hear_a_stranger(&mut bench);
        bench.pass(1);
    }
    assert!(bench.runs(&second) && !was_stopped(&bench));
}

#[test]
fn the_rollback_of_a_version_that_it_has_left_stops_no_detector() {
    let (mut bench, second, third) = catching_up();
    bench.hear(&FLEET.rollback(&second.release));
    for _ in 0..10 {
        hear_a_stranger(&mut bench);
        bench.pass(1);
    }
    assert!(!was_stopped(&bench));
    assert!(bench.runs(&third));
}

/// The boat runs version 3, and is killed seven seconds after the rollback of version 2. Returns whether the next start runs `stop`.
fn stops_after_the_rollback_of_its_fallback(a_swap_waits: bool) -> bool {
    let (bench, second, third) = catching_up();
    let mut bench = bench.woken_by(BoatId::SHORE);
    bench.pass(60);
    if a_swap_waits {
        bench.deliver(&publish(4, &third));
        while bench.call.is_none() {
            bench.wait(1.0);
            bench.work(&Lane::ALL);
        }
    }
    hear_a_stranger(&mut bench);
    bench.pass(1);
    bench.hear(&FLEET.rollback(&second.release));
    bench.pass(7);
    assert!(bench.runs(&third));
    let mut bench = bench.restart_alone();
    bench.pass(1);
    was_stopped(&bench)
}

#[test]
fn nor_does_it_at_the_next_start() {
    assert!(!stops_after_the_rollback_of_its_fallback(false));
}

#[test]
fn even_if_it_came_while_a_swap_waited() {
    assert!(!stops_after_the_rollback_of_its_fallback(true));
}

#[test]
fn or_if_the_daemon_ended_before_the_fallback_was_cleared_away() {
    let (bench, second, _) = catching_up();
    let mut bench = bench.woken_by(BoatId::SHORE);
    bench.pass(60);
    bench.hear(&FLEET.rollback(&second.release));
    bench.work(&[Lane::Records]);
    let mut bench = bench.restart_alone();
    bench.pass(1);
    assert!(!was_stopped(&bench), "Z27: a sound detector was stopped");
}

/// Its time for a version that the disk never knew is spent, so `stop` runs at once. Returns whether it has a model again
/// after two runs of this length, beside a station that never agrees.
fn has_a_model_after_a_stop_and_two_runs_of(seconds: u32) -> bool {
    let (mut bench, second) = running_second();
    bench.hear(&FLEET.rollback(&publish(3, &second).release));
    bench.work(&Lane::ALL);
    (0..2)
        .fold((bench, false), |(bench, had_one), _| {
            let mut bench = bench.restart_alone();
            bench.resume_suspicion(Duration::from_secs(20));
            for _ in 0..seconds {
                hear_a_stranger(&mut bench);
                bench.pass(1);
            }
            assert!(was_stopped(&bench) || had_one);
            let has_one = bench.runs(&second);
            (bench, had_one || has_one)
        })
        .1
}

#[test]
fn a_detector_that_is_stopped_at_a_start_has_a_model_after_the_twenty_seconds() {
    assert!(has_a_model_after_a_stop_and_two_runs_of(22));
}

#[test]
fn even_if_the_daemon_restarts_in_them() {
    assert!(has_a_model_after_a_stop_and_two_runs_of(18));
}

#[test]
fn but_it_is_given_no_fallback_whose_rollback_is_a_moment_behind() {
    let (mut bench, second) = running_second();
    bench.hear(&FLEET.rollback(&publish(3, &second).release));
    bench.work(&Lane::ALL);
    let mut bench = bench.restart_alone();
    bench.resume_suspicion(Duration::from_secs(20));
    for second_of_run in 0..8 {
        if second_of_run >= 2 {
            hear_a_stranger(&mut bench);
        }
        bench.pass(1);
        assert!(was_stopped(&bench) && !bench.runs(&second));
    }
    bench.hear(&FLEET.rollback(&second.release));
    bench.pass(2);
    assert!(bench.runs(&FLEET.factory));
}

/// The daemon is killed every five seconds, beside a boat that agrees and out of shore's range.
#[test]
fn a_revert_ends_though_the_daemon_keeps_restarting() {
    let (mut bench, second, third) = catching_up();
    bench.hear(&FLEET.rollback(&third.release));
    bench.work(&[Lane::Records]);
    for _ in 0..60 {
        bench = bench.restart_alone();
        bench.pass(1);
        bench.receive(BoatId(2), Body::Messages(vec![Message::Hello(bench.node.ledger().digest())]));
        bench.pass(4);
        if bench.runs(&second) {
            return;
        }
    }
    panic!("V37: it had no model for five minutes");
}

/// The boat has loaded a model since it heard of a rollback and a rotation. Returns whether it runs `stop` at a start whose time is spent.
fn stops_at_a_later_start(is_ordered_again: bool) -> bool {
    let (bench, second) = running_second();
    let (mut bench, third) = (bench.woken_by(BoatId::SHORE), publish(3, &second));
    let mut office = crate::office::Office::new();
    office.records = [second.records.clone(), third.records.clone()].concat();
    bench.pass(60);
    bench.hear(&office.rollback(&third));
    bench.hear(&office.rotate());
    bench.pass(60);
    let mut bench = bench.restart_alone();
    if is_ordered_again {
        bench.hear(&office.rollback(&third));
    }
    bench.work(&Lane::ALL);
    let mut bench = bench.restart_alone();
    bench.resume_suspicion(Duration::from_secs(20));
    bench.pass(1);
    was_stopped(&bench)
}

/// After a rotation the same order makes another record.
#[test]
fn a_rollback_that_is_given_again_stops_no_detector() {
    assert!(!stops_at_a_later_start(false));
    assert!(!stops_at_a_later_start(true), "a sound detector was stopped");
}

#[test]
fn nor_does_a_revocation() {
    let (bench, second) = running_second();
    let mut bench = bench.woken_by(BoatId::SHORE);
    bench.hear(&FLEET.rollback(&publish(3, &second).release));
    bench.pass(60);
    let mut bench = bench.restart_alone();
    bench.hear(&crate::office::Office::new().revoke(3));
    bench.work(&Lane::ALL);
    assert_eq!(bench.node.suspicion(TrackName::DEFAULT), None);
    assert_eq!(bench.restart_alone().node.suspicion(TrackName::DEFAULT), None);
}

/// The disk may have been put back since the detector was given the second release with that number.
#[test]
fn but_a_second_rollback_of_a_number_that_later_keys_have_used_again_raises_a_suspicion() {
    for knew_the_release in [false, true] {
        let (bench, second) = running_second();
        let mut bench = bench.woken_by(BoatId::SHORE);
        let mut office =
            crate::office::Office { records: second.records.clone(), ..crate::office::Office::new() };
        let first = office.publish(3);
        for record in [first.records[0].clone(), office.rollback(&first), office.rotate()] {
            bench.hear(&record);
        }
        let again = office.publish(3);
        if knew_the_release {
            bench.hear(&again.records[0]);
        }
        bench.pass(60);
        let mut bench = bench.restart_alone();
        bench.hear(&again.records[0]);
        assert_eq!(bench.node.suspicion(TrackName::DEFAULT), None);
        bench.hear(&office.rollback(&again));
        bench.work(&Lane::ALL);
        assert!(
            bench.node.suspicion(TrackName::DEFAULT).is_some()
                && bench.restart_alone().node.suspicion(TrackName::DEFAULT).is_some()
        );
    }
}

/// `driftnet guard` goes by this.
#[test]
fn its_status_says_that_it_is_listening_until_it_may_load() {
    let (bench, second) = running_second();
    let mut bench = bench.woken();
    for _ in 2..20 {
        assert!(!bench.node.status().awake, "one sister's word ended the wait");
        bench.pass(1);
    }
    bench.pass(1);
    assert!(bench.runs(&second) && bench.node.status().awake);
}
