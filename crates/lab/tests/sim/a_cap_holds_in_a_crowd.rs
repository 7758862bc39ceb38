//! A crowd has the same thing to say at the same moment. One test for each way in which that broke the least cap.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use driftnet_lab::{report::Report, scenario::Scenario, sim};

use crate::{
    common,
    seeds::any_fails,
    simulated::{event, release},
};

fn play(seed: u64, boats: u16, kind: &str, rate: &str, limit: &str, events: &[String]) -> Report {
    let scenario = harbour(boats, kind, rate, limit, events);
    sim::run(&Scenario { seed, ..scenario }, Default::default()).unwrap().report
}

/// So many boats lie beside shore, with three hops beyond them.
fn harbour(boats: u16, kind: &str, rate: &str, limit: &str, events: &[String]) -> Scenario {
    let harbour = (0..boats).map(|n| [0.45 + 0.12 * f64::from(n) / f64::from(boats), 0.0]);
    let boats = Vec::from_iter(harbour.chain((1..=3).map(|hop| [0.9 * f64::from(hop), 0.0])));
    let head = format!("warm_up = '70s'\nlimit = '{limit}'\n[fleet]\npositions = ''\nmodel = '2MB'");
    let radio = format!("[radio]\nkind = '{kind}'\nrate = '{rate}'\npreamble = '386us'\nshare = 0.2");
    Scenario::parse(&format!("{head}\n{radio}\n{}", events.concat()), common::chart(&boats)).unwrap()
}

fn assert_kept(boats: u16, kind: &str, rate: &str, limit: &str, events: &[String]) {
    let report = play(1, boats, kind, rate, limit, events);
    let share = report.air.busiest_share.unwrap();
    assert!(share <= 0.2, "a crowd was over the cap, at {share}");
    assert!(report.rollbacks.iter().all(|it| it.last_heard_s.is_some_and(|after| after < 10.0)), "{report}");
}

fn small_release(version: u32) -> String {
    release("after = '1s'", version, "").replace("2MB", "20kB")
}

fn a_rollback() -> [String; 2] {
    [small_release(2), event("after = '20s'", "rollback", "version = 2")]
}

fn a_return_to_five_releases() -> [String; 3] {
    let releases = (2..=6).map(small_release).collect();
    [event("at = '0s'", "kill", "boats = 'all'"), releases, event("after = '1s'", "start", "boats = 'all'")]
}

#[test]
fn as_it_repeats_a_rollback_on_links() {
    assert_kept(120, "links", "250kbps", "40s", &a_rollback());
}

#[test]
fn as_it_repeats_a_rollback_on_a_slow_channel() {
    assert_kept(120, "channel", "250kbps", "50s", &a_rollback());
}

/// The relay hears shore, so it is as far from it as the crowd is.
#[test]
fn and_a_rollback_soon_gets_past_its_only_relay_on_a_channel() {
    let heard_s = |seed| play(seed, 120, "channel", "1Mbps", "50s", &a_rollback()).rollbacks[0].last_heard_s;
    assert!(!any_fails(100, |seed| heard_s(seed).is_none_or(|after| after > 10.0)), "a rollback was held up");
}

/// The relay's first frame to the next boat is lost on one seed in five.
#[test]
fn and_past_its_only_relay_on_links() {
    let is_late = |seed| is_heard_after(&play(seed, 120, "links", "250kbps", "40s", &a_rollback()), 10.0);
    assert!(!any_fails(60, is_late), "a rollback was held up");
}

fn past_a_spoilt_relay(seed: u64, rate: &str, limit: &str) -> Report {
    let mut scenario = Scenario { seed, ..harbour(120, "channel", rate, limit, &a_rollback()) };
    scenario.radio.interference = 1.3;
    sim::run(&scenario, Default::default()).unwrap().report
}

fn is_heard_after(report: &Report, seconds: f64) -> bool {
    report.rollbacks[0].last_heard_s.is_none_or(|after| after > seconds)
}

#[test]
fn even_if_the_crowd_is_near_enough_to_spoil_the_relays_frames() {
    let is_late = |seed| is_heard_after(&past_a_spoilt_relay(seed, "1Mbps", "50s"), 10.0);
    assert!(!any_fails(100, is_late), "a rollback was held up");
}

