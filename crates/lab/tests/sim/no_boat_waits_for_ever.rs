//! Fleets in which a release used to stand still, or to be sent again and again, though every boat had a sound way to it.

use driftnet_lab::{
    report::Report,
    scenario::{Point, Scenario},
    sim,
};
use driftnet_node::wire::Body;

use crate::{
    common,
    seeds::any_fails,
    simulated::{RADIOS, event},
};

/// So many boats that lie close together.
fn crowd(boats: u16, [x, y]: Point) -> Vec<Point> {
    (0..boats).map(|n| [x + f64::from(n % 10) / 100.0 - 0.05, y + f64::from(n / 10) / 100.0 - 0.02]).collect()
}

fn publish(delta: &str) -> String {
    event("at = '0s'", "publish", &format!("version = 2\ndelta = '{delta}'"))
}

/// `rest` carries on from inside `[radio]`.
fn play(seed: u64, boats: &[Point], rest: &str) -> Report {
    let fleet = "[fleet]\npositions = ''\nmodel = '50MB'";
    let text = format!("seed = {seed}\nwarm_up = '4m'\nlimit = '40m'\n{fleet}\n[radio]\n{rest}");
    sim::run(&Scenario::parse(&text, common::chart(boats)).unwrap(), sim::Options::default()).unwrap().report
}

#[track_caller]
fn assert_delivered_within(limit_s: f64, boats: &[Point], rest: &str) {
    for seed in 1..=2 {
        let report = play(seed, boats, rest);
        let took = report.releases[0].last_s.unwrap_or(f64::INFINITY);
        assert!(report.passed() && took < limit_s, "seed {seed}: {report}");
    }
}

#[test]
fn on_links_with_a_round_trip_of_seconds() {
    for latency in ["550ms", "900ms", "1500ms", "4s"] {
        let rest = format!("kind = 'links'\nlatency = '{latency}'\n{}", publish("1MB"));
        assert_delivered_within(900.0, &[[0.5, 0.0]], &rest);
    }
}

#[test]
fn on_links_with_a_round_trip_of_over_ten_seconds() {
    let report = play(1, &[[0.5, 0.0]], &format!("kind = 'links'\nlatency = '5500ms'\n{}", publish("1MB")));
    assert!(report.releases[0].last_s.is_some(), "nothing was delivered");
}

/// These are far beyond what any timeout allows for.
#[test]
fn on_links_with_a_round_trip_of_minutes() {
    for latency in ["15s", "40s", "90s"] {
        let rest = format!("kind = 'links'\nlatency = '{latency}'\n{}", publish("1MB"));
        assert_delivered_within(2400.0, &[[0.5, 0.0]], &rest);
    }
}

#[test]
fn a_boat_whose_disk_is_full_is_sent_the_delta_only_once() {
    let disk = |at, action| event(at, action, "boats = 'boat1'");
    let events = disk("at = '0s'", "fill-disk") + &publish("9MB") + &disk("at = '30m'", "free-disk");
    for radio in RADIOS {
        let rest = format!("{radio}\n{events}[expect]\nbusiest_link = 2.0");
        assert_delivered_within(1800.0 + 120.0, &[[0.5, 0.0]], &rest);
    }
}

/// The symbols that a boat with a full disk is sent in five minutes, long after the last of so many large releases.
fn symbols_sent_in_vain(releases: u32) -> usize {
    let publish =
        |n| event(&format!("at = '{n}m'"), "publish", &format!("version = {}\ndelta = '45MB'", n + 2));
    let events =
        event("at = '0s'", "fill-disk", "boats = 'boat1'") + &String::from_iter((0..releases).map(publish));
    let symbols = |limit| {
        let fleet = "[fleet]\npositions = ''\nmodel = '50MB'";
        let text = format!("limit = '{limit}'\n{fleet}\n[radio]\nkind = 'channel'\n{events}");
        let (scenario, mut symbols) = (Scenario::parse(&text, common::chart(&[[0.5, 0.0]])).unwrap(), 0);
        let count =
            |frame: &driftnet_node::Frame| symbols += usize::from(matches!(frame.body, Body::Symbol(..)));
        sim::run_tapped(&scenario, sim::Options::default(), count).unwrap();
        symbols
    };
    symbols("25m") - symbols("20m")
}

