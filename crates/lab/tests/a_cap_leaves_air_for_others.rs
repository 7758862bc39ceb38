//! The lab's radio measures the share of the air, and a run that goes over `radio.share` does not pass.

mod common;
mod simulated;

use driftnet_lab::history::Happening;
use simulated::{RADIOS, Run, release};

fn busiest_share(radio: &str, share: f64, delta: &str) -> f64 {
    let events = [release("at = '0s'", 2, "").replace("2MB", delta)];
    let run = Run::passing(&format!("{radio}\nshare = {share}"), &events, "running = 2");
    assert_eq!(run.times(None, |event| matches!(event, Happening::Delivered { .. })).len(), 12);
    run.report.air.busiest_share.unwrap()
}

#[test]
fn a_cap_holds_at_every_station_on_both_radios() {
    for radio in RADIOS {
        // On a channel the first goes by pull, and the second by the beat.
        for delta in ["250kB", "2MB"] {
            assert!(busiest_share(radio, 0.3, delta) <= 0.3);
        }
    }
}

#[test]
fn without_a_cap_a_release_takes_most_of_the_air() {
    RADIOS.iter().for_each(|radio| assert!(busiest_share(radio, 1.0, "2MB") > 0.7));
}
