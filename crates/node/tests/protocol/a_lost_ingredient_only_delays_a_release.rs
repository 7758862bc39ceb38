//! A release on a rolled-back base, whose delta the neighbour no longer has. It offers the model instead.

use crate::bench::{
    Bench, FLEET,
    fleet::{Published, noise, one_file},
    publish,
};
use driftnet_release::Part;

#[test]
fn by_three_minutes() {
    let second = FLEET.publish(&FLEET.factory, one_file(&noise(2, 2000)));
    let third = FLEET.publish(&second, one_file(&noise(3, 2000)));
    let mut bench = Bench::new();
    bench.deliver(&second);
    bench.pass(30);
    bench.hear(&FLEET.rollback(&second.release));
    bench.pass(1);
    bench.deliver(&third);
    bench.pass(181);
    assert!(bench.runs(&FLEET.factory));
    for part in [Part::Index, Part::Model] {
        bench.hear_part(&third, part);
        bench.pass(1);
    }
    assert!(bench.runs(&third));
}

/// Version 3 is staged, and its delta has been cleared away for twelve later ones. Then those are all rolled back.
fn sent_back_to_the_third(has_the_base: bool) -> (Bench, Published) {
    let second = publish(2, &FLEET.factory);
    let (mut bench, third) = (Bench::new(), publish(3, &second));
    match has_the_base {
        true => bench.deliver(&second),
        false => bench.hear(&second.records[0]),
    }
    bench.pass(30);
    bench.hear(&third.records[0]);
    for version in 4..=15 {
        let later = publish(version, &third);
        bench.hear(&later.records[0]);
        bench.hear(&FLEET.rollback(&later.release));
        bench.pass(1);
    }
    bench.hear(&FLEET.stage(&third.release, 100.0));
    bench.pass(5);
    (bench, third)
}

#[test]
fn and_a_delta_that_was_cleared_away_before_rollbacks_is_not_waited_for() {
    for has_the_base in [false, true] {
        let (mut bench, third) = sent_back_to_the_third(has_the_base);
        for part in [Part::Index, Part::Model] {
            bench.hear_part(&third, part);
            bench.pass(2);
        }
        assert!(bench.runs(&third), "has the base: {has_the_base}");
    }
}

#[test]
fn though_it_is_used_if_shore_has_kept_it() {
    let (mut bench, third) = sent_back_to_the_third(true);
    bench.hear_part(&third, Part::Delta);
    bench.pass(3);
    assert!(bench.runs(&third));
}
