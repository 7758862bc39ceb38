//! Lanes, records and the detector in the least convenient order.

mod bench;

use std::fs;

use bench::{Bench, FLEET, fleet::Published, publish};
use driftnet_node::{Event, Hook};
use driftnet_store::{CURRENT, Lane, version_folder};

#[test]
fn a_read_that_fails_once_does_not_stop_a_build_for_good() {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.deliver(&second);
    let (base, aside) = (bench.path(version_folder(&FLEET.factory.release)), bench.path("aside"));
    fs::rename(&base, &aside).unwrap();
    bench.run_job(Lane::Builds);
    fs::rename(&aside, &base).unwrap();
    bench.pass(600);
    assert!(bench.runs(&second));
}

#[test]
fn a_version_wanted_again_while_it_is_being_removed_is_built_again() {
    let (mut bench, second, third) = (Bench::new(), publish(2, &FLEET.factory), publish(3, &FLEET.factory));
    let all_but_swaps = [Lane::Records, Lane::Chunks, Lane::Builds];
    for version in [&second, &third] {
        bench.deliver(version);
        bench.work(&all_but_swaps);
    }
    bench.hear(&FLEET.rollback(&third.release));
    bench.work(&all_but_swaps);
    bench.wait(20);
    bench.pass(60);
    assert!(bench.runs(&second));
}

#[test]
fn current_outlives_a_swap_that_is_rolled_back_while_the_detector_is_ailing() {
    let (mut bench, second) = (Bench::new().restart(), publish(2, &FLEET.factory));
    bench.deliver(&second);
    bench.work(&Lane::ALL);
    bench.wait(20);
    bench.answer(false);
    bench.answer(true);
    bench.work(&Lane::ALL);
    assert!(bench.holds(CURRENT, &second));
    bench.hear(&FLEET.rollback(&second.release));
    bench.work(&Lane::ALL);
    assert!(bench.holds(CURRENT, &FLEET.factory));
}

/// Twins come from `publish --out`, or from a shore that lost its disk.
#[test]
fn a_rollback_forbids_every_release_with_that_number() {
    let second = publish(2, &FLEET.factory);
    let (mut bench, twins) = (Bench::new(), [publish(3, &FLEET.factory), publish(3, &second)]);
    bench.deliver(&twins[0]);
    bench.pass(30);
    assert!(bench.runs(&twins[0]));
    bench.hear(&FLEET.rollback(&twins[1].release));
    bench.pass(1);
    assert!(bench.runs(&FLEET.factory));
}

/// Set `SEEDS` for a longer search.
#[test]
fn any_order_keeps_the_promises_and_ends_on_the_right_version() {
    let seeds = std::env::var("SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(shuffle);
}

fn shuffle(seed: u64) {
    let mut dice = fastrand::Rng::with_seed(seed);
    let mut versions = vec![FLEET.factory.clone()];
    (2..=6).for_each(|number| versions.push(publish(number, &versions[dice.usize(..versions.len())])));
    let (mut records, mut due) = (Vec::new(), &versions[0]);
    let refused = (dice.u32(2..=9), if dice.bool() { Hook::Check } else { Hook::Activate });
    for version in &versions[1..] {
        records.extend([version.records[0].clone(), FLEET.stage(&version.release, 100.0)]);
        if dice.u8(..5) < 2 {
            records.insert(dice.usize(records.len() - 2..=records.len()), FLEET.rollback(&version.release));
        } else if version.release.version.0 != refused.0 {
            due = version;
        }
    }
    if dice.bool() {
        dice.shuffle(&mut records);
    }

    let mut bench = Bench::new();
    for step in 0..records.len() * 100 + 3000 {
        // Past the last record, the boat is left alone to finish.
        let calm = step >= records.len() * 100;
        match dice.u8(..100) {
            _ if step % 100 == 0 && !calm => bench.hear(&records[step / 100]),
            0 if !calm && dice.bool() => bench = bench.restart(),
            0..3 => records.iter().take(step / 100).for_each(|record| bench.hear(record)),
            3..10 => versions.iter().for_each(|version| bench.hear_delta(version)),
            10..20 => bench.wait(dice.u64(..8)),
            20..25 if bench.call.is_some() => {
                let call = bench.call.as_ref().unwrap();
                bench.answer((call.version.0, call.hook) != refused);
            }
            25..50 => bench.report_jobs(),
            _ => drop(bench.run_job(Lane::ALL[dice.usize(..4)])),
        }
        check_promises(&bench, &versions, seed);
    }
    assert!(bench.runs(due), "seed {seed}: {:#?}", bench.node.status());
}

fn check_promises(bench: &Bench, versions: &[Published], seed: u64) {
    assert!(versions.iter().any(|version| bench.holds(CURRENT, version)), "seed {seed}: no model is current");
    if let Some(call) = &bench.call {
        let version = &versions[call.version.0 as usize - 1];
        assert!(bench.holds(&call.folder, version), "seed {seed}: {call:?} has no model");
        assert!(
            call.hook == Hook::Check || bench.holds(CURRENT, version),
            "seed {seed}: {call:?} is not current"
        );
        assert!(
            !bench.events.contains(&Event::HeardRollback { version: call.version }),
            "seed {seed}: {call:?}"
        );
    }
}
