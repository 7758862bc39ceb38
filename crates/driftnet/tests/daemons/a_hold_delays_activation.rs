use std::{fs, process::Command, thread, time::Duration};

use driftnet_store::{Kept, Memo, MemoWriter, Reading, RealDisk, Remembered};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    faulty_disk::{Calls, EIO, Effect, FaultyDisk},
    harbour::{DRIFTNET, Harbour},
};

const AUK: &str = "--config auk/driftnet.toml";

#[test]
fn a_hold_outlasts_a_restart_yields_to_a_rollback_and_expires() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.release(2);
    harbour.wait_for("auk", "activated", 2);
    harbour.refused(&format!("hold 13h {AUK}"), &["12 hours"]);
    harbour.ok(&format!("hold 1h {AUK}"));
    harbour.stop("auk", Signal::KILL);
    harbour.start("auk");
    assert!(harbour.status("auk")["held_for_s"].as_u64() > Some(3000));

    // The boat goes on relaying, and builds the new version meanwhile.
    harbour.release(3);
    harbour.wait_running("brant", 3);
    harbour.wait_for("auk", "built", 3);
    harbour.at_shore("rollback 2");
    harbour.wait_running("auk", 1);
    assert_eq!(harbour.count("auk", "activated", 3), 0);

    harbour.ok(&format!("hold 1s {AUK}"));
    harbour.wait_running("auk", 3);
}

#[test]
fn one_error_from_the_disk_ends_no_hold() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start("auk");
    harbour.ok(&format!("hold 1h {AUK}"));
    harbour.stop("auk", Signal::KILL);
    let once = disk.fault_at(1..=1, Calls::READ, "auk/data/hold", EIO);
    harbour.start_with("auk", disk.driftnet());
    assert_eq!(once.struck(), 1);
    assert!(harbour.status("auk")["held_for_s"].as_u64() > Some(0), "Z2: the hold is gone");
}

#[test]
fn nor_does_a_damaged_note() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.ok(&format!("hold 1h {AUK}"));
    harbour.stop("auk", Signal::KILL);
    std::fs::write(harbour.path("auk/data/hold"), [0; 80]).unwrap();
    harbour.start("auk");
    assert!(harbour.status("auk")["held_for_s"].as_u64() > Some(3500));
    harbour.wait_until("the note is written anew", || harbour.read("auk/data/hold").contains("until"));
    harbour.ok(&format!("hold 0s {AUK}"));
    harbour.release(2);
    harbour.wait_running("auk", 2);
}

#[test]
fn no_hold_is_granted_while_a_swap_that_was_cut_short_stands() {
    let mut harbour = Harbour::new(&["auk"]);
    let activate = "activate = 'test $DRIFTNET_VERSION = 1 || { touch loading; sleep 600; }'";
    harbour.configure("auk", &format!("[detector]\n{activate}\nactivate_limit = '10m'\nstop = 'true'"));
    harbour.start_all();
    harbour.release(2);
    harbour.wait_until("it loads version 2", || harbour.path("auk/loading").exists());
    harbour.stop("auk", Signal::KILL);
    harbour.stop("shore", Signal::KILL);
    harbour.start("auk");
    let is_granted = harbour.run(&format!("hold 1h {AUK}")).status.success();
    assert!(!is_granted || harbour.is_current("auk", 1), "Z10: `current` leads to the new version");
}

#[test]
fn shore_has_nothing_to_hold() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.refused("hold 1h --config shore/driftnet.toml", &["nothing to hold", "pause"]);
}

/// Makes both copies of the crew's hold look as they would after a reboot.
fn reboot(harbour: &mut Harbour) {
    harbour.stop("auk", Signal::KILL);
    boot_a_day_later(harbour);
}

/// That is what the wall clock says, which may be wrong.
fn boot_a_day_later(harbour: &mut Harbour) {
    let places = ["auk/data", "auk/second"].map(|place| harbour.path(place));
    let places = places.each_ref().map(|place| place.as_path());
    let Reading::Found(mut lease) = Memo::<Value>::read_latest(places, "hold", Duration::from_secs(60))
    else {
        panic!("no hold was saved");
    };
    lease["boot"] = "an earlier boot".into();
    lease["saved_at"] = lease["saved_at"].as_u64().map(|time| time - 86_400).into();
    let saving = MemoWriter::start(places).unwrap().save("hold", &lease);
    [saving.data, saving.second].iter().for_each(|answer| answer.recv().unwrap().unwrap());
    harbour.start("auk");
}

