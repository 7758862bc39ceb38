//! A boat keeps to its share by what it overhears, and it cannot overhear frames that collide. So a crowd that
//! repeats its reports too eagerly takes the air for idle, and repeats them for good.

use std::collections::BTreeMap;

use driftnet_lab::{scenario::Scenario, sim};
use driftnet_node::wire::{Body, Message};

use crate::{common, seeds::Figures};

const CROWD: usize = 300;

#[test]
fn when_every_boat_behind_a_relay_falls_sick_at_once() {
    Figures::over_seeds(5, batches_sent).assert_under(Figures::mean, 15.0 * CROWD as f64, 1.5);
}

fn batches_sent(seed: u64) -> f64 {
    let crowd = (0..CROWD).map(|boat| [1.4 + boat as f64 / 2000.0, 0.0]);
    let boats = Vec::from_iter([[0.7, 0.0]].into_iter().chain(crowd));
    let text = "warm_up = '20s'
        limit = '3m'
        fleet = { positions = '', model = '200kB' }
        radio = { rate = '1Mbps', loss = 0.3 }
        event = [
            { at = '0s', do = 'publish', version = 2, delta = '10kB', health = 0.5 },
            { at = '20s', do = 'stage', version = 2, percent = 100 },
        ]";
    let scenario = Scenario { seed, ..Scenario::parse(text, common::chart(&boats)).unwrap() };
    let mut batches = 0;
    let outcome = sim::run_tapped(&scenario, Default::default(), |frame| {
        let Body::Messages(messages) = &frame.body else { return };
        batches += messages.iter().filter(|message| matches!(message, Message::Reports(_))).count();
    });
    let report = outcome.unwrap().report;
    assert!(report.passed(), "seed {seed}: {report}");
    batches as f64
}

/// The relay must not wait for the whole crowd after each lost frame.
#[test]
fn a_crowd_behind_one_relay_is_heard_with_no_flood() {
    let crowd = (0..600).map(|boat| [1.4 + f64::from(boat) / 4000.0, 0.0]);
    let boats = Vec::from_iter([[0.7, 0.0]].into_iter().chain(crowd));
    let text = "warm_up = '125s'\nlimit = '1s'\nfleet = { positions = '', model = '200kB' }";
    let (scenario, mut table) = (Scenario::parse(text, common::chart(&boats)).unwrap(), Vec::new());
    sim::run_metered(&scenario, Default::default(), &mut table).unwrap();
    let minutes: Vec<BTreeMap<String, f64>> =
        csv::Reader::from_reader(&table[..]).deserialize().map(Result::unwrap).collect();
    assert_eq!((minutes[1]["heard"], minutes[1]["flooded_ms"]), (601.0, 0.0), "{minutes:?}");
}
