//! A disk whose writes hang is treated as one that refuses them, while a forbidden model must be got off.
//!
//! The write is still queued, and is answered one day. Until then every later one of its kind would only wait behind it.

use driftnet_base::Time;
use driftnet_release::Release;
use driftnet_store::{JobError, Mark};

use super::{Activator, Change, Installed, LoadState, Step};
use crate::{install::timers::WRITE_TIMEOUT, output::Outputs};

/// The writes that are still queued, and that no change waits for any more.
#[derive(Default)]
pub(super) struct HungWrites {
    pub swaps: u32,
    marks: u32,
    /// The last hung swap, or the last hung mark, has just been answered, so a fallback need not wait to try its swap
    /// again.
    pub has_just_ended: bool,
}

impl Activator {
    pub(super) fn leave_overdue_write(&mut self, now: Time, out: &mut Outputs, installed: &mut Installed) {
        if let Some(Change { release, forward: false, step: Step::Mark, step_began, .. }) = &self.change
            && now - *step_began >= WRITE_TIMEOUT
        {
            // The detector has confirmed a version that had loaded before, and no disk need say so.
            self.chosen = Some(release.clone());
        }
        let is_armed = !self.detector.watchdog.is_idle();
        let is_overdue = |change: &mut Change| {
            is_armed
                && !change.step.can_be_abandoned()
                && !change.waits_for_swap
                && now - change.step_began >= WRITE_TIMEOUT
        };
        let Some(change) = self.change.take_if(is_overdue) else { return };
        if change.step == Step::Mark {
            self.hung.marks += 1;
            installed.mark(&change.release, Mark::Loaded);
            self.finish(now, out, change.release, LoadState::Unmarked);
            self.waits.fall_back_at = now;
            return;
        }
        self.hung.swaps += 1;
        if !change.forward {
            self.begin_step(now, out, change, Step::Activate { swapped: false });
        }
    }

    /// Takes the answer to any swap or `Loaded` mark, and returns whether its change has given up waiting for it. The
    /// answers of each kind come in order.
    pub fn is_answered_late(
        &mut self,
        out: &mut Outputs,
        swapped: Option<&Release>,
        result: &Result<(), JobError>,
    ) -> bool {
        let overdue = if swapped.is_some() { &mut self.hung.swaps } else { &mut self.hung.marks };
        let Some(left) = overdue.checked_sub(1) else { return false };
        *overdue = left;
        self.hung.has_just_ended = left == 0;
        match (result, swapped) {
            (Err(error), _) => out.disk_error(error),
            (Ok(()), Some(release)) if !self.has_swap_queued() => self.detector.handle_swapped(release),
            (Ok(()), _) => {}
        }
        true
    }

    pub(super) fn has_overdue_write(&self) -> bool {
        self.hung.swaps + self.hung.marks > 0
    }

    pub(super) fn has_swap_queued(&self) -> bool {
        self.hung.swaps > 0 || self.change.as_ref().is_some_and(|change| change.step == Step::Swap)
    }
}
