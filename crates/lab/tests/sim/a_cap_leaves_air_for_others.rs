//! The lab's radio measures the share of the air, and a run that goes over `radio.share` does not pass.

use driftnet_lab::{history::Happening, report::Report, scenario::Scenario, sim};

use crate::{
    common,
    seeds::any_fails,
    simulated::{RADIOS, Run, event, release},
};

fn busiest_share(radio: &str, share: f64, delta: &str) -> f64 {
    let events = [small_release(delta)];
    let run = Run::passing(&format!("{radio}\nshare = {share}"), &events, "running = 2");
    assert_eq!(run.times(None, |event| matches!(event, Happening::Delivered { .. })).len(), 12);
    run.report.air.busiest_share.unwrap()
}

#[test]
fn a_cap_holds_at_every_station_on_both_radios() {
    for radio in RADIOS {
        // On a channel the first goes by pull, and the second by a schedule.
        for delta in ["250kB", "2MB"] {
            assert!(busiest_share(radio, 0.3, delta) <= 0.3);
        }
    }
}

#[test]
fn without_a_cap_a_release_takes_most_of_the_air() {
    RADIOS.iter().for_each(|radio| assert!(busiest_share(radio, 1.0, "2MB") > 0.7));
}

/// A square of boats, `side` by `side`, under the least cap.
fn capped(radio: &str, side: u8, spacing: f64, events: &[String]) -> Report {
    capped_for_longer(1, radio, side, spacing, events)
}

fn capped_for_longer(times: u64, radio: &str, side: u8, spacing: f64, events: &[String]) -> Report {
    let place = |n: u8| [0.5 + f64::from(n / side) * spacing, f64::from(n % side) * spacing];
    let boats: Vec<_> = (0..side * side).map(place).collect();
    let mut scenario =
        common::scenario(&boats, &format!("[radio]\n{radio}\nshare = 0.2\n{}", events.concat()));
    scenario.limit.0 *= times;
    let report = sim::run(&scenario, sim::Options::default()).unwrap().report;
    assert!(report.passed() && report.settled_s.is_some(), "{radio}\n{report:#?}");
    report
}

fn small_release(delta: &str) -> String {
    release("at = '0s'", 2, "").replace("2MB", delta)
}

#[test]
fn a_cap_holds_where_senders_sense_each_other_from_afar() {
    capped("kind = 'channel'\nsense = 2.0", 9, 0.6, &[small_release("600kB")]);
    capped("kind = 'channel'\nsense = 3.0", 9, 0.6, &[small_release("600kB")]);
}

#[test]
fn a_cap_holds_while_a_crowd_passes_on_records_and_reports() {
    for radio in RADIOS {
        capped(&format!("{radio}\nrate = '500kbps'"), 10, 0.05, &[small_release("50kB")]);
    }
}

#[test]
fn a_cap_holds_while_a_slow_radio_is_probed() {
    capped("kind = 'channel'\nrate = '200kbps'", 2, 0.3, &[small_release("150kB")]);
}

/// Far boats must not mistake the long wait for a lost delta, or they would fill the air with blocks of the model.
#[test]
fn far_boats_wait_for_a_capped_release() {
    let report = capped_for_longer(
        3,
        "kind = 'channel'\nsense = 2.0\nrate = '500kbps'",
        9,
        0.6,
        &[small_release("300kB")],
    );
    assert!(report.air.copies_sent_per_boat < 1.0);
}

#[test]
fn a_rollback_does_not_wait_for_the_cap() {
    let rollback = event("when = { version = 2, boats = 'all', hold = 0.5 }", "rollback", "version = 2");
    for radio in RADIOS {
        let report = capped(radio, 6, 0.4, &[small_release("600kB"), rollback.clone()]);
        assert!(report.rollbacks[0].last_heard_s.unwrap() < 5.0, "{radio}\n{report:#?}");
    }
}

/// Ten columns of three boats. `rest` carries on from `[fleet]`.
fn columns(seed: u64, rest: &str) -> Report {
    let boats: Vec<_> = (0..30u8).map(|n| [f64::from(n / 3 + 1) / 1.5, f64::from(n % 3) / 1.5]).collect();
    let mut scenario = Scenario { seed, ..common::scenario(&boats, rest) };
    scenario.limit.0 *= 3;
    let report = sim::run(&scenario, sim::Options::default()).unwrap().report;
    assert!(report.passed() && report.settled_s.is_some(), "{report:#?}");
    report
}

