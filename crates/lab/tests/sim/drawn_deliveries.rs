//! Releases to drawn fleets, for measuring forecasts. The radio is often better or worse than shore assumes.

use clap::ValueEnum;
use driftnet_lab::{
    fleets::{self, Kind},
    scenario::Scenario,
    seed::dice,
};
use driftnet_release::Version;
use rand::seq::IndexedRandom;

/// The scenario, and the version to watch. On odd seeds an earlier release has given shore some history.
pub fn draw(seed: u64, boats: &[usize], megabytes: &[u32]) -> (Scenario, Version) {
    let mut dice = dice(seed, "a delivery", 0);
    let kind = *Kind::value_variants().choose(&mut dice).unwrap();
    let chart = fleets::draw(kind, *boats.choose(&mut dice).unwrap(), seed).unwrap();
    let radio = ["channel", "links"].choose(&mut dice).unwrap();
    let loss = [0.05, 0.2, 0.2, 0.3].choose(&mut dice).unwrap();
    let mut text = format!("seed = {seed}\nlimit = '3h'\n[fleet]\npositions = ''\nmodel = '50MB'\n");
    text += &format!("[radio]\nkind = '{radio}'\nloss = {loss}\n");
    let last = 2 + seed as u32 % 2;
    for version in 2..=last {
        let (at, size) = (20 * (version - 2), megabytes.choose(&mut dice).unwrap());
        text +=
            &format!("[[event]]\nat = '{at}m'\ndo = 'publish'\nversion = {version}\ndelta = '{size}MB'\n");
    }
    (Scenario::parse(&text, chart).unwrap(), Version(last))
}
