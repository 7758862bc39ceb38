//! An order takes effect even if only one of shore's two places has synced it. So a second place that is slow, or is not the one
//! that shore last used, may hold orders that the data folder lacks.

use std::{collections::BTreeSet, mem};

use bytes::Bytes;
use driftnet_release::{TrackName, Version};

use super::Recovery;
use crate::{
    cluster::Cluster,
    context::{Conclusion, Context, TrackFacts},
    log::{AuditAction, Author},
    timers::SECOND_PLACE_TIMEOUT,
};

impl Recovery {
    /// Takes in the notes from a second place that was slow to answer. That place may be dead at the next start.
    pub fn handle_second_answered(&mut self, cx: &mut Context, notes: &[Bytes], was_read: bool) {
        if was_read && self.unsure_since.take().is_some() {
            self.is_blind = false;
        }
        for note in cx.log.take_in(notes) {
            cx.save_committed(note);
        }
        cx.follow_log();
    }

    /// Nothing tells a place that was emptied from one that is not mounted. Returns the version whose rollout to pause for
    /// that. The folder will not be blank at the next start, so the pause cannot wait.
    pub fn handle_blank_second(&mut self, cx: &Context, track: TrackName) -> Option<Version> {
        // A new shore has used no other place.
        let last_at_start = self.last_at_start?;
        self.is_blind |= track.is_default();
        let is_old = cx.state.track(track).steering.switched_at() <= last_at_start;
        cx.state.track(track).rollout().filter(|it| is_old && !it.paused).map(|it| it.version)
    }

    /// Nothing says which branch of a fork was written last, so the entry that joins them pauses the rollout. Call only while
    /// nothing is being saved.
    pub fn rejoin_if_forked(&mut self, cx: &Context) -> Option<Conclusion> {
        cx.state.branches.is_forked().then(|| {
            self.is_blind = true;
            (cx.newest_version(TrackName::DEFAULT), AuditAction::Rejoined)
        })
    }

    /// Call before each entry is written.
    pub fn open_term_if_blind(&mut self, cx: &mut Context) {
        if mem::take(&mut self.is_blind) {
            cx.log.open_term(cx.node.rng().u32(1..), cx.state.branches.heads());
        }
    }

    /// Whether the second place may yet answer. One that is dead must not end the API, and with it the pipelines' rollbacks.
    pub(super) fn awaits_second_place(&self, cx: &Context) -> bool {
        self.unsure_since.is_some_and(|since| cx.now - since < SECOND_PLACE_TIMEOUT)
    }

    /// Whether a lone shore has all that it will get from before its start, and knows if that is not everything.
    pub fn has_read_its_places(&self, cx: &Context) -> bool {
        !self.awaits_second_place(cx) && self.sought.is_none()
    }
}

/// An entry for each rollback that the ledger has and the log lacks. A write to the second place that was cut short can leave
/// one, and so can the refilling of etcd. Call only while nothing is being saved.
pub(crate) fn lost_rollbacks(track: TrackFacts, cluster: Option<&Cluster>) -> Vec<Conclusion> {
    let is_lost = |&version: &Version| {
        track.ledger.release(version).is_some_and(|release| track.ledger.is_rolled_back(release))
            && track
                .rollback_of(version)
                .is_some_and(|record| cluster.is_none_or(|it| !it.may_yet_be_entered(track.cx, record)))
    };
    let live =
        track.state.releases.all().filter(|(_, facts)| !facts.is_rolled_back).map(|(version, _)| version);
    let lost: BTreeSet<_> = live.filter(is_lost).collect();
    lost.into_iter().map(|version| (version, AuditAction::RolledBack { by: Author::Unknown })).collect()
}
