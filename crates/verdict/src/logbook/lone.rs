//! A lone `miss_rate = 0.2` is also read as a score. It is none if a stage says that a lower value is better.

use super::Logbook;
use crate::{Better, Metric, measurements::Tag};

/// Where the scores of this start came from, by the parser's word.
#[derive(Clone, Debug, Default)]
pub(super) struct ScoreSource {
    /// The metric of which the latest score was a copy.
    copy_of: Option<String>,
    was_ever_printed: bool,
}

impl ScoreSource {
    /// Notes a sample, and returns its metrics without the parser's mark.
    pub fn note<'a>(&mut self, sample: &[(&'a str, f64)]) -> Vec<(&'a str, f64)> {
        let metrics = Vec::from_iter(sample.iter().copied().filter(|it| it.0 != Metric::SCORE_IS_A_COPY));
        if metrics.len() < sample.len() {
            self.copy_of = metrics.iter().find(|it| it.0 != Metric::SCORE).map(|it| it.0.to_owned());
        } else if metrics.iter().any(|it| it.0 == Metric::SCORE) {
            *self = Self { copy_of: None, was_ever_printed: true };
        }
        metrics
    }
}

impl Logbook {
    /// A baseline that may be of a true score stays, so that a release which has lost its score does not pass.
    pub(super) fn discard_false_score(&mut self) {
        let source = &self.score_source;
        if !self
            .role
            .metrics
            .iter()
            .any(|(_, it)| Some(&it.name) == source.copy_of.as_ref() && it.better == Better::Lower)
        {
            return;
        }
        let score = Tag::of_metric(Metric::SCORE);
        self.samples.remove(Metric::SCORE);
        for baseline in self.saved.baselines.iter_mut().filter(|it| it.mean(score).is_some()) {
            if !source.was_ever_printed && baseline.earlier.0.iter().all(|it| it.0 != score) {
                baseline.means.retain(|it| it.0 != score);
                self.has_changed = true;
            }
        }
    }
}
