//! What a station may do after a start. A station cannot tell that its disks are old, so it asks others before it
//! trusts them.
//!
//! A boat that is alone must still run a model, so its wait to load one has a timeout. Its wait to move to a newer one
//! has none. Each amendment that it had missed begins the timeout again, up to a bound: that proves that the boat is
//! behind, and a rollback may be among the records that it cannot verify yet.

use driftnet_base::Time;
use driftnet_release::TrackName;

use super::timers;

pub(crate) struct Waking {
    started: Time,
    first_heard: Option<Time>,
    amended_at: Option<Time>,
    /// Whether the crew has imported stages. Their bundle speaks for the fleet where no radio does.
    has_imported: bool,
    phase: WakePhase,
    /// Whether shore has agreed, or the whole time has passed. A neighbour that agrees may have lost as much.
    is_sure: bool,
    /// Whether [witnesses](super::witnesses) have agreed. That is enough to load a model, but not to move forward.
    is_borne_out: bool,
    /// Whether the second place has yet to be read. It may have a rollback or a hold that the data folder lacks.
    pub awaits_a_place: bool,
    /// The tracks that the driver keeps from moving forward, while the program or config that was started is unproven.
    pub barred: Vec<TrackName>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum WakePhase {
    Listening,
    /// The station serves, reports and runs what it has, but no other has confirmed its stages.
    Alone,
    Met,
}

impl Waking {
    pub fn new(now: Time) -> Self {
        Self {
            started: now,
            first_heard: None,
            amended_at: None,
            has_imported: false,
            phase: WakePhase::Listening,
            is_sure: false,
            is_borne_out: false,
            awaits_a_place: false,
            barred: Vec::new(),
        }
    }

    pub fn is_awake(&self) -> bool {
        self.phase >= WakePhase::Alone
    }

    pub fn is_sure(&self) -> bool {
        self.is_sure
    }

    pub fn may_load(&self) -> bool {
        self.is_sure || self.is_borne_out
    }

    pub fn may_advance(&self) -> bool {
        self.phase == WakePhase::Met && self.is_sure && !self.awaits_a_place
    }

    /// Whether a station, or the crew's bundle, has had its chance to tell of what this boat has missed.
    pub fn has_met_a_station(&self) -> bool {
        self.phase == WakePhase::Met
    }

    pub fn heard_a_station(&mut self, now: Time) {
        self.first_heard.get_or_insert(now);
    }

    /// For a daemon that takes over from another on a running boat, whose disks are therefore not old.
    pub fn resume(&mut self) {
        self.is_borne_out = true;
        self.phase = self.phase.max(WakePhase::Alone);
    }

    pub fn note_amendment(&mut self, now: Time) {
        self.amended_at = Some(now);
    }

    /// When the last amendment came, unless the time for catching up is over.
    pub fn amended_at(&self, now: Time) -> Option<Time> {
        self.amended_at.filter(|_| now - self.started < timers::MAX_CATCHING_UP)
    }

    pub fn note_import(&mut self) {
        self.has_imported = true;
    }

    /// `agrees` says that the station has a neighbour, and that none seems to hold a record that it lacks.
    pub fn review(&mut self, now: Time, agrees: bool, hears_shore: bool, has_witnesses: bool) {
        let has_passed = |since: Option<Time>, span| since.is_some_and(|since| now - since >= span);
        let has_given_up = has_passed(Some(self.started), timers::AGREEMENT_TIMEOUT);
        let agrees = agrees && has_passed(Some(self.started), timers::LISTEN_TIME);
        let is_catching_up =
            !agrees && self.amended_at(now).is_some_and(|at| now - at < timers::AGREEMENT_TIMEOUT);
        self.is_sure |= agrees && hears_shore || has_given_up && !is_catching_up;
        self.is_borne_out |=
            agrees && has_witnesses && has_passed(Some(self.started), timers::WITNESS_LISTEN_TIME);
        if agrees
            || has_passed(self.first_heard, timers::AGREEMENT_TIMEOUT)
            || self.has_imported && has_given_up
        {
            self.phase = WakePhase::Met;
        } else if has_given_up {
            self.phase = self.phase.max(WakePhase::Alone);
        }
    }
}
