//! A station signs its talk only while the fleet is wary.

use crate::bench::Bench;
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::BoatId;
use driftnet_transfer::tdma;

fn hear(boat: &mut Bench, sender: u16, message: Option<Message>) {
    let talk = tdma::Message::Neighbours(Vec::new()).into();
    boat.receive(BoatId(sender), Body::Messages([talk].into_iter().chain(message).collect()));
}

/// The most seconds of wariness that the boat passes on in the next half minute. Its talk is signed exactly if there are any.
fn passes_on(boat: &mut Bench) -> Option<u16> {
    boat.take_said();
    boat.pass(30);
    let said = boat.take_said();
    let wary =
        |message: &Message| if let Message::Wary { seconds } = *message { Some(seconds) } else { None };
    let most = said.iter().filter_map(wary).max();
    assert_eq!(most.is_some(), said.iter().any(|message| matches!(message, Message::Proof(_))));
    most
}

#[test]
fn a_neighbours_word_is_passed_on_with_less_time_and_lasts_fifteen_minutes_at_most() {
    let mut boat = Bench::on(RadioKind::Channel);
    hear(&mut boat, 2, None);
    assert_eq!(passes_on(&mut boat), None);
    hear(&mut boat, 2, Some(Message::Wary { seconds: u16::MAX }));
    assert!((870..900).contains(&passes_on(&mut boat).unwrap()));
    boat.pass(871);
    assert_eq!(passes_on(&mut boat), None);
}

#[test]
fn a_frame_in_its_own_name_makes_a_boat_wary() {
    let mut boat = Bench::on(RadioKind::Channel);
    hear(&mut boat, 1, None);
    assert!(passes_on(&mut boat).is_some());
}

#[test]
fn a_first_alarm_ends_in_two_minutes_and_one_that_comes_back_lasts_fifteen() {
    let mut boat = Bench::on(RadioKind::Channel);
    let minutes = [0, 100, 1800].map(|quiet_seconds| {
        boat.pass(quiet_seconds);
        assert_eq!(passes_on(&mut boat), None);
        hear(&mut boat, 1, None);
        passes_on(&mut boat).unwrap().div_ceil(60)
    });
    assert_eq!(minutes, [2, 15, 2]);
}
