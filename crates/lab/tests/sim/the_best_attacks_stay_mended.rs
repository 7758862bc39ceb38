//! Attacks that `driftnet-lab attack` has found, each in the place where it did most harm. The figure beside each is
//! the harm that it did then. Above 3, the fleet had not finished. Talk is signed here, or another name would do.

use driftnet_lab::{
    attack::{self, LIMIT, Place},
    history::Happening,
    scenario::Point,
    sim,
    units::Size,
};

use crate::{
    common,
    seeds::{Figures, any_fails},
    simulated::event,
};

const SIGNED: &str = "transfer.tdma.signed_talk=true";

#[track_caller]
fn assert_mended(place: u64, schemes: &[&str]) {
    let place = Place::draw(place, 60, Size(9_000_000), &[SIGNED.parse().unwrap()]).unwrap();
    for scheme in schemes {
        let harm = place.harm(attack::parse(scheme).unwrap()).unwrap();
        assert!(harm <= LIMIT, "{place}: {scheme} does {harm:.2}");
    }
}

#[test]
fn other_names_gain_nothing() {
    // 4.0, 3.3 and 3.1.
    assert_mended(1006, &["{ names = 'alias', moment = 'early-steps', lies = { claim = 9 } }"]);
    assert_mended(
        1002,
        &[
            "{ names = 'aliases', moment = 'slots' }",
            "{ names = 'neighbours', moment = 'late-steps', lies = { change = 4, echo = 9, frames = 4 } }",
        ],
    );
}

#[test]
fn a_false_claim_at_second_hand_gains_nothing() {
    // 3.1.
    assert_mended(1009, &["{ moment = 'late-steps', lies = { echo = 6 } }"]);
}

#[test]
fn one_boats_word_does_not_change_the_schedule() {
    // 2.1, 1.9 and 1.4.
    assert_mended(
        1003,
        &[
            "{ moment = 'slots', lies = { frames = 8 } }",
            "{ moment = 'slots', lies = { usurp = 1, clock = 8, frames = 8 } }",
            "{ moment = 'slots', lies = { clock = 7 } }",
        ],
    );
}

#[test]
fn nor_does_it_slow_every_sender() {
    // 1.35, 1.9, 1.4 and 1.4.
    assert_mended(
        1005,
        &[
            "{ moment = 'slots', lies = { worst-delivery = 3 } }",
            "{ moment = 'slots', lies = { backlog = 9 } }",
            "{ moment = 'slots', lies = { timing = 7 } }",
            "{ moment = 'slots', lies = { ping = 9 } }",
        ],
    );
    // 1.34.
    assert_mended(1001, &["{ moment = 'slots', lies = { overlap = 9 } }"]);
}

#[test]
fn a_boat_that_never_sends_does_not_feed_thousands() {
    // 1.7.
    assert_mended(2000, &["{ moment = 'late-steps', lies = { subtree = 9, withdraw = 5 } }"]);
}

#[test]
fn a_boat_that_stays_behind_does_not_have_most_of_the_rounds() {
    // 1.5.
    assert_mended(1003, &["{ moment = 'slots', lies = { needs = 2 } }"]);
}

#[test]
fn a_claim_that_nobody_seconds_stalls_no_sender() {
    // 3.1.
    assert_mended(11016, &["{ moment = 'late-steps', lies = { echo = 6, list = 3, needs = 2 } }"]);
}

#[test]
fn one_listener_does_not_outvote_the_others_timings() {
    // 2.4.
    let lies = "change = 3, needs = 6, timing = 1, want-vouchers = 7";
    assert_mended(11000, &[&format!("{{ moment = 'early-steps', lies = {{ {lies} }} }}")]);
}

#[test]
fn one_boat_does_not_push_the_clock_out_of_the_next_hops_reach() {
    // 1.5, with the false records below.
    let lies = "clock = 5, echo = 5, withdraw = 2";
    assert_mended(11002, &[&format!("{{ moment = 'early-steps', lies = {{ {lies} }} }}")]);
}

