//! What a rotation or a declaration leaves out stays used and forbidden, and holds up no rollback.

use std::{
    fs,
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    a_withdrawal_counts_as_a_recall::{publish_with_the_new_key, rotate_and_free},
    api::paced_relay,
    harbour::Harbour,
};

const SHORE: &str = "--config shore/driftnet.toml";
const ROTATE: &str = "rotate --fleet fleet --records records --json";

fn shore_alone() -> Harbour {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    harbour.start("shore");
    harbour
}

fn json(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

fn assert_version_2_is_remembered(harbour: &Harbour, key: &str) {
    harbour.write_model(3);
    harbour.refused(
        &format!("publish model2 --key {key} {SHORE}"),
        &["very bytes of version 2", "only version 2 had"],
    );
    harbour.refused(&format!("publish model3 --version 2 --yes --key {key} {SHORE}"), &["used twice"]);
    assert!(harbour.at_shore(&format!("publish model3 --key {key}")).contains("Signed version 3."));
}

#[test]
fn a_withdrawn_number_stays_used_and_its_rolled_back_bytes_are_asked_about() {
    let harbour = shore_alone();
    harbour.publish(2);
    harbour.at_shore("rollback 2");
    harbour.at_shore("export records --records-only");
    let rotated = json(&harbour.ok(&format!("{ROTATE} release --withdraw unstaged")));
    harbour.at_shore("import fleet/amendments");
    assert_version_2_is_remembered(&harbour, rotated["keys"]["release"].as_str().unwrap());
}

#[test]
fn even_if_the_release_came_after_the_export() {
    let harbour = Harbour::running(&["auk"]);
    harbour.at_shore("export records --records-only");
    harbour.release(2);
    harbour.at_shore("rollback 2 --out rollback");
    harbour.at_shore("import rollback");
    harbour.ok(&format!("{ROTATE} root"));
    harbour.at_shore("import fleet/amendments");
    assert_version_2_is_remembered(&harbour, "fleet/release.key");
    harbour.at_shore("import rollback");
}

#[test]
fn withdrawing_a_thiefs_release_is_no_consent_to_lose_a_later_one() {
    for is_rolled_back in [false, true] {
        let harbour = shore_alone();
        harbour.publish(2);
        if is_rolled_back {
            harbour.at_shore("rollback 2");
        }
        harbour.at_shore("export records --records-only");
        harbour.publish(3);
        harbour.ok(&format!("{ROTATE} release --withdraw 2"));
        let import = "import fleet/amendments --withdraw";
        harbour.refused(&format!("{import} {SHORE}"), &["version 3", "--withdraw-unnamed"]);
        assert_eq!(harbour.status("shore")["releases"][0]["version"], 3);
        harbour.at_shore(&format!("{import} --withdraw-unnamed"));
        assert_eq!(harbour.status("shore")["releases"][0]["version"], 1);
    }
}

#[test]
fn nor_to_lose_a_later_stage() {
    let harbour = Harbour::running(&["auk"]);
    (2..=3).for_each(|version| harbour.publish(version));
    harbour.at_shore("export records --records-only");
    harbour.at_shore("stage 2 --percent 100");
    harbour.ok(&format!("{ROTATE} release --withdraw 3"));
    harbour.at_shore("import fleet/amendments --withdraw");
    harbour.wait_staged(2, 100.0);
}

#[test]
fn a_rollback_is_not_confirmed_while_a_later_release_has_its_number() {
    let harbour = shore_alone();
    harbour.publish(2);
    harbour.at_shore("rollback 2 --out rollback");
    harbour.at_shore("export records --records-only");
    rotate_and_free(&harbour, "records", &[2]);
    harbour.at_shore("import fleet/amendments --withdraw");
    publish_with_the_new_key(&harbour, 2);
    harbour.refused(&format!("import rollback {SHORE}"), &["driftnet rollback 2"]);
}

#[test]
fn no_number_is_kept_that_leaves_none_to_publish() {
    let harbour = shore_alone();
    harbour.write_model(2);
    harbour.at_shore("publish model2 --version 4294967295 --key fleet/release.key --yes");
    harbour.at_shore("rollback 4294967295");
    harbour.at_shore("export records --records-only");
    harbour.refused(&format!("{ROTATE} root"), &["--withdraw default:4294967295-"]);
    harbour.ok(&format!("{ROTATE} root --withdraw default:4294967295-"));
    harbour.at_shore("import fleet/amendments");
    harbour.publish(3);
}

/// Auk is off, so brant hears nothing of shore.
#[test]
fn an_island_takes_a_rollback_with_the_withdrawal_that_it_missed() {
    let mut harbour = shore_alone();
    harbour.start("brant");
    harbour.publish(2);
    harbour.publish(3);
    harbour.at_shore("export records --records-only");
    harbour.ok("import records --config brant/driftnet.toml");
    harbour.ok(&format!("{ROTATE} release --withdraw 3"));
    harbour.at_shore("import fleet/amendments --withdraw");
    harbour.at_shore("rollback 2 --out rollback");
    harbour.ok("import rollback --config brant/driftnet.toml");
    let newest = &harbour.status("brant")["releases"][0];
    assert!(newest["version"] == 2 && newest["rolled_back"] == true, "{newest}");
}

#[test]
fn a_rollback_is_taken_though_a_label_has_changed_since() {
    let harbour = shore_alone();
    let label = |boat| {
        harbour.ok(&format!("label {boat} --add gpu --fleet fleet"));
        harbour.at_shore("import fleet/amendments");
    };
    label("auk");
    harbour.publish(2);
    harbour.at_shore("rollback 2 --out rollback");
    label("brant");
    harbour.at_shore("import rollback");
    assert_eq!(harbour.status("shore")["releases"][0]["rolled_back"], true);
}

#[test]
fn a_stage_that_was_repeated_for_more_boats_is_signed_again() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.stop("brant", Signal::TERM);
    harbour.publish(2);
    for (boat, export) in [("auk", "records"), ("brant", "later")] {
        harbour.ok(&format!("label {boat} --add gpu --fleet fleet"));
        harbour.at_shore("import fleet/amendments");
        harbour.at_shore("stage 2 --percent 100 --only gpu");
        harbour.at_shore(&format!("export {export} --records-only"));
    }
    harbour.ok(&format!("{ROTATE} release"));
    harbour.at_shore("import fleet/amendments");
    harbour.wait_until("auk has the rotation", || harbour.status("auk")["amendments"] == 1);
    harbour.start("brant");
    harbour.wait_running("brant", 2);
}

