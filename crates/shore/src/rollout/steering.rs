//! The steps that shore takes by itself.
//!
//! - Only a healthy version goes on to the plan's next stage. One in doubt gets the few more boats that the verdict asks for.
//! - Boats that were held back get the version once their time is up, if it is still healthy.
//! - A stage that passed earlier completes no rollout while it alerts.
//! - Shore takes no step with a paused version, and does not call its rollout complete.

use driftnet_base::Time;
use driftnet_release::{Stage, Version, verdict};

use super::{
    Judging,
    audience::{among, selected},
    case::holdback_is_over,
    settings::{settings, under_way},
};
use crate::{
    context::TrackFacts,
    log::Ending,
    orders::{Picks, Rollout, Step, has_twin},
    recovery::came_after_the_rollout,
    timers::{EXTRA_DRAW_DELAY, STAGE_RETRY_INTERVAL},
};

#[expect(clippy::large_enum_variant, reason = "a move is acted on at once, and never stored")]
pub(crate) enum Move {
    Sign(Step),
    End(Ending),
    LookAgain,
}

impl Judging {
    /// The one step, if any, that the verdict and the plan call for.
    pub fn next_move(&self, track: TrackFacts, rollout: &Rollout) -> Option<Move> {
        if let Some(ending) = cut_short(track, rollout.version) {
            return Some(Move::End(ending));
        }
        if rollout.paused {
            return None;
        }
        let ledger = track.ledger;
        let Some((_, stage)) = ledger.on_trial().filter(|(staged, _)| staged.version == rollout.version)
        else {
            return step_after(track, 0.0).map(Move::Sign);
        };
        let trial = self.trial(stage).filter(|trial| trial.verdict().is_some())?;
        match &trial.answer.verdict {
            verdict::Verdict::Promote if rollout.percent_after(stage.percent).is_none() => {
                (!trial.alerts_since_it_passed()).then_some(Move::End(Ending::Complete))
            }
            _ if !track.may_widen(rollout) || rollout.percent_after(stage.percent).is_none() => None,
            // A verdict from before a `resume` may rest on old reports.
            _ if trial.prospect.next_percent.is_none() => Some(Move::LookAgain),
            verdict::Verdict::Promote => step_after(track, stage.percent).map(Move::Sign),
            verdict::Verdict::TossAgain(widening)
                if trial.wants_more_since.is_some_and(|since| track.cx.now - since >= EXTRA_DRAW_DELAY) =>
            {
                Some(Move::Sign(under_way(track)?.extra_step(widening, stage)))
            }
            _ => None,
        }
    }

    /// The stage that takes in the boats that a version has held back, if that is due.
    pub fn end_of_holdback(&self, track: TrackFacts) -> Option<Step> {
        let is_due = |stage: &&Stage| {
            holdback_is_over(track, stage)
                && !track.state.steering.is_paused(stage.version)
                && self.trial(stage).is_some_and(|trial| is_beyond_doubt(&trial.answer))
        };
        let stage = track.ledger.staged().map(|(_, stage)| stage).find(is_due)?;
        let (mut settings, roster) = (settings(track, stage.version), track.cx.fleet());
        for names in [&mut settings.picks.pin, &mut settings.picks.exclude] {
            Picks::keep(names, &among(&roster, stage), |_| false);
        }
        Some(Step::ending_holdback(stage, &settings))
    }

    /// Whether shore has signed this very step by itself so lately that it must not try again yet.
    pub fn has_just_tried(&self, now: Time, step: &Step) -> bool {
        let attempt = (step.staging.version, step.staging.percent);
        self.attempt.is_some_and(|(last, at)| last == attempt && now - at < STAGE_RETRY_INTERVAL)
    }

    pub fn note_attempt(&mut self, now: Time, step: &Step) {
        self.attempt = Some(((step.staging.version, step.staging.percent), now));
    }
}

/// The stage of the rollout under way that follows `percent`.
pub(crate) fn step_after(track: TrackFacts, percent: f64) -> Option<Step> {
    let rollout = under_way(track)?;
    rollout.step_after(percent, selected(track, rollout.version, &rollout.plan.picks.labels).boats.len())
}

/// Why the rollout of this version cannot go on, whatever its verdict.
fn cut_short(track: TrackFacts, version: Version) -> Option<Ending> {
    let ledger = track.ledger;
    let release = ledger.live().find(|release| release.version == version);
    let Some(release) = release.filter(|release| !came_after_the_rollout(track, release)) else {
        return Some(Ending::RolledBack);
    };
    if has_twin(ledger, release) {
        Some(Ending::Twins)
    } else if ledger.on_trial().is_some_and(|(staged, _)| staged.version > version) {
        Some(Ending::Superseded)
    } else {
        track.cx.second_shore.is_in_charge_of(track.name, version).then_some(Ending::SecondShore)
    }
}

/// Boats that are merely out of contact cast no doubt on a version. Some always are.
fn is_beyond_doubt(answer: &verdict::Finding) -> bool {
    answer.verdict == verdict::Verdict::Promote
        && answer.is_well
        && matches!(answer.alert, None | Some(verdict::Alert::Unheard(_)))
}
