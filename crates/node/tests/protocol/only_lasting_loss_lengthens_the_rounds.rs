//! A report of poor delivery lengthens the rounds of the whole fleet. Boats between two senders hear as little as in a
//! storm, but not in every round.

use std::time::Duration;

use crate::bench::{Bench, FLEET, publish};
use driftnet_node::{RadioKind, wire::*};
use driftnet_transfer::tdma::{self, Beacon};

const USUAL: Fraction = Fraction(204);
const POOR: Fraction = Fraction(140);

/// The worst delivery that a boat reports, among three neighbours who all get so much of each round in turn.
fn reported(rounds: &[Fraction]) -> Fraction {
    let (mut bench, second) = (Bench::on(RadioKind::Channel), publish(2, &FLEET.factory));
    bench.hear(&second.records[0]);
    bench.pass(30);
    bench.hear_beacons(&second, Fraction::ZERO);
    let mut worst = Fraction::ONE;
    for &delivery in rounds {
        worst = worst.min(first_beacon(&mut bench).worst_delivery);
        bench.hear_beacons(&second, delivery);
    }
    worst.min(first_beacon(&mut bench).worst_delivery)
}

/// The boat's first beacon after a second without any, which only the symbols of a round leave.
fn first_beacon(bench: &mut Bench) -> Beacon {
    let mut spoke_at = bench.now;
    for _ in 0..10_000 {
        bench.wait(0.001);
        for message in bench.take_said() {
            let Some(tdma::Message::Beacon(beacon)) = message.decode() else { continue };
            if bench.now - spoke_at > Duration::from_secs(1) {
                return (**beacon).clone();
            }
            spoke_at = bench.now;
        }
    }
    panic!("the boat does not keep the schedule")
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
