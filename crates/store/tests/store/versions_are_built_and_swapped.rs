use std::{fs, os::unix::fs::MetadataExt, sync::Arc};

use crate::common::{fleet::one_file, *};
use driftnet_release::*;
use driftnet_store::*;
use tempfile::TempDir;

#[test]
fn a_delta_becomes_a_read_only_version_at_current() {
    let mut boat = Boat::new();
    assert!(boat.runs(&FLEET.factory));
    boat.run_all(upgrade(&SECOND, &FLEET.factory));
    assert!(boat.runs(&SECOND));
    let mode = |file: &str| fs::metadata(boat.path(CURRENT).join(file)).unwrap().mode() & 0o777;
    assert_eq!([mode("bin/run"), mode(WEIGHTS)], [0o555, 0o444]);

    let contents = boat.restart();
    assert_eq!(contents.records, SECOND.records);
    assert_eq!(contents.built, [FLEET.factory.release.clone(), SECOND.release.clone()]);
    assert_eq!(contents.marks[1], (SECOND.release.clone(), Mark::Loaded));
    assert_eq!(
        Index::of(&boat.store.model(&SECOND.release).unwrap(), &Direct).unwrap().model(),
        SECOND.release.model
    );
}

#[test]
fn a_download_resumes_after_a_restart() {
    let mut boat = Boat::new();
    boat.run_all([Job::SaveRecords(SECOND.records.clone()), receive(&SECOND, Part::Delta, 1)]);
    assert_eq!(boat.restart().deltas, [(SECOND.release.clone(), BitSet::from_iter([1]))]);
    assert_eq!(boat.lacks(build(&SECOND, Some(&FLEET.factory))), Lacks::Delta(BitSet::from_iter([0, 2])));
    boat.run_all([receive(&SECOND, Part::Delta, 0), receive(&SECOND, Part::Delta, 2)]);
    boat.run_all([build(&SECOND, Some(&FLEET.factory)), Job::RemoveDelta(SECOND.release.clone())]);
    assert_eq!(boat.restart().deltas, []);
}

#[test]
fn wrong_bytes_are_never_saved() {
    let mut boat = Boat::new();
    boat.run_all([Job::SaveRecords(SECOND.records.clone())]);
    let Job::Assemble(_, symbols) = receive(&SECOND, Part::Delta, 1) else { unreachable!() };
    assert!(matches!(
        boat.run(Job::Assemble(chunk(&SECOND, Part::Delta, 0), symbols)),
        Err(JobError::Damaged)
    ));
    assert!(matches!(
        boat.run(Job::SaveDelta(SECOND.release.clone(), THIRD.chunks.clone())),
        Err(JobError::Damaged)
    ));
    assert!(matches!(boat.run(Job::Swap(SECOND.release.clone())), Err(JobError::Damaged)));
    assert_eq!(boat.restart().deltas, []);
    assert!(boat.runs(&FLEET.factory));
}

#[test]
fn a_boat_without_the_deltas_fetches_only_the_blocks_that_it_has_nowhere() {
    let (ahead, behind) = (Boat::new(), Boat::new());
    ahead.run_all([upgrade(&SECOND, &FLEET.factory), upgrade(&THIRD, &SECOND)].concat());
    let fetch = |part, number| {
        let needed = THIRD.release.layout(part).code(number).needed();
        let Done::Encode(chunk, Ok(symbols)) =
            ahead.store.run(Job::Encode(chunk(&THIRD, part, number), XorSet::NONE, 1..needed + 1))
        else {
            panic!("a built version can be served");
        };
        Job::Assemble(chunk, symbols.iter().map(|symbol| Symbol::clone(symbol)).collect())
    };
    assert_eq!(behind.lacks(build(&THIRD, None)), Lacks::Index);
    assert_eq!(behind.lacks(fetch(Part::Model, 1)), Lacks::Index);
    behind.run_all([fetch(Part::Index, 0)]);
    assert_eq!(behind.lacks(build(&THIRD, None)), Lacks::Blocks(BitSet::from_iter([1, 3])));
    behind.run_all([
        fetch(Part::Model, 1),
        fetch(Part::Model, 3),
        build(&THIRD, None),
        Job::Swap(THIRD.release.clone()),
    ]);
    assert!(behind.runs(&THIRD));
    assert!(!behind.path(chunk_file(&THIRD.release, Part::Model, 1)).exists());
}

#[test]
fn recovery_skips_what_is_rolled_back_or_never_loaded() {
    let mut boat = Boat::new();
    boat.run_all([upgrade(&SECOND, &FLEET.factory), download(&THIRD)].concat());
    boat.run_all([build(&THIRD, Some(&SECOND)), Job::Swap(THIRD.release.clone())]);
    assert_eq!(boat.recover().unwrap(), Version(2));
    assert!(boat.runs(&SECOND));
    boat.run_all([Job::SaveRecords(vec![FLEET.rollback(&SECOND.release)])]);
    assert_eq!(boat.recover().unwrap(), Version::FACTORY);
    assert!(boat.runs(&FLEET.factory));
}

