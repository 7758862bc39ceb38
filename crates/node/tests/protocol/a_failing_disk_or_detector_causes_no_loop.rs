//! What a boat does when the same step keeps failing.

use std::{fs, mem, time::Duration};

use crate::bench::{Bench, FLEET, fleet::Published, publish};
use driftnet_node::{Event, Hook, RadioKind, wire::*};
use driftnet_release::{BoatId, Part, Report, TrackName};
use driftnet_store::{CURRENT, Lane, chunk_file, version_folder};
use driftnet_transfer::pull;

fn on_third() -> (Bench, Published, Published) {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    let third = publish(3, &second);
    for version in [&second, &third] {
        bench.deliver(version);
        bench.pass(30);
    }
    (bench, second, third)
}

/// Time passes with a detector that loads only some versions. Returns those that it was asked to load.
fn pass_loading(bench: &mut Bench, seconds: u64, loads: impl Fn(u32) -> bool) -> Vec<u32> {
    let mut asked = Vec::new();
    for _ in 0..seconds {
        bench.work(&Lane::ALL);
        while let Some(call) = bench.call.clone() {
            asked.extend(call.hook.loads().then_some(call.version.0));
            bench.answer(call.hook == Hook::Check || loads(call.version.0));
            bench.work(&Lane::ALL);
        }
        bench.wait(1.0);
    }
    asked
}

#[test]
fn a_disk_that_will_not_swap_does_not_restart_the_detector_again_and_again() {
    let (mut bench, second, third) = on_third();
    fs::remove_file(bench.path(CURRENT)).unwrap();
    fs::create_dir_all(bench.path("current/in the way")).unwrap();
    bench.hear(&FLEET.rollback(&third.release));
    // The second comes once `current` is known not to lead to the rolled-back version.
    assert_eq!(pass_loading(&mut bench, 1000, |_| true), [2, 2]);
    assert!(bench.events.iter().filter(|event| matches!(event, Event::DiskError { .. })).count() < 15);
    fs::remove_dir_all(bench.path(CURRENT)).unwrap();
    bench.pass(121);
    assert!(bench.runs(&second));
}

#[test]
fn a_revert_falls_past_a_fallback_that_no_longer_loads() {
    let (mut bench, _, third) = on_third();
    bench.hear(&FLEET.rollback(&third.release));
    assert_eq!(pass_loading(&mut bench, 600, |version| version != 2), [2, 1, 2, 1]);
    assert!(bench.runs(&FLEET.factory));
}

#[test]
fn a_detector_that_loads_nothing_for_a_while_condemns_nothing() {
    let (mut bench, second, third) = on_third();
    bench.hear(&FLEET.rollback(&third.release));
    assert!(pass_loading(&mut bench, 600, |_| false).len() < 30);
    bench.pass(240);
    assert!(bench.runs(&second));
}

#[test]
fn without_a_rollback_a_version_that_no_longer_loads_is_never_left_for_an_older_one() {
    let mut bench = on_third().0.restart();
    let asked = pass_loading(&mut bench, 600, |version| version != 3);
    assert!(asked.len() < 12 && asked.iter().all(|&version| version == 3), "{asked:?}");
}

#[test]
fn a_model_that_brings_the_computer_down_is_put_off_for_ever_longer() {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.deliver(&second);
    let mut crashes = 0;
    for _ in 0..3600 {
        bench.work(&Lane::ALL);
        match &bench.call {
            Some(call) if call.hook == Hook::Activate && call.version.0 == 2 => {
                (bench, crashes) = (bench.restart(), crashes + 1);
            }
            Some(_) => bench.answer(true),
            None => bench.wait(1.0),
        }
    }
    assert!(crashes <= 10 && bench.runs(&FLEET.factory), "{crashes} crashes");
    bench.pass(3600);
    assert!(bench.runs(&second), "the cause may have been something else");
}

#[test]
fn shore_is_told_of_a_model_that_brings_the_computer_down_as_it_loads() {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.deliver(&second);
    let mut crashes = 0;
    while crashes < 3 {
        bench.work(&Lane::ALL);
        match &bench.call {
            Some(call) if call.hook == Hook::Activate && call.version.0 == 2 => {
                (bench, crashes) = (bench.restart(), crashes + 1);
            }
            Some(_) => bench.answer(true),
            None => bench.wait(1.0),
        }
    }
    let mut refused = None;
    for _ in 0..25 {
        let hello = Message::Hello(bench.node.ledger().digest());
        let gradient_advert =
            Message::GradientAdvert(GradientAdvert { hops: 0, missing_list: Default::default() });
        bench.receive(BoatId::SHORE, Body::Messages(vec![hello, gradient_advert]));
        bench.pass(1);
        for message in bench.take_said() {
            let Message::Reports(batch) = message else { continue };
            refused = Report::claimed(&batch.envelopes[0].report).unwrap().state.refused;
        }
    }
    assert_eq!(refused, Some(second.release.version));
}

