//! A report of bad weather lengthens the rounds of the whole fleet. Boats between two senders hear as little as in a
//! storm, but not in every round.

mod bench;

use std::time::Duration;

use bench::{Bench, FLEET, publish};
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::{BitSet, BoatId, Part};

const USUAL: Fraction = Fraction(204);
const POOR: Fraction = Fraction(140);
const TEMPO: Tempo =
    Tempo { from: 0, frame_time: 6000, delay: 30_000, delivery: USUAL, frames: 400, overhead: 0 };

/// The worst weather that a boat reports, among three neighbours who all get so much of each round in turn.
fn reported(rounds: &[Fraction]) -> Fraction {
    let (mut bench, second) = (Bench::on(RadioKind::Channel), publish(2, &FLEET.factory));
    bench.hear(&second.records[0]);
    bench.pass(30);
    let stream = StreamId::new(second.release.id(), Part::Delta);
    let beat = Beat { stream, conductor: BoatId::SHORE, latency: 0, tempo: TEMPO, next: None };
    hear_neighbours(&mut bench, beat, Fraction::ZERO);
    let mut worst = Fraction::ONE;
    for &delivery in rounds {
        worst = worst.min(next_roll_call(&mut bench).weather);
        hear_neighbours(&mut bench, beat, delivery);
    }
    worst.min(next_roll_call(&mut bench).weather)
}

fn hear_neighbours(bench: &mut Bench, beat: Beat, delivery: Fraction) {
    let ballot = Ballot {
        tag: beat.tag(),
        clock: bench.now.0 / Ballot::TICK,
        warmth: 2,
        delivery,
        weather: Fraction::ONE,
        needs: Needs { chunks: BitSet::full(1), partial: Vec::new() },
        own: Claim::default(),
        echoes: Vec::new(),
        rumours: Vec::new(),
        lesson: None,
        beat: Some(beat),
    };
    for boat in [2, 3, 4] {
        bench.receive(BoatId(boat), Body::Messages(vec![Message::Ballot(Box::new(ballot.clone()))]));
    }
}

/// The boat's first ballot after a second without any, which only the symbols of a round leave.
fn next_roll_call(bench: &mut Bench) -> Ballot {
    let mut spoke_at = bench.now;
    for _ in 0..10_000 {
        bench.wait(0.001);
        for message in bench.take_said() {
            match message {
                Message::Ballot(ballot) if bench.now - spoke_at > Duration::from_secs(1) => return *ballot,
                Message::Ballot(_) => spoke_at = bench.now,
                _ => {}
            }
        }
    }
    panic!("the boat does not keep the beat")
}

#[test]
fn a_storm_is_reported() {
    assert_eq!(reported(&[POOR; 6]), POOR);
}

#[test]
fn a_spot_between_two_senders_is_not() {
    let mostly_jammed = [POOR, POOR, POOR, POOR, USUAL].repeat(3);
    assert_eq!(reported(&mostly_jammed), USUAL);
}
