//! A rollback tells how many boats revert and which live versions are built on it, and its stage stays on record.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harbour::Harbour;

fn wait_reported(harbour: &Harbour, versions: &[u32]) {
    harbour.wait_until(&format!("shore knows that its boats run {versions:?}"), || {
        let boats = harbour.status("shore")["fleet"]["boats"].clone();
        versions.iter().enumerate().all(|(at, &version)| boats[at]["report"]["state"]["running"] == version)
    });
}

#[test]
fn it_claims_no_revert_of_boats_that_run_a_version_built_on_it() {
    let harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.publish(3);
    harbour.release(4);
    wait_reported(&harbour, &[4]);
    harbour.at_shore("rollback 3");
    for order in ["rollback 2", "rollout 2 abort"] {
        let said = harbour.at_shore(order);
        assert!(said.contains("No boat last said that it runs this version.\n"), "{said}");
        assert!(
            said.contains("Version 4 is built on version 2, and stays live. Boats that run it: 1."),
            "{said}"
        );
        assert!(!said.contains("Version 3") && !said.contains("revert"), "{said}");
    }
}

#[test]
fn it_counts_the_boats_that_run_it_apart_from_those_that_may() {
    let mut harbour = Harbour::running(&["auk", "brant", "coot"]);
    harbour.publish(2);
    wait_reported(&harbour, &[1, 1, 1]);
    ["brant", "coot"].iter().for_each(|boat| _ = harbour.stop(boat, Signal::KILL));
    harbour.at_shore("stage 2 --percent 60 --pin auk,brant");
    wait_reported(&harbour, &[2]);
    let said: Value = serde_json::from_str(&harbour.at_shore("rollback 2 --json")).unwrap();
    let boats = json!({ "fleet": 3, "reverting": 1, "may_revert": 1 });
    assert_eq!(said, json!({ "rolled_back": 2, "boats": boats, "built_on_it": [] }));
}

#[test]
fn on_a_boat_it_names_those_versions_and_makes_up_no_count() {
    let harbour = Harbour::running(&["auk"]);
    (2..=3).for_each(|version| harbour.publish(version));
    harbour.wait_for("auk", "heard_release", 3);
    let said = harbour.ok("rollback 2 --key fleet/rollout.key --config auk/driftnet.toml");
    assert!(said.contains("Only shore knows how many") && said.contains("`driftnet rollback 3`"), "{said}");
}

#[test]
fn one_that_is_given_again_at_shore_is_entered_in_the_operators_name() {
    let harbour = Harbour::running(&["auk"]);
    harbour.publish(2);
    harbour.wait_for("auk", "heard_release", 2);
    harbour.ok("rollback 2 --key fleet/rollout.key --config auk/driftnet.toml");
    harbour.wait_for("shore", "heard_rollback", 2);
    harbour.at_shore("rollback 2");
    harbour.at_shore("rollback 2 --key fleet/rollout.key");
    let audit = harbour.status("shore")["fleet"]["audit"].take();
    let is_ordered = |it: &&Value| it["action"]["rolled_back"]["by"] == "operator" && it["who"].is_string();
    assert_eq!(audit.as_array().unwrap().iter().filter(is_ordered).count(), 2, "{audit}");
}
