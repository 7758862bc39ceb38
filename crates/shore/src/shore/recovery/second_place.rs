//! An order takes effect even if only one of shore's two places has synced it. So a second place that is slow, or is not the one
//! that shore last used, may hold orders that the data folder lacks.

use std::{collections::BTreeSet, mem};

use bytes::Bytes;
use driftnet_node::Urgency;
use driftnet_release::Version;
use driftnet_store::Noted;

use crate::{
    log::{AuditAction, Author},
    orders::Refusal,
    shore::Shore,
    timers::SECOND_PLACE_TIMEOUT,
};

impl Shore {
    /// Takes in the notes from a second place that was slow to answer. That place may be dead at the next start.
    pub(crate) fn handle_second_answered(&mut self, notes: &[Bytes], was_read: bool, was_blank: bool) {
        if was_read && self.recovery.unsure_since.take().is_some() {
            self.recovery.is_blind = false;
        }
        for note in self.log.take_in(notes) {
            self.node.save_order(Noted { record: None, note: Some(note) }, Urgency::Committed, None);
        }
        self.state.follow(&self.log, &mut self.revision);
        if was_blank {
            self.on_each_track(Self::handle_blank_second);
        }
    }

    /// Nothing tells a place that was emptied from one that is not mounted. The folder will not be blank at the next start,
    /// so the pause cannot wait.
    pub(crate) fn handle_blank_second(&mut self) {
        // A new shore has used no other place.
        let Some(last_at_start) = self.recovery.last_at_start else { return };
        self.recovery.is_blind |= self.track.is_default();
        let is_old = self.state.track(self.track).steering.switched_at() <= last_at_start;
        if let Some(rollout) = self.state.track(self.track).rollout().filter(|it| is_old && !it.paused) {
            self.pause(rollout.version, &Refusal::SecondPlaceBlank);
        }
    }

    /// Nothing says which branch of a fork was written last, so the entry that joins them pauses the rollout. Call only while
    /// nothing is being saved. Returns whether there was a fork.
    pub(crate) fn rejoin_if_forked(&mut self) -> bool {
        let is_forked = self.state.branches.is_forked();
        if is_forked {
            self.recovery.is_blind = true;
            self.audit(self.newest_version(), AuditAction::Rejoined, None);
        }
        is_forked
    }

    /// Enters each rollback that the ledger has and the log lacks. A write to the second place that was cut short can leave
    /// one, and so can the refilling of etcd. Call only while nothing is being saved.
    pub(crate) fn log_lost_rollbacks(&mut self) {
        let ledger = self.node.ledger_of(self.track);
        let is_lost = |&version: &Version| {
            ledger.release(version).is_some_and(|release| ledger.is_rolled_back(release))
                && self.rollback_of(version).is_some_and(|record| !self.may_yet_be_entered(record))
        };
        let entered = self.state.track(self.track).releases.all();
        let live = entered.filter(|(_, facts)| !facts.is_rolled_back).map(|(version, _)| version);
        let lost: BTreeSet<_> = live.filter(is_lost).collect();
        for version in lost {
            self.audit(version, AuditAction::RolledBack { by: Author::Unknown }, None);
        }
    }

    /// Call before each entry is written.
    pub(crate) fn open_term_if_blind(&mut self) {
        if mem::take(&mut self.recovery.is_blind) {
            self.log.open_term(self.node.rng().u32(1..), self.state.branches.heads());
        }
    }

    /// Whether the second place may yet answer. One that is dead must not end the API, and with it the pipelines' rollbacks.
    pub(super) fn awaits_second_place(&self) -> bool {
        self.recovery.unsure_since.is_some_and(|since| self.now - since < SECOND_PLACE_TIMEOUT)
    }

    /// Whether a lone shore has all that it will get from before its start, and knows if that is not everything.
    pub(crate) fn has_read_its_places(&self) -> bool {
        !self.awaits_second_place() && self.recovery.sought.is_none()
    }

    /// Whether shore knows enough of its orders to sign a stage by itself. Fails once shore has waited too long to know.
    pub(crate) fn knows_its_orders(&self) -> Result<bool, Refusal> {
        match self.recovery.unsure_of(self.track) {
            Some(since) if self.now - since >= SECOND_PLACE_TIMEOUT => Err(Refusal::SecondPlaceUnread),
            since => Ok(since.is_none()
                && self.check_proof().is_ok()
                && self.awaited_witnesses().is_none()
                && !self.second_shore.leads()),
        }
    }

    /// Pauses the rollout, and tells the operator why.
    pub(crate) fn pause(&mut self, version: Version, why: &Refusal) {
        self.audit(version, AuditAction::CannotSign(why.to_string()), None);
        self.audit(version, AuditAction::Paused, None);
    }
}
