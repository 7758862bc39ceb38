//! What a promotion needs besides a soak: fresh word from each stage, and scores no worse than the other boats'.
//!
//! Both are there because a boat can judge only itself. One that the version has killed raises no alarm, and neither
//! does one whose baseline was as low as its score is now.

use std::time::Duration;

use driftnet_base::seconds;
use driftnet_release::{BoatId, Score, Version, Watch};

use crate::{
    Heard, LATELY, Membership, Observation,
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
/// A storm that has cleared may have spared some boats, and those have gained nothing. That is allowed for, if they are one
/// of the others in this many.
const SHELTERED: usize = 4;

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

/// Most staged boats have run the version for a soak, and score less than they usually did. They switched in a storm, which
/// may be over.
pub(crate) fn most_are_low(version: Version, watch: Watch, observations: &[Observation]) -> bool {
    let is_low = |it: &&Observation| {
        it.has_covered(version, watch) && it.report.is_some_and(|(_, health)| watch.is_sagging(&health))
    };
    let staged = || observations.iter().filter(|it| it.membership != Membership::Outside);
    staged().filter(is_low).count() * 2 > staged().count()
}

/// Most staged boats score a drop more than their baselines. The version may be better, or only the weather.
pub(crate) fn most_have_risen(version: Version, watch: Watch, observations: &[Observation]) -> bool {
    let scores = observations.iter().filter(|it| it.is_staged() && it.has_covered(version, watch));
    let scores = scores.filter_map(|it| it.report).filter_map(|(_, it)| it.score.zip(it.baseline));
    scores.clone().filter(|&(score, baseline)| watch.is_drop(score, baseline)).count() * 2 > scores.count()
}

/// How the staged boats stand to the others, by their scores and by what those have gained since the first stage. Boats
/// that differ can hide a sickness in the first, and weather that differs in the second.
pub(crate) struct Comparisons {
    scores: Option<Comparison>,
    gains: Option<Comparison>,
    is_last: bool,
}

impl Comparisons {
    pub fn of(version: Version, watch: Watch, observations: &[Observation]) -> Self {
        let is_last = observations.iter().all(|it| it.membership != Membership::Outside);
        let score =
            |it: &Observation| Some(it.report.filter(|_| it.heard == Heard::Lately)?.1.score?.value());
        let gain = |it: &Observation| Some(score(it)? - it.score_before.or(it.report?.1.baseline)?.value());
        Self {
            scores: Comparison::of(version, watch, observations, is_last, score, 2),
            gains: Comparison::of(version, watch, observations, is_last, gain, SHELTERED),
            is_last,
        }
    }

    pub fn are_close(&self) -> bool {
        self.show(Comparison::is_close)
    }

    pub fn are_lower(&self, were: bool, has_lasted: bool) -> bool {
        self.show(|it| it.is_lower(were, has_lasted))
    }

    /// They are lower by both measures, so it is not that boats differ.
    pub fn have_lost(&self) -> bool {
        [&self.scores, &self.gains].iter().all(|it| it.as_ref().is_some_and(|it| it.is_lower(false, true)))
    }

    /// Either is enough to hold a stage. At 100% it takes both: the earlier stages may be few or pinned, and so always
    /// have scored more.
    fn show(&self, is_so: impl Fn(&Comparison) -> bool) -> bool {
        let (scores, gains) = (self.scores.as_ref().is_some_and(&is_so), self.gains.as_ref().map(&is_so));
        if self.is_last { scores && gains != Some(false) } else { scores || gains == Some(true) }
    }
}

/// How the staged boats that have soaked, and say that they are well, stand to the other boats by one measure. At 100% the
/// others are the earlier stages.
struct Comparison {
    /// Those that are a drop below the others' median.
    staged: Tally,
    others: Tally,
    /// Those that are also further below it than boats differ anyway.
    far: Tally,
    /// Those that are half as far below, or unhealthy.
    half_as_far: Tally,
}

impl Comparison {
    /// Boats are taken to differ by twice as much as one of the others in `parts` lies below their median.
    fn of(
        version: Version,
        watch: Watch,
        observations: &[Observation],
        is_last: bool,
        measure: impl Fn(&Observation) -> Option<f64>,
        parts: usize,
    ) -> Option<Self> {
        let is_judged =
            |it: &&Observation| if is_last { it.membership == Membership::Newcomer } else { it.is_staged() };
        let present = || observations.iter().filter(|it| !it.has_left);
        let others: Vec<_> = present().filter(|it| !is_judged(it)).filter_map(&measure).collect();
        let usual = lowest_of(2, others.clone())?;
        let sheltered = usual - lowest_of(parts, others.clone())?;
        let judged = || present().filter(is_judged);
        let well = judged().filter(|it| it.has_covered(version, watch) && !it.is_unhealthy());
        let staged: Vec<_> = well.filter_map(&measure).collect();
        let (boats, unhealthy) = (judged().count(), judged().filter(|it| it.is_unhealthy()).count());
        let below = |values: &[f64], gap: f64| {
            values.iter().filter(|&value| Score::new(usual - value) > Score::new(gap)).count()
        };
        let drop = watch.drop.value();
        let far = drop
            .max(spread(if staged.len() > others.len() { &staged } else { &others }))
            .max(2.0 * sheltered);
        Some(Self {
            staged: Tally::new(below(&staged, drop), boats),
            others: Tally::new(below(&others, drop), others.len()),
            far: Tally::new(below(&staged, far), boats),
            half_as_far: Tally::new(below(&staged, far / 2.0) + unhealthy, boats),
        })
    }

    /// Most of them are so nearly lower that it is worth a few more scores to be sure.
    fn is_close(&self) -> bool {
        self.half_as_far.exceeds_one_in(2)
    }

    /// Most of them are lower, or more than chance explains. If they `were`, noise alone must not clear them. One other
    /// boat may be lying, so it is believed only until the doubt `has_lasted`.
    fn is_lower(&self, were: bool, has_lasted: bool) -> bool {
        let are_most = if were { self.half_as_far } else { self.far }.exceeds_one_in(2);
        are_most && (self.others.boats > 1 || !has_lasted)
            || self.staged.forgiving(LIARS).chance(self.others) <= DURING_SOAK
    }
}

/// How far boats differ anyway. It goes by how far the middle one is from the median, which a few liars cannot stretch.
pub(crate) fn spread(values: &[f64]) -> f64 {
    let middle = lowest_of(2, values.to_vec()).unwrap_or_default();
    DEVIATIONS * lowest_of(2, values.iter().map(|value| (value - middle).abs()).collect()).unwrap_or_default()
}

/// The highest of the lowest one in `parts`.
fn lowest_of(parts: usize, mut values: Vec<f64>) -> Option<f64> {
    let rank = values.len().checked_sub(1)? / parts;
    Some(*values.select_nth_unstable_by(rank, f64::total_cmp).1)
}
