//! The scores of a track's detector, and the reports that tell shore of them.

use driftnet_base::Time;
use driftnet_release::{Diagnosis, Health, Version, Waiting};

use super::{Shared, Track};
use crate::{
    install::Stop,
    reports::{self, Heir, Monitor, Reporter},
};

impl Track {
    /// The `health` command has ended. `metrics` is empty if it failed or hung, and `None` if it could not be run.
    pub fn handle_sample(&mut self, shared: &mut Shared, metrics: Option<&[(&str, f64)]>) {
        let Self { installed, activator, monitor: Some(monitor), .. } = self else { return };
        let Shared { cx, ledger, .. } = shared;
        if let Some(metrics) = metrics {
            if !activator.is_changing() && !monitor.is_probing() {
                self.retries.unscored = metrics.is_empty();
            }
            activator.handle_sample(cx.now, !metrics.is_empty());
        }
        let has_way_back = activator.running().is_some_and(|running| installed.has_way_back(ledger, running));
        let may_leave = has_way_back && activator.held_for(cx.now).is_zero();
        monitor.handle_sample(cx, activator, metrics, may_leave);
    }

    /// Shore has none.
    pub fn monitor(&mut self) -> Option<&mut Monitor> {
        self.monitor.as_mut()
    }

    pub fn in_hand(&self, now: Time) -> Option<Version> {
        self.monitor.as_ref()?.in_hand(now)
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

    /// Whether the boat's reports on this track are alarms.
    pub fn is_unhealthy(&self) -> bool {
        self.reporter.as_ref().is_some_and(Reporter::is_unhealthy)
    }

    /// Takes a sample, and sends a report, if either is due. A boat that has lost the track's label still has its model.
    pub fn review_health(&mut self, shared: &mut Shared, is_unhealthy_on_another_track: bool) {
        let Self { installed, activator, monitor: Some(monitor), reporter: Some(reporter), .. } = self else {
            return;
        };
        let Shared { cx, interfaces, out, ledgers, ledger, gossip, table, router } = shared;
        if self.only_relays {
            let heir = (self.is_inherited && !self.is_the_daemons_own).then(|| Heir {
                may_have: activator.may_have().map(|it| it.version).max().unwrap_or(Version::UNKNOWN),
                has_stop_failed: activator.stop().is_some_and(|it| it != Stop::Confirmed),
            });
            // Unless it tells of a failure, that report clears the boat of every rollback.
            let is_rid = activator.suspicion(cx.now).is_none()
                && !activator.may_have().any(|it| ledger.is_rolled_back(it));
            if is_rid || heir.is_some_and(|it| it.has_stop_failed) {
                reporter.report_as_relay(cx, interfaces.homeward(), ledger, router, heir);
            }
            return monitor.save(cx.now, out);
        }
        reporter.is_unhealthy_on_another_track = is_unhealthy_on_another_track;
        monitor.review(cx, interfaces, out, activator);
        activator.running().into_iter().for_each(|running| reporter.note_running(out, running.version));
        // A report usually waits for the first load, or it would say only that nothing is known to run. But the version
        // on trial may restart the boat before then, time after time.
        let last_ran = installed.last_known_good(ledger);
        let is_on_trial = || ledger.on_trial_for(cx.id).is_some_and(|(release, _)| last_ran == Some(release));
        let is_due = match activator.may_load() {
            _ if self.asking_since.is_some() => true,
            _ if reporter.is_restarting() && Reporter::has_way(cx, interfaces.homeward(), router) => true,
            true => !activator.is_at_first_load(cx.now),
            false => gossip.awake() && is_on_trial(),
        };
        if is_due {
            let mut state = reports::state(cx, ledger, installed, table, activator, monitor);
            state.waiting = self.asking_since.map(|_| Waiting::Shore).or(state.waiting);
            let health = monitor.health(cx.now, activator, last_ran.map(|release| release.version));
            let next = installed.targets(ledger, cx.id).next().map(|release| release.version);
            let bound_for = next.filter(|&next| next != state.newest);
            let health = Health {
                shore_hold: self.shore_hold.confirmed(),
                air_order: cx.obedience,
                bound_for,
                ..health
            };
            reporter.report(cx, interfaces, (ledgers, ledger), router, monitor, (state, health));
        }
    }
}
