//! However a boat comes to choose an older version, it is not one that is rolled back.

use crate::aboard::*;
use crate::bench::FLEET;
use driftnet_node::{Answer, Hook};
use driftnet_release::*;

/// The boat has fallen from a corrupt version 2, which is then rolled back, and whose blocks then come by air.
fn fallen_from_a_rolled_back_version() -> Aboard {
    let mut boat = Aboard::on(2);
    boat.versions[2] = crate::bench::publish(3, &FLEET.factory);
    boat.ruin(2);
    boat.pass_until(obeys, |boat| boat.says() == Some(1));
    boat.roll_back(2);
    boat.bench.hear_part(&boat.version(2), Part::Model);
    boat.pass(30, obeys);
    assert!(boat.has == Some(1));
    boat.calls.clear();
    boat
}

#[test]
fn a_failed_load_does_not_go_to_a_repaired_version_that_is_rolled_back() {
    let mut boat = fallen_from_a_rolled_back_version();
    boat.deliver(3);
    boat.pass(60, |hook, version| Some(Answer::of((hook, version) != (Hook::Activate, 3))));
    assert!(!boat.loads().contains(&2), "it loaded a rolled-back version: {:?}", boat.calls);
}

#[test]
fn nor_does_a_start() {
    let mut boat = fallen_from_a_rolled_back_version().restart();
    boat.pass(60, obeys);
    assert!(!boat.loads().contains(&2), "it loaded a rolled-back version: {:?}", boat.calls);
}

#[test]
fn nor_does_recover() {
    let boat = fallen_from_a_rolled_back_version();
    assert_ne!(boat.bench.recover().unwrap(), Version(2));
}

#[test]
fn nor_does_a_step_back_from_a_corrupt_version() {
    let mut boat = Aboard::on(3);
    boat.roll_back(2);
    boat.ruin(3);
    boat.pass(900, obeys);
    assert!(!boat.loads().contains(&2), "it loaded a rolled-back version: {:?}", boat.calls);
}

#[test]
fn nor_does_a_start_after_a_revert_that_ended_in_stop() {
    let mut boat = Aboard::on(3);
    boat.roll_back(3);
    boat.pass(40, |hook, _| (hook == Hook::Stop).then_some(Answer::Passed));
    assert!(boat.has.is_none());
    boat.roll_back(2);
    boat.pass(3, |_, _| None);
    let mut boat = boat.restart();
    boat.pass(60, obeys);
    assert!(!boat.loads().contains(&2), "it loaded a rolled-back version: {:?}", boat.calls);
}

/// The data folder was put back, so the detector may run version 3, which this disk never knew.
#[test]
fn a_suspected_version_is_stopped_in_time() {
    let mut boat = Aboard::on(2).restart();
    boat.has = Some(3);
    boat.roll_back(3);
    boat.pass(40, |hook, _| (hook == Hook::Stop).then_some(Answer::Passed));
    assert!(boat.has != Some(3), "no stop: {:?}", boat.calls);
}
