//! Two copies of the fleet's folder each sign an amendment for one place, and a boat takes the one that shore has not.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harbour::Harbour;

const REUNITE: &str = "reunite --fleet fleet --records records --other old/amendments";

/// `fleet/` has revoked dunlin. Coot was away, and has taken what `old/` signed by these commands. Auk lies between it and
/// shore, which has published version 2.
fn split_by(commands: &[&str]) -> Harbour {
    let mut harbour = Harbour::new(&["auk", "coot", "brant", "dunlin"]);
    harbour.copy("fleet", "old");
    ["shore", "auk"].iter().for_each(|station| harbour.start(station));
    harbour.publish(2);
    harbour.at_shore("export records --records-only");
    harbour.ok("revoke dunlin --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    harbour.wait_until("auk has the revocation", || harbour.status("auk")["amendments"] == 1);
    harbour.stop("auk", Signal::TERM);
    harbour.start("coot");
    commands.iter().for_each(|line| _ = harbour.ok(&format!("{line} --fleet old")));
    harbour.ok("import old/amendments --config coot/driftnet.toml");
    harbour.start("auk");
    harbour
}

fn is_alerted(harbour: &Harbour) -> bool {
    harbour.status("shore")["fleet"]["alerts"].as_array().unwrap().contains(&json!("split"))
}

#[test]
fn shore_alerts_though_it_cannot_hear_the_boat_and_the_root_brings_the_boat_back() {
    let mut harbour = split_by(&["revoke brant"]);
    harbour.wait_until("shore alerts", || is_alerted(&harbour));
    assert!(
        harbour.at_shore("status").contains("ALERT: some boats follow amendments that contradict shore's")
    );

    harbour.refused(REUNITE, &["`driftnet revoke brant`"]);
    harbour.ok("revoke brant --fleet fleet");
    harbour.ok(REUNITE);
    harbour.at_shore("import fleet/amendments");
    harbour.release(3);
    harbour.wait_running("coot", 3);
    assert!(!is_alerted(&harbour));
    harbour.stop("coot", Signal::KILL);
    harbour.start("coot");
    harbour.release(4);
    harbour.wait_running("coot", 4);
}

#[test]
fn a_boat_keeps_the_rollback_that_its_crew_signed_under_the_other_keys() {
    let mut harbour = split_by(&["rotate root rollout --records records"]);
    harbour.ok("import records --config coot/driftnet.toml");
    let keys = std::fs::read_dir(harbour.path("old")).unwrap().map(|it| it.unwrap().file_name());
    let keys = Vec::from_iter(keys.filter_map(|it| it.into_string().ok()));
    let new_key = |role| format!("old/{}", keys.iter().find(|it| it.starts_with(role)).unwrap());
    harbour.ok(&format!("rollback 2 --key {} --config coot/driftnet.toml", new_key("rollout-")));
    harbour.ok("export coots --records-only --config coot/driftnet.toml");

    let reunite = "reunite --fleet fleet --records records --other coots";
    harbour.refused(reunite, &["`driftnet rotate rollout`", "`driftnet rotate root`"]);
    let rotated: Value =
        serde_json::from_str(&harbour.ok("rotate rollout --fleet fleet --records records --json")).unwrap();
    harbour.copy(rotated["keys"]["rollout"].as_str().unwrap(), "shore/identity");
    harbour.ok("rotate root --fleet fleet --records records");
    harbour.stop("shore", Signal::TERM);
    harbour.start("shore");
    // Only auk can answer shore, and that is too few for an export to build on.
    harbour.at_shore("vouch");
    harbour.at_shore("import fleet/amendments");
    harbour.refused(reunite, &["`driftnet rollback 2`"]);
    harbour.at_shore("rollback 2");
    harbour.at_shore("export later --records-only");
    let reunite = format!("{reunite} --records later");
    harbour.refused(&reunite, &["root key of their own amendments"]);
    harbour.copy(&new_key("root-"), "fleet");
    harbour.ok(&reunite);
    harbour.at_shore("import fleet/amendments");

    let amendments = harbour.status("shore")["amendments"].clone();
    harbour.wait_until("coot has crossed", || harbour.status("coot")["amendments"] == amendments);
    assert_eq!(harbour.status("coot")["releases"][0]["rolled_back"], true);
    harbour.release(3);
    harbour.wait_running("coot", 3);
}

#[test]
fn a_release_that_the_other_copy_left_out_returns_only_on_the_operators_word() {
    let harbour = split_by(&["rotate release --records records", "label coot --add shallow"]);
    harbour.publish(3);
    harbour.at_shore("export earlier --records-only");
    harbour.ok("rotate release --fleet fleet --records earlier");
    harbour.ok("rotate root --fleet fleet --records earlier");
    harbour.refused(REUNITE, &["export again", "before the last rotation"]);
    harbour.at_shore("import fleet/amendments");
    harbour.at_shore("export later --records-only");
    let reunite = format!("{REUNITE} --records later");
    harbour.refused(&reunite, &["left out version 3,", "the label shallow", "--revive"]);
    harbour.ok(&format!("{reunite} --revive"));
}

#[test]
fn nor_is_a_label_undone_in_silence() {
    let harbour = split_by(&["enrol --announce --out . eider", "label coot --add shallow"]);
    harbour.refused(REUNITE, &["the label shallow", "--revive"]);
    harbour.ok("label coot --add shallow --fleet fleet");
    harbour.ok(REUNITE);
}

#[test]
fn a_boat_that_only_the_other_copy_has_enrolled_is_named() {
    let harbour = split_by(&["enrol --announce --out . eider"]);
    assert!(harbour.ok(REUNITE).contains("Only the other copy has enrolled eider"));
    harbour
        .refused("reunite --fleet fleet --records records --other fleet/amendments", &["do not contradict"]);
}

/// The first `reunite` had only the other copy's amendments, which lack the rollback.
#[test]
fn a_boat_takes_by_hand_the_second_crossing_if_the_first_lacked_its_rollback() {
    let mut harbour = split_by(&["rotate release --records records"]);
    harbour.stop("auk", Signal::TERM);
    harbour.ok("import records --config coot/driftnet.toml");
    harbour.ok("rollback 2 --key old/rollout.key --config coot/driftnet.toml");
    harbour.ok("export coots --records-only --config coot/driftnet.toml");
    harbour.ok("rotate release --fleet fleet --records records");
    harbour.ok("rotate root --fleet fleet --records records");
    harbour.at_shore("import fleet/amendments");
    harbour.at_shore("export later --records-only");
    harbour.ok(&format!("{REUNITE} --records later"));
    let import = "import fleet/amendments --config coot/driftnet.toml";
    harbour.refused(import, &["lack one of its rollbacks"]);

    harbour.at_shore("rollback 2");
    harbour.at_shore("export latest --records-only");
    harbour.ok("reunite --fleet fleet --records latest --other coots");
    harbour.ok(import);
    let coot = harbour.status("coot");
    assert!(coot["amendments"] == 6 && coot["releases"][0]["rolled_back"] == true, "{coot}");
}

fn rotate_at_shore(harbour: &Harbour, keys: &str, export: &str) {
    harbour.ok(&format!("rotate {keys} --fleet fleet --records records"));
    harbour.at_shore("import fleet/amendments");
    harbour.at_shore(&format!("export {export} --records-only"));
}

#[test]
fn a_tracks_key_that_only_the_other_copy_knew_needs_no_retiring() {
    let harbour = split_by(&[
        "revoke dunlin brant",
        "new-track sorter --own-key",
        "rotate release --track sorter --records records",
    ]);
    harbour.ok("revoke brant --fleet fleet");
    rotate_at_shore(&harbour, "root", "first");
    rotate_at_shore(&harbour, "root", "later");
    harbour.ok(&format!("{REUNITE} --records later --revive"));
    harbour.ok("import fleet/amendments --config coot/driftnet.toml");
}

#[test]
fn a_boat_whose_branch_founded_another_track_of_that_name_takes_shores() {
    let mut harbour = split_by(&["revoke brant"]);
    // Auk would hear of the other track too, and then need a restart of its own.
    harbour.stop("auk", Signal::TERM);
    harbour.ok("new-track sorter --model model1 --fleet old");
    harbour.ok("import old/sorter.track --config coot/driftnet.toml");
    harbour.ok("revoke brant --fleet fleet");
    harbour.ok("new-track sorter --model model2 --fleet fleet");
    harbour.at_shore("import fleet/sorter.track");
    harbour.refused(&format!("{REUNITE} --revive"), &["`driftnet rotate root`"]);
    rotate_at_shore(&harbour, "root", "first");
    assert!(
        harbour.ok(&format!("{REUNITE} --records first --revive")).contains("track sorter at its next start")
    );
    harbour.at_shore("import fleet/amendments");
    harbour.ok("import fleet/amendments --config coot/driftnet.toml");

    harbour.write_model(3);
    harbour.at_shore("publish model3 --track sorter --key fleet/release.key");
    harbour.at_shore("export later");
    harbour.ok("import later --config coot/driftnet.toml");
    harbour.stop("coot", Signal::TERM);
    ["auk", "coot"].iter().for_each(|boat| harbour.start(boat));
    harbour.at_shore("stage 2 --track sorter --percent 100");
    harbour
        .wait_until("coot runs shore's track", || harbour.status("coot")["tracks"]["sorter"]["running"] == 2);
}
