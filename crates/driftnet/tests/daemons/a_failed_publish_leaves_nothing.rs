//! A delta's chunks are saved before its manifest, a few megabytes at a time.

use std::{
    fs,
    io::{Read, Write},
    net::Shutdown,
    os::unix::net::UnixStream,
};

use driftnet::{Call, Reply, Request, Who, wire};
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
    begin_to_hand_in(harbour, 2).0.shutdown(Shutdown::Both).unwrap();
}

/// Also returns the rest of the bundle.
fn begin_to_hand_in(harbour: &Harbour, quarters: usize) -> (UnixStream, Vec<u8>) {
    let call = Call {
        track: Default::default(),
        who: Who::of_this_process(),
        request: Request::Submit,
        patience: Default::default(),
    };
    let bundle = fs::read(harbour.path("bundle")).unwrap();
    let (begun, rest) = bundle.split_at(bundle.len() * quarters / 4);
    let mut stream = UnixStream::connect(harbour.path("shore/data/control.sock")).unwrap();
    stream.write_all(&[&wire::encode(&call), begun].concat()).unwrap();
    harbour.wait_until("shore has saved some", || chunks(harbour) > 0);
    (stream, rest.to_vec())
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

#[test]
fn and_another_that_has_lost_its_start_to_that_is_not_confirmed() {
    let disk = FaultyDisk::new();
    let harbour = with_a_bundle(&disk);
    let (mut slow, rest) = begin_to_hand_in(&harbour, 3);
    harbour.wait_until("shore has saved two parts", || {
        let files = fs::read_dir(harbour.path("shore/data/chunks")).unwrap().flatten();
        files.filter_map(|file| Some(file.metadata().ok()?.len())).sum::<u64>() >= 4 << 20
    });
    // The daemon must not give up on it, however long the others take.
    let mut rest = &rest[..];
    let mut trickle = || {
        slow.write_all(rest.split_off(..1).unwrap()).unwrap();
    };
    let full = disk.fault(Calls::WRITE, "shore/data/chunks/", Effect::Fail(libc::ENOSPC));
    harbour.refused(IMPORT, &["No space"]);
    drop(full);
    harbour.wait_until("its chunks are gone", || {
        trickle();
        chunks(&harbour) == 0
    });
    hand_in_half(&harbour);

    let _ = slow.write_all(rest).and_then(|()| slow.shutdown(Shutdown::Write));
    let mut reply = Vec::new();
    let _ = slow.read_to_end(&mut reply);
    assert!(matches!(wire::receive(&mut &reply[..], u32::MAX).unwrap(), Reply::Refused(_)));
}
