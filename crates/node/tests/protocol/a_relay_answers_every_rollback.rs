//! Shore cannot tell which name a clone has taken, so it may need the word of a boat that no stage has named.

use driftnet_node::wire::*;
use driftnet_release::*;

use crate::bench::{Bench, FLEET};
use crate::no_replay_renews_a_hold::{hear, list};

/// The states that the boat reports on the track within five minutes of a new list, beside shore.
fn reported(boat: &mut Bench, track: TrackName, clock: u32) -> Vec<State> {
    hear(boat, &list(clock, None));
    let mut states = Vec::new();
    for _ in 0..300 {
        let hello = Message::Hello(boat.node.ledgers().digest());
        let advert = Message::GradientAdvert(GradientAdvert { hops: 0, missing_list: 0 });
        boat.receive(BoatId::SHORE, Body::Messages(vec![hello, advert]));
        boat.pass(1);
        for message in boat.take_said() {
            let Message::Reports(batch) = message else { continue };
            let reports = batch.envelopes.iter().map(|it| Report::claimed(&it.report).unwrap());
            states.extend(reports.filter(|it| it.track == track).map(|it| it.state));
            let (number, count) = (batch.number, batch.envelopes.len() as u8);
            let taken = Message::Taken { rest_ms: 0, from: BoatId(1), number, count };
            boat.receive(BoatId::SHORE, Body::Messages(vec![taken]));
        }
    }
    states
}

#[test]
fn even_that_of_a_version_which_was_not_staged_for_all() {
    let (mut boat, label, track) = (Bench::new(), "gpu".parse::<Label>().unwrap(), "sonar".parse().unwrap());
    let boats = Selection { only: [label.clone()].into(), ..Selection::default() };
    let founding = Founding { track, boats, key: None, factory: FLEET.factory.release.model, delta: None };
    for subject in [Subject::Label { label, boats: [2].into_iter().collect() }, Subject::Track(founding)] {
        boat.hear(&subject.sign(&FLEET.root, boat.node.ledgers().trust()).unwrap());
        boat.pass(3);
    }
    assert_eq!(reported(&mut boat, track, 1000), []);
    let rollback = Rollback { track, version: Version(2), epoch: Epoch::FIRST };
    boat.hear(&rollback.sign(&FLEET.rollout_key, boat.node.ledgers().trust()).unwrap());
    assert_eq!(reported(&mut boat, track, 1300), [State::of_a_relay(Version::FACTORY)]);
}
