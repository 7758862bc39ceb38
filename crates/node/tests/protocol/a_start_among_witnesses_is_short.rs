//! Out of shore's range, a boat loads its model after 5 s if three neighbours sign for its records, and else after 20 s.

use std::time::Duration;

use crate::bench::{Bench, FLEET, fleet::Published, publish};
use crate::office::boat_key;
use driftnet_base::UNREACHABLE;
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::*;

/// Just restarted on version 2, with version 3 built and staged.
fn restarted() -> (Bench, Published, Published) {
    let (mut boat, second) = (Bench::new(), publish(2, &FLEET.factory));
    let third = publish(3, &second);
    boat.deliver(&second);
    boat.pass(30);
    boat.node.hold(boat.now, TrackName::DEFAULT, Duration::from_secs(600)).unwrap();
    boat.deliver(&third);
    boat.pass(30);
    (boat.restart_alone(), second, third)
}

fn testimony(signer: u16, challenge: u64, digest: Digest) -> Message {
    let key = boat_key(signer);
    let licence = Licence { station: BoatId(signer), key: key.public() }.sign(&FLEET.root, &FLEET.trust);
    Message::Testimony(Testimony { challenge, digest: digest.0, licence }.sign(&key, &FLEET.trust))
}

/// The seconds until it runs version 2, and until it runs version 3. Four neighbours say hello every second, as boats that
/// agree. `answer` gives what each of them adds once it has heard the challenge.
fn starts_in(answer: impl Fn(u16, u64, Digest) -> Option<Message>) -> (u32, u32) {
    let ((mut boat, second, third), mut challenge, mut loaded) = (restarted(), None, None);
    for seconds in 0..60 {
        let asked = |said| if let Message::Challenge(challenge) = said { Some(challenge) } else { None };
        challenge = challenge.or(boat.take_said().into_iter().find_map(asked));
        for name in 2..6 {
            let digest = boat.node.ledger().digest();
            boat.receive(BoatId(name), Body::Messages(vec![Message::Hello(digest)]));
            let said = challenge.and_then(|challenge| answer(name, challenge, digest));
            boat.receive(BoatId(name), Body::Messages(Vec::from_iter(said)));
        }
        boat.pass(1);
        loaded = loaded.or((boat.runs(&second) || boat.runs(&third)).then_some(seconds));
        if boat.runs(&third) {
            return (loaded.unwrap(), seconds);
        }
    }
    panic!("it never moved forward");
}

#[test]
fn three_witnesses_let_it_load_after_five_seconds_but_not_move_forward() {
    assert_eq!(
        starts_in(|name, challenge, digest| (name < 5).then(|| testimony(name, challenge, digest))),
        (5, 20)
    );
}

#[test]
fn two_are_not_enough_under_any_number_of_names() {
    assert_eq!(starts_in(|name, challenge, digest| Some(testimony(2 + name % 2, challenge, digest))).0, 20);
}

#[test]
fn nor_with_a_clone_of_the_boat_itself() {
    assert_eq!(starts_in(|name, challenge, digest| Some(testimony(1 + name % 3, challenge, digest))).0, 20);
}

#[test]
fn nor_are_answers_to_another_challenge() {
    assert_eq!(starts_in(|name, challenge, digest| Some(testimony(name, !challenge, digest))).0, 20);
}

#[test]
fn nor_keys_that_the_root_has_not_licensed() {
    let unlicensed = |name, challenge, digest: Digest| {
        let licence = Licence { station: BoatId(name), key: boat_key(name).public() };
        let licence = licence.sign(&Secret::from_seed([77; 32]), &FLEET.trust);
        let testimony = Testimony { challenge, digest: digest.0, licence };
        Some(Message::Testimony(testimony.sign(&boat_key(name), &FLEET.trust)))
    };
    assert_eq!(starts_in(unlicensed).0, 20);
}

#[test]
fn nor_three_beside_a_fourth_that_differs_in_its_hello_or_its_answer() {
    for is_signed in [false, true] {
        let answer = |name, challenge, digest| match name {
            5 if is_signed => Some(testimony(name, challenge, Digest(77))),
            5 => Some(Message::Hello(Digest(77))),
            _ => Some(testimony(name, challenge, digest)),
        };
        assert_eq!(starts_in(answer).0, 20);
    }
}

/// How many of these challenges, ten a second, it answers, when a neighbour says that it is so many hops from shore.
fn answers(boat: &mut Bench, neighbour: u16, hops: u8, challenges: u64) -> usize {
    let advert = Message::GradientAdvert(GradientAdvert { hops, missing_list: 0 });
    for challenge in 0..challenges {
        let hello = Message::Hello(boat.node.ledger().digest());
        boat.receive(BoatId(neighbour), Body::Messages(vec![hello.clone(), advert.clone()]));
        boat.receive(BoatId(9), Body::Messages(vec![hello, Message::Challenge(challenge)]));
        boat.wait(0.1);
    }
    boat.take_said().iter().filter(|said| matches!(said, Message::Testimony(_))).count()
}

fn settled(kind: RadioKind) -> Bench {
    let mut boat = Bench::on(kind);
    boat.pass(30);
    boat
}

#[test]
fn a_boat_answers_only_if_its_own_start_is_over_and_it_has_a_way_to_shore_that_is_not_the_asker() {
    assert_eq!(answers(&mut settled(RadioKind::Links), 2, 3, 1), 1);
    assert_eq!(answers(&mut settled(RadioKind::Links), 2, UNREACHABLE, 1), 0);
    assert_eq!(answers(&mut settled(RadioKind::Links), 9, 3, 1), 0);
    assert_eq!(answers(&mut Bench::new(), 2, 3, 1), 0);
}

#[test]
fn endless_challenges_draw_little_from_a_boat_in_a_crowd() {
    let (mut boat, mut answered) = (settled(RadioKind::Channel), 0);
    for _ in 0..10 {
        let hello = Body::Messages(vec![Message::Hello(boat.node.ledger().digest())]);
        (10..910).for_each(|name| boat.receive(BoatId(name), hello.clone()));
        answered += answers(&mut boat, 2, 3, 300);
    }
    assert!((1..=40).contains(&answered), "{answered} answers in five minutes");
}
