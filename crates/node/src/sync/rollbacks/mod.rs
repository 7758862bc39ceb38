//! How rollbacks are sent without being asked for. Each is a signed record, and travels as an ordinary piece.
//!
//! - A rollback that is new to a station goes out in one [burst].
//! - From then on it goes [with the station's hellos](in_hellos), whose digest covers every rollback.
//!
//! No neighbour can stop either. A liar can say exactly what a crowd would, and a boat whose transmitter is dead says
//! nothing, so neither may depend on what is heard. A station that is heard also fetches the rollbacks that it lacks, like
//! any other records. That is quicker, but a liar can starve it.

mod burst;
mod hash;
mod in_hellos;
mod outliers;
mod repeats;

use driftnet_release::{TrackName, Version};

pub(crate) use self::burst::Burst;
pub(super) use self::{
    hash::{hash, with_hash},
    in_hellos::InHellos,
};
use crate::{
    context::Context,
    install::Installed,
    ledger::Ledgers,
    wire::{self, Message},
};

/// The most versions in an `Installed` message, which is more than a boat keeps built by default.
pub(super) const MAX_NAMED: usize = 8;

/// Asks for the rollback of any version that this boat has. A boat that has been away for hundreds of releases takes
/// minutes to fetch every record, and has 30 s to revert. With only the factory version there is nothing to ask.
pub(super) fn name_installed(ledgers: &Ledgers, installed: &[&Installed]) -> Option<Message> {
    let versions = live_versions(ledgers, installed, TrackName::DEFAULT);
    (!versions.is_empty()).then_some(Message::Installed(versions))
}

/// Names the versions that this boat has on the other tracks. If the frame has no room for them all, chance picks those
/// that are left out.
pub(super) fn name_installed_on_tracks(
    cx: &mut Context,
    ledgers: &Ledgers,
    installed: &[&Installed],
    frame: &mut Vec<Message>,
) {
    let others = ledgers.iter().skip(1).map(|it| (it.track(), live_versions(ledgers, installed, it.track())));
    let mut tracks: Vec<_> = others.filter(|(_, versions)| !versions.is_empty()).collect();
    while !tracks.is_empty() {
        frame.push(Message::InstalledOnTracks(tracks.clone()));
        if wire::fits(frame) {
            return;
        }
        frame.pop();
        tracks.remove(cx.rng.usize(..tracks.len()));
    }
}

fn live_versions(ledgers: &Ledgers, installed: &[&Installed], track: TrackName) -> Vec<Version> {
    let of_track = installed.iter().flat_map(|it| it.all()).filter(|it| it.track() == track);
    let live = of_track.filter(|it| !it.is_factory() && !ledgers.is_rolled_back(it));
    live.rev().take(MAX_NAMED).map(|release| release.version).collect()
}
