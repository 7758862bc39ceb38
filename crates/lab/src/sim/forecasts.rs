//! Sets shore's forecasts of a delivery against the time that it really took.

use anyhow::{Context, Result};
use driftnet_release::Version;

use super::fleet::SimFleet;
use crate::{
    director::Director,
    scenario::Scenario,
    units::{Micros, SECOND},
};

/// A forecast is promised once the boats hold this share of the delta between them.
const FROM: f64 = 0.2;

/// For each second from then on: how much too late shore foresaw the last boat's holding the release, as a share of
/// the whole time. The scenario must leave every boat connected.
pub fn forecast_errors(scenario: &Scenario, version: Version) -> Result<Vec<f64>> {
    let mut director = Director::new(scenario);
    let mut fleet = SimFleet::new(scenario, director.factory())?;
    let (mut began, mut ends): (Option<Micros>, Vec<Micros>) = (None, Vec::new());
    let mut next_look = 0;
    loop {
        let until = director.step(fleet.now(), &mut fleet).context("some boat never held the release")?;
        fleet.run(until, |at, station, event| director.record(at, station, event), |_| {});
        let now = fleet.now();
        if now < next_look {
            continue;
        }
        next_look = now + SECOND;
        let Some(delivery) = fleet.delivery().filter(|delivery| delivery.version == version) else {
            continue;
        };
        let (began, held) = (*began.get_or_insert(now), fleet.share_held(version));
        if held >= 1.0 {
            return Ok(ends.iter().map(|&end| (end as f64 - now as f64) / (now - began) as f64).collect());
        }
        ends.extend((held >= FROM).then(|| now + delivery.remaining_s.unwrap_or(0) * SECOND));
    }
}
