//! Damage costs a boat only what the damaged file holds.

use std::{fs, process::Command, sync::Arc};

use driftnet_release::{Content, Direct};
use driftnet_store::{RealDisk, Store};
use rustix::process::Signal;

use crate::{
    faulty_disk::{Calls, EIO, Effect, FaultyDisk},
    harbour::{DRIFTNET, Harbour, known_bug},
};

fn on_version_2() -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[detector]\nactivate = 'cat data/current/name > runs'\nstop = ': > runs'");
    harbour.start_all();
    harbour.release(2);
    harbour.wait_for("auk", "activated", 2);
    harbour
}

fn switch_off(harbour: &mut Harbour) {
    harbour.stop("auk", Signal::TERM);
    fs::remove_file(harbour.path("auk/runs")).unwrap();
}

fn wait_loaded(harbour: &Harbour, version: &str) {
    harbour
        .wait_until(&format!("the detector has version {version}"), || harbour.read("auk/runs") == version);
}

#[test]
fn a_name_that_cannot_be_looked_at() {
    let (mut harbour, disk) = (on_version_2(), FaultyDisk::new());
    switch_off(&mut harbour);
    let faults = [".link", "auk/data/log-tail"].map(|name| disk.fault(Calls::STAT, name, EIO));
    assert!(harbour.run_with(disk.driftnet(), "guard --config auk/driftnet.toml").status.success());
    harbour.start_with("auk", disk.driftnet());
    wait_loaded(&harbour, "2");
    harbour.at_shore("rollback 2");
    wait_loaded(&harbour, "1");
    assert!(faults[0].struck() > 0);
}

#[test]
fn a_disk_that_fails_or_hangs_on_every_write() {
    let (mut harbour, disk) = (on_version_2(), FaultyDisk::new());
    switch_off(&mut harbour);
    let failing = disk.fault(Calls::CHANGE, "auk/data", EIO);
    harbour.start_with("auk", disk.driftnet());
    wait_loaded(&harbour, "2");
    drop(failing);

    switch_off(&mut harbour);
    harbour.stop("shore", Signal::TERM);
    harbour.start_with("auk", disk.driftnet());
    let _hung = disk.fault(Calls::CHANGE, "auk/data", Effect::Hang);
    wait_loaded(&harbour, "2");
}

#[test]
fn a_damaged_file_of_its_identity() {
    let mut harbour = on_version_2();
    for name in ["boat.key", "frame.key", "boat.toml", "licence"] {
        switch_off(&mut harbour);
        let file = harbour.path("auk/identity").join(name);
        fs::rename(&file, harbour.path("sound")).unwrap();
        if name != "licence" {
            fs::write(&file, "rot").unwrap();
        }
        harbour.start("auk");
        wait_loaded(&harbour, "2");
        fs::rename(harbour.path("sound"), file).unwrap();
    }
}

#[test]
fn a_data_folder_that_is_emptied_under_the_daemon() {
    let harbour = on_version_2();
    fs::rename(harbour.path("auk/data"), harbour.path("gone")).unwrap();
    fs::create_dir_all(harbour.path("auk/data")).unwrap();
    harbour.wait_until("the scrub has noticed", || harbour.path("auk/data/charter.a").exists());
    harbour
        .wait_until("it has a model again", || harbour.is_current("auk", 1) || harbour.is_current("auk", 2));
    harbour.wait_running("auk", 2);
    harbour.refused("recover --config auk/driftnet.toml", &["already running"]);
}

