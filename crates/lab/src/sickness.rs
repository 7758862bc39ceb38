//! What the stand-in detector's `health` command prints, in the simulator and the rig alike.
//!
//! A score is the version's level on that boat, plus the boat's fixed offset, plus the weather, plus noise.

use std::{collections::BTreeSet, f64::consts::TAU};

use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::{
    scenario::{Publish, Scenario, Station},
    seed::{Dice, dice},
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

    /// Whether the version makes this boat score less than a boat that is well.
    pub fn harms(&self, boat: Station) -> bool {
        self.health < WELL && self.boats.contains(&boat)
    }
}

/// What the weather adds to one boat's scores: a straight ramp, and then a constant.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Weather {
    from: f64,
    to: f64,
    began: Micros,
    over: Micros,
}

impl Weather {
    pub fn at(&self, now: Micros) -> f64 {
        let elapsed = now.saturating_sub(self.began);
        if elapsed >= self.over {
            return self.to;
        }
        self.from + (self.to - self.from) * elapsed as f64 / self.over as f64
    }

    /// Begins a new ramp from wherever the last one has come to.
    pub fn turn(&mut self, now: Micros, to: f64, over: Micros) {
        *self = Self { from: self.at(now), to, began: now, over };
    }
}

/// The fixed offset that `fleet.score_spread` gives to a boat's scores.
pub fn offset(scenario: &Scenario, boat: Station) -> f64 {
    scenario.fleet.score_spread * standard_normal(&mut dice(scenario.seed, "score offset", boat as u64))
}

/// One sample from a boat that first loaded the version this long ago. `shift` is its offset and its weather.
pub fn score(
    sickness: Option<&Sickness>,
    boat: Station,
    loaded_for: Micros,
    shift: f64,
    dice: &mut Dice,
) -> f64 {
    let sickness = sickness.filter(|sickness| sickness.boats.contains(&boat) && loaded_for >= sickness.after);
    noisy(sickness.map_or(WELL, |sickness| sickness.health) + shift, NOISE, dice)
}

/// A score with normal noise.
pub fn noisy(mean: f64, deviation: f64, dice: &mut Dice) -> f64 {
    (mean + deviation * standard_normal(dice)).clamp(0.0, 1.0)
}

/// By the Box-Muller transform.
pub fn standard_normal(dice: &mut Dice) -> f64 {
    let (radius, turn) = (1.0 - dice.random::<f64>(), dice.random::<f64>());
    (-2.0 * radius.ln()).sqrt() * (TAU * turn).cos()
}
