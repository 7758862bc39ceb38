//! Whatever shore's disks do, an order is synced in both places, refused for good, or said to be in force but unsynced.
//! Its exit code, the status and the audit log agree on which, and still do after a restart.

use std::{collections::BTreeSet, fs, thread, time::Duration};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    faulty_disk::{Calls, EIO, Effect, FaultyDisk},
    harbour::Harbour,
};

const LOG: &str = "shore/data/records";
const SECOND: &str = "shore/second";
const IN_DATA: &str = "only in the data folder";
const IN_SECOND: &str = "only in the second place";
const NOWHERE: &str = "synced nowhere";
/// A save writes and syncs one copy of the log, and then the other.
const CALLS_IN_A_SAVE: u32 = 4;

/// In its lines, V is the version.
struct Order {
    before: &'static [&'static str],
    line: &'static str,
    /// What the status says of its effect.
    shows: fn(&Value, u32) -> Value,
}

const PUBLISH: &str = "publish model2 --version V --base 1 --yes --key fleet/release.key";
const BEGIN: &str = "rollout V --stages 50,100 --gate";
const ORDERS: [Order; 9] = [
    Order {
        before: &[],
        line: PUBLISH,
        shows: |status, version| release(status, version)["version"].clone(),
    },
    Order { before: &[PUBLISH], line: "rollback V", shows: is_rolled_back },
    Order { before: &[PUBLISH], line: "rollout V abort", shows: is_rolled_back },
    Order { before: &[PUBLISH], line: "stage V --percent 100", shows: percent },
    Order {
        before: &[PUBLISH, "stage V --percent 100"],
        line: "retry V ada",
        shows: |it, _| it["records"].clone(),
    },
    Order {
        before: &[PUBLISH],
        line: BEGIN,
        shows: |it, version| json!(it["fleet"]["rollout"]["version"] == version),
    },
    Order { before: &[PUBLISH, BEGIN], line: "rollout V promote", shows: percent },
    Order { before: &[PUBLISH, BEGIN], line: "rollout V pause", shows: is_paused },
    Order { before: &[PUBLISH, BEGIN, "rollout V pause"], line: "rollout V resume", shows: is_paused },
];

fn release(status: &Value, version: u32) -> &Value {
    status["releases"].as_array().unwrap().iter().find(|it| it["version"] == version).unwrap_or(&Value::Null)
}

fn is_rolled_back(status: &Value, version: u32) -> Value {
    json!(release(status, version)["rolled_back"] == true)
}

fn percent(status: &Value, version: u32) -> Value {
    release(status, version)["staged_percent"].clone()
}

fn is_paused(status: &Value, _: u32) -> Value {
    status["fleet"]["rollout"]["paused"].clone()
}

/// The entries of the audit log that are in the operator's name.
fn audited(status: &Value) -> Vec<&Value> {
    status["fleet"]["audit"].as_array().unwrap().iter().filter(|entry| entry["who"] == "tester").collect()
}

/// All that the orders so far have done.
fn effects(harbour: &Harbour) -> Value {
    let status = harbour.status("shore");
    let releases = status["releases"].as_array().unwrap().iter();
    let releases: Vec<_> =
        releases.map(|it| [&it["id"], &it["staged_percent"], &it["rolled_back"]]).collect();
    json!([releases, status["records"], audited(&status)])
}

fn harbour_on(disk: &FaultyDisk) -> Harbour {
    let mut harbour = Harbour::new(&["ada"]);
    harbour.write_model_with_head(2, 100);
    harbour.start_with("shore", disk.driftnet());
    harbour.start("ada");
    harbour
}

fn obey(harbour: &Harbour, line: &str, second_works: bool) {
    _ = if second_works { harbour.at_shore(line) } else { harbour.at_shore_only_in("data folder", line) };
}

fn prepare(harbour: &Harbour, order: &Order, version: u32) {
    prepare_with(harbour, order, version, true);
}

fn prepare_with(harbour: &Harbour, order: &Order, version: u32, second_works: bool) {
    for &line in order.before {
        obey(harbour, &line.replace('V', &version.to_string()), second_works);
        let is_staged = || percent(&harbour.status("shore"), version) == 50.0;
        harbour.wait_until("the rollout has its first stage", || line != BEGIN || is_staged());
    }
}

