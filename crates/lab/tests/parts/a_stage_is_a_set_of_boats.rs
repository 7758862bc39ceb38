//! Boats are enrolled, revoked and labelled between the stages of a version.

use driftnet_release::{BoatId, Change, Member, Roster, Selection, Subject};
use driftnet_shore::*;

use crate::sea::*;

fn members(boats: impl Iterator<Item = u16>) -> Vec<Member> {
    boats.map(|id| Member { id: BoatId(id), name: format!("boat{id}"), key: key(id).public() }).collect()
}

fn amend(sea: &mut Sea, change: Change) {
    let record = change.sign(&FLEET.root, sea.shore.node.ledger().trust()).unwrap();
    assert_eq!(sea.shore.submit(&record), Some(Ok(())));
}

fn enrol(sea: &mut Sea, count: u16) {
    amend(sea, Change::Enrol { boats: members(BOATS + 1..=BOATS + count), frame_key: None });
}

fn revoke(sea: &mut Sea, boats: &[u16]) {
    let (boats, fleet) = (boats.iter().copied().map(BoatId).collect(), Roster { boats: members(1..=BOATS) });
    amend(sea, Change::revoke(boats, &fleet, key(0).public(), [[1; 32], [2; 32]]));
}

/// Gives a label to the first so many boats, and to no others.
fn label(sea: &mut Sea, boats: u16) -> Picks {
    let subject = Subject::Label { label: "gpu".parse().unwrap(), boats: (1..=boats).collect() };
    let record = subject.sign(&FLEET.root, sea.shore.node.ledger().trust()).unwrap();
    assert_eq!(sea.shore.submit(&record), Some(Ok(())));
    Picks {
        labels: Selection { only: ["gpu".parse().unwrap()].into(), ..Selection::default() },
        ..Picks::default()
    }
}

fn excluding(boats: &[u16]) -> Picks {
    Picks { exclude: names(boats), ..Picks::default() }
}

fn staged(sea: &Sea) -> Vec<u16> {
    sea.shore.view().boats.iter().filter(|boat| boat.staged).map(|boat| boat.id.0).collect()
}

/// With its canaries on hold, a stage needs more. Returns how many boats it has after the draw.
fn draw_again(sea: &mut Sea) -> usize {
    sea.on_hold.extend(sea.canaries());
    check!(sea, sea.sail_until(15 * MINUTE, well, |sea| sea.shore.cohorts.len() > 1).is_some());
    staged(sea).len()
}

#[test]
fn revoked_boats_fill_no_share() {
    let mut sea = Sea::calm();
    sea.stage(NEW, 10.0);
    let canaries = sea.canaries();
    revoke(&mut sea, &canaries);
    sea.stage(NEW, 15.0);
    assert_eq!(staged(&sea).len(), 27);
}

#[test]
fn revoked_canaries_are_replaced() {
    let mut sea = Sea::rolling_out(plan(&[4.5, 5.0, 100.0]));
    let canaries = sea.canaries();
    revoke(&mut sea, &canaries[3..]);
    assert_eq!(draw_again(&mut sea), 6);
}

#[test]
fn a_fleet_that_has_grown_gets_an_extra_draw() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    enrol(&mut sea, 220);
    assert_eq!((draw_again(&mut sea), sea.percent()), (18, 4.5));
}

#[test]
fn an_extra_draw_takes_the_boats_that_exclusions_leave() {
    let picks = excluding(&Vec::from_iter(13..=BOATS));
    let mut sea = Sea::rolling_out(Plan { picks, ..plan(&[4.5, 100.0]) });
    sea.on_hold = (1..=12).collect();
    assert_eq!(draw_again(&mut sea), 12);
    check!(
        sea,
        sea.sail_until(20 * MINUTE, well, Sea::has_alerted).is_some() && sea.shore.cohorts.len() == 2
    );
}

#[test]
fn a_smaller_share_of_a_larger_fleet_widens_a_stage() {
    let mut sea = Sea::calm();
    sea.stage(NEW, 10.0);
    enrol(&mut sea, 200);
    sea.stage(NEW, 6.0);
    assert_eq!((staged(&sea).len(), sea.percent()), (24, 10.0));
    let narrower =
        Staging { version: NEW, percent: 5.0, watch: Watch::default(), picks: Picks::default(), named: None };
    assert!(sea.shore.order(Order::Stage(narrower)).unwrap().unwrap_err().contains("only widen"));
}

