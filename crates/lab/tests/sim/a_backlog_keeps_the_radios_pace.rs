//! Schedules that begin amid the traffic of other releases run at the radio's own pace.

use driftnet_lab::sim;
use driftnet_node::{transfer::tdma, wire::Body};

use crate::{common, simulated::release};

#[test]
fn along_a_line_whose_senders_slow_each_other() {
    let line: Vec<_> = (1..=9).map(|hop| [0.8 * f64::from(hop), 0.0]).collect();
    let releases = [2, 3, 4].map(|version| release("after = '5s'", version, "")).concat();
    let scenario = common::scenario(&line, &format!("[radio]\nkind = 'channel'\nsense = 2\n{releases}"));
    let mut frame_times = Vec::new();
    let outcome = sim::run_tapped(&scenario, sim::Options::default(), |frame| {
        if let Body::Messages(messages) = &frame.body
            && let Some(tdma::Message::Beacon(beacon)) = messages.first().and_then(|message| message.decode())
        {
            frame_times.extend(beacon.schedule.map(|schedule| schedule.params.frame_time));
        }
    });
    assert!(outcome.unwrap().report.passed());
    let slow = frame_times.iter().filter(|&&time| time > frame_times[0] * 5 / 4).count();
    assert!(slow * 20 < frame_times.len(), "{slow} of {} beacons were in slow schedules", frame_times.len());
}