/// The first delta is gone before anybody has it.
fn whole_models(sense: f64) -> Report {
    let radio = format!("[radio]\nkind = 'channel'\nrate = '4Mbps'\nshare = 0.3\nsense = {sense:?}\n");
    let events = [release("at = '0s'", 2, ""), release("at = '1s'", 3, "").replace("2MB", "20kB")];
    columns(1, &format!("keep.deltas = 1\n{radio}{}", events.concat()))
}

#[test]
fn a_whole_model_crosses_ten_hops_in_a_quarter_of_an_hour() {
    assert!(whole_models(1.0).settled_s.unwrap() < 900.0);
}

#[test]
fn a_cap_holds_while_a_whole_model_moves_among_senders_that_sense_each_other_from_afar() {
    whole_models(3.0);
}

#[test]
fn a_cap_holds_while_a_crowd_on_slow_links_passes_on_missing_lists_and_flooded_reports() {
    capped("kind = 'links'\nrate = '500kbps'", 15, 0.04, &[small_release("200kB")]);
}

/// By pull it took 50 minutes.
#[test]
fn a_backlog_of_a_model_and_three_deltas_rides_in_one_schedule() {
    let releases = String::from_iter((2..=6).map(|version| release("after = '1s'", version, "")));
    let radio = "[radio]\nkind = 'channel'\nshare = 0.5\nsense = 2.0\n";
    let settled_s = columns(1, &format!("keep.deltas = 3\n{radio}{releases}")).settled_s.unwrap();
    assert!(settled_s < 1500.0, "{settled_s}");
}

/// Every hop has chunks for the next, and could begin a schedule of its own.
#[test]
fn a_cap_holds_when_the_whole_fleet_starts_again_amid_a_release() {
    let events = [
        release("at = '0s'", 2, ""),
        event("when = { version = 2, boats = 'all', hold = 0.3 }", "kill", "boats = ['all', 'shore']"),
        event("after = '1s'", "start", "boats = ['all', 'shore']"),
    ];
    for seed in 1..=4 {
        columns(seed, &format!("[radio]\nkind = 'channel'\nshare = 0.3\nsense = 2.0\n{}", events.concat()));
    }
}

/// Long rounds let the clocks drift apart, and many of them have two senders that defer to each other.
#[test]
fn a_cap_holds_through_a_long_release_with_poor_clocks_and_wide_sense() {
    let boats: Vec<_> = (0..49u8).map(|n| [0.5 + f64::from(n / 7) * 0.6, f64::from(n % 7) * 0.6]).collect();
    let head = "warm_up = '20s'\nlimit = '65m'\n[fleet]\npositions = ''\nmodel = '20MB'\nclock_ppm = 200\n";
    let text =
        format!("{head}[radio]\nkind = 'channel'\nshare = 0.2\nsense = 2.0\n{}", small_release("12MB"));
    let scenario = Scenario::parse(&text, common::chart(&boats)).unwrap();
    let report = sim::run(&scenario, sim::Options::default()).unwrap().report;
    assert!(report.passed() && report.settled_s.is_some(), "{report:#?}");
}

/// A boat returns for the release that it missed, just as shore publishes the next. Each end begins a schedule.
fn share_with_two_releases(seed: u64) -> f64 {
    let events = [
        event("at = '0s'", "cut", "boats = 'boat5'"),
        small_release("8MB"),
        event("at = '60m'", "heal", ""),
        release("at = '3602s'", 3, "").replace("2MB", "8MB"),
    ];
    let head =
        format!("seed = {seed}\nwarm_up = '6m'\nlimit = '90m'\n[fleet]\npositions = ''\nmodel = '40MB'");
    let text = format!("{head}\n[radio]\nkind = 'channel'\nshare = 0.5\n{}", events.concat());
    let line: Vec<_> = (1..=5).map(|hop| [0.9 * f64::from(hop), 0.0]).collect();
    let report =
        sim::run(&Scenario::parse(&text, common::chart(&line)).unwrap(), Default::default()).unwrap().report;
    assert!(report.violations.is_empty() && report.running[&3] == 5, "seed {seed}: {report}");
    report.air.busiest_share.unwrap()
}

