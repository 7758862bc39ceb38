//! A schedule serves a fleet of any depth, and keeps up with a fast radio.

use std::collections::BTreeSet;

use driftnet_lab::{scenario::Scenario, sim};
use driftnet_node::{transfer::tdma, wire::Body};

use crate::{common, simulated::event};

struct Played {
    last_s: f64,
    chunks: u16,
    coordinators: usize,
}

/// One release along a strait with two boats at each hop.
fn play(hops: u8, megabytes: u8, rate: &str) -> Played {
    let boats: Vec<_> = (1..=hops).flat_map(|hop| [-0.1, 0.1].map(|y| [0.9 * f64::from(hop), y])).collect();
    let publish = event("at = '0s'", "publish", &format!("version = 2\ndelta = '{megabytes}MB'"));
    let text = format!(
        "warm_up = '10m'\nlimit = '20m'\nsettled_for = '1s'\n[fleet]\npositions = ''\nmodel = '{}MB'\n\
         [radio]\nkind = 'channel'\nrate = '{rate}'\n{publish}",
        megabytes + 1
    );
    let scenario = Scenario::parse(&text, common::chart(&boats)).unwrap();
    let (mut chunks, mut coordinators) = (0, BTreeSet::new());
    let outcome = sim::run_tapped(&scenario, sim::Options::default(), |frame| match &frame.body {
        Body::Symbol(chunk, _) => chunks = chunks.max(chunk.number + 1),
        Body::Messages(messages) => {
            if let Some(tdma::Message::Beacon(beacon)) = messages.first().and_then(|it| it.decode()) {
                coordinators.extend(beacon.schedule.map(|schedule| schedule.coordinator));
            }
        }
    });
    let report = outcome.unwrap().report;
    assert!(report.passed(), "{report}");
    Played { last_s: report.releases[0].last_s.unwrap(), chunks, coordinators: coordinators.len() }
}

#[test]
fn one_schedule_carries_smaller_chunks_over_forty_hops() {
    let (shallow, deep) = (play(4, 9, "2Mbps"), play(40, 9, "2Mbps"));
    assert!(deep.chunks > shallow.chunks * 3 / 2, "{} chunks for {}", deep.chunks, shallow.chunks);
    assert_eq!(deep.coordinators, 1);
}

#[test]
fn jitter_does_not_slow_a_fast_radio() {
    // Three copies of 30 MB at 20% loss are 78,000 frames, which take 850 and 370 microseconds each.
    for (rate, airtime_s, most) in [("20Mbps", 66.6, 1.4), ("100Mbps", 29.0, 1.7)] {
        let last_s = play(6, 30, rate).last_s;
        assert!(last_s < most * airtime_s, "{last_s} s at {rate}");
    }
}
