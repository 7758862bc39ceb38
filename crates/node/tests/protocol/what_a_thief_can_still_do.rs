//! Known issues that take a stolen key, each as an expected failure. See journal/bugs/L4-a-stolen-key.md.

use crate::bench::{Bench, FLEET};
use crate::meeting::meet;
use crate::office::Office;
use driftnet_node::wire::RecordTag;
use driftnet_release::*;

#[test]
#[should_panic(expected = "it follows the thief")]
fn a_boat_that_hears_a_retired_roots_amendment_first_comes_back_to_the_fleet() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let mut thief = office.clone();
    let rotation = office.rotate();
    thief.publish(9);
    bench.hear(&thief.rotate());
    thief.release_to(&mut bench, 10);
    bench.hear(&rotation);
    bench.pass(60);
    assert!(bench.runs(&FLEET.factory), "it follows the thief");
}

#[test]
#[should_panic(expected = "a retired key rolled it back")]
fn a_retired_rollout_key_cannot_touch_an_earlier_release() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let second = office.release_to(&mut bench, 2);
    let mut thief = office.clone();
    bench.hear(&office.rotate());
    bench.hear(&thief.rollback(&second));
    bench.pass(60);
    assert!(bench.runs(&second), "a retired key rolled it back");
}

/// Some of these records, whose tags add up to the `target`'s.
fn adding_up_to(target: &Record, records: &[Verified<Record>]) -> Vec<Verified<Record>> {
    // Gaussian elimination. Each row is a sum of tags, and the records that make it up.
    let reduce = |rows: &[(u64, u128)], row: (u64, u128)| {
        rows.iter().fold(row, |row, by| row.min((row.0 ^ by.0, row.1 ^ by.1)))
    };
    let mut rows = Vec::new();
    for (place, record) in records.iter().enumerate() {
        let row = reduce(&rows, (RecordTag::from(record.id).0, 1 << place));
        rows.extend((row.0 != 0).then_some(row));
    }
    let (_, chosen) = reduce(&rows, (RecordTag::from(target.id).0, 0));
    (0..records.len()).filter(|place| chosen >> place & 1 == 1).map(|place| records[place].clone()).collect()
}

/// Twenty newer rollbacks and a later rollout keep this one out of the hellos, and there is no summary.
#[test]
fn a_thiefs_stages_do_not_pass_for_a_rollback_in_a_digest() {
    for apart_s in [900, 930, 960, 990] {
        let (mut island, mut fleet, mut office) = (Bench::new(), Bench::new(), Office::new());
        let second = office.release_to(&mut island, 2);
        for version in 3..23 {
            let newer = office.publish(version);
            office.rollback(&newer);
        }
        let latest = office.publish(23);
        office.stage(&latest);
        office.records.iter().for_each(|record| island.hear(record));
        let stages: Vec<_> = (1..100).map(|percent| FLEET.stage(&second.release, percent.into())).collect();
        let rollback = office.rollback(&second);
        adding_up_to(&rollback, &stages).iter().for_each(|stage| island.hear(stage));
        office.records.iter().for_each(|record| fleet.hear(record));
        [&mut island, &mut fleet].into_iter().for_each(|bench| {
            bench.pass(apart_s);
            bench.sent.clear();
        });
        assert!(island.runs(&second) && island.node.ledger().digest() == fleet.node.ledger().digest());

        let knows = |boat: &Bench| boat.node.ledger().is_rolled_back(&second.release);
        let (seconds, _) = meet([&mut island, &mut fleet], |a, b, _| knows(a) && knows(b));
        assert!(seconds < 10.0, "the rollback was hidden for {seconds:.0} s");
    }
}

/// As the runbook does it for a stolen shore. The boat's window has passed version 2, which it never ran.
#[test]
#[should_panic(expected = "it was withdrawn")]
fn a_rotation_from_a_boats_export_keeps_a_release_that_the_boat_has_forgotten() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let second = office.publish(2);
    (3..).take(Charter::HISTORY.into()).for_each(|version| _ = office.publish(version));
    for record in &office.records {
        bench.hear(record);
        bench.pass(1);
    }
    let kept = bench.node.ledgers().closing(|_| Vec::new()).unwrap().releases;
    assert!(kept.len() >= Charter::HISTORY.into());
    assert_eq!(bench.node.ledger().may_have_forgotten(&[]), [Version(2)..=Version(2)]);
    assert_eq!(office.ledger().may_have_forgotten(&[]), []);
    assert!(kept.contains(&(Version(2), second.release.id())), "it was withdrawn");
}