/// It needs root, and is skipped on a computer that cannot mount btrfs.
#[test]
fn a_full_btrfs_disk_takes_a_rollback() {
    const STORY: &str = r#"
        truncate --size 128M image && mkfs.btrfs --quiet image && mkdir disk && mount -o loop image disk || exit 77
        set -e; cp -a auk/identity auk/driftnet.toml disk; cd disk; mkdir data
        "$0" boat 2> ../auk/log & trap 'kill -9 $! || true' EXIT
        until [ "$(cat runs)" = 2 ]; do sleep 0.2; done
        for size in 1M 4k 4k 4k; do dd if=/dev/zero of=fill bs=$size oflag=append conv=notrunc || sync fill; done
        "$0" publish ../model3 --version 3 --key ../fleet/release.key --config ../shore/driftnet.toml
        "$0" rollback 3 --config ../shore/driftnet.toml
        until grep -q heard_rollback ../auk/log; do sleep 0.2; done
        sleep 5; kill -9 $!; wait; cp -a data ../saved"#;
    let mut harbour = on_version_2();
    switch_off(&mut harbour);
    // To revert from version 2 would free its room.
    harbour.write_model(3);
    let mut story = Command::new("unshare");
    story.args(["--mount", "timeout", "300", "sh", "-c", STORY, DRIFTNET]).current_dir(harbour.path(""));
    let output = story.output().unwrap();
    if !rustix::process::geteuid().is_root() || output.status.code() == Some(77) {
        return eprintln!("skipped: cannot mount btrfs");
    }
    assert!(output.status.success(), "{output:?}");
    let contents = Store::open(Arc::new(RealDisk::only_to_read(harbour.path("saved"))), Arc::new(Direct));
    assert!(contents.unwrap().1.records.iter().any(|it| matches!(it.content, Content::Rollback(_))));
}

/// Disks that refuse even a write into the log's reserve may have lost a rollback.
#[test]
fn a_canary_that_boots_on_such_disks_runs_its_older_version_until_it_meets_a_station() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    let load = "'cat $DRIFTNET_MODEL/name > runs'";
    harbour.configure(
        "auk",
        &format!("[detector]\nactivate = {load}\nactivate_folder = {load}\nstop = ': > runs'"),
    );
    harbour.start_all();
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 50");
    harbour.wait_for("auk", "activated", 2);
    switch_off(&mut harbour);
    harbour.stop("shore", Signal::TERM);
    // Only these say that the places have taken a write in this boot.
    ["auk/data", "auk/second"]
        .iter()
        .for_each(|it| _ = fs::remove_file(harbour.path(it).join("detectors.json")));
    let _read_only =
        ["auk/data", "auk/second"].map(|place| disk.fault(Calls::CHANGE, place, Effect::Fail(libc::EROFS)));
    for command in ["recover", "guard"] {
        let output = harbour.run_with(disk.driftnet(), &format!("{command} --config auk/driftnet.toml"));
        assert!(
            String::from_utf8_lossy(&output.stderr).contains("may have forgotten a rollback"),
            "{output:?}"
        );
    }
    harbour.start_with("auk", disk.driftnet());
    harbour.wait_until("it has a model", || !harbour.read("auk/runs").is_empty());
    assert_eq!(harbour.read("auk/runs"), "1");
    harbour.start("shore");
    wait_loaded(&harbour, "2");
    harbour.wait_until("the guard passes it", || {
        harbour.run("guard --config auk/driftnet.toml").status.success()
    });
}

/// A known issue. A full ZFS, or a full btrfs with a snapshot, refuses even a write into the log's reserve, in both places.
#[test]
fn a_full_disk_on_which_no_reserve_works() {
    known_bug("the rollback is lost", || {
        let (mut harbour, disk) = (on_version_2(), FaultyDisk::new());
        switch_off(&mut harbour);
        harbour.start_with("auk", disk.driftnet());
        let _full = ["auk/data", "auk/second"]
            .map(|place| disk.fault(Calls::WRITE, place, Effect::Fail(libc::ENOSPC)));
        harbour.at_shore("rollback 2");
        harbour.wait_for("auk", "heard_rollback", 2);
        ["shore", "auk"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::KILL));
        let (_, contents) =
            Store::open(Arc::new(RealDisk::only_to_read(harbour.path("auk/data"))), Arc::new(Direct))
                .unwrap();
        assert!(
            contents.records.iter().any(|it| matches!(it.content, Content::Rollback(_))),
            "the rollback is lost"
        );
    });
}
