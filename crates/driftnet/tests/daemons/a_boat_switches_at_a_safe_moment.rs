//! The command `may_switch`, and its waiver.

use std::{fs, process::Command};

use serde_json::json;

use crate::harbour::Harbour;

#[test]
fn a_boat_waits_for_a_yes_or_an_admins_waiver_and_reverts_without_either() {
    let mut harbour = Harbour::new(&["auk", "brant", "coot"]);
    harbour.open_api("shore", "");
    let asks = "may_switch = 'echo $DRIFTNET_VERSION >> asked; test -e moored'";
    harbour.configure("auk", &format!("[detector]\ncheck = 'echo $DRIFTNET_VERSION >> checked'\n{asks}"));
    harbour.configure("brant", "[detector]\nmay_switch = 'echo no gpsd >&2; exit 3'");
    harbour.start_all();
    ["auk", "brant"].iter().for_each(|boat| harbour.wait_running(boat, 1));
    harbour.release(2);
    harbour.wait_running("coot", 2);
    harbour.wait_until("auk has asked again", || harbour.read("auk/asked").starts_with("2\n2\n"));
    harbour.wait_until("shore says who waits, and who cannot", || {
        let status = harbour.at_shore("status");
        status.contains("when last heard: auk, brant.") && status.contains("has no `may_switch`: coot.")
    });
    let boats = harbour.at_shore("status --boats");
    assert!(
        boats.contains("safe moment to switch to 2") && boats.contains("`may_switch` had put it off for"),
        "{boats}"
    );
    assert!(harbour.ok("status --config auk/driftnet.toml").contains("`may_switch` says \"not now\""));
    assert!(
        harbour.read("brant/log").contains("no gpsd") && !harbour.read("auk/log").contains("command failed")
    );

    let [pipeline, admin] = ["release", "admin"].map(|role| harbour.holder(role, role));
    assert_eq!(pipeline.curl("POST /v1/order", &json!({ "Waive": [2, ["brant"]] }).to_string()).0, 403);
    pipeline.refused("waive 2 brant", "admin");
    admin.refused("waive 2 dodo", "no boat is named");
    assert!(harbour.is_current("auk", 1) && harbour.is_current("brant", 1));
    assert_eq!(admin.curl("POST /v1/releases/2/waive", r#"{"boats": ["brant"]}"#).0, 204);
    harbour.wait_running("brant", 2);
    assert!(harbour.at_shore("status --audit").contains("`may_switch` waived on 1 boat by the operator"));

    harbour.wait_for("auk", "heard_waiver", 2);
    assert!(harbour.is_current("auk", 1));
    fs::write(harbour.path("auk/moored"), "").unwrap();
    harbour.wait_running("auk", 2);
    assert_eq!(harbour.read("auk/checked"), "2\n");

    fs::remove_file(harbour.path("auk/moored")).unwrap();
    harbour.at_shore("rollback 2");
    ["auk", "brant"].iter().for_each(|boat| harbour.wait_running(boat, 1));
}

#[test]
fn the_recipe_for_may_switch_says_yes_only_to_what_it_has_read() {
    for text in [include_str!("../../../../docs/detectors.md"), driftnet_host::config::STARTER] {
        let recipe = text.split("may_switch = \"").nth(1).unwrap().split('"').next().unwrap();
        let survey = tempfile::tempdir().unwrap();
        let recipe = recipe.replace("/run/survey", survey.path().to_str().unwrap());
        let answer = || Command::new("sh").args(["-c", &recipe]).output().unwrap().status.code();
        assert!(answer() > Some(1), "it does not fail when it finds nothing");
        for (state, code) in [("on-line\n", 1), ("turning\n", 0)] {
            fs::write(survey.path().join("state"), state).unwrap();
            assert_eq!(answer(), Some(code));
        }
    }
}
