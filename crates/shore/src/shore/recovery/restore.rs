//! A shore that is made from a backup, or in another's place. It knows nothing of the orders and records that came after.
//!
//! The log says so, and says when shore has caught up, so a restart in between changes nothing.

use bytes::Bytes;
use driftnet_release::{TrackName, Version};

use crate::{
    log::{AuditAction, Author, Entry, LocalLog, State},
    shore::Shore,
};

/// What to add to a backup's `notes`, and the versions whose rollouts are then paused. Boats hold no orders, so shore can
/// never learn whether a rollout was stopped later, or a token revoked. `name` must be drawn at random.
pub fn notes_of_restore(notes: &[Bytes], unix_s: u64, name: u32) -> (Vec<Bytes>, Vec<(TrackName, Version)>) {
    let mut log = LocalLog::open(notes);
    let state = State::of(log.entries());
    let newest = log
        .entries()
        .iter()
        .rfind(|entry| entry.track.is_default())
        .map_or(Version::FACTORY, |last| last.version);
    let paused: Vec<_> = state.rollouts().map(|(track, rollout)| (track, rollout.version)).collect();
    // Zero is the first term's ID.
    log.open_term(name.max(1), state.branches.heads());
    let pause = |&(track, version): &_| Entry { track, ..Entry::new(unix_s, version, AuditAction::Paused) };
    let mut restored = Entry::new(unix_s, newest, AuditAction::Restored);
    restored.basis.suspends_tokens = true;
    let entries = [restored].into_iter().chain(paused.iter().map(pause));
    (entries.map(|entry| log.note_for(entry)).collect(), paused)
}

impl Shore {
    /// Whether shore was restored, and may still lack records or owe a rollback.
    pub(crate) fn is_behind(&self) -> bool {
        !self.recovery.has_met_a_boat && self.state.branches.awaits_catching_up()
            || self.owed_rollback().is_some() && self.credentials.key(self.node.ledger_of(self.track)).is_ok()
    }

    /// The operator rolls back a number. A restored shore may have signed that for a release which was since withdrawn,
    /// and only then have learnt of the one that has the number now.
    fn owed_rollback(&self) -> Option<Version> {
        let is_owed = |&(version, is_published): &(Version, bool)| {
            // Until shore has compared records it publishes nothing, so the release came in an export.
            let is_new = is_published && self.recovery.has_met_a_boat;
            !is_new && self.node.ledger_of(self.track).live_release(version).is_ok()
        };
        self.state.branches.blind_rollbacks(self.track).find(is_owed).map(|(version, _)| version)
    }

    /// Call only while nothing is being saved. Returns whether shore has signed a rollback that it owed.
    pub(crate) fn repeat_rollback(&mut self) -> bool {
        let Some(version) = self.owed_rollback() else { return false };
        let ticket = self.node.ticket();
        self.roll_back(ticket, version, Author::Shore).is_ok()
    }

    /// Call only while nothing is being saved.
    pub(crate) fn log_catching_up(&mut self) {
        let has_caught_up = self.recovery.has_met_a_boat && self.state.branches.awaits_catching_up();
        if has_caught_up && !self.on_any_track(|shore| shore.owed_rollback().is_some()) {
            self.audit(self.newest_version(), AuditAction::CaughtUp, None);
        }
    }
}
