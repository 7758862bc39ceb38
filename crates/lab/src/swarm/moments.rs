//! Gives the boats of a drawn scenario a `may_switch` command, which refuses, fails and hangs by turns, and adds waivers.
//!
//! Every command says yes from the end of the faults, so the fleet must still settle in its usual time.

use rand::RngExt;

use super::{before_the_calm, fleet::pick, holds::event};
use crate::seed::Dice;

/// The replies change before one event in so many, and one such event in four is a waiver instead.
const ONE_IN: u32 = 3;

pub fn add(scenario: &str, mut dice: Dice) -> String {
    let orders = ["'stage', version = ", "'rollout', version = "].map(|order| scenario.split(order).skip(1));
    let staged = Vec::from_iter(orders.into_iter().flatten().filter_map(|rest| rest.split(',').next()));
    let mut is_first = true;
    let draw = || {
        if std::mem::take(&mut is_first) {
            return Some(reply("all", pick(&mut dice, &["no", "no", "yes"])));
        }
        dice.random_ratio(1, ONE_IN).then(|| {
            let boats = pick(&mut dice, &["all", "all", "boat1", "boat2", "random:50%"]);
            if !staged.is_empty() && dice.random_ratio(1, 4) {
                event(&format!("'waive', version = {}, boats = '{boats}'", pick(&mut dice, &staged)))
            } else {
                reply(boats, pick(&mut dice, &["yes", "yes", "no", "no", "no", "fails", "hangs"]))
            }
        })
    };
    before_the_calm(scenario, draw, &reply("all", "yes"))
}

fn reply(boats: &str, reply: &str) -> String {
    event(&format!("'may-switch', boats = '{boats}', reply = '{reply}'"))
}
