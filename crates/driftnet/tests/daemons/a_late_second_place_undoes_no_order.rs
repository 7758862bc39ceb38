//! An order may be synced only in the second place, and a start does not wait for that to answer.

use std::{
    fs, thread,
    time::{Duration, UNIX_EPOCH},
};

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    faulty_disk::{Calls, EIO, Effect, FaultyDisk},
    harbour::Harbour,
    shore_knows_its_own_disks::{last_noted, last_serial},
};

const LOG: &str = "shore/data/records";
const SECOND: &str = "shore/second";

fn fleet(harbour: &Harbour) -> Value {
    harbour.status("shore")["fleet"].clone()
}

fn audited(harbour: &Harbour, action: &str) -> usize {
    let is_it = |entry: &&Value| entry["action"] == action || entry["action"][action].is_object();
    fleet(harbour)["audit"].as_array().unwrap().iter().filter(is_it).count()
}

/// Shore has met no boat, so it has signed no stage.
fn about_to_roll_out(disk: &FaultyDisk) -> Harbour {
    let mut harbour = Harbour::new(&["ada"]);
    harbour.start_with("shore", disk.driftnet());
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100");
    harbour
}

/// Gives an order that the data folder fails to save, and kills shore.
fn order_in_second_place_only(harbour: &mut Harbour, disk: &FaultyDisk, order: &str) {
    let _failing = disk.fault(Calls::CHANGE, LOG, EIO);
    harbour.at_shore_only_in("second place", order);
    harbour.stop("shore", Signal::KILL);
}

fn publish_only_in(harbour: &Harbour, place: &str, version: u32) {
    harbour.write_model(version);
    harbour.at_shore_only_in(
        place,
        &format!("publish model{version} --version {version} --key fleet/release.key"),
    );
}

fn restart(harbour: &mut Harbour, disk: &FaultyDisk) {
    harbour.stop("shore", Signal::KILL);
    harbour.start_with("shore", disk.driftnet());
}

#[test]
fn shore_signs_no_stage_before_it_knows_whether_it_was_paused() {
    let disk = FaultyDisk::new();
    let mut harbour = about_to_roll_out(&disk);
    order_in_second_place_only(&mut harbour, &disk, "rollout 2 pause");
    assert_it_pauses_until_resumed(harbour, &disk);
}

/// Shore then counts as restored, long after the boat has reported.
#[test]
fn nor_if_its_bookmark_names_the_pause() {
    let disk = FaultyDisk::new();
    let mut harbour = about_to_roll_out(&disk);
    let failing = disk.fault(Calls::CHANGE, LOG, EIO);
    harbour.at_shore_only_in("second place", "rollout 2 pause");
    harbour.wait_until("it has noted its log", || last_noted(&harbour) == last_serial(&harbour));
    harbour.stop("shore", Signal::KILL);
    drop(failing);
    assert_it_pauses_until_resumed(harbour, &disk);
}

fn assert_it_pauses_until_resumed(mut harbour: Harbour, disk: &FaultyDisk) {
    let late = disk.fault(Calls::READ, SECOND, Effect::Hang);
    harbour.start_with("shore", disk.driftnet());
    harbour.start("ada");
    harbour.wait_until("it acts", || audited(&harbour, "staged") + audited(&harbour, "paused") > 0);
    assert_eq!(audited(&harbour, "staged"), 0);
    assert!(late.struck() > 0);
    harbour.at_shore_only_in("data folder", "rollout 2 resume");
    harbour.wait_running("ada", 2);
}

#[test]
fn nor_does_it_take_a_token_before_it_knows_whether_that_was_revoked() {
    let (mut harbour, disk) = (Harbour::new(&["ada"]), FaultyDisk::new());
    harbour.open_api("shore", "");
    harbour.start_with("shore", disk.driftnet());
    let [leaked, kept] = ["leaked", "kept"].map(|name| harbour.holder(name, "admin"));
    order_in_second_place_only(&mut harbour, &disk, "token revoke leaked");

    let late = disk.fault(Calls::READ, "shore/second/charter", Effect::Slow(Duration::from_secs(5)));
    harbour.start_with("shore", disk.driftnet());
    assert!(!leaked.run("status").status.success(), "the revoked token works");
    assert!(late.struck() > 0);
    harbour.wait_until("it takes tokens", || kept.run("status").status.success());

    kill_once_its_log_has(&mut harbour, 3);
    let _dead = disk.fault(Calls::READ, SECOND, Effect::Hang);
    harbour.start_with("shore", disk.driftnet());
    harbour.wait_until("it gives a dead disk up", || kept.run("status").status.success());
    assert!(!leaked.run("status").status.success(), "the revoked token works again");
}

