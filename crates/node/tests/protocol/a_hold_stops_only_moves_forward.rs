use std::time::Duration;

use crate::bench::{Bench, FLEET, publish};
use driftnet_node::Hook;
use driftnet_release::{TrackName, Version};
use driftnet_store::{CURRENT, Lane};

const MINUTE: Duration = Duration::from_secs(60);

/// Version 2 is built and staged, and the detector is checking it.
fn checking() -> Bench {
    let mut bench = Bench::new();
    bench.pass(30);
    bench.deliver(&publish(2, &FLEET.factory));
    bench.work(&Lane::ALL);
    assert_eq!(bench.call.as_ref().map(|call| call.hook), Some(Hook::Check));
    bench
}

#[test]
fn a_hold_stops_a_check_and_lasts_exactly_its_lease() {
    let mut bench = checking();
    bench.node.hold(bench.now, TrackName::DEFAULT, MINUTE).unwrap();
    bench.wait(0.0);
    bench.pass(59);
    assert!(bench.runs(&FLEET.factory));
    bench.pass(2);
    assert!(bench.runs(&publish(2, &FLEET.factory)));
}

#[test]
fn a_hold_that_comes_after_the_swap_has_begun_is_refused() {
    let mut bench = checking();
    bench.answer(true);
    bench.run_job(Lane::Swaps);
    bench.report_jobs();
    assert_eq!(bench.node.hold(bench.now, TrackName::DEFAULT, MINUTE), Err(Version(2)));
    assert_eq!(bench.node.status().held_for_s, 0);
}

#[test]
fn even_while_the_version_is_verified_again_after_a_hung_swap() {
    let (mut bench, second) = (checking(), publish(2, &FLEET.factory));
    bench.answer(true);
    for _verify_then_offer in 0..2 {
        bench.run_job(Lane::Swaps);
        bench.report_jobs();
    }
    bench.wait(40.0);
    bench.run_job(Lane::Swaps);
    bench.report_jobs();
    assert!(bench.holds(CURRENT, &second) && bench.call.is_none());
    assert_eq!(bench.node.hold(bench.now, TrackName::DEFAULT, MINUTE), Err(Version(2)));
    bench.pass(10);
    assert!(bench.runs(&second));
}

#[test]
fn but_not_once_a_swap_has_failed_and_the_detector_has_kept_its_version() {
    let mut bench = checking();
    bench.answer(true);
    for _verify_then_offer in 0..2 {
        bench.run_job(Lane::Swaps);
        bench.report_jobs();
    }
    bench.fail_swaps();
    bench.report_jobs();
    bench.work(&Lane::ALL);
    assert_eq!(bench.node.hold(bench.now, TrackName::DEFAULT, MINUTE), Ok(()));
    bench.pass(59);
    assert!(bench.runs(&FLEET.factory));
}