#[test]
fn the_stage_of_a_release_that_is_no_longer_recent_is_kept() {
    let mut harbour = Harbour::empty(&["auk"]);
    harbour.write_model(1);
    harbour.ok("new-fleet fleet --model model1 --history 16");
    harbour.ok("enrol --fleet fleet --out . auk --label ice");
    harbour.ok("new-shore --fleet fleet --out shore");
    ["shore", "auk"].iter().for_each(|station| harbour.configure(station, ""));
    harbour.start_all();
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 100 --only ice");
    (3..=18).for_each(|version| harbour.publish(version));
    harbour.at_shore("export records --records-only");
    harbour.ok(&format!("{ROTATE} release"));
    harbour.at_shore("import fleet/amendments");
    let second = &harbour.status("shore")["releases"][16];
    assert!(second["version"] == 2 && second["staged_percent"] == 100.0, "{second}");
}

/// Returns the track's key.
fn add_sorter(harbour: &Harbour) -> String {
    let made = json(&harbour.ok("new-track sorter --fleet fleet --model model1 --own-key --json"));
    harbour.at_shore("import fleet/sorter.track");
    made["key"].as_str().unwrap().into()
}

#[test]
fn unstaged_is_about_every_track() {
    let harbour = shore_alone();
    add_sorter(&harbour);
    harbour.publish(2);
    harbour.at_shore("export records --records-only");
    let rotated = json(&harbour.ok(&format!("{ROTATE} release --track sorter --withdraw unstaged")));
    assert_eq!(rotated["live"].to_string(), "[1]");
}

#[test]
fn no_tracks_key_outlives_a_stolen_fleet_folder() {
    let harbour = shore_alone();
    let old = add_sorter(&harbour);
    harbour.at_shore("export records --records-only");
    let rotated = json(&harbour.ok(&format!("{ROTATE} root release")));
    harbour.at_shore("import fleet/amendments");
    harbour.write_model(2);
    harbour.refused(&format!("publish model2 --track sorter --key {old} {SHORE}"), &["not the key in force"]);
    let new = rotated["track_keys"]["sorter"].as_str().unwrap();
    harbour.at_shore(&format!("publish model2 --track sorter --key {new}"));
}

