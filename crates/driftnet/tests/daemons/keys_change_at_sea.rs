use std::fs;

use driftnet::BundleReader;
use driftnet_node::Ledgers;
use driftnet_release::{BoatId, Licence, Secret};
use rustix::process::Signal;

use crate::harbour::Harbour;

const IMPORT: &str = "import fleet/amendments";

/// Rotates every key, and gives shore the new rollout key. Returns the new release key's file.
fn rotate(harbour: &mut Harbour, export: &str) -> String {
    harbour.at_shore(&format!("export {export} --records-only"));
    let said = harbour.ok(&format!("rotate root release rollout --fleet fleet --records {export}"));
    let file = |role: &str| {
        said.split_whitespace().find(|word| word.starts_with(role)).unwrap().trim_end_matches('.')
    };
    fs::copy(
        harbour.path(file("fleet/rollout")),
        harbour.path("shore/identity").join(&file("fleet/rollout")[6..]),
    )
    .unwrap();
    harbour.stop("shore", Signal::TERM);
    harbour.start("shore");
    harbour.at_shore(IMPORT);
    file("fleet/release").into()
}

fn release_with(harbour: &Harbour, version: u32, key: &str) {
    harbour.write_model(version);
    harbour.at_shore(&format!("publish model{version} --version {version} --key {key}"));
    harbour.at_shore(&format!("stage {version} --percent 100"));
}

#[test]
fn a_boat_that_slept_and_a_boat_that_was_wiped_catch_up_through_rotations_and_revocations() {
    let mut harbour = Harbour::new(&["auk", "brant", "coot", "dunlin"]);
    harbour.copy("auk/data", "as-provisioned");
    ["shore", "auk", "brant"].iter().for_each(|station| harbour.start(station));
    harbour.release(2);
    harbour.wait_running("brant", 2);
    harbour.stop("brant", Signal::KILL);

    for (version, stolen) in [(3, "dunlin"), (4, "coot")] {
        harbour.ok(&format!("revoke {stolen} --fleet fleet"));
        let key = rotate(&mut harbour, &format!("records{version}"));
        harbour.vouch();
        release_with(&harbour, version, &key);
    }
    harbour.stop("auk", Signal::KILL);
    fs::remove_dir_all(harbour.path("auk/data")).unwrap();
    harbour.copy("as-provisioned", "auk/data");
    ["auk", "brant"].iter().for_each(|boat| harbour.start(boat));
    harbour.wait_running("auk", 4);
    harbour.wait_running("brant", 4);
    assert_eq!(harbour.status("brant")["epoch"], 3);

    // The newest rollout key reaches back to a release of the first epoch.
    (2..=4).for_each(|version| drop(harbour.at_shore(&format!("rollback {version}"))));
    harbour.wait_running("brant", 1);
}

#[test]
fn a_revoked_boat_gets_no_later_model_and_a_boat_enrolled_afterwards_does() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.ok("revoke brant --fleet fleet");
    harbour.ok(&format!("{IMPORT} --config auk/driftnet.toml"));
    harbour.wait_until("shore hears", || harbour.status("shore")["amendments"] == 1);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.wait_for("brant", "heard_stage", 2);
    assert_eq!(harbour.status("brant")["shut_out"], true);

    // The new boat takes the revoked one's place in the line, and learns the frame key over the air.
    harbour.ok("enrol --fleet fleet --out . coot");
    harbour.at_shore(IMPORT);
    harbour.publish(3);
    harbour.wait_for("auk", "delivered", 3);
    harbour.wait_for("brant", "heard_release", 3);
    assert_eq!(harbour.events("brant", "progress").len(), 0);
    harbour.stop("brant", Signal::TERM);
    harbour.copy("brant/driftnet.toml", "coot/driftnet.toml");
    harbour.start("coot");
    harbour.wait_running("coot", 2);
    let staged = harbour.at_shore("stage 3 --percent 99");
    assert!(staged.contains("auk") && staged.contains("coot") && !staged.contains("brant"), "{staged}");
    harbour.refused("revoke brant --fleet fleet", &["revoked already"]);
    harbour.refused("enrol --fleet fleet --out again brant", &["already"]);
}

