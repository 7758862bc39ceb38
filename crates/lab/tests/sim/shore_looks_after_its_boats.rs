//! Holds and logs that shore orders, over four hops that each lose 30% of their frames.

use driftnet_lab::{director::Outcome, history::Happening, scenario::Scenario, sim};

use crate::simulated::{RADIOS, Run, event, release, scenario};

fn on_both_radios(events: &[String], expect: &str, check: impl Fn(&Run)) {
    for (radio, seed) in RADIOS.into_iter().flat_map(|radio| [(radio, 1), (radio, 2)]) {
        check(&Run::passing_on(seed, &format!("{radio}\nloss = 0.3"), events, expect));
    }
}

fn at(seconds: u32, action: &str, keys: &str) -> String {
    event(&format!("at = '{seconds}s'"), action, keys)
}

fn activations(run: &Run, boat: &str, version: u32) -> Vec<f64> {
    run.times(Some(boat), |it| *it == Happening::Activated { version })
}

fn logs_of(run: &Run, boat: &str) -> Vec<f64> {
    run.times(Some("shore"), |it| *it == Happening::GotLog { whom: boat.into(), is_exact: true })
}

#[test]
fn a_hold_outlasts_a_power_cut_and_ends_when_its_time_has_run() {
    let events = [
        at(0, "hold", "boats = 'boat12'\nfor = '10m'"),
        release("at = '0s'", 2, ""),
        at(200, "cut", "boats = ['boat10', 'boat11', 'boat12']"),
        at(201, "power-cut", "boats = 'same'"),
        at(300, "start", "boats = 'same'"),
        at(450, "heal", ""),
    ];
    on_both_radios(&events, "running = 2", |run| {
        assert!(activations(run, "boat11", 2)[0] < 200.0);
        let switched = activations(run, "boat12", 2)[0];
        assert!((599.0..630.0).contains(&switched), "{switched}");
    });
}

#[test]
fn a_hold_is_ended_early_and_puts_off_no_rollback() {
    let events = [
        release("at = '0s'", 2, ""),
        at(200, "hold", "boats = 'all'\nfor = '48h'"),
        release("at = '260s'", 3, "base = 1"),
        at(500, "rollback", "version = 2"),
        at(700, "hold", "boats = 'all'\nfor = '0s'"),
    ];
    on_both_radios(&events, "running = 3", |run| {
        for boat in (1..=12).map(|number| format!("boat{number}")) {
            assert!(activations(run, &boat, 1).iter().any(|at| (500.0..535.0).contains(at)));
            assert!((700.0..780.0).contains(&activations(run, &boat, 3)[0]));
        }
    });
}

fn away_while_shore_restarts() -> [String; 7] {
    [
        at(0, "cut", "boats = 'boat12'"),
        at(1, "hold", "boats = 'boat12'\nfor = '12m'"),
        at(1, "logs", "boats = 'all'"),
        release("at = '150s'", 2, ""),
        at(300, "power-cut", "boats = 'shore'"),
        at(330, "start", "boats = 'shore'"),
        at(400, "heal", ""),
    ]
}

#[test]
fn a_hold_for_a_boat_that_is_away_lasts_longer_only_by_shores_downtime() {
    for (radio, seed) in RADIOS.into_iter().flat_map(|radio| [(radio, 1), (radio, 2)]) {
        let mut story =
            scenario(&format!("{radio}\nloss = 0.3"), &away_while_shore_restarts(), "running = 2");
        story.fleet.shore_keeps_time = true;
        let Outcome { report, history } =
            sim::run(&Scenario { seed, ..story }, sim::Options::default()).unwrap();
        assert!(report.passed(), "{report}");
        let switched = activations(&Run { report, history }, "boat12", 2)[0];
        // Shore does not count the 30 s for which it was down, nor the last 10 s at most before that.
        assert!((750.0..790.0).contains(&switched), "{switched}");
    }
}

#[test]
fn both_orders_wait_for_a_boat_that_is_away_while_shore_restarts() {
    on_both_radios(&away_while_shore_restarts(), "running = 2", |run| {
        // This shore loses its wall clock at a restart, which changes nothing.
        assert!((750.0..790.0).contains(&activations(run, "boat12", 2)[0]));
        assert!(matches!(logs_of(run, "boat12")[..], [400.0..700.0]));
        for boat in (1..=11).map(|number| format!("boat{number}")) {
            assert!(matches!(logs_of(run, &boat)[..], [0.0..150.0]), "{boat}: {:?}", logs_of(run, &boat));
        }
    });
}

#[test]
fn a_hold_that_ran_out_while_the_boat_was_away_does_not_hold_it() {
    let events = [
        at(0, "cut", "boats = 'boat12'"),
        at(1, "hold", "boats = 'boat12'\nfor = '5m'"),
        release("at = '2s'", 2, ""),
        at(900, "heal", ""),
    ];
    on_both_radios(&events, "running = 2", |run| assert!(activations(run, "boat12", 2)[0] < 1050.0));
}

#[test]
fn a_boat_that_has_lost_its_disk_is_sent_its_hold_again() {
    let events = [
        at(0, "hold", "boats = 'boat12'\nfor = '10m'"),
        at(120, "wipe", "boats = 'boat12'"),
        release("at = '300s'", 2, ""),
    ];
    on_both_radios(&events, "running = 2", |run| assert!(activations(run, "boat12", 2)[0] > 599.0));
}

#[test]
fn a_rollout_is_judged_by_the_boats_that_are_not_held() {
    let events = [
        at(0, "hold", "boats = 'group:east'\nfor = '1h'"),
        at(0, "publish", "version = 2\ndelta = '1MB'\nhealth = 0.2"),
        at(1, "rollout", "version = 2\nstages = [25, 100]\nsoak = '1m'"),
    ];
    on_both_radios(&events, "running = 1\nrolled_back = [2]", |run| {
        assert!((7..=12).all(|number| activations(run, &format!("boat{number}"), 2).is_empty()));
    });
}

#[test]
fn a_boat_that_returns_to_a_hold_and_a_stage_obeys_the_hold() {
    for away in ["boat12", "group:east"] {
        let events = [
            at(0, "publish", "version = 2\ndelta = '1MB'"),
            at(100, "cut", &format!("boats = '{away}'")),
            at(110, "hold", "boats = 'boat12'\nfor = '8m'"),
            at(150, "stage", "version = 2\npercent = 100"),
            at(400, "heal", ""),
        ];
        on_both_radios(&events, "running = 2", |run| assert!(activations(run, "boat12", 2)[0] > 589.0));
    }
}
