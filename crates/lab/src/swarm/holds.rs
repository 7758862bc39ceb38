//! Adds holds from shore, holdbacks, and jumps of shore's wall clock to a drawn scenario.
//!
//! Every hold is short, and comes before the end of the faults, so the fleet must still settle in its usual time.

use rand::RngExt;

use super::{before_the_calm, fleet::pick};
use crate::seed::Dice;

/// A hold, or a jump, comes before one event in so many.
const ONE_IN: u32 = 5;

pub fn add_holds(scenario: &str, percent_held_back: u8, mut dice: Dice) -> String {
    let held_back = format!(
        "stages = [50, 100], hold_back = {{ percent = {percent_held_back}, for = '{}' }}",
        pick(&mut dice, &["1m", "4m"])
    );
    let add = || {
        dice.random_ratio(1, ONE_IN).then(|| {
            let boats = pick(&mut dice, &["all", "all", "boat1", "boat2", "random:50%"]);
            let length = pick(&mut dice, &["0s", "40s", "2m", "5m", "5m"]);
            event(&format!("'hold', boats = '{boats}', for = '{length}'"))
        })
    };
    before_the_calm(scenario, add, "").replace("stages = [50, 100]", &held_back)
}

/// A clock jumps while its shore runs. Half of the time the shore then restarts, and so begins from the wrong time.
pub fn add_jumps(scenario: &str, shores: &[&str], mut dice: Dice) -> String {
    let add = || {
        dice.random_ratio(1, ONE_IN).then(|| {
            let shore = pick(&mut dice, shores);
            let by = pick(&mut dice, &["10m", "24h", "1000h", "-10m", "-24h", "-1000h"]);
            let restart = if dice.random() { &["'kill'", "'start'"][..] } else { &[] };
            let jump = format!("'skew', by = '{by}'");
            let steps = [&*jump].into_iter().chain(restart.iter().copied());
            steps.map(|step| event(&format!("{step}, boats = '{shore}'"))).collect()
        })
    };
    before_the_calm(scenario, add, "").replace("[fleet]\n", "[fleet]\nshore_keeps_time = true\n")
}

pub(super) fn event(action: &str) -> String {
    format!("    {{ after = '0s', do = {action} }},\n")
}
