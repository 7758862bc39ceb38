//! Tools such as `scp -r` and `zip` follow links, or leave them out. A boat's folder still works after such a copy.

use std::{fs, process::Command};

use rustix::process::Signal;

use crate::harbour::Harbour;

/// The boat has run version 2, and is off. Its `current` is now a plain folder, and its spare links are gone.
fn copied() -> Harbour {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.wait_for("auk", "activated", 2);
    harbour.stop("auk", Signal::TERM);
    fs::rename(harbour.path("auk"), harbour.path("original")).unwrap();
    // The copy complains of the spare links, which lead nowhere from where they lie.
    Command::new("cp").args(["-rL", "original", "auk"]).current_dir(harbour.path("")).output().unwrap();
    assert!(harbour.is_current("auk", 2) && !harbour.path("auk/data/current").is_symlink());
    harbour
}

#[test]
fn the_daemon_loads_moves_forward_and_reverts() {
    let mut harbour = copied();
    harbour.start("auk");
    harbour.wait_running("auk", 2);
    harbour.release(3);
    harbour.wait_running("auk", 3);
    harbour.at_shore("rollback 3");
    harbour.wait_running("auk", 2);
}

#[test]
fn a_version_that_was_rolled_back_meanwhile_does_not_stay_in_current() {
    let mut harbour = copied();
    harbour.at_shore("rollback 2");
    harbour.start("auk");
    harbour.wait_running("auk", 1);
}

#[test]
fn recover_puts_every_link_back_and_leaves_no_copy() {
    let harbour = copied();
    harbour.ok("recover --config auk/driftnet.toml");
    harbour.ok("guard --config auk/driftnet.toml");
    let links = |boat: &str, folder: &str| {
        let entries = fs::read_dir(harbour.path(boat).join(folder)).unwrap().map(Result::unwrap);
        let mut links: Vec<_> = entries.map(|it| (it.file_name(), fs::read_link(it.path()).ok())).collect();
        links.sort();
        links
    };
    for folder in ["data", "data/versions"] {
        assert_eq!(links("auk", folder), links("original", folder));
    }
}
