//! A boat that has been away for hundreds of releases takes minutes to fetch every record, and has 30 s to revert.
//! So it names the versions that it has installed, and a neighbour that knows a rollback of one sends that at once.

use driftnet_release::{BitSet, BoatId, Record, Verified, Version};

use super::replies::Replies;
use crate::{
    install::Installed,
    ledger::Ledger,
    link::{Class, Link},
    wire::Message,
};

/// More than a boat keeps built by default, and what fits in a frame beside a full inventory.
const LISTED: usize = 8;

/// Anyone can ask, and every neighbour answers, so the share is charged for all of their answers.
pub(super) fn answer(
    link: &mut Link,
    ledger: &Ledger,
    replies: &mut Replies,
    asker: BoatId,
    versions: &[Version],
) {
    for record in among(ledger, versions) {
        let all_answers = 2 * record.bytes.len() * link.neighbours.count().max(1);
        if link.egress.admit(link.now, Class::MissedRollback, all_answers) {
            replies.add(link, asker, record, &BitSet::default(), false);
        }
    }
}

/// The rollbacks of the versions that a neighbour has named.
pub(super) fn among<'a>(
    ledger: &'a Ledger,
    versions: &[Version],
) -> impl Iterator<Item = &'a Verified<Record>> {
    versions.iter().take(LISTED).filter_map(|&version| ledger.rollback_of(version))
}

/// With only the factory version there is nothing to say.
pub(super) fn listing(ledger: &Ledger, installed: &Installed) -> Option<Message> {
    let live = installed
        .all()
        .filter(|release| release.version != Version::FACTORY && !ledger.is_rolled_back_by_a_record(release));
    let versions: Vec<_> = live.rev().take(LISTED).map(|release| release.version).collect();
    (!versions.is_empty()).then_some(Message::Installed(versions))
}
