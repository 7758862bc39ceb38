use std::{fs, os::unix::fs::MetadataExt};

use rustix::process::Signal;
use serde_json::Value;

use crate::harbour::{Harbour, noise};

#[test]
fn bytes_reach_every_boat_but_only_staged_boats_run_them() {
    let boats = ["auk", "brant", "coot", "dunlin"];
    let harbour = Harbour::running(&boats);
    harbour.publish(2);
    boats.iter().for_each(|boat| harbour.wait_for(boat, "delivered", 2));

    let stage: Value = serde_json::from_str(&harbour.at_shore("stage 2 --percent 25 --json")).unwrap();
    let [canary] = &stage["boats"].as_array().unwrap()[..] else { panic!("25% of four is one: {stage}") };
    harbour.wait_running(canary.as_str().unwrap(), 2);
    for boat in boats.iter().filter(|boat| canary != *boat) {
        harbour.wait_for(boat, "heard_stage", 2);
        harbour.wait_running(boat, 1);
    }

    harbour.at_shore("stage 2 --percent 100");
    boats.iter().for_each(|boat| harbour.wait_running(boat, 2));
    assert!(harbour.at_shore("status").contains("100%"));
}

#[test]
fn a_rollback_returns_boats_to_the_last_good_version_and_the_next_release_builds_on_that() {
    let harbour = Harbour::running(&["auk", "brant"]);
    for version in [2, 3] {
        harbour.release(version);
        harbour.wait_running("brant", version);
    }
    harbour.at_shore("rollback 3");
    harbour.wait_running("brant", 2);
    harbour.release(4);
    harbour.wait_running("brant", 4);
}

#[test]
fn a_boat_that_missed_versions_catches_up() {
    let mut harbour = Harbour::with_boats_away(&["auk"]);
    (2..=4).for_each(|version| harbour.release(version));
    harbour.start("auk");
    harbour.wait_running("auk", 4);
}

#[test]
fn a_crew_rolls_an_island_back_without_shore() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.wait_running("brant", 2);
    harbour.stop("shore", Signal::TERM);

    harbour.ok("rollback 2 --key fleet/rollout.key --config brant/driftnet.toml");
    harbour.wait_running("auk", 1);
    harbour.wait_running("brant", 1);
    harbour.start("shore");
    harbour.wait_for("shore", "heard_rollback", 2);
}

#[test]
fn records_signed_to_a_file_take_effect_wherever_they_are_imported() {
    let harbour = Harbour::running(&["auk", "brant"]);
    harbour.write_model(2);
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key --out release.bundle");
    assert_eq!(harbour.count("shore", "heard_release", 2), 0);
    harbour.ok("import release.bundle --config brant/driftnet.toml");
    harbour.wait_for("shore", "delivered", 2);
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_running("auk", 2);

    harbour.at_shore("rollback 2 --out rollback.bundle");
    assert_eq!(harbour.count("shore", "heard_rollback", 2), 0);
    harbour.ok("import rollback.bundle --config brant/driftnet.toml");
    harbour.wait_running("auk", 1);
}

#[test]
fn a_model_can_be_one_file() {
    let harbour = Harbour::running(&["auk"]);
    fs::write(harbour.path("detector.onnx"), noise(9, 100_000)).unwrap();
    harbour.at_shore("publish detector.onnx --version 2 --key fleet/release.key --yes");
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_for("auk", "activated", 2);
    assert!(fs::read(harbour.path("auk/data/current/detector.onnx")).unwrap() == noise(9, 100_000));
}

#[test]
fn boats_enrolled_in_bulk_get_new_numbers_and_can_share_the_factory_model() {
    let harbour = Harbour::new(&["auk"]);
    harbour.ok("enrol --fleet fleet --out more --count 20 --link");
    assert!(harbour.read("more/boat0021/identity/boat.toml").contains("number = 21"));
    assert!(harbour.is_current("more/boat0021", 1));
    let links = |boat| fs::metadata(harbour.path(boat).join("data/current/weights/head")).unwrap().nlink();
    assert_eq!((links("auk"), links("more/boat0002")), (1, 21));
}

#[test]
fn a_boat_that_knows_the_manifest_can_still_be_handed_the_delta() {
    let harbour = Harbour::running(&["auk"]);
    harbour.write_model(2);
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key --out release.bundle");
    harbour.at_shore("import release.bundle");
    harbour.wait_for("auk", "heard_release", 2);
    harbour.ok("import release.bundle --config auk/driftnet.toml");
}

#[test]
fn a_number_that_two_releases_share_cannot_be_staged() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.open_api("shore", "");
    harbour.start("shore");
    harbour.write_model(3);
    harbour.at_shore("publish model3 --version 2 --key fleet/release.key --out twin.bundle");
    harbour.publish(2);
    harbour.stop("shore", Signal::TERM);
    harbour.start("auk");
    harbour.ok("import twin.bundle --config auk/driftnet.toml");
    harbour.start("shore");
    harbour.wait_until("shore hears of both", || harbour.count("shore", "heard_release", 2) == 2);
    harbour.refused("stage 2 --percent 100 --config shore/driftnet.toml", &["two releases", "roll"]);

    let metrics = || crate::stations_can_be_watched::http(&harbour, "shore", "GET /metrics", "", "");
    harbour.wait_until("the metrics count both", || metrics().contains("driftnet_records 2"));
    assert_eq!(metrics().matches(r#"driftnet_release_rolled_back{version="2"}"#).count(), 1);
    let releases = &harbour.holder("job", "view").curl("GET /v1/releases", "").1["releases"];
    assert!(
        releases[1]["digest"].is_string() && releases[0]["digest"] != releases[1]["digest"],
        "{releases}"
    );
}
