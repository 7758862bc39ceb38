//! Copies to shore's second place each model that shore keeps without its delta, and back if the data folder loses it.
//!
//! The deltas there lead on from those models, so either place alone can build every version that shore keeps.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::Time;
use driftnet_release::{Release, ReleaseId};
use driftnet_store::{Job, JobError, SpareModel};

use super::Node;
use crate::timers;

#[derive(Default)]
pub(super) struct ModelChecks(BTreeMap<ReleaseId, Check>);

/// The last job about a model, and when the next is due if the model stays as it is.
struct Check {
    outcome: Outcome,
    wait: Duration,
    again_at: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    CopiedUpTo(u16),
    Copied,
    NotCopied,
    Restored,
    NotRestored,
}

impl ModelChecks {
    /// Call when the second place may have lost its copies.
    pub fn doubt(&mut self) {
        self.0.retain(|_, check| !matches!(check.outcome, Outcome::Copied | Outcome::CopiedUpTo(_)));
    }

    fn outcome(&self, model: &Release) -> Option<Outcome> {
        self.0.get(&model.id()).map(|check| check.outcome)
    }

    fn rests_after(&self, now: Time, model: &Release, outcomes: [Outcome; 2]) -> bool {
        self.0.get(&model.id()).is_some_and(|check| now < check.again_at && outcomes.contains(&check.outcome))
    }

    fn note(&mut self, now: Time, model: &Release, outcome: Outcome) {
        let last = self.0.get(&model.id()).filter(|last| last.outcome != Outcome::Copied);
        let last = last.map_or(Duration::ZERO, |last| last.wait);
        let wait = match outcome {
            Outcome::Copied => timers::OLD_SPARE_CHECK_INTERVAL,
            Outcome::CopiedUpTo(_) => last,
            _ => (2 * last).clamp(timers::SPARE_RETRY, timers::OLD_SPARE_CHECK_INTERVAL),
        };
        self.0.insert(model.id(), Check { outcome, wait, again_at: now + wait });
    }
}

impl Node {
    pub(super) fn next_model_to_restore(&self) -> Option<Job> {
        let mut lacking =
            self.tracks_with_ledgers().flat_map(|(track, ledger)| track.models_to_restore(ledger));
        let tried = [Outcome::Restored, Outcome::NotRestored];
        lacking
            .find(|it| !self.spares.models.rests_after(self.cx.now, it, tried))
            .cloned()
            .map(Job::RestoreModel)
    }

    pub(super) fn next_model_to_spare(&self) -> Option<Job> {
        let (checks, tried) = (&self.spares.models, [Outcome::Copied, Outcome::NotCopied]);
        self.tracks_with_ledgers().find_map(|(track, ledger)| {
            let mut at_hand = track.models_to_spare(ledger);
            at_hand.retain(|model| self.has_at_hand(model));
            let mut built = at_hand.iter().copied().filter(|model| track.installed().has(model));
            let release = built.find(|model| !checks.rests_after(self.cx.now, model, tried))?;
            Some(Job::SpareModel(SpareModel {
                release: release.clone(),
                first_block: if let Some(Outcome::CopiedUpTo(next)) = checks.outcome(release) {
                    next
                } else {
                    0
                },
                is_last: at_hand
                    .iter()
                    .all(|&it| it == release || checks.outcome(it) == Some(Outcome::Copied)),
                kept: at_hand.into_iter().chain(track.models_to_restore(ledger)).cloned().collect(),
                newest: ledger.releases()[0].version,
            }))
        })
    }

    pub(super) fn handle_model_spared(&mut self, model: &Release, result: Result<Option<u16>, JobError>) {
        let outcome =
            result.map_or(Outcome::NotCopied, |next| next.map_or(Outcome::Copied, Outcome::CopiedUpTo));
        self.end_job_on(model, outcome);
    }

    pub(super) fn handle_model_restored(&mut self, model: &Release, result: Result<(), JobError>) {
        if result.is_ok() {
            self.with_track(model.track(), |track, shared| track.handle_restored(shared, model));
            self.review_at = self.cx.now;
        }
        self.end_job_on(model, if result.is_ok() { Outcome::Restored } else { Outcome::NotRestored });
    }

    fn end_job_on(&mut self, model: &Release, outcome: Outcome) {
        self.spares.models.note(self.cx.now, model, outcome);
        self.spares.is_busy = false;
        self.review_spares();
    }
}
