//! A boat keeps shore's newest checkpoint, hands it back, and answers shore's roll call.

use bytes::Bytes;
use driftnet_node::wire::*;
use driftnet_release::*;

use crate::{
    bench::{Bench, FLEET},
    office::{Office, boat_key},
};

const CHALLENGE: u64 = 77;

fn checkpoint(number: u64) -> Bytes {
    Checkpoint { number, ..Checkpoint::default() }.sign(&FLEET.rollout_key, &FLEET.trust)
}

fn echo(boat: u16, challenge: u64, number: u64) -> Bytes {
    let key = boat_key(boat);
    let licence = Licence { station: BoatId(boat), key: key.public() }.sign(&FLEET.root, &FLEET.trust);
    Echo { challenge, epoch: Epoch::FIRST, number, licence }.sign(&key, &FLEET.trust)
}

fn call(hops: u8, echoes: Vec<Bytes>) -> Message {
    Message::RollCall(RollCall { challenge: CHALLENGE, wanted: 3, round: 1, hops, echoes })
}

/// What the boat says in the next two seconds.
fn answer(boat: &mut Bench, from: u16, message: Message) -> Vec<Message> {
    boat.take_said();
    boat.receive(BoatId(from), Body::Messages(vec![Message::Hello(boat.node.ledger().digest()), message]));
    boat.pass(2);
    boat.take_said()
}

fn holding(number: u64) -> Bench {
    let mut boat = Bench::new();
    boat.pass(30);
    answer(&mut boat, 0, Message::Checkpoint(checkpoint(number)));
    boat
}

fn echoes_in(said: Vec<Message>) -> Vec<Bytes> {
    let echoes = |message| if let Message::RollCall(call) = message { Some(call.echoes) } else { None };
    said.into_iter().rev().find_map(echoes).unwrap_or_default()
}

#[test]
fn it_hands_a_later_checkpoint_back_after_a_restart() {
    let mut boat = holding(5).restart();
    boat.pass(600);
    let said = answer(&mut boat, 0, Message::Checkpoint(checkpoint(4)));
    assert!(said.contains(&Message::Checkpoint(checkpoint(5))), "{said:?}");
}

#[test]
fn a_checkpoint_is_in_no_digest() {
    assert_eq!(holding(5).node.ledger().digest(), Bench::new().node.ledger().digest());
}

#[test]
fn it_takes_none_that_the_rollout_key_has_not_signed() {
    let mut boat = holding(5);
    let forged =
        Checkpoint { number: 9, ..Checkpoint::default() }.sign(&Secret::from_seed([77; 32]), &FLEET.trust);
    answer(&mut boat, 2, Message::Checkpoint(forged));
    assert_eq!(boat.node.signed_checkpoint(), Some(&checkpoint(5)));
}

#[test]
fn a_rotation_voids_a_thiefs() {
    let mut boat = holding(u64::MAX);
    boat.hear(&Office::new().rotate());
    boat.pass(2);
    assert_eq!(boat.node.checkpoint(), None);
    assert_eq!(boat.restart().node.checkpoint(), None);
}

#[test]
fn it_answers_a_call_with_its_own_echo_and_its_checkpoint() {
    let said = answer(&mut holding(5), 0, call(0, Vec::new()));
    assert!(said.contains(&Message::Checkpoint(checkpoint(5))));
    let [own] = &echoes_in(said)[..] else { panic!("it has one echo to give") };
    assert_eq!(Echo::claimed(own).map(|it| (it.challenge, it.number)), Ok((CHALLENGE, 5)));
}

#[test]
fn it_brings_back_the_echoes_of_boats_further_out_but_no_recording_or_boast() {
    let mut boat = holding(5);
    answer(&mut boat, 0, call(0, Vec::new()));
    let false_ones = vec![echo(2, !CHALLENGE, 5), echo(3, CHALLENGE, 6)];
    assert!(echoes_in(answer(&mut boat, 2, call(2, false_ones))).is_empty());
    let true_ones = vec![echo(2, CHALLENGE, 5), echo(3, CHALLENGE, 0)];
    assert_eq!(echoes_in(answer(&mut boat, 2, call(2, true_ones.clone())))[1..], true_ones);
}

#[test]
fn after_a_rotation_it_answers_the_same_call_afresh() {
    let mut boat = holding(5);
    answer(&mut boat, 0, call(0, Vec::new()));
    boat.hear(&Office::new().rotate());
    boat.pass(2);
    let echoes = echoes_in(answer(&mut boat, 0, call(0, Vec::new())));
    assert_eq!(Echo::claimed(&echoes[0]).map(|it| (it.epoch, it.number)), Ok((Epoch(Epoch::FIRST.0 + 1), 0)));
}

#[test]
fn a_gateway_has_the_latest_call_for_its_peers() {
    let mut boat = holding(5);
    for challenge in 1..=6 {
        let call = RollCall { challenge, wanted: 3, round: 1, hops: 0, echoes: Vec::new() };
        answer(&mut boat, 0, Message::RollCall(call));
        assert_eq!(boat.node.roll_call().map(|it| it.challenge), Some(challenge));
    }
}

#[test]
fn a_call_that_has_its_answers_goes_no_further() {
    let full = (2..5).map(|boat| echo(boat, CHALLENGE, 5)).collect();
    assert!(echoes_in(answer(&mut holding(5), 2, call(1, full))).is_empty());
}
