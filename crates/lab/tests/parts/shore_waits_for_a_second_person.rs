//! The rule of two people, where it meets shore's own steps, its signer and the other shores.

use driftnet_release::TrackName;
use driftnet_shore::Order;

use crate::{
    sea::{Sea, plan, sick},
    shore_alone::*,
    three_shores::{ALL, FIRST, Reach, ThreeShores, hold},
};

#[test]
fn shore_takes_no_step_with_a_rollout_from_before_the_rule_until_it_is_approved() {
    let (mut shore, begin) = (ShoreAlone::new(), Order::Begin(NEW, plan(&[10.0, 100.0])));
    for order in [begin.clone(), Order::RequireTwoPeople(true)] {
        shore.order(order).unwrap().unwrap();
    }
    shore.restart();
    shore.meet_a_boat();
    shore.hear(1..=BOATS, |_| {});
    shore.wait(120);
    assert!(shore.cohorts.is_empty());

    let approval = Order::Approve(shore.view().unapproved[0].digest.clone(), begin.into());
    shore.node.order_as(shore.time(), TrackName::DEFAULT, approval, Some("token ana".into()));
    shore.wait(30);
    assert!(shore.percent() == 10.0 && shore.view().unapproved.is_empty());
}

/// The verdict must not wait for more canaries, which shore may no longer draw.
#[test]
fn but_it_recalls_that_release_if_its_only_canary_is_sick() {
    let mut sea = Sea::rolling_out(plan(&[0.5, 50.0, 100.0]));
    sea.order(Order::RequireTwoPeople(true));
    assert_eq!(sea.canaries().len(), 1);
    assert!(sea.recalls(600, sick(|_| true)) && sea.shore.cohorts.len() == 1, "{}", sea.story());
}

#[test]
fn the_rule_overtakes_a_stage_that_is_with_the_signer() {
    let mut shore = ShoreAlone::new();
    shore.restart_with_an_outside_key();
    shore.wait(2);
    shore.hear(1..=BOATS, |_| {});
    shore.signer.mood = Mood::Hangs;
    let stage = Order::Stage(plan(&[10.0]).staging(NEW, 10.0));
    let ticket = shore.node.order_as(shore.time(), TrackName::DEFAULT, stage, None);
    shore.wait(3);
    shore.order(Order::RequireTwoPeople(true)).unwrap().unwrap();
    shore.signer.mood = Mood::Signs;
    shore.wait(3);
    let (_, answer) = shore.answers.iter().find(|it| it.0 == ticket).unwrap();
    assert!(shore.cohorts.is_empty() && answer.as_ref().unwrap_err().contains("approval"));
}

#[test]
fn every_shore_keeps_the_rule_once_its_entry_is_archived() {
    let mut coast = ThreeShores::new();
    coast.order(FIRST, Order::RequireTwoPeople(true));
    (0..1050).for_each(|_| coast.order(FIRST, hold(0)));
    ALL.into_iter().for_each(|shore| coast.start(shore, Reach::All));
    coast.wait(10);
    assert!(ALL.into_iter().all(|shore| coast.view(shore).needs_two_people));
}
