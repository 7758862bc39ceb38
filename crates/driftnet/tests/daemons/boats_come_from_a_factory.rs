//! Boats are enrolled from a list, and fitted out from one image.

use std::{fs, process::Command};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harbour::Harbour;

/// The boats have only identities, and `image` has all the rest.
fn with_identities(boats: &[&str], list: &str) -> Harbour {
    let harbour = Harbour::empty(boats);
    harbour.write_model(1);
    harbour.ok("new-fleet fleet --model model1");
    harbour.ok("enrol --fleet fleet --out . image");
    fs::remove_dir_all(harbour.path("image/identity")).unwrap();
    fs::write(harbour.path("boats.csv"), list).unwrap();
    harbour.ok("enrol --fleet fleet --out . --csv boats.csv --identity-only --gateway --label new");
    harbour.ok("new-shore --fleet fleet --out shore");
    harbour.configure("shore", "");
    harbour
}

#[test]
fn a_list_gives_each_boat_its_labels_and_a_gateway_needs_no_more_than_its_identity() {
    let mut harbour = with_identities(&["auk", "brant"], "Name;MMSI;Labels\r\nauk;1;orin\r\nbrant;2;\r\n");
    assert_eq!(fs::read_dir(harbour.path("auk")).unwrap().count(), 1);
    harbour.copy("image/data", "auk/data");
    harbour.ok("certify --fleet fleet shore --out shore/identity");
    let [shore, auk, nobody] = ["shore", "auk", "brant"].map(|station| harbour.address(station));
    let radio = |bind| format!("kind = 'links'\nbind = '{bind}'\nneighbours = ['{nobody}']\n[backhaul]");
    harbour.configure_radio("shore", &format!("{}\nlisten = '{shore}'", radio(shore)));
    harbour.configure_radio("auk", &format!("{}\nshores = ['{shore}']", radio(auk)));
    harbour.start("shore");
    harbour.start("auk");
    let fleet = || harbour.status("shore")["fleet"].take();
    harbour.wait_until("the gateway is connected", || fleet()["gateways"] == json!(["auk"]));
    let labels = [1, 2].map(|place| fleet()["boats"][place]["labels"].take());
    assert_eq!(labels, [json!(["new", "orin"]), json!(["new"])]);
}

#[test]
fn a_preloaded_image_has_the_releases_and_rollbacks_without_a_word_from_anyone() {
    let mut harbour = with_identities(&["auk", "brant"], "name\nauk\nbrant\n");
    harbour.copy("image/data", "auk/data");
    harbour.configure("auk", "");
    harbour.start("shore");
    harbour.start("auk");
    harbour.release(2);
    harbour.release(3);
    harbour.at_shore("rollback 3");
    harbour.at_shore("export all");
    harbour.at_shore("rollback 2 --key fleet/rollout.key --out rollback");
    harbour.refused("import all --stopped --config auk/driftnet.toml", &["already running"]);
    ["shore", "auk"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));

    let export = fs::read(harbour.path("all")).unwrap();
    fs::write(harbour.path("cut"), &export[..export.len() - 100]).unwrap();
    for (file, station, hint) in [
        ("cut", "image", "cut short"),
        ("rollback", "image", "only a file from `driftnet export`"),
        ("all", "shore", "this is a shore"),
    ] {
        harbour.refused(&format!("import {file} --stopped --config {station}/driftnet.toml"), &[hint]);
    }
    harbour.ok("import all --stopped --config image/driftnet.toml");
    harbour.copy("image/data", "brant/data");
    harbour.configure("brant", "");
    harbour.start("brant");
    harbour.wait_for("brant", "built", 2);
    assert_eq!(harbour.status("brant")["releases"][0]["rolled_back"], true);
}

#[test]
fn a_boat_knows_its_labels_before_it_has_heard_anyone() {
    let mut harbour = with_identities(&["auk"], "name,labels\nauk,ice\n");
    harbour.copy("image/data", "auk/data");
    harbour.configure("auk", "");
    harbour.start("auk");
    assert_eq!(harbour.status("auk")["labels"], json!(["ice", "new"]));
}

#[test]
fn boats_from_one_image_switch_only_on_the_fleets_word_and_a_preload_must_be_whole() {
    let mut harbour = with_identities(&["auk", "brant", "coot"], "name\nauk\nbrant\ncoot\n");
    harbour.copy("image/data", "auk/data");
    harbour.configure("auk", "");
    harbour.start("shore");
    harbour.start("auk");
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.at_shore("export all");
    harbour.at_shore("export records --records-only");
    ["shore", "auk"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    let halfway = harbour.run("import records --stopped --config image/driftnet.toml");
    let is_told = String::from_utf8_lossy(&halfway.stderr).contains("version 2 cannot be built");
    assert!(halfway.status.code() == Some(8) && is_told, "{halfway:?}");
    harbour.ok("import all --stopped --config image/driftnet.toml");

    for boat in ["brant", "coot"] {
        harbour.copy("image/data", &format!("{boat}/data"));
        harbour.configure(boat, "");
        harbour.start(boat);
    }
    for boat in ["brant", "coot"] {
        harbour.wait_for(boat, "built", 2);
        harbour.wait_until("the sisters agree", || harbour.status(boat)["neighbours_in_step"] == 1);
        assert_eq!(harbour.status(boat)["releases"][0]["allowed"], false);
    }
    harbour.start("auk");
    ["brant", "coot"].iter().for_each(|boat| harbour.wait_running(boat, 2));
    assert_eq!(harbour.count("coot", "built", 2), 1);
}

#[test]
fn a_stopped_boat_in_service_takes_a_rollback_from_an_export_with_no_deltas() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.wait_for("auk", "activated", 2);
    harbour.stop("auk", Signal::TERM);
    harbour.at_shore("rollback 2");
    harbour.release(3);
    harbour.at_shore("export records --records-only");
    let warnings = harbour.warnings("import records --stopped --config auk/driftnet.toml");
    assert!(warnings.contains("version 3 cannot be built"), "{warnings}");
    harbour.refused("guard --config auk/driftnet.toml", &["rolled back"]);
}

#[test]
fn status_shows_one_boats_route_and_what_it_waits_for() {
    let harbour = Harbour::running(&["auk", "brant"]);
    harbour.publish(2);
    let route = "Its route to shore";
    let mut said = String::new();
    harbour.wait_until("brant holds it", || {
        said = harbour.at_shore("status brant");
        said.contains("ago: runs 1, waiting for a stage of 2") && said.contains(route)
    });
    let rows = said.split_once(route).unwrap().1.lines().skip(2);
    assert!(rows.map(|row| row.split_once(' ').unwrap().0).eq(["brant", "auk"]), "{said}");
    let auk: Value = serde_json::from_str(&harbour.at_shore("status auk --json")).unwrap();
    assert_eq!([&auk["route"][0]["name"], &auk["route"][1]], [&json!("auk"), &Value::Null]);
    harbour.refused("status coot --config shore/driftnet.toml", &["shore knows no boat \"coot\""]);
}

#[test]
fn publish_advises_unpacking_a_compressed_file() {
    let harbour = Harbour::running(&["auk"]);
    harbour.write_model_with_head(2, 2_000_000);
    let advice = || harbour.warnings("publish model2 --dry-run --config shore/driftnet.toml");
    assert!(!advice().contains("Unpack it"));
    assert!(Command::new("gzip").arg(harbour.path("model2/weights/head")).status().unwrap().success());
    assert!(advice().contains("inside it: weights/head.gz. Unpack it"), "{}", advice());
}
