//! What a promotion needs besides a soak: fresh word from each stage, and scores no worse than the other boats'.
//!
//! Both are there because a boat can judge only itself. One that the version has killed raises no alarm, and neither
//! does one whose baseline was as low as its score is now.

use std::time::Duration;

use driftnet_base::seconds;
use driftnet_release::{BoatId, Score, Version, Watch};

use crate::{
    Heard, LATELY, Membership, Observation,
    evidence::median,
    rules::{DURING_SOAK, LIARS, excused},
    silence::ASK_AFTER,
    tally::Tally,
};

/// A report is fresh for this long, so a boat has as long again to answer once it is asked.
const FRESH: Duration = seconds(2 * ASK_AFTER.as_secs());
/// The most boats of one stage that are called. Of a sample, one in `OF_A_SAMPLE` may be missing, to allow for chance.
const CALLED: usize = 32;
const OF_A_SAMPLE: usize = 3;
/// Boats differ anyway by this many median deviations, which is two standard ones.
const DEVIATIONS: f64 = 3.0;

/// Whether the boats of each stage are still there.
#[derive(Default)]
pub(crate) struct RollCall {
    /// The boats that have not answered, of the stages that lack a quorum.
    pub absent: Vec<BoatId>,
    /// Those that should report, or they will soon count as absent.
    pub asking: Vec<BoatId>,
}

impl RollCall {
    /// For a stage that began this long `ago`. The earlier stages must have been heard since.
    pub fn before_promotion(
        version: Version,
        watch: Watch,
        observations: &[Observation],
        ago: Duration,
    ) -> Self {
        let mut call = Self::default();
        for stage in [Membership::Canary, Membership::Earlier, Membership::Newcomer] {
            let is_new = stage == Membership::Newcomer;
            let has_soaked = |it: &Observation| it.has_covered(version, watch);
            // The soak has its own rule for newcomers that have not covered it.
            let is_called = |it: &&Observation| it.membership == stage && (!is_new || has_soaked(it));
            let boats: Vec<_> = observations.iter().filter(is_called).collect();
            let called: Vec<_> = boats.iter().step_by(boats.len().div_ceil(CALLED).max(1)).collect();
            let limit = if is_new { FRESH } else { FRESH.min(ago) };
            let unheard = |limit| called.iter().filter(move |it| it.quiet > limit);
            // Those that never soaked were excused when their stage passed.
            let long_gone = unheard(limit).filter(|it| !has_soaked(it)).count().min(LIARS);
            let margin =
                if called.len() < boats.len() { called.len() / OF_A_SAMPLE } else { excused(boats.len()) };
            if unheard(limit).count() > margin.max(long_gone).max(1).min(called.len().saturating_sub(1)) {
                call.absent.extend(unheard(limit).map(|it| it.boat));
            }
            call.asking.extend(unheard(limit.min(ASK_AFTER)).map(|it| it.boat));
        }
        call
    }

    /// With no stage left to sign, shore asks nobody, and notices only if most of the canaries are gone. Their silence is
    /// counted up to the last word from any boat, since it may be shore that is cut off. It has `looked` for this long.
    pub fn afterwards(observations: &[Observation], looked: Duration) -> Self {
        let canaries = observations.iter().filter(|it| it.membership == Membership::Canary);
        let last_word = observations.iter().map(|it| it.quiet).min().unwrap_or_default();
        let is_gone = |it: &&Observation| {
            let quiet = if it.report.is_some() { it.quiet } else { looked };
            !it.has_left && quiet.saturating_sub(last_word) >= LATELY
        };
        let absent: Vec<_> = canaries.clone().filter(is_gone).map(|it| it.boat).collect();
        let are_most = absent.len() > LIARS && absent.len() * 2 > canaries.count();
        Self { absent: if are_most { absent } else { Vec::new() }, asking: Vec::new() }
    }
}

/// Some staged boats are unhealthy, and another may be about to be, or to be again.
pub(crate) fn more_may_fall(version: Version, watch: Watch, observations: &[Observation]) -> bool {
    let staged = || observations.iter().filter(|it| it.is_staged() && it.runs(version));
    let is_sagging = |it: &Observation| it.report.is_some_and(|(_, health)| watch.is_sagging(&health));
    staged().any(Observation::is_unhealthy) && staged().any(is_sagging)
}

/// Some boat has just been heard, so it is not shore that is cut off.
pub(crate) fn reports_get_through(observations: &[Observation]) -> bool {
    observations.iter().any(|it| it.quiet < ASK_AFTER)
}

/// How the scores of the staged boats that have soaked, and say that they are well, stand to the other boats'. At 100% the
/// others are the earlier stages.
pub(crate) struct Comparison {
    /// Those that are a drop below the others' median.
    staged: Tally,
    others: Tally,
    /// Those that are also further below it than boats differ anyway.
    far: Tally,
    /// Those that are half as far below, or unhealthy.
    half_as_far: Tally,
}

impl Comparison {
    pub fn of(version: Version, watch: Watch, observations: &[Observation]) -> Option<Self> {
        let is_last = observations.iter().all(|it| it.membership != Membership::Outside);
        let is_judged =
            |it: &&Observation| if is_last { it.membership == Membership::Newcomer } else { it.is_staged() };
        let score = |it: &Observation| it.report.filter(|_| it.heard == Heard::Lately)?.1.score;
        let present = || observations.iter().filter(|it| !it.has_left);
        let others: Vec<_> = present().filter(|it| !is_judged(it)).filter_map(score).collect();
        let usual = median(others.iter().copied())?;
        let judged = || present().filter(is_judged);
        let well = judged().filter(|it| it.has_covered(version, watch) && !it.is_unhealthy());
        let staged: Vec<_> = well.filter_map(score).collect();
        let (boats, unhealthy) = (judged().count(), judged().filter(|it| it.is_unhealthy()).count());
        let below = |scores: &[Score], gap: f64| {
            let watch = Watch { drop: Score::new(gap), ..watch };
            scores.iter().filter(|&&score| watch.is_drop(usual, score)).count()
        };
        let drop = watch.drop.value();
        let far = drop.max(DEVIATIONS * deviation(&staged).max(deviation(&others)));
        Some(Self {
            staged: Tally::new(below(&staged, drop), boats),
            others: Tally::new(below(&others, drop), others.len()),
            far: Tally::new(below(&staged, far), boats),
            half_as_far: Tally::new(below(&staged, far / 2.0) + unhealthy, boats),
        })
    }

    /// Most of them are so nearly lower that it is worth a few more scores to be sure.
    pub fn is_close(&self) -> bool {
        self.half_as_far.exceeds_one_in(2)
    }

    /// Most of them are lower, or more than chance explains. If they `were`, noise alone must not clear them. One other
    /// boat may be lying, so it is believed only until the doubt `has_lasted`.
    pub fn is_lower(&self, were: bool, has_lasted: bool) -> bool {
        let are_most = if were { self.half_as_far } else { self.far }.exceeds_one_in(2);
        are_most && (self.others.boats > 1 || !has_lasted)
            || self.staged.forgiving(LIARS).chance(self.others) <= DURING_SOAK
    }
}

/// How far the middle boat is from the median, which a few liars cannot stretch.
fn deviation(scores: &[Score]) -> f64 {
    let middle = median(scores.iter().copied()).map_or(0.0, Score::value);
    median(scores.iter().map(|score| Score::new((score.value() - middle).abs()))).map_or(0.0, Score::value)
}
