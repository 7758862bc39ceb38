use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use std::fs;

use crate::common::*;
use driftnet_release::*;
use driftnet_store::*;

#[test]
fn a_corrupt_chunk_is_never_served_and_is_no_longer_listed() {
    let mut boat = Boat::new();
    boat.run_all(download(&SECOND));
    boat.corrupt(chunk_file(&SECOND.release, Part::Delta, 1), 5);
    assert!(matches!(
        boat.run(Job::Encode(chunk(&SECOND, Part::Delta, 1), XorSet::NONE, 0..1)),
        Err(JobError::Damaged)
    ));
    assert_eq!(boat.restart().deltas[0].1, BitSet::from_iter([0, 2]));
    boat.corrupt(chunk_file(&SECOND.release, Part::Delta, 2), 5);
    assert_eq!(boat.lacks(build(&SECOND, Some(&FLEET.factory))), Lacks::Delta(BitSet::from_iter([1, 2])));
}

#[test]
fn a_corrupt_version_is_repaired_by_fetching_only_what_no_other_version_has() {
    let boat = Boat::new();
    boat.run_all(upgrade(&SECOND, &FLEET.factory));
    boat.corrupt_block(&SECOND, 1);
    boat.corrupt_block(&SECOND, 2);
    assert!(matches!(boat.run(Job::Verify(SECOND.release.clone())), Err(JobError::Damaged)));
    assert!(matches!(
        boat.run(Job::Encode(chunk(&SECOND, Part::Model, 1), XorSet::NONE, 0..1)),
        Err(JobError::Damaged)
    ));
    assert_eq!(boat.lacks(build(&SECOND, None)), Lacks::Blocks(BitSet::from_iter([1])));
    boat.run_all([receive(&SECOND, Part::Model, 1), build(&SECOND, None)]);
    assert!(boat.runs(&SECOND));
}

#[test]
fn a_corrupt_base_costs_only_the_blocks_that_need_it() {
    let boat = Boat::new();
    boat.run_all(download(&SECOND));
    boat.corrupt_block(&FLEET.factory, 2);
    assert_eq!(boat.lacks(build(&SECOND, Some(&FLEET.factory))), Lacks::Blocks(BitSet::from_iter([2])));
}

#[test]
fn a_missing_or_longer_file_is_damage_too() {
    let boat = Boat::new();
    let empty = boat.path(CURRENT).join("empty");
    for longer in [false, true] {
        fs::remove_file(&empty).unwrap();
        if longer {
            fs::write(&empty, b"more").unwrap();
        }
        assert!(matches!(boat.run(Job::Verify(FLEET.factory.release.clone())), Err(JobError::Damaged)));
        boat.run_all([build(&FLEET.factory, None)]);
        assert!(boat.runs(&FLEET.factory));
    }
}

#[test]
fn a_corrupt_index_is_made_again_from_the_folder() {
    let mut boat = Boat::new();
    boat.run_all(upgrade(&SECOND, &FLEET.factory));
    boat.corrupt(chunk_file(&SECOND.release, Part::Index, 0), 5);
    assert_eq!(boat.recover().unwrap(), Version(2));
    boat.run_all([Job::Encode(chunk(&SECOND, Part::Index, 0), XorSet::NONE, 0..1)]);
}

#[test]
fn an_empty_folder_that_the_index_never_named_does_not_keep_it_from_being_made_again() {
    let mut boat = Boat::new();
    boat.run_all(upgrade(&SECOND, &FLEET.factory));
    boat.corrupt(chunk_file(&SECOND.release, Part::Index, 0), 5);
    std::fs::create_dir(boat.path("current/logs")).unwrap();
    assert_eq!(boat.recover().unwrap(), Version(2));
    assert!(!boat.path("current/logs").exists());
}

