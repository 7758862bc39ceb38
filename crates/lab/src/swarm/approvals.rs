//! Requires two people from the start of a drawn scenario, and has the publisher try to do without the second.

use rand::RngExt;

use super::{before_the_calm, fleet::pick, holds::event};
use crate::seed::Dice;

/// The publisher tries before one event in so many, and once more when the faults are over.
const ONE_IN: u32 = 3;

pub fn add(scenario: &str, mut dice: Dice) -> String {
    let published = scenario.split("'publish', version = ").skip(1);
    let versions = Vec::from_iter(published.filter_map(|rest| rest.split([',', ' ']).next()));
    let Some(newest) = versions.last() else { return scenario.into() };
    let overreach = |version: &str| event(&format!("'overreach', version = {version}"));
    let mut is_first = true;
    let draw = || match std::mem::take(&mut is_first) {
        true => Some(event("'two-people'")),
        false => dice.random_ratio(1, ONE_IN).then(|| overreach(pick(&mut dice, &versions))),
    };
    before_the_calm(scenario, draw, &overreach(newest))
}