#[test]
fn a_canary_cannot_be_excluded() {
    let mut sea = Sea::rolling_out(gated(NINE_CANARIES));
    let picks = excluding(&sea.canaries()[..1]);
    let stage =
        Staging { version: NEW, percent: 10.0, watch: Watch::default(), picks: picks.clone(), named: None };
    for order in [Order::Stage(stage), Order::Begin(NEW, Plan { picks, ..gated(NINE_CANARIES) })] {
        assert!(sea.shore.order(order).unwrap().is_err_and(|it| it.contains("already includes")));
    }
}

#[test]
fn an_exclusion_holds_before_any_stage_has_it_and_can_be_repeated_after_the_last() {
    let plan = Plan { picks: excluding(&Vec::from_iter(21..=100)), ..gated(&[1.0, 100.0]) };
    let pinned = Picks { pin: names(&[1, 2]), ..Picks::default() };
    let mut sea = Sea::rolling_out(Plan { picks: pinned, ..plan.clone() }).begin(plan.clone());
    sea.stage(NEW, 50.0);
    assert!(staged(&sea).iter().all(|boat| !(21..=100).contains(boat)));
    sea.order(Order::Promote(NEW));
    sea.begin(plan);
}

#[test]
fn a_holdback_is_named_when_the_rollout_is_complete_and_its_end_adds_no_other_boat() {
    let mut sea = Sea::calm();
    let (picks, hold_back) = (label(&mut sea, 100), Some(HoldBack { percent: None, for_s: 900 }));
    let mut sea = sea.begin(Plan { picks, hold_back, ..plan(&[100.0]) });
    let most_have_switched =
        |sea: &Sea| 2 * sea.running(NEW).iter().filter(|&&boat| boat <= 100).count() > 94;
    check!(sea, sea.sail_until(15 * MINUTE, well, most_have_switched).is_some());
    let until_unix_s = sea.shore.view().unix_s + 900;
    check!(sea, sea.sail_until(15 * MINUTE, well, Sea::is_complete).is_some());
    let held = Vec::from_iter((1..=100).filter(|boat| !sea.canaries().contains(boat)));
    let told = sea.shore.view().audit.into_iter().find_map(|entry| entry.held_back).unwrap();
    assert!(told.boats == names(&held) && told.count == 6 && told.until_unix_s.abs_diff(until_unix_s) <= 1);
    label(&mut sea, 101);
    check!(sea, sea.sail_until(15 * MINUTE, well, |sea| sea.shore.cohorts.len() > 1).is_some());
    assert_eq!(staged(&sea), Vec::from_iter(1..=100));
    sea.stage(NEW, 100.0);
    assert_eq!(staged(&sea).len(), 101);
}

#[test]
fn a_rollout_is_checked_against_a_stage_that_is_on_its_way_to_the_disk() {
    for is_labelled in [true, false] {
        let mut sea = Sea::calm();
        let picks = if is_labelled { label(&mut sea, 50) } else { Picks::default() };
        let shore = &mut sea.shore;
        shore.disk_hangs = true;
        shore.node.order(shore.time(), Order::Stage(Plan::default().staging(NEW, 25.0)));
        shore.wait(1);
        let begin = shore.node.order(shore.time(), Order::Begin(NEW, Plan { picks, ..plan(&[25.0, 100.0]) }));
        shore.disk_hangs = false;
        shore.wait(3);
        let (_, answer) = shore.answers.iter().find(|(ticket, _)| *ticket == begin).unwrap();
        assert_eq!(answer.as_ref().is_err_and(|it| it.contains("no labels")), is_labelled, "{answer:?}");
        assert_eq!((shore.percent(), shore.view().rollout.is_none()), (25.0, is_labelled));
    }
}

#[test]
fn a_labelled_rollout_does_not_widen_an_unlabelled_stage_from_elsewhere() {
    let (mut sea, mut elsewhere) = (Sea::calm(), Sea::calm());
    elsewhere.stage(NEW, 25.0);
    let picks = label(&mut sea, 50);
    sea.shore.restart();
    sea.shore.node.order(sea.shore.time(), Order::Begin(NEW, Plan { picks, ..plan(&[25.0, 100.0]) }));
    sea.shore.carry_out();
    elsewhere.shore.node.ledger().records().for_each(|record| _ = sea.shore.submit(record));
    check!(sea, !sea.reaches(100.0, 15 * MINUTE, well));
    check!(sea, staged(&sea).len() == 50 && sea.shore.view().rollout.unwrap().paused);
}
