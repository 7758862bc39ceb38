//! Each optional mechanism of the transfer, beside a run with it switched off.
//!
//! Where a fleet's noise hides the difference, the pair of runs is a unit test in `driftnet-transfer`.

use driftnet_lab::{
    fleets::{self, Kind},
    report::Report,
    scenario::{Point, Scenario},
    sim,
};
use driftnet_node::{transfer::tdma, wire::Body};

use crate::{
    common,
    seeds::Figures,
    simulated::{event, release},
};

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

/// The mean of a figure over three seeds, with these settings. `rest` carries on from `[radio]`.
fn mean(settings: &str, boats: &[Point], delta: &str, rest: &str, figure: fn(&Report) -> f64) -> f64 {
    let publish = event("at = '0s'", "publish", &format!("version = 2\ndelta = '{delta}'"));
    let run = |seed| {
        let head = format!("seed = {seed}\nwarm_up = '60s'\nlimit = '10m'\n[transfer]\n{settings}");
        let text = format!(
            "{head}\n[fleet]\npositions = ''\nmodel = '8MB'\n[radio]\nkind = 'channel'\n{rest}\n{publish}"
        );
        let scenario = Scenario::parse(&text, common::chart(boats)).unwrap();
        figure(&sim::run(&scenario, sim::Options::default()).unwrap().report)
    };
    (1..=3).map(run).sum::<f64>() / 3.0
}

/// How many times as long the last boat takes with this setting.
fn cost_of(setting: &str, boats: &[Point], delta: &str, rest: &str) -> f64 {
    let last_s = |settings| mean(settings, boats, delta, rest, |it| it.releases[0].last_s.unwrap_or(600.0));
    last_s(setting) / last_s("")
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
fn a_timetable_keeps_a_narrow_fleet_in_step() {
    let chart = fleets::draw(Kind::Harbours, 100, 67247).unwrap();
    assert_costs(1.05, cost_of("tdma.timetable = false", &chart.points()[1..], "7900kB", ""));
}

#[test]
fn senders_learn_their_interferers() {
    assert_costs(1.05, cost_of("tdma.learn_interferers = false", &square(), "6MB", "sense = 1.8"));
}

#[test]
fn a_greedy_boat_is_passed_over_in_elections_and_in_pulls() {
    let greedy = capture("'boat18'", "greedy");
    assert_costs(1.15, cost_of("tdma.progress_check = false", &island(), "3MB", &greedy));
    // A schedule answers no pull for its own chunks, so the second check shows only where pull moves them.
    let pull_s = |setting| {
        let last_s = |it: &Report| it.releases[0].last_s.unwrap_or(600.0);
        mean(&format!("strategy = 'pull'\n{setting}"), &island(), "3MB", &greedy, last_s)
    };
    assert_costs(1.15, pull_s("pull.progress_check = false") / pull_s(""));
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

#[test]
fn boats_that_each_missed_another_chunk_are_served_at_once() {
    let cell: Vec<_> = (0..8).map(|n| [0.3 + f64::from(n % 3) * 0.1, f64::from(n / 3) * 0.1]).collect();
    let outage = |n: u32| {
        event(&format!("at = '{}s'", 7 + 8 * n), "cut", &format!("boats = 'boat{n}'"))
            + &event("after = '8s'", "heal", "")
    };
    assert_costs(
        1.15,
        cost_of("tdma.xor_coding = false", &cell, "7MB", &String::from_iter((1..=5).map(outage))),
    );
}

#[test]
fn no_relay_on_a_thin_fleet_sends_every_chunk_twice() {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/found/a-relay-sends-every-chunk-twice.toml");
    let scenario = Scenario::load(file.as_ref(), &[]).unwrap();
    // Only a few seeds ever fell into that rhythm, so the worst of many counts.
    let run = |seed| sim::run(&Scenario { seed, ..scenario.clone() }, sim::Options::default()).unwrap();
    let copies = (1..=24).map(|seed| run(seed).report.air.busiest_link).fold(0.0, f64::max);
    assert!(copies <= 2.0, "{copies}");
}

#[test]
fn the_duty_cycle_keeps_a_jammed_relay_under_two_copies() {
    // In these waterways the relay at the first hop is often jammed by a boat at the third.
    let chart = fleets::draw(Kind::Waterways, 40, 6).unwrap();
    let copies = |is_on: bool| {
        let publish = event("at = '0s'", "publish", "version = 2\ndelta = '20MB'");
        let text = format!(
            "limit = '20m'\ntransfer.tdma.duty_cycle = {is_on}\nradio.kind = 'channel'\n\
             [fleet]\npositions = ''\nmodel = '24MB'\n{publish}"
        );
        let scenario = Scenario::parse(&text, chart.clone()).unwrap();
        sim::run(&scenario, sim::Options::default()).unwrap().report.air.busiest_link
    };
    let (with, without) = (copies(true), copies(false));
    assert!(with <= 2.0 && without > 2.0, "{with} copies with it, and {without} without");
    assert_costs(1.15, without / with);
}

#[test]
fn pulls_under_a_cap_leave_room_for_senders_that_nobody_can_hear() {
    // A delta this small has no schedule.
    let share = |setting| {
        mean(setting, &square(), "60kB", "share = 0.2\nsense = 3.0", |report| {
            report.air.busiest_share.unwrap()
        })
    };
    assert_costs(1.25, share("pull.slowdown_under_a_cap = 1.0") / share(""));
}

#[test]
fn schedules_that_begin_amid_other_releases_start_from_the_last_estimate() {
    let boats: Vec<_> = square().into_iter().filter(|&[x, y]| x < 2.5 && y < 2.0).collect();
    // Smaller ones would all ride in the first schedule.
    let releases =
        String::from_iter((2..=4).map(|version| release("after = '5s'", version, "").replace("2MB", "8MB")));
    // About half of the runs have a probe that goes badly wrong, so the worst of many counts.
    let mean_frame_time = |setting| {
        let rest = format!("[transfer]\n{setting}\n[radio]\nkind = 'channel'\nsense = 2\n{releases}");
        let runs = Figures::over_seeds(12, |seed| {
            let mut times = Vec::new();
            let head = format!(
                "seed = {seed}\nwarm_up = '20s'\nlimit = '20m'\n[fleet]\npositions = ''\nmodel = '20MB'"
            );
            let scenario = Scenario::parse(&format!("{head}\n{rest}"), common::chart(&boats)).unwrap();
            let outcome = sim::run_tapped(&scenario, sim::Options::default(), |frame| {
                if let Body::Messages(messages) = &frame.body
                    && let Some(tdma::Message::Beacon(beacon)) = messages.first().and_then(|it| it.decode())
                {
                    times.extend(beacon.schedule.map(|schedule| f64::from(schedule.params.frame_time)));
                }
            });
            assert!(outcome.unwrap().report.passed());
            times.iter().sum::<f64>() / times.len() as f64
        });
        runs.worst()
    };
    let cached = mean_frame_time("");
    assert_costs(1.1, mean_frame_time("tdma.cached_estimate = false") / cached);
    // One very bad probe would leave that ratio room for a slow cache. The radio takes 6,250 µs for a frame.
    assert!(cached < 1.02 * 6250.0, "{cached}");
}