#[test]
fn a_tracks_outside_key_stays_though_its_file_has_moved() {
    let harbour = shore_alone();
    let outside =
        format!("--release-public kms.pub --release-signer {}", harbour.make_signing_command("kms"));
    let made = json(&harbour.ok(&format!("new-track sonar --fleet fleet --model model1 --json {outside}")));
    harbour.at_shore("import fleet/sonar.track");
    std::fs::rename(harbour.path(made["key"].as_str().unwrap()), harbour.path("sonar.key")).unwrap();
    std::fs::rename(harbour.path(add_sorter(&harbour)), harbour.path("sorter.key")).unwrap();
    harbour.at_shore("export records --records-only");
    let replaced = &json(&harbour.ok(&format!("{ROTATE} root release")))["track_keys"];
    assert!(replaced["sonar"].is_null() && replaced["sorter"].is_string(), "{replaced}");
    harbour.at_shore("import fleet/amendments");
    harbour.write_model(2);
    harbour.at_shore("publish model2 --track sonar --key sonar.key");
}

#[test]
fn no_certificate_outlives_a_stolen_shore() {
    let harbour = Harbour::new(&["auk"]);
    harbour.ok("certify shore --host 127.0.0.1 --fleet fleet --out before");
    harbour.ok("revoke shore --fleet fleet");
    harbour.ok("certify shore --host 127.0.0.1 --fleet fleet --out after");
    for authority in ["backhaul-ca", "etcd-ca"] {
        let [old, new] = ["retired", "key"].map(|it| harbour.read(&format!("fleet/{authority}.{it}")));
        assert!(!old.is_empty() && !new.is_empty() && old != new, "{authority}");
    }
}

#[test]
fn a_refused_new_shore_leaves_no_name_behind() {
    let harbour = Harbour::new(&["auk"]);
    std::fs::rename(harbour.path("fleet/root.key"), harbour.path("root.key")).unwrap();
    harbour.refused("new-shore --fleet fleet --name shore-west --out west", &["root.key"]);
    harbour.copy("root.key", "fleet/root.key");
    assert!(!harbour.ok("new-shore --fleet fleet --out another").contains("one of several"));
}

#[test]
fn a_spoilt_retired_key_blocks_no_rollback() {
    let mut harbour = shore_alone();
    harbour.publish(2);
    harbour.at_shore("export records --records-only");
    let rotated = json(&harbour.ok(&format!("{ROTATE} rollout")));
    harbour.copy(rotated["keys"]["rollout"].as_str().unwrap(), "shore/identity");
    harbour.at_shore("import fleet/amendments");
    harbour.stop("shore", rustix::process::Signal::TERM);
    std::fs::write(harbour.path("shore/identity/rollout.key"), [0; 64]).unwrap();
    harbour.start("shore");
    harbour.at_shore("rollback 2");
}

#[test]
fn a_release_that_was_signed_elsewhere_after_the_export_is_remembered() {
    let harbour = shore_alone();
    harbour.at_shore("export records --records-only");
    harbour.write_model(2);
    harbour.copy("fleet", "signer");
    harbour
        .at_shore("publish model2 --key signer/release.key --records records --base-model model1 --out two");
    harbour.at_shore("import two");
    harbour.at_shore("rollback 2");
    harbour.ok(&format!("{ROTATE} root"));
    harbour.at_shore("import fleet/amendments");
    harbour.refused(&format!("publish model2 --key fleet/release.key {SHORE}"), &["very bytes of version 2"]);
}

#[test]
fn a_rollback_after_the_export_is_remembered_even_if_it_comes_home_after_the_rotation() {
    for imports in [["rollback", "fleet/amendments"], ["fleet/amendments --withdraw", "rollback"]] {
        let harbour = shore_alone();
        harbour.publish(2);
        harbour.at_shore("export records --records-only");
        harbour.ok(&format!("{ROTATE} root --withdraw unstaged"));
        harbour.at_shore("rollback 2 --out rollback");
        imports.iter().for_each(|file| _ = harbour.at_shore(&format!("import {file}")));
        assert_version_2_is_remembered(&harbour, "fleet/release.key");
    }
}

#[test]
fn no_draft_hides_another_with_its_number() {
    let harbour = shore_alone();
    harbour.at_shore("export records --records-only");
    for model in [2, 3] {
        harbour.write_model(model);
        harbour.at_shore(&format!("publish model{model} --key fleet/release.key --out draft{model}"));
    }
    harbour.ok(&format!("{ROTATE} root"));
    harbour.at_shore("import fleet/amendments");
    for model in [2, 3] {
        harbour.refused(&format!("publish model{model} --key fleet/release.key {SHORE}"), &["of version 2"]);
    }
}

