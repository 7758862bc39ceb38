//! Faults that need not be the release's doing, and so count only once another lot has them too.
//!
//! Weather does not know the lot, but people do. Someone may reboot the canaries or call them in, and pinned boats may
//! share a power supply. Boats that cannot start `health` may have run short of memory or files as they built the release.

use crate::{
    Case, Evidence, Fault, Measurements, Rule, Runs,
    constants::{
        CONFIRMING_ONE_IN, ENDLESS_AFTER_S, ENDLESS_CRASHES, FEWEST_ACCUSING, LOADING_S, MOST_ADDED,
        REFUTING_SOAKS, SLOTS,
    },
    standing::{Staged, Standings},
};

/// How far the other lots bear an accusation out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Support {
    /// They do, or need not, or there can be none.
    Stands,
    /// There is no later lot yet.
    NeedsALot,
    /// The trouble goes on, and the later lots do not have it.
    Lacking,
    /// The trouble is over, and the later lots are too young to show that they will not have it.
    Fading,
    Refuted,
}

impl Standings<'_> {
    /// `can_draw` says whether shore can draw a fresh lot now.
    pub fn support(&self, evidence: &Evidence, can_draw: impl Fn() -> bool) -> Support {
        let scene = self.scene;
        let accusers: Vec<_> = self.staged.iter().filter(|it| evidence.boats.contains(&it.boat.id)).collect();
        let are_crashes =
            evidence.fault.is_some_and(Fault::is_counted) && accusers.iter().all(|it| self.crashes(it) > 0);
        let is_open = match evidence.fault {
            Some(Fault::Unmeasured) if !scene.is_first_trial() => return Support::Lacking,
            // No rollback brings a dead boat back, so shore risks no more than a few to make sure. The last stage
            // goes on by itself, so there it risks none.
            Some(Fault::Silence) => {
                accusers.len() <= MOST_ADDED
                    && !scene.is_last()
                    && accusers.iter().any(|it| self.outlived_the_load(it))
            }
            fault => are_crashes || fault == Some(Fault::Unmeasured),
        };
        let first = accusers.iter().map(|it| it.stage).min();
        let first = first.filter(|&stage| is_open && !scene.stages[stage].plan.lots.is_extra);
        let (Some(first), Rule::Lots { .. } | Rule::Plain) = (first, evidence.rule) else {
            return Support::Stands;
        };

        let is_pinned = |it: &Staged| scene.stages[it.stage].plan.lots.pinned().any(|id| id == it.boat.id);
        let are_pinned = accusers.iter().all(|it| is_pinned(it));
        let is_later = |it: &&Staged| if are_pinned { !is_pinned(it) } else { it.stage > first };
        let later: Vec<_> = self.present().filter(is_later).collect();
        let earlier: Vec<_> = self.present().filter(|it| it.stage < first).collect();
        let has_it = |it: &&&Staged| {
            evidence.boats.contains(&it.boat.id)
                || it.fall.is_some_and(|fall| fall.subject.fault().is_some())
                || are_crashes && self.crashes(it) > 0
        };
        if [&earlier, &later].iter().any(|lot| lot.iter().filter(has_it).count() >= enough_of(lot.len())) {
            return Support::Stands;
        }
        if later.is_empty() {
            let awaits_the_operator =
                scene.case.is_gated || are_pinned && are_crashes && !self.others.is_empty();
            let endless = accusers.iter().filter(|it| !is_pinned(it) && self.crashes_without_end(it)).count();
            let is_plain = are_crashes
                && (accusers.iter().all(|it| self.crashes_as_it_loads(it)) || 2 * endless > accusers.len());
            return if awaits_the_operator && !is_plain || can_draw() {
                Support::NeedsALot
            } else {
                Support::Stands
            };
        }
        let is_quiet =
            |it: &&&Staged| it.fall.is_none() && it.boat.measurements.is_some_and(|it| it.faults == 0);
        let has_lasted = |it: &&&Staged| {
            it.has_soaked && self.ran_by_now_s(it.boat) >= scene.plan.soak_s.saturating_mul(REFUTING_SOAKS)
        };
        if !are_crashes || 2 * accusers.iter().filter(is_quiet).count() <= accusers.len() {
            Support::Lacking
        } else if later.iter().filter(has_lasted).count() < enough_of(later.len()).min(FEWEST_ACCUSING) {
            Support::Fading
        } else {
            Support::Refuted
        }
    }

    /// How often the boat has crashed since it was staged.
    fn crashes(&self, staged: &Staged) -> u8 {
        let since = staged.boat.measurements.and_then(|it| it.since(self.scene.tag(staged.stage)));
        since.map_or(0, |it| it.crashes)
    }

    /// Whether the boat runs the release for only moments before each crash, or still crashes short of a switch that is
    /// long overdue.
    fn crashes_as_it_loads(&self, staged: &Staged) -> bool {
        let Case { now, in_transit_until, .. } = *self.scene.case;
        match staged.boat.measurements.filter(|_| staged.boat.runs == Runs::This) {
            Some(heard) => heard.ran_s <= LOADING_S * u32::from(self.crashes(staged)),
            None => {
                now.since(in_transit_until.max(self.scene.plan.signed_at)) > self.scene.plan.soak_s
                    && staged.boat.measurements.is_some_and(|it| it.faults != 0)
            }
        }
    }

    /// Whether the boat has gone on crashing for longer than anyone would go on rebooting it.
    fn crashes_without_end(&self, staged: &Staged) -> bool {
        let staged_at = self.scene.stages[staged.stage].plan.signed_at.max(self.scene.case.in_transit_until);
        let crashes = self.crashes(staged);
        // Some of them must be older than the report's slots, or they may be one burst.
        let is_spread =
            |it: &Measurements| (1.0..f64::from(crashes)).contains(&it.faults(it.last(SLOTS as u32)));
        crashes >= ENDLESS_CRASHES
            && staged
                .boat
                .measurements
                .is_some_and(|it| it.until.since(staged_at) >= ENDLESS_AFTER_S && is_spread(it))
    }

    /// Whether the boat's last report has a value that was measured on the release.
    pub fn outlived_the_load(&self, staged: &Staged) -> bool {
        let heard = staged.boat.measurements.filter(|_| staged.boat.runs == Runs::This);
        heard.is_some_and(|it| self.scene.plan.metrics.iter().any(|metric| it.measures(&metric.name)))
    }
}

/// How many boats speak for a lot of this size.
fn enough_of(size: usize) -> usize {
    (size / 2 + 1).min(FEWEST_ACCUSING).max(size / CONFIRMING_ONE_IN)
}
