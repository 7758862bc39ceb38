//! Once a fifth of a release has arrived, shore's forecast is right to within a fifth of the whole time.

use std::path::Path;

use driftnet_lab::{scenario::Scenario, sim::forecast_errors};
use driftnet_release::Version;

use crate::common;

fn check(name: &str, changes: &[&str]) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    let overrides: Vec<_> = changes.iter().map(|change| change.parse().unwrap()).collect();
    let errors = forecast_errors(&Scenario::load(&path, &overrides).unwrap(), Version(2)).unwrap();
    let [least, most] = [f64::min, f64::max].map(|pick| errors.iter().copied().reduce(pick).unwrap());
    println!("{name} {changes:?}: from {:+.0}% to {:+.0}%", 100.0 * least, 100.0 * most);
    assert!(-0.2 <= least && most <= 0.2);
}

#[test]
fn on_a_channel_with_only_canaries_staged() {
    check("bay-channel", &["event.1.percent=3"]);
}

#[test]
fn on_links_that_lose_more_than_they_should() {
    check("bay-links", &["radio.loss=0.35"]);
}

#[test]
fn in_a_line() {
    check("line-channel", &["event.0.delta=9MB"]);
}

#[test]
fn when_only_the_boats_near_shore_have_been_heard() {
    check("bay-channel", &["event.1.percent=3", "seed=12"]);
    check("line-channel", &["event.0.delta=9MB", "seed=13"]);
}

#[test]
fn for_a_release_that_takes_under_a_minute() {
    check("bay-channel", &["event.0.delta=2MB"]);
}

#[test]
fn for_the_last_boat_after_nine_in_ten_hold_the_release() {
    // Twenty boats lie around shore. The last is beyond them, nearly deaf, and takes over twice as long.
    let mut boats: Vec<_> =
        (0..20).map(|n| [f64::from(n % 5) / 10.0, 0.1 + f64::from(n / 5) / 10.0]).collect();
    boats.push([1.35, 0.1]);
    let deafen = "[[event]]\nat = '0s'\ndo = 'radio'\nloss = 0.7\nboats = 'boat21'";
    let publish = "[[event]]\nat = '0s'\ndo = 'publish'\nversion = 2\ndelta = '3MB'";
    let text = format!("[radio]\nkind = 'links'\nrate = '300kbps'\n{deafen}\n{publish}");
    let errors = forecast_errors(&common::scenario(&boats, &text), Version(2)).unwrap();
    // The rest say that they are done, and the audit log gets its entry, with over a third of the time to go. If shore
    // then gave `status` no time left, it would be too early by that third.
    let second_half = &errors[errors.len() / 2..];
    assert!(second_half.iter().all(|&error| error > -0.1), "{second_half:.2?}");
}
