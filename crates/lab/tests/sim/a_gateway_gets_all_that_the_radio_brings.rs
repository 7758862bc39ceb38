//! An island whose only way to shore is a gateway's slow link, which fades.

use driftnet_lab::{
    director::Outcome,
    history::Happening,
    scenario::{Chart, Scenario},
    sim,
};

use crate::simulated::Run;

const ISLAND: &str = "name,x,y,group\nshore,0,0,shore\ngate,9,0,isle\nfar,9.8,0,isle\n";
const NEAR: &str = "near,0.5,0,bay\n";
const SLOW: &str = "rate = '128kbps', latency = '300ms'";
const FADING: &str = "rate = '128kbps', latency = '300ms', fades = { up = '48s', down = '12s' }";
const CUT: &str = "{ at = '0s', do = 'cut-backhaul', boats = 'gate' },";
const HEAL: &str = "{ after = '10s', do = 'heal-backhaul' },";

#[track_caller]
fn play(others: &str, radio: &str, backhaul: &str, events: &str, limit: &str, running: u32) -> Run {
    let text = format!(
        "warm_up = '30s'\nlimit = '{limit}'\nevent = [{events}]\nbackhaul = {{ gateways = ['gate'], {backhaul} }}\n\
         expect.running = {running}\nradio.kind = '{radio}'\n[fleet]\npositions = ''\nmodel = '3MB'"
    );
    let chart = Chart::read(format!("{ISLAND}{others}").as_bytes()).unwrap();
    let Outcome { report, history } =
        sim::run(&Scenario::parse(&text, chart).unwrap(), sim::Options::default()).unwrap();
    assert!(report.passed(), "{:#?}\n{:#?}", report.unmet, report.violations);
    Run { report, history }
}

/// Publishes every version from 2 to `last`, and stages the last for all.
fn releases(last: u32, keys: &str) -> String {
    let publish = |version| format!("{{ after = '1s', do = 'publish', version = {version}, {keys} }},");
    (2..=last).map(publish).collect::<String>() + &stage(last)
}

fn stage(version: u32) -> String {
    format!("{{ after = '1s', do = 'stage', version = {version}, percent = 100 }},")
}

#[test]
fn an_island_that_has_missed_more_deltas_than_are_kept_gets_a_whole_model() {
    for radio in ["links", "channel"] {
        play(NEAR, radio, SLOW, &format!("{CUT}{}{HEAL}", releases(26, "delta = '2kB'")), "20m", 26);
    }
}

#[test]
fn an_island_gets_an_old_version_that_shore_must_first_build_again() {
    let published = releases(26, "delta = '2kB'").replace(&stage(26), &stage(5));
    play(NEAR, "links", SLOW, &format!("{CUT}{published}{HEAL}"), "20m", 5);
}

#[test]
fn a_chunk_that_takes_longer_than_any_connection_lasts_arrives() {
    let brief = "rate = '128kbps', fades = { up = '10s', down = '9s' }";
    play(NEAR, "channel", brief, &releases(2, "delta = '2MB'"), "10m", 2);
}

#[test]
fn so_does_a_whole_model() {
    play(NEAR, "links", FADING, &format!("{CUT}{}{HEAL}", releases(26, "delta = '2kB'")), "20m", 26);
}

#[test]
fn pieces_that_wait_behind_manifests_are_kept() {
    // The manifests take 25 s, and the one delta that the island needs takes ten minutes.
    let events = format!("{CUT}{}{HEAL}", releases(31, "base = 1, delta = '2MB'"));
    play(NEAR, "links", "rate = '32kbps'", &events, "15m", 31);
}

#[test]
fn a_rollback_overtakes_a_backlog_of_manifests() {
    let backlog = releases(60, "base = 1, delta = '2MB'").replace(&stage(60), "");
    let events = format!("{CUT}{backlog}{HEAL}{{ after = '5s', do = 'rollback', version = 2 }}");
    let run = play(NEAR, "links", "rate = '32kbps'", &events, "20m", 1);
    let heard = |station| run.times(Some(station), |it| matches!(it, Happening::HeardRollback { .. }))[0];
    assert!(heard("gate") - heard("shore") < 5.0, "{} s", heard("gate") - heard("shore"));
}

fn after_a_long_history(then: &str, limit: &str, running: u32) -> Run {
    // The forty that are forgotten would take twice as long as a connection lasts.
    let publish = |version| {
        let delta = if version < 42 { "2MB" } else { "2kB" };
        format!("{{ after = '1s', do = 'publish', version = {version}, base = 1, delta = '{delta}' }},")
    };
    let events = format!("{CUT}{}{}{HEAL}{then}", (2..=105).map(publish).collect::<String>(), stage(105));
    play(NEAR, "links", "rate = '32kbps', fades = { up = '20s', down = '10s' }", &events, limit, running)
}

#[test]
fn forgotten_manifests_do_not_fill_each_connection() {
    after_a_long_history("", "10m", 105);
}

#[test]
fn twelve_rollbacks_that_are_given_in_a_fade_arrive_within_three_connections() {
    // The link fades from 620 s to 630 s.
    let rollback = |version| format!("{{ at = '622s', do = 'rollback', version = {version} }},");
    let run = after_a_long_history(&(94..=105).map(rollback).collect::<String>(), "15m", 1);
    let heard = |station| run.times(Some(station), |it| matches!(it, Happening::HeardRollback { .. }));
    let (given, arrived) = (heard("shore"), heard("gate"));
    let ran = run.times(Some("gate"), |it| matches!(it, Happening::Activated { version: 105 }));
    assert_eq!((given.len(), arrived.len()), (12, 12));
    assert!(ran[0] < given[0] && arrived[0] - given[0] > 5.0, "no fade: {ran:?}, {given:?}, {arrived:?}");
    assert!(arrived[11] - given[11] < 90.0, "{given:?}, {arrived:?}");
}

#[test]
fn a_shore_that_hears_only_a_gateway_signs_stages() {
    play("", "links", SLOW, &releases(2, "delta = '2kB'"), "10m", 2);
}

#[test]
fn a_shore_that_hears_no_boat_gets_a_model_from_another_after_the_deltas_are_gone() {
    let shores = format!("{NEAR}shore-b,0,0.1,shore\nshore-c,20,0,shore\n");
    let events = format!(
        "{}{{ after = '30s', do = 'wipe', boats = 'shore-c' }},
         {{ after = '1m', do = 'publish', version = 69, delta = '2kB', via = 'shore-c' }},{}",
        releases(68, "delta = '2kB'"),
        stage(69),
    );
    play(&shores, "links", "rate = '20Mbps'", &events, "20m", 69);
}
