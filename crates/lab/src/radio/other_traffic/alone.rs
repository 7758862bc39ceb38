//! Plays other traffic on a radio that carries nothing else: before a run to set its pace, and after it to compare.

use super::{OtherTrafficFigures, tally::Tally};
use crate::{
    radio::{Radio, medium::Change},
    scenario::Scenario,
    units::{HOUR, Micros},
};

/// Each rehearsal has about this many messages, which measures the busiest place to within 2% or so.
const REHEARSED_MESSAGES: f64 = 20_000.0;
const REHEARSALS: usize = 3;

/// All that is needed to play a run's other traffic again, and what became of it the first time.
pub struct Record {
    pub(super) pace: f64,
    pub(super) changes: Vec<(Micros, Change)>,
    pub(super) tally: Tally,
    pub(super) ended: Micros,
}

impl Record {
    /// Plays the same messages among the same moves, cuts and fades, which takes some seconds for a large fleet.
    pub fn figures(self, scenario: &Scenario) -> OtherTrafficFigures {
        let mut radio = Radio::<()>::paced(scenario, Some(self.pace));
        for (at, change) in self.changes {
            radio.run(at, |_| {});
            radio.medium.apply(change);
        }
        radio.run(self.ended, |_| {});
        let alone = radio.medium.others.expect("it has a pace").tally;
        OtherTrafficFigures::new(&scenario.chart, &self.tally, &alone, self.ended)
    }
}

/// The factor on the routes' rates at which the traffic takes its share. Retries decide that, and they depend on losses,
/// fades and collisions, so it is measured.
pub fn pace(scenario: &Scenario) -> f64 {
    let mut at_anchor = scenario.clone();
    at_anchor.fleet.drift = 0.0;
    let first_guess =
        (1.0 - scenario.radio.loss.0).powi(2).max(1.0 / f64::from(scenario.radio.other_traffic.tries));
    // No rate fills a share that collisions do not leave, and one try is the least that a message takes.
    (0..REHEARSALS).fold(first_guess, |pace, _| (pace * shortfall(&at_anchor, pace).unwrap_or(1.0)).min(1.5))
}

/// The share that the gauged places should have, over the share that they get at this pace.
fn shortfall(scenario: &Scenario, pace: f64) -> Option<f64> {
    let mut radio = Radio::<()>::paced(scenario, Some(pace));
    radio.run(0, |_| {});
    let rate = radio.medium.others.as_ref()?.routes.rate() * pace;
    let length = (REHEARSED_MESSAGES / rate).min(HOUR as f64);
    radio.run(length as Micros, |_| {});
    let others = radio.medium.others?;
    let wanted: f64 = others.routes.gauges.iter().map(|(_, share)| share * length).sum();
    let taken: Micros = others.routes.gauges.iter().map(|&(place, _)| others.tally.busy[place].total).sum();
    (taken > 0).then(|| wanted / taken as f64)
}
