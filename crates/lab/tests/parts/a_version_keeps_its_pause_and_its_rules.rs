//! What the operator has ordered for a version lasts until an order names it again.

use driftnet_release::{BoatId, Score, Version};
use driftnet_shore::*;

use crate::sea::{
    fleet::{noise, one_file},
    *,
};

fn paused_in_the_last_stage() -> Sea {
    let hold_back = Some(HoldBack { percent: None, for_s: 600 });
    let mut sea = Sea::rolling_out(Plan { hold_back, ..plan(&[100.0]) });
    sea.order(Order::Pause(NEW));
    sea.sail(15 * MINUTE, well);
    sea
}

fn unstaged(sea: &Sea) -> usize {
    (1..=BOATS).filter(|&boat| !sea.shore.node.ledger().allows(&RELEASE.release, BoatId(boat))).count()
}

#[test]
fn a_pause_in_the_last_stage_holds_the_rollout_and_its_holdback() {
    let mut sea = paused_in_the_last_stage();
    check!(sea, !sea.is_complete() && unstaged(&sea) == 6);
    sea.order(Order::Resume(NEW));
    check!(sea, sea.sail_until(10 * MINUTE, well, |sea| sea.is_complete() && unstaged(sea) == 0).is_some());
}

#[test]
fn a_newer_rollout_goes_on_beside_a_pause_and_does_not_end_it() {
    let mut sea = paused_in_the_last_stage();
    sea.shore.publish(&FLEET.publish(&RELEASE, one_file(&noise(3, 2000))));
    sea.order(Order::Begin(Version(3), gated(NINE_CANARIES)));
    sea.shore.restart();
    sea.sail(12 * MINUTE, well);
    check!(sea, sea.running(Version(3)).len() == 9 && unstaged(&sea) == 6);
    sea.order(Order::Resume(NEW));
    check!(sea, sea.sail_until(10 * MINUTE, well, |sea| unstaged(sea) == 0).is_some());
}

#[test]
fn a_rollout_that_is_begun_again_takes_the_new_plan_and_stays_paused() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    sea.order(Order::Pause(NEW));
    let mut sea = sea.begin(plan(&[4.5, 40.0]));
    check!(sea, !sea.reaches(5.0, 8 * MINUTE, well));
    sea.order(Order::Resume(NEW));
    check!(sea, sea.reaches(40.0, 3 * MINUTE, well));
}

#[test]
fn a_rollout_goes_on_with_the_rules_that_a_stage_named() {
    let mut sea = Sea::rolling_out(gated(NINE_CANARIES));
    let watch = Watch { drop: Some(Score::new(0.01)), ..Watch::default() };
    sea.order(Order::Stage(Staging {
        version: NEW,
        percent: 10.0,
        watch: watch.clone(),
        picks: Picks::default(),
    }));
    sea.shore.restart();
    sea.sail(10, well);
    sea.order(Order::Promote(NEW));
    assert_eq!((sea.percent(), sea.trial().watch), (25.0, watch));
}
