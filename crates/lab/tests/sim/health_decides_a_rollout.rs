use driftnet_lab::{history::Happening, scenario::Scenario, sim};

use crate::{
    common,
    simulated::{RADIOS, Run, event, scenario},
};

const RECALLED: &str = "running = 1\nrolled_back = [2]\never_ran_at_most = { version = 2, boats = 3 }";
const EVERYWHERE: &str = "running = 2\nrolled_back = []";

/// A small release, left to shore with three canaries.
fn rollout(keys: &str) -> String {
    event("at = '1m'", "publish", &format!("version = 2\ndelta = '200kB'\n{keys}"))
        + &event("after = '0s'", "rollout", "version = 2\nstages = [25, 50, 100]\nsoak = '1m'")
}

fn staged_at(run: &Run, wanted: f64) -> f64 {
    run.times(Some("shore"), |event| matches!(event, Happening::Stage { percent, .. } if *percent == wanted))
        [0]
}

#[test]
fn a_good_release_soaks_at_each_stage_and_reaches_every_boat() {
    for radio in RADIOS {
        let run = Run::passing(radio, &[rollout("")], EVERYWHERE);
        assert!(staged_at(&run, 50.0) - staged_at(&run, 25.0) >= 60.0);
        assert!(staged_at(&run, 100.0) - staged_at(&run, 50.0) >= 60.0);
    }
}

#[test]
fn a_release_that_is_sick_or_does_not_load_stops_at_the_canaries() {
    for (radio, keys) in
        RADIOS.into_iter().flat_map(|radio| [(radio, "health = 0.8"), (radio, "starts = false")])
    {
        Run::passing(radio, &[rollout(keys)], RECALLED);
    }
}

#[test]
fn a_rollout_from_before_the_rule_of_two_people_goes_no_further_but_is_recalled() {
    let events = [
        event("at = '1m'", "publish", "version = 2\ndelta = '200kB'\nhealth = 0.3"),
        event("after = '0s'", "rollout", "version = 2\nstages = [3, 50, 100]\nsoak = '1m'"),
        event("after = '10s'", "two-people", ""),
    ];
    Run::passing(RADIOS[1], &events, &RECALLED.replace("boats = 3", "boats = 1"));
}

#[test]
fn shore_watches_manual_stages() {
    for percent in [25, 100] {
        let publish =
            event("at = '1m'", "publish", "version = 2\ndelta = '200kB'\nhealth = 0.8\nsick_after = '2m'");
        let stage = event("after = '0s'", "stage", &format!("version = 2\npercent = {percent}"));
        Run::passing(RADIOS[0], &[publish, stage], "running = 1\nrolled_back = [2]");
    }
}

#[test]
fn reports_wait_out_a_partition_and_so_does_shore() {
    for (keys, expect) in [("", EVERYWHERE), ("health = 0.8\nsick_after = '30s'", RECALLED)] {
        let cut = event("after = '25s'", "cut", "boats = 'shore'");
        let run = Run::passing(RADIOS[0], &[rollout(keys), cut, event("at = '10m'", "heal", "")], expect);
        let signed =
            run.times(Some("shore"), |e| matches!(e, Happening::Stage { .. } | Happening::Rollback { .. }));
        assert!((600.0..680.0).contains(&signed[1]), "{signed:?}");
    }
}

/// These boats are killed as the first stage is signed, and start again seven minutes later.
fn outage(boats: &str) -> [String; 3] {
    let kill = event("after = '0s'", "kill", &format!("boats = '{boats}'"));
    [rollout(""), kill, event("at = '8m'", "start", "boats = 'same'")]
}

#[test]
fn an_outage_holds_the_rollout_until_the_boats_return() {
    let run = Run::passing(RADIOS[1], &outage("all"), EVERYWHERE);
    assert!(staged_at(&run, 50.0) > 530.0);
}

/// The canaries hold the release when they are staged, and die before `activate` has answered.
fn death_in_the_load() -> [String; 5] {
    [
        event("at = '0s'", "publish", "version = 2\ndelta = '200kB'"),
        event("at = '1m'", "rollout", "version = 2\nstages = [25, 50, 100]\nsoak = '1m'"),
        event("after = '0s'", "detector", "boats = 'canaries'\nmisbehaviour = 'confirms-late'"),
        event("after = '10s'", "kill", "boats = 'canaries'"),
        event("at = '8m'", "start", "boats = 'same'"),
    ]
}

