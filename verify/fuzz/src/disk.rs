//! A data folder. Each part after the first byte is an entry of the log, with a sound checksum. The first byte
//! chooses the station, and the files that hold the input as it is.

use std::{fs, sync::Arc};

use driftnet_node::RadioKind;
use driftnet_release::{BoatId, Direct, Hash, Version};
use driftnet_store::{Identity, Job, Past, RECORDS, RealDisk, Remembered, SERVICE_RECORD, ServiceRecord, Store, version_folder};

use crate::{FLEET, SECOND, joined, parts, statements::{air_order, checkpoint, journal_pages, pause, signed, unsigned}, station::Station};

const FILES: [&str; 4] = ["records.b", "charter.a", "factory.index", "factory.parity"];
const BOAT: Identity = Identity { boat: BoatId(1), key: None };

pub fn run(input: &[u8]) {
    let [file, rest @ ..] = input else { return };
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::new(folder.path()));
    Store::provision(&*disk, &FLEET.trust, &FLEET.factory.model).unwrap();
    fs::write(folder.path().join(RECORDS[0]), parts(rest).flat_map(entry).collect::<Vec<_>>()).unwrap();
    let files =
        FILES.map(Into::into).into_iter().chain([version_folder(&FLEET.factory.release).join("model.bin")]);
    for (_, name) in (0..).zip(files).filter(|(bit, _)| file >> bit & 1 == 1) {
        // They are read-only.
        let _ = fs::remove_file(folder.path().join(&name));
        fs::write(folder.path().join(name), rest).unwrap();
    }
    if file >> 5 & 1 == 1 {
        let sum = &Hash::of(rest).0[..];
        for name in ["countdowns", "journal", SERVICE_RECORD] {
            fs::write(folder.path().join(name), [rest, sum].concat()).unwrap();
        }
        fs::write(folder.path().join("measurements"), [&[1], sum, rest].concat()).unwrap();
        fs::write(folder.path().join("checkpoint"), signed(rest)).unwrap();
    }
    let boat = (file >> 7 == 1).then_some(BOAT);
    let (store, contents) = Store::open_as(boat, disk, Arc::new(Direct), None, Remembered::default()).unwrap();
    let _ = store.recover(&contents, || false);
    store.run(Job::Build { release: FLEET.factory.release.clone(), base: None });
    store.run(Job::Forget(Past {
        track: driftnet_release::TrackName::DEFAULT,
        records: contents.records.clone(),
        before: Version(9),
        kept: Vec::new(),
    }));
    let station = Station::start(BoatId((file >> 7).into()), RadioKind::Links, 1.0, contents);
    station.node.fleet(station.now);
}

/// As crates/store/README.md says.
fn entry(bytes: &[u8]) -> Vec<u8> {
    let head = [&b"DNL1"[..], &(bytes.len() as u32).to_le_bytes(), &Hash::of(bytes).short().to_be_bytes()];
    let mut entry = [&head.concat(), bytes].concat();
    entry.resize(512, 0);
    entry
}

pub fn seeds() -> Vec<Vec<u8>> {
    let record = postcard::to_stdvec(&(0u8, &SECOND.records[0].bytes[..])).unwrap();
    let mark = postcard::to_stdvec(&(1u8, 0u8, SECOND.release.id(), Some(0u8))).unwrap();
    let note = postcard::to_stdvec(&(2u8, &[2u8, 0, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0][..])).unwrap();
    let later_marks = [1u8, 2, 3]
        .map(|kind| postcard::to_stdvec(&(1u8, kind, SECOND.release.id(), Some(kind), [1u8; 12])).unwrap());
    let health = postcard::to_stdvec(&(3u8, SECOND.release.id(), [9u8; 4])).unwrap();
    let log = joined([record.clone(), mark, note, health].into_iter().chain(later_marks));
    let mut service = ServiceRecord::new(FLEET.trust.fleet(), BOAT);
    service.tracks.entry(Default::default()).or_default().has_run = true;
    service.pauses = vec![pause()];
    service.air_order = Some(postcard::to_stdvec(&(air_order(), 60u32)).unwrap().into());
    let service = service.encode();
    let journal = postcard::to_stdvec(&(BOAT.boat, 0u64, 0u64, journal_pages())).unwrap();
    vec![
        [&[0xa0], &service[..service.len() - size_of::<Hash>()]].concat(),
        [&[0xa0], &journal[..]].concat(),
        [&[0xa0], &unsigned(&checkpoint())[..]].concat(),
        [&[0], &log[..]].concat(),
        [vec![1], entry(&record)].concat(),
        [&[2], &FLEET.trust.bytes()[..]].concat(),
    ]
}