#[test]
fn nor_while_the_medium_that_its_link_names_is_missing() {
    let (mut harbour, disk) = (Harbour::new(&["ada"]), FaultyDisk::new());
    fs::create_dir_all(harbour.path("card/second")).unwrap();
    std::os::unix::fs::symlink(harbour.path("card/second"), harbour.path(SECOND)).unwrap();
    harbour.start_with("shore", disk.driftnet());
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100");
    kill_once_its_log_has(&mut harbour, 2);
    harbour.start_with("shore", disk.driftnet());
    let _failing = disk.fault(Calls::CHANGE, LOG, EIO);
    harbour.at_shore_only_in("second place", "rollout 2 pause");
    harbour.stop("shore", Signal::KILL);

    fs::rename(harbour.path("card"), harbour.path("unmounted")).unwrap();
    harbour.start_all();
    harbour.wait_until("it acts", || audited(&harbour, "staged") + audited(&harbour, "paused") > 0);
    assert_eq!(audited(&harbour, "staged"), 0, "Z1: it staged in spite of the pause");
}

#[test]
fn nor_while_nothing_is_mounted_on_its_folder() {
    let disk = FaultyDisk::new();
    let mut harbour = about_to_roll_out(&disk);
    kill_once_its_log_has(&mut harbour, 2);
    fs::rename(harbour.path(SECOND), harbour.path("unmounted")).unwrap();
    fs::create_dir(harbour.path(SECOND)).unwrap();
    harbour.start_all();
    harbour.wait_until("it acts", || audited(&harbour, "staged") + audited(&harbour, "paused") > 0);
    assert_eq!(audited(&harbour, "staged"), 0);
    harbour.at_shore("rollout 2 resume");
    harbour.wait_running("ada", 2);
}

/// Only the medium has a pause, and it is missing for the second time. The first time, shore filled the folder
/// underneath, which is no longer blank.
fn without_its_medium_again(disk: &FaultyDisk) -> Harbour {
    let mut harbour = Harbour::new(&["ada"]);
    let exchange = |harbour: &Harbour, away, back| {
        fs::rename(harbour.path(SECOND), harbour.path(away)).unwrap();
        fs::rename(harbour.path(back), harbour.path(SECOND)).unwrap();
    };
    fs::create_dir(harbour.path("underneath")).unwrap();
    for (version, away, back) in [(2, "card", "underneath"), (3, "underneath", "card")] {
        harbour.start("shore");
        harbour.publish(version);
        kill_once_its_log_has(&mut harbour, version as usize - 1);
        exchange(&harbour, away, back);
    }
    harbour.start_with("shore", disk.driftnet());
    harbour.publish(4);
    harbour.at_shore("rollout 4 --stages 100");
    kill_once_its_log_has(&mut harbour, 4);
    harbour.start_with("shore", disk.driftnet());
    let _failing = disk.fault(Calls::CHANGE, LOG, EIO);
    harbour.at_shore_only_in("second place", "rollout 4 pause");
    harbour.stop("shore", Signal::KILL);

    exchange(&harbour, "card", "underneath");
    harbour
}

fn assert_it_stages_nothing(mut harbour: Harbour, disk: &FaultyDisk) {
    harbour.start_with("shore", disk.driftnet());
    harbour.start("ada");
    harbour.wait_until("it acts", || audited(&harbour, "staged") + audited(&harbour, "paused") > 0);
    assert_eq!(audited(&harbour, "staged"), 0, "O11: it staged in spite of the pause");
}

#[test]
fn nor_when_that_happens_for_the_second_time() {
    let disk = FaultyDisk::new();
    assert_it_stages_nothing(without_its_medium_again(&disk), &disk);
}

#[test]
fn even_if_the_note_of_the_last_place_cannot_be_read() {
    let disk = FaultyDisk::new();
    let harbour = without_its_medium_again(&disk);
    let _failing = disk.fault(Calls::READ, "shore/data/last-second", EIO);
    assert_it_stages_nothing(harbour, &disk);
}

#[test]
fn or_is_corrupt() {
    let disk = FaultyDisk::new();
    let harbour = without_its_medium_again(&disk);
    fs::write(harbour.path("shore/data/last-second"), [0; 50]).unwrap();
    assert_it_stages_nothing(harbour, &disk);
}

