//! A rotation can withdraw a release, which then counts as rolled back. One that version 0.2.0 signed leaves
//! the number free, and such rotations stay in a fleet's records.

use std::{fs, os::unix::fs::symlink, sync::Arc};

use driftnet::{BundleReader, BundleWriter};
use driftnet_node::Ledgers;
use driftnet_release::{Change, Direct, Secret, Version, role};
use driftnet_shore::{AuditAction, Entry};
use driftnet_store::{Contents, Job, RealDisk, Store, Volume};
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
    withdraw(harbour, 2, "auk");
}

fn withdraw(harbour: &Harbour, version: u32, station: &str) {
    import_a_rotation(harbour, station, |export| rotate_and_free(harbour, export, &[version]));
}

fn withdraw_for_good(harbour: &Harbour, version: u32) {
    import_a_rotation(harbour, "auk", |export| {
        harbour.ok(&format!("rotate --fleet fleet --records {export} release --withdraw {version}"));
    });
}

fn import_a_rotation(harbour: &Harbour, station: &str, rotate: impl Fn(&str)) {
    let amendments = || harbour.status("shore")["amendments"].as_u64().unwrap();
    let before = amendments();
    harbour.at_shore(&format!("export records{before} --records-only"));
    rotate(&format!("records{before}"));
    harbour.ok(&format!("import fleet/amendments --withdraw --config {station}/driftnet.toml"));
    harbour.wait_until("shore has the rotation", || amendments() == before + 1);
}

/// Signs a rotation of the release key that says nothing of the withdrawn versions, as version 0.2.0 did. That kept no list of
/// releases either.
pub fn rotate_and_free(harbour: &Harbour, export: &str, versions: &[u32]) {
    let export = BundleReader::new(fs::File::open(harbour.path(export)).unwrap(), None).unwrap();
    let all = export.merge_into(None).unwrap();
    let kept =
        all.records().filter(|it| it.content.version().is_none_or(|Version(it)| !versions.contains(&it)));
    let mut kept = Ledgers::with_records(all.trust().clone(), &Vec::from_iter(kept.cloned()));
    let key = Secret::<role::Release>::from_seed([all.trust().epoch().0 as u8; 32]);
    let mut rotation = kept.closing(|_| Vec::new()).unwrap();
    rotation.keys.release = key.public();
    let root = Secret::<role::Root>::from_text(&harbour.read("fleet/root.key")).unwrap();
    kept.insert(Change::Rotate(rotation).sign(&root, all.trust()).unwrap());
    let amendments = BundleWriter::new(Vec::new(), kept.main()).unwrap().finish().unwrap();
    fs::write(harbour.path("fleet/amendments"), amendments).unwrap();
    harbour.copy("fleet/release.key", "fleet/release-next.key");
    fs::write(harbour.path("fleet/release-next.key"), key.to_text().as_bytes()).unwrap();
    for folder in ["fleet", "shore/data"] {
        fs::write(harbour.path(folder).join("published-files"), "").unwrap();
    }
}

pub fn publish_with_the_new_key(harbour: &Harbour, version: u32) {
    publish_with(harbour, &format!("--version {version} --out successor"));
    harbour.at_shore("import successor");
    fs::remove_file(harbour.path("successor")).unwrap();
}

/// It signs away from shore, whose log would tell it that the number has been used.
fn publish_with(harbour: &Harbour, options: &str) {
    let files = fs::read_dir(harbour.path("fleet")).unwrap().map(|file| file.unwrap().file_name());
    let key = files.flat_map(|name| name.into_string()).find(|name| name.starts_with("release-")).unwrap();
    harbour.write_model(9);
    harbour.at_shore("export latest --records-only");
    harbour.at_shore(&format!(
        "publish model9 {options} --key fleet/{key} --records latest --base 1 --base-model model1"
    ));
    fs::remove_file(harbour.path("latest")).unwrap();
}

