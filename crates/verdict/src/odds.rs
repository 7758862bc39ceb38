//! The arithmetic of the test. Odds are kept as natural logs, so that they add.

use std::ops::Range;

use smallvec::SmallVec;

use crate::constants::{
    BAR_GROWS_AFTER_S, BEYOND_NOISE, GREATEST_WEIGHT, LEAST_ODDS, LIARS_SHARE, MOST_LEFT_OUT, ODDS_PER_BOAT,
    TELLING_STEPS, WEIGHT_POWER, WEIGHT_SCALE,
};

/// The gains of one group, with the drawn boat's first.
pub type Gains = SmallVec<[f64; 8]>;

/// The upper of two middle values, or zero if there are none.
pub fn median(values: impl IntoIterator<Item = f64>) -> f64 {
    let mut values: Gains = values.into_iter().collect();
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.0)
}

/// Whether a change between the means of so many values is more than the noise of a series of them explains.
///
/// The noise is taken from the steps between values. The greatest two are left out, since a fall may take two. A few
/// steps can all be small by luck, so fewer than [`TELLING_STEPS`] count for more.
pub fn is_beyond_noise(change: f64, series: impl Iterator<Item = f64>, counts: [f64; 2]) -> bool {
    let values: Vec<_> = series.collect();
    let mut steps: Vec<_> = values.windows(2).map(|pair| (pair[0] - pair[1]).abs()).collect();
    steps.sort_unstable_by(f64::total_cmp);
    steps.truncate(steps.len().saturating_sub(2).max(1));
    let kept = steps.len().max(1) as f64;
    let noise = steps.iter().sum::<f64>() / kept * (TELLING_STEPS / kept).max(1.0);
    change.abs() >= BEYOND_NOISE * noise * counts.iter().map(|count| count.recip()).sum::<f64>().sqrt()
}

/// What a boat weighs if it is this many drops behind the median of its group.
pub fn weight(shortfall: f64) -> f64 {
    (WEIGHT_SCALE * shortfall).powi(WEIGHT_POWER).clamp(1.0, GREATEST_WEIGHT)
}

/// The drawn boat's weight over the mean weight of its group.
///
/// If the release makes no difference, the lot is as likely to have fallen on any member. The mean of this factor is
/// then exactly 1 whatever the gains are, so a product of factors reaches 1,000 once in 1,000 times at most.
pub fn factor(gains: &[f64]) -> f64 {
    let middle = median(gains.iter().copied());
    let weights = || gains.iter().map(|gain| weight(middle - gain));
    weights().next().map_or(1.0, |drawn| drawn * gains.len() as f64 / weights().sum::<f64>())
}

/// The factor of a group of this size in which only the drawn boat falls behind, and has this weight.
pub fn lone_factor(weight: f64, size: usize) -> f64 {
    weight * size as f64 / (weight + size as f64 - 1.0)
}

/// The log odds of a factor, less what a few liars would add on average.
pub fn discounted(factor: f64, size: usize) -> f64 {
    (factor / (1.0 + LIARS_SHARE * (lone_factor(GREATEST_WEIGHT, size) - 1.0))).ln()
}

/// The sum without its largest terms, which may be liars'. How many are left out depends on how many tosses there are.
pub fn trimmed_sum(logs: &[f64], tosses: usize) -> f64 {
    let mut logs = logs.to_vec();
    logs.sort_unstable_by(|a, b| b.total_cmp(a));
    let left_out = MOST_LEFT_OUT.min(tosses.saturating_sub(1) / 4);
    logs.iter().enumerate().map(|(rank, &log)| if rank < left_out { log.min(0.0) } else { log }).sum()
}

/// The run of consecutive terms with the greatest sum (Kadane's algorithm). It may be the fleet, or an island.
pub fn worst_run(logs: &[f64]) -> Range<usize> {
    let mut best = (0.0, 0..0);
    let mut sum = 0.0;
    let mut start = 0;
    for (index, log) in logs.iter().enumerate() {
        if sum <= 0.0 {
            sum = 0.0;
            start = index;
        }
        sum += log;
        if sum > best.0 {
            best = (sum, start..index + 1);
        }
    }
    best.1
}

/// The log odds that a recall takes. They rise with the places and the times at which shore has looked.
pub fn bar(fleet: usize, age_s: u32) -> f64 {
    (ODDS_PER_BOAT * fleet as f64).max(LEAST_ODDS).ln()
        + 2.0 * (f64::from(age_s) / BAR_GROWS_AFTER_S).max(1.0).ln()
}

/// Fisher's exact test: the chance that `fell` or more of `staged` boats fall, if the falls among them and the `others`
/// strike at random.
pub fn chance_of(fell: usize, staged: usize, others_fell: usize, others: usize) -> f64 {
    let ln_choose =
        |n: usize, k: usize| (0..k.min(n - k)).map(|i| ((n - i) as f64 / (i + 1) as f64).ln()).sum::<f64>();
    let falls = fell + others_fell;
    let all_ways = ln_choose(staged + others, falls);
    let ways = |fell: usize| ln_choose(staged, fell) + ln_choose(others, falls - fell);
    (fell..=falls.min(staged)).map(|fell| (ways(fell) - all_ways).exp()).sum()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The mean of a function of the gains, over every member that the lot could have picked.
    fn mean_over_the_lot(gains: &[f64], of: impl Fn(&[f64]) -> f64) -> f64 {
        let picks = (0..gains.len()).map(|pick| of(&[&gains[pick..], &gains[..pick]].concat()));
        picks.sum::<f64>() / gains.len() as f64
    }

    proptest! {
        #[test]
        fn the_factor_averages_one_in_any_weather(gains in prop::collection::vec(-50.0..50.0, 2..40)) {
            prop_assert!((mean_over_the_lot(&gains, factor) - 1.0).abs() < 1e-9);
        }

        #[test]
        fn weather_that_strikes_all_alike_changes_nothing(gains in prop::collection::vec(-5.0..5.0, 2..40), storm in -9.0..9.0) {
            let in_storm: Vec<f64> = gains.iter().map(|gain| gain + storm).collect();
            prop_assert!((factor(&gains) - factor(&in_storm)).abs() < 1e-6);
        }

        #[test]
        fn no_gains_give_more_than_a_lone_fall(gains in prop::collection::vec(-1e9..1e9, 2..40)) {
            prop_assert!(factor(&gains) <= lone_factor(GREATEST_WEIGHT, gains.len()) + 1e-9);
        }

        #[test]
        fn no_run_is_worse_than_the_worst(logs in prop::collection::vec(-2.0..2.0, 0..30)) {
            let worst: f64 = logs[worst_run(&logs)].iter().sum();
            for end in 0..=logs.len() {
                prop_assert!((0..end).all(|start| logs[start..end].iter().sum::<f64>() <= worst + 1e-9));
            }
        }
    }

    #[test]
    fn two_values_that_happen_to_agree_do_not_show_a_boat_to_be_free_of_noise() {
        let stands_out = |change| is_beyond_noise(change, [0.93, 0.933, 0.95, 0.965].into_iter(), [2.0, 1.0]);
        assert!(!stands_out(0.035) && stands_out(0.2));
    }

    #[test]
    fn fishers_test_gives_the_odds_of_the_lady_tasting_tea() {
        assert!((chance_of(4, 4, 0, 4) - 1.0 / 70.0).abs() < 1e-12);
        assert!((chance_of(3, 4, 1, 4) - 17.0 / 70.0).abs() < 1e-12);
    }
}
