//! Adds storms to a drawn scenario. A storm lowers the scores of some boats, whichever version they run.
//!
//! The storms end with the other faults. A story's last release goes straight to every boat, and with no boats to
//! compare with, no verdict could tell a storm from a sick release.

use rand::RngExt;

use super::{before_the_calm, fleet::pick};
use crate::seed::Dice;

/// The weather changes before one event in so many.
const CHANGES_ONE_IN: u32 = 5;

pub fn add(scenario: &str, mut dice: Dice) -> String {
    let draw = || {
        dice.random_ratio(1, CHANGES_ONE_IN).then(|| {
            let boats = pick(&mut dice, &["all", "all", "group:near", "group:far", "boat1"]);
            change(boats, pick(&mut dice, &[0.0, -0.1, -0.3, -0.6]), pick(&mut dice, &[0, 5, 20]))
        })
    };
    before_the_calm(scenario, draw, &change("all", 0.0, 0))
}

fn change(boats: &str, by: f64, ramp_s: u32) -> String {
    format!("    {{ after = '0s', do = 'weather', boats = '{boats}', by = {by:?}, over = '{ramp_s}s' }},\n")
}
