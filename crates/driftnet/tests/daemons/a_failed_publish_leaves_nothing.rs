//! A delta's chunks are saved before its manifest, a few megabytes at a time.

use std::{fs, io::Write, net::Shutdown, os::unix::net::UnixStream};

use driftnet::{Request, Who};
use rustix::process::Signal;

use crate::{
    faulty_disk::{Calls, Effect, FaultyDisk},
    harbour::Harbour,
};

const IMPORT: &str = "import bundle --config shore/driftnet.toml";

/// Shore runs on `disk`, and version 2 lies in a bundle of several parts.
fn with_a_bundle(disk: &FaultyDisk) -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start_with("shore", disk.driftnet());
    harbour.write_model_with_head(2, 7_000_000);
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key --out bundle");
    harbour
}

fn chunks(harbour: &Harbour) -> usize {
    let names = fs::read_dir(harbour.path("shore/data/chunks")).unwrap().flatten();
    names.filter(|name| name.file_name().to_string_lossy().starts_with("2-")).count()
}

/// As a command that is interrupted.
fn hand_in_half(harbour: &Harbour) {
    let request = postcard::to_stdvec(&Request::Submit(Who::of_this_process())).unwrap();
    let bundle = fs::read(harbour.path("bundle")).unwrap();
    let mut stream = UnixStream::connect(harbour.path("shore/data/control.sock")).unwrap();
    let len = (request.len() as u32).to_le_bytes();
    stream.write_all(&[&len[..], &request, &bundle[..bundle.len() / 2]].concat()).unwrap();
    harbour.wait_until("shore has saved some", || chunks(harbour) > 0);
    stream.shutdown(Shutdown::Both).unwrap();
}

fn assert_cleared_and_taken_again(harbour: &Harbour) {
    harbour.wait_until("its chunks are gone", || chunks(harbour) == 0);
    harbour.ok(IMPORT);
    harbour.wait_for("shore", "built", 2);
}

#[test]
fn on_a_disk_that_it_has_filled() {
    let disk = FaultyDisk::new();
    let harbour = with_a_bundle(&disk);
    let full = disk.fault_at(4..=u32::MAX, Calls::WRITE, "shore/data/chunks/", Effect::Fail(libc::ENOSPC));
    harbour.refused(IMPORT, &["No space"]);
    drop(full);
    assert_cleared_and_taken_again(&harbour);
}

#[test]
fn when_it_is_interrupted() {
    let disk = FaultyDisk::new();
    let harbour = with_a_bundle(&disk);
    hand_in_half(&harbour);
    assert_cleared_and_taken_again(&harbour);
}

#[test]
fn when_shore_is_killed() {
    let disk = FaultyDisk::new();
    let mut harbour = with_a_bundle(&disk);
    hand_in_half(&harbour);
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    assert_eq!(chunks(&harbour), 0);
    assert_cleared_and_taken_again(&harbour);
}
