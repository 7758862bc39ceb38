//! Makes a scenario's radio slower or quicker than its stations are told, at some boats or at all, and changes that as the
//! story goes. The rate is right again for the calm, so the story keeps its deadlines.

use rand::RngExt;

use super::{before_the_calm, fleet::pick, holds::event};
use crate::seed::Dice;

/// The rate changes before the first event, and before one in so many of the others.
const ONE_IN: u32 = 4;

pub fn add(scenario: &str, mut dice: Dice) -> String {
    let mut is_first = true;
    let change = || {
        (std::mem::take(&mut is_first) || dice.random_ratio(1, ONE_IN)).then(|| {
            let times = pick(&mut dice, &[0.25, 0.5, 0.5, 0.7, 1.0, 2.0]);
            let boats =
                pick(&mut dice, &["['shores', 'all']", "['shores', 'all']", "'shore'", "'random:30%'"]);
            event(&format!("'rate', times = {times:?}, boats = {boats}"))
        })
    };
    before_the_calm(scenario, change, &event("'rate', times = 1.0, boats = ['shores', 'all']"))
}