#[test]
fn or_the_first_look_at_the_charter_fails() {
    let disk = FaultyDisk::new();
    let harbour = without_its_medium_again(&disk);
    let _failing = disk.fault_at(1..=1, Calls::STAT, "shore/second/charter", EIO);
    assert_it_stages_nothing(harbour, &disk);
}

#[test]
fn or_shore_dies_before_it_has_saved_its_own_pause() {
    let disk = FaultyDisk::new();
    let mut harbour = without_its_medium_again(&disk);
    let slow = [LOG, SECOND].map(|place| disk.fault(Calls::WRITE, place, Effect::Hang));
    harbour.start_with("shore", disk.driftnet());
    // Time to note the place.
    thread::sleep(Duration::from_secs(1));
    harbour.stop("shore", Signal::KILL);
    drop(slow);
    assert_it_stages_nothing(harbour, &disk);
}

/// Only the medium takes the pause, and the data folder cannot note that it is there. A start without it then finds every
/// byte as the first run left it, so no program could know of the pause.
fn assert_no_confirmed_pause_is_undone(is_mounted_late: bool) {
    let disk = FaultyDisk::new();
    let mut harbour = about_to_roll_out(&disk);
    kill_once_its_log_has(&mut harbour, 2);
    harbour.copy(SECOND, "card");
    fs::File::open(harbour.path("card/charter")).unwrap().set_modified(UNIX_EPOCH).unwrap();
    let exchange = |harbour: &Harbour, away, back| {
        fs::rename(harbour.path(SECOND), harbour.path(away)).unwrap();
        fs::rename(harbour.path(back), harbour.path(SECOND)).unwrap();
    };
    let _failing = disk.fault(Calls::CHANGE, "shore/data", EIO);
    is_mounted_late.then(|| harbour.start_with("shore", disk.driftnet()));
    exchange(&harbour, "underneath", "card");
    (!is_mounted_late).then(|| harbour.start_with("shore", disk.driftnet()));
    let pause = harbour.run("rollout 2 pause --config shore/driftnet.toml").status;
    assert_eq!(fleet(&harbour)["rollout"]["paused"], true);
    harbour.stop("shore", Signal::KILL);

    exchange(&harbour, "card", "underneath");
    if pause.code() != Some(6) {
        assert_it_stages_nothing(harbour, &FaultyDisk::new());
    }
}

#[test]
fn even_if_the_data_folder_took_no_write_while_the_medium_was_there() {
    assert_no_confirmed_pause_is_undone(false);
}

#[test]
fn or_the_medium_was_mounted_just_before_the_pause() {
    assert_no_confirmed_pause_is_undone(true);
}

#[test]
fn a_place_that_was_noted_saves_a_pause_though_the_data_folder_is_dead() {
    let disk = FaultyDisk::new();
    let mut harbour = about_to_roll_out(&disk);
    harbour.wait_until("the place is noted", || harbour.path("shore/data/last-second").exists());
    restart(&mut harbour, &disk);
    let _dead = disk.fault(Calls::CHANGE | Calls::READ, "shore/data", EIO);
    harbour.at_shore_only_in("second place", "rollout 2 pause");
}

#[test]
fn a_late_second_place_whose_writes_hang_has_still_answered() {
    let disk = FaultyDisk::new();
    let mut harbour = about_to_roll_out(&disk);
    kill_once_its_log_has(&mut harbour, 2);
    let _hanging = disk.fault(Calls::CHANGE, SECOND, Effect::Hang);
    let late = disk.fault(Calls::READ, SECOND, Effect::Hang);
    harbour.start_with("shore", disk.driftnet());
    drop(late);
    harbour.start("ada");
    harbour.wait_until("it acts", || audited(&harbour, "staged") + audited(&harbour, "paused") > 0);
    assert_eq!(audited(&harbour, "paused"), 0, "Z8: it paused the rollout");
}

#[test]
fn and_goes_on_by_itself_if_it_was_not() {
    let disk = FaultyDisk::new();
    let mut harbour = about_to_roll_out(&disk);
    let late = disk.fault(Calls::READ, SECOND, Effect::Hang);
    restart(&mut harbour, &disk);
    drop(late);
    harbour.start("ada");
    harbour.wait_running("ada", 2);
}