#[test]
fn a_stolen_shore_is_replaced() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.ok("export records --records-only --config auk/driftnet.toml");
    harbour.ok("revoke shore --fleet fleet");
    harbour.ok("rotate rollout --fleet fleet --records records");
    harbour.ok(&format!("{IMPORT} --config auk/driftnet.toml"));
    harbour.wait_until("the old shore hears", || harbour.status("shore")["amendments"] == 2);
    assert_eq!(harbour.status("shore")["shut_out"], true);
    harbour.refused("stage 2 --percent 100 --config shore/driftnet.toml", &["rotated"]);

    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("new-shore --fleet fleet --out shore");
    harbour.configure("shore", "");
    harbour.start("shore");
    harbour.wait_for("shore", "built", 2);
    harbour.release(3);
    harbour.wait_running("auk", 3);
}

/// Or it would believe retired keys until it met the fleet, and shore would send models under a key that a thief has.
#[test]
fn a_new_station_knows_the_amendments_that_were_made_before_it() {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    harbour.ok("revoke brant --fleet fleet");
    harbour.ok("enrol --fleet fleet --out . coot");
    harbour.copy("brant/driftnet.toml", "coot/driftnet.toml");
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("new-shore --fleet fleet --out shore");
    harbour.configure("shore", "");
    for (station, amendments) in [("coot", 1), ("shore", 2)] {
        harbour.start(station);
        assert_eq!(harbour.status(station)["amendments"], amendments, "{station}");
    }
}

#[test]
fn a_boat_that_missed_a_rotation_says_how_to_make_it_take_the_new_key() {
    let harbour = Harbour::running(&["auk"]);
    harbour.publish(2);
    harbour.wait_for("auk", "heard_release", 2);
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate --fleet fleet --records records rollout");
    let files = fs::read_dir(harbour.path("fleet")).unwrap().map(|file| file.unwrap().file_name());
    let key = files.flat_map(|name| name.into_string()).find(|name| name.starts_with("rollout-")).unwrap();
    harbour.refused(&format!("rollback 2 --key fleet/{key} --config auk/driftnet.toml"), &["import"]);
}

#[test]
fn retired_keys_sign_nothing_new() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.write_model(2);
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key --out early");
    rotate(&mut harbour, "records");
    harbour.refused("import early --config shore/driftnet.toml", &["did not keep it"]);
    let publish = "publish model2 --version 2 --key fleet/release.key --config shore/driftnet.toml";
    harbour.refused(publish, &["retired"]);
}

#[test]
fn a_release_is_withdrawn_only_on_purpose() {
    let harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.release(3);
    harbour.wait_running("auk", 3);
    harbour.at_shore("export records --records-only");
    harbour.refused("rotate release --fleet fleet --records records --withdraw 9", &["version 9"]);
    harbour.ok("rotate release --fleet fleet --records records --withdraw 2 --withdraw 3");
    harbour.refused(&format!("{IMPORT} --config shore/driftnet.toml"), &["version 3, 2", "--withdraw"]);
    harbour.at_shore(&format!("{IMPORT} --withdraw"));
    harbour.wait_running("auk", 1);
}

#[test]
fn shore_signs_a_voided_stage_again_though_the_rotation_comes_by_radio() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.stop("brant", Signal::TERM);
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 50 --pin auk");
    harbour.at_shore("export records --records-only");
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_until("auk has both stages", || harbour.count("auk", "heard_stage", 2) == 2);
    harbour.ok("rotate release --fleet fleet --records records");

    // A boat cannot tell shore's stages from a thief's.
    let warnings = harbour.warnings(&format!("{IMPORT} --config auk/driftnet.toml"));
    assert!(warnings.contains("voided the stage of version 2 to 100%"), "{warnings}");
    harbour.wait_until("shore has the rotation", || harbour.status("shore")["amendments"] == 1);
    harbour.wait_staged(2, 100.0);
    assert!(!harbour.at_shore("status").contains("ALERT"));
    harbour.start("brant");
    harbour.wait_running("brant", 2);
}

