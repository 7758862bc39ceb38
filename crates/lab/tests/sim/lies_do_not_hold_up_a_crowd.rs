//! An election finds whichever neighbour a captured boat has deceived the most, so these need a crowd.

use driftnet_lab::{
    scenario::{Point, Scenario},
    sim,
};

use crate::common;

/// A strait of two hops, an island of 30 boats, and two hops beyond it.
fn island() -> Vec<Point> {
    let strait = [0.8, 1.6].into_iter().flat_map(|x| [[x, -0.15], [x, 0.15]]);
    let crowd = (0..30).map(|n| [2.3 + f64::from(n % 6) * 0.16, f64::from(n / 6) * 0.16 - 0.32]);
    strait.chain(crowd).chain([[3.9, 0.0], [4.7, 0.0]]).collect()
}

fn event(at: &str, action: &str, keys: &str) -> String {
    format!("[[event]]\nat = '{at}'\ndo = '{action}'\n{keys}\n")
}

/// Seconds to the last boat, as the mean of three seeds. In peace it is 130.
fn mean_s(events: &str) -> f64 {
    let publish = event("0s", "publish", "version = 2\ndelta = '6MB'");
    let last_s = |seed| {
        let fleet = "[fleet]\npositions = ''\nmodel = '8MB'\n[radio]\nkind = 'channel'";
        let text = format!("seed = {seed}\nwarm_up = '60s'\nlimit = '10m'\n{fleet}\n{publish}{events}");
        let scenario = Scenario::parse(&text, common::chart(&island())).unwrap();
        sim::run(&scenario, sim::Options::default()).unwrap().report.releases[0].last_s.unwrap()
    };
    (1..=3).map(last_s).sum::<f64>() / 3.0
}

#[test]
fn boats_that_claim_everything_and_send_nothing_cost_no_rounds() {
    let took =
        mean_s(&event("0s", "hostile", "boats = ['boat6', 'boat12', 'boat18', 'boat24']\ntactic = 'lie'"));
    // Six seeds gave 128 to 135, and 156 to 169 when each liar was believed until it had wasted two rounds.
    assert!(took < 143.0, "{took}");
}

#[test]
fn a_greedy_boat_gains_nothing_by_coming_late() {
    let events = [
        event("0s", "cut", "boats = 'boat18'"),
        event("0s", "hostile", "boats = 'boat18'\ntactic = 'greedy'"),
        event("80s", "heal", ""),
    ];
    let took = mean_s(&events.concat());
    // Eight seeds gave 135 to 153, and 153 to 174 when only what we had gained since meeting it counted.
    assert!(took < 154.0, "{took}");
}