#[test]
fn a_new_order_outranks_the_older_ones_that_come_late() {
    let disk = FaultyDisk::new();
    let mut harbour = about_to_roll_out(&disk);
    // A running shore renames files under the copy.
    harbour.stop("shore", Signal::KILL);
    harbour.copy("shore/data", "old");
    harbour.start("shore");
    for order in ["pause", "resume"].repeat(3) {
        harbour.at_shore(&format!("rollout 2 {order}"));
    }
    harbour.wait_until("the second place has every order", || harbour.orders_in("shore/second/records") == 8);
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore/data")).unwrap();
    harbour.copy("old", "shore/data");

    let late = disk.fault(Calls::READ, SECOND, Effect::Hang);
    harbour.start_with("shore", disk.driftnet());
    harbour.at_shore_only_in("data folder", "rollout 2 pause");
    drop(late);
    harbour.wait_until("the older orders have come", || audited(&harbour, "resumed") == 3);
    assert_eq!(fleet(&harbour)["rollout"]["paused"], true);
    restart(&mut harbour, &disk);
    assert_eq!(fleet(&harbour)["rollout"]["paused"], true);
}

#[test]
fn and_those_of_a_medium_that_was_not_mounted() {
    let mut harbour = Harbour::new(&["ada"]);
    harbour.start("shore");
    (2..=3).for_each(|version| harbour.publish(version));
    kill_once_its_log_has(&mut harbour, 2);
    harbour.copy("shore/data", "old");
    harbour.start("shore");
    (0..4).for_each(|_| _ = harbour.at_shore("rollout 2"));
    harbour.wait_until("the second place has every order", || harbour.orders_in("shore/second/records") == 6);
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore/data")).unwrap();
    harbour.copy("old", "shore/data");

    fs::rename(harbour.path(SECOND), harbour.path("unmounted")).unwrap();
    harbour.start("shore");
    harbour.at_shore("rollout 3");
    kill_once_its_log_has(&mut harbour, 3);
    fs::remove_dir_all(harbour.path(SECOND)).unwrap();
    fs::rename(harbour.path("unmounted"), harbour.path(SECOND)).unwrap();
    harbour.start("shore");
    harbour.wait_until("the older orders have come", || audited(&harbour, "began") == 5);
    assert_eq!(fleet(&harbour)["rollout"]["version"], 3);
}