/// An open bug, on about two seeds in five: see journal/bugs/20.51-a-crowd-delays-a-rollback-on-the-slowest-radio.md.
#[test]
#[should_panic(expected = "a rollback was held up")]
fn even_if_it_spoils_them_on_the_slowest_channel() {
    let is_late = |seed| is_heard_after(&past_a_spoilt_relay(seed, "100kbps", "50s"), 10.0);
    assert!(!any_fails(100, is_late), "a rollback was held up");
}

/// The ceiling of that bug.
#[test]
fn but_there_it_seldom_takes_a_minute() {
    let late = AtomicU32::new(0);
    let is_late = |seed| is_heard_after(&past_a_spoilt_relay(seed, "100kbps", "90s"), 60.0);
    assert!(!any_fails(80, |seed| is_late(seed) && late.fetch_add(1, Relaxed) >= 15), "it often did");
}

/// If inventories do not give way, about one seed in twenty is over the cap.
#[test]
fn as_it_lists_a_new_stage_amid_a_rollback_on_the_slowest_channel() {
    let is_over = |seed| past_a_spoilt_relay(seed, "100kbps", "70s").air.busiest_share.unwrap() > 0.2;
    assert!(!any_fails(300, is_over), "a crowd was over the cap");
}

/// Whether an open bug shows. It must not grow past its `ceiling`.
fn is_over_but_under(report: &Report, ceiling: f64) -> bool {
    let share = report.air.busiest_share.unwrap();
    assert!(share < ceiling, "an open bug has grown, to {share}");
    share > 0.2
}

/// Their asks and adverts for the release once jammed it for minutes.
#[test]
fn and_with_no_cap_a_rollback_soon_reaches_hundreds_on_the_slowest_channel() {
    let is_late = |seed| {
        let mut scenario = Scenario { seed, ..harbour(300, "channel", "100kbps", "90s", &a_rollback()) };
        scenario.radio.share = None;
        let report = sim::run(&scenario, Default::default()).unwrap().report;
        report.rollbacks[0].last_heard_s.is_none_or(|after| after > 30.0)
    };
    assert!(!any_fails(24, is_late), "a rollback was held up");
}

#[test]
fn as_it_asks_for_many_records_on_links() {
    assert_kept(120, "links", "200kbps", "80s", &a_return_to_five_releases());
}

#[test]
fn as_it_asks_for_many_records_on_a_channel() {
    assert_kept(30, "channel", "100kbps", "80s", &a_return_to_five_releases());
}

#[test]
fn as_its_hellos_slow_down_and_shore_asks_all_of_it_for_reports() {
    assert_kept(120, "channel", "100kbps", "3m", &[small_release(2)]);
}

/// A rollback never waits, and its own copies are over the cap here: see journal/bugs/20.53-rollbacks-in-a-crowd-break-the-cap.md.
#[test]
#[should_panic(expected = "a crowd was over the cap")]
fn even_on_links_so_slow_that_one_frame_for_each_neighbour_is_too_much() {
    let report = play(1, 200, "links", "100kbps", "25s", &a_rollback());
    assert!(!is_over_but_under(&report, 0.4), "a crowd was over the cap");
}

#[test]
fn as_all_of_it_reports_a_stage_to_shore_on_such_links() {
    for seed in 1..=3 {
        let share =
            play(seed, 200, "links", "100kbps", "60s", &[small_release(2)]).air.busiest_share.unwrap();
        assert!(share <= 0.2, "seed {seed}: reports took {share} of the air");
    }
}

#[test]
fn even_as_hundreds_start_in_the_same_second_on_a_slow_channel() {
    assert_kept(300, "channel", "100kbps", "1s", &[]);
}

/// Whether four hops of six boats each, which have long held a release of this health, break the cap at 100 kbps.
fn a_few_break_it(health: f64, events: &[String]) -> bool {
    let boats = Vec::from_iter((0..24).map(|n| [0.9 * f64::from(1 + n / 6), 0.02 * f64::from(n % 6)]));
    let publish = event("at = '0s'", "publish", &format!("version = 2\ndelta = '10kB'\nhealth = {health}"));
    let text = format!(
        "warm_up = '6m'\nlimit = '90m'\n[fleet]\npositions = ''\nmodel = '1MB'\n\
         [radio]\nkind = 'channel'\nrate = '100kbps'\nshare = 0.2\n{publish}\n{}",
        events.concat()
    );
    any_fails(12, |seed| {
        let scenario = Scenario { seed, ..Scenario::parse(&text, common::chart(&boats)).unwrap() };
        sim::run(&scenario, Default::default()).unwrap().report.air.busiest_share.unwrap() > 0.2
    })
}

