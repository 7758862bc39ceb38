//! A boat whose models are damaged steps back no further, and stays damaged no longer, than it must.

use driftnet_node::Event;
use driftnet_release::Part;
use driftnet_store::version_folder;

use crate::{
    aboard::{Aboard, obeys},
    bench::{Bench, FLEET},
    office::Office,
};

#[test]
fn a_boat_with_no_sound_model_does_not_load_the_factory_version_on_the_way_to_its_own() {
    let boat = Aboard::on(2);
    boat.ruin(1);
    boat.corrupt(2);
    let mut boat = Aboard { has: None, ..boat.restart() };
    boat.pass(30, obeys);
    boat.bench.hear_part(&FLEET.factory, Part::Model);
    // The repair of version 2 takes a moment longer than a load would.
    boat.bench.work(&[driftnet_store::Lane::Chunks]);
    let is_built = |boat: &Aboard| boat.bench.holds(version_folder(&FLEET.factory.release), &FLEET.factory);
    while !is_built(&boat) {
        boat.bench.wait(1.0);
        assert!(boat.bench.run_job(driftnet_store::Lane::Builds));
        boat.bench.report_jobs();
    }
    boat.hung = Some(driftnet_store::Lane::Builds);
    boat.pass(3, obeys);
    boat.hung = None;
    boat.pass(10, obeys);
    assert_eq!(boat.loads(), [2]);
}

/// A known issue: journal/bugs/19.12-a-forgotten-fallback-stays-damaged.md.
#[test]
#[should_panic(expected = "it stays damaged")]
fn a_forgotten_fallback_that_is_corrupt_is_cleared_away_though_the_daemon_keeps_restarting() {
    let (mut boat, mut office) = (Bench::new(), Office::new());
    let second = office.release_to(&mut boat, 2);
    let folder = boat.path(version_folder(&second.release));
    (3..150).for_each(|version| boat.hear(&office.publish(version).records[0]));
    let newest = office.release_to(&mut boat, 150);
    assert!(boat.runs(&newest));
    std::fs::remove_file(folder.join("model.bin")).unwrap();
    for _ in 0..6 {
        boat = boat.restart();
        boat.pass(150);
    }
    assert!(!folder.exists(), "it stays damaged");
}

#[test]
fn a_factory_version_that_is_still_being_fetched_is_no_error_of_the_disks() {
    let boat = Aboard::on(1);
    std::fs::remove_dir_all(boat.bench.path(version_folder(&FLEET.factory.release))).unwrap();
    std::fs::remove_file(boat.bench.path("factory.parity")).unwrap();
    let mut boat = boat.restart();
    boat.pass(200, obeys);
    let errors = Vec::from_iter(boat.bench.events.iter().filter(|it| matches!(it, Event::DiskError { .. })));
    assert!(boat.says().is_none() && errors.is_empty(), "{errors:?}");
}