#[test]
fn an_upload_that_crosses_a_rotation_is_refused_and_leaves_no_trace() {
    let harbour = Harbour::with_api(&["auk"]);
    harbour.write_model_with_head(2, 1_000_000);
    harbour.at_shore("export records --records-only");
    harbour.ok(&format!("{ROTATE} root"));
    let ((tell, halfway), (go_on, wait)) = (mpsc::channel(), mpsc::channel::<()>());
    let wait = Arc::new(Mutex::new(wait));
    let url = paced_relay(harbour.api_address("shore"), move |sent| {
        if sent > 400_000 {
            _ = (tell.send(()), wait.lock().unwrap().recv());
        }
    });
    let (ci, line) = (harbour.holder("ci", "release"), "publish model2 --key fleet/release.key");
    thread::scope(|scope| {
        scope.spawn(|| ci.at(&url).refused(line, "rotated while"));
        halfway.recv().unwrap();
        // Shore must have begun to read the bundle.
        thread::sleep(Duration::from_secs(5));
        harbour.at_shore("import fleet/amendments");
        drop(go_on);
    });
    assert!(!harbour.at_shore("status --audit").contains("published"));
    assert!(ci.ok(line).contains("Signed version 2."));
}

#[test]
fn a_stage_that_changed_what_is_watched_is_signed_again() {
    let harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.at_shore("export records --records-only");
    harbour.at_shore("stage 2 --percent 100 --drop 0.04");
    harbour.ok(&format!("{ROTATE} release"));
    let watched = || harbour.status("shore")["fleet"]["trial"]["watch"].clone();
    let before = watched();
    assert!(before.is_object());
    harbour.at_shore("import fleet/amendments");
    harbour.wait_until("the drop is as it was last named", || watched() == before);
}

#[test]
fn a_spoilt_copy_of_the_new_rollout_key_is_noticed_before_the_rotation() {
    let mut harbour = shore_alone();
    harbour.publish(2);
    harbour.at_shore("export records --records-only");
    let key =
        harbour.read(json(&harbour.ok(&format!("{ROTATE} rollout")))["keys"]["rollout"].as_str().unwrap());
    let import = format!("import fleet/amendments {SHORE}");
    for copy in [&key[..20], &key] {
        fs::write(harbour.path("shore/identity/rollout-new.key"), copy).unwrap();
        harbour.stop("shore", Signal::TERM);
        harbour.start("shore");
        if copy != key {
            harbour.refused(&import, &["rollout-new.key"]);
        }
    }
    harbour.ok(&import);
    harbour.at_shore("rollback 2");
}

pub fn shore_with_a_short_history() -> Harbour {
    let mut harbour = Harbour::empty(&["auk"]);
    harbour.write_model(1);
    harbour.ok("new-fleet fleet --model model1 --history 16");
    harbour.ok("enrol --fleet fleet --out . auk");
    harbour.ok("new-shore --fleet fleet --out shore");
    harbour.configure("shore", "");
    harbour.start("shore");
    harbour
}

#[test]
fn a_number_that_was_skipped_as_withdrawn_is_not_taken_for_a_forgotten_one() {
    let harbour = shore_with_a_short_history();
    harbour.publish(2);
    harbour.at_shore("export records --records-only");
    harbour.ok(&format!("{ROTATE} root --withdraw 2"));
    harbour.at_shore("import fleet/amendments --withdraw");
    (3..=20).for_each(|version| harbour.publish(version));
    harbour.at_shore("export later --records-only");
    harbour.ok("rotate root --fleet fleet --records later");
}

/// Another computer publishes version 2, so at first only shore's list has it.
#[test]
fn nor_is_one_that_was_published_after_the_rotations_export() {
    let harbour = shore_with_a_short_history();
    harbour.at_shore("export records --records-only");
    std::fs::create_dir(harbour.path("elsewhere")).unwrap();
    harbour.copy("fleet/release.key", "elsewhere/release.key");
    harbour.write_model(2);
    harbour.at_shore("publish model2 --key elsewhere/release.key");
    harbour.ok(&format!("{ROTATE} root"));
    harbour.at_shore("import fleet/amendments --withdraw --withdraw-unnamed");
    (3..=20).for_each(|version| harbour.publish(version));
    harbour.at_shore("export later --records-only");
    harbour.ok("rotate root --fleet fleet --records later");
}

