//! The scenario keys for weather and health do what `docs/internals/scenarios.md` says.

use driftnet_lab::{
    history::Happening,
    sickness::{Weather, offset},
    sim,
    units::{SECOND, Span},
};

use crate::simulated::{RADIOS, Run, event, scenario};

fn publish(keys: &str) -> String {
    event("at = '0s'", "publish", &format!("version = 2\ndelta = '100kB'\n{keys}"))
}

#[test]
fn new_weather_ramps_from_where_the_last_had_come_to() {
    let mut weather = Weather::default();
    weather.turn(100, -0.5, 100);
    assert_eq!([100, 150, 200, 900].map(|now| weather.at(now)), [0.0, -0.25, -0.5, -0.5]);
    weather.turn(150, 0.25, 50);
    assert_eq!([150, 175, 200].map(|now| weather.at(now)), [-0.25, 0.0, 0.25]);
    weather.turn(300, 0.0, 0);
    assert_eq!(weather.at(300), 0.0);
}

#[test]
fn offsets_have_the_spread_that_was_asked_for() {
    let mut scenario = scenario(RADIOS[0], &[], "");
    assert_eq!(offset(&scenario, 1), 0.0);
    scenario.fleet.score_spread = 0.05;
    let variance = (0..4000).map(|boat| offset(&scenario, boat).powi(2)).sum::<f64>() / 4000.0;
    assert!((variance.sqrt() - 0.05).abs() < 0.002, "{variance}");
}

/// No shore can tell such weather from a sick release, so the recall shows that the scores really fell.
#[test]
fn weather_that_strikes_only_the_canaries_gets_a_good_release_recalled() {
    let events = [
        publish(""),
        event("at = '2m'", "stage", "version = 2\npercent = 25"),
        event("after = '0s'", "weather", "boats = 'canaries'\nby = -0.5\nover = '30s'"),
        event("after = '6m'", "weather", "by = 0"),
    ];
    let run = Run::passing(RADIOS[0], &events, "rolled_back = [2]");
    let storm = Happening::Weather { by: -0.5, over: Span(30 * SECOND) };
    assert_eq!(run.times(None, |event| *event == storm).len(), 3);
    assert_eq!(run.times(None, |event| matches!(event, Happening::Weather { .. })).len(), 3 + 12);
    assert_eq!(run.report.longest_sick_s, None);
}

#[test]
fn sick_time_counts_from_the_onset_until_the_revert() {
    let events = [
        publish("health = 0.2\nsick = 'boat1'\nsick_after = '1m'"),
        event("at = '1m'", "stage", "version = 2\npercent = 100"),
        event("at = '5m'", "rollback", "version = 2"),
    ];
    let run = Run::passing(RADIOS[0], &events, "sick_for_at_most = '4m'");
    let loads = run.times(Some("boat1"), |event| matches!(event, Happening::Running { .. }));
    let [_, switched, reverted] = loads[..] else { panic!("{loads:?}") };
    assert!((run.report.longest_sick_s.unwrap() - (reverted - switched - 60.0)).abs() < 1e-3);

    let strict = scenario(RADIOS[0], &events, "sick_for_at_most = '1m'");
    let unmet = sim::run(&strict, sim::Options::default()).unwrap().report.unmet;
    assert!(unmet.len() == 1 && unmet[0].starts_with("sick_for_at_most: boat1 "), "{unmet:?}");
}

#[test]
fn a_rollout_is_timed_from_its_order_until_it_is_complete() {
    let events = [publish(""), event("at = '2m'", "rollout", "version = 2\nstages = [25, 100]\nsoak = '2m'")];
    let run = Run::passing(RADIOS[0], &events, "rollout_within = { version = 2, time = '15m' }");
    assert!(run.report.releases[0].rollout_s.unwrap() > 240.0);

    let strict = scenario(RADIOS[0], &events, "rollout_within = { version = 2, time = '4m' }");
    let unmet = sim::run(&strict, sim::Options::default()).unwrap().report.unmet;
    assert!(unmet.len() == 1 && unmet[0].starts_with("rollout_within: "), "{unmet:?}");
}
