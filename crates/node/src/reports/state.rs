//! What a boat runs, how much it holds, and why it is waiting.

use driftnet_base::Time;
use driftnet_release::{BoatId, Part, Release, State, Version, Waiting};

use crate::{
    chunks::ChunkTable,
    install::{Activator, Installed, SUSPICIOUS_TRIES, Stop},
    ledger::Ledger,
};

pub(crate) fn state(
    now: Time,
    boat: BoatId,
    ledger: &Ledger,
    installed: &Installed,
    table: &ChunkTable,
    activator: &Activator,
) -> State {
    let running = activator.running().map(|release| release.version);
    let newest = ledger.newest_live();
    let held_percent = if installed.has(newest) { 100 } else { held_percent(table, newest) };
    let is_refused = |release| installed.has_failed(release) || activator.refuses(release);
    let waiting = match () {
        () if running == Some(newest.version) => None,
        () if activator.stop() == Some(Stop::Confirmed) => Some(Waiting::Stopped),
        () if activator.stop().is_some() => Some(Waiting::StopFailed),
        () if is_refused(newest) => Some(Waiting::LoadFailed),
        () if installed.is_damaged(newest) => Some(Waiting::Repairing),
        () if held_percent < 100 => Some(Waiting::Downloading),
        () if newest.version > Version::FACTORY && !ledger.allows(newest, boat) => Some(Waiting::NoStage),
        () if !activator.held_for(now).is_zero() => Some(Waiting::Held),
        () => Some(Waiting::Installing),
    };
    let keeps_crashing = |release| installed.times_tried(release) >= SUSPICIOUS_TRIES;
    // If a version that has run here does not load again, that is the detector's trouble, and says nothing of the version.
    let is_blamed = |release| {
        !installed.has_loaded(release) && (installed.has_failed(release) || keeps_crashing(release))
    };
    let refused = ledger.on_trial().filter(|(release, _)| is_blamed(release));
    let refused = refused.map(|(release, _)| release.version);
    State { running, newest: newest.version, held_percent, waiting, refused }
}

fn held_percent(table: &ChunkTable, release: &Release) -> u8 {
    let held = table.held(release, Part::Delta).map_or(0, |held| held.len());
    (100 * held / usize::from(release.layout(Part::Delta).chunks().max(1))) as u8
}
