//! Both of shore's places are wrong at once: their disks are not mounted, or they are copies.

use std::{fs, process::Command};

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    faulty_disk::{Calls, EIO, Effect, FaultyDisk},
    harbour::{DRIFTNET, Harbour},
};

/// The program, with the folders of `disks` mounted on these places.
fn with_mounted(places: &str) -> Command {
    let script = format!("for it in {places}; do mount --bind ../disks/$it $it; done; exec \"$0\" \"$@\"");
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-ec", &script, DRIFTNET]);
    command
}

fn can_mount() -> bool {
    let can = with_mounted("").arg("--version").output().is_ok_and(|it| it.status.success());
    if !can {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "this test needs a mount namespace");
        eprintln!("skipped: this system allows no mount namespace");
    }
    can
}

fn assert_it_waits(harbour: &Harbour) {
    for command in ["recover", "shore"] {
        let mut briefly = Command::new("timeout");
        briefly.args(["20", DRIFTNET]);
        let output = harbour.run_with(briefly, &format!("{command} --config shore/driftnet.toml"));
        assert_eq!(output.status.code(), Some(1), "{command}: {output:?}");
    }
}

#[test]
fn it_waits_while_neither_is_mounted_whatever_earlier_runs_have_left_underneath() {
    if !can_mount() {
        return;
    }
    let mut harbour = Harbour::new(&["auk"]);
    fs::create_dir_all(harbour.path("disks/second")).unwrap();
    fs::rename(harbour.path("shore/data"), harbour.path("disks/data")).unwrap();
    ["shore/data", "shore/second"].iter().for_each(|it| fs::create_dir_all(harbour.path(it)).unwrap());
    for (mounted, filled) in [
        ("data second", "disks/second/charter"),
        ("data", "shore/second/charter"),
        ("second", "shore/data/charter.a"),
    ] {
        harbour.start_with("shore", with_mounted(mounted));
        harbour.wait_until("it has filled the folder", || harbour.path(filled).exists());
        harbour.stop("shore", Signal::TERM);
        assert_it_waits(&harbour);
    }
    harbour.refused("shore --config shore/driftnet.toml", &["not mounted", "places.json"]);
    fs::remove_file(harbour.path("shore/places.json")).unwrap();
    harbour.start("shore");
}

#[test]
fn a_copy_of_both_is_a_restore_and_a_copy_of_one_is_not() {
    for (copied, is_restored) in [("shore/data", false), ("shore/second", false), ("shore", true)] {
        let mut harbour = Harbour::new(&["auk"]);
        harbour.start("shore");
        harbour.publish(2);
        harbour.stop("shore", Signal::TERM);
        harbour.copy(copied, "old");
        harbour.copy("fleet", "old-fleet");
        harbour.start("shore");
        harbour.publish(3);
        harbour.stop("shore", Signal::TERM);
        fs::remove_dir_all(harbour.path(copied)).unwrap();
        harbour.copy("old", copied);
        for _ in 0..2 {
            harbour.start("shore");
            assert_eq!(harbour.status("shore")["fleet"]["restored"], is_restored, "{copied}");
            harbour.stop("shore", Signal::TERM);
        }
        harbour.start("shore");
        harbour.write_model(4);
        harbour.refused(
            "publish model4 --version 3 --key old-fleet/release.key --config shore/driftnet.toml",
            &[],
        );
    }
}

/// The packaged unit mounts shore's folders on themselves.
#[test]
fn a_sandbox_is_no_disk() {
    if !can_mount() {
        return;
    }
    let mut harbour = Harbour::new(&["auk"]);
    fs::create_dir_all(harbour.path("shore/second")).unwrap();
    std::os::unix::fs::symlink("shore", harbour.path("disks")).unwrap();
    harbour.start_with("shore", with_mounted("data second"));
    harbour.wait_until("it has noted its places", || harbour.path("shore/places.json").exists());
    harbour.stop("shore", Signal::TERM);
    let output = harbour.run_with(Command::new(DRIFTNET), "doctor --config shore/driftnet.toml");
    assert!(!format!("{output:?}").contains("not mounted"), "{output:?}");
    harbour.start("shore");
}

#[test]
fn a_copy_that_is_unpacked_into_the_old_folders_is_a_restore_too() {
    for (copied, is_restored) in [("data", false), ("data second", true), ("data second *.json", true)] {
        let mut harbour = Harbour::new(&["auk"]);
        harbour.open_api("shore", "");
        let stop_and = |harbour: &mut Harbour, script: String| {
            harbour.wait_until("it has noted its log", || last_noted(harbour) == last_serial(harbour));
            harbour.stop("shore", Signal::TERM);
            let status =
                Command::new("sh").args(["-ec", &script]).current_dir(harbour.path("shore")).status();
            assert!(status.unwrap().success());
            harbour.start("shore");
        };
        harbour.start("shore");
        let [leaked, _] = ["leaked", "kept"].map(|name| harbour.holder(name, "admin"));
        stop_and(&mut harbour, format!("tar cf ../copy.tar {copied}"));
        harbour.at_shore("token revoke leaked");
        stop_and(&mut harbour, format!("find {copied} -mindepth 1 -delete; tar xf ../copy.tar"));
        for _ in 0..2 {
            assert!(!leaked.run("status").status.success(), "the revoked token works after {copied}");
            let restores = || {
                let audit = harbour.status("shore")["fleet"]["audit"].clone();
                audit.as_array().unwrap().iter().filter(|it| it["action"] == "restored").count()
            };
            harbour.wait_until("it has entered the restore", || restores() == usize::from(is_restored));
            stop_and(&mut harbour, "true".into());
        }
    }
}

pub fn last_noted(harbour: &Harbour) -> Option<u64> {
    let note: Value = serde_json::from_slice(&fs::read(harbour.path("shore/bookmark.json")).ok()?).ok()?;
    note["bookmark"]["last"]["serial"].as_u64()
}

pub fn last_serial(harbour: &Harbour) -> Option<u64> {
    harbour.status("shore")["fleet"]["audit"].as_array()?.last()?["serial"].as_u64()
}

#[test]
fn a_revocation_that_only_a_dead_disk_has_is_missed_and_suspends_the_tokens() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.open_api("shore", "");
    harbour.start_with("shore", disk.driftnet());
    let leaked = harbour.holder("leaked", "admin");
    let failing = disk.fault(Calls::CHANGE, "shore/data/records", EIO);
    harbour.at_shore_only_in("second place", "token revoke leaked");
    harbour.wait_until("it has noted its log", || last_noted(&harbour) == last_serial(&harbour));
    harbour.stop("shore", Signal::KILL);
    drop(failing);

    let _dead = disk.fault(Calls::READ, "shore/second", Effect::Hang);
    harbour.start_with("shore", disk.driftnet());
    harbour.watch_until("it gives the disk up", || {
        assert!(!leaked.run("status").status.success(), "the revoked token works");
        harbour.status("shore")["fleet"]["restored"] == true
    });
    assert!(!leaked.run("status").status.success(), "the revoked token works");
}
