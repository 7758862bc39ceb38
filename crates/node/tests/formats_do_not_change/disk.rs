use std::{fs, path::Path, sync::Arc};

use driftnet_release::*;
use driftnet_store::{Checkpoint, *};

use crate::{delta, expect_vectors};

/// Each file under `folder` by sectors, less the zeros that end a sector, and each link's target.
fn list(root: &Path, folder: &Path, found: &mut Vec<(String, Vec<u8>)>) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.strip_prefix(root).unwrap().display();
        if let Ok(target) = path.read_link() {
            found.push((format!("{name} -> {}", target.display()), Vec::new()));
        } else if path.is_dir() {
            list(root, &path, found);
        } else {
            for (number, sector) in fs::read(&path).unwrap().chunks(512).enumerate() {
                let last = sector.iter().rposition(|byte| *byte != 0);
                found.extend(last.map(|last| (format!("{name} sector {number}"), sector[..=last].to_vec())));
            }
        }
    }
}

#[test]
fn a_data_folder_after_one_release() {
    let (fleet, folder) = (delta::fleet(), tempfile::tempdir().unwrap());
    let (second, disk) = (delta::second(&fleet), Arc::new(RealDisk::new(folder.path())));
    let release = || second.release.clone();
    Store::provision(&*disk, &fleet.trust, &fleet.factory.model).unwrap();
    let (store, _) = Store::open(disk.clone(), Arc::new(Direct)).unwrap();
    store.run(Job::SaveRecords(second.records.clone()));
    store.run(Job::SaveDelta(release(), second.chunks.clone()));
    store.run(Job::Build { release: release(), base: Some(fleet.factory.release.clone()) });
    store.run(Job::Swap(release()));
    store.run(Job::Mark(release(), Mark::Loaded));
    store.run(Job::SaveMeasurements(TrackName::DEFAULT, "measured".into()));
    assert_eq!(fs::read(folder.path().join("current/m")).unwrap(), second.model.blocks[0]);

    let mut found = Vec::new();
    list(folder.path(), folder.path(), &mut found);
    found.sort();
    expect_vectors("disk.txt", found);

    let (store, contents) = Store::open(disk, Arc::new(Direct)).unwrap();
    assert_eq!(store.recover(&contents, || false).unwrap(), release());
}

#[test]
fn a_record_and_its_note_are_one_entry_and_the_record_outlasts_the_note() {
    let (fleet, folder) = (delta::fleet(), tempfile::tempdir().unwrap());
    let disk = Arc::new(RealDisk::new(folder.path()));
    Store::provision(&*disk, &fleet.trust, &fleet.factory.model).unwrap();
    let open = || Store::open(disk.clone(), Arc::new(Direct)).unwrap();
    let (rollback, note) = (fleet.rollback(&delta::second(&fleet).release), bytes::Bytes::from("note"));
    let sure = vec![Noted { record: Some(rollback.clone()), note: Some(note.clone()) }];
    open().0.run(Job::SaveOrders { sure, refusable: Vec::new() });

    let mut found = Vec::new();
    list(folder.path(), folder.path(), &mut found);
    found.retain(|(name, _)| name.starts_with(RECORDS[0]));
    expect_vectors("noted.txt", found);

    let (store, contents) = open();
    assert_eq!((&contents.records, &contents.notes), (&vec![rollback], &vec![note.clone()]));
    store.run(Job::Archive(Volume { number: 1, notes: vec![note.clone()], text: note, oldest_kept: 1 }));
    let archived = open().1;
    assert_eq!((archived.records, archived.notes), (contents.records, Vec::new()));
}

/// Each entry is a sector of the log, as an earlier program wrote it.
#[test]
fn a_checkpoint_of_either_form_is_read_and_the_later_form_wins() {
    let (fleet, folder) = (delta::fleet(), tempfile::tempdir().unwrap());
    let (release, disk) = (delta::second(&fleet).release, Arc::new(RealDisk::new(folder.path())));
    Store::provision(&*disk, &fleet.trust, &fleet.factory.model).unwrap();
    let first = "444e4c3126000000a3f074af4a7ac15403a64fdf629545336da9b1ae18fadb0ce756032b4932d5062895737500d54738c5ac029c4a1e";
    let second = "444e4c312c0000001113a77cf0d43a050501a64fdf629545336da9b1ae18fadb0ce756032b4932d5062895737500d54738c5ac029c4a1e010101ac4d";
    let read = |entries: &[&str]| {
        let sector = |entry: &&str| hex::decode(format!("{entry:0<1024}")).unwrap();
        for copy in RECORDS {
            fs::write(folder.path().join(copy), entries.iter().flat_map(sector).collect::<Vec<_>>()).unwrap();
        }
        Store::open(disk.clone(), Arc::new(Direct)).unwrap().1.checkpoints[&release.id()]
    };
    let plain = Checkpoint::new(300, Score::new(0.95), 30);
    assert_eq!(read(&[first]), plain);
    let (measured_on, usual) = (Some(Version::FACTORY), Some(Score::new(0.99)));
    assert_eq!(read(&[second, first]), Checkpoint { measured_on, usual, ..plain });
}
