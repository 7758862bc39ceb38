//! Version 0.1.0 left summaries of the rollbacks in the log and in the second place. Each must go on forbidding its versions.

#[path = "../../../release/tests/common/mod.rs"]
mod fleet;

use std::sync::Arc;

use bytes::Bytes;
use driftnet_release::{Direct, Founding, Manifest, Subject, Summary, TrackName, Version};

use self::fleet::{Fleet, noise, one_file, stored_summary};
use super::{Entry, encode};
use crate::{Job, Kept, Mark, Past, RealDisk, Remembered, Store, log::Log};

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

/// Version 0.2.0 goes by the mark with the highest serial number.
#[test]
fn a_summarys_rollback_on_an_added_track_is_saved_as_the_last_release_reads_it() {
    let (mut fleet, track) = (Fleet::new(one_file(&noise(0, 100))), "sorter".parse().unwrap());
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::new(folder.path()));
    Store::provision(&*disk, &fleet.trust, &fleet.factory.model).unwrap();
    let second = fleet.publish(&fleet.factory, one_file(&noise(1, 100))).release;
    let founding =
        Founding { track, boats: Default::default(), key: None, factory: second.model, delta: None };
    let declared = Subject::Track(founding).sign(&fleet.root, &fleet.trust).unwrap();
    fleet.trust.replay(vec![declared.bytes.clone()]);
    let [known, heard_later, live] = [2, 3, 4].map(|version| {
        let manifest = Manifest { version: Version(version), ..(*second).clone() };
        manifest.sign_for(track, &fleet.release_key, &fleet.trust).unwrap()
    });
    let releases = [&known, &heard_later, &live].map(|it| it.content.release().unwrap().clone());
    let summary = Summary::new(track, (fleet.trust.epoch(), 2), [Version(3), Version(2)].into_iter());
    let signed = summary.sign(&fleet.rollout_key, &fleet.trust).unwrap();

    let (store, _) = Store::open(disk.clone(), Arc::new(Direct)).unwrap();
    store.run(Job::SaveRecords(vec![declared, known, live]));
    store.run(Job::SaveSummary { track, signed, forbids: vec![Version(2)] });
    store.run(Job::Mark(releases[0].clone(), Mark::Tried(0)));
    store.run(Job::SaveRecords(vec![heard_later]));
    store.run(Job::Forget(Past { track, records: Vec::new(), before: Version(1), kept: Vec::new() }));

    let entries = Log::open(disk.clone()).unwrap().1;
    let is_barred = releases.each_ref().map(|wanted| {
        let marks = entries.iter().filter_map(|entry| match postcard::from_bytes(entry) {
            Ok(Entry::Mark { serial, release, mark }) if release == wanted.id() => Some((serial, mark)),
            _ => None,
        });
        matches!(marks.max_by_key(|&(serial, _)| serial), Some((_, Some(Mark::FailedAfter(_)))))
    });
    assert_eq!(is_barred, [true, true, false]);
    let contents = Store::open(disk, Arc::new(Direct)).unwrap().1;
    assert_eq!(contents.of(track).unwrap().marks, [(releases[0].clone(), Mark::Tried(0))]);
}