#[test]
fn a_voided_stage_that_shore_cannot_sign_again_raises_an_alert() {
    let harbour = Harbour::running(&["auk"]);
    harbour.publish(2);
    harbour.at_shore("export records --records-only");
    harbour.at_shore("stage 2 --percent 100");
    harbour.ok("rotate rollout --fleet fleet --records records");
    harbour.at_shore(IMPORT);
    assert!(harbour.at_shore("status").contains("ALERT: a rotation has voided a stage of version 2"));
    harbour.refused("rollout 2 wait --config shore/driftnet.toml", &["voided"]);
}

#[test]
fn a_retired_root_licenses_no_new_key_and_a_revoked_shore_loses_its_licence() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.at_shore("export records --records-only");
    let retired = Secret::from_text(&harbour.read("fleet/root.key")).unwrap();
    let read = |file, known: Option<Ledgers>| {
        let trust = known.as_ref().map(|ledger| ledger.trust().clone());
        BundleReader::new(fs::File::open(harbour.path(file)).unwrap(), trust)
            .unwrap()
            .merge_into(known)
            .unwrap()
    };
    let amended = |line| {
        harbour.ok(line);
        read("fleet/amendments", Some(read("records", None))).trust().clone()
    };
    let [of_shore, of_auk] =
        ["shore", "auk"].map(|station| fs::read(harbour.path(station).join("identity/licence")).unwrap());

    let trust = amended("rotate root --fleet fleet --records records");
    assert!(Licence::verify(&of_shore, &trust).is_ok() && Licence::verify(&of_auk, &trust).is_ok());
    for station in [0, 1, 2].map(BoatId) {
        let forged = Licence { station, key: Secret::from_seed([7; 32]).public() }.sign(&retired, &trust);
        assert!(Licence::verify(&forged, &trust).is_err());
    }
    harbour.at_shore(IMPORT);
    assert_eq!(harbour.status("shore")["fleet"]["boats"].as_array().unwrap().len(), 1);

    let trust = amended("revoke shore --fleet fleet");
    assert!(Licence::verify(&of_shore, &trust).is_err() && Licence::verify(&of_auk, &trust).is_ok());
}

/// X2. The far boat hears shore's questions through the near one, which also reminds a new start of shore of their numbers.
#[test]
fn a_shore_that_was_not_given_the_new_rollout_key_follows_a_far_boats_restarts() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    let report = |harbour: &Harbour| harbour.status("shore")["fleet"]["boats"][1]["report"].clone();
    harbour.wait_until("brant names a list", || report(&harbour)["stamp"]["number"].as_u64() > Some(0));
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate rollout --fleet fleet --records records");
    harbour.ok(&format!("{IMPORT} --config auk/driftnet.toml"));
    for station in ["shore", "brant"] {
        harbour.wait_until("it hears of the rotation", || harbour.status(station)["amendments"] == 1);
    }
    for shore_restarts in [false, true] {
        let before = report(&harbour);
        for station in ["shore", "brant"].into_iter().skip((!shore_restarts).into()) {
            harbour.stop(station, Signal::KILL);
            harbour.start(station);
        }
        harbour.wait_until("shore shows the new start, which has answered", || {
            let now = report(&harbour);
            now["boot"] != before["boot"]
                && now["stamp"]["number"].as_u64() > Some(0)
                && now["stamp"]["shore_boot"] != before["stamp"]["shore_boot"]
        });
    }
}

#[test]
fn a_boat_enrolled_after_a_rotation_starts_with_both_places_empty() {
    let mut harbour = Harbour::running(&["auk"]);
    rotate(&mut harbour, "records");
    harbour.ok("enrol --fleet fleet --out . coot");
    harbour.copy("auk/driftnet.toml", "coot/driftnet.toml");
    fs::remove_dir_all(harbour.path("coot/data")).unwrap();
    fs::create_dir(harbour.path("coot/data")).unwrap();
    let said = harbour.run("recover --config coot/driftnet.toml").stderr;
    assert!(!String::from_utf8_lossy(&said).contains("no readable charter"), "it cannot start");
}
