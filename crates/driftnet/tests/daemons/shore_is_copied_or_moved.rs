//! A copy of shore's folder counts as restored, unless the second place shows that it is the latest.

use std::{
    fs,
    os::unix::fs::{MetadataExt, symlink},
};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    faulty_disk::{Calls, EIO, FaultyDisk},
    harbour::Harbour,
};

fn publish_and_stop(harbour: &mut Harbour) {
    harbour.start("shore");
    harbour.publish(2);
    harbour.wait_until("it has a bookmark", || harbour.path("shore/bookmark.json").exists());
    harbour.stop("shore", Signal::TERM);
}

#[test]
fn a_copy_in_another_folder_is_a_restore() {
    let mut harbour = Harbour::new(&["auk"]);
    publish_and_stop(&mut harbour);
    harbour.copy("shore", "elsewhere");
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    symlink("elsewhere", harbour.path("shore")).unwrap();
    harbour.start("shore");
    assert_eq!(harbour.status("shore")["fleet"]["restored"], true);
}

#[test]
fn moving_all_but_the_second_place_to_a_new_disk_is_none() {
    let mut harbour = Harbour::new(&["auk"]);
    fs::create_dir(harbour.path("card")).unwrap();
    symlink(harbour.path("card"), harbour.path("shore/second")).unwrap();
    publish_and_stop(&mut harbour);
    // A stop waits only briefly for a slow disk.
    for _ in 0..5 {
        let note: Value = serde_json::from_str(&harbour.read("shore/bookmark.json")).unwrap();
        let stamp = fs::metadata(harbour.path("card/records"))
            .map(|it| json!([it.ino(), it.ctime(), it.ctime_nsec()]));
        if !stamp.is_ok_and(|stamp| note["second"] == stamp) {
            harbour.start("shore");
            harbour.stop("shore", Signal::TERM);
        }
    }
    fs::rename(harbour.path("shore"), harbour.path("old")).unwrap();
    harbour.copy("old", "shore");
    harbour.start("shore");
    assert_eq!(harbour.status("shore")["fleet"]["restored"], false);
}

#[test]
fn a_failed_look_at_the_new_bookmark_does_not_make_it_a_copy() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    let blind = disk.fault(Calls::STAT, "shore/.tmp", EIO);
    harbour.start_with("shore", disk.driftnet());
    harbour.publish(2);
    // Bookmarks are written one after another, so the first is done with once a second is begun.
    harbour.wait_until("it has begun two bookmarks", || blind.struck() >= 2);
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    assert_eq!(harbour.status("shore")["fleet"]["restored"], false);
}
