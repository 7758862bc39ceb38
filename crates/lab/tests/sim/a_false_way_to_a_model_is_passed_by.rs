//! One captured boat says that it is next to every model. The boat that needs one has an honest way
//! to shore, and with no lie it runs the model within three minutes.

use driftnet_lab::{scenario::Scenario, sim};

use crate::common;

/// Only shore has version 2, and only one boat is to run it: the others have gone on to 3.
const STORY: &str = "
limit = '60m'
fleet = { positions = '', model = '3MB', keep.deltas = 1 }
radio.kind = 'channel'
event = [
    { at = '0s', do = 'hostile', boats = 'boat6', tactic.scheme = { SCHEME } },
    { at = '0s', do = 'cut', boats = 'shore' },
    { at = '0s', do = 'publish', version = 2, delta = '3MB' },
    { at = '10s', do = 'publish', version = 3, delta = '20kB', base = 1 },
    { at = '20s', do = 'heal' },
    { at = '1m', do = 'stage', version = 3, percent = 80 },
    { at = '2m', do = 'stage', version = 2, percent = 100 },
]
expect = { settled_within = '30m' }
";

/// Returns the seconds in which the fleet settled.
fn play_once(scheme: &str, seed: u64) -> f64 {
    let boats = [[0.9, 0.0], [1.8, 0.0], [2.7, 0.0], [3.6, 0.0], [4.5, 0.0], [3.6, 0.4]];
    let text = format!("seed = {seed}{}", STORY.replace("SCHEME", scheme));
    let scenario = Scenario::parse(&text, common::chart(&boats)).unwrap();
    let report = sim::run(&scenario, sim::Options::default()).unwrap().report;
    assert!(report.passed(), "{scheme}, seed {seed}: {:?}", report.unmet);
    report.settled_s.unwrap()
}

fn play(scheme: &str) {
    (1..=3).for_each(|seed| _ = play_once(scheme, seed));
}

/// Finding the liar out takes about 330 s. If the first boat does not tell the others, one run in four takes that twice or more.
#[test]
fn its_neighbours_seldom_find_it_out_one_after_another() {
    let times = Vec::from_iter((1..=40).map(|seed| play_once("lies.route = 2", seed)));
    assert!(times.iter().filter(|&&seconds| seconds > 700.0).count() <= 4, "{times:?}");
}

#[test]
fn a_boat_that_only_claims_to_be_near_a_model_does_not_keep_it_from_others() {
    play("lies.route = 0");
    play("lies.route = 2");
}

#[test]
fn nor_does_one_that_keeps_changing_its_name() {
    play("lies.route = 2, names = 'aliases'");
}

#[test]
fn nor_one_that_speaks_in_its_neighbours_names() {
    play("lies.route = 2, names = 'neighbours'");
}
