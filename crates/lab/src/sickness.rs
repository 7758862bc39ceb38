//! What the stand-in detector's `health` command prints, in the simulator and the rig alike.

use std::{collections::BTreeSet, f64::consts::TAU};

use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::{
    scenario::{Publish, Station},
    seed::Dice,
    units::Micros,
};

/// The score of a boat that is well, and the standard deviation of every score.
pub const WELL: f64 = 0.95;
pub const NOISE: f64 = 0.02;

/// What one version does to the boats that run it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sickness {
    pub health: f64,
    pub boats: BTreeSet<Station>,
    pub after: Micros,
}

impl Sickness {
    pub fn of(release: &Publish, boats: impl IntoIterator<Item = Station>) -> Self {
        Self {
            health: release.health.map_or(WELL, |health| health.0),
            boats: boats.into_iter().collect(),
            after: release.sick_after.map_or(0, |after| after.0),
        }
    }
}

/// One sample from a boat that first loaded the version this long ago.
pub fn score(sickness: Option<&Sickness>, boat: Station, loaded_for: Micros, dice: &mut Dice) -> f64 {
    let sickness = sickness.filter(|sickness| sickness.boats.contains(&boat) && loaded_for >= sickness.after);
    noisy(sickness.map_or(WELL, |sickness| sickness.health), NOISE, dice)
}

/// Normal noise, by the Box-Muller transform.
pub fn noisy(mean: f64, deviation: f64, dice: &mut Dice) -> f64 {
    let (radius, turn) = (1.0 - dice.random::<f64>(), dice.random::<f64>());
    (mean + deviation * (-2.0 * radius.ln()).sqrt() * (TAU * turn).cos()).clamp(0.0, 1.0)
}