#[test]
fn nor_is_it_sent_a_few_releases_for_ever() {
    assert_eq!(symbols_sent_in_vain(3), 0);
}

#[test]
fn nor_many() {
    assert_eq!(symbols_sent_in_vain(9), 0, "a full disk is still being sent symbols");
}

/// The southern crowd's short way to shore is through boat 2. Its sound way is through boat 3, which lies further out.
#[test]
fn behind_a_boat_whose_disk_is_full() {
    let relays = vec![[0.5, 0.75], [0.5, -0.75], [1.7, 0.0]];
    let boats = [relays, crowd(30, [1.3, 0.8]), crowd(30, [1.3, -0.8])].concat();
    let full = |at, action| event(at, action, "boats = 'boat2'");
    let events = full("at = '0s'", "fill-disk") + &publish("20MB") + &full("at = '15m'", "kill");
    assert_delivered_within(560.0, &boats, &format!("kind = 'channel'\n{events}"));
}

/// Whether the crowd of the fleet above is kept waiting, when one more boat beside boat 3 does `action`.
fn is_kept_waiting_by(action: &str, keys: &str) -> bool {
    let relays = vec![[0.5, 0.75], [0.5, -0.75], [1.7, 0.0]];
    let boats = [relays, crowd(30, [1.3, 0.8]), crowd(30, [1.3, -0.8]), vec![[1.72, 0.0]]].concat();
    let events = [
        event("at = '0s'", action, &format!("boats = 'boat64'\n{keys}")),
        event("at = '0s'", "fill-disk", "boats = 'boat2'"),
        publish("20MB"),
        event("at = '15m'", "kill", "boats = ['boat2', 'boat64']"),
    ];
    let rest = format!("kind = 'channel'\n{}", events.concat());
    any_fails(24, |seed| play(seed, &boats, &rest).releases[0].last_s.is_none_or(|took| took >= 560.0))
}

/// The bridge names the sound relay as its sibling.
#[test]
fn behind_a_bridge_whose_disk_is_full_too() {
    assert!(!is_kept_waiting_by("fill-disk", ""), "the sound relay was left out");
}

#[test]
fn behind_a_liar_that_seems_to_be_a_bridge() {
    let lies = "tactic = { scheme = { lies = { list = 2 } } }";
    assert!(!is_kept_waiting_by("hostile", lies), "the sound relay was left out");
}

/// Boat 1 takes the release from shore to two crowds with one relay, where nobody is nearer to shore than another.
#[test]
fn on_an_island_of_two_crowds() {
    let boats = [vec![[0.9, 0.0]], crowd(30, [1.7, 0.0]), vec![[2.5, 0.0]], crowd(30, [3.3, 0.0])].concat();
    let events = [
        event("at = '0s'", "cut", "boats = 'group:east'"),
        publish("45MB"),
        event("at = '10m'", "move", "boats = 'boat1'\nby = [0.2, 0]\nover = '10s'"),
        event("at = '20m'", "heal", ""),
    ];
    assert_delivered_within(1200.0 + 900.0, &boats, &format!("kind = 'channel'\n{}", events.concat()));
}

#[test]
fn under_a_cap_behind_a_crowds_only_relay() {
    let boats = [vec![[0.9, 0.0]], crowd(100, [1.7, 0.0])].concat();
    assert_delivered_within(300.0, &boats, &format!("kind = 'channel'\nshare = 0.8\n{}", publish("9MB")));
}

/// Each relay's two listeners cannot hear each other, and no loss keeps one of them from answering.
#[test]
fn under_a_cap_in_a_line() {
    let boats = Vec::from_iter((1..=4).map(|hop| [0.9 * f64::from(hop), 0.0]));
    let radio = "kind = 'channel'\nshare = 0.8\nloss = 0\npreamble = '386us'";
    assert_delivered_within(200.0, &boats, &format!("{radio}\n{}", publish("4MB")));
}

