//! How long boats ran versions on which they were sick.

use std::collections::BTreeMap;

use crate::{
    checker::{Log, Logs},
    history::Happening,
    scenario::{Chart, Version},
    sickness::Sickness,
    units::seconds,
};

/// The time that one boat spent sick on one version.
pub(super) struct SickTime<'a> {
    pub boat: &'a str,
    pub version: Version,
    pub seconds: f64,
}

/// The longest among the honest boats, whether or not they are up at the end.
pub(super) fn longest<'a>(
    logs: &Logs<'a>,
    chart: &Chart,
    sicknesses: &BTreeMap<Version, Sickness>,
) -> Option<SickTime<'a>> {
    let honest = logs.boats.iter().filter(|(_, log)| !log.end().life.is_hostile());
    let times = honest.flat_map(|(&boat, log)| {
        let station = chart.find(boat);
        let harmful = sicknesses.iter().filter(move |(_, it)| station.is_some_and(|at| it.harms(at)));
        harmful.map(move |(&version, sickness)| SickTime {
            boat,
            version,
            seconds: time_on(log, version, seconds(sickness.after)),
        })
    });
    times.max_by(|a, b| a.seconds.total_cmp(&b.seconds))
}

/// Seconds on the version, from `onset` seconds after its first load. As in a revert, the clock runs only while the
/// boat is up and not paused. The detector outlives a killed daemon, so only a power cut unloads it.
fn time_on(log: &Log, wanted: Version, onset: f64) -> f64 {
    let (mut total, mut is_loaded, mut sick_from) = (0.0, false, f64::INFINITY);
    for (entry, next) in log.entries.iter().zip(&log.entries[1..]) {
        match *entry.event {
            Happening::Running { version, .. } => is_loaded = version == wanted,
            Happening::Stopped | Happening::PowerCut => is_loaded = false,
            _ => {}
        }
        if is_loaded {
            sick_from = sick_from.min(entry.t + onset);
            total += (next.awake - entry.awake).min(next.t - sick_from).max(0.0);
        }
    }
    total
}
