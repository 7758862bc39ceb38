//! Both of shore's places are wrong at once: their disks are not mounted, or they are copies.

use std::{fs, process::Command};

use rustix::process::Signal;

use crate::harbour::{DRIFTNET, Harbour};

/// The program, with the folders of `disks` mounted on these places.
fn with_mounted(places: &str) -> Command {
    let script = format!("for it in {places}; do mount --bind ../disks/$it $it; done; exec \"$0\" \"$@\"");
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-ec", &script, DRIFTNET]);
    command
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
    if !with_mounted("").arg("--version").output().is_ok_and(|it| it.status.success()) {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "this test needs a mount namespace");
        return eprintln!("skipped: this system allows no mount namespace");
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
