//! Deals a drawn scenario's releases out among several tracks.

use std::collections::BTreeMap;

use rand::RngExt;

use super::fleet::pick;
use crate::seed::Dice;

pub fn add(scenario: &str, mut dice: Dice) -> String {
    let tracks = &["default", "sorter", "settings"][..dice.random_range(2..=3)];
    let (mut dealt, mut text) = (BTreeMap::new(), String::new());
    for line in scenario.split_inclusive('\n') {
        let value = |key| line.split_once(key)?.1.split([',', ' ']).next();
        let Some(version) = value("'publish', version = ") else {
            text += line;
            continue;
        };
        let of_base = value("base = ").and_then(|base| dealt.get(base).copied());
        let track = of_base.unwrap_or_else(|| pick(&mut dice, tracks));
        dealt.insert(version, track);
        text += &line.replace("'publish'", &format!("'publish', track = '{track}'"));
    }
    let model = scenario.lines().find(|line| line.starts_with("model = ")).expect("a fleet has a model");
    for track in &tracks[1..] {
        let boats = pick(&mut dice, &["all", "group:far", "group:near", "boat2"]);
        text += &format!("\n[fleet.tracks.{track}]\n{model}\nboats = '{boats}'\n");
    }
    text
}
