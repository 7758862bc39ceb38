//! Fresh scores from the boats outside a stage, for a promotion that follows a change in the weather.
//!
//! A boat with no news reports every ten minutes, and one that is cut off not at all. So the scores that the staged boats
//! are compared with may be a storm's, long after it. If the weather may have changed, shore asks some of the other
//! boats, and the stage waits for as long as they do not answer.

use std::time::Duration;

use driftnet_base::Time;
use driftnet_release::{BoatId, Watch};

use crate::{
    Heard, Membership, Observation,
    poll::ASKED,
    rules::LIARS,
    silence::ASK_AFTER,
    verdict::{FLOODED, SECOND_LOOK},
};

#[derive(Clone, Default)]
pub(crate) struct OtherBoats {
    /// The weather may have changed, at this stage or at the one that it widens.
    pub are_needed: bool,
    /// Since when nothing else has held the stage.
    passes_since: Option<Time>,
    /// When enough of them were last found to have answered, and how old an answer could then be.
    answered: Option<(Time, Duration)>,
    /// Those that should report.
    pub asking: Vec<BoatId>,
}

impl OtherBoats {
    /// Shore chooses whom to ask, so that a few liars cannot answer for all by being the first.
    pub fn look(&mut self, now: Time, watch: Watch, observations: &[Observation]) {
        self.asking.clear();
        if !self.are_needed {
            return;
        }
        let others = || observations.iter().filter(|it| it.membership == Membership::Outside && !it.has_left);
        let has_score = |it: &Observation| it.report.is_some_and(|(_, health)| health.score.is_some());
        let in_touch: Vec<_> = others().filter(|it| it.heard == Heard::Lately && has_score(it)).collect();
        let called = in_touch.iter().step_by(in_touch.len().div_ceil(ASKED).max(1));
        let quorum = called.len().div_ceil(2).max(others().count().div_ceil(2).min(LIARS + 1));
        let waited = self.passes_since.map_or(Duration::ZERO, |since| now - since);
        let limit = (SECOND_LOOK.min(watch.soak() / 2) + waited).min(FLOODED);
        if called.clone().filter(|it| it.quiet <= limit).count() >= quorum {
            self.answered = Some((now, limit));
        }
        if self.passes_since.is_some() {
            self.asking.extend(called.filter(|it| it.quiet > limit.min(ASK_AFTER)).map(|it| it.boat));
        }
    }

    /// The fleet without the other boats that were last heard before those answers. `None` if there are no such boats.
    pub fn without_old_scores(&self, now: Time, observations: &[Observation]) -> Option<Vec<Observation>> {
        let limit = self.answered.map(|(at, limit)| now - at + limit)?;
        let is_old = |it: &Observation| it.membership == Membership::Outside && it.quiet > limit;
        let fresh = |it: &Observation| Observation { report: it.report.filter(|_| !is_old(it)), ..*it };
        observations.iter().any(is_old).then(|| observations.iter().map(fresh).collect())
    }

    /// Whether a stage that `passes` on all other counts must wait for them.
    pub fn are_awaited(&mut self, now: Time, passes: bool) -> bool {
        self.passes_since = passes.then(|| self.passes_since.unwrap_or(now));
        passes && self.are_needed && self.answered.is_none_or(|(at, _)| at < now)
    }
}