#[test]
fn a_failed_mark_outlives_its_folder_and_a_loaded_one_does_not() {
    let mut boat = Boat::new();
    boat.run_all([upgrade(&SECOND, &FLEET.factory), upgrade(&THIRD, &SECOND)].concat());
    boat.run_all([Job::Mark(THIRD.release.clone(), Mark::Failed), Job::Swap(FLEET.factory.release.clone())]);
    boat.run_all([&SECOND, &THIRD].map(|version| Job::RemoveVersion(version.release.clone())));
    boat.run_all([build(&SECOND, Some(&FLEET.factory))]);
    let contents = boat.restart();
    assert_eq!(contents.built[1..], [SECOND.release.clone()][..]);
    assert_eq!(contents.marks[1..], [(THIRD.release.clone(), Mark::Failed)]);
}

#[test]
fn removing_the_base_during_a_build_never_gives_a_wrong_model() {
    let boat = Boat::new();
    boat.run_all([download(&SECOND), download(&THIRD)].concat());
    for head_start in 0..20 {
        boat.run_all([Job::RemoveVersion(THIRD.release.clone()), build(&SECOND, Some(&FLEET.factory))]);
        let built = std::thread::scope(|scope| {
            let building = scope.spawn(|| boat.run(build(&THIRD, Some(&SECOND))));
            std::thread::sleep(std::time::Duration::from_micros(300 * head_start));
            boat.run_all([Job::RemoveVersion(SECOND.release.clone())]);
            building.join().unwrap()
        });
        assert_eq!(built.is_ok(), boat.path(version_folder(&THIRD.release)).exists());
        assert_eq!(built.is_ok(), boat.run(Job::Verify(THIRD.release.clone())).is_ok());
    }
}

#[test]
fn boats_can_share_the_factory_model_and_still_repair_it_alone() {
    let (first, folder) = (Boat::new(), TempDir::new().unwrap());
    Store::provision_linked(&RealDisk::new(folder.path()), &FLEET.trust, first.folder.path()).unwrap();
    let mut second = Boat::open(folder);
    let inode = |boat: &Boat, file| fs::metadata(boat.path(CURRENT).join(file)).unwrap().ino();
    assert_eq!(inode(&first, WEIGHTS), inode(&second, WEIGHTS));
    second.corrupt_block(&FLEET.factory, 2);
    assert_eq!(second.recover().unwrap(), Version::FACTORY);
    assert!(first.runs(&FLEET.factory) && second.runs(&FLEET.factory));
}

#[test]
fn provisioning_refuses_a_wrong_model_or_a_folder_in_use() {
    let folder = TempDir::new().unwrap();
    let disk = Arc::new(RealDisk::new(folder.path().join("new/boat")));
    assert!(matches!(
        Store::provision(&*disk, &FLEET.trust, &one_file(b"other")),
        Err(StoreError::WrongFactory)
    ));
    assert!(matches!(Store::open(disk.clone(), Arc::new(Direct)), Err(StoreError::NotProvisioned)));
    Store::provision(&*disk, &FLEET.trust, &FLEET.factory.model).unwrap();
    let again = Store::provision(&*disk, &FLEET.trust, &FLEET.factory.model);
    assert!(matches!(again, Err(StoreError::AlreadyProvisioned)));
}

#[test]
fn a_lone_file_is_a_folder_with_that_file() {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("model.bin"), b"weights").unwrap();
    for path in [folder.path(), &folder.path().join("model.bin")] {
        let found = Index::of(&ModelFiles::open(path).unwrap(), &Direct).unwrap();
        assert_eq!(found, Index::of(&one_file(b"weights"), &Direct).unwrap());
    }
}

#[test]
fn one_copy_of_the_log_is_enough_for_a_swap() {
    let mut boat = Boat::new();
    boat.run_all([download(&SECOND), vec![build(&SECOND, Some(&FLEET.factory))]].concat());
    fs::remove_file(boat.path("records.a")).unwrap();
    fs::rename(boat.path("records.b"), boat.path("aside")).unwrap();
    assert!(boat.run(Job::Swap(SECOND.release.clone())).is_err() && boat.runs(&FLEET.factory));

    fs::rename(boat.path("aside"), boat.path("records.b")).unwrap();
    boat.run_all([Job::Swap(SECOND.release.clone())]);
    assert!(boat.runs(&SECOND));
    assert!(boat.run(Job::SaveRecords(THIRD.records.clone())).is_err(), "a record is confirmed only in both");
    assert!(boat.restart().detector_may_have.contains(&SECOND.release));
}
