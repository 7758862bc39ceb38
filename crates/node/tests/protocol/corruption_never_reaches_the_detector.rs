//! Corruption at the worst moments: while `check` runs, and under the last fallback when a rollback comes.

use std::{fs, os::unix::fs::PermissionsExt, time::Duration};

use crate::bench::{Bench, FLEET, fleet::Published, on_second, publish};
use driftnet_node::{Event, Hook};
use driftnet_release::{BoatId, Part, TrackName, Version};
use driftnet_store::{CURRENT, Lane, chunk_file, version_folder};

fn corrupt(bench: &Bench, version: &Published) {
    let file = bench.path(version_folder(&version.release)).join("model.bin");
    let mut bytes = fs::read(&file).unwrap();
    bytes[2100] ^= 1;
    fs::set_permissions(&file, fs::Permissions::from_mode(0o644)).unwrap();
    fs::write(file, bytes).unwrap();
}

fn hook(bench: &Bench) -> Option<(Hook, u32)> {
    bench.call.as_ref().map(|call| (call.hook, call.version.0))
}

#[test]
fn a_model_corrupted_during_its_check_is_neither_activated_nor_condemned() {
    for passes in [true, false] {
        let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
        bench.pass(20);
        bench.deliver(&second);
        bench.work(&Lane::ALL);
        assert_eq!(hook(&bench), Some((Hook::Check, 2)));
        corrupt(&bench, &second);
        bench.answer(passes);
        bench.work(&[Lane::Swaps]);
        assert!(bench.call.is_none() && bench.holds(CURRENT, &FLEET.factory));
        bench.pass(5);
        assert!(bench.runs(&second));
    }
}

#[test]
fn a_reading_from_before_the_check_ended_does_not_count_as_the_one_after_it() {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.node.hold(bench.now, TrackName::DEFAULT, Duration::from_secs(60)).unwrap();
    bench.deliver(&second);
    bench.pass(59);
    bench.wait(1.0);
    // A short hold abandons the first try, whose mark and reading are still queued when the second begins.
    bench.node.hold(bench.now, TrackName::DEFAULT, Duration::from_secs(1)).unwrap();
    bench.wait(1.0);
    // Between them is the mark that takes the first try back.
    for jobs in [3, 2] {
        bench.report_jobs();
        assert!((0..jobs).all(|_| bench.run_job(Lane::Swaps)));
    }
    corrupt(&bench, &second);
    if bench.call.is_none() {
        bench.report_jobs();
    }
    assert_eq!(hook(&bench), Some((Hook::Check, 2)));
    bench.answer(true);
    bench.work(&[Lane::Swaps]);
    assert_eq!(hook(&bench), None);
    assert!(bench.holds(CURRENT, &FLEET.factory));
}

#[test]
fn a_revert_repairs_the_factory_version_without_waiting_for_a_build() {
    for known in [false, true] {
        let (mut bench, second) = on_second();
        corrupt(&bench, &FLEET.factory);
        while known && !bench.events.contains(&Event::Damaged { version: Version::FACTORY }) {
            bench.wait(1.0);
            bench.run_job(Lane::Records);
            bench.run_job(Lane::Builds);
            bench.report_jobs();
        }
        bench.hear(&FLEET.rollback(&second.release));
        bench.work(&[Lane::Records, Lane::Swaps]);
        assert_eq!(hook(&bench), Some((Hook::Activate, 1)));
        assert!(bench.holds(CURRENT, &FLEET.factory));
    }
}

#[test]
fn with_nothing_sound_to_revert_to_the_detector_is_stopped_until_a_neighbour_helps() {
    let (mut bench, second) = on_second();
    corrupt(&bench, &FLEET.factory);
    fs::remove_file(bench.path("factory.parity")).unwrap();
    bench.hear(&FLEET.rollback(&second.release));
    bench.work(&Lane::ALL);
    assert_eq!(hook(&bench), Some((Hook::Stop, 2)));
    bench.answer(true);
    bench.work(&Lane::ALL);
    assert!(bench.call.is_none() && !bench.path(CURRENT).exists());
    assert_eq!(bench.node.status().running, None);

    bench.pass(1);
    bench.hear_part(&FLEET.factory, Part::Model);
    bench.pass(1);
    assert!(bench.runs(&FLEET.factory));
}

