//! The floor under the transfer: whatever a captured boat says, a boat with an honest path gets the release. It costs
//! nothing in peace, and a liar that calls for it gets only a share of the air.

use std::{
    path::Path,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use driftnet_lab::{
    attack::{self, Place},
    report::Report,
    scenario::{Override, Point, Scenario},
    sim,
    units::Size,
};

use crate::{common, seeds::any_fails, simulated::event};

fn story(name: &str, changes: &[Override]) -> Scenario {
    Scenario::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/liars/{name}.toml")), changes)
        .unwrap()
}

fn assert_passes(name: &str) {
    let report = sim::run(&story(name, &[]), Default::default()).unwrap().report;
    assert!(report.passed(), "{report}");
}

#[test]
fn not_by_claims_under_made_up_names() {
    assert_passes("one_liar_stops_a_release");
}

#[test]
fn not_by_asks_under_plain_pull() {
    assert_passes("one_liar_stops_plain_pull");
}

#[test]
fn not_with_signed_talk_under_a_cap() {
    assert_passes("one_signed_liar_stops_a_release");
}

#[test]
fn nor_do_two_that_bear_each_other_out() {
    assert_passes("two_signed_liars_stop_a_release");
}

/// Plays an attack on a drawn fleet, which must finish within ten times its usual time.
pub fn assert_finishes(mut place: Place, scheme: &str) {
    place.stop_at = 10.0;
    let harm = place.harm(attack::parse(&format!("{{ {scheme} }}")).unwrap()).unwrap();
    println!("{harm:.2}  {place}  {scheme}");
    assert!(harm < place.stop_at, "{place}: {scheme} stopped the release");
}

/// The starved boats beside it would send it the same few chunks for ever, and so drown the floor for each other.
#[test]
fn not_by_keeping_honest_boats_sending() {
    let place = Place::draw(101_015, 40, Size(4_000_000), &[]).unwrap();
    assert_finishes(
        place,
        "names = 'alias', moment = 'late-steps', lies = { floor-symbols = 2, frames = 5, needs = 7 }",
    );
}

/// If every holder that heard it answered, they would leave shore no air.
#[test]
fn not_by_pleading_and_offering_too() {
    let place = Place::draw(105_003, 60, Size(4_000_000), &[]).unwrap();
    assert_finishes(place, "names = 'aliases', moment = 'slots', lies = { claim = 9, plea = 6, offer = 1 }");
}

/// No spell is then long enough for a symbol and its margins.
#[test]
fn not_under_a_cap_on_a_slow_radio() {
    play_under_a_cap_on_a_slow_radio();
}

/// With waits that grow as the cap and the radio do, it takes 100 minutes or more.
#[test]
fn nor_is_that_one_held_up_for_much_over_an_hour() {
    let report = play_under_a_cap_on_a_slow_radio();
    assert!(report.settled_s.unwrap() < 75.0 * 60.0, "{report}");
}

fn play_under_a_cap_on_a_slow_radio() -> Report {
    let lies = "tactic = { scheme = { names = 'aliases', lies = { claim = 9, bid = 9 } } }";
    let liar = event("at = '0s'", "hostile", &format!("boats = 'boat1'\n{lies}"));
    let publish = event("at = '0s'", "publish", "version = 2\ndelta = '200kB'");
    let text = format!(
        "warm_up = '3m'\nlimit = '12h'\n[fleet]\npositions = ''\nmodel = '1MB'\n\
         [radio]\nkind = 'channel'\nrate = '100kbps'\nshare = 0.5\n{liar}\n{publish}"
    );
    let scenario = Scenario::parse(&text, common::chart(&crowd()[..4])).unwrap();
    let report = sim::run(&scenario, Default::default()).unwrap().report;
    assert!(report.passed() && report.releases[0].delivered == 3, "{report}");
    report
}

/// A hundred boats in range of shore and of each other.
fn crowd() -> Vec<Point> {
    (0..100).map(|n| [0.5 + f64::from(n % 10) / 100.0, f64::from(n / 10) / 100.0]).collect()
}

/// A release of 2 MB, and how many of the floor's symbols were sent. `rest` carries on from inside `[radio]`.
fn play(boats: &[Point], limit: &str, rest: &str) -> (Report, usize) {
    let publish = event("at = '0s'", "publish", "version = 2\ndelta = '2MB'");
    let fleet = "[fleet]\npositions = ''\nmodel = '3MB'";
    let text = format!(
        "warm_up = '2m'\nlimit = '{limit}'\nsettled_for = '{limit}'\n{fleet}\n[radio]\nkind = 'channel'\n{rest}\n{publish}"
    );
    let (scenario, mut symbols) = (Scenario::parse(&text, common::chart(boats)).unwrap(), 0);
    let count = |frame: &driftnet_node::Frame| symbols += usize::from(frame.is_floor);
    let report = sim::run_tapped(&scenario, Default::default(), count).unwrap().report;
    (report, symbols)
}

#[test]
fn in_peace_the_floor_sends_nothing() {
    let line = Vec::from_iter((1..=9).map(|hop| [0.9 * f64::from(hop), 0.0]));
    for cap in ["", "share = 0.5"] {
        let (report, symbols) = play(&line, "10m", cap);
        assert_eq!((report.releases[0].delivered, symbols), (9, 0), "{cap}: {report}");
    }
}

#[test]
fn a_crowd_gives_one_that_pleads_for_ever_only_a_share_of_the_air() {
    let liar =
        event("at = '0s'", "hostile", "boats = 'boat1'\ntactic = { scheme = { lies = { plea = 8 } } }");
    // Five minutes hold 48,000 symbols.
    for (cap, share) in [("", 0.35), ("share = 0.2", 0.05)] {
        let (report, symbols) =
            play(&crowd(), if cap.is_empty() { "5m" } else { "15m" }, &format!("{cap}\n{liar}"));
        let most = 48_000.0 * report.seconds / 300.0 * share;
        assert!(report.passed(), "{cap}: {report}");
        assert!(symbols > 0 && (symbols as f64) < most, "{cap}: {symbols} symbols");
    }
}

#[test]
fn nor_do_the_offers_that_its_pleas_draw_break_the_cap_of_a_slow_radio() {
    let liar =
        event("at = '0s'", "hostile", "boats = 'boat1'\ntactic = { scheme = { lies = { plea = 1 } } }");
    let publish = event("at = '0s'", "publish", "version = 2\ndelta = '30kB'");
    let text = format!(
        "warm_up = '3m'\nlimit = '12m'\nsettled_for = '12m'\n[fleet]\npositions = ''\nmodel = '1MB'\n\
         [radio]\nkind = 'channel'\nrate = '100kbps'\nshare = 0.2\n{liar}\n{publish}"
    );
    let scenario = Scenario::parse(&text, common::chart(&crowd())).unwrap();
    let report = sim::run(&scenario, Default::default()).unwrap().report;
    assert!(report.passed() && report.releases[0].delivered == 99, "{report}");
}

/// Holders would probe together if the pings could use up the time that holders leave to probes.
#[test]
fn nor_do_endless_pings_make_holders_probe_together() {
    let mut boats = Vec::from_iter((0..6).map(|n| [0.5 + 0.03 * f64::from(n), 0.1]));
    boats.extend([[1.3, 0.0], [1.35, 0.1], [0.9, 0.3]]);
    let lies = "tactic = { scheme = { names = 'own', lies = { ping = 9 } } }";
    let liar = event("at = '0s'", "hostile", &format!("boats = 'boat9'\n{lies}"));
    let publish = event("at = '0s'", "publish", "version = 2\ndelta = '3MB'");
    let text = format!(
        "warm_up = '70s'\nlimit = '3h'\nsettled_for = '1s'\n[fleet]\npositions = ''\nmodel = '6MB'\n\
         [radio]\nkind = 'channel'\nshare = 0.2\n{liar}\n{publish}"
    );
    let is_over = |seed| {
        let scenario = Scenario { seed, ..Scenario::parse(&text, common::chart(&boats)).unwrap() };
        sim::run(&scenario, Default::default()).unwrap().report.air.busiest_share.unwrap() > 0.2
    };
    assert!(!any_fails(30, is_over), "a liar broke the cap");
}

fn a_false_clock_breaks_the_cap(moment: &str, seed: u64) -> bool {
    let changes = [format!("event.1.tactic.scheme.moment={moment}").parse().unwrap()];
    let scenario = Scenario { seed, ..story("a_false_clock_breaks_the_cap", &changes) };
    sim::run(&scenario, Default::default()).unwrap().report.air.busiest_share.unwrap() > 0.3
}

/// Without the silence after a leap, about twenty of these runs are over the cap.
#[test]
fn a_false_clock_in_every_slot_seldom_breaks_the_cap() {
    let over = AtomicU32::new(0);
    let is_too_many = |seed| a_false_clock_breaks_the_cap("slots", seed) && over.fetch_add(1, Relaxed) >= 7;
    assert!(!any_fails(240, is_too_many), "a liar often broke the cap");
}

#[test]
fn so_does_one_at_the_first_step() {
    let over = AtomicU32::new(0);
    let is_too_many =
        |seed| a_false_clock_breaks_the_cap("first-step", seed) && over.fetch_add(1, Relaxed) >= 9;
    assert!(!any_fails(240, is_too_many), "a liar often broke the cap");
}

/// What is left of journal/bugs/M1-false-clock-under-a-cap.md, on about one seed in two hundred under the least cap.
/// Under the story's own it is too rare to be found every time.
#[test]
#[should_panic(expected = "a liar broke the least cap")]
fn nor_does_a_false_clock_break_the_cap() {
    let changes = ["radio.share=0.2", "limit=8m"].map(|change| change.parse().unwrap());
    let is_over = |seed| {
        let scenario = Scenario { seed, ..story("a_false_clock_breaks_the_cap", &changes) };
        sim::run(&scenario, Default::default()).unwrap().report.air.busiest_share.unwrap() > 0.2
    };
    assert!(!any_fails(3000, is_over), "a liar broke the least cap");
}
