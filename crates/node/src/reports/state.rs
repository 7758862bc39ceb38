//! What a boat runs, how much it holds, and why it is waiting.

use driftnet_release::{Part, Release, State, Version, Waiting};

use super::Monitor;
use crate::{
    chunks::ChunkTable,
    context::Context,
    install::{Activator, Installed, SUSPICIOUS_TRIES, Stop},
    ledger::Ledger,
};

pub(crate) fn state(
    cx: &Context,
    ledger: &Ledger,
    installed: &Installed,
    table: &ChunkTable,
    activator: &Activator,
    monitor: &Monitor,
) -> State {
    let (now, boat) = (cx.now, cx.id);
    let running = activator.running().map(|release| release.version);
    let newest = ledger.newest_live();
    let held_percent = held_percent(installed, table, newest);
    let is_held_back = || ledger.stages(newest).iter().any(|stage| stage.plan.lots.held.contains(boat.0));
    let is_refused = |release| installed.has_failed(release) || activator.refuses(release);
    let waiting = match () {
        () if running == Some(newest.version) => None,
        () if activator.stop() == Some(Stop::Confirmed) => Some(Waiting::Stopped),
        () if activator.stop().is_some() => Some(Waiting::StopFailed),
        () if monitor.set_aside().any(|version| version == newest.version) => Some(Waiting::SteppedBack),
        () if is_refused(newest) => Some(Waiting::LoadFailed),
        () if installed.is_damaged(newest) => Some(Waiting::Repairing),
        () if held_percent < 100 => Some(Waiting::Downloading),
        () if newest.version > Version::FACTORY && !ledger.allows(newest, boat) => {
            Some(if is_held_back() { Waiting::HeldBack } else { Waiting::NoStage })
        }
        () if !activator.held_for(now).is_zero() => Some(Waiting::Held),
        () if activator.may_switch(now).is_waiting() => Some(Waiting::Held),
        () if monitor.is_waiting_its_turn(newest.version) => Some(Waiting::Turn),
        () => Some(Waiting::Installing),
    };
    let keeps_crashing = |release| installed.times_tried(release) >= SUSPICIOUS_TRIES;
    // If a version that has run here does not load again, that is the detector's trouble, and says nothing of the version.
    let is_blamed = |release| {
        !installed.has_loaded(release) && (installed.has_failed(release) || keeps_crashing(release))
    };
    let refused = ledger.on_trial_for(boat).filter(|(release, _)| is_blamed(release));
    let refused = refused.map(|(release, _)| release.version);
    State { running, newest: newest.version, held_percent, waiting, refused }
}

/// How much of the release's delta the boat holds. A model that is built counts as all of it.
pub(super) fn held_percent(installed: &Installed, table: &ChunkTable, release: &Release) -> u8 {
    if installed.has(release) {
        return 100;
    }
    let held = table.held(release, Part::Delta).map_or(0, |held| held.len());
    (100 * held / usize::from(release.layout(Part::Delta).chunks().max(1))) as u8
}
