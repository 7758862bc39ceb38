//! How far the newest release has come, in words.

use driftnet_release::{Allowance, Version};
use driftnet_shore::Delivery;
use serde::Serialize;

use super::{boats::Boat, overview::Facts, words};

#[derive(Serialize)]
pub struct Arrival {
    /// A few words, for the dashboard's large type.
    brief: String,
    /// The forecast as a sentence, while some boat in contact lacks the release.
    pub forecast: Option<String>,
    detail: String,
}

impl Arrival {
    pub fn new(facts: &Facts, boats: &[Boat]) -> Option<Self> {
        // For a second after a rollback, shore still follows the delivery of that version.
        let delivery = facts.fleet.delivery.as_ref().filter(|it| facts.live_release(it.version).is_some())?;
        let Delivery { version, lacking, .. } = *delivery;
        let away = boats.len().saturating_sub(delivery.points.last()?.holding);
        let fetching =
            || boats.iter().filter(|it| !it.silent && it.held_percent.is_some_and(|held| held < 100));
        let stuck = fetching().filter(|boat| boat.why.is_some()).count();
        let (brief, forecast) = match lacking {
            0 if away == 0 => ("Delivered".into(), None),
            0 => (format!("{away} out of contact"), None),
            _ if facts.fleet.air_order.as_ref().is_some_and(|it| it.allowance == Allowance::Paused) => (
                "Paused".into(),
                Some(format!("Boats that wait for version {version} until the pause ends: {lacking}.")),
            ),
            _ => {
                let (brief, sentence) = time_left(version, delivery, stuck);
                (brief, Some(sentence))
            }
        };
        // Few boats report while a release moves, so those that do are the only sign of how far it has come.
        let shares: Vec<_> =
            fetching().filter_map(|it| it.held_percent).filter(|&it| it > 0).map(usize::from).collect();
        let detail = match shares.iter().sum::<usize>().checked_div(shares.len()) {
            Some(mean) => format!("{} last said they were fetching, {mean}% done", shares.len()),
            None => "By the boats' reports, which wait while a release is moving".into(),
        };
        Some(Self { brief, forecast, detail })
    }
}

fn time_left(version: Version, delivery: &Delivery, stuck: usize) -> (String, String) {
    let lacking = delivery.lacking;
    let awaited = format!("Boats that have yet to say that they hold version {version}: {lacking}.");
    match (delivery.remaining_range.map(words::range), delivery.remaining_s) {
        (Some(left), _) => (
            format!("Time left: {left}"),
            format!("Version {version} should reach the connected boats in {left}."),
        ),
        _ if stuck == lacking => (format!("Waiting for {lacking} in trouble"), awaited),
        (None, Some(_)) => (format!("Waiting to hear from {lacking}"), awaited),
        (None, None) => (
            "No forecast yet".into(),
            format!("Version {version} is on its way. No boat has said yet how fast."),
        ),
    }
}