fn held_for_s(harbour: &Harbour) -> u64 {
    harbour.status("auk")["held_for_s"].as_u64().unwrap()
}

/// The boat runs, and has made its second place.
fn alone() -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("auk");
    harbour.wait_until("it has a second place", || harbour.path("auk/second/charter").exists());
    harbour
}

#[test]
fn a_hold_that_ran_out_under_the_last_release_stays_ended_after_a_reboot() {
    let mut harbour = alone();
    harbour.ok(&format!("hold 1h {AUK}"));
    harbour.stop("auk", Signal::TERM);
    // Version 0.2.0 clears away every draft, and leaves the hold's file alone.
    let files = std::fs::read_dir(harbour.path("auk/data")).unwrap().map(|entry| entry.unwrap().path());
    let drafts = files.filter(|file| file.extension().is_some_and(|it| it == "draft"));
    drafts.for_each(|draft| std::fs::remove_file(draft).unwrap());
    boot_a_day_later(&mut harbour);
    assert_eq!(held_for_s(&harbour), 0);
}

#[test]
fn a_reboot_neither_ends_a_hold_nor_renews_it() {
    let mut harbour = alone();
    harbour.ok(&format!("hold 1h {AUK}"));
    reboot(&mut harbour);
    assert!((3400..=3600).contains(&held_for_s(&harbour)));

    harbour.ok(&format!("hold 20s {AUK}"));
    harbour.wait_until("its end is saved", || {
        serde_json::from_str::<Value>(&harbour.read("auk/data/hold")).unwrap()["left"]
            == json!(Duration::ZERO)
    });
    reboot(&mut harbour);
    assert_eq!(held_for_s(&harbour), 0);
}

#[test]
fn the_end_of_a_hold_is_saved_on_a_full_disk() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("auk", disk.driftnet());
    harbour.ok(&format!("hold 20s {AUK}"));
    let full = disk.fault(Calls::WRITE, "hold.new", Effect::Fail(libc::ENOSPC));
    let saved = || Memo::<Value>::read(&harbour.path("auk/data"), "hold");
    let has_ended = |lease: &Value| lease["left"] == json!({ "secs": 0, "nanos": 0 });
    harbour.wait_until("the end is saved", || matches!(saved(), Reading::Found(it) if has_ended(&it.value)));
    assert!(full.struck() > 0);
    reboot(&mut harbour);
    assert_eq!(held_for_s(&harbour), 0);
}

#[test]
fn a_damaged_copy_of_a_hold_that_has_ended_holds_nothing() {
    let mut harbour = alone();
    harbour.ok(&format!("hold 0s {AUK}"));
    harbour.wait_until("both places have it", || harbour.path("auk/second/hold").exists());
    harbour.stop("auk", Signal::KILL);
    fs::write(harbour.path("auk/data/hold"), "x").unwrap();
    harbour.start("auk");
    assert_eq!(held_for_s(&harbour), 0);
}

#[test]
fn a_hold_that_only_a_slow_second_place_has_is_taken_up() {
    let (mut harbour, disk) = (alone(), FaultyDisk::new());
    harbour.ok(&format!("hold 1h {AUK}"));
    harbour.wait_until("both places have it", || harbour.path("auk/second/hold").exists());
    harbour.stop("auk", Signal::KILL);
    fs::remove_file(harbour.path("auk/data/hold")).unwrap();
    let hung = disk.fault(Calls::READ, "auk/second/hold", Effect::Hang);
    harbour.start_with("auk", disk.driftnet());
    drop(hung);
    harbour.wait_until("it is held", || held_for_s(&harbour) > 3000);
}

