//! Gives the hosts of a scenario with other traffic their gates. Some boats may have none, and gates die and come back.
//!
//! A gate may stay dead, so the story keeps the deadlines that it has with no gates.

use rand::RngExt;

use super::{before_the_calm, fleet::pick, holds::event};
use crate::seed::Dice;

/// Gates are switched off or on before one event in so many.
const ONE_IN: u32 = 5;

pub fn add(scenario: &str, mut dice: Dice) -> String {
    let gate = pick(&mut dice, &["every-hop", "every-hop", "every-hop", "source"]);
    let scenario = scenario.replace("other_traffic = { ", &format!("other_traffic = {{ gate = '{gate}', "));
    let mut some_lack_one = dice.random_ratio(1, 4);
    let switch = || {
        let is_first = std::mem::take(&mut some_lack_one);
        (is_first || dice.random_ratio(1, ONE_IN)).then(|| {
            let (action, boats) = match is_first || dice.random() {
                true => (
                    "gate-off",
                    pick(&mut dice, &["'all'", "'shore'", "'boat1'", "'group:far'", "'random:20%'"]),
                ),
                false => ("gate-on", "['shores', 'all']"),
            };
            event(&format!("'{action}', boats = {boats}"))
        })
    };
    before_the_calm(&scenario, switch, "")
}