#[test]
fn two_schedules_that_meet_do_not_run_side_by_side() {
    let over = (1..=12).filter(|&seed| share_with_two_releases(seed) > 0.5).count();
    assert_eq!(over, 0, "of 12 were over the cap");
}

const NEAR_HALF: &str = "boats = ['shore', 'boat1', 'boat2']";

/// A line is cut in two. Its near half starts again, and so forgets when the far half rests. They meet amid two releases.
fn assert_kept_as_two_schedules_meet(sense: f64) {
    assert_kept_after_a_start_of(NEAR_HALF, "10s", sense, true);
}

/// Both halves start again, so each rests by a different station's wall clock. The far one is slower to begin.
fn assert_kept_as_two_new_schedules_meet(gnss: bool) {
    assert_kept_after_a_start_of("boats = ['all', 'shore']", "140s", 2.0, gnss);
}

fn assert_kept_after_a_start_of(boats: &str, next_release_after: &str, sense: f64, gnss: bool) {
    let events = [
        event("at = '0s'", "cut", "boats = ['boat4', 'boat5']"),
        small_release("6MB"),
        event("when = { version = 2, boats = 'boat3', hold = 1.0 }", "heal", ""),
        event("after = '0s'", "cut", NEAR_HALF),
        event("after = '0s'", "kill", boats),
        event("after = '1s'", "start", boats),
        release(&format!("after = '{next_release_after}'"), 3, "").replace("2MB", "6MB"),
        event("after = '60s'", "heal", ""),
        event("after = '50s'", "kill", "boats = 'all'"),
    ];
    let line: Vec<_> = (1..=5).map(|hop| [0.9 * f64::from(hop), 0.0]).collect();
    let is_over = |seed| {
        let head =
            format!("seed = {seed}\nwarm_up = '3m'\nlimit = '12m'\n[fleet]\npositions = ''\nmodel = '12MB'");
        let text = format!(
            "{head}\ngnss = {gnss}\n[radio]\nkind = 'channel'\nshare = 0.5\nsense = {sense:?}\n{}",
            events.concat()
        );
        let scenario = Scenario::parse(&text, common::chart(&line)).unwrap();
        let share = sim::run(&scenario, Default::default()).unwrap().report.air.busiest_share.unwrap();
        assert!(share < 0.92, "{share} is more than the spells of two schedules");
        share > 0.5
    };
    assert!(!any_fails(20, is_over), "over the cap");
}

#[test]
fn a_cap_holds_even_in_the_round_in_which_two_schedules_meet() {
    assert_kept_as_two_schedules_meet(1.0);
}

/// Every boat is paused just after it starts, and then joins shore's schedule on a beacon that is seconds old.
#[test]
fn a_cap_holds_when_boats_join_on_a_stale_beacon() {
    let story = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/found/92001067.toml");
    let is_over = |seed| {
        let scenario = Scenario { seed, ..Scenario::load(story.as_ref(), &[]).unwrap() };
        sim::run(&scenario, Default::default()).unwrap().report.air.busiest_share.unwrap() > 0.4
    };
    assert!(!any_fails(40, is_over), "over the cap");
}

#[test]
fn a_cap_holds_between_two_schedules_that_are_sensed_before_they_are_heard() {
    assert_kept_as_two_schedules_meet(2.0);
}

#[test]
fn and_between_two_that_different_stations_began() {
    assert_kept_as_two_new_schedules_meet(true);
}

/// What is left of journal/bugs/20.52-two-parts-of-a-fleet-break-the-cap.md.
#[test]
#[should_panic(expected = "over the cap")]
fn even_if_nothing_sets_their_computers_clocks() {
    assert_kept_as_two_new_schedules_meet(false);
}

