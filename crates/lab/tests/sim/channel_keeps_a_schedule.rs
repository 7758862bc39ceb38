//! How fast a delta crosses a shared channel, in virtual time.

use driftnet_lab::{
    director::Outcome,
    history::Happening,
    scenario::{Point, Scenario},
    sim::{self, Options},
};

use crate::{
    common,
    seeds::{Figures, any_fails},
};

/// Three times the air that the delta below takes at 2 Mbps and 20% loss: a relay hears, sends and keeps quiet.
const FLOOR_S: f64 = 98.0;
const PUBLISH: &str = "[[event]]\nat = '0s'\ndo = 'publish'\nversion = 2\ndelta = '6MB'\n";

/// Six hops of two abreast, with a crowd at the far end.
fn strait() -> Vec<Point> {
    let relays = (1..=5).flat_map(|hop| [-0.15, 0.15].map(|y| [f64::from(hop) * 0.8, y]));
    relays.chain((0..12).map(|n| [4.5 + f64::from(n % 4) / 10.0, f64::from(n / 4) / 5.0 - 0.2])).collect()
}

fn play(radio: &str, events: &str) -> Outcome {
    play_seed(1, radio, events)
}

fn play_seed(seed: u64, radio: &str, events: &str) -> Outcome {
    let fleet = "[fleet]\npositions = ''\nmodel = '8MB'";
    let text = format!("limit = '20m'\n{fleet}\n[radio]\nkind = 'channel'\n{radio}\n{PUBLISH}{events}");
    let scenario = Scenario { seed, ..Scenario::parse(&text, common::chart(&strait())).unwrap() };
    let outcome = sim::run(&scenario, Options::default()).unwrap();
    assert!(outcome.report.passed() && outcome.report.settled_s.is_some(), "{:#?}", outcome.report);
    outcome
}

/// When the last boat, other than `but`, held the delta, in floors.
fn last(outcome: &Outcome, but: &str) -> f64 {
    let lines = outcome.history.iter().filter(|line| line.boat != but);
    let delivered = lines.filter(|line| matches!(line.event, Happening::Delivered { .. }));
    delivered.map(|line| line.t).fold(0.0, f64::max) / FLOOR_S
}

#[test]
fn the_schedule_fits_itself_to_a_radio_that_it_was_told_nothing_about() {
    let radios = [
        ("", 1.4),
        ("loss = 0.0", 1.1),
        ("latency = '2ms'\njitter = '1ms'", 1.4),
        ("latency = '100ms'", 1.45),
        ("rate = '1.4Mbps'\nnominal_rate = '2Mbps'", 2.0),
        ("rate = '2.6Mbps'\nnominal_rate = '2Mbps'", 1.15),
    ];
    for (radio, floors) in radios {
        let took = last(&play(radio, ""), "");
        assert!(took < floors, "{radio}: {took}");
    }
}

/// By pull alone this took over five floors.
#[test]
fn frames_that_take_over_a_second_still_go_by_a_schedule() {
    let took = |seed| last(&play_seed(seed, "latency = '1200ms'", ""), "");
    Figures::over_seeds(5, took).assert_under(Figures::median, 3.2, 1.3);
}

#[test]
fn a_nearly_deaf_boat_does_not_hold_up_the_rest() {
    let deaf = play("", "[[event]]\nat = '0s'\ndo = 'radio'\nloss = 0.8\nboats = 'boat3'\n");
    assert!(last(&deaf, "boat3") < 1.5, "{}", last(&deaf, "boat3"));
}

/// In floors, when a third of the frames are lost in the east.
const IN_BAD_WEATHER: f64 = 1.4 * 0.8 / 0.67;

fn in_bad_weather(seed: u64) -> f64 {
    last(&play_seed(seed, "", "[[event]]\nat = '0s'\ndo = 'radio'\nloss = 0.33\nboats = 'group:east'\n"), "")
}

#[test]
fn bad_weather_far_from_the_coordinator_costs_little_more_than_its_loss() {
    Figures::over_seeds(15, in_bad_weather).assert_under(Figures::median, IN_BAD_WEATHER, 1.1);
}

/// An open bug, on about one seed in twenty: see journal/bugs/F1-the-dice.md.
#[test]
#[should_panic(expected = "bad weather cost too much")]
fn bad_weather_far_from_the_coordinator_never_costs_more() {
    assert!(!any_fails(600, |seed| in_bad_weather(seed) >= IN_BAD_WEATHER), "bad weather cost too much");
}

#[test]
fn the_schedule_outlives_a_relay_and_a_pause_of_its_coordinator() {
    let events = "[[event]]\nat = '40s'\ndo = 'kill'\nboats = 'boat5'\n\
                  [[event]]\nat = '50s'\ndo = 'pause'\nboats = 'shore'\n\
                  [[event]]\nat = '55s'\ndo = 'resume'\nboats = 'shore'\n";
    let took = last(&play("", events), "");
    assert!(took < 1.55, "{took}");
}

#[test]
fn a_rollback_gets_through_full_air() {
    let events = "[[event]]\nat = '0s'\ndo = 'publish'\nversion = 3\nbase = 1\ndelta = '1kB'\n\
                  [[event]]\nat = '60s'\ndo = 'rollback'\nversion = 3\n\
                  [expect]\nrollback_heard_within = '4s'\n";
    play("", events);
}

#[test]
fn canaries_that_are_still_downloading_add_little_talk() {
    let talk = |events| play("rate = '600kbps'", events).report.air.control_share;
    let more = talk("[[event]]\nat = '0s'\ndo = 'stage'\nversion = 2\npercent = 90\n") / talk("");
    // Three seeds gave 1.10 to 1.13, and 1.60 to 1.71 while reports were repeated in every pause.
    assert!(more < 1.4, "{more}");
}
