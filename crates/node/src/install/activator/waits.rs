//! When a change may begin. A fallback waits only after a failure. A move forward also waits for a hold to end, for the
//! neighbours' records, and if its version may be what keeps ending the daemon.

use std::time::Duration;

use driftnet_base::Time;

use crate::{
    install::timers::{CHANGE_RETRY, CLAIM_TIMEOUT, CRASH_LOOP_DELAY, REPAIR_TIMEOUT},
    wire::Digest,
};

/// A version that was being loaded when this many runs of the daemon ended may be what ends them, and is put off.
/// The version is never given up, because the cause may as well be a bad battery.
pub(crate) const SUSPICIOUS_TRIES: u8 = 3;

#[derive(Default)]
pub(super) struct Waits {
    /// The earliest time for another try at falling back.
    pub fall_back_at: Time,
    /// The earliest time for another try at moving forward.
    pub advance_at: Time,
    /// The ends of the crew's hold and of shore's.
    pub held_until: Time,
    pub held_by_shore_until: Time,
    /// Since when there has been a version to move forward to.
    pub ready_since: Option<Time>,
    /// Since when the version to fall back to has been awaiting its repair.
    pub repair_since: Option<Time>,
    /// Whether a neighbour claims to hold a record that this boat lacks.
    in_doubt: bool,
    claims: Vec<Digest>,
    /// Those two as they were when `may_switch` last said no, until the wait for claimed records has begun again.
    outlasted: Option<(bool, Vec<Digest>)>,
    /// Whether new rollbacks have just arrived, so that more may be missing.
    pub is_behind: bool,
    /// What the move forward that is under way has left of its wait for claimed records.
    doubt_left: Duration,
    /// When that remainder ends, once the move has begun to use it.
    doubt_ends: Option<Time>,
    /// Tries that have failed since the detector last loaded a version.
    pub failures: u32,
    /// Moves forward in a row whose command did not run.
    pub unanswered: u32,
}

impl Waits {
    pub fn is_repair_overdue(&self, now: Time) -> bool {
        self.repair_since.is_some_and(|since| now - since >= REPAIR_TIMEOUT)
    }

    /// A boat may wait for a safe moment for days, in which it can meet a station that knows of a rollback. So a new doubt
    /// begins the wait for claimed records again, though only once between two askings. One that has been waited out does not.
    pub fn note_doubt(&mut self, in_doubt: bool, claims: &[Digest]) {
        self.in_doubt = in_doubt;
        claims.clone_into(&mut self.claims);
        let is_new = |(was_in_doubt, known): &mut (bool, Vec<Digest>)| {
            in_doubt && (!*was_in_doubt || claims.iter().any(|claim| !known.contains(claim)))
        };
        if self.outlasted.take_if(is_new).is_some() {
            (self.ready_since, self.doubt_left, self.doubt_ends) = (None, CLAIM_TIMEOUT, None);
        }
    }

    /// `may_switch` has not said yes.
    pub fn note_no(&mut self) {
        self.outlasted = Some((self.in_doubt, self.claims.clone()));
    }

    /// Counts a failure, and returns when to try again.
    pub fn after_failure(&mut self, now: Time) -> Time {
        self.failures += 1;
        now + CHANGE_RETRY.after(self.failures - 1)
    }

    /// A command of a move forward did not run.
    pub fn note_unanswered(&mut self, now: Time) {
        self.advance_at = now + CHANGE_RETRY.after(self.unanswered);
        self.unanswered += 1;
    }

    /// Call this while a version is ready and no hold is on. `tries` runs of the daemon ended as they loaded that version,
    /// and this run began at `started`.
    pub fn may_advance(&mut self, now: Time, started: Time, tries: u8) -> bool {
        let waited = now - *self.ready_since.get_or_insert(now);
        let put_off = tries.checked_sub(SUSPICIOUS_TRIES).map(|more| CRASH_LOOP_DELAY.after(more.into()));
        let due = self.advance_at.max(started + put_off.unwrap_or_default());
        self.doubt_left = CLAIM_TIMEOUT.saturating_sub(waited);
        self.doubt_ends = None;
        now >= due && !self.is_behind && (!self.in_doubt || waited >= CLAIM_TIMEOUT)
    }

    /// `check` may take minutes, in which the boat can come within range of a station that knows more.
    pub fn may_swap(&mut self, now: Time) -> bool {
        (!self.in_doubt || now >= *self.doubt_ends.get_or_insert(now + self.doubt_left)) && !self.is_behind
    }
}