#[test]
fn as_a_few_boats_send_volleys_that_do_not_collide() {
    let stage = event("at = '50m'", "stage", "version = 2\npercent = 25");
    assert!(!a_few_break_it(0.95, &[stage, event("after = '2m'", "rollback", "version = 2")]));
}

#[test]
fn even_as_their_alarms_have_a_release_recalled() {
    let rollout = event("at = '50m'", "rollout", "version = 2\nstages = [25, 100]");
    assert!(!a_few_break_it(0.3, &[rollout]), "a recall was over the cap");
}

#[test]
fn even_with_sixteen_boats_in_each_of_four_hops() {
    assert_kept_by_four_hops_of(16);
}

#[test]
fn or_with_thirty() {
    assert_kept_by_four_hops_of(30);
}

fn assert_kept_by_four_hops_of(each: u16) {
    let place = |n| [0.9 * f64::from(1 + n / each), f64::from(n % each) / f64::from(10 * each)];
    let boats = Vec::from_iter((0..4 * each).map(place));
    let events = [
        event("at = '0s'", "publish", "version = 2\ndelta = '10kB'"),
        event("at = '50m'", "stage", "version = 2\npercent = 25"),
        event("after = '2m'", "rollback", "version = 2"),
    ];
    let text = format!(
        "warm_up = '6m'\nlimit = '90m'\n[fleet]\npositions = ''\nmodel = '1MB'\n\
         [radio]\nkind = 'channel'\nrate = '100kbps'\nshare = 0.2\n{}",
        events.concat()
    );
    let is_over = |seed| {
        let scenario = Scenario { seed, ..Scenario::parse(&text, common::chart(&boats)).unwrap() };
        sim::run(&scenario, Default::default()).unwrap().report.air.busiest_share.unwrap() > 0.2
    };
    assert!(!any_fails(12, is_over), "a rollback was over the cap");
}

/// Four hops of sixteen are nearly all canaries of version 3. The other three are to run 2, which only shore has.
fn canaries_and_a_search(seed: u64, limit: &str) -> Report {
    let story = "
        fleet = { positions = '', model = '100kB', keep.deltas = 1 }
        radio = { kind = 'channel', rate = '100kbps', loss = 0.2, share = 0.2 }
        event = [
            { at = '0s', do = 'cut', boats = 'shore' },
            { at = '0s', do = 'publish', version = 2, delta = '100kB' },
            { at = '10s', do = 'publish', version = 3, delta = '20kB', base = 1 },
            { at = '20s', do = 'heal' },
            { at = '1m', do = 'stage', version = 3, percent = 95 },
            { at = '2m', do = 'stage', version = 2, percent = 100 },
        ]";
    let boats = Vec::from_iter((0..64).map(|n| [0.9 * f64::from(1 + n / 16), 0.05 * f64::from(n % 16)]));
    let text = format!("seed = {seed}\nlimit = '{limit}'{story}");
    sim::run(&Scenario::parse(&text, common::chart(&boats)).unwrap(), Default::default()).unwrap().report
}

#[test]
fn even_as_sixty_canaries_report_beside_a_pull_on_the_slowest_channel() {
    let is_over = |seed| canaries_and_a_search(seed, "10m").air.busiest_share.unwrap() > 0.2;
    assert!(!any_fails(24, is_over), "a crowd was over the cap");
}

/// An open bug, on about two seeds in three: see journal/bugs/20.50-a-pull-waits-for-ever-beside-a-slow-schedule.md.
#[test]
#[should_panic(expected = "a small model took over an hour")]
fn and_a_small_model_soon_crosses_such_a_fleet() {
    let is_late = |seed| canaries_and_a_search(seed, "1h").settled_s.is_none();
    assert!(!any_fails(8, is_late), "a small model took over an hour");
}

/// The ceiling of that bug.
#[test]
fn but_it_seldom_takes_three_hours() {
    let late = AtomicU32::new(0);
    let is_late = |seed| canaries_and_a_search(seed, "3h").settled_s.is_none();
    assert!(!any_fails(8, |seed| is_late(seed) && late.fetch_add(1, Relaxed) >= 3), "it often did");
}
