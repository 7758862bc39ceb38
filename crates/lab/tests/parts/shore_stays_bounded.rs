//! Shore's audit log goes to files of which only so many are kept, and its releases have a limit.

use std::{collections::BTreeSet, path::Path};

use crate::shore_alone::{
    fleet::{noise, one_file},
    *,
};
use bytes::Bytes;
use driftnet_release::{Report, Waiting};
use driftnet_shore::*;
use driftnet_store::{AUDIT, Disk, Kind, RECORDS};

fn len(shore: &ShoreAlone, file: &Path) -> u64 {
    let Ok(Kind::File { len, .. }) = shore.disk.kind(file) else { panic!("{file:?} is no file") };
    len
}

fn volumes(shore: &ShoreAlone) -> Vec<Vec<Entry>> {
    let read = |name: &String| {
        let file = Path::new(AUDIT).join(name);
        let text = shore.disk.read(&file, 0..len(shore, &file)).unwrap();
        serde_json::Deserializer::from_slice(&text).into_iter().map(Result::unwrap).collect()
    };
    let names = shore.disk.list(Path::new(AUDIT)).unwrap_or_default();
    names.iter().filter(|name| name.ends_with(".jsonl")).map(read).collect()
}

#[test]
fn thousands_of_orders_and_power_cuts_lose_only_what_the_log_says_is_gone() {
    let mut shore = ShoreAlone::new();
    let plan = Plan { gate: true, ..Plan::default() };
    assert_eq!(shore.order(Order::Begin(NEW, plan.clone())), Some(Ok(())));
    let (mut confirmed, mut archived) = (BTreeSet::new(), BTreeSet::new());
    for count in 0..3200 {
        // Each heading, and the archiving that follows it, meets a cut at one job or another.
        if shore.view().audit.last().unwrap().serial % 500 == 499 {
            shore.jobs_until_cut = count / 500 % 3;
        }
        shore.order(if count % 2 == 0 { Order::Resume(NEW) } else { Order::Pause(NEW) });
        confirmed.extend(shore.view().audit.iter().map(|entry| entry.serial));
        if count % 100 == 0 {
            archived.extend(volumes(&shore).concat().iter().map(|entry| entry.serial));
            assert!(volumes(&shore).len() <= VOLUMES_KEPT as usize + 1);
            assert!(len(&shore, Path::new(RECORDS[0])) < 1_700_000);
        }
    }
    shore.restart();
    assert_eq!(shore.view().rollout, Some(Rollout { version: NEW, plan, paused: true }));
    assert!(archived.len() >= 2500 && archived.iter().eq(confirmed.iter().take(archived.len())));

    let heading =
        |entry: &Entry| if let AuditAction::Heading(it) = &entry.action { Some(it.clone()) } else { None };
    let (newest, volumes) = (shore.view().audit.iter().rev().find_map(heading).unwrap(), volumes(&shore));
    assert_eq!(volumes.len(), VOLUMES_KEPT as usize);
    assert_eq!(heading(&volumes[0][0]).unwrap().volume, newest.oldest_kept);
}

#[test]
fn at_the_limit_a_release_is_refused_and_a_rollback_is_not() {
    let (mut shore, mut base) = (ShoreAlone::new(), RELEASE.clone());
    for number in 3..=MOST_RELEASES {
        base = FLEET.publish(&base, one_file(&noise(number as u64, 2000)));
        assert_eq!(shore.publish(&base), Some(Ok(())));
    }
    let refusal = shore.publish(&FLEET.publish(&base, one_file(&noise(99, 2000))));
    assert_eq!(refusal, Some(Err(driftnet_node::LedgerError::TooManyReleases(MOST_RELEASES).to_string())));
    assert_eq!(shore.order(Order::Abort(NEW)), Some(Ok(())));
}

#[test]
fn every_entry_is_shown_or_in_a_file() {
    let mut shore = ShoreAlone::new();
    shore.order(Order::Begin(NEW, Plan::default()));
    (0..1400).for_each(|_| _ = shore.order(Order::Pause(NEW)));
    let entries = [volumes(&shore).concat(), shore.view().audit].concat();
    assert!(entries.len() > 1400 && entries.iter().map(|entry| entry.serial).eq(1..=entries.len() as u64));
}

