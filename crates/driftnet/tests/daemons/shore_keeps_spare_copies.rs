//! Shore's deltas are in its second place too, as far as that has room, and `publish` says truly whether they are.

use std::fs;

use rustix::process::Signal;

use crate::{
    faulty_disk::{Calls, Effect, FaultyDisk},
    harbour::Harbour,
};

const DELTAS: &str = "shore/second/deltas";
const NO_ROOM: Effect = Effect::Fail(libc::ENOSPC);

/// Returns whether it said that the second place has the release.
fn publish(harbour: &Harbour, version: u32) -> bool {
    harbour.write_model(version);
    let line = format!("publish model{version} --version {version} --key fleet/release.key");
    let output = harbour.run(&format!("{line} --config shore/driftnet.toml"));
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(if said.contains("only in the") { 6 } else { 0 }), "{said}");
    assert_ne!(
        said.contains("here and in the second place"),
        said.contains("only in the data folder"),
        "{said}"
    );
    said.contains("here and in the second place")
}

fn spared(harbour: &Harbour) -> Vec<u32> {
    let names = fs::read_dir(harbour.path(DELTAS)).unwrap().map(|it| it.unwrap().file_name().into_string());
    let mut versions: Vec<_> =
        names.map(|it| it.unwrap().split('-').next().unwrap().parse().unwrap()).collect();
    versions.sort();
    versions
}

#[test]
fn releases_that_no_boat_has_outlive_the_data_folder() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.at_shore("backup copy");
    harbour.start("shore");
    assert!(publish(&harbour, 2) && publish(&harbour, 3));
    harbour.stop("shore", Signal::KILL);
    fs::rename(harbour.path("shore"), harbour.path("lost")).unwrap();
    fs::create_dir(harbour.path("shore")).unwrap();
    harbour.copy("lost/second", "shore/second");
    harbour.ok("restore copy --out shore");
    harbour.start_all();
    harbour.at_shore("stage 3 --percent 100");
    harbour.wait_running("auk", 3);
}

#[test]
fn a_copy_that_hangs_holds_up_no_order() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    let hang = disk.fault(Calls::WRITE, DELTAS, Effect::Hang);
    assert!(!publish(&harbour, 2) && hang.struck() > 0);
    // Only the second place can save this.
    let _failing = disk.fault(Calls::CHANGE, "shore/data/records", NO_ROOM);
    harbour.at_shore_only_in("second place", "rollback 2");
}

#[test]
fn one_that_finds_no_room_leaves_nothing_and_is_made_later() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    assert!(publish(&harbour, 2));
    let full = disk.fault(Calls::WRITE, "/room.", NO_ROOM);
    assert!(!publish(&harbour, 3));
    assert_eq!(spared(&harbour), [2]);
    drop(full);
    harbour.wait_until("it is made", || harbour.status("shore")["releases"][0]["spared"] == true);
}

#[test]
fn what_boats_no_longer_fetch_makes_room_and_what_is_rolled_back_goes() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    assert!((2..=13).all(|version| publish(&harbour, version)));
    let _full = disk.fault_at(1..=1, Calls::WRITE, "second/deltas/14-", NO_ROOM);
    let _still_full = disk.fault(Calls::WRITE, "second/deltas/2-", NO_ROOM);
    assert!(publish(&harbour, 14));
    harbour.wait_until("the oldest has gone", || spared(&harbour)[0] == 3);
    harbour.at_shore("rollback 14");
    assert!(publish(&harbour, 15) && !spared(&harbour).contains(&14));
}

#[test]
fn nor_does_one_that_was_cut_short_keep_the_place_full() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    let hang = disk.fault(Calls::WRITE, DELTAS, Effect::Hang);
    harbour.write_model(2);
    harbour.at_shore_only_in("data folder", "publish model2 --version 2 --key fleet/release.key");
    assert!(hang.struck() > 0);
    harbour.stop("shore", Signal::KILL);
    drop(hang);
    let _full = disk.fault(Calls::WRITE, "/room.", NO_ROOM);
    harbour.start_with("shore", disk.driftnet());
    harbour.wait_until("it gives up", || harbour.status("shore")["releases"][0]["spare_error"].is_string());
    assert_eq!(spared(&harbour), [0; 0], "O5: it has taken the records' room");
}
