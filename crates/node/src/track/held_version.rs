//! A hold keeps a track on the version that it ran when the hold began. A boat that loses that version, to corruption or
//! with its data folder, returns to it. Only a rollback or a withdrawal gives the hold another version.

use driftnet_base::Time;
use driftnet_release::Version;

use super::{CrewsHold, Shared, Track, highest_start::highest_start};
use crate::{ledger::Ledger, output::Outputs};

impl Track {
    /// Whoever begins a hold expects the version that runs, even if the other kind of hold would return to a newer one.
    pub(super) fn begin_hold(&mut self) {
        let Some(running) = self.activator.running().map(|it| it.version) else { return };
        self.installed.held_on = Some(running);
        (self.hold_began_on, self.lease_began_on) = (Some(running), None);
        self.shore_hold.forget_beginning();
    }

    /// The launcher has already started the daemon's own versions.
    fn start_no_higher_than_held(&mut self, now: Time, out: &mut Outputs, ledger: &Ledger) {
        let crews = CrewsHold { left: self.activator.crews_hold() - now, began_on: self.lease_began_on };
        if !self.activator.has_begun()
            && !self.is_the_daemons_own
            && let Some(highest) = highest_start(now, crews, &self.shore_hold)
        {
            self.installed.pass_over_all_above(out, ledger, highest);
        }
    }

    /// Call before the activator chooses a version.
    pub(super) fn review_held_version(&mut self, Shared { cx, out, ledger, gossip, .. }: &mut Shared) {
        self.start_no_higher_than_held(cx.now, out, ledger);
        let Self { installed, activator, hold_began_on, lease_began_on, .. } = self;
        // The ledger lacks a version that is withdrawn, as it does one whose manifest was lost.
        let is_live = |&version: &Version| {
            let known = installed.all().filter(|it| it.version == version);
            !known.chain(ledger.release(version)).any(|it| ledger.is_rolled_back(it))
        };
        let held_on = installed.held_on.filter(is_live);
        let running = activator.running().map(|it| it.version).filter(is_live);
        installed.held_on = if activator.held_for(cx.now).is_zero() {
            // At a start, the holds may still be on their way from the disks.
            let is_over = activator.may_load() && !gossip.waking.awaits_a_place;
            hold_began_on.take_if(|_| is_over);
            lease_began_on.take_if(|_| is_over);
            held_on.filter(|_| !is_over)
        } else if running.is_some() || activator.stop().is_some() {
            held_on.or_else(|| installed.lost_before(ledger, installed.held_on?)).max(running)
        } else {
            // A version that is rolled back binds the boat to nothing, but shows that the hold is older than the revert.
            installed.held_on
        };
    }
}
