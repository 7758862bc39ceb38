//! Notices a neighbour that follows another branch of the amendments.
//!
//! A listing is only a claim, so this station fetches the other branch and verifies it before it tells shore.

use bytes::Bytes;
use driftnet_base::{Recent, Time};
use driftnet_release::{Branch, Trust};

use super::{chain::Listing, timers};
use crate::wire::RecordTag;

/// Only one amendment can be verified at a time. The other places are there for liars to waste.
const MAX_WANTED: usize = 8;

#[derive(Default)]
pub(crate) struct Split {
    branch: Option<Branch>,
    /// The amendments that have been asked for, each with the chain that it should follow.
    wanted: Recent<(RecordTag, Trust), MAX_WANTED>,
    /// Until when no third branch is fetched in this one's place.
    followed_until: Time,
    /// Whether the branch has a new last amendment, which may carry a crossing.
    has_grown: bool,
    /// Whether a station has been heard on the branch since the last report.
    is_heard: bool,
    report_from: Time,
    /// Until when neighbours may only be catching up with this station's last amendment.
    settles_at: Time,
}

impl Split {
    /// Returns the amendment to ask the listing's sender for.
    pub(super) fn hear_listing(&mut self, now: Time, own: &Trust, listing: &Listing) -> Option<RecordTag> {
        let fork = listing.fork_with(own)?;
        let before = match self.branch.as_ref().map(Branch::trust) {
            Some(other)
                if listing.fork_with(other).is_none()
                    && own.fork_with(other).is_some_and(|it| it <= fork) =>
            {
                self.is_heard |= now >= self.settles_at;
                other.clone()
            }
            _ if now < self.followed_until => return None,
            _ => own.before(fork),
        };
        let tag = listing.after(&before)?;
        self.wanted.retain(|(other, chain)| *other != tag || chain.links().ne(before.links()));
        self.wanted.push((tag, before));
        Some(tag)
    }

    /// The chains that may verify this record, if it has been asked for as another branch's.
    pub(super) fn chains_before(&self, record: RecordTag) -> impl Iterator<Item = &Trust> {
        self.wanted.iter().filter(move |(tag, _)| *tag == record).map(|(_, before)| before)
    }

    /// Takes any record that this station's own chain refuses.
    pub fn hear_amendment(&mut self, now: Time, own: &Trust, bytes: &Bytes) {
        if Branch::follow(&mut self.branch, own, bytes) {
            self.followed_until = now + timers::BRANCH_PATIENCE;
            self.is_heard |= now >= self.settles_at;
            (self.wanted, self.has_grown) = (Recent::default(), true);
        }
    }

    pub fn take_grown(&mut self) -> Option<&Branch> {
        self.branch.as_ref().filter(|_| std::mem::take(&mut self.has_grown))
    }

    /// Call when this station's own chain has changed.
    pub(super) fn note_amendment(&mut self, now: Time) {
        (self.is_heard, self.report_from, self.settles_at) = (false, now, now + timers::SPLIT_SETTLING);
    }

    /// Whether shore is to be told now.
    pub fn take_report_due(&mut self, now: Time) -> bool {
        let is_due = self.is_heard && now >= self.report_from;
        if is_due {
            (self.is_heard, self.report_from) = (false, now + timers::SPLIT_REPORT_INTERVAL);
        }
        is_due
    }
}
