//! Lanes, records and the detector in the least convenient order.

use std::fs;

use crate::bench::{
    Bench, FLEET,
    fleet::{noise, one_file},
    publish,
};
use driftnet_release::Part;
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
    bench.wait(20.0);
    bench.pass(60);
    assert!(bench.runs(&second));
}

#[test]
fn current_outlives_a_swap_that_is_rolled_back_while_the_detector_is_ailing() {
    let (mut bench, second) = (Bench::new().restart(), publish(2, &FLEET.factory));
    bench.deliver(&second);
    bench.work(&Lane::ALL);
    bench.wait(20.0);
    bench.work(&Lane::ALL);
    bench.answer(false);
    // The version has waited since its build, so it is verified before its check.
    bench.work(&Lane::ALL);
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

#[test]
fn a_model_that_has_nearly_arrived_is_not_given_up_for_its_deltas() {
    let second = FLEET.publish(&FLEET.factory, one_file(&noise(2, 3_000_000)));
    let third = FLEET.publish(&second, one_file(&noise(3, 3_000_000)));
    let mut most = third.clone();
    most.model.blocks.pop();
    let mut bench = Bench::new();
    for record in [&second.records[0], &third.records[0], &FLEET.stage(&third.release, 100.0)] {
        bench.hear(record);
    }
    for (version, part) in
        [(&third, Part::Index), (&most, Part::Model), (&second, Part::Delta), (&third, Part::Model)]
    {
        bench.pass(1);
        bench.hear_part(version, part);
    }
    bench.pass(30);
    assert_eq!(bench.node.status().running, Some(third.release.version));
}