#[test]
fn even_after_its_rollout_was_complete() {
    let harbour = with_version_2_rolled_out();
    withdraw_for_good(&harbour, 2);
    let code = harbour.run(&format!("rollout 2 wait {SHORE}")).status.code();
    assert_eq!(code, Some(3), "Z3: it was taken for a success");
}

#[test]
fn and_someone_is_told_if_another_station_brought_it() {
    let harbour = with_version_2_rolled_out();
    withdraw_for_good(&harbour, 2);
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

/// Shore logs no withdrawal before it has met a boat.
#[test]
fn nor_is_it_complete_by_that_end() {
    let mut harbour = with_version_2_rolled_out();
    ["auk", "shore"].iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    harbour.start("shore");
    harbour.vouch();
    withdraw(&harbour, 2, "shore");
    publish_with_the_new_key(&harbour, 2);
    harbour.refused(&format!("rollout 2 wait {SHORE}"), &["no rollout"]);
}

fn alerts(harbour: &Harbour) -> String {
    harbour.status("shore")["fleet"]["alerts"].to_string()
}

fn audited(harbour: &Harbour, words: &str) -> usize {
    harbour.at_shore("status --audit").matches(words).count()
}

/// Returns once shore has caught up.
fn start_with_the_old_second_place(harbour: &mut Harbour) {
    let _ = fs::remove_dir_all(harbour.path("shore/second"));
    symlink(harbour.path("lost/second"), harbour.path("shore/second")).unwrap();
    harbour.start_all();
    harbour.wait_until("shore has caught up", || audited(harbour, "since the restore") > 0);
}

fn lose_shore_and_restore_it(harbour: &mut Harbour) {
    harbour
        .wait_until("the second place has it", || harbour.status("shore")["releases"][0]["spared"] == true);
    ["auk", "shore"].iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    fs::rename(harbour.path("shore"), harbour.path("lost")).unwrap();
    harbour.ok("restore backup --out shore");
}

#[test]
fn a_lost_shores_rollback_is_not_repeated_for_the_successor() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.publish(2);
    harbour.at_shore("backup backup");
    harbour.at_shore("stage 2 --percent 100");
    harbour.at_shore("rollback 2");
    withdraw_version_2(&harbour);
    publish_with(&harbour, "--version 2 --out bundle");
    harbour.ok("import bundle --config auk/driftnet.toml");
    harbour.wait_until("shore has it", || harbour.status("shore")["releases"][0]["version"] == 2);
    lose_shore_and_restore_it(&mut harbour);
    start_with_the_old_second_place(&mut harbour);
    assert_eq!(harbour.status("shore")["releases"][0]["rolled_back"], false, "O1: nobody ordered that");
}

#[test]
fn nor_do_its_entries_cancel_the_restored_shores_own() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.publish(2);
    harbour.at_shore("backup backup");
    withdraw_version_2(&harbour);
    publish_with_the_new_key(&harbour, 2);
    lose_shore_and_restore_it(&mut harbour);
    harbour.start("shore");
    harbour.at_shore("rollback 2");
    harbour.wait_until("the data folder has it", || harbour.orders_in("shore/data/records.a") == 2);
    harbour.stop("shore", Signal::TERM);
    start_with_the_old_second_place(&mut harbour);
    assert_eq!(harbour.status("shore")["releases"][0]["rolled_back"], true, "O1: it had no effect");
}

#[test]
fn nor_does_an_export_that_brings_the_successor() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.publish(2);
    harbour.at_shore("backup backup");
    withdraw(&harbour, 2, "shore");
    publish_with_the_new_key(&harbour, 2);
    harbour.at_shore("export all");
    harbour.stop("shore", Signal::TERM);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore backup --out shore");
    harbour.start("shore");
    harbour.at_shore("rollback 2");
    harbour.at_shore("import all --withdraw");
    harbour.start("auk");
    harbour.wait_until("shore has caught up", || audited(&harbour, "since the restore") > 0);
    assert_eq!(harbour.status("shore")["releases"][0]["rolled_back"], true, "O14: it had no effect");
}

