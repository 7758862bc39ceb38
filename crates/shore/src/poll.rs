//! A check on the boats that shore believes to be well, before it calls a version sick.
//!
//! A boat with no news says nothing. So a relay that passed on the staged boats' alarms in a storm, and dropped
//! the others', would make the weather look like the version. So would a restart, until all have reported.

use driftnet_release::{BoatId, Stamp};

use crate::{Evidence, Membership, Observation, ReportTable};

/// Three in four must say that they are well, which leaves room for a few that are captured or dead.
pub(crate) const ASKED: usize = 12;

pub(crate) struct Poll {
    boats: Vec<BoatId>,
    /// A report that names a later missing-report list was written after the poll began.
    after: Stamp,
}

impl Poll {
    /// It asks the boats that the accusers are compared with. At 100% those are the last stage's, if the accusers
    /// are mostly of the earlier ones.
    pub fn begin(
        observations: &[Observation],
        evidence: &Evidence,
        after: Stamp,
        rng: &mut driftnet_base::Rng,
    ) -> Self {
        let fell_late = evidence.outside == 0 && evidence.proven_fell_later * 2 > evidence.staged.unhealthy;
        let asked = if fell_late { Membership::Newcomer } else { Membership::Outside };
        let seems_well = |observation: &&Observation| {
            observation.membership == asked && !observation.has_left && !observation.is_unhealthy()
        };
        let mut others: Vec<_> = observations.iter().filter(seems_well).collect();
        rng.shuffle(&mut others);
        others.sort_by_key(|observation| observation.heard);
        Self { boats: others.iter().take(ASKED).map(|observation| observation.boat).collect(), after }
    }

    pub fn unanswered(&self, reports: &ReportTable) -> impl Iterator<Item = BoatId> {
        self.boats.iter().copied().filter(|&boat| self.is_well(boat, reports).is_none())
    }

    pub fn has_passed(&self, reports: &ReportTable) -> bool {
        let well = self.boats.iter().filter(|&&boat| self.is_well(boat, reports) == Some(true));
        well.count() * 4 >= self.boats.len() * 3
    }

    fn is_well(&self, boat: BoatId, reports: &ReportTable) -> Option<bool> {
        reports.current(boat).filter(|report| report.stamp > self.after).map(|report| !report.is_unhealthy())
    }
}