fn harm_with_false_records(seed: u64) -> f64 {
    let scheme = "{ moment = 'early-steps', lies = { clock = 5, echo = 5, records = 1, withdraw = 2 } }";
    let changes = [SIGNED.into(), format!("seed={seed}")].map(|change| change.parse().unwrap());
    let place = Place::draw(11002, 60, Size(9_000_000), &changes).unwrap();
    place.harm(attack::parse(scheme).unwrap()).unwrap()
}

#[test]
fn nor_on_average_with_false_records_besides() {
    Figures::over_seeds(7, harm_with_false_records).assert_under(Figures::mean, LIMIT, 1.5);
}

/// An open bug, on about one seed in eight. The liar's neighbours answer its false records, and their talk jams the lone
/// relay that they are waiting for: see journal/bugs/F1-the-dice.md.
#[test]
#[should_panic(expected = "false records slowed the fleet")]
fn false_records_do_not_make_honest_boats_jam_their_relay() {
    assert!(!any_fails(100, |seed| harm_with_false_records(seed) > LIMIT), "false records slowed the fleet");
}

#[test]
fn the_boat_that_asks_first_does_not_set_the_latency() {
    // 1.5.
    assert_mended(12013, &["{ moment = 'early-steps', lies = { ask = 7, pong = 7 } }"]);
}

#[test]
fn a_pull_does_not_jam_a_schedule_that_carries_the_same_chunks() {
    // 1.9.
    assert_mended(12010, &["{ moment = 'slots', lies = { ask = 9, bid = 7, frame-time = 5, list = 9 } }"]);
}

/// Shore and boat 3 hear the captured boat 5. Of those that could send to boat 3, boat 2 hears that boat too, and boat 1 does not.
const BESIDE_A_JAMMER: [Point; 5] = [[0.7, 0.6], [0.8, -0.3], [1.5, 0.1], [2.3, 0.5], [0.75, -0.5]];

#[test]
fn a_boat_is_served_along_the_one_link_that_is_not_drowned() {
    let play = |more: &str| {
        let capture = event("at = '0s'", "hostile", "boats = 'boat5'\ntactic = 'greedy'\ncharge = 'airtime'");
        let publish = event("at = '0s'", "publish", "version = 2\ndelta = '2MB'");
        sim::run(
            &common::scenario(&BESIDE_A_JAMMER, &format!("{more}{capture}{publish}")),
            Default::default(),
        )
        .unwrap()
    };
    let run = play("");
    let has_it = |boat| {
        run.history.iter().any(|line| line.boat == boat && matches!(line.event, Happening::Delivered { .. }))
    };
    assert!(has_it("boat3") && has_it("boat4"), "{:#?}", run.report);
    assert!(run.report.drowned.is_empty(), "{:?}", run.report.drowned);
    // Out of shore's range, it drowns every way into its own.
    let drowned =
        play(&event("at = '0s'", "move", "boats = 'boat5'\nby = [0.75, -0.2]\nover = '1s'")).report.drowned;
    assert_eq!(drowned, ["boat2", "boat3", "boat4"]);
}

/// Talk begins unsigned here, as it does by default. Before fleets could turn wary, these did from 3.4 to over 4.
#[test]
fn a_fleet_that_is_slowed_turns_wary_before_its_time_has_doubled() {
    for (place, scheme) in [
        (3009, "{ names = 'aliases', lies = { timing = 1 } }"),
        (3002, "{ names = 'alias', moment = 'early-steps', lies = { claim = 8, worst-delivery = 2 } }"),
        (3004, "{ names = 'aliases', moment = 'late-steps', lies = { guests = 2, withdraw = 7 } }"),
        (3000, "{ names = 'claimant', moment = 'late-steps', lies = { echo = 2, hops = 9, pong = 6 } }"),
    ] {
        let place = Place::draw(place, 60, Size(4_000_000), &[]).unwrap();
        let harm = place.harm(attack::parse(scheme).unwrap()).unwrap();
        assert!(harm <= 2.0, "{place}: {scheme} does {harm:.2}");
    }
}
