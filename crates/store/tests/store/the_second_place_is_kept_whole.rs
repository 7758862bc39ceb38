//! Whatever is done to the second place, the next save puts it right.

use std::{fs, os::unix::fs::FileExt, sync::Arc};

use crate::common::Boat;
use driftnet_release::Direct;
use driftnet_store::{
    Done, Job, Kept, RealDisk, Remembered, SECOND_CHARTER, SECOND_RECORDS, SecondChange, Store,
};

fn start(boat: &Boat) -> Store {
    let second = Arc::new(RealDisk::new(boat.path("second")));
    let data = Arc::new(RealDisk::new(boat.path("")));
    Store::open_with(data, Arc::new(Direct), Some(second), Remembered::default()).unwrap().0
}

fn notes(numbers: &[u8]) -> Vec<Kept> {
    numbers.iter().map(|&number| Kept::Note(vec![number].into())).collect()
}

/// Returns what it found there.
fn save(store: &Store, add: &[u8], remove: &[u8]) -> Vec<Kept> {
    match store.run(Job::SaveSecond(SecondChange { add: notes(add), remove: notes(remove) })) {
        Done::SaveSecond(Some(found), Ok(())) => found,
        other => panic!("{other:?}"),
    }
}

fn held(boat: &Boat) -> Vec<Kept> {
    let mut remembered = Remembered::read(&RealDisk::new(boat.path("second"))).unwrap();
    assert!(remembered.charter.is_some());
    remembered.entries.sort();
    remembered.entries
}

#[test]
fn what_an_earlier_run_left_is_told_once_and_kept_until_it_is_removed() {
    let boat = Boat::new();
    save(&start(&boat), &[1, 2], &[]);
    let store = start(&boat);
    assert_eq!(save(&store, &[2, 3], &[]), notes(&[1]));
    assert_eq!((save(&store, &[], &[]), held(&boat)), (vec![], notes(&[1, 2, 3])));
    save(&store, &[4], &[1]);
    assert_eq!(held(&boat), notes(&[2, 3, 4]));
}

#[test]
fn what_is_corrupted_or_removed_is_put_back() {
    let boat = Boat::new();
    let (store, second) = (start(&boat), boat.path("second"));
    save(&store, &[1, 2], &[]);
    let records = fs::File::options().write(true).open(second.join(SECOND_RECORDS)).unwrap();
    records.write_all_at(b"rot", 10).unwrap();
    fs::remove_file(second.join(SECOND_CHARTER)).unwrap();
    save(&store, &[], &[]);
    assert_eq!(held(&boat), notes(&[1, 2]));

    fs::remove_dir_all(second).unwrap();
    save(&store, &[3], &[]);
    assert_eq!(held(&boat), notes(&[1, 2, 3]));
}

#[test]
fn what_could_not_be_removed_is_not_told_as_news() {
    let boat = Boat::new();
    let store = start(&boat);
    save(&store, &[1, 2], &[]);
    // The save then fails after it has read the records, since the charter cannot be put back.
    let charter = boat.path("second").join(SECOND_CHARTER);
    fs::remove_file(&charter).and_then(|()| fs::create_dir(&charter)).unwrap();
    for remove in [notes(&[1]), vec![]] {
        let done = store.run(Job::SaveSecond(SecondChange { add: vec![], remove }));
        assert!(matches!(&done, Done::SaveSecond(Some(found), Err(_)) if found.is_empty()), "{done:?}");
    }
}