#[test]
fn or_one_that_is_later_than_an_old_data_folders() {
    let (mut harbour, disk) = (alone(), FaultyDisk::new());
    harbour.ok(&format!("hold 0s {AUK}"));
    harbour.copy("auk/data/hold", "ended");
    harbour.ok(&format!("hold 1h {AUK}"));
    harbour.wait_until("both places have it", || {
        harbour.read("auk/second/hold") == harbour.read("auk/data/hold")
    });
    harbour.stop("auk", Signal::KILL);
    harbour.copy("ended", "auk/data/hold");
    let hung = disk.fault(Calls::READ, "auk/second/hold", Effect::Hang);
    harbour.start_with("auk", disk.driftnet());
    drop(hung);
    harbour.wait_until("it is held", || held_for_s(&harbour) > 3000);
}

#[test]
fn another_boats_second_place_ends_no_hold() {
    for hold in
        ["hold LENGTH BOAT --wait --config shore/driftnet.toml", "hold LENGTH --config BOAT/driftnet.toml"]
    {
        let mut harbour = Harbour::running(&["auk", "brant"]);
        for (boat, length) in [("auk", "6h"), ("brant", "1h"), ("brant", "0s")] {
            harbour.ok(&hold.replace("BOAT", boat).replace("LENGTH", length));
        }
        thread::sleep(Duration::from_secs(2));
        ["shore", "auk", "brant"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
        fs::remove_dir_all(harbour.path("auk/second")).unwrap();
        harbour.copy("brant/second", "auk/second");
        harbour.start("auk");
        assert!(held_for_s(&harbour) > 20_000, "{hold}");
    }
}

#[test]
fn a_held_boat_that_loses_its_data_folder_returns_to_the_held_version_and_no_further() {
    thread::scope(|scope| {
        for hold in ["hold 6h auk --wait --config shore/driftnet.toml", "hold 6h --config auk/driftnet.toml"]
        {
            scope.spawn(move || {
                let mut harbour = Harbour::running(&["brant", "auk"]);
                harbour.release(2);
                harbour.wait_running("auk", 2);
                harbour.ok(hold);
                harbour.release(3);
                harbour.wait_running("brant", 3);
                harbour.wait_for("auk", "built", 3);
                harbour.wait_until("the second place has the held version", || {
                    let second = Remembered::read(&RealDisk::new(harbour.path("auk/second"))).unwrap();
                    second.entries.iter().any(|entry| matches!(entry, Kept::HeldOn(..)))
                });
                ["shore", "auk"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
                fs::remove_dir_all(harbour.path("auk/data")).unwrap();
                fs::create_dir(harbour.path("auk/data")).unwrap();
                harbour.start("auk");
                assert!(held_for_s(&harbour) > 20_000);
                harbour.wait_running("auk", 2);
                assert_eq!(harbour.count("auk", "activated", 3), 0);
            });
        }
    });
}

#[test]
fn the_lease_alone_keeps_a_boat_on_the_fallback_that_it_was_held_on() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.ok("hold 6h auk --wait --config shore/driftnet.toml");
    harbour.wait_until("the second place has the held version", || {
        let second = Remembered::read(&RealDisk::only_to_read(harbour.path("auk/second")));
        second.is_ok_and(|it| it.entries.iter().any(|entry| matches!(entry, Kept::HeldOn(..))))
    });
    ["shore", "auk"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    harbour.copy("auk/second", "auk/stale");
    fs::remove_dir_all(harbour.path("auk/data/current").canonicalize().unwrap()).unwrap();
    fs::remove_dir_all(harbour.path("auk/data/chunks")).unwrap();
    harbour.start("auk");
    harbour.wait_running("auk", 1);
    harbour.ok(&format!("hold 1h {AUK}"));
    harbour.stop("auk", Signal::KILL);
    // These writes were too slow for the power cut.
    fs::write(harbour.path("auk/data/measurements"), "").unwrap();
    fs::remove_dir_all(harbour.path("auk/second")).unwrap();
    fs::rename(harbour.path("auk/stale"), harbour.path("auk/second")).unwrap();
    harbour.start_all();
    harbour.wait_for("auk", "built", 2);
    thread::sleep(Duration::from_secs(25));
    assert!(harbour.is_current("auk", 1));
}

/// Auk runs version 3, loses it, and is held on version 2. Then a copy of its data folder from before the loss comes back.
fn an_old_data_folder_starts_no_newer_version(hold: &str) {
    let mut harbour = Harbour::running(&["auk"]);
    for version in [2, 3] {
        harbour.release(version);
        harbour.wait_running("auk", version);
    }
    ["shore", "auk"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    harbour.copy("auk/data", "auk/old");
    fs::remove_dir_all(harbour.path("auk/data/current").canonicalize().unwrap()).unwrap();
    fs::remove_dir_all(harbour.path("auk/data/chunks")).unwrap();
    harbour.start("auk");
    harbour.wait_running("auk", 2);
    // This keeps the boat from returning to version 3 until shore's hold has come.
    harbour.ok(&format!("hold 1h {AUK}"));
    harbour.start("shore");
    harbour.ok(hold);
    let is_shores = !hold.contains(AUK);
    if is_shores {
        harbour.ok(&format!("hold 0s {AUK}"));
    }
    harbour.wait_until("the second place has the hold", || {
        let second = Remembered::read(&RealDisk::only_to_read(harbour.path("auk/second")));
        let has_shores =
            second.is_ok_and(|it| it.entries.iter().any(|entry| matches!(entry, Kept::Hold(..))));
        let lease = |place: &str| fs::read(harbour.path(format!("auk/{place}/hold"))).ok();
        has_shores == is_shores && lease("second") == lease("data")
    });
    ["shore", "auk"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    fs::remove_dir_all(harbour.path("auk/data")).unwrap();
    fs::rename(harbour.path("auk/old"), harbour.path("auk/data")).unwrap();

    assert!(harbour.is_current("auk", 3));
    harbour.refused(&format!("guard {AUK}"), &["a hold bars it"]);
    harbour.ok(&format!("recover {AUK}"));
    assert!(harbour.is_current("auk", 2));
    assert!(harbour.ok(&format!("guard {AUK}")).contains("version 2"));
}

#[test]
fn guard_and_recover_keep_to_the_version_that_the_crews_hold_began_on() {
    an_old_data_folder_starts_no_newer_version(&format!("hold 6h {AUK}"));
}

#[test]
fn and_to_the_one_that_shores_began_on() {
    an_old_data_folder_starts_no_newer_version("hold 6h auk --wait --config shore/driftnet.toml");
}

/// F8. The start is held up once its socket is open, so that the status is the first thing that the node is given.
#[test]
fn a_status_that_comes_before_the_first_step_tells_of_no_hold() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    let note = r#"{"boot": "an earlier boot", "until": {"secs": 3600, "nanos": 0}}"#;
    std::fs::write(harbour.path("auk/data/hold"), note).unwrap();
    let (early, folder) = (disk.fault(Calls::READ, "auk/data/hold", Effect::Hang), harbour.path("auk"));
    let output = thread::scope(|scope| {
        let driftnet = disk.driftnet();
        let starting = scope.spawn(|| harbour.start_with("auk", driftnet));
        let reach = |struck: &dyn Fn() -> bool| {
            while !struck() && !starting.is_finished() {
                thread::sleep(Duration::from_millis(10));
            }
        };
        // The hold is read before the socket opens, and the charter is next read after that.
        reach(&|| early.struck() > 0);
        let hung = disk.fault(Calls::READ, "auk/identity/charter", Effect::Hang);
        drop(early);
        reach(&|| hung.struck() > 0);
        let status =
            scope.spawn(|| Command::new(DRIFTNET).args(["status", "--json"]).current_dir(&folder).output());
        // Time to ask. A status that comes later passes too.
        thread::sleep(Duration::from_secs(1));
        assert!(!starting.is_finished());
        drop(hung);
        status.join().unwrap().unwrap()
    });
    let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(status["held_for_s"], 0, "F8");
}

#[test]
fn but_one_is_as_soon_as_the_detector_is_back_on_the_old_version() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[detector]\nactivate = 'test $DRIFTNET_VERSION = 1'\nstop = 'true'");
    harbour.start_all();
    harbour.release(2);
    harbour.wait_for("auk", "load_failed", 2);
    harbour.wait_until("it is granted", || harbour.run(&format!("hold 1h {AUK}")).status.success());
    harbour.stop("auk", Signal::KILL);
    harbour.start("auk");
    harbour.wait_until("it is renewed", || harbour.run(&format!("hold 1h {AUK}")).status.success());
}