#[test]
fn with_every_version_corrupt_the_factory_one_comes_back_from_parity() {
    for (blocks, has_delta) in [([0, 3], false), ([1, 2], false), ([0, 3], true), ([1, 2], true)] {
        let mut boat = Boat::new();
        boat.run_all(upgrade(&SECOND, &FLEET.factory));
        if !has_delta {
            // The version shares some blocks with the factory version, and those alone could be repaired.
            (0..4)
                .filter(|block| !blocks.contains(block))
                .for_each(|block| boat.corrupt_block(&SECOND, block));
            boat.run_all([Job::RemoveDelta(SECOND.release.clone())]);
        }
        boat.corrupt(chunk_file(&FLEET.factory.release, Part::Index, 0), 5);
        for block in blocks {
            boat.corrupt_block(&FLEET.factory, block);
            boat.corrupt_block(&SECOND, block);
        }
        let repaired = if has_delta { &*SECOND } else { &FLEET.factory };
        assert_eq!(boat.recover().unwrap(), repaired.release.version);
        assert!(boat.runs(repaired));
    }
}

#[test]
fn corrupt_parity_is_skipped_and_too_much_corruption_is_reported() {
    let mut boat = Boat::new();
    boat.corrupt("factory.parity", 100);
    boat.corrupt_block(&FLEET.factory, 1);
    assert_eq!(boat.recover().unwrap(), Version::FACTORY);
    boat.corrupt_block(&FLEET.factory, 1);
    boat.corrupt_block(&FLEET.factory, 2);
    assert_eq!(boat.lacks(build(&FLEET.factory, None)), Lacks::Blocks(BitSet::from_iter([1, 2])));
}

#[test]
fn each_copy_of_the_records_repairs_the_other() {
    let mut boat = Boat::new();
    boat.run_all([Job::SaveRecords(vec![FLEET.rollback(&SECOND.release), FLEET.rollback(&THIRD.release)])]);
    boat.corrupt(RECORDS[0], 40);
    boat.corrupt(RECORDS[1], 512 + 40);
    boat.corrupt("charter.a", 40);
    assert_eq!(boat.restart().records.len(), 2);
    for lost in [RECORDS[0], RECORDS[1], "charter.b", "charter.a"] {
        fs::remove_file(boat.path(lost)).unwrap();
        assert_eq!(boat.restart().records.len(), 2);
    }
}

#[test]
fn a_repaired_old_mark_does_not_undo_a_newer_one() {
    let mut boat = Boat::new();
    boat.run_all([Mark::Failed, Mark::Loaded].map(|mark| Job::Mark(SECOND.release.clone(), mark)));
    boat.run_all([download(&SECOND), vec![build(&SECOND, Some(&FLEET.factory))]].concat());
    boat.corrupt(RECORDS[0], 20);
    assert_eq!(boat.restart().marks[1], (SECOND.release.clone(), Mark::Loaded));
}

#[test]
fn a_boat_that_lost_both_copies_starts_and_finds_its_versions_again() {
    let mut boat = Boat::new();
    boat.run_all(upgrade(&SECOND, &FLEET.factory));
    RECORDS.iter().for_each(|copy| fs::write(boat.path(copy), b"garbage").unwrap());
    assert_eq!(boat.recover().unwrap(), Version::FACTORY);
    boat.run_all([Job::SaveRecords(SECOND.records.clone()), build(&SECOND, None)]);
    assert_eq!(boat.restart().built.len(), 2);
}

#[test]
fn a_sound_version_is_served_though_its_index_is_corrupt() {
    let boat = Boat::new();
    boat.run_all(upgrade(&SECOND, &FLEET.factory));
    for part in [Part::Index, Part::Model] {
        boat.corrupt(chunk_file(&SECOND.release, Part::Index, 0), 5);
        boat.run_all([Job::Encode(chunk(&SECOND, part, 0), XorSet::NONE, 0..1)]);
    }
}

#[test]
fn a_scrub_repairs_the_records_the_charter_and_the_parity() {
    let mut boat = Boat::new();
    boat.run_all([Job::SaveRecords(SECOND.records.clone())]);
    let sound = ["charter.a", "factory.parity"].map(|file| std::fs::read(boat.path(file)).unwrap());
    ["records.a", "charter.a", "factory.parity"].iter().for_each(|file| boat.corrupt(file, 40));
    std::fs::remove_file(boat.path("records.b")).unwrap();
    boat.run_all([Scrub::Records, Scrub::Parity(FLEET.factory.release.clone())].map(Job::Scrub));
    assert!(["charter.a", "factory.parity"].map(|file| std::fs::read(boat.path(file)).unwrap()) == sound);
    std::fs::remove_file(boat.path("records.a")).unwrap();
    assert_eq!(boat.restart().records, SECOND.records);
}

