//! A rotation can withdraw a release, which then counts as rolled back, and leaves its number free.

use std::fs;

use rustix::process::Signal;

use crate::harbour::Harbour;

const SHORE: &str = "--config shore/driftnet.toml";

fn with_version_2_rolled_out() -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("shore", "[notify]\ncommand = 'echo \"$DRIFTNET_KIND $DRIFTNET_TEXT\" >> woken'");
    harbour.configure("auk", "[detector]\nhealth = 'echo 0.9'\nhealth_every = '1s'");
    harbour.start_all();
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100 --soak 2s --wait");
    harbour
}

/// The rotation is imported on the boat.
fn withdraw_version_2(harbour: &Harbour) {
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate --fleet fleet --records records release --withdraw 2");
    harbour.ok("import fleet/amendments --withdraw --config auk/driftnet.toml");
    harbour.wait_until("shore has the rotation", || harbour.status("shore")["amendments"] == 1);
}

fn publish_with_the_new_key(harbour: &Harbour, version: u32) {
    let files = fs::read_dir(harbour.path("fleet")).unwrap().map(|file| file.unwrap().file_name());
    let key = files.flat_map(|name| name.into_string()).find(|name| name.starts_with("release-")).unwrap();
    harbour.write_model(9);
    harbour.at_shore(&format!("publish model9 --version {version} --key fleet/{key}"));
}

#[test]
fn even_after_its_rollout_was_complete() {
    let harbour = with_version_2_rolled_out();
    withdraw_version_2(&harbour);
    let code = harbour.run(&format!("rollout 2 wait {SHORE}")).status.code();
    assert_eq!(code, Some(3), "Z3: it was taken for a success");
}

#[test]
fn and_someone_is_told_if_another_station_brought_it() {
    let harbour = with_version_2_rolled_out();
    withdraw_version_2(&harbour);
    // Notifications go out in order, so word of a later recall ends the wait.
    publish_with_the_new_key(&harbour, 3);
    harbour.at_shore("stage 3 --percent 100");
    harbour.wait_for("auk", "activated", 3);
    harbour.ok("rollback 3 --key fleet/rollout.key --config auk/driftnet.toml");
    harbour.wait_until("it is told", || harbour.read("shore/woken").contains("recalled Version 3"));
    assert!(harbour.read("shore/woken").contains("recalled Version 2"), "Z3: nobody was told");
}

#[test]
fn the_alert_lasts_until_the_number_is_used_again() {
    let mut harbour = with_version_2_rolled_out();
    let alerts = |harbour: &Harbour| harbour.status("shore")["fleet"]["alerts"].to_string();
    withdraw_version_2(&harbour);
    harbour.wait_until("it alerts", || alerts(&harbour).contains("recalled"));
    harbour.stop("shore", Signal::TERM);
    harbour.start("shore");
    assert!(alerts(&harbour).contains("recalled"));
    publish_with_the_new_key(&harbour, 2);
    assert_eq!(alerts(&harbour), "[]");
    harbour.refused(&format!("rollout 2 wait {SHORE}"), &["no rollout"]);
    assert_eq!(harbour.at_shore("status --audit").matches("withdrawn").count(), 1);
}

#[test]
fn its_successor_has_no_stage_to_lose() {
    let harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    withdraw_version_2(&harbour);
    publish_with_the_new_key(&harbour, 2);
    let alerts = harbour.status("shore")["fleet"]["alerts"].to_string();
    assert!(!alerts.contains("stage_voided"), "Z4: it was never staged");
}

#[test]
fn a_restored_shore_that_knows_only_the_withdrawn_one_confirms_no_rollback_in_vain() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.publish(2);
    harbour.at_shore("backup backup");
    withdraw_version_2(&harbour);
    publish_with_the_new_key(&harbour, 2);
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_for("auk", "activated", 2);
    harbour.stop("shore", Signal::KILL);
    harbour.stop("auk", Signal::TERM);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore backup --out shore");
    harbour.start("shore");
    let is_confirmed = harbour.run(&format!("rollback 2 {SHORE}")).status.success();

    harbour.start("auk");
    harbour.wait_until("shore has caught up", || {
        let status = harbour.status("shore");
        status["fleet"]["restored"] == false
            && status["amendments"] == 1
            && status["releases"][0]["version"] == 2
    });
    let is_rolled_back = harbour.status("shore")["releases"][0]["rolled_back"] == true;
    assert!(is_rolled_back || !is_confirmed, "Z6: the rollback had no effect");
}

#[test]
fn its_successor_is_not_recalled_by_the_end_of_its_rollout() {
    let harbour = Harbour::running(&["auk"]);
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100");
    harbour.wait_running("auk", 2);
    withdraw_version_2(&harbour);
    harbour.wait_until("the rollout has ended", || harbour.status("shore")["fleet"]["rollout"].is_null());
    publish_with_the_new_key(&harbour, 2);
    let code = harbour.run(&format!("rollout 2 wait {SHORE}")).status.code();
    assert_ne!(code, Some(3), "Z15: a live version is called recalled");
}
