//! The scores of a track's detector, and the reports that tell shore of them.

use driftnet_base::Time;
use driftnet_release::{Diagnosis, State};

use super::{Shared, Track};
use crate::{
    link::Link,
    reports::{self, Reporter},
    routing::Router,
};

impl Track {
    /// The `health` command has ended, with a score unless it failed or hung.
    pub fn handle_sample(&mut self, now: Time, score: Option<f64>) {
        // A sample that a change of version broke into says nothing about the detector.
        if !self.activator.is_changing() {
            self.retries.unscored = score.is_none();
            self.activator.handle_sample(now, score.is_some());
        }
        if let Some(reporter) = &mut self.reporter {
            reporter.handle_sample(now, &self.activator, score);
        }
    }

    /// The `health` command could not be run.
    pub fn handle_no_sample(&mut self) {
        self.reporter.iter_mut().for_each(|reporter| _ = reporter.end_sample());
    }

    pub fn set_diagnosis(&mut self, diagnosis: Diagnosis) {
        if let Some(reporter) = &mut self.reporter {
            reporter.diagnosis = diagnosis;
        }
    }

    /// Whether the boat keeps restarting, and so may have only moments in which to report.
    pub fn is_in_a_hurry(&self) -> bool {
        self.reporter.as_ref().is_some_and(Reporter::is_in_a_hurry)
    }

    pub fn owes_start_notice(&self, link: &Link, router: &Router) -> bool {
        self.reporter.as_ref().is_some_and(|reporter| reporter.owes_start_notice(link, router))
    }

    /// Takes a sample, and sends a report, if either is due.
    pub fn review_health(&mut self, shared: &mut Shared) {
        let Self { installed, activator, reporter: Some(reporter), .. } = self else { return };
        let Shared { link, out, ledger, gossip, table, router } = shared;
        reporter.sample(link.now, out, ledger, activator);
        // Ahead of any report, since an early one does not say which version the restart was on.
        if reporter.owes_start_notice(link, router) {
            let last_ran = installed.last_known_good(ledger).map(|release| release.version);
            let state = reports::state(link.now, link.id, ledger, installed, table, activator);
            let state = State { running: last_ran, ..state };
            reporter.tell_of_start(link, ledger, state, router);
        }
        // The version on trial may restart the boat before the wait for its first load is over, time after time.
        let is_on_trial = || {
            ledger.on_trial().is_some_and(|(release, _)| installed.last_known_good(ledger) == Some(release))
        };
        let is_early = gossip.awake() && !activator.may_load() && is_on_trial();
        if is_early || activator.may_load() && !activator.is_at_first_load(link.now) {
            let state = reports::state(link.now, link.id, ledger, installed, table, activator);
            reporter.report(link, ledger, state, router, is_early);
        }
    }
}