fn give(harbour: &Harbour, order: &Order, version: u32) -> (i32, String) {
    let output = harbour
        .run(&format!("{} --config shore/driftnet.toml", order.line.replace('V', &version.to_string())));
    (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
}

/// Whether it has taken effect since `before`. The audit log must say the same.
fn took_effect(harbour: &Harbour, order: &Order, version: u32, before: &Value) -> bool {
    let after = harbour.status("shore");
    let shows = (order.shows)(&after, version) != (order.shows)(before, version);
    assert_eq!(audited(&after).len(), audited(before).len() + usize::from(shows), "`{}`", order.line);
    shows
}

/// Fails `lasting` calls from each in turn, and returns the exit codes that this brought, with the places that they name.
fn fail_each_call(
    orders: &[Order],
    path: &str,
    lasting: u32,
    second_works: bool,
) -> BTreeSet<(i32, &'static str)> {
    let disk = FaultyDisk::new();
    let (mut harbour, mut codes) = (harbour_on(&disk), BTreeSet::new());
    let _second = (!second_works).then(|| disk.fault(Calls::CHANGE, SECOND, EIO));
    harbour.wait_until("shore has met a boat", || harbour.status("shore")["fleet"]["recovered"] == true);
    let cases = orders.iter().flat_map(|order| (1..=CALLS_IN_A_SAVE).map(move |nth| (order, nth)));
    for (version, (order, nth)) in (2..).zip(cases) {
        prepare_with(&harbour, order, version, second_works);
        let before = harbour.status("shore");
        let fault = disk.fault_at(nth..=nth.saturating_add(lasting - 1), Calls::CHANGE, path, EIO);
        let (code, said) = give(&harbour, order, version);
        let case = format!("`{}` exited {code} when call {nth} failed: {said}", order.line);
        assert_eq!(took_effect(&harbour, order, version, &before), code != 1, "{case}");
        let place = [IN_DATA, IN_SECOND, NOWHERE].into_iter().find(|it| said.contains(it));
        assert_eq!([said.contains("it is in force"), place.is_some()], [code == 6; 2], "{case}");
        harbour.wait_until(&format!("the fault strikes; {case}"), || fault.struck() > 0);
        drop(fault);
        codes.insert((code, place.unwrap_or_default()));
        // An abort ends any rollout, and is saved only with all that came before.
        if !release(&harbour.status("shore"), version).is_null() {
            obey(&harbour, &format!("rollout {version} abort"), second_works);
        }
    }
    prepare_with(&harbour, &ORDERS[1], 1000, second_works);
    let before = effects(&harbour);
    harbour.stop("ada", Signal::KILL);
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    assert_eq!(effects(&harbour), before);
    codes
}

#[test]
fn one_call_that_fails_leaves_the_order_synced_in_the_other_copy() {
    assert_eq!(fail_each_call(&ORDERS, LOG, 1, false), [(6, IN_DATA)].into());
    assert_eq!(fail_each_call(&ORDERS, LOG, 1, true), [(0, "")].into());
}

#[test]
fn when_the_data_folder_fails_an_order_is_refused_or_synced_in_the_second_place() {
    assert_eq!(fail_each_call(&ORDERS, LOG, u32::MAX, true), [(0, ""), (1, ""), (6, IN_SECOND)].into());
}

#[test]
fn when_both_places_fail_an_order_that_cannot_be_refused_exits_6() {
    assert_eq!(fail_each_call(&ORDERS, LOG, u32::MAX, false), [(1, ""), (6, IN_DATA), (6, NOWHERE)].into());
}

#[test]
fn a_release_whose_delta_is_not_saved_is_refused() {
    assert_eq!(fail_each_call(&ORDERS[..1], "shore/data/chunks", u32::MAX, true), [(1, "")].into());
}

const SHARDS: usize = 4;

/// Fails each call that the command and shore make, of any kind and to any file, alone and with all that follow it.
/// Shore is killed after each, while its disk still fails. This takes minutes, so each `shard` plays only its share.
fn fail_any_call_and_restart(order: &Order, shard: usize) {
    let disk = FaultyDisk::new();
    let mut harbour = harbour_on(&disk);
    fs::remove_file(harbour.path("model2/weights/backbone")).unwrap();
    let cases = (2..).zip((1..).flat_map(|nth| [nth..=nth, nth..=u32::MAX]));
    for (version, calls) in cases.skip(shard).step_by(SHARDS) {
        prepare(&harbour, order, version);
        harbour.wait_until("shore has no other use for its disks", || {
            let status = harbour.status("shore");
            let newest = release(&status, version);
            newest.is_null() || newest["built"] == true && newest["spared"] == true
        });
        let before = harbour.status("shore");
        let fault = disk.fault_at(calls.clone(), Calls::ALL, "/shore/", EIO);
        let line = format!("{} --config shore/driftnet.toml", order.line.replace('V', &version.to_string()));
        let output = harbour.run_with(disk.driftnet(), &line);
        let (code, said) = (output.status.code().unwrap(), String::from_utf8_lossy(&output.stderr));
        let case = format!("`{line}` exited {code} when calls {calls:?} failed: {said}");
        assert!([0, 1, 6].contains(&code), "{case}");
        assert_eq!(took_effect(&harbour, order, version, &before), code != 1, "{case}");
        harbour.stop("shore", Signal::KILL);
        let has_struck = fault.struck() > 0;
        drop(fault);
        harbour.start_with("shore", disk.driftnet());
        assert!(
            said.contains(NOWHERE) || took_effect(&harbour, order, version, &before) == (code != 1),
            "{case}"
        );
        if !has_struck {
            return assert!(version > 2 * CALLS_IN_A_SAVE);
        }
    }
}

fn fail_any_call_of_each_order(shard: usize) {
    thread::scope(|scope| {
        ORDERS.iter().for_each(|order| _ = scope.spawn(move || fail_any_call_and_restart(order, shard)));
    });
}

#[test]
fn any_call_may_fail_and_a_restart_changes_nothing_1_of_4() {
    fail_any_call_of_each_order(0);
}

#[test]
fn any_call_may_fail_and_a_restart_changes_nothing_2_of_4() {
    fail_any_call_of_each_order(1);
}

#[test]
fn any_call_may_fail_and_a_restart_changes_nothing_3_of_4() {
    fail_any_call_of_each_order(2);
}

#[test]
fn any_call_may_fail_and_a_restart_changes_nothing_4_of_4() {
    fail_any_call_of_each_order(3);
}

#[test]
fn a_kill_never_parts_a_record_from_its_entry() {
    let disk = FaultyDisk::new();
    let mut harbour = harbour_on(&disk);
    harbour.stop("ada", Signal::KILL);
    let cases = ORDERS[..3].iter().flat_map(|order| (1..=CALLS_IN_A_SAVE).map(move |nth| (order, nth)));
    for (version, (order, nth)) in (2..).zip(cases) {
        prepare(&harbour, order, version);
        let before = harbour.status("shore");
        let fault = disk.fault_at(nth..=nth, Calls::CHANGE, LOG, Effect::Kill);
        let (code, _) = give(&harbour, order, version);
        harbour.wait_until("shore is killed", || fault.struck() > 0);
        harbour.stop("shore", Signal::KILL);
        harbour.start_with("shore", disk.driftnet());
        assert!(took_effect(&harbour, order, version, &before) || code != 0);
    }
}

#[test]
fn an_order_that_the_station_dies_on_is_not_called_refused() {
    let disk = FaultyDisk::new();
    let mut harbour = harbour_on(&disk);
    harbour.stop("ada", Signal::KILL);
    for (version, order) in (2..).zip(&ORDERS[..2]) {
        prepare(&harbour, order, version);
        let before = harbour.status("shore");
        let _hang = disk.fault(Calls::CHANGE, SECOND, Effect::Hang);
        let kill = disk.fault(Calls::SYNC, LOG, Effect::Kill);
        let (code, said) = give(&harbour, order, version);
        harbour.stop("shore", Signal::KILL);
        drop(kill);
        harbour.start_with("shore", disk.driftnet());
        assert!(took_effect(&harbour, order, version, &before));
        assert_eq!(code, 7, "{said}");
    }
}

#[test]
fn a_rollback_on_a_hung_disk_is_saved_by_the_second_place_and_keeps_its_name() {
    let disk = FaultyDisk::new();
    let mut harbour = harbour_on(&disk);
    prepare(&harbour, &ORDERS[1], 2);
    let before = harbour.status("shore");
    let fault = disk.fault(Calls::WRITE, LOG, Effect::Hang);
    harbour.at_shore_only_in("second place", "rollback 2");
    assert!(fault.struck() > 0);
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    assert!(took_effect(&harbour, &ORDERS[1], 2, &before));
}

#[test]
fn a_confirmed_rollback_outlives_the_data_folder_however_slow_the_second_place_is() {
    let (mut harbour, disk) = (Harbour::new(&["ada"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    harbour.publish(2);
    let _slow = disk.fault(Calls::WRITE, "shore/second/records", Effect::Slow(Duration::from_secs(1)));
    harbour.at_shore("rollout 2");
    harbour.at_shore("rollout 2 pause");
    assert_eq!(harbour.orders_in("shore/second/records"), 3);
    harbour.at_shore("rollback 2");
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore/data"))
        .and_then(|()| fs::create_dir(harbour.path("shore/data")))
        .unwrap();
    harbour.start("shore");
    assert_eq!(is_rolled_back(&harbour.status("shore"), 2), true);
}

#[test]
fn an_order_that_one_place_saved_exits_6_and_a_repeat_exits_0_once_that_is_mended() {
    let (mut harbour, disk) = (Harbour::new(&["ada"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    harbour.start_with("ada", disk.driftnet());
    harbour.write_model(2);
    let assert_6_and_then_0 = |station: &str, line: &str| {
        let line = format!("{line} --config {station}/driftnet.toml");
        let failing = disk.fault(Calls::CHANGE, &format!("{station}/second"), EIO);
        (0..2).for_each(|_| _ = harbour.only_in("data folder", &line));
        drop(failing);
        harbour.ok(&line);
    };
    for version in ["2", "3"] {
        assert_6_and_then_0("shore", &PUBLISH.replace('V', version));
    }
    harbour.wait_for("ada", "heard_release", 3);
    assert_6_and_then_0("ada", "rollback 3 --key fleet/rollout.key");
    assert_6_and_then_0("shore", "rollback 2");
}

#[test]
fn a_shore_with_one_place_still_shows_a_new_token_and_fetches_logs() {
    let disk = FaultyDisk::new();
    let harbour = harbour_on(&disk);
    let _failing = disk.fault(Calls::CHANGE, SECOND, EIO);
    assert!(!harbour.at_shore_only_in("data folder", "token create ci --role view").trim().is_empty());
    harbour.at_shore("logs ada");
}

#[test]
fn an_old_data_folder_loses_no_order_that_the_second_place_has() {
    let mut harbour = Harbour::with_boats_away(&["ada"]);
    harbour.copy("shore/data", "old");
    harbour.write_model(2);
    prepare(&harbour, &ORDERS[1], 2);
    harbour.at_shore("rollout 2 abort");
    prepare(&harbour, &ORDERS[8], 3);
    let before = effects(&harbour);
    harbour.wait_until("the second place has every order", || {
        harbour.orders_in("shore/second/records") == before[2].as_array().unwrap().len()
    });
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore/data")).unwrap();
    harbour.copy("old", "shore/data");
    harbour.start("shore");
    assert_eq!((effects(&harbour), is_paused(&harbour.status("shore"), 3)), (before, true.into()));
}

#[test]
fn a_rollback_says_if_no_other_station_has_it() {
    let mut harbour = Harbour::with_boats_away(&["ada"]);
    harbour.publish(2);
    let warns = |harbour: &Harbour, line| {
        harbour.warnings(&format!("{line} --config shore/driftnet.toml")).contains("no other station")
    };
    assert!(warns(&harbour, "rollback 2") && warns(&harbour, "rollout 2 abort"));
    harbour.start("ada");
    harbour.wait_for("ada", "heard_rollback", 2);
    harbour.wait_until("shore knows that the boat has it", || !warns(&harbour, "rollback 2"));
}

#[test]
fn a_boat_whose_log_hangs_takes_a_rollback_and_goes_back_to_its_last_version() {
    let (mut harbour, disk) = (Harbour::new(&["ada"]), FaultyDisk::new());
    harbour.start("shore");
    harbour.start_with("ada", disk.driftnet());
    for version in [2, 3] {
        harbour.release(version);
        harbour.wait_for("ada", "activated", version);
    }
    let fault = disk.fault(Calls::WRITE, "ada/data/records", Effect::Hang);
    harbour.only_in("second place", "rollback 3 --key fleet/rollout.key --config ada/driftnet.toml");
    harbour.wait_until("`current` is version 2", || harbour.is_current("ada", 2));
    assert!(fault.struck() > 0);
}

#[test]
fn a_hold_that_the_disk_hangs_on_exits_6() {
    let (mut harbour, disk) = (Harbour::new(&["ada"]), FaultyDisk::new());
    harbour.start_with("ada", disk.driftnet());
    let _hang = disk.fault(Calls::SYNC, "ada/data", Effect::Hang);
    assert_eq!(harbour.run("hold 10m --config ada/driftnet.toml").status.code(), Some(6));
}

#[test]
fn a_revert_waits_behind_no_checkpoint() {
    let (mut harbour, disk) = (Harbour::new(&["ada", "bob"]), FaultyDisk::new());
    harbour.configure("ada", "[detector]\nhealth = 'echo 0.9; echo >> sampled'\nhealth_every = '1s'");
    harbour.start("shore");
    harbour.start_with("ada", disk.driftnet());
    harbour.release(2);
    harbour.wait_for("ada", "activated", 2);
    harbour.publish(3);
    harbour.wait_for("ada", "heard_release", 3);
    let samples = |harbour: &Harbour| harbour.read("ada/sampled").len();
    let before = samples(&harbour);
    harbour.wait_until("it has a baseline to save", || samples(&harbour) > before + 3);
    let fault = disk.fault(Calls::WRITE, "ada/data/records", Effect::Hang);
    harbour.at_shore("stage 3 --percent 50 --exclude ada");
    let before = samples(&harbour);
    harbour.wait_until("it saves that", || fault.struck() > 0 && samples(&harbour) > before + 3);
    harbour.at_shore("rollback 2");
    harbour.wait_until("`current` is version 1", || harbour.is_current("ada", 1));
}

#[test]
fn nor_behind_the_mark_of_the_version_that_it_leaves() {
    let (mut harbour, disk) = (Harbour::new(&["ada"]), FaultyDisk::new());
    let activate = "echo $DRIFTNET_VERSION > loading; while [ -e wait ]; do sleep 0.1; done";
    harbour.configure("ada", &format!("[detector]\nactivate = '{activate}'\nstop = 'true'"));
    harbour.start("shore");
    harbour.start_with("ada", disk.driftnet());
    harbour.wait_running("ada", 1);
    fs::write(harbour.path("ada/wait"), "").unwrap();
    harbour.release(2);
    harbour.wait_until("it loads version 2", || harbour.read("ada/loading") == "2\n");
    let fault = disk.fault(Calls::WRITE, "ada/data/records", Effect::Hang);
    fs::remove_file(harbour.path("ada/wait")).unwrap();
    harbour.wait_until("the mark hangs", || fault.struck() > 0);
    harbour.at_shore("rollback 2");
    thread::sleep(Duration::from_secs(15));
    assert!(harbour.is_current("ada", 1), "A2: the swap waits for the log");
}

#[test]
fn nor_behind_a_move_forward_that_waits_for_the_log() {
    let (mut harbour, disk) = (Harbour::new(&["ada"]), FaultyDisk::new());
    let check = "echo $DRIFTNET_VERSION > checking; while [ -e wait ]; do sleep 0.1; done";
    let activate = "cat $DRIFTNET_CURRENT/name > loaded";
    harbour
        .configure("ada", &format!("[detector]\ncheck = '{check}'\nactivate = '{activate}'\nstop = 'true'"));
    harbour.start("shore");
    harbour.start_with("ada", disk.driftnet());
    harbour.release(2);
    harbour.wait_running("ada", 2);
    fs::write(harbour.path("ada/wait"), "").unwrap();
    harbour.release(3);
    harbour.wait_until("it checks version 3", || harbour.read("ada/checking") == "3\n");
    let fault = disk.fault(Calls::WRITE, "ada/data/records", Effect::Hang);
    fs::remove_file(harbour.path("ada/wait")).unwrap();
    harbour.wait_until("the log hangs", || fault.struck() > 0);
    harbour.at_shore("rollback 2");
    harbour.wait_until("it reverts", || harbour.read("ada/loaded") == "1");
}
