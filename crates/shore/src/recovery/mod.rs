//! What shore does while it may know less than it once did.
//!
//! Shore's disks may be old, so after every start it signs only rollbacks until it has compared records with a boat.
//! Boats hold a checkpoint that shows whether any order is missing, and a postscript with the few that shore must not guess at.
//! If one may be missing, shore pauses the rollout, and the operator resumes it.

mod bookmark;
mod checkpoints;
mod lost_plans;
mod postscripts;
mod restore;
mod second_place;

mod withdrawals;
mod witnesses;

use std::collections::BTreeSet;

use driftnet_base::Time;
use driftnet_release::{EntryMark, TrackName};
use driftnet_store::Contents;

pub use self::{bookmark::Bookmark, restore::notes_of_restore};
pub(crate) use self::{
    postscripts::{has_lost_revocation_of, lost_order},
    second_place::lost_rollbacks,
    withdrawals::came_after_the_rollout,
};
use crate::{
    context::Context,
    log::{AuditAction, Entry, Position},
    timers::{CLAIMED_RECORDS_TIMEOUT, FIRST_BOAT_DELAY},
};

pub(crate) struct Recovery {
    has_met_a_boat: bool,
    has_neighbours_since: Option<Time>,
    catching_up: restore::CatchingUp,
    comparison: checkpoints::Comparison,
    witnesses: witnesses::Witnesses,
    /// The entry of the last older checkpoint that shore has compared its log with.
    displaced: Option<EntryMark>,
    /// Such a checkpoint has shown a loss, or a rotation has voided all that could have.
    owes_a_restore: bool,
    /// Since when the second place has gone unread.
    unsure_since: Option<Time>,
    /// Some entries may be missing, so the next one must open a term.
    is_blind: bool,
    /// The position of the last entry that the log had at the start.
    last_at_start: Option<Position>,
    /// The entry that the bookmark names, until it is found or given up.
    sought: Option<Position>,
    /// The tracks whose rollouts have been begun or resumed in this run.
    ordered: BTreeSet<TrackName>,
}

impl Recovery {
    /// Only a shore that `stands_alone` depends on its second place for its orders.
    pub fn new(now: Time, contents: &Contents, entries: &[Entry], stands_alone: bool) -> Self {
        let is_unsure = stands_alone && contents.second_is_unread;
        let mut since_restore = entries.iter().rev().take_while(|it| it.action != AuditAction::Restored);
        Self {
            has_met_a_boat: false,
            has_neighbours_since: None,
            catching_up: restore::CatchingUp::default(),
            comparison: checkpoints::Comparison::default(),
            witnesses: witnesses::Witnesses::new(contents, entries, stands_alone),
            displaced: None,
            owes_a_restore: stands_alone && since_restore.any(|it| it.basis.hides_checkpoints),
            unsure_since: is_unsure.then_some(now),
            is_blind: is_unsure,
            last_at_start: entries.last().filter(|_| stands_alone).map(Entry::position),
            sought: None,
            ordered: BTreeSet::new(),
        }
    }

    /// Whether shore has compared records with a boat since the start.
    pub fn has_met_a_boat(&self) -> bool {
        self.has_met_a_boat
    }

    /// `in_doubt` is whether a neighbour claims to have records that shore lacks.
    pub fn review_neighbours(&mut self, cx: &Context, has_neighbours: bool, in_doubt: bool) {
        if !cx.state.branches.awaits_catching_up() {
            self.has_neighbours_since = has_neighbours.then(|| self.has_neighbours_since.unwrap_or(cx.now));
            let patience = if in_doubt { CLAIMED_RECORDS_TIMEOUT } else { FIRST_BOAT_DELAY };
            self.has_met_a_boat |= self.has_neighbours_since.is_some_and(|since| cx.now - since >= patience);
        } else if cx.node.neighbours_in_step() > 0 {
            self.note_equal_records();
        }
    }

    /// An order of this run outranks any that the second place may hold for its track.
    pub fn handle_committed(&mut self, entry: &Entry) {
        if matches!(entry.action, AuditAction::Began(_) | AuditAction::Resumed) {
            self.ordered.insert(entry.track);
        }
        if matches!(entry.action, AuditAction::Staged { .. }) {
            self.witnesses.note_stage();
        }
    }

    /// The operator has vouched for shore, for this run.
    pub fn waive_witnesses(&mut self) {
        self.witnesses.waive();
    }

    /// Since when the second place may hold a later order for this track than any that is known.
    pub fn unsure_of(&self, track: TrackName) -> Option<Time> {
        self.unsure_since.filter(|_| !self.ordered.contains(&track))
    }
}
