//! A kill stands in for the power cut. The launcher's own tests also lose the writes that were not yet synced.

use std::thread;

use rustix::process::Signal;

use super::{CONFIG, PROGRAM, launcher, launcher_on};
use crate::{
    faulty_disk::{Calls, Effect, FaultyDisk},
    harbour::Harbour,
};

/// Each save of the slots creates, writes, syncs and renames a file.
const CALLS_A_SAVE: u32 = 4;

/// Starts a boat on a disk that can cut its power, with version 2 of the program published.
fn launch_on(disk: &FaultyDisk) -> Harbour {
    let mut harbour = Harbour::upgradable(&["auk"]);
    harbour.start("shore");
    harbour.start_with("auk", launcher_on(disk));
    [PROGRAM, CONFIG, "default"].into_iter().for_each(|track| harbour.wait_on("auk", track, 1));
    harbour.publish_script(2, "");
    harbour
}

/// Cuts the power at the `nth` change to a file after the order, and starts the boat again.
fn cut(harbour: &mut Harbour, disk: &FaultyDisk, (file, nth): (&str, u32), order: &str) {
    let fault = disk.fault_at(nth..=nth, Calls::CHANGE, &format!("auk/data/{file}"), Effect::Kill);
    harbour.at_shore(&format!("{order} --track driftnet"));
    harbour.wait_until(&format!("change {nth} to {file} is reached"), || fault.struck() > 0);
    harbour.stop("auk", Signal::KILL);
    harbour.start_with("auk", launcher());
}

#[test]
fn at_any_step_of_an_upgrade() {
    let building = (1..=6).map(|nth| ("versions/driftnet@2", nth));
    // The launcher saves when the trial is asked for, when the slot is kept, and when it counts the run as a start.
    let switching = (1..=3 * CALLS_A_SAVE).map(|nth| ("slots.json", nth));
    let on_trial = (1..=2).map(|nth| ("current@driftnet", nth));
    thread::scope(|scope| {
        for step in building.chain(switching).chain(on_trial) {
            scope.spawn(move || {
                let disk = FaultyDisk::new();
                let mut harbour = launch_on(&disk);
                cut(&mut harbour, &disk, step, "stage 2 --percent 100");
                harbour.wait_on("auk", PROGRAM, 2);
                harbour.wait_on("auk", "default", 1);
                harbour.assert_loads("auk", "1\n1\n");
            });
        }
    });
}

#[test]
fn at_any_step_of_a_rollback_and_the_slot_never_starts_again() {
    thread::scope(|scope| {
        for nth in 1..=CALLS_A_SAVE {
            scope.spawn(move || {
                let disk = FaultyDisk::new();
                let mut harbour = launch_on(&disk);
                harbour.stage_on(PROGRAM, 2);
                harbour.wait_on("auk", PROGRAM, 2);
                harbour.wait_until("the attempts are cleared", || {
                    !harbour.read("auk/data/slots.json").contains("credit")
                });
                let starts = harbour.read("auk/starts");

                // The launcher's files stay as they are from this step on, while the daemon saves the rollback.
                let faults = ["data/slots.json", "second/slots.json"]
                    .map(|file| disk.fault_at(nth..=nth, Calls::CHANGE, file, Effect::Hang));
                harbour.at_shore("rollback 2 --track driftnet");
                harbour.wait_for("auk", "heard_rollback", 2);
                harbour.wait_until("the step is reached", || faults.iter().all(|fault| fault.struck() > 0));
                ["auk", "shore"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::KILL));
                assert!(harbour.read("auk/data/slots.json").contains("driftnet@2"));

                harbour.start_with("auk", launcher());
                harbour.wait_on("auk", PROGRAM, 1);
                assert_eq!(harbour.read("auk/starts"), starts);
            });
        }
    });
}
