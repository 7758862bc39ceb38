//! Whatever the disk and the detector do, and what the boat says meanwhile. Set `SEEDS` for a longer search.

use std::{collections::BTreeMap, env, fs};

use crate::bench::{Bench, FLEET, on_second, publish};
use crate::office::Office;
use driftnet_node::{BundlePart, DetectorCall, Hook, Time};
use driftnet_release::BoatId;
use driftnet_store::{Lane, version_folder};
use fastrand::Rng;

fn hook(bench: &Bench) -> Option<Hook> {
    bench.call.as_ref().map(|call| call.hook)
}

#[test]
fn though_it_is_handed_in_and_its_save_never_returns() {
    let (mut bench, second) = on_second();
    let records = vec![FLEET.rollback(&second.release)];
    bench.node.submit(bench.now, BundlePart { records, chunks: Vec::new() });
    (0..26).for_each(|_| bench.wait(1.0));
    assert_eq!(hook(&bench), Some(Hook::Stop));
}

#[test]
fn on_a_disk_that_sticks_at_any_job() {
    for jobs in 0..4 {
        let (mut bench, second) = on_second();
        bench.hear(&FLEET.rollback(&second.release));
        for _ in 0..jobs {
            assert!(bench.run_job(Lane::Records) || bench.run_job(Lane::Swaps));
            bench.report_jobs();
        }
        (0..26).for_each(|_| bench.wait(1.0));
        assert_eq!(hook(&bench), Some(Hook::Stop), "after {jobs} jobs");
        bench.answer(true);
        assert_eq!(bench.node.status().running, None);
        bench.pass(1);
        assert!(bench.runs(&FLEET.factory));
    }
}

#[test]
fn at_once_if_a_restart_cut_the_revert_short() {
    let (mut bench, second) = on_second();
    bench.hear(&FLEET.rollback(&second.release));
    bench.work(&[Lane::Records]);
    assert_eq!(hook(&bench.restart()), Some(Hook::Stop));
}

#[test]
fn at_once_if_a_restart_cut_short_the_revert_from_a_withdrawn_version() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let forged = office.clone().release_to(&mut bench, 2);
    bench.hear(&office.rotate());
    for _restart in 0..2 {
        bench.work(&Lane::ALL);
        bench = bench.restart();
        assert_eq!(hook(&bench), Some(Hook::Stop));
    }
    bench.pass(1);
    assert!(bench.runs(&FLEET.factory) && !bench.path(version_folder(&forged.release)).exists());
    assert_eq!(hook(&bench.restart()), None);
}

#[test]
fn even_one_whose_folder_was_lost_while_the_daemon_was_down() {
    let (mut bench, second) = on_second();
    fs::remove_dir_all(bench.path(version_folder(&second.release))).unwrap();
    for _restart in 0..2 {
        bench = bench.restart().woken_by(BoatId::SHORE);
        bench.work(&Lane::ALL);
        bench.answer(false);
        bench.work(&Lane::ALL);
    }
    bench.hear(&FLEET.rollback(&second.release));
    bench.wait(26.0);
    assert_eq!(hook(&bench), Some(Hook::Stop));
    bench.pass(30);
    assert_eq!(hook(&bench.restart()), None);
}

/// After a restart the detector may have any fallback, so it is stopped. But that rollback is no leave to step back.
#[test]
fn and_the_rollback_of_an_older_version_does_not_give_up_a_newer_one() {
    let (mut bench, second) = on_second();
    let third = publish(3, &second);
    bench.deliver(&third);
    bench.pass(30);
    bench = bench.restart();
    bench.work(&Lane::ALL);
    bench.hear(&FLEET.rollback(&second.release));
    let mut stops = 0;
    for _ in 0..300 {
        if let Some(DetectorCall { hook, version, .. }) = bench.call.clone() {
            assert!(hook == Hook::Stop || version == third.release.version, "{hook:?} {version:?}");
            stops += u32::from(hook == Hook::Stop);
            bench.answer(hook == Hook::Stop);
        }
        bench.work(&Lane::ALL);
        bench.wait(1.0);
    }
    bench.pass(150);
    assert!(stops == 1 && bench.runs(&third));
}

#[test]
fn though_the_first_stop_fails_and_every_fallback_hangs() {
    for disk_sticks_for in [0, 20] {
        let (mut bench, second) = on_second();
        bench.hear(&FLEET.rollback(&second.release));
        let mut stops = 0;
        for time in 0..30 {
            if hook(&bench) == Some(Hook::Stop) {
                stops += 1;
                bench.answer(stops > 1);
            }
            if time >= disk_sticks_for {
                bench.work(&Lane::ALL);
            }
            bench.wait(1.0);
        }
        assert_eq!(stops, 2, "the disk stuck for {disk_sticks_for} s");
    }
}

#[test]
fn a_stop_that_fails_is_tried_again_even_after_a_restart() {
    let (mut bench, second) = on_second();
    bench.hear(&FLEET.rollback(&second.release));
    for _run in 0..2 {
        let mut stops = 0;
        for _ in 0..600 {
            bench.work(&Lane::ALL);
            if let Some(hook) = hook(&bench) {
                stops += usize::from(hook == Hook::Stop);
                bench.answer(false);
            }
            bench.wait(1.0);
        }
        assert!((8..16).contains(&stops), "{stops}");
        assert_eq!(bench.node.status().running, None);
        bench = bench.restart();
    }
}