#[test]
fn the_alert_for_a_number_far_ahead_ends_with_the_next_stage() {
    let harbour = Harbour::running(&["auk"]);
    harbour.write_model(66);
    harbour.at_shore("publish model66 --version 66 --key fleet/release.key --yes");
    harbour.at_shore("stage 66 --percent 100");
    withdraw_for_good(&harbour, 66);
    harbour.wait_until("it alerts", || alerts(&harbour).contains("recalled"));
    publish_with_the_new_key(&harbour, 2);
    harbour.at_shore("stage 2 --percent 100");
    assert_eq!(alerts(&harbour), "[]", "O2: it stands until version 66");
}

#[test]
fn its_rollout_does_not_pass_to_its_successor() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100");
    withdraw(&harbour, 2, "shore");
    publish_with_the_new_key(&harbour, 2);
    harbour.start("auk");
    harbour.wait_until("it acts", || audited(&harbour, "staged to") + audited(&harbour, "ended") > 0);
    assert_eq!(audited(&harbour, "staged to"), 0, "O3: nobody ordered that");
    harbour.at_shore("rollout 2 --stages 100");
    harbour.wait_for("auk", "activated", 2);
}

#[test]
fn a_rollback_of_the_first_with_that_number_hides_no_withdrawal_of_the_second() {
    let harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.at_shore("rollback 2");
    withdraw_version_2(&harbour);
    publish_with_the_new_key(&harbour, 2);
    harbour.at_shore("stage 2 --percent 100");
    withdraw_version_2(&harbour);
    // Shore tells of withdrawals before it takes the next stage.
    harbour.refused(&format!("stage 2 --percent 100 {SHORE}"), &[]);
    assert!(alerts(&harbour).contains("recalled"), "O4: nobody was told");
}

#[test]
fn nor_does_its_stage_make_a_recall_of_a_second_that_had_none() {
    let harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.at_shore("rollback 2");
    withdraw_version_2(&harbour);
    publish_with_the_new_key(&harbour, 2);
    withdraw_version_2(&harbour);
    harbour.refused(&format!("stage 2 --percent 100 {SHORE}"), &[]);
    assert_eq!(audited(&harbour, "withdrawn"), 0);
}

/// An earlier program wrote no entry for a withdrawal.
#[test]
fn an_upgrade_does_not_call_a_staged_successor_withdrawn() {
    let mut harbour = with_version_2_rolled_out();
    withdraw_version_2(&harbour);
    publish_with_the_new_key(&harbour, 2);
    harbour.at_shore("rollout 2 --stages 100 --soak 2s --wait");
    harbour.stop("shore", Signal::TERM);
    let disk = Arc::new(RealDisk::new(harbour.path("shore/data")));
    let (store, Contents { mut notes, .. }) = Store::open(disk, Arc::new(Direct)).unwrap();
    notes.retain(|it| matches!(Entry::from_note(it).action, AuditAction::Withdrawn { .. }));
    store.run(Job::Archive(Volume { number: 1, notes, text: Default::default(), oldest_kept: 1 }));
    fs::remove_dir_all(harbour.path("shore/second")).unwrap();

    harbour.start("shore");
    harbour.refused(&format!("stage 3 --percent 100 {SHORE}"), &[]);
    assert_eq!(audited(&harbour, "withdrawn"), 0, "O4: the live release seems to be withdrawn");
    harbour.at_shore("rollout 2 wait");
}

#[test]
fn a_recall_of_its_successor_is_told_with_its_own_reason() {
    let harbour = with_version_2_rolled_out();
    withdraw_version_2(&harbour);
    publish_with_the_new_key(&harbour, 2);
    harbour.at_shore("stage 2 --percent 100");
    harbour.at_shore("rollback 2");
    let said = String::from_utf8(harbour.run(&format!("rollout 2 wait {SHORE}")).stdout).unwrap();
    assert!(said.contains("operator") && !said.contains("rotation"), "O4: {said}");
}
