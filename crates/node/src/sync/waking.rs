//! What a station may do after a start. It cannot tell that its disks are old, so it asks others before it trusts them.
//!
//! A boat that is alone must still run a model, so that wait ends. It need not run a newer one, so that wait does not.

use std::time::Duration;

use driftnet_base::{Time, seconds};

/// How long to listen before trusting that the records agree: the first to answer may know least.
const LISTEN: Duration = seconds(2);
/// How long to listen for a station that differs, before neighbours' signed word will do for shore's.
const LISTEN_BEYOND_WITNESSES: Duration = seconds(5);
/// How long to wait for agreement. A liar can withhold it for ever.
const GIVE_UP: Duration = seconds(20);

pub(crate) struct Waking {
    started: Time,
    first_heard: Option<Time>,
    /// Whether the crew has handed it stages. Their bundle speaks for the fleet where no radio does.
    has_imported: bool,
    phase: Phase,
    /// Whether shore has agreed, or the whole time has passed. A neighbour that agrees may have lost as much.
    is_sure: bool,
    /// Whether [witnesses](super::witnesses) have agreed. That is enough to load a model, but not to move forward.
    is_borne_out: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Listening,
    /// It serves, reports and runs what it has, but no station has borne out its stages.
    Alone,
    Met,
}

impl Waking {
    pub fn new(now: Time) -> Self {
        Self {
            started: now,
            first_heard: None,
            has_imported: false,
            phase: Phase::Listening,
            is_sure: false,
            is_borne_out: false,
        }
    }

    pub fn is_awake(&self) -> bool {
        self.phase >= Phase::Alone
    }

    pub fn is_sure(&self) -> bool {
        self.is_sure
    }

    pub fn may_load(&self) -> bool {
        self.is_sure || self.is_borne_out
    }

    pub fn may_advance(&self) -> bool {
        self.phase == Phase::Met && self.is_sure
    }

    pub fn heard_a_station(&mut self, now: Time) {
        self.first_heard.get_or_insert(now);
    }

    /// For a daemon that takes over from another on a running boat, whose disks are therefore not old.
    pub fn resume(&mut self) {
        self.is_borne_out = true;
        self.phase = self.phase.max(Phase::Alone);
    }

    pub fn note_import(&mut self) {
        self.has_imported = true;
    }

    /// `agrees` says that it has a neighbour, and that none seems to hold a record that it lacks.
    pub fn review(&mut self, now: Time, agrees: bool, hears_shore: bool, has_witnesses: bool) {
        let has_passed = |since: Option<Time>, span| since.is_some_and(|since| now - since >= span);
        let has_given_up = has_passed(Some(self.started), GIVE_UP);
        let agrees = agrees && has_passed(Some(self.started), LISTEN);
        self.is_sure |= agrees && hears_shore || has_given_up;
        self.is_borne_out |=
            agrees && has_witnesses && has_passed(Some(self.started), LISTEN_BEYOND_WITNESSES);
        if agrees || has_passed(self.first_heard, GIVE_UP) || self.has_imported && has_given_up {
            self.phase = Phase::Met;
        } else if has_given_up {
            self.phase = self.phase.max(Phase::Alone);
        }
    }
}
