//! Version 0.1.0 left summaries of the rollbacks in the log and in the second place. Each must go on forbidding its versions.

#[path = "../../../release/tests/common/mod.rs"]
mod fleet;

use std::sync::Arc;

use bytes::Bytes;
use driftnet_release::{Direct, TrackName};

use self::fleet::{Fleet, noise, one_file, stored_summary};
use super::{Entry, encode};
use crate::{Job, Kept, Past, RealDisk, Remembered, Store, log::Log};

#[test]
fn one_in_any_place_forbids_its_versions_even_after_the_log_is_compacted() {
    let (fleet, summary) = (Fleet::new(one_file(&noise(0, 100))), Bytes::from(stored_summary()));
    let second = fleet.publish(&fleet.factory, one_file(&noise(1, 100))).release;
    let places = [
        (Some(Entry::Summary(summary.clone())), None),
        (Some(Entry::Proof(summary.clone())), None),
        (None, Some(Kept::Summary(summary))),
    ];
    for (in_the_log, in_the_second_place) in places {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(RealDisk::new(folder.path()));
        Store::provision(&*disk, &fleet.trust, &fleet.factory.model).unwrap();
        Log::open(disk.clone()).unwrap().0.append(&Vec::from_iter(in_the_log.map(encode))).unwrap();
        for _ in 0..2 {
            let entries = Vec::from_iter(in_the_second_place.clone());
            let remembered = Remembered { entries, ..Remembered::default() };
            let (store, contents) =
                Store::open_with(disk.clone(), Arc::new(Direct), None, remembered).unwrap();
            assert!(contents.must_not_run(&second) && !contents.must_not_run(&fleet.factory.release));
            let records = vec![fleet.stage(&second, 100.0)];
            store.run(Job::Forget(Past {
                track: TrackName::DEFAULT,
                records,
                before: fleet.factory.release.version,
                kept: Vec::new(),
            }));
        }
    }
}