#[test]
fn an_unsigned_file_is_gone_before_a_check_and_before_a_revert() {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.pass(20);
    bench.node.hold(bench.now, TrackName::DEFAULT, Duration::from_secs(5)).unwrap();
    bench.deliver(&second);
    bench.pass(2);
    let strays =
        [&second, &FLEET.factory].map(|version| bench.path(version_folder(&version.release)).join("extra"));
    strays.iter().for_each(|stray| fs::write(stray, "unsigned").unwrap());
    bench.wait(5.0);
    bench.work(&Lane::ALL);
    assert!(hook(&bench) == Some((Hook::Check, 2)) && !strays[0].exists());

    bench.pass(1);
    bench.hear(&FLEET.rollback(&second.release));
    bench.work(&Lane::ALL);
    assert!(hook(&bench) == Some((Hook::Activate, 1)) && !strays[1].exists());
    assert!(bench.events.contains(&Event::Tampered { version: Version::FACTORY }));
}

/// Nothing can see corruption that comes after the last read, so no other work may lengthen that time.
#[test]
fn measurements_do_not_come_between_a_verification_and_the_load() {
    let (bench, second) = on_second();
    let mut bench = bench.restart_sampling(Duration::from_secs(60));
    bench.pass(30);
    bench.node.handle_sample(bench.now, TrackName::DEFAULT, &[("score", 0.9)]);
    let (third, fourth) = (publish(3, &second), publish(4, &second));
    bench.deliver(&third);
    bench.work(&Lane::ALL);
    assert_eq!(hook(&bench), Some((Hook::Check, 3)));
    bench.answer(true);

    // A new trial begins while the version is being verified.
    bench.hear(&fourth.records[0]);
    bench.hear(&FLEET.stage(&fourth.release, 100.0));
    bench.work(&[Lane::Records]);
    for _verify_offer_and_swap in 0..3 {
        assert!(bench.run_job(Lane::Swaps));
        bench.report_jobs();
    }
    assert_eq!(hook(&bench), Some((Hook::Activate, 3)));
    assert!(!bench.run_job(Lane::Records), "they wait on the log, which the offer needs");
    assert!(bench.run_job(Lane::Spares), "they are saved all the same");
}

/// Time passes with a detector whose `activate` alters this version, and with it the delta that would repair it. So the
/// blocks must come by air, which takes five seconds. Returns how often the detector was given the version.
fn pass_altering(bench: &mut Bench, seconds: u64, version: &Published) -> usize {
    let (mut loads, mut damaged_for) = (0, 0);
    for _ in 0..seconds {
        let is_damaged = bench.node.status().releases.iter().any(|release| release.damaged);
        damaged_for = if is_damaged { damaged_for + 1 } else { 0 };
        if damaged_for >= 5 {
            bench.hear_part(version, Part::Model);
        }
        bench.work(&Lane::ALL);
        while let Some(call) = hook(bench) {
            if call == (Hook::Activate, version.release.version.0) {
                assert!(bench.holds(CURRENT, version));
                corrupt(bench, version);
                let _ = fs::remove_file(bench.path(chunk_file(&version.release, Part::Delta, 0)));
                loads += 1;
            }
            bench.answer(true);
            bench.work(&Lane::ALL);
        }
        bench.wait(1.0);
    }
    loads
}

#[test]
fn a_version_that_its_activate_alters_returns_ever_more_seldom_and_is_never_given_up() {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.deliver(&second);
    let loads = pass_altering(&mut bench, 3600, &second);
    assert!((4..=10).contains(&loads), "{loads}");
    assert!(bench.runs(&FLEET.factory));
    bench.pass(3600);
    assert!(bench.runs(&second));

    // After an hour in good health it has no past.
    bench.pass(3600);
    corrupt(&bench, &second);
    bench.pass(65);
    assert!(bench.runs(&FLEET.factory));
    bench.hear_part(&second, Part::Model);
    bench.pass(5);
    assert!(bench.runs(&second));
}

#[test]
fn the_return_to_a_repaired_version_waits_for_a_hold() {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.deliver(&second);
    pass_altering(&mut bench, 3600, &second);
    bench.node.hold(bench.now, TrackName::DEFAULT, Duration::from_secs(3600)).unwrap();
    bench.pass(3590);
    assert!(bench.runs(&FLEET.factory));
    bench.pass(20);
    assert!(bench.runs(&second));
}

#[test]
fn a_newer_version_does_not_wait_for_one_that_keeps_being_altered() {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.deliver(&second);
    pass_altering(&mut bench, 1300, &second);
    assert!(bench.runs(&FLEET.factory));
    let third = publish(3, &second);
    bench.deliver(&third);
    assert_eq!(pass_altering(&mut bench, 30, &second), 0);
    assert!(bench.runs(&third));
}

#[test]
fn a_failed_read_long_after_another_is_not_taken_for_a_bad_sector() {
    let (bench, _) = on_second();
    let mut bench = bench.restart().woken_by(BoatId::SHORE);
    for pause in [1.0, 86_400.0] {
        bench.wait(pause);
        bench.fail_to_read();
    }
    assert!(!bench.events.contains(&Event::Damaged { version: Version(2) }));
}
