//! Shore's audit entries never take the room that its second place keeps for rollbacks.

use std::sync::Arc;

use driftnet_lab::sim::disk::MemoryDisk;
use driftnet_release::{Direct, Rollback, TrackName, Version};
use driftnet_store::{Done, Job, JobError, Kept, Remembered, SecondChange, Store};

use crate::shore_alone::FLEET;

#[test]
fn even_after_entries_have_filled_it_and_shore_has_restarted() {
    let [data, second] = [(); 2].map(|()| Arc::new(MemoryDisk::new(Arc::default(), 100_000_000)));
    Store::provision(&*data, &FLEET.trust, &FLEET.factory.model).unwrap();
    let start = || {
        Store::open_with(data.clone(), Arc::new(Direct), Some(second.clone()), Remembered::default())
            .unwrap()
            .0
    };
    let note = |number: u32| Kept::Note(format!("{number:20000}").into());
    let save = |store: &Store, add| {
        matches!(
            store.run(Job::SaveSecond(SecondChange { add, ..Default::default() })),
            Done::SaveSecond(_, Ok(()))
        )
    };
    let mut store = start();
    assert!(save(&store, vec![note(1000)]));
    second.set_full(true);
    assert!(!(1001..1100).all(|number| save(&store, vec![note(number)])), "it is full");
    for version in 2..250 {
        if version == 100 {
            store = start();
        }
        let rollback =
            Rollback { track: TrackName::DEFAULT, version: Version(version), epoch: FLEET.trust.epoch() };
        let record = Kept::Record(rollback.sign(&FLEET.rollout_key, &FLEET.trust).unwrap().bytes.clone());
        assert!(!save(&store, vec![record.clone(), note(version)]), "its entry is not saved");
        assert!(Remembered::read(&*second).unwrap().entries.contains(&record), "rollback {version} is lost");
    }
}

#[test]
fn and_says_what_it_has_saved_though_it_cannot_be_written_anew() {
    let [data, second] = [(); 2].map(|()| Arc::new(MemoryDisk::new(Arc::default(), 100_000_000)));
    Store::provision(&*data, &FLEET.trust, &FLEET.factory.model).unwrap();
    let notes = |numbers: &[u8]| Vec::from_iter(numbers.iter().map(|&it| Kept::Note(vec![it].into())));
    let restart_and_save = |add, remove| {
        let opened =
            Store::open_with(data.clone(), Arc::new(Direct), Some(second.clone()), Remembered::default());
        opened.unwrap().0.run(Job::SaveSecond(SecondChange { add: notes(add), remove: notes(remove) }))
    };
    restart_and_save(&[1], &[]);
    second.set_full(true);
    for add in [&[2], &[2], &[3]] {
        let done = restart_and_save(add, &[]);
        assert!(matches!(done, Done::SaveSecond(_, Ok(()))), "{done:?}");
    }
    let done = restart_and_save(&[4], &[1]);
    assert!(matches!(done, Done::SaveSecond(_, Err(JobError::OnlyAdded(_)))), "{done:?}");
    assert_eq!(Remembered::read(&*second).unwrap().entries, notes(&[1, 2, 3, 4]));
}
