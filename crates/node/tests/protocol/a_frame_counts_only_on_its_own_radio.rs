//! A recording of one radio is played on another, or two radios are bridged.

use driftnet_node::{RadioKind, RadioNumber, wire::*};
use driftnet_release::{BitSet, BoatId, Generation, Licence, Part, Secret};
use driftnet_store::Lane;
use driftnet_transfer::floor::{self, Plea};

use crate::bench::{Bench, FLEET, publish};

const FIRST: RadioNumber = RadioNumber::FIRST;

fn second() -> RadioNumber {
    2.try_into().unwrap()
}

fn sent(boat: &mut Bench) -> Vec<Frame> {
    boat.sent.drain(..).map(|datagram| Frame::open(boat.node.keyring(), &datagram).unwrap()).collect()
}

fn frame(radio: RadioNumber, sender: BoatId, messages: Vec<Message>) -> Frame {
    Frame { radio, sender, generation: Generation::FOUNDING, body: Body::Messages(messages), is_floor: false }
}

#[test]
fn a_hello_for_another_radio_makes_no_neighbour() {
    let mut boat = Bench::on(RadioKind::Channel).restart_with_two_radios();
    let hello = |radio| frame(radio, BoatId(7), vec![Message::Hello(Digest(0))]);
    let seen = [FIRST, second()].map(|made_for| {
        boat.node.handle_frame(boat.now, second(), &hello(made_for));
        let status = &boat.node.status().radios[1];
        (status.neighbours, status.strays, status.silent_for_s)
    });
    assert_eq!(seen, [(0, 1, None), (1, 1, Some(0))]);
}

#[test]
fn the_radios_number_cannot_be_changed_without_the_key() {
    let mut boat = Bench::on(RadioKind::Channel).restart_with_two_radios();
    boat.pass(20);
    let mut datagram =
        boat.sent.iter().find(|it| it[0] == 0x11).expect("a frame on the second radio").to_vec();
    datagram[0] = 0x01;
    assert_eq!(Frame::open(boat.node.keyring(), &datagram), Err(BadFrame::Foreign));
}

#[test]
fn a_boat_that_hears_itself_on_its_other_radio_suspects_no_clone() {
    let turns_wary = |heard_on| {
        let mut boat = Bench::on(RadioKind::Channel).restart_with_two_radios();
        boat.pass(20);
        let own = sent(&mut boat).into_iter().find(|it| it.radio == FIRST).unwrap();
        boat.node.handle_frame(boat.now, heard_on, &own);
        boat.pass(20);
        let is_wary = |it: &Message| matches!(it, Message::Wary { .. });
        sent(&mut boat).iter().any(|it| matches!(&it.body, Body::Messages(all) if all.iter().any(is_wary)))
    };
    assert!(turns_wary(FIRST) && !turns_wary(second()));
}

/// A captured boat has the frame key, so it can seal for one radio what a neighbour has signed for another.
#[test]
fn a_plea_that_was_signed_for_another_radio_is_not_served() {
    let is_served = |signed_for| {
        let (mut holder, release) =
            (Bench::on(RadioKind::Channel).restart_with_two_radios(), publish(2, &FLEET.factory));
        holder.deliver(&release);
        holder.pass(60);
        let (station, key) = (BoatId(2), Secret::from_seed([2; 32]));
        let licence = Licence { station, key: key.public() }.sign(&FLEET.root, &FLEET.trust);
        let needs = vec![(stream_id(release.release.id(), Part::Delta), BitSet::full(1))];
        for serial in 0..120 {
            let plea = Plea { needs: needs.clone(), provider: (serial > 0).then_some(BoatId(1)) };
            let mut messages = vec![floor::Message::Plea(plea).into()];
            let proof =
                Proof::for_radio(signed_for, &messages, serial, &key, licence.clone(), FLEET.trust.fleet());
            messages.push(Message::Proof(proof));
            holder.node.handle_frame(holder.now, second(), &frame(second(), station, messages));
            for _ in 0..20 {
                holder.wait(0.05);
                holder.work(&Lane::ALL);
            }
        }
        sent(&mut holder).iter().any(|it| it.is_floor)
    };
    assert!(is_served(second()) && !is_served(FIRST));
}
