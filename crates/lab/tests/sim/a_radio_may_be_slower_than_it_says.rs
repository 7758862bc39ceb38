//! A channel whose true rate is far below the `rate` in the stations' configs.

use driftnet_lab::{scenario::Scenario, sim};

use crate::common;

fn assert_delivered_at(rate: &str) {
    let story = format!(
        "limit = '2h'
         fleet = {{ positions = '', model = '1MB' }}
         radio = {{ kind = 'channel', rate = '{rate}', nominal_rate = '4Mbps' }}
         event = [{{ at = '0s', do = 'publish', version = 2, delta = '500kB' }}]"
    );
    let chart = common::chart(&[[0.8, 0.0], [1.6, 0.0], [2.4, 0.0], [1.2, 0.4], [0.4, 0.5]]);
    let report = sim::run(&Scenario::parse(&story, chart).unwrap(), Default::default()).unwrap().report;
    assert_eq!(report.release(2).unwrap().delivered, 5, "the delivery stalled");
}

#[test]
fn a_release_crosses_a_channel_that_is_twenty_times_slower() {
    assert_delivered_at("200kbps");
}

/// The ceiling of the next bug.
#[test]
fn or_forty_times() {
    assert_delivered_at("100kbps");
}

/// An open bug: see journal/bugs/20.4-a-far-slower-channel-collapses.md.
#[test]
#[should_panic(expected = "the delivery stalled")]
fn and_one_that_is_two_hundred_times_slower() {
    assert_delivered_at("20kbps");
}
