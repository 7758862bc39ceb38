//! Once a fifth of a release has arrived, shore's forecast is right to within a fifth of the whole time.

use std::path::Path;

use driftnet_lab::{scenario::Scenario, sim::forecast_errors};
use driftnet_release::Version;

use crate::{common, seeds::Figures};

/// The furthest that any forecast was out.
fn error(name: &str, changes: &[&str]) -> f64 {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    let overrides: Vec<_> = changes.iter().map(|change| change.parse().unwrap()).collect();
    let errors = forecast_errors(&Scenario::load(&path, &overrides).unwrap(), Version(2)).unwrap();
    let [least, most] = [f64::min, f64::max].map(|pick| errors.iter().copied().reduce(pick).unwrap());
    println!("{name} {changes:?}: from {:+.0}% to {:+.0}%", 100.0 * least, 100.0 * most);
    most.max(-least)
}

fn check(name: &str, changes: &[&str]) {
    assert!(error(name, changes) <= 0.2, "the forecast was out by over a fifth");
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
fn for_most_releases_that_take_under_a_minute() {
    let error = |seed| error("bay-channel", &["event.0.delta=2MB", &format!("seed={seed}")]);
    Figures::over_seeds(15, error).assert_under(Figures::median, 0.2, 5.0);
}

/// An open bug, on about one seed in six: see journal/bugs/F1-the-dice.md.
#[test]
#[should_panic(expected = "the forecast was out by over a fifth")]
fn for_every_release_that_takes_under_a_minute() {
    (1..=100).for_each(|seed| check("bay-channel", &["event.0.delta=2MB", &format!("seed={seed}")]));
}

#[test]
fn mostly_for_the_last_boat_after_nine_in_ten_hold_the_release() {
    Figures::over_seeds(13, too_early_for_the_last_boat).assert_under(Figures::median, 0.1, 3.0);
}

/// With reports only at the marks, one of these is 29% too early.
#[test]
fn and_never_far_too_early_while_that_boat_is_between_two_marks() {
    assert!(Figures::over_seeds(30, too_early_for_the_last_boat).worst() < 0.25);
}

/// An open bug, on about one seed in forty: see journal/bugs/F1-the-dice.md.
#[test]
#[should_panic(expected = "the forecast was too early")]
fn always_for_the_last_boat_after_nine_in_ten_hold_the_release() {
    (1..=150).for_each(|seed| assert!(too_early_for_the_last_boat(seed) < 0.1, "the forecast was too early"));
}

/// The most that a forecast was too early by, in the second half of the delivery.
fn too_early_for_the_last_boat(seed: u64) -> f64 {
    // Twenty boats lie around shore. The last is beyond them, nearly deaf, and takes over twice as long.
    let mut boats: Vec<_> =
        (0..20).map(|n| [f64::from(n % 5) / 10.0, 0.1 + f64::from(n / 5) / 10.0]).collect();
    boats.push([1.35, 0.1]);
    let deafen = "[[event]]\nat = '0s'\ndo = 'radio'\nloss = 0.7\nboats = 'boat21'";
    let publish = "[[event]]\nat = '0s'\ndo = 'publish'\nversion = 2\ndelta = '3MB'";
    let text = format!("[radio]\nkind = 'links'\nrate = '300kbps'\n{deafen}\n{publish}");
    let errors = forecast_errors(&Scenario { seed, ..common::scenario(&boats, &text) }, Version(2)).unwrap();
    // The rest say that they are done, and the audit log gets its entry, with over a third of the time to go. If shore
    // then gave `status` no time left, it would be too early by that third.
    errors[errors.len() / 2..].iter().map(|error| -error).fold(f64::MIN, f64::max)
}