/// Whether a release is recalled when its three canaries die, in the usual fleet with its columns `spacing` apart.
fn is_recalled_when_its_canaries_die(seed: u64, spacing: f64) -> bool {
    let columns = (0..4).map(|column| 0.7 + spacing * f64::from(column));
    let chart = common::chart(&Vec::from_iter(columns.flat_map(|x| [[x, -0.3], [x, 0.0], [x, 0.3]])));
    let story = Scenario {
        seed,
        chart,
        ..scenario(RADIOS[1], &death_in_the_load(), "running = 1\nrolled_back = [2]")
    };
    let outcome = sim::run(&story, sim::Options::default()).unwrap();
    assert_eq!(outcome.history.iter().filter(|line| line.event == Happening::Kill).count(), 3);
    assert!(outcome.report.violations.is_empty(), "seed {seed}: {}", outcome.report);
    outcome.report.passed() && outcome.report.settled_s.is_some()
}

#[test]
fn canaries_that_die_before_they_have_the_release_do_not_recall_it() {
    Run::passing(RADIOS[1], &outage("canaries"), EVERYWHERE);
}

/// Their neighbours see just what they would of a release that kills its boats.
#[test]
fn a_release_is_recalled_if_exactly_its_canaries_die() {
    let cases = (1..=24).map(|seed| (seed, 0.7)).chain((1..=8).map(|seed| (seed, 0.175)));
    let missed: Vec<_> =
        cases.filter(|&(seed, spacing)| !is_recalled_when_its_canaries_die(seed, spacing)).collect();
    assert_eq!(missed, []);
}

#[test]
fn shore_carries_on_after_kills() {
    let kills = (0..6).map(|_| {
        event("after = '35s'", "kill", "boats = 'shore'") + &event("after = '5s'", "start", "boats = 'shore'")
    });
    let kills: String = kills.collect();
    for radio in RADIOS {
        Run::passing(radio, &[rollout(""), kills.clone()], EVERYWHERE);
        Run::passing(radio, &[rollout("health = 0.8"), kills.clone()], RECALLED);
    }
}

/// Version 2 sickens in its holdback, while version 3 fills a slow channel.
fn sickens_beside_a_download(percent: u32) {
    let place = |at: u32| [0.1 + f64::from(at / 5) * 0.3, f64::from(at % 5) * 0.28 - 0.56];
    let boats = Vec::from_iter((0..60).map(place));
    let parts = [
        "[radio]\nkind = 'channel'\nrate = '500kbps'\n".to_owned(),
        event("at = '0s'", "publish", "version = 2\ndelta = '100kB'\nhealth = 0.5\nsick_after = '800s'"),
        event(
            "at = '1s'",
            "rollout",
            "version = 2\nstages = [100]\nhold_back = { percent = 10, for = '9h' }",
        ),
        event("at = '700s'", "publish", "version = 3\ndelta = '45MB'"),
        event("at = '701s'", "stage", &format!("version = 3\npercent = {percent}")),
        "[expect]\nsick_for_at_most = '5m'\nrolled_back = [2]".to_owned(),
    ];
    let head =
        "limit = '20m'\nsettled_for = '30m'\nwarm_up = '6m'\n[fleet]\npositions = ''\nmodel = '60MB'\n";
    for seed in 1..=2 {
        let scenario = Scenario::parse(&(head.to_owned() + &parts.concat()), common::chart(&boats)).unwrap();
        let report = sim::run(&Scenario { seed, ..scenario }, sim::Options::default()).unwrap().report;
        assert!(report.passed(), "seed {seed}: {report}\n{:?}", report.unmet);
    }
}

#[test]
fn a_newer_download_holds_up_no_recall() {
    sickens_beside_a_download(10);
}

#[test]
fn nor_does_one_that_is_staged_for_every_boat() {
    sickens_beside_a_download(100);
}
