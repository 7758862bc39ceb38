//! An order that is in force says what it does and who has it, whatever the second place does.

use std::fs;

use rustix::process::Signal;

use crate::{
    faulty_disk::{Calls, EIO, Effect, FaultyDisk},
    harbour::Harbour,
};

/// Returns all that the command said.
fn unsynced(harbour: &Harbour, line: &str) -> String {
    let output = harbour.run(&format!("{line} --config shore/driftnet.toml"));
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.code() == Some(6) && said.contains("only in the data folder"), "`{line}`: {said}");
    said
}

#[test]
fn one_that_exits_6_gives_all_its_warnings() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    (2..=4).for_each(|version| harbour.publish(version));
    let _failing = disk.fault(Calls::CHANGE, "shore/second", EIO);
    for line in ["rollback 2", "rollback 2", "rollout 3 abort"] {
        let said = unsynced(&harbour, line);
        assert!(
            said.contains("Version 4 is built on") && said.contains("no other station"),
            "`{line}`: {said}"
        );
    }
    harbour.start("auk");
    harbour.wait_until("shore has met a boat", || harbour.status("shore")["fleet"]["recovered"] == true);
    assert!(unsynced(&harbour, "rollout 4 --stages 50 --gate").contains("short of 100%"));
    assert!(unsynced(&harbour, "stage 4 --percent 100").contains("of the fleet: auk"));
}

#[test]
fn so_does_an_import() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    harbour.publish(2);
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate release --withdraw 2 --fleet fleet --records records");
    let _failing = disk.fault(Calls::CHANGE, "shore/second", EIO);
    assert!(unsynced(&harbour, "import fleet/amendments --withdraw").contains("has withdrawn version 2"));
}

#[test]
fn a_rollback_that_a_full_second_place_takes_after_a_restart_exits_0() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start("shore");
    (2..=3).for_each(|version| harbour.publish(version));
    harbour.stop("shore", Signal::KILL);
    let _full = disk.fault(Calls::WRITE, "shore/second/records.", Effect::Fail(libc::ENOSPC));
    harbour.start_with("shore", disk.driftnet());
    let failing = disk.fault(Calls::SYNC, "shore/second/records", EIO);
    (0..2).for_each(|_| _ = unsynced(&harbour, "rollback 2"));
    drop(failing);
    harbour.at_shore("rollback 3");
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore/data")).unwrap();
    fs::create_dir(harbour.path("shore/data")).unwrap();
    harbour.start("shore");
    assert_eq!(harbour.status("shore")["releases"][0]["rolled_back"], true);
}
