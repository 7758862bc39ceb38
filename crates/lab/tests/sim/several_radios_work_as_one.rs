//! `[radios.2]` and so on: each radio carries its part, and any that works will do.

use driftnet_lab::{history::Happening, report::Report, scenario::Scenario, sim, yardstick::Job};

use crate::{
    common,
    simulated::{RADIOS, Run, event, release},
};

/// A delta of 12 MB, for two boats at each of four hops. The events are `also` played.
fn long_delivery(radios: &str, also: &str) -> Scenario {
    let boats: Vec<_> = [0.7, 1.4, 2.1, 2.8].iter().flat_map(|&x| [[x, -0.2], [x, 0.2]]).collect();
    let publish = event("at = '0s'", "publish", "version = 2\ndelta = '12MB'");
    let fleet = "[fleet]\npositions = ''\nmodel = '12MB'";
    let text =
        format!("warm_up = '40s'\nlimit = '20m'\nsettled_for = '1s'\n{fleet}\n{radios}\n{publish}{also}");
    Scenario::parse(&text, common::chart(&boats)).unwrap()
}

fn deliver(radios: &str, also: &str) -> (f64, Report) {
    let report = sim::run(&long_delivery(radios, also), sim::Options::default()).unwrap().report;
    assert!(report.passed(), "{report:#?}");
    (report.releases[0].last_s.unwrap(), report)
}

#[test]
fn each_radio_carries_its_part_of_a_delta() {
    let (alone, _) = deliver("", "");
    for (radios, most) in [("[radios.2]", 0.62), ("[radios.2]\n[radios.4]", 0.48)] {
        let (took, Report { air, radios: each, .. }) = deliver(radios, "");
        assert!(took < most * alone, "{radios}: {took} s, and {alone} s on one");
        assert!((1.25..2.0).contains(&air.busiest_link), "{air:?}");
        assert!(each.iter().all(|it| it.air.busiest_link < 0.7 * air.busiest_link), "{each:?}");
    }
}

#[test]
fn a_radio_that_dies_costs_no_more_than_having_had_one() {
    let (alone, _) = deliver("", "");
    for (radio, boats) in [(1, "['all', 'shore']"), (2, "'all'"), (1, "['boat3', 'boat4']")] {
        let dies = event("at = '60s'", "radio-off", &format!("radio = {radio}\nboats = {boats}"));
        let (took, _) = deliver("[radios.2]", &dies);
        assert!(took < alone, "radio {radio} of {boats}: {took} s, and {alone} s on one");
    }
}

#[test]
fn a_poor_further_radio_makes_no_delivery_slower() {
    let (alone, _) = deliver("", "");
    for keys in ["rate = '250kbps'\nrange = 3.0", "range = 0.5", "boats = 'group:east'", "loss = 0.7"] {
        let (took, _) = deliver(&format!("[radios.2]\n{keys}"), "");
        assert!(took < 1.08 * alone, "{keys}: {took} s, and {alone} s on one");
    }
}

/// Shore and the first column have only the second radio, the second column has both, and the rest only the first.
#[test]
fn a_fleet_that_only_its_radios_together_connect_is_connected() {
    for (first, second) in RADIOS.into_iter().flat_map(|first| RADIOS.map(|second| (first, second))) {
        let radios = format!("{first}\n[radios.2]\n{second}\nboats = 'group:west'");
        let events = [
            event("at = '0s'", "radio-off", "radio = 1\nboats = ['shore', 'boat1', 'boat2', 'boat3']"),
            release("at = '90s'", 2, ""),
            event("at = '300s'", "logs", "boats = 'boat12'"),
            event("at = '500s'", "rollback", "version = 2"),
        ];
        let expect =
            "running = 1\nrunning_within = { version = 2, time = '200s' }\nrollback_heard_within = '5s'";
        let run = Run::passing(&radios, &events, expect);
        let log = Happening::GotLog { whom: "boat12".into(), is_exact: true };
        assert_eq!(run.times(Some("shore"), |it| *it == log).len(), 1, "{radios}");
    }
}

#[test]
fn a_sick_release_is_recalled_though_either_radio_dies_as_it_is_staged() {
    for radio in [1, 2] {
        let events = [
            event("at = '0s'", "publish", "version = 2\ndelta = '100kB'\nhealth = 0.1"),
            event("at = '5m'", "radio-off", &format!("radio = {radio}\nboats = ['all', 'shore']")),
            event("after = '0s'", "rollout", "version = 2\nstages = [50, 100]"),
        ];
        Run::passing("[radios.2]", &events, "running = 1\nrolled_back = [2]");
    }
}

/// The slow radio reaches shore from every boat, and the first needs four hops from the last.
#[test]
fn reports_take_a_slow_radio_only_when_the_first_has_no_way_to_shore() {
    let last_log = |radios: &str, events: &[String]| {
        let got_one = |it: &Happening| matches!(it, Happening::GotLog { .. });
        Run::passing(radios, events, "running = 1").times(Some("shore"), got_one).pop().unwrap()
    };
    let all = [event("at = '0s'", "logs", "boats = 'all'"), event("at = '8m'", "heal", "")];
    let (alone, beside) = (last_log("", &all), last_log("[radios.2]\nrate = '2kbps'\nrange = 8.0", &all));
    assert!(beside < alone + 60.0, "{beside} s, and {alone} s on one");
    let cut_off = [
        event("at = '0s'", "radio-off", "radio = 1\nboats = 'shore'"),
        event("at = '0s'", "logs", "boats = 'boat12'"),
        event("at = '8m'", "heal", ""),
    ];
    let took = last_log("[radios.2]\nrate = '50kbps'\nrange = 4.0", &cut_off);
    assert!(took < 200.0, "{took} s");
}

#[test]
fn a_rollback_takes_the_quickest_radio() {
    for radios in ["latency = '900ms'\n[radios.2]", "[radios.2]\nlatency = '900ms'"] {
        let events = [release("at = '0s'", 2, ""), event("at = '3m'", "rollback", "version = 2")];
        Run::passing(radios, &events, "rollback_heard_within = '2s'");
    }
}

#[test]
fn a_further_radio_has_its_own_range_and_cuts_and_follows_the_boats() {
    let is_reached = |radios: &str, action: &str, keys: &str| {
        let events =
            [event("at = '0s'", action, &format!("boats = 'boat12'\n{keys}")), release("at = '20s'", 2, "")];
        Run::passing(radios, &events, "").report.out_of_reach.is_empty()
    };
    let sails = |by| format!("by = [{by}, 0.0]\nover = '10s'");
    assert!(is_reached("[radios.2]\nrange = 2.0", "move", &sails(1.5)));
    assert!(!is_reached("[radios.2]\nrange = 2.0", "move", &sails(2.5)));
    assert!(is_reached("[radios.2]", "cut", "radio = 1") && !is_reached("[radios.2]", "cut", ""));
    assert!(!is_reached("[radios.2]\nboats = 'group:west'", "cut", "radio = 1"));
}

#[test]
fn the_yardstick_counts_each_channel_that_reaches_every_boat() {
    let seconds = |radios| Job::new(&long_delivery(radios, "")).unwrap().seconds().unwrap();
    let parts = ["[radios.2]", "[radios.2]\nrange = 0.5", "[radios.2]\nboats = 'group:west'"].map(seconds);
    assert_eq!(parts.map(|it| (it / seconds("") * 100.0).round()), [50.0, 100.0, 100.0]);
}