/// Boat 1 was away while the delta of version 2 was kept, so it needs a whole model.
#[test]
fn beside_a_disk_that_takes_rounds_to_read_a_block() {
    let events = [
        event("at = '0s'", "cut", "boats = 'boat1'"),
        publish("5MB"),
        event("at = '3m'", "publish", "version = 3\ndelta = '10kB'"),
        event("at = '4m'", "stage", "version = 3\npercent = 100"),
        event("at = '8m'", "heal", ""),
    ];
    for read in ["100kB/s", "300kB/s"] {
        let disk = format!("keep.deltas = 1\nshared_disk = {{ read = '{read}', write = '10MB/s' }}");
        let text = format!(
            "limit = '30m'\n[fleet]\npositions = ''\nmodel = '5MB'\n{disk}\n[radio]\nkind = 'channel'\n{}\
             [expect]\nrunning = 3\nsettled_within = '15m'",
            events.concat()
        );
        let scenario = Scenario::parse(&text, common::chart(&[[0.5, 0.0]])).unwrap();
        let report = sim::run(&scenario, sim::Options::default()).unwrap().report;
        assert!(report.passed(), "{read}: {report}");
    }
}

#[test]
fn under_a_cap_when_a_crowd_has_gone() {
    let boats = [vec![[0.8, 0.0], [1.6, 0.0]], crowd(100, [0.4, 0.3])].concat();
    let names: Vec<_> = (3..=102).map(|number| format!("boat{number}")).collect();
    let events = publish("9MB") + &event("at = '60s'", "kill", &format!("boats = {names:?}"));
    assert_delivered_within(500.0, &boats, &format!("kind = 'channel'\nshare = 0.5\n{events}"));
}

#[test]
fn under_a_cap_when_a_crowd_was_made_up() {
    let events = [
        event("at = '0s'", "hostile", "boats = 'boat3'\ntactic = { scheme = { names = 'aliases' } }"),
        publish("9MB"),
        event("at = '90s'", "kill", "boats = 'boat3'"),
    ];
    let rest = format!("kind = 'channel'\nshare = 0.5\n{}", events.concat());
    assert_delivered_within(700.0, &[[0.8, 0.0], [1.6, 0.0], [0.4, 0.3]], &rest);
}

/// Only shore has version 2, and only a boat or two are to run it: the others have gone on to 3.
#[test]
fn under_a_cap_when_a_whole_model_must_cross_many_lossy_hops() {
    let story = "
        limit = '5h'
        fleet = { positions = '', model = '2MB', keep.deltas = 1 }
        radio = { kind = 'channel', rate = '1Mbps', loss = 0.4, share = 0.2 }
        event = [
            { at = '0s', do = 'cut', boats = 'shore' },
            { at = '0s', do = 'publish', version = 2, delta = '2MB' },
            { at = '10s', do = 'publish', version = 3, delta = '20kB', base = 1 },
            { at = '20s', do = 'heal' },
            { at = '1m', do = 'stage', version = 3, percent = 90 },
            { at = '2m', do = 'stage', version = 2, percent = 100 },
        ]
        expect = { settled_within = '90m' }";
    let boats = Vec::from_iter((1..=15).map(|hop| [0.9 * f64::from(hop), 0.0]));
    let is_late = |seed| {
        let scenario = Scenario { seed, ..Scenario::parse(story, common::chart(&boats)).unwrap() };
        !sim::run(&scenario, sim::Options::default()).unwrap().report.passed()
    };
    assert!(!any_fails(4, is_late), "a model stood still");
}

/// An open bug: see journal/bugs/symptoms.md. Nothing stalls, but three hops in a row must take turns.
#[test]
#[should_panic(expected = "45 MB took over 15 minutes")]
fn a_release_takes_15_minutes_at_most_on_harsh_air_or_under_a_cap() {
    let is_in_time = |radio: &str| {
        let text = format!(
            "limit = '16m'\n[fleet]\npositions = ''\nmodel = '50MB'\n[radio]\nkind = 'channel'\n{radio}\n{}",
            publish("45MB")
        );
        let scenario = Scenario::parse(&text, common::chart(&[[0.9, 0.0], [1.8, 0.0], [2.7, 0.0]])).unwrap();
        let report = sim::run(&scenario, sim::Options::default()).unwrap().report;
        report.releases[0].last_s.is_some_and(|took| took <= 900.0)
    };
    assert!(is_in_time("loss = 0.4") && is_in_time("share = 0.8"), "45 MB took over 15 minutes");
}
