//! When the shared log can be taken to hold every order.
//!
//! A log is in doubt if it was filled again from some shore's disk, or its [seal](crate::log::seal) is broken. Any shore may
//! then be the only one that has the last pause or release. The doubt ends with a new seal, which a shore writes once every
//! shore has given the log what it knows, or the operator has vouched for it.
//!
//! A shore that is new or restored cannot give what the one before it knew. So it comes with the entry of a restore, and
//! takes that back only if the log is not in doubt.
//!
//! A shore that has started takes no token until it has read the log. If that may lack a revocation, most shores must have
//! merged too. To wait for all would end the API, and its rollbacks, for as long as one is broken.

use std::{collections::BTreeSet, mem};

use driftnet_base::Time;
use driftnet_release::BoatId;

use super::Cluster;
use crate::{
    context::Context,
    findings::{Trouble, Unproven},
    log::{AuditAction, Entry, Volumes, seal::Seal, shared::Page},
    timers::{HELLO_INTERVAL, ROLLBACK_SHARE_TIMEOUT},
};

#[derive(Default)]
pub(super) struct Vouching {
    was_filled_with_tokens: bool,
    /// Whether the shore that filled the log had shared another before.
    was_refilled: bool,
    /// Only the first shore founds a log, so any other that fills one has shared another, whatever its entries say.
    was_filled_by_another: bool,
    /// Whether the seal was broken at the last review.
    was_broken: bool,
    /// The shores that have given the log all that they have, or have had time to. One that has joined writes only if it has news.
    merged: BTreeSet<BoatId>,
    /// The shores that have read as far as this one, and since when.
    in_step: (BTreeSet<BoatId>, Time),
    takes_tokens: bool,
}

impl Cluster {
    /// Call before the page is counted as read.
    pub(super) fn note_origin_of(&mut self, page: &Page) {
        if self.log.length() == 0 {
            self.vouching = Vouching {
                takes_tokens: self.vouching.takes_tokens,
                was_filled_by_another: page.first_writer.is_some_and(|it| it != BoatId::SHORE),
                ..Vouching::default()
            };
        }
        self.vouching.merged.extend(&page.mergers);
        let filling = if self.log.is_complete { &[] } else { &page.items[..page.filling] };
        for entry in filling.iter().flat_map(|item| &item.note).map(Entry::from_note) {
            // A shore that has caught up by itself since it last shared a log stands alone, and lacks nothing.
            self.vouching.was_refilled &= entry.action != AuditAction::CaughtUp;
            self.vouching.was_refilled |= entry.was_shared();
            let brings_tokens = entry.basis.snapshot.is_some_and(|it| !it.tokens.valid.is_empty())
                || matches!(
                    entry.action,
                    AuditAction::TokenMade { .. } | AuditAction::TokensConfirmed { .. }
                );
            self.vouching.was_filled_with_tokens |= brings_tokens;
            self.vouching.was_filled_with_tokens &= !entry.basis.suspends_tokens;
        }
    }

    pub fn is_log_in_doubt(&self) -> bool {
        match self.log.seals.state() {
            Seal::Absent => {
                self.vouching.was_filled_by_another
                    || self.vouching.was_refilled
                    || self.log.seals.was_put_back
            }
            seal => seal == Seal::Broken,
        }
    }

    /// The other shores that have yet to merge, by name or address.
    fn awaited(&self) -> Vec<String> {
        let seen = self.company.seen.iter().filter(|(id, _)| !self.vouching.merged.contains(id));
        seen.map(|(_, seen)| &seen.name).chain(&self.company.unanswered).cloned().collect()
    }

    /// Whether this shore must enter a restore. Ask before any entry is taken in, since a shore that then restarts would
    /// seem to have kept its records.
    pub fn lacks_a_past(&self, cx: &Context) -> bool {
        self.is_newcomer(cx) && cx.log.split().0.is_empty() && !cx.state.branches.awaits_catching_up()
    }

    /// Call when this run has first read the log to its end. Either of the two may have lost what the other has.
    pub fn compare_past_with_log(&mut self, cx: &mut Context, volumes: &mut Volumes) {
        let has_joined = self.log.joined.contains(&cx.node.id());
        // An earlier volume may be of a log that has since been filled again.
        let volume = cx.log.split().0.iter().rev().take_while(|it| it.basis.snapshot.is_none());
        self.log.seals.was_put_back |=
            has_joined && volume.filter(|it| it.was_shared()).any(|it| !self.log.contains(&it.basis.note));
        if !self.is_log_in_doubt() {
            // Any other backup may be of an earlier log.
            let stands = |it: &Entry| !has_joined || self.log.contains(&it.basis.note);
            volumes.discard(cx.log.retract_restores(stands));
            cx.follow_log();
        }
    }

    /// Whether the shared log has given this shore every revocation from before its start.
    pub fn takes_tokens(&self) -> bool {
        self.vouching.takes_tokens
    }

    /// Whether this run has read a complete log.
    pub fn has_read(&self) -> bool {
        self.log.is_complete && self.log.current_as_of.is_some()
    }

    /// Whether this shore has all of a shared log that is not in doubt, by a read that began after `time`.
    pub fn has_whole_log_since(&self, cx: &Context, time: Time) -> bool {
        self.unread_log(time).is_none()
            && self.unmerged_shores().is_none()
            && self.is_level_with_log(cx)
            && !cx.node.is_saving()
    }

    pub fn unmerged_shores(&self) -> Option<Unproven> {
        self.is_log_in_doubt().then(|| Unproven::Unmerged { awaited: self.awaited() })
    }

    pub(super) fn is_seal_due(&self, cx: &Context) -> bool {
        // The driver needs a moment to say which other shores there are.
        let knows_the_others = cx.now - cx.started >= HELLO_INTERVAL;
        match self.is_log_in_doubt() {
            true => knows_the_others && self.awaited().is_empty(),
            false => self.log.seals.names_other_members(),
        }
    }

    pub fn review_vouching(&mut self, cx: &Context) {
        if !self.has_read() {
            return;
        }
        let (seal, Self { vouching, log, .. }) = (self.log.seals.state(), &mut *self);
        if !mem::replace(&mut vouching.was_broken, seal == Seal::Broken) && seal == Seal::Broken {
            (vouching.merged, vouching.in_step) = Default::default();
        }
        let in_step = cx
            .backhaul
            .shores()
            .filter(|(_, peer)| peer.log_length == log.length() && peer.trouble != Some(Trouble::NoMajority));
        let in_step = BTreeSet::from_iter(in_step.map(|(id, _)| id));
        if in_step != vouching.in_step.0 {
            vouching.in_step = (in_step, cx.now);
        } else if log.current_as_of >= Some(vouching.in_step.1 + ROLLBACK_SHARE_TIMEOUT) {
            vouching.merged.extend(in_step);
        }
        vouching.merged.insert(cx.node.id());
        let may_lack_a_revocation = match seal {
            Seal::Absent => vouching.was_filled_with_tokens,
            // The entries of 0.2.0 do not say that they were shared, so a refill with those looks like a first filling.
            Seal::Whole => vouching.was_filled_with_tokens && !vouching.was_refilled,
            Seal::Broken => true,
        };
        self.vouching.takes_tokens |=
            !may_lack_a_revocation || self.vouching.merged.len() > self.awaited().len();
    }
}
