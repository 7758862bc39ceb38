//! The first load after a start. The disk may be an old copy that lacks some rollbacks, so the detector is left alone
//! until the boat has compared records with its neighbours. Only a forbidden model cuts that wait short.

use std::time::Duration;

use driftnet_base::Time;

use super::{Activator, SUSPICIOUS_TRIES, speeds::Speeds};
use crate::{
    install::timers::{FIRST_LOAD, LAST_CHANCE, LOADED_BY, USUAL_WAKING, VERIFICATION_GAP, WAKING_TIMEOUT},
    ledger::Ledger,
};

#[derive(Default)]
pub(super) struct Startup {
    pub began: Time,
    /// When the boat became sure of its records.
    woke_at: Option<Time>,
    /// Whether the boat has heard another station since the start.
    has_company: bool,
    /// Whether shore may be about to tell the boat what no boat in range knows.
    may_be_in_a_fade: bool,
    /// Until when the boat counts as still getting amendments that it had missed.
    amending_until: Time,
    /// Whether an earlier run may have spent some of this revert's time.
    is_resumed: bool,
    /// Whether the daemon has started into a revert, after several runs that may each have ended while the fallback waited.
    keeps_restarting: bool,
}

impl Startup {
    pub fn new(now: Time) -> Self {
        Self { began: now, ..Self::default() }
    }

    pub fn has_just_woken(&self, now: Time) -> bool {
        self.woke_at.is_some_and(|at| now - at < FIRST_LOAD)
    }

    /// A `stop` that is owed before any neighbour has been heard was also owed by an earlier run.
    pub fn note_owed_stop(&mut self) {
        self.is_resumed |= !self.has_company;
    }

    /// Whether a fallback should wait for more records. A boat whose disks were old hears one rollback after another, and
    /// its fallback's may be next. A neighbour that agrees may have lost as much, and a boat that has heard none need not be alone.
    pub fn is_catching_up(&self, now: Time, reverting_for: Duration, speeds: &Speeds) -> bool {
        let uptime = now - self.began;
        let verifying = VERIFICATION_GAP + speeds.last_verification;
        // A slow detector cuts the wait short, or `stop` would interrupt its load.
        let usual_wait =
            LOADED_BY.saturating_sub(verifying + speeds.slowest_load).clamp(USUAL_WAKING, WAKING_TIMEOUT);
        let has_time_to_spare =
            !self.is_resumed && uptime + verifying + speeds.slowest_load.max(LAST_CHANCE) <= LOADED_BY;
        self.woke_at.is_none()
            && !self.keeps_restarting
            && (self.has_company || uptime < USUAL_WAKING)
            && (reverting_for < usual_wait
                || now < self.amending_until
                || self.may_be_in_a_fade && has_time_to_spare)
    }
}

impl Activator {
    pub fn wake(&mut self, now: Time, is_sure: bool) {
        self.startup.woke_at = self.startup.woke_at.or(is_sure.then_some(now));
    }

    /// Whether the boat is sure enough of its records to load a model.
    pub fn may_load(&self) -> bool {
        self.startup.woke_at.is_some()
    }

    /// Whether the first load cannot wait until the boat is sure of its records, because the detector may have a
    /// forbidden model or has been stopped for one. If that model is only suspected, the neighbours are asked for a
    /// moment first.
    pub(super) fn must_load_early(&self, now: Time) -> bool {
        match self.detector.suspected_for(now) {
            Some(elapsed) => elapsed >= USUAL_WAKING,
            None if self.detector.is_reverting() || !self.detector.watchdog.is_idle() => true,
            None => self.stop().is_some() && now - self.startup.began >= USUAL_WAKING,
        }
    }

    /// Whether the first load has only just begun. A report would then merely say that nothing is known to run.
    pub fn is_at_first_load(&self, now: Time) -> bool {
        self.chosen.is_none()
            && self.is_changing()
            && self.stop().is_none()
            && self.startup.has_just_woken(now)
    }

    /// Call this for each record that the data folder lacked at the start, and that may forbid a version. Also call it at a
    /// start, if an earlier run had such a record and loaded nothing after it.
    pub fn suspect(&mut self, now: Time, ledger: &Ledger) {
        if !self.boat.is_shore() && self.detector.suspect(now, ledger) {
            self.waits.fall_back_at = now;
        }
    }

    /// How long a `stop` has been owed for a rolled-back version. The daemon saves this for its next run.
    pub fn suspicion(&self, now: Time) -> Option<Duration> {
        self.detector.suspicion(now)
    }

    pub fn resume_suspicion(&mut self, spent: Duration) {
        self.detector.resume_suspicion(spent);
        self.startup.is_resumed |= !spent.is_zero();
    }

    /// `short` runs of the daemon in a row ended early before this one.
    pub fn resume_starts(&mut self, short: u32) {
        self.startup.keeps_restarting = short >= SUSPICIOUS_TRIES.into() && self.detector.is_reverting();
    }

    pub fn resume_slowest_load(&mut self, took: Duration) {
        self.speeds.slowest_load = took;
    }

    /// `at` is when the last missed amendment came, while the boat is catching up. The rollback of its own version may be
    /// behind the next. So a mere suspicion goes on waiting, and is ended by `stop` if need be. A revert does not wait.
    pub fn note_amendment(&mut self, at: Option<Time>) {
        self.startup.amending_until =
            at.filter(|_| !self.detector.is_reverting()).map_or(Time(0), |at| at + WAKING_TIMEOUT);
    }

    pub fn note_fade(&mut self, is_possible: bool) {
        self.startup.may_be_in_a_fade = is_possible;
    }

    pub fn note_company(&mut self) {
        self.startup.has_company = true;
    }
}
