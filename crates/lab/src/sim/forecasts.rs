//! Sets shore's forecasts of a delivery against the time that it really took.

use anyhow::{Context, Result};
use driftnet_release::Version;
use driftnet_shore::{
    Delivery,
    forecast::{Estimate, before_publishing},
};

use super::fleet::SimFleet;
use crate::{
    director::Director,
    scenario::Scenario,
    units::{Micros, SECOND},
};

/// The likeliest time is expected to be close once the boats hold this share of the delta between them.
const MIN_SHARE_HELD: f64 = 0.2;

/// What shore said at one moment, beside the truth.
pub struct Look {
    pub delivery: Delivery,
    /// The share of the delta that the boats held between them.
    pub held: f64,
    /// Since shore first showed the delivery, and until the last boat held the release.
    pub elapsed_s: f64,
    pub left_s: f64,
}

pub struct Watched {
    /// What `publish` would have said.
    pub estimate: Estimate,
    /// One for each second.
    pub looks: Vec<Look>,
}

/// The scenario must leave every boat connected.
pub fn watch_delivery(scenario: &Scenario, version: Version) -> Result<Watched> {
    let mut director = Director::new(scenario);
    let mut fleet = SimFleet::new(scenario, director.factory())?;
    let mut looks: Vec<(Micros, Delivery, f64)> = Vec::new();
    let (mut next_look, mut past) = (0, None);
    let end = loop {
        let until = director.step(fleet.now(), &mut fleet).context("some boat never held the release")?;
        fleet.run(until, |at, station, event| director.record(at, station, event), |_| {});
        let now = fleet.now();
        if now < next_look {
            continue;
        }
        next_look = now + SECOND;
        let Some(view) = fleet.view() else { continue };
        let Some(delivery) = view.delivery.filter(|delivery| delivery.version == version) else { continue };
        past.get_or_insert(view.history.deliveries);
        match fleet.share_held(version) {
            1.0.. => break now,
            held => looks.push((now, delivery, held)),
        }
    };
    let (began, seconds) = (looks.first().map_or(end, |look| look.0), |span| span as f64 / SECOND as f64);
    let look = |(at, delivery, held)| Look {
        delivery,
        held,
        elapsed_s: seconds(at - began),
        left_s: seconds(end - at),
    };
    let delta =
        scenario.releases().find(|it| it.version == version.0).context("it is never published")?.delta;
    let estimate = before_publishing(scenario.radio.as_told(), &past.unwrap_or_default(), delta.0);
    Ok(Watched { estimate, looks: looks.into_iter().map(look).collect() })
}

/// For each second once a fifth has arrived: how much too late the likeliest time was, as a share of the whole time.
pub fn forecast_errors(scenario: &Scenario, version: Version) -> Result<Vec<f64>> {
    let error =
        |it: &Look| (it.delivery.remaining_s.unwrap_or(0) as f64 - it.left_s) / (it.elapsed_s + it.left_s);
    Ok(watch_delivery(scenario, version)?
        .looks
        .iter()
        .filter(|look| look.held >= MIN_SHARE_HELD)
        .map(error)
        .collect())
}
