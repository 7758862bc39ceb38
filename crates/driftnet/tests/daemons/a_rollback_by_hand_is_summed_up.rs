//! A rollback that is signed aboard brings a summary, though shore is away.

use std::sync::Arc;

use driftnet_release::{Direct, Summary};
use driftnet_store::{RECORDS, RealDisk, Store};
use rustix::process::Signal;

use crate::harbour::Harbour;

#[test]
fn and_a_neighbour_saves_that() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.release(2);
    harbour.wait_running("brant", 2);
    harbour.stop("shore", Signal::TERM);
    harbour.ok("rollback 2 --key fleet/rollout.key --config auk/driftnet.toml");
    // The log's entry: its kind and length, and then the summary's kind, edition and one run.
    let has_summary = |log: Vec<u8>| log.windows(7).any(|bytes| bytes == [6, 70, 22, 1, 1, 1, 2]);
    harbour.wait_until("brant saves a summary", || {
        std::fs::read(harbour.path("brant/data").join(RECORDS[0])).is_ok_and(has_summary)
    });
    harbour.stop("brant", Signal::TERM);

    let disk = Arc::new(RealDisk::new(harbour.path("brant/data")));
    let (_, contents) = Store::open(disk, Arc::new(Direct)).unwrap();
    let summary = Summary::verify(&contents.summary.unwrap(), &contents.trust).unwrap();
    assert!(contents.records.iter().filter_map(|it| it.content.release()).any(|it| summary.names(it)));
}
