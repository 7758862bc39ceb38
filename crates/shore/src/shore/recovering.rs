//! What shore does on finding that it may know less than it once did. [`recovery`] has the rules.

use driftnet_node::Ticket;
use driftnet_release::{TrackName, Version};

use super::Shore;
use crate::{
    context::Context,
    log::{AuditAction, Author, Proposal},
    orders::Refusal,
    recovery::{self, Bookmark},
    rollout,
};

impl Shore {
    pub(crate) fn resume_from(&mut self, bookmark: Bookmark) {
        self.recovery.resume_from(&mut self.cx, self.cluster.as_mut(), bookmark);
    }

    pub(crate) fn bookmark(&self) -> Option<Bookmark> {
        self.recovery.bookmark(&self.cx, self.cluster.as_ref())
    }

    pub(super) fn review_recovery(&mut self, has_neighbours: bool, in_doubt: bool) {
        self.recovery.review_bookmark(&mut self.cx);
        self.recovery.review_witnesses(&mut self.cx, has_neighbours, |boat| self.tracks.have_heard(boat));
        self.review_checkpoint();
        self.holds.review(&self.cx);
        self.review_what_awaits_boats();
        self.recovery.review_neighbours(&self.cx, has_neighbours, in_doubt);
        self.air_orders.review(&self.cx, self.recovery.has_met_a_boat());
    }

    fn review_checkpoint(&mut self) {
        self.compare_with_checkpoint();
        self.note_last_hold();
        if !self.recovery.lacks_an_entry() {
            let (key, last_hold) =
                (|cx: &Context| self.signing.list_key(cx), self.holds.last_number(&self.cx));
            self.recovery.sign_checkpoint_if_due(&mut self.cx, self.cluster.as_mut(), key, last_hold);
        } else if self.recovery.must_restore(&self.cx, self.cluster.as_ref()) {
            self.note_last_hold();
            self.recovery.enter_restore(&mut self.cx, TrackName::DEFAULT);
            // What shore has in memory may be as old as its log. A new boot has every boat report again.
            self.recovery.note_no_restore(self.cx.now);
            self.tracks.set_boot(self.cx.draw_boot());
            self.lists.begin_again();
            self.compare_with_checkpoint();
        }
    }

    pub(super) fn compare_with_checkpoint(&mut self) {
        self.recovery.compare_with_checkpoint(&self.cx, self.cluster.as_mut());
    }

    fn note_last_hold(&mut self) {
        if let Some((number, is_in_log)) = self.recovery.last_hold_at_sea(&self.cx) {
            self.note_hold_number(number, is_in_log);
        }
    }

    /// The fleet has seen the hold with this number, by the word of a checkpoint that `is_in_log`, or that the log lacks.
    pub fn note_hold_number(&mut self, number: u32, is_in_log: bool) {
        self.holds.note_number(&self.cx, number, is_in_log);
    }

    pub(super) fn handle_blank_second(&mut self) {
        for track in self.tracks.names() {
            if let Some(version) = self.recovery.handle_blank_second(&self.cx, track) {
                self.pause(track, version, &Refusal::SecondPlaceBlank);
            }
        }
    }

    /// Makes up for one thing that a fork, a restore, a crash or a rotation has left undone. Call only while nothing is being
    /// saved. Returns whether there was any.
    pub(super) fn make_amends(&mut self) -> bool {
        let rejoined = self.recovery.rejoin_if_forked(&self.cx);
        if self.conclude(TrackName::DEFAULT, rejoined) {
            return true;
        }
        if let Some(order) = recovery::lost_order(&self.cx) {
            self.enter_recovered(TrackName::DEFAULT, self.cx.newest_version(TrackName::DEFAULT), order);
            return true;
        }
        let amends: [fn(&mut Self, TrackName) -> bool; _] = [
            Self::repeat_rollback,
            Self::send_committed_stage,
            |shore, track| shore.conclude(track, shore.recovery.withdrawals(shore.facts(track))),
            Self::replace_lost_plan,
            |shore, track| shore.conclude(track, shore.recovery.pause_unknown_holdback(shore.facts(track))),
            Self::repeat_voided_stage,
        ];
        let tracks = self.tracks.names();
        amends.into_iter().any(|amend| tracks.iter().any(|&track| amend(self, track)))
    }

    pub(super) fn enter_recovered(&mut self, track: TrackName, version: Version, action: AuditAction) {
        let mut entry = self.entry(track, (version, action), None);
        entry.basis.is_recovered = true;
        self.append(None, Proposal { entry, record: None, ticket: None });
    }

    /// Makes one entry at a time, since the pause must be in the log before the rollout begins.
    fn replace_lost_plan(&mut self, track: TrackName) -> bool {
        let next =
            self.recovery.replace_lost_plan(self.facts(track), |it| rollout::settings(self.facts(track), it));
        next.map(|(version, action)| self.enter_recovered(track, version, action)).is_some()
    }

    /// Returns whether shore has signed a rollback that it owed.
    fn repeat_rollback(&mut self, track: TrackName) -> bool {
        let Some(version) = self.recovery.owed_rollback(self.facts(track)) else { return false };
        let ticket = self.cx.node.ticket();
        self.roll_back(track, ticket, version, Author::Shore).is_ok()
    }

    /// Call only while nothing is being saved.
    pub(super) fn log_catching_up(&mut self) {
        let has_caught_up = self.recovery.has_caught_up(&self.cx, &self.tracks.facts(&self.cx));
        // The shore in charge may have no boat in range.
        if has_caught_up && (self.is_in_charge() || self.is_level_with_log()) {
            let main = self.facts(TrackName::DEFAULT);
            self.write_down(main.name, main.conclusion(AuditAction::CaughtUp), None);
        }
    }

    /// The operator vouches for shore.
    pub(super) fn waive_proof(&mut self, track: TrackName, ticket: Ticket) -> Result<(), Refusal> {
        if self.recovery.overtaken(&self.cx).is_some() {
            self.recovery.enter_restore(&mut self.cx, track);
            self.compare_with_checkpoint();
        }
        self.proof().waivable().ok_or(Refusal::NothingToVouchFor)?;
        self.recovery.waive_witnesses();
        self.write_down(track, self.facts(track).conclusion(AuditAction::CaughtUp), Some(ticket));
        Ok(())
    }
}
