//! Adds storms to a drawn scenario. A storm lowers the scores of some boats, whichever version they run.

use rand::RngExt;

use super::fleet::pick;
use crate::seed::Dice;

/// Most stories give their orders within this time of their start.
const LATEST_START_MILLIS: u64 = 180_000;

pub fn add(scenario: &str, mut dice: Dice) -> String {
    let mut storms = String::new();
    for _ in 0..dice.random_range(1..=3) {
        let boats = pick(&mut dice, &["all", "all", "group:near", "group:far", "boat1"]);
        let begins = dice.random_range(0..LATEST_START_MILLIS);
        let ends = begins + pick(&mut dice, &[20_000, 60_000, 180_000]);
        let ramp = pick(&mut dice, &[0, 5, 20]);
        for (at, by) in [(begins, pick(&mut dice, &[-0.1, -0.3, -0.6])), (ends, 0.0)] {
            storms += &format!(
                "    {{ at = '{at}ms', do = 'weather', boats = '{boats}', by = {by:?}, over = '{ramp}s' }},\n"
            );
        }
    }
    let (events, rest) =
        scenario.split_once("]\nexpect").expect("a story's events end before its expectations");
    format!("{events}{storms}]\nexpect{rest}")
}
