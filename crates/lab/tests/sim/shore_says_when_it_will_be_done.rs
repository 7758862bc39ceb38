//! Shore's forecast is a range that is right 19 times in 20. Once a fifth of a release has arrived, the likeliest time is
//! mostly right to within a fifth of the whole.

use std::path::Path;

use driftnet_lab::{
    scenario::Scenario,
    sim::{Look, Watched, forecast_errors, watch_delivery},
};
use driftnet_release::Version;

use crate::{common, drawn_deliveries, seeds::Figures, simulated::event};

fn load(name: &str, changes: &[&str]) -> Scenario {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    let overrides: Vec<_> = changes.iter().map(|change| change.parse().unwrap()).collect();
    Scenario::load(&path, &overrides).unwrap()
}

/// The furthest that any forecast was out.
fn error(name: &str, changes: &[&str]) -> f64 {
    let errors = forecast_errors(&load(name, changes), Version(2)).unwrap();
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
fn after_a_pause_or_under_an_ordered_cap() {
    for order in ["allowance = 'paused'\nfor = '5m'", "allowance = { capped = 40 }\nfor = '1h'"] {
        let mut scenario = load("line-channel", &["event.0.delta=9MB"]);
        let ordering = common::scenario(
            &[[0.5, 0.0]],
            &format!("[radio]\n{}", event("at = '40s'", "deliveries", order)),
        );
        scenario.events.extend(ordering.events);
        let looks = watch_delivery(&scenario, Version(2)).unwrap().looks;
        let late = Vec::from_iter(looks.iter().filter(|it| it.held > 0.5));
        let errors = late.iter().map(|it| (it.delivery.remaining_s.unwrap_or(0) as f64 - it.left_s).abs());
        let (worst, Look { elapsed_s, left_s, .. }) = (errors.fold(0.0, f64::max), late[0]);
        println!("{worst} s out, with {left_s} s left after {elapsed_s}");
        assert!(elapsed_s + left_s > 350.0 && worst < 0.6 * left_s, "{order}");
    }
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

#[test]
fn the_range_holds_for_releases_that_take_under_a_minute() {
    assert_ranges_hold(
        (1..=100)
            .map(|seed| (load("bay-channel", &["event.0.delta=2MB", &format!("seed={seed}")]), Version(2))),
    );
}

/// The margins were fitted to other seeds.
#[test]
fn the_range_holds_for_drawn_fleets_and_so_does_the_one_before_publishing() {
    let watched =
        assert_ranges_hold((5001..=5040).map(|seed| drawn_deliveries::draw(seed, &[40, 80], &[1, 2, 4])));
    let right = watched.iter().filter(|it| it.estimate.range.contains(it.looks[0].left_s)).count();
    assert!(right * 20 >= watched.len() * 19, "only {right} of {} were right", watched.len());
}

/// Each delivery counts the same. A range could be right by saying little, so it must also be shown, and be narrow.
fn assert_ranges_hold(deliveries: impl Iterator<Item = (Scenario, Version)>) -> Vec<Watched> {
    let watched: Vec<_> =
        deliveries.map(|(scenario, version)| watch_delivery(&scenario, version).unwrap()).collect();
    let (mut shown, mut right, mut width) = (0.0, 0.0, 0.0);
    for Watched { looks, .. } in &watched {
        let weight = 1.0 / (looks.len() * watched.len()) as f64;
        for look in looks {
            let Some(range) = look.delivery.remaining_range else { continue };
            shown += weight;
            right += if range.contains(look.left_s) { weight } else { 0.0 };
            width += weight * (range.most_s - range.least_s) as f64 / (look.elapsed_s + look.left_s);
        }
    }
    let (right, width) = (right / shown, width / shown);
    println!("shown {shown:.3} of the time, right {right:.3}, and {width:.2} of the whole time wide");
    assert!(shown >= 0.7 && width < 1.0, "the range said too little");
    assert!(right >= 0.7, "the range was worse than its known limit");
    assert!(right >= 0.95, "the range was wrong too often");
    watched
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

/// A known limit: until that boat has reported, shore cannot know how slow it is. The range is right about three times
/// in four here.
#[test]
#[should_panic(expected = "the range was wrong too often")]
fn the_range_holds_for_that_boat_too() {
    assert_ranges_hold((1..=150).map(|seed| (with_a_nearly_deaf_boat(seed), Version(2))));
}

fn with_a_nearly_deaf_boat(seed: u64) -> Scenario {
    // Twenty boats lie around shore. The last is beyond them, nearly deaf, and takes over twice as long.
    let mut boats: Vec<_> =
        (0..20).map(|n| [f64::from(n % 5) / 10.0, 0.1 + f64::from(n / 5) / 10.0]).collect();
    boats.push([1.35, 0.1]);
    let deafen = "[[event]]\nat = '0s'\ndo = 'radio'\nloss = 0.7\nboats = 'boat21'";
    let publish = "[[event]]\nat = '0s'\ndo = 'publish'\nversion = 2\ndelta = '3MB'";
    let text = format!("[radio]\nkind = 'links'\nrate = '300kbps'\n{deafen}\n{publish}");
    Scenario { seed, ..common::scenario(&boats, &text) }
}

/// The most that a forecast was too early by, in the second half of the delivery.
fn too_early_for_the_last_boat(seed: u64) -> f64 {
    let errors = forecast_errors(&with_a_nearly_deaf_boat(seed), Version(2)).unwrap();
    // The rest say that they are done, and the audit log gets its entry, with over a third of the time to go. If shore
    // then gave `status` no time left, it would be too early by that third.
    errors[errors.len() / 2..].iter().map(|error| -error).fold(f64::MIN, f64::max)
}
