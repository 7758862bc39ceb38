//! A rotation can void a stage whose release stands. Shore then signs it again, or the operator gives a new one. A boat that
//! has switched can never measure its baseline again, so it keeps that meanwhile, and leaves it out of its reports.

use driftnet_base::Time;

use super::{Logbook, saved::Baseline};
use crate::{
    Clock,
    measurements::{MOST_BASELINES, SinceStage, Tag},
};

impl Logbook {
    /// Takes the time of every stage that stands, even if its release is rolled back. Once there has been a rotation, call
    /// it before each [`follow`](Self::follow).
    pub fn note_standing(&mut self, stages: impl IntoIterator<Item = Clock>) {
        self.saved.baselines.iter_mut().for_each(|it| it.is_voided = true);
        for signed_at in stages {
            let tags = [Tag::of_stage, Tag::of_usual, Tag::of_put_off].map(|of| of(signed_at));
            self.saved.baselines.iter_mut().for_each(|it| it.is_voided &= !tags.contains(&it.stage));
        }
    }

    /// The baselines that a report has.
    pub(super) fn standing_baselines(&self) -> impl Iterator<Item = &Baseline> {
        self.saved.baselines.iter().filter(|it| !it.is_voided)
    }

    /// For a new stage of a release that the boat took under a voided one. Its controls measure in today's weather, so shore
    /// is told that this baseline is not like theirs.
    pub(super) fn inherited_baseline(
        &self,
        now: Time,
        signed_at: Clock,
        known: &[Baseline],
    ) -> Option<Baseline> {
        let staging = self.role.stagings.iter().find(|it| it.signed_at == signed_at)?;
        let version = Some(staging.version).filter(|&it| Some(it) <= self.saved.version);
        let before = voided(known).filter(|it| it.version < version && !it.means.is_empty());
        let old = before.max_by_key(|it| (it.version, it.means.len()))?;
        Some(Baseline {
            means: old.means.clone(),
            samples: old.samples,
            version: old.version,
            minutes_late: SinceStage::ANOTHER_VERSION,
            is_open: false,
            ..Baseline::open(signed_at, self.clock.at(now), old.had_faults)
        })
    }

    /// Call as the boat leaves this version. A baseline from before it was kept only to judge it by.
    pub(super) fn forget_voided_before(&mut self, left: u64) {
        self.saved.baselines.retain(|it| !it.is_voided || it.version >= Some(left));
    }
}

/// Those that were voided last come first.
pub(super) fn voided(baselines: &[Baseline]) -> impl Iterator<Item = &Baseline> {
    baselines.iter().filter(|it| it.is_voided).take(MOST_BASELINES)
}