#[test]
fn a_delta_is_not_cleared_away_while_its_manifest_may_still_come() {
    let (mut harbour, disk) = (Harbour::new(&["ada"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    let failing = disk.fault(Calls::CHANGE | Calls::READ, LOG, EIO);
    publish_only_in(&harbour, "second place", 2);
    harbour.stop("shore", Signal::KILL);
    drop(failing);

    let late = disk.fault(Calls::READ, SECOND, Effect::Hang);
    harbour.start_with("shore", disk.driftnet());
    drop(late);
    harbour.wait_for("shore", "heard_release", 2);
    restart(&mut harbour, &disk);
    let release = &harbour.status("shore")["releases"][0];
    assert_eq!((&release["version"], &release["held_bytes"]), (&2.into(), &release["delta_bytes"]));
}

#[test]
fn a_rollback_that_comes_late_is_audited_once_and_in_its_own_name() {
    let disk = FaultyDisk::new();
    let mut harbour = about_to_roll_out(&disk);
    order_in_second_place_only(&mut harbour, &disk, "rollback 2");

    let late = disk.fault(Calls::READ, SECOND, Effect::Hang);
    harbour.start_with("shore", disk.driftnet());
    drop(late);
    harbour.wait_for("shore", "heard_rollback", 2);
    harbour.wait_until("its entry has come", || {
        fleet(&harbour)["audit"].to_string().contains(r#""rolled_back":{"by":"operator"}"#)
    });
    assert_eq!(audited(&harbour, "rolled_back"), 1);
}

/// An order is answered as soon as either place has it.
fn kill_once_its_log_has(harbour: &mut Harbour, orders: usize) {
    harbour.wait_until("the data folder has every order", || {
        harbour.orders_in("shore/data/records.a") >= orders
    });
    harbour.stop("shore", Signal::KILL);
}

/// One is full at 500 entries. `orders` have been given so far.
fn nearly_fill_a_volume(harbour: &mut Harbour, disk: &FaultyDisk, orders: usize) {
    let pairs = (498 - fleet(harbour)["audit"].as_array().unwrap().len()) / 2;
    for order in ["pause", "resume"].repeat(pairs) {
        harbour.at_shore(&format!("rollout 2 {order}"));
    }
    kill_once_its_log_has(harbour, orders + 2 * pairs);
    harbour.start_with("shore", disk.driftnet());
}

#[test]
fn nor_does_a_new_volume_undo_a_pause_that_comes_late() {
    let disk = FaultyDisk::new();
    let mut harbour = about_to_roll_out(&disk);
    nearly_fill_a_volume(&mut harbour, &disk, 2);
    order_in_second_place_only(&mut harbour, &disk, "rollout 2 pause");

    let late = disk.fault(Calls::READ, SECOND, Effect::Hang);
    harbour.start_with("shore", disk.driftnet());
    (3..6).for_each(|version| publish_only_in(&harbour, "data folder", version));
    harbour.wait_until("a volume begins", || audited(&harbour, "heading") == 1);
    drop(late);
    harbour.wait_until("the pause has come", || audited(&harbour, "paused") > audited(&harbour, "resumed"));
    assert_eq!(fleet(&harbour)["rollout"]["paused"], true);
}

#[test]
fn a_late_second_place_that_takes_no_writes_has_still_answered() {
    let disk = FaultyDisk::new();
    let mut harbour = about_to_roll_out(&disk);
    kill_once_its_log_has(&mut harbour, 2);
    let _failing = disk.fault(Calls::CHANGE, SECOND, EIO);
    let late = disk.fault(Calls::READ, SECOND, Effect::Hang);
    harbour.start_with("shore", disk.driftnet());
    drop(late);
    harbour.start("ada");
    harbour.wait_until("it acts", || audited(&harbour, "staged") + audited(&harbour, "paused") > 0);
    assert_eq!(audited(&harbour, "paused"), 0);
}

#[test]
fn nor_does_a_new_volume_undo_a_rollout_that_comes_late() {
    let disk = FaultyDisk::new();
    let mut harbour = about_to_roll_out(&disk);
    harbour.publish(3);
    nearly_fill_a_volume(&mut harbour, &disk, 3);
    // A disk that fails would have the order refused.
    let failing = disk.fault(Calls::CHANGE, LOG, Effect::Hang);
    harbour.at_shore_only_in("second place", "rollout 3 --stages 100");
    assert_eq!(fleet(&harbour)["rollout"]["version"], 3);
    harbour.stop("shore", Signal::KILL);
    drop(failing);

    let late = disk.fault(Calls::READ, SECOND, Effect::Hang);
    harbour.start_with("shore", disk.driftnet());
    (4..7).for_each(|version| publish_only_in(&harbour, "data folder", version));
    harbour.wait_until("a volume begins", || audited(&harbour, "heading") == 1);
    drop(late);
    harbour.wait_until("the order has come", || audited(&harbour, "began") == 2);
    assert_eq!(fleet(&harbour)["rollout"]["version"], 3, "Y1: the rollout is gone");
}

#[test]
fn or_neither_place_takes_that_pause() {
    let disk = FaultyDisk::new();
    let mut harbour = without_its_medium_again(&disk);
    let failing = [LOG, SECOND].map(|place| disk.fault(Calls::WRITE, place, EIO));
    harbour.start_with("shore", disk.driftnet());
    // Time to note the place.
    thread::sleep(Duration::from_secs(2));
    harbour.stop("shore", Signal::KILL);
    drop(failing);
    assert_it_stages_nothing(harbour, &disk);
}

#[test]
fn or_the_date_of_the_charter_can_never_be_told() {
    let disk = FaultyDisk::new();
    let harbour = without_its_medium_again(&disk);
    let _failing = disk.fault(Calls::STAT, "shore/second/charter", EIO);
    assert_it_stages_nothing(harbour, &disk);
}

/// V24. No boat is in range to hear the rollback.
#[test]
fn nor_is_a_confirmed_rollback_undone() {
    for order in ["rollout 2 abort", "rollback 2"] {
        let disk = FaultyDisk::new();
        let mut harbour = about_to_roll_out(&disk);
        kill_once_its_log_has(&mut harbour, 2);
        fs::rename(harbour.path(SECOND), harbour.path("underneath")).unwrap();
        let _failing = disk.fault(Calls::CHANGE, "shore/data", EIO);
        harbour.start_with("shore", disk.driftnet());
        let ending = harbour.run(&format!("{order} --config shore/driftnet.toml")).status;
        assert_eq!(harbour.status("shore")["releases"][0]["rolled_back"], true);
        harbour.stop("shore", Signal::KILL);

        fs::rename(harbour.path(SECOND), harbour.path("card")).unwrap();
        fs::rename(harbour.path("underneath"), harbour.path(SECOND)).unwrap();
        if ending.code() != Some(6) {
            assert_it_stages_nothing(harbour, &FaultyDisk::new());
        }
    }
}
