//! Adds further radios to a drawn scenario, and has radios die.
//!
//! The first radio works again when the faults end, and the story keeps the deadlines that it has with that one alone. A
//! further radio may stay dead.

use rand::RngExt;

use super::{before_the_calm, fleet::pick, holds::event};
use crate::seed::Dice;

/// A radio is switched off or on before one event in so many.
const ONE_IN: u32 = 4;

pub fn add(scenario: &str, mut dice: Dice) -> String {
    let further: &[u8] = pick(&mut dice, &[&[2], &[2], &[2], &[3], &[2, 3], &[2, 3, 4]]);
    let tables: String = further.iter().map(|&number| table(number, &mut dice)).collect();
    // A story that waits for boats to get somewhere could wait for ever with their first radio off.
    let waits = scenario.contains("{ when =") || scenario.contains("{ ended =");
    let switch = || {
        dice.random_ratio(1, ONE_IN).then(|| {
            let radio = if dice.random_ratio(1, 3) { 1 } else { pick(&mut dice, further) };
            let radio = if waits && radio == 1 { further[0] } else { radio };
            let action = pick(&mut dice, &["radio-off", "radio-off", "radio-on"]);
            let boats = pick(&mut dice, &["all", "shore", "boat1", "group:far", "random:50%"]);
            event(&format!("'{action}', radio = {radio}, boats = '{boats}'"))
        })
    };
    before_the_calm(scenario, switch, &event("'radio-on', radio = 1, boats = ['shores', 'all']")) + &tables
}

fn table(number: u8, dice: &mut Dice) -> String {
    let keys = [
        format!("[radios.{number}]"),
        format!("kind = '{}'", pick(dice, &["channel", "channel", "links"])),
        format!("rate = '{}'", pick(dice, &["250kbps", "2Mbps", "2Mbps", "11Mbps"])),
        format!("range = {}", pick(dice, &[0.5, 1.0, 1.0, 2.0])),
        format!("boats = '{}'", pick(dice, &["all", "all", "group:near", "group:far", "random:50%"])),
        format!("loss = {}", pick(dice, &[0.0, 0.2, 0.2, 0.4])),
        format!("latency = '{}ms'", pick(dice, &[5, 20, 20, 100])),
        format!("corrupt = {}", pick(dice, &[0.0, 0.0, 0.02])),
    ];
    keys.join("\n") + "\n"
}