#[test]
fn a_lost_folder_or_a_broken_copy_of_the_records_does_not_stop_a_start() {
    let mut boat = Boat::new();
    boat.run_all(upgrade(&SECOND, &FLEET.factory));
    fs::remove_dir_all(boat.path(CHUNKS)).unwrap();
    fs::remove_file(boat.path(RECORDS[0])).unwrap();
    fs::create_dir(boat.path(RECORDS[0])).unwrap();
    assert_eq!(boat.recover().unwrap(), Version(2));
    boat.run_all(download(&SECOND));
}

#[test]
fn the_scrub_repairs_either_copy_of_the_factorys_index() {
    for file in [chunk_file(&FLEET.factory.release, Part::Index, 0), "factory.index".into()] {
        let boat = Boat::new();
        let sound = fs::read(boat.path(&file)).unwrap();
        boat.corrupt(&file, 5);
        boat.run_all([Job::Scrub(Scrub::Parity(FLEET.factory.release.clone()))]);
        assert!(fs::read(boat.path(&file)).is_ok_and(|now| now == sound), "{file:?}");
    }
}

/// Parity of a corrupt block would have sound hashes, so nothing would ever make it again.
#[test]
fn no_parity_is_kept_of_a_model_that_is_corrupted_as_it_is_read() {
    for step in 0.. {
        let boat = Arc::new(Boat::new());
        boat.run_all(upgrade(&SECOND, &FLEET.factory));
        boat.run_all([Job::RemoveDelta(SECOND.release.clone())]);
        let steps = Arc::new(AtomicUsize::new(0));
        let (victim, counted) = (boat.clone(), steps.clone());
        let pace = move || {
            if counted.fetch_add(1, Ordering::Relaxed) == step {
                victim.corrupt_block(&SECOND, 1);
            }
            Ok(())
        };
        if outcome(boat.store.run_paced(Job::KeepParity(SECOND.release.clone()), pace)).is_ok() {
            assert!(boat.run(build(&SECOND, None)).is_ok(), "step {step}");
        }
        if steps.load(Ordering::Relaxed) <= step {
            return;
        }
    }
}

/// The model is corrupt as its parity is computed, and a build in another lane repairs it meanwhile.
#[test]
fn nor_of_one_that_is_repaired_as_it_is_read() {
    for step in 0.. {
        let boat = Arc::new(Boat::new());
        boat.run_all(upgrade(&SECOND, &FLEET.factory));
        boat.corrupt_block(&SECOND, 1);
        let steps = Arc::new(AtomicUsize::new(0));
        let (victim, counted) = (boat.clone(), steps.clone());
        let pace = move || {
            if counted.fetch_add(1, Ordering::Relaxed) == step {
                victim.run(build(&SECOND, Some(&FLEET.factory))).unwrap();
            }
            Ok(())
        };
        let _ = outcome(boat.store.run_paced(Job::KeepParity(SECOND.release.clone()), pace));
        if steps.load(Ordering::Relaxed) <= step {
            return;
        }
        boat.run_all([Job::KeepParity(SECOND.release.clone()), Job::RemoveDelta(SECOND.release.clone())]);
        boat.corrupt_block(&SECOND, 1);
        assert!(boat.run(build(&SECOND, None)).is_ok(), "V36: step {step}");
    }
}

#[test]
fn a_version_that_is_removed_as_its_parity_is_made_is_no_disk_error() {
    for step in 0.. {
        let boat = Arc::new(Boat::new());
        boat.run_all([download(&SECOND), vec![build(&SECOND, Some(&FLEET.factory))]].concat());
        let steps = Arc::new(AtomicUsize::new(0));
        let (victim, counted) = (boat.clone(), steps.clone());
        let pace = move || {
            if counted.fetch_add(1, Ordering::Relaxed) == step {
                victim.run_all([Job::RemoveVersion(SECOND.release.clone())]);
            }
            Ok(())
        };
        let kept = outcome(boat.store.run_paced(Job::KeepParity(SECOND.release.clone()), pace));
        assert!(kept.is_ok(), "step {step}: {kept:?}");
        if steps.load(Ordering::Relaxed) <= step {
            return;
        }
    }
}
