//! Shore's hold on every track also binds a track that the boat hears of afterwards, with no list to repeat it.

use driftnet_release::*;

use crate::bench::{Bench, FLEET};
use crate::no_replay_renews_a_hold::{hear, list};

/// Declares a track for every boat.
pub fn declare(boat: &mut Bench, name: &str) -> TrackName {
    let (track, factory) = (name.parse().unwrap(), FLEET.factory.release.model);
    let founding = Founding { track, boats: Default::default(), key: None, factory, delta: None };
    boat.hear(&Subject::Track(founding).sign(&FLEET.root, boat.node.ledgers().trust()).unwrap());
    boat.pass(3);
    track
}

fn order(boat: &mut Bench, since: u32, length_s: u32, track: Option<TrackName>) {
    let mut list = list(since, Some((since, length_s)));
    list.instructions[0].task = Task::Hold(Hold { track, since, length_s });
    hear(boat, &list);
    boat.pass(3);
}

/// The boat has confirmed a hold of an hour, and shore's lists no longer name it.
fn held() -> Bench {
    let mut boat = Bench::new();
    order(&mut boat, 1000, 3600, None);
    hear(&mut boat, &list(1003, None));
    boat.pass(600);
    boat
}

fn minutes_left(boat: &Bench, track: TrackName) -> u64 {
    boat.node.status_of(track).held_for_s.div_ceil(60)
}

#[test]
fn a_later_track_gets_what_is_left_of_the_hold() {
    let mut boat = held();
    let sonar = declare(&mut boat, "sonar");
    assert_eq!(minutes_left(&boat, sonar), 50);
}

#[test]
fn so_does_one_that_has_no_saved_hold_at_a_start() {
    let mut boat = held();
    let sonar = declare(&mut boat, "sonar");
    std::fs::remove_file(boat.path("shore-hold@sonar")).unwrap();
    boat = boat.restart();
    assert!(minutes_left(&boat, sonar) >= 50);
    assert_eq!(minutes_left(&boat, sonar), minutes_left(&boat, TrackName::DEFAULT));
}

#[test]
fn an_order_for_one_track_neither_ends_the_boats_hold_nor_is_ended_by_it() {
    let mut boat = held();
    order(&mut boat, 1603, 0, Some(TrackName::DEFAULT));
    let sonar = declare(&mut boat, "sonar");
    assert_eq!([TrackName::DEFAULT, sonar].map(|track| minutes_left(&boat, track)), [0, 50]);
}

#[test]
fn a_hold_that_has_ended_or_is_for_one_track_binds_no_later_track() {
    let mut boat = held();
    order(&mut boat, 1603, 0, None);
    order(&mut boat, 1606, 3600, Some(TrackName::DEFAULT));
    hear(&mut boat, &list(1609, None));
    let sonar = declare(&mut boat, "sonar");
    assert_eq!([TrackName::DEFAULT, sonar].map(|track| minutes_left(&boat, track)), [60, 0]);
}

#[test]
fn the_boats_hold_outlasts_a_restart_though_no_track_has_it_any_more() {
    let mut boat = held();
    order(&mut boat, 1603, 0, Some(TrackName::DEFAULT));
    boat = boat.restart();
    let sonar = declare(&mut boat, "sonar");
    assert_eq!(minutes_left(&boat, TrackName::DEFAULT), 0);
    // The time left is saved whenever a tenth of it has run.
    assert!((50..=56).contains(&minutes_left(&boat, sonar)));
}
