//! Which of the boats behind it a relay on trial must still reach.

use driftnet_node::{RadioNumber, wire::*};
use driftnet_release::{BoatId, Generation};

use crate::bench::Bench;

/// The relay has no list from shore, so a neighbour with none holds the same.
fn hear(relay: &mut Bench, sender: u16, radio: u8, hops: u8) {
    let radio: RadioNumber = radio.try_into().unwrap();
    let advert = Message::GradientAdvert(GradientAdvert { hops, missing_list: 0 });
    let body = Body::Messages(vec![Message::Hello(Digest(0)), advert]);
    let frame =
        Frame { radio, sender: BoatId(sender), generation: Generation::FOUNDING, body, is_floor: false };
    relay.node.handle_frame(relay.now, radio, &frame);
}

/// A relay beside shore begins to wait for the boats behind it, which are given with the radios that they have.
fn on_trial_before(behind: &[(u16, &[u8])]) -> Bench {
    let mut relay = Bench::new().restart_with_two_radios();
    hear(&mut relay, 0, 2, 0);
    for &(boat, radios) in behind {
        radios.iter().for_each(|&radio| hear(&mut relay, boat, radio, 2));
    }
    relay.node.await_one_of_each(relay.node.dependants());
    assert!(relay.node.awaits_a_neighbour());
    relay
}

#[test]
fn boats_on_the_second_radio_do_not_answer_for_those_that_have_only_the_first() {
    let mut relay = on_trial_before(&[(11, &[1]), (12, &[1]), (13, &[2]), (14, &[1, 2])]);
    hear(&mut relay, 13, 2, 2);
    hear(&mut relay, 14, 1, 2);
    assert!(relay.node.awaits_a_neighbour());
    hear(&mut relay, 12, 1, 2);
    assert!(!relay.node.awaits_a_neighbour());
}

#[test]
fn a_radio_that_no_boat_needs_may_go() {
    for behind in [&[(13, &[1, 2][..])][..], &[(13, &[2]), (14, &[1, 2])]] {
        let mut relay = on_trial_before(behind);
        hear(&mut relay, 13, 2, 2);
        assert!(!relay.node.awaits_a_neighbour());
    }
}
