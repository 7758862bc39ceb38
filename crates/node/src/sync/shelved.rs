//! A boat that has been away for hundreds of releases takes minutes to fetch every record, and has 30 s to revert.
//! So it names the versions on its installed, and a neighbour that knows a rollback of one sends that at once.

use std::time::Duration;

use driftnet_base::{TokenBucket, millis, seconds};
use driftnet_release::{BitSet, BoatId, Version};

use super::replies::Replies;
use crate::{Ledger, install::Installed, io::Io, wire::Message};

/// More than a boat keeps built by default, and what fits in a frame beside a full inventory.
const LISTED: usize = 8;
/// Anyone can ask, and every neighbour answers. Together they send a rollback this often, after a burst.
const ANSWER_EVERY: Duration = millis(100);
const BURST: Duration = seconds(10);

pub(super) struct Shelved(TokenBucket);

impl Default for Shelved {
    fn default() -> Self {
        Self(TokenBucket::new(BURST))
    }
}

impl Shelved {
    pub fn answer(
        &mut self,
        io: &mut Io,
        ledger: &Ledger,
        replies: &mut Replies,
        asker: BoatId,
        versions: &[Version],
    ) {
        let versions = &versions[..versions.len().min(LISTED)];
        for record in versions.iter().filter_map(|&version| ledger.rollback_of(version)) {
            if self.0.take(io.now, ANSWER_EVERY * io.degree.max(1)) {
                replies.add(io, asker, record, &BitSet::default(), false);
            }
        }
    }
}

/// With only the factory version there is nothing to say.
pub(super) fn listing(ledger: &Ledger, installed: &Installed) -> Option<Message> {
    let live = installed
        .all()
        .filter(|release| release.version != Version::FACTORY && !ledger.is_rolled_back(release));
    let versions: Vec<_> = live.rev().take(LISTED).map(|release| release.version).collect();
    (!versions.is_empty()).then_some(Message::Shelved(versions))
}