/// Whether the cap is either refused or kept, with ten boats beside shore and three hops beyond. `rest` carries on from
/// inside `[radio]`.
fn is_refused_or_kept(share: f64, delta: &str, rest: &str) -> bool {
    let harbour = (0..10).map(|n| [0.45 + f64::from(n) / 100.0, 0.0]);
    let boats = Vec::from_iter(harbour.chain((1..=3).map(|hop| [0.9 * f64::from(hop), 0.0])));
    let head = "warm_up = '4m'\nlimit = '20m'\n[fleet]\npositions = ''\nmodel = '2MB'";
    let text =
        format!("{head}\n[radio]\nkind = 'channel'\nshare = {share}\n{rest}\n{}", small_release(delta));
    match Scenario::parse(&text, common::chart(&boats)) {
        Ok(it) => sim::run(&it, Default::default()).unwrap().report.air.busiest_share.unwrap() <= share,
        Err(error) => format!("{error:#}").contains("cap"),
    }
}

#[test]
fn a_cap_on_a_very_slow_radio_is_refused_or_kept() {
    assert!(is_refused_or_kept(0.8, "100kB", "rate = '25kbps'"), "the cap was taken, and not kept");
    for share in [0.5, 0.8, 0.95] {
        assert!(is_refused_or_kept(share, "100kB", "rate = '40kbps'"), "{share} was taken, and not kept");
    }
}

#[test]
fn a_cap_with_unicast_on_a_channel_is_refused_or_kept() {
    assert!(
        is_refused_or_kept(0.2, "1MB", "[transfer]\nstrategy = 'unicast'"),
        "the cap was taken, and not kept"
    );
}

#[test]
fn a_cap_on_a_slow_channel_is_kept_in_a_crowd_too() {
    let harbour = (0..120).map(|n| [0.45 + f64::from(n) / 1000.0, 0.0]);
    let boats = Vec::from_iter(harbour.chain((1..=3).map(|hop| [0.9 * f64::from(hop), 0.0])));
    let head = "warm_up = '4m'\nlimit = '20m'\n[fleet]\npositions = ''\nmodel = '2MB'";
    let radio = "[radio]\nkind = 'channel'\nshare = 0.5\nrate = '40kbps'";
    let text = format!("{head}\n{radio}\n{}", small_release("100kB"));
    let scenario = Scenario::parse(&text, common::chart(&boats)).unwrap();
    let share = sim::run(&scenario, Default::default()).unwrap().report.air.busiest_share.unwrap();
    assert!(share <= 0.5, "Y2: over the cap, at {share}");
}

/// With too narrow a margin about three seeds in four exceed the cap, so the story's own seed alone can miss that.
#[test]
fn a_cap_holds_where_a_radio_senses_both_ends_of_a_ring() {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/found/a-radio-senses-both-ends-of-a-ring.toml");
    let scenario = Scenario::load(file.as_ref(), &[]).unwrap();
    for seed in 1..=4 {
        let report = sim::run(&Scenario { seed, ..scenario.clone() }, Default::default()).unwrap().report;
        assert!(report.passed(), "seed {seed}: {report}");
    }
}

/// With that cap on every station, the delivery takes about nine minutes.
#[test]
fn even_by_one_with_the_least_cap() {
    assert_fed_within(&["shore", "boat2"], 0.2, 600.0);
}

/// 6 MB crosses two hops in about three minutes if all have a cap of 0.5. Here the `uncapped` stations lack it.
fn assert_not_slowed_by(uncapped: &[&str]) {
    assert_fed_within(uncapped, 0.5, 240.0);
}

fn assert_fed_within(uncapped: &[&str], share: f64, most_s: f64) {
    let is_slow = |seed| {
        let head =
            format!("seed = {seed}\nwarm_up = '4m'\nlimit = '15m'\n[fleet]\npositions = ''\nmodel = '12MB'");
        let text =
            format!("{head}\n[radio]\nshare = {share}\nuncapped = {uncapped:?}\n{}", small_release("6MB"));
        let scenario = Scenario::parse(&text, common::chart(&[[0.9, 0.0], [1.8, 0.0]])).unwrap();
        sim::run(&scenario, Default::default()).unwrap().report.settled_s.is_none_or(|it| it > most_s)
    };
    assert!(!any_fails(8, is_slow), "caps that differ held up a delivery");
}

#[test]
fn capped_boats_are_fed_by_a_shore_that_has_no_cap() {
    assert_not_slowed_by(&["shore"]);
}

#[test]
fn a_boat_with_no_cap_is_fed_by_a_capped_relay() {
    assert_not_slowed_by(&["shore", "boat2"]);
}
