//! Adds orders about the air to a drawn scenario.
//!
//! Every order is short, and comes before the end of the faults, so the fleet must still settle in its usual time.

use rand::RngExt;

use super::{before_the_calm, fleet::pick, holds::event};
use crate::seed::Dice;

/// An order comes before one event in so many.
const ONE_IN: u32 = 6;

pub fn add(scenario: &str, mut dice: Dice) -> String {
    let order = || {
        dice.random_ratio(1, ONE_IN).then(|| {
            let allowances =
                ["'paused'", "'paused'", "{ capped = 20 }", "{ capped = 60 }", "'all'", "'usual'"];
            let (allowance, length) = (pick(&mut dice, &allowances), pick(&mut dice, &["20s", "2m", "5m"]));
            event(&format!("'deliveries', allowance = {allowance}, for = '{length}'"))
        })
    };
    before_the_calm(scenario, order, "")
}