#[test]
fn and_in_one_file_only_though_it_comes_back_from_a_second_place() {
    let mut shore = ShoreAlone::new();
    shore.order(Order::Begin(NEW, Plan::default()));
    (0..300).for_each(|_| _ = shore.order(Order::Pause(NEW)));
    let stale = shore.notes();
    (0..800).for_each(|_| _ = shore.order(Order::Resume(NEW)));
    shore.restart_with(stale);
    let entries = [volumes(&shore).concat(), shore.view().audit].concat();
    assert!(entries.iter().map(|entry| entry.serial).eq(1..=entries.len() as u64), "an entry is there twice");
    assert!(!shore.view().rollout.unwrap().paused);
}

/// A shore that has begun a rollout, and the notes that it would have had after these orders.
fn before_and_after(orders: impl IntoIterator<Item = Order>) -> (ShoreAlone, Vec<Bytes>) {
    let mut shore = ShoreAlone::new();
    shore.order(Order::Begin(NEW, Plan::default()));
    let backup = shore.disk.fork();
    orders.into_iter().for_each(|order| assert_eq!(shore.order(order), Some(Ok(()))));
    let later = shore.notes();
    shore.disk.restore(&backup);
    shore.restart();
    (shore, later)
}

#[test]
fn an_order_that_comes_back_after_its_volume_was_archived_still_counts() {
    let plan = Plan { stages: vec![50.0], ..Plan::default() };
    let (mut shore, late) = before_and_after([Order::Begin(NEW, plan.clone())]);
    shore.order(Order::Resume(NEW));
    (0..1100).for_each(|_| _ = shore.order(Order::Pause(NEW)));
    shore.restart_with(late);
    shore.restart();
    assert_eq!(shore.view().rollout, Some(Rollout { version: NEW, plan, paused: true }));
}

/// The lost shore has archived the serial numbers that the restore uses, so none is there twice.
#[test]
fn a_lost_shores_entries_undo_no_restore_however_far_ahead_they_are() {
    let (mut shore, lost) = before_and_after(vec![Order::Resume(NEW); 1100]);
    shore.restart_with(notes_of_restore(&shore.notes(), 0, 7).0);
    shore.restart_with(lost);
    assert!(shore.view().restored && shore.view().rollout.unwrap().paused);
}

/// How many entries an hour adds while the disk takes no write, if one boat says by turns that it is well, and this.
fn entries_on_a_dead_disk(trouble: impl Fn(&mut Report)) -> usize {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, |_| {});
    shore.order(Order::Begin(NEW, Plan { stages: vec![0.5, 100.0], gate: true, ..Plan::default() }));
    shore.wait(2);
    let canary = shore.cohorts[0].1.first().unwrap().0;
    shore.disk.set_read_only(true);
    let before = shore.view().audit.len();
    for _ in 0..300 {
        shore.hear([canary], &trouble);
        shore.hear([canary], |_| {});
    }
    shore.view().audit.len() - before
}

/// None can be archived, so all stay in memory, and in the second place.
#[test]
fn a_wavering_boat_piles_up_few_entries_on_a_disk_that_takes_no_writes() {
    let entries = [
        entries_on_a_dead_disk(|report| report.state.waiting = Some(Waiting::Stopped)),
        entries_on_a_dead_disk(|report| report.health.measurements.ran_s = 0),
    ];
    assert!(entries.iter().all(|&entries| entries < 100), "{entries:?}");
}

#[test]
fn the_newest_rollback_and_the_stage_that_it_ended_outlast_their_volume() {
    let (mut shore, third) = (ShoreAlone::new(), FLEET.publish(&RELEASE, one_file(&noise(3, 2000))));
    shore.publish(&third);
    shore.submit(&FLEET.stage(&third.release, 100.0));
    shore.order(Order::Abort(third.release.version));
    shore.order(Order::Begin(NEW, Plan::default()));
    (0..1600).for_each(|_| _ = shore.order(Order::Pause(NEW)));
    shore.restart();
    let FleetView { audit, history, .. } = shore.view();
    assert!(audit.iter().all(|entry| entry.version != third.release.version), "it is archived");
    let [PastRollback { entry, reached, has_moved_on, .. }] = &history.rollbacks[..] else {
        panic!("{history:?}")
    };
    assert_eq!((entry.version, entry.who.as_deref()), (third.release.version, Some(OPERATOR)));
    assert_eq!((*reached, *has_moved_on), (100.0, false));
}
