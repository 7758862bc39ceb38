//! Nothing that steers the transfer is signed. Whatever a captured boat says, the fleet is back to normal within two
//! minutes of its last word, and meanwhile keeps its cap and hears its rollbacks.

use driftnet_lab::{report::Report, scenario::Point, sim};

use crate::{
    common,
    simulated::{RADIOS, event},
};

const LIES_FOR_S: f64 = 60.0;
const RECOVERY_S: f64 = 120.0;

/// Five hops of two abreast, and a boat beside the third that is to be captured.
fn strait() -> Vec<Point> {
    let relays = (1..=5).flat_map(|hop| [-0.15, 0.15].map(|y| [f64::from(hop) * 0.8, y]));
    relays.chain([[2.4, 0.4]]).collect()
}

fn play(seed: u64, radio: &str, delta: &str, tactic: &str, more: &str) -> Report {
    let events = [
        event("at = '0s'", "hostile", &format!("boats = 'boat11'\ntactic = '{tactic}'")),
        event("at = '0s'", "publish", &format!("version = 2\ndelta = '{delta}'")),
        event(&format!("at = '{LIES_FOR_S}s'"), "kill", "boats = 'boat11'"),
    ];
    let fleet = "[fleet]\npositions = ''\nmodel = '24MB'";
    let text = format!("seed = {seed}\nlimit = '40m'\n{fleet}\n[radio]\n{radio}\n{}{more}", events.concat());
    let scenario = driftnet_lab::scenario::Scenario::parse(&text, common::chart(&strait())).unwrap();
    sim::run(&scenario, sim::Options::default()).unwrap().report
}

/// Each seed tells different lies. The release is long enough for any lasting harm to add up.
fn recovers(radio: &str, tactic: &str, seeds: impl IntoIterator<Item = u64>) {
    let last_s = |seed, tactic| play(seed, radio, "20MB", tactic, "").releases[0].last_s;
    // A flatterer says nothing until there is a stage.
    let peace = last_s(1, "flatter").unwrap();
    for seed in seeds {
        let took = last_s(seed, tactic).unwrap_or(f64::INFINITY);
        assert!(took < peace + LIES_FOR_S + RECOVERY_S, "{radio}, seed {seed}: {took} s, not {peace}");
    }
}

#[test]
fn a_false_schedule_ends() {
    recovers(RADIOS[0], "usurp", 1..=16);
}

/// The first of these liars slows the pace by nearly half, and the next schedule used to take that over. The others
/// quicken it so that every turn is late, and boats used to blame interferers for good.
#[test]
fn the_next_schedule_learns_nothing_from_a_false_one() {
    recovers(RADIOS[0], "usurp", [382, 270, 188, 362]);
}

#[test]
fn edge_values_in_any_field_are_forgotten() {
    RADIOS.iter().for_each(|radio| recovers(radio, "edges", 1..=6));
}

#[test]
fn a_false_schedule_does_not_break_the_cap() {
    for seed in 1..=8 {
        let report = play(seed, "kind = 'channel'\nshare = 0.3", "2MB", "usurp", "");
        assert!(report.passed(), "seed {seed}: {report:#?}");
    }
}

#[test]
fn a_false_schedule_does_not_hold_up_a_rollback() {
    let more = event("at = '40s'", "rollback", "version = 2") + "[expect]\nrollback_heard_within = '10s'";
    for seed in 1..=16 {
        let report = play(seed, RADIOS[0], "20MB", "usurp", &more);
        assert!(report.passed(), "seed {seed}: {report:#?}");
    }
}
