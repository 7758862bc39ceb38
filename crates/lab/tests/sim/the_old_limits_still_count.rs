//! Tests that were once eased after they had failed, in the forms that they had before. See journal/bugs/F2-eased-tests.md.

use std::path::Path;

use driftnet_lab::{
    attack::{self, LIMIT, Place},
    scenario::Scenario,
    sim,
    units::Size,
};

use crate::{no_liar_stops_a_release::assert_finishes, seeds::any_fails};

/// Those of `the_best_attacks_stay_mended`, each with its place.
const ATTACKS: [(u64, &str); 19] = [
    (1006, "names = 'alias', moment = 'early-steps', lies = { claim = 9 }"),
    (1002, "names = 'aliases', moment = 'slots'"),
    (1002, "names = 'neighbours', moment = 'late-steps', lies = { change = 4, echo = 9, frames = 4 }"),
    (1009, "moment = 'late-steps', lies = { echo = 6 }"),
    (1003, "moment = 'slots', lies = { frames = 8 }"),
    (1003, "moment = 'slots', lies = { usurp = 1, clock = 8, frames = 8 }"),
    (1003, "moment = 'slots', lies = { clock = 7 }"),
    (1005, "moment = 'slots', lies = { worst-delivery = 3 }"),
    (1005, "moment = 'slots', lies = { backlog = 9 }"),
    (1005, "moment = 'slots', lies = { timing = 7 }"),
    (1005, "moment = 'slots', lies = { ping = 9 }"),
    (1001, "moment = 'slots', lies = { overlap = 9 }"),
    (2000, "moment = 'late-steps', lies = { subtree = 9, withdraw = 5 }"),
    (1003, "moment = 'slots', lies = { needs = 2 }"),
    (11016, "moment = 'late-steps', lies = { echo = 6, list = 3, needs = 2 }"),
    (11000, "moment = 'early-steps', lies = { change = 3, needs = 6, timing = 1, want-vouchers = 7 }"),
    (11002, "moment = 'early-steps', lies = { clock = 5, echo = 5, records = 1, withdraw = 2 }"),
    (12013, "moment = 'early-steps', lies = { ask = 7, pong = 7 }"),
    (12010, "moment = 'slots', lies = { ask = 9, bid = 7, frame-time = 5, list = 9 }"),
];

#[test]
fn none_of_the_best_attacks_stops_a_release_on_the_default_config() {
    for (place, scheme) in ATTACKS {
        assert_finishes(Place::draw(place, 60, Size(9_000_000), &[]).unwrap(), scheme);
    }
}

/// A known limit: some attacks still slow a fleet. The test ends at the first attack that is over the limit.
#[test]
#[should_panic(expected = "one liar slowed a fleet on the default config")]
fn the_best_attacks_stay_mended_on_the_default_config() {
    for (place, scheme) in ATTACKS {
        let place = Place::draw(place, 60, Size(9_000_000), &[]).unwrap();
        let harm = place.harm(attack::parse(&format!("{{ {scheme} }}")).unwrap()).unwrap();
        assert!(harm <= LIMIT, "one liar slowed a fleet on the default config: {place}: {scheme}: {harm:.2}");
    }
}

/// On about one seed in fourteen the newest delta is lost, and the boats must give up waiting for it.
#[test]
fn a_capped_fleet_settles_in_30_minutes_like_any_other() {
    let story = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/found/1000881.toml"));
    let is_late = |seed| {
        let scenario = Scenario { seed, ..Scenario::load(story, &[]).unwrap() };
        let settled = sim::run(&scenario, Default::default()).unwrap().report.settled_s;
        settled.is_none_or(|seconds| seconds > 1800.0)
    };
    assert!(!any_fails(60, is_late), "a capped fleet took over 30 minutes");
}
