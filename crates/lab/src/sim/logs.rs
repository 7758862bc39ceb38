//! A simulated boat writes no log, so it sends a made-up one that compresses about as well as a real one.

use driftnet_node::Event;
use driftnet_release::{BoatId, Hash};
use driftnet_shore::{self as shore, BoatLog, Station};

use crate::{history::Happening, scenario::Chart};

/// Just under the most that a boat sends.
const LINES: u16 = 100;

pub(super) fn answer(event: &shore::Event, station: &mut Station) {
    if matches!(event, shore::Event::Node(Event::HeardLogRequest)) {
        let log = log_of(station.id());
        station.send_log(log.as_bytes());
    }
}

pub(super) fn check(log: &BoatLog, chart: &Chart) -> Happening {
    Happening::GotLog {
        whom: chart.name(chart.station(log.boat)).to_owned(),
        is_exact: log.text == log_of(log.boat),
    }
}

fn log_of(boat: BoatId) -> String {
    let line = |number: u16| {
        let noise = Hash::of(&[boat.0.to_le_bytes(), number.to_le_bytes()].concat()).short();
        let (second, micros, held) = (noise % 60, (noise >> 8) % 1_000_000, (noise >> 32) % 360);
        format!(
            "2027-01-08T10:{:02}:{second:02}.{micros:06}Z info  progress chunks=360 held={held} version=12\n",
            number / 2
        )
    };
    (0..LINES).map(line).collect()
}