/// The detector loads, refuses or hangs at random, and may load a version and then say that it failed.
#[test]
fn in_any_order() {
    let versions: Vec<_> = (2..=5).map(|number| publish(number, &FLEET.factory)).collect();
    for seed in 0..env::var("SEEDS").map_or(40, |seeds| seeds.parse().unwrap()) {
        let (mut bench, mut dice) = (Bench::new(), Rng::with_seed(seed));
        let (mut has, mut heard) = (Some(1), BTreeMap::<u32, Time>::new());
        let (mut published, mut stuck) = (0, false);
        for _ in 0..1500 {
            match (dice.u32(..300), bench.call.clone()) {
                (_, Some(DetectorCall { hook: Hook::Stop, .. })) => {
                    has = None;
                    bench.answer(true);
                }
                (0..2, _) if published < versions.len() => {
                    bench.deliver(&versions[published]);
                    published += 1;
                }
                (2, _) if published > 0 => {
                    let release = &versions[dice.usize(..published)].release;
                    bench.hear(&FLEET.rollback(release));
                    heard.entry(release.version.0).or_insert(bench.now);
                }
                (3, _) => {
                    // A rollback that never reached the disk is one of the promise's exceptions.
                    bench.work(&[Lane::Records]);
                    bench = bench.restart();
                }
                (4..8, _) => stuck = dice.u8(..3) == 0,
                (8..40, Some(call)) => {
                    let (loads, answers) = (dice.u8(..4) > 0, dice.bool());
                    has = if loads && call.hook != Hook::Check { Some(call.version.0) } else { has };
                    if answers {
                        bench.answer(loads && dice.u8(..8) > 0);
                    }
                }
                (40..150, _) if !stuck => {
                    bench.run_job(Lane::ALL[dice.usize(..Lane::ALL.len())]);
                    bench.report_jobs();
                }
                (150..220, _) => bench.wait(1.0),
                _ => {}
            }
            let said = bench.node.status().running.map(|version| version.0);
            assert!(said.is_none() || said == has, "seed {seed}: it says {said:?} and has {has:?}");
            let since = has.and_then(|version| heard.get(&version));
            let is_late = since.is_some_and(|&since| (bench.now - since).as_secs() >= 30);
            assert!(!is_late, "seed {seed}: it still has {has:?}");
        }
    }
}

#[test]
fn even_one_that_was_said_not_to_load_before_a_restart() {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.pass(30);
    bench.deliver(&second);
    for ok in [true, false, false] {
        bench.work(&Lane::ALL);
        bench.answer(ok);
    }
    bench.work(&Lane::ALL);
    bench = bench.restart();
    bench.hear(&FLEET.rollback(&second.release));
    bench.wait(20.0);
    assert_eq!(hook(&bench), Some(Hook::Stop));
}

/// The daemon is killed before it has removed the version, which it may also keep as an ingredient.
#[test]
fn but_a_restart_does_not_stop_a_detector_that_cannot_have_it() {
    let (in_its_check, failed_its_check, gave_way_to_the_fallback) =
        (&[][..], &[false][..], &[true, false, true][..]);
    for answers in [in_its_check, failed_its_check, gave_way_to_the_fallback] {
        let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
        bench.pass(30);
        bench.deliver(&second);
        // A version that is built on it keeps it installed.
        let third = publish(3, &second);
        bench.work(&Lane::ALL);
        bench.hear(&third.records[0]);
        bench.hear(&FLEET.stage(&third.release, 100.0));
        bench.work(&Lane::ALL);
        for &ok in answers {
            bench.answer(ok);
            bench.work(&Lane::ALL);
        }
        bench.hear(&FLEET.rollback(&second.release));
        bench.work(&[Lane::Records]);
        assert!(bench.path(version_folder(&second.release)).exists());
        assert_eq!(hook(&bench.restart()), None, "after {answers:?}");
    }
}

/// Its mark no longer says that it has loaded, and the fallback has not loaded since.
#[test]
fn even_one_that_once_loaded_and_has_now_been_given_up() {
    let (mut bench, second) = on_second();
    let third = publish(3, &second);
    bench.deliver(&third);
    bench.pass(30);
    bench.hear(&FLEET.rollback(&third.release));
    // The detector refuses 2, loads 1, passes 2's check, and refuses 2 again.
    for ok in [false, true, true, false] {
        bench.work(&Lane::ALL);
        bench.wait(2.0);
        bench.work(&Lane::ALL);
        bench.answer(ok);
    }
    bench.work(&Lane::ALL);
    assert!(bench.node.status().releases.iter().any(|it| it.version == second.release.version && it.failed));
    bench.hear(&FLEET.rollback(&second.release));
    bench.work(&[Lane::Records]);
    assert_eq!(hook(&bench.restart()), Some(Hook::Stop));
}
