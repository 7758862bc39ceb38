//! A boat's side of the verdict: what it has measured, and when shore needs to hear of it.

use std::time::Duration;

use driftnet_base::{BoatId, Time};
use serde::{Deserialize, Serialize};

use crate::{Clock, Measurements, Stage};

pub struct Logbook {}

/// What a restart must not cost a boat: under 300 bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Saved {}

/// What a boat knows of the air.
#[derive(Clone, Copy, Debug, Default)]
pub struct Radio {
    /// Whether shore's latest list wants this boat's reports.
    pub is_asked: bool,
    /// Whether a delta is moving nearby.
    pub is_busy: bool,
}

/// How much a verdict may depend on a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A staged boat has got worse.
    Alarm,
    /// The boat is in a watched group, or shore has asked for it.
    Watched,
    /// Any other change in its scores.
    News,
}

#[expect(unused_variables)]
impl Logbook {
    /// `sample_every` is how often `health` runs, if the detector has that command.
    pub fn new(now: Time, boat: BoatId, sample_every: Option<Duration>, saved: Saved) -> Self {
        todo!()
    }

    /// Takes shore's time from a signed list, when the list is first heard.
    pub fn set_clock(&mut self, now: Time, clock: Clock) {
        todo!()
    }

    /// Takes the stages of each live release, oldest release first. Call it at the start, and when they change.
    pub fn follow(&mut self, now: Time, releases: &[&[Stage]]) {
        todo!()
    }

    /// The detector has loaded the version with this number: at a start, or by a switch in either direction.
    pub fn note_load(&mut self, now: Time, version: u64) {
        todo!()
    }

    /// One run of `health`, with every metric that it printed.
    pub fn note_sample(&mut self, now: Time, values: &[(&str, f64)]) {
        todo!()
    }

    /// One run of `health` that failed, or printed nothing that could be read.
    pub fn note_failed_sample(&mut self, now: Time) {
        todo!()
    }

    /// The last start did not end in an orderly way. Call it once, after [`new`](Self::new).
    pub fn note_crash(&mut self, now: Time) {
        todo!()
    }

    /// Begins the soak again, because the operator has ordered a retry.
    pub fn note_retry(&mut self, now: Time) {
        todo!()
    }

    /// Whether a report should leave now. The answer changes only at a call that notes something, or at `next_wake`.
    pub fn report_due(&self, now: Time, radio: Radio) -> Option<Urgency> {
        todo!()
    }

    /// The next moment after `now` at which a report may fall due.
    pub fn next_wake(&self, now: Time, radio: Radio) -> Time {
        todo!()
    }

    /// `last_heard` says when the boat's own radio last heard another boat, if it has since its start.
    pub fn measurements(&self, now: Time, last_heard: impl Fn(BoatId) -> Option<Time>) -> Measurements {
        todo!()
    }

    /// The boats that [`measurements`](Self::measurements) may ask `last_heard` about.
    pub fn group_mates(&self) -> &[BoatId] {
        todo!()
    }

    /// A report has left, for whatever reason.
    pub fn note_reported(&mut self, now: Time) {
        todo!()
    }

    /// What to write to the disk, if that has changed in a way that matters since the last call.
    pub fn take_unsaved(&mut self, now: Time) -> Option<Saved> {
        todo!()
    }
}
