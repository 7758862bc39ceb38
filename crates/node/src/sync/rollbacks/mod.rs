//! How rollbacks are sent without being asked for. Each is a signed record, and travels as an ordinary piece.
//!
//! - A rollback that is new to a station goes out in one [burst].
//! - From then on it goes [with the station's hellos](in_hellos), whose digest covers every rollback.
//!
//! No neighbour can stop either. A liar can say exactly what a crowd would, and a boat whose transmitter is dead says
//! nothing, so neither may depend on what is heard. A station that is heard also fetches the rollbacks that it lacks, like
//! any other records. That is quicker, but a liar can starve it.

mod burst;
mod in_hellos;
mod outliers;
mod repeats;

use driftnet_release::Version;

pub(super) use self::{burst::Burst, in_hellos::InHellos};
use crate::{install::Installed, ledger::Ledger, wire::Message};

/// The most versions in an `Installed` message. That is more than a boat keeps built by default.
pub(super) const MOST_NAMED: usize = 8;

/// Asks for the rollback of any version that this boat has. A boat that has been away for hundreds of releases takes
/// minutes to fetch every record, and has 30 s to revert. With only the factory version there is nothing to ask.
pub(super) fn name_installed(ledger: &Ledger, installed: &Installed) -> Option<Message> {
    let live = installed.all().filter(|it| it.version != Version::FACTORY && !ledger.is_rolled_back(it));
    let versions: Vec<_> = live.rev().take(MOST_NAMED).map(|release| release.version).collect();
    (!versions.is_empty()).then_some(Message::Installed(versions))
}
