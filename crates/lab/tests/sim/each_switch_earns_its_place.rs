//! Each optional mechanism of the transfer, beside a run with it switched off.

use driftnet_lab::{
    scenario::{Point, Scenario},
    sim,
};

use crate::{common, simulated::event};

/// Five hops of two abreast, with a dozen boats at the far end.
fn strait() -> Vec<Point> {
    let relays = (1..=5).flat_map(|hop| [-0.15, 0.15].map(|y| [f64::from(hop) * 0.8, y]));
    relays.chain((0..12).map(|n| [4.5 + f64::from(n % 4) / 10.0, f64::from(n / 4) / 5.0 - 0.2])).collect()
}

fn square() -> Vec<Point> {
    (0..49).map(|n| [0.5 + f64::from(n / 7) * 0.6, f64::from(n % 7) * 0.6]).collect()
}

/// A strait of two hops, an island of 30 boats, and two hops beyond it.
fn island() -> Vec<Point> {
    let strait = [0.8, 1.6].into_iter().flat_map(|x| [[x, -0.15], [x, 0.15]]);
    let crowd = (0..30).map(|n| [2.3 + f64::from(n % 6) * 0.16, f64::from(n / 6) * 0.16 - 0.32]);
    strait.chain(crowd).chain([[3.9, 0.0], [4.7, 0.0]]).collect()
}

fn capture(boats: &str, tactic: &str) -> String {
    event("at = '0s'", "hostile", &format!("boats = {boats}\ntactic = '{tactic}'"))
}

/// How many times as long the last boat takes with this setting, over three seeds. `rest` carries on from `[radio]`.
fn cost_of(setting: &str, boats: &[Point], delta: &str, rest: &str) -> f64 {
    let publish = event("at = '0s'", "publish", &format!("version = 2\ndelta = '{delta}'"));
    let last_s = |seed, setting| {
        let head = format!("seed = {seed}\nwarm_up = '60s'\nlimit = '10m'\n[transfer]\n{setting}");
        let text = format!(
            "{head}\n[fleet]\npositions = ''\nmodel = '8MB'\n[radio]\nkind = 'channel'\n{rest}\n{publish}"
        );
        let scenario = Scenario::parse(&text, common::chart(boats)).unwrap();
        sim::run(&scenario, sim::Options::default()).unwrap().report.releases[0].last_s.unwrap_or(600.0)
    };
    let total = |setting| (1..=3).map(|seed| last_s(seed, setting)).sum::<f64>();
    total(setting) / total("")
}

#[track_caller]
fn assert_costs(least: f64, cost: f64) {
    assert!(cost > least, "{cost}");
}

#[test]
fn rounds_follow_the_worst_delivery() {
    let storm = event("at = '0s'", "radio", "loss = 0.33\nboats = 'group:east'");
    assert_costs(1.05, cost_of("tdma.follow_worst_delivery = false", &strait(), "6MB", &storm));
}

#[test]
fn senders_learn_their_interferers() {
    assert_costs(1.05, cost_of("tdma.learn_interferers = false", &square(), "6MB", "sense = 1.8"));
}

#[test]
fn a_greedy_boat_is_passed_over_in_elections_and_in_pulls() {
    for switch in ["tdma.progress_check = false", "pull.progress_check = false"] {
        assert_costs(1.05, cost_of(switch, &island(), "3MB", &capture("'boat18'", "greedy")));
    }
}

#[test]
fn a_winner_that_sends_nothing_loses_its_say() {
    let liars = capture("['boat6', 'boat12', 'boat18', 'boat24']", "lie");
    assert_costs(1.3, cost_of("tdma.promise_check = false", &island(), "6MB", &liars));
}

#[test]
fn only_delegates_speak_in_a_crowd() {
    let mut boats = island();
    boats.extend((0..260).map(|n| [2.3 + f64::from(n % 20) * 0.04, f64::from(n / 20) * 0.05 - 0.31]));
    assert_costs(1.05, cost_of("tdma.delegates = 1000", &boats, "3MB", ""));
}
