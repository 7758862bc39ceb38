//! A version that failed is tried again if the detector was down, or the operator says so, and never without end.

use crate::bench::{Bench, FLEET, fleet::Published, publish};
use driftnet_release::*;
use driftnet_store::Lane;

/// Time passes with a detector whose `activate` answers so. Returns how often it was given version 2.
fn pass(bench: &mut Bench, seconds: u64, mut loads: impl FnMut(u32) -> bool) -> usize {
    let mut tries = 0;
    for _ in 0..seconds {
        bench.work(&Lane::ALL);
        while let Some(call) = bench.call.clone() {
            tries += usize::from(call.hook.loads() && call.version.0 == 2);
            bench.answer(!call.hook.loads() || loads(call.version.0));
            bench.work(&Lane::ALL);
        }
        bench.wait(1.0);
    }
    tries
}

fn staged() -> (Bench, Published) {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.pass(30);
    bench.deliver(&second);
    (bench, second)
}

fn order(version: &Published, retry: u16, boat: u16) -> Verified<Record> {
    let Content::Stage(stage) = FLEET.stage(&version.release, 100.0).content.clone() else { unreachable!() };
    Stage { retry, boats: Some([boat].into_iter().collect()), ..stage }
        .sign(&FLEET.rollout_key, &FLEET.trust)
        .unwrap()
}

#[test]
fn a_detector_that_was_down_for_a_while_strands_no_boat() {
    for (down_s, restarts) in [(1, false), (60, false), (60, true), (7200, false)] {
        let (mut bench, second) = staged();
        assert_eq!(pass(&mut bench, down_s, |_| false), 1);
        assert!(bench.node.status().releases[0].failed);
        if restarts {
            bench = bench.restart();
        }
        pass(&mut bench, 180, |_| true);
        assert!(bench.runs(&second) && !bench.node.status().releases[0].failed, "down for {down_s} s");
    }
}

#[test]
fn a_version_that_knocks_the_detector_over_gets_three_more_tries() {
    let (mut bench, mut is_down) = (staged().0, false);
    let tries =
        pass(&mut bench, 3600, |version| !std::mem::replace(&mut is_down, version == 2) && version != 2);
    assert_eq!(tries, 4);
    assert!(bench.runs(&FLEET.factory) && bench.node.status().releases[0].failed);
    assert_eq!(pass(&mut bench.restart(), 600, |_| true), 0);
}

#[test]
fn each_order_gives_its_own_boats_one_try_whatever_restarts() {
    let ((mut bench, second), only_old) = (staged(), |version| version != 2);
    assert_eq!(pass(&mut bench, 600, only_old), 1);
    bench.hear(&order(&second, 1, 7));
    assert_eq!(pass(&mut bench, 600, only_old), 0);
    bench.hear(&order(&second, 3, 1));
    bench.work(&[Lane::Records]);
    bench = bench.restart();
    assert_eq!(pass(&mut bench, 600, only_old), 1);
    bench = bench.restart();
    bench.hear(&order(&second, 2, 1));
    assert_eq!(pass(&mut bench, 600, only_old), 0);
    bench.hear(&order(&second, 4, 1));
    pass(&mut bench, 60, |_| true);
    assert!(bench.runs(&second));
}

#[test]
fn nothing_brings_back_a_version_that_is_rolled_back() {
    let (mut bench, second) = staged();
    pass(&mut bench, 60, |_| false);
    bench.hear(&FLEET.rollback(&second.release));
    bench.hear(&order(&second, 1, 1));
    assert_eq!(pass(&mut bench, 600, |_| true), 0);
    assert_eq!(pass(&mut bench.restart(), 600, |_| true), 0);
}

#[test]
fn an_order_does_not_change_which_stage_is_judged() {
    let (mut bench, second) = staged();
    bench.hear(&order(&second, 1, 1));
    assert_eq!(bench.node.ledger().on_trial().unwrap().1.boats, None);
}

#[test]
fn a_broken_version_that_fails_in_the_same_outage_does_not_hide_the_good_one() {
    let (mut bench, second) = staged();
    pass(&mut bench, 5, |_| false);
    // The detector is back for a moment, in which the next version comes.
    while bench.node.status().running.is_none() {
        pass(&mut bench, 1, |version| version == 1);
    }
    bench.deliver(&publish(3, &second));
    pass(&mut bench, 600, |version| version != 3);
    assert!(bench.runs(&second));
}

#[test]
fn an_order_that_comes_during_a_failing_try_gives_another() {
    let (mut bench, second) = staged();
    while bench.call.as_ref().is_none_or(|call| call.version.0 != 2) {
        if bench.call.is_some() {
            bench.answer(true);
        }
        bench.wait(1.0);
        bench.work(&Lane::ALL);
    }
    bench.hear(&order(&second, 1, 1));
    assert_eq!(pass(&mut bench, 600, |version| version != 2), 2);
}
