//! Handles a running version that becomes forbidden while its successor is loading. To interrupt would be a step back
//! if the successor has loaded and is only slow to say so. So the load goes on while the fallback is verified, and then
//! for as long as the fallback can spare.

use driftnet_base::Time;
use driftnet_release::Release;

use super::{Activator, Change, Installed, Step, change::verification};
use crate::{install::timers::STOP_AFTER, ledger::Ledger, output::Outputs};

/// A verification that belongs to no change yet.
pub(super) struct Standby {
    pub release: Release,
    pub began: Time,
}

impl Activator {
    /// Begins to verify the fallback, once the load has used up the time that a revert can spare.
    pub(super) fn stand_by(&mut self, now: Time, out: &mut Outputs, ledger: &Ledger, installed: &Installed) {
        if self.standby.is_none()
            && now >= self.verify_again_at
            && self.is_loading_late(now)
            && let Some(fallback) = ready_fallback(ledger, installed)
        {
            self.verifying.push_back(fallback.id());
            out.job(verification(fallback));
            self.standby = Some(Standby { release: fallback.clone(), began: now });
        }
    }

    /// Whether the load must end without waiting for the fallback's verification.
    pub(super) fn is_out_of_time(&self, now: Time, ledger: &Ledger, installed: &Installed) -> bool {
        self.detector.watchdog.elapsed(now).is_some_and(|gone| {
            gone >= STOP_AFTER || gone >= self.speeds.slack() && ready_fallback(ledger, installed).is_none()
        })
    }

    /// If the load is still late, the fallback's change takes its place, and the answer.
    pub(super) fn handle_standby_verified(
        &mut self,
        now: Time,
        out: &mut Outputs,
        ledger: &Ledger,
        installed: &mut Installed,
        release: &Release,
    ) {
        let Some(Standby { began, .. }) = self.standby.take_if(|it| it.release == *release) else { return };
        if ready_fallback(ledger, installed) != Some(release) {
            return;
        }
        // A disk that is quicker than it was leaves more to spare.
        self.speeds.fallback_verification = now - began;
        if self.is_loading_late(now) {
            self.abandon(out, installed);
            self.change = Some(Change::new(began, release, false, Step::Verify));
        }
    }

    fn is_loading_late(&self, now: Time) -> bool {
        self.change.as_ref().is_some_and(|it| it.forward && matches!(it.step, Step::Activate { .. }))
            && self.detector.watchdog.elapsed(now).is_some_and(|gone| gone >= self.speeds.slack())
    }
}

fn ready_fallback<'a>(ledger: &Ledger, installed: &'a Installed) -> Option<&'a Release> {
    installed.last_known_good(ledger).filter(|_| installed.awaited_repair(ledger).is_none())
}