#[test]
fn going_back_from_a_model_that_did_not_load_never_loads_corruption() {
    let (mut bench, second, third) = on_third();
    bench.deliver(&publish(4, &FLEET.factory));
    let model = bench.path(version_folder(&third.release).join("model.bin"));
    fs::remove_file(&model).unwrap();
    fs::write(&model, b"rot").unwrap();
    fs::remove_file(bench.path(chunk_file(&third.release, Part::Delta, 0))).unwrap();
    assert_eq!(pass_loading(&mut bench, 2, |version| version != 4), [4, second.release.version.0]);
}

#[test]
fn a_block_that_cannot_be_read_is_not_tried_again_while_a_record_is_being_saved() {
    let (mut bench, second) = (Bench::on(RadioKind::Channel), publish(2, &FLEET.factory));
    bench.deliver(&second);
    bench.pass(30);
    fs::remove_file(bench.path(version_folder(&second.release).join("model.bin"))).unwrap();
    bench.hear(&publish(3, &second).records[0]);
    let chunk = ChunkId { stream: stream_id(second.release.id(), Part::Model), number: 0 };
    let ask = pull::Message::Ask(pull::Ask { provider: BoatId(1), chunk, missing: 10, lacking: 1 }).into();
    bench.receive(BoatId(2), Body::Messages(vec![ask]));
    assert!(bench.run_job(Lane::Encodes));
    bench.report_jobs();
    assert!(!bench.run_job(Lane::Encodes));
}

#[test]
fn a_detector_that_gives_no_score_is_loaded_again_ever_more_seldom() {
    for (score, expected) in [(&[("score", 0.1)][..], 0), (&[], 4)] {
        let (mut bench, mut loads) = (on_third().0, 0);
        for _ in 0..360 {
            bench.node.handle_sample(bench.now, TrackName::DEFAULT, score);
            loads += pass_loading(&mut bench, 10, |_| true).len();
        }
        assert_eq!(loads, expected);
    }
}

/// A boat whose `check` of version 2 takes 280 s, for ten minutes from the start of that. `health` fails while a `check`
/// runs. Returns each command that was begun, and what `status` said after the first minute.
fn with_a_detector_that_dies_in_each_check() -> (Vec<(Hook, u32)>, Option<driftnet_release::Version>) {
    let mut bench = Bench::new().restart_sampling(Duration::from_secs(10));
    bench.pass(30);
    bench.deliver(&publish(2, &FLEET.factory));
    let (mut calls, mut checked_for, mut said) = (Vec::new(), 0, None);
    for _ in 0..600 {
        bench.work(&Lane::ALL);
        let call = bench.call.as_ref().map(|call| (call.hook, call.version.0));
        checked_for = if call == Some((Hook::Check, 2)) { checked_for + 1 } else { 0 };
        calls.extend(call.filter(|_| checked_for <= 1));
        if mem::take(&mut bench.wants_a_sample) {
            let metrics = if checked_for == 0 { &[("score", 0.9)][..] } else { &[] };
            bench.node.handle_sample(bench.now, TrackName::DEFAULT, metrics);
        }
        match checked_for {
            0 | 280 if call.is_some() => bench.answer(true),
            60 => _ = said.get_or_insert(bench.node.status().running),
            _ => {}
        }
        bench.wait(1.0);
    }
    (calls, said.expect("there was a `check`"))
}

#[test]
fn a_detector_that_dies_during_a_check_is_reloaded_but_that_ends_the_check_only_once() {
    let (calls, said) = with_a_detector_that_dies_in_each_check();
    assert_eq!(said, None);
    assert_eq!(calls, [(Hook::Check, 2), (Hook::Activate, 1), (Hook::Check, 2), (Hook::Activate, 2)]);
}

#[test]
fn a_build_that_keeps_ending_the_daemon_leaves_the_boat_its_model() {
    let mut boat = crate::aboard::Aboard::on(2);
    boat.deliver(3);
    let mut bench = boat.bench;
    for _ in 0..6 {
        bench = bench.restart_alone();
        // The daemon saves its count of starts, and dies as a build begins.
        for _ in 0..40 {
            bench.work(&Vec::from_iter(Lane::ALL.into_iter().filter(|&lane| lane != Lane::Builds)));
            if bench.call.is_some() {
                return assert_eq!(bench.call.map(|it| (it.hook, it.version.0)), Some((Hook::Activate, 2)));
            }
            if bench.is_waiting_to_build() {
                break;
            }
            bench.wait(1.0);
        }
    }
    panic!("the detector was never given a model");
}
