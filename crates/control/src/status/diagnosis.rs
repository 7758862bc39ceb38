//! Why a boat is stuck, in words.

use driftnet_release::DiskTrouble;
use driftnet_shore::BoatView;

use super::words;

/// One or two restarts are an upgrade, or a flat battery.
pub const MANY_RESTARTS: u8 = 3;

/// `None` if neither the boat nor its neighbours have reported anything wrong.
pub fn why(boat: &BoatView) -> Option<String> {
    let diagnosis = &boat.report.as_ref()?.diagnosis;
    let disk = diagnosis.disk.map(|trouble| match trouble {
        DiskTrouble::Full => "its disk is full".into(),
        DiskTrouble::ReadOnly => "its disk is read-only".into(),
        DiskTrouble::Failing => "its disk gives errors".into(),
    });
    let restarts = (diagnosis.short_runs >= MANY_RESTARTS)
        .then(|| format!("its daemon has restarted {} times in a row", diagnosis.short_runs));
    let silence = (boat.is_lost)
        .then(|| format!("silent for {}, and its neighbours have lost it too", words::span(boat.quiet_s)));
    let reasons: Vec<_> = [
        silence,
        disk,
        restarts,
        super::moment::trouble(boat),
        diagnosis.failure.as_ref().map(ToString::to_string),
    ]
    .into_iter()
    .flatten()
    .collect();
    (!reasons.is_empty()).then(|| reasons.join("; "))
}

pub fn daemon(boat: &BoatView) -> Option<String> {
    let [major, minor, patch] = boat.report.as_ref()?.diagnosis.daemon;
    Some(format!("{major}.{minor}.{patch}"))
}