/// Auk is off, so brant hears nothing of shore.
#[test]
fn an_islands_rollback_comes_home_beside_a_delta_that_was_withdrawn() {
    let mut harbour = shore_alone();
    harbour.start("brant");
    harbour.publish(2);
    harbour.publish(3);
    harbour.at_shore("export records");
    harbour.at_shore("rollback 2 --out rollback");
    harbour.ok(&format!("{ROTATE} release --withdraw 3"));
    harbour.at_shore("import fleet/amendments --withdraw");
    for line in ["import records", "import rollback", "export island"] {
        harbour.ok(&format!("{line} --config brant/driftnet.toml"));
    }
    harbour.at_shore("import island");
    let newest = &harbour.status("shore")["releases"][0];
    assert!(newest["version"] == 2 && newest["rolled_back"] == true, "{newest}");
}

#[test]
fn and_is_remembered_if_the_very_release_was_withdrawn() {
    let mut harbour = shore_alone();
    harbour.start("brant");
    harbour.publish(2);
    harbour.at_shore("export records");
    harbour.at_shore("rollback 2 --out rollback");
    let rotated = json(&harbour.ok(&format!("{ROTATE} release --withdraw 2")));
    harbour.at_shore("import fleet/amendments --withdraw");
    for line in ["import records", "import rollback", "export island"] {
        harbour.ok(&format!("{line} --config brant/driftnet.toml"));
    }
    harbour.at_shore("import island");
    assert_version_2_is_remembered(&harbour, rotated["keys"]["release"].as_str().unwrap());
}

#[test]
fn an_older_order_for_every_track_ends_no_later_hold() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.wait_running("auk", 1);
    harbour.at_shore("hold 0s --all --wait --timeout 2m");
    harbour.at_shore("hold 6h auk --track default --wait --timeout 2m");
    harbour.at_shore("export records --records-only");
    let rotated = json(&harbour.ok(&format!("{ROTATE} rollout")));
    harbour.copy(rotated["keys"]["rollout"].as_str().unwrap(), "shore/identity");
    harbour.stop("shore", Signal::TERM);
    harbour.start("shore");
    // The later order must have left shore's lists, or the boat would take that under the new key first.
    harbour.wait_until("auk has answered", || {
        harbour.status("shore")["fleet"]["boats"][0]["hold"]["confirmed"] == true
    });
    harbour.at_shore("import fleet/amendments");
    let orders = || harbour.events("auk", "heard_hold").iter().filter(|it| it["track"] != "sorter").count();
    add_sorter(&harbour);
    harbour.wait_until("auk has confirmed the older order on the new track", || {
        harbour.status("shore")["tracks"]["sorter"]["fleet"]["boats"][0]["report"]["health"]["shore_hold"]
            .is_u64()
    });
    assert_eq!(orders(), 2, "the default track took an order again");
    assert!(harbour.status("auk")["held_for_s"].as_u64() > Some(5 * 3600));
}

#[test]
fn nor_does_one_from_a_backup() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.wait_running("auk", 1);
    harbour.at_shore("hold 0s auk --wait --timeout 2m");
    harbour.at_shore("backup copy");
    harbour.at_shore("hold 6h auk --wait --timeout 2m");
    harbour.at_shore("export records --records-only");
    let rotated = json(&harbour.ok(&format!("{ROTATE} rollout")));
    harbour.stop("shore", Signal::KILL);
    harbour.stop("auk", Signal::TERM);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore copy --out shore");
    harbour.copy(rotated["keys"]["rollout"].as_str().unwrap(), "shore/identity");
    harbour.start("shore");
    harbour.at_shore("import fleet/amendments");
    harbour.start("auk");
    // The request for the log comes in a list under the new key, as the old order would.
    harbour.at_shore("logs auk --timeout 2m");
    assert!(harbour.status("auk")["held_for_s"].as_u64() > Some(5 * 3600));
}

#[test]
fn an_island_passes_over_the_deltas_of_releases_that_it_has_forgotten() {
    let mut harbour = shore_with_a_short_history();
    harbour.configure("auk", "");
    harbour.start("auk");
    (2..=22).for_each(|version| harbour.release(version));
    harbour.wait_running("auk", 22);
    harbour.wait_until("auk has forgotten version 2", || {
        harbour.status("auk")["releases"].as_array().unwrap().iter().all(|it| it["version"] != 2)
    });
    harbour.stop("auk", Signal::TERM);
    harbour.release(23);
    harbour.at_shore("export everything");
    harbour.stop("shore", Signal::TERM);
    harbour.start("auk");
    harbour.ok("import everything --config auk/driftnet.toml");
    harbour.wait_running("auk", 23);
}
