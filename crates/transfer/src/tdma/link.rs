//! How well this boat's own symbols reach one neighbour, which beside other traffic differs from sender to sender.
//!
//! A listener at the edge of a sender's range hears many hosts that the sender cannot, and their frames spoil its symbols.
//! The same listener may hear a nearer sender well, so its own best figure hides the link that it depends on.

use driftnet_base::Fraction;

/// A link is in steady use if its last two figures are both from this many rounds. A relay sends in every third.
const STEADY_ROUNDS: u8 = 9;
/// The ratio is the mean of about this many figures.
const FIGURES: u8 = 4;
/// A figure that is further than this from the mean is no chance. One that is lower is put down to a second sender, unless
/// the next is too.
const CHANCE: f64 = 0.1;
/// A sender's links are as bad as they are for this share of the boats that it feeds.
const UNLUCKY: f64 = 0.35;
/// A figure of one means that there is none.
const BEST: f64 = 0.998;

#[derive(Default)]
pub(super) struct Link {
    /// The rounds since each of the last two figures, newest first.
    ages: [Option<u8>; 2],
    /// The mean figure, and how many it stands for.
    mean: f64,
    count: u8,
    /// Whether the last figure was left out of the mean.
    was_low: bool,
}

impl Link {
    /// Takes the neighbour's `figure`, if this boat alone was sending to it.
    pub fn end_round(&mut self, figure: Option<Fraction>) {
        self.ages.iter_mut().flatten().for_each(|age| *age = age.saturating_add(1));
        let Some(figure) = figure.map(Fraction::midpoint) else { return };
        self.ages = [Some(0), self.ages[0]];
        self.was_low = figure < self.mean - CHANCE && !self.was_low;
        if !self.was_low {
            let has_changed = (figure - self.mean).abs() > CHANCE;
            self.count = if has_changed { 1 } else { (self.count + 1).min(FIGURES) };
            self.mean += (figure - self.mean) / f64::from(self.count);
        }
    }

    /// The delivery ratio, however long ago the link was used.
    pub fn last_ratio(&self) -> Option<f64> {
        (self.count > 0).then_some(self.mean)
    }

    /// The delivery ratio, if the link is in steady use.
    pub fn ratio(&self) -> Option<f64> {
        self.last_ratio().filter(|_| matches!(self.ages[1], Some(..STEADY_ROUNDS)))
    }
}

/// The ratio that a sender's rounds should suit. Each link has its ratio, and the importance of the boats that it feeds.
pub(super) fn to_suit(mut links: Vec<(f64, f64)>) -> Option<Fraction> {
    links.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut left = UNLUCKY * links.iter().map(|(_, importance)| importance).sum::<f64>();
    let unlucky = links.into_iter().find(|(_, importance)| {
        left -= importance;
        left <= 0.0
    });
    unlucky.map(|(ratio, _)| Fraction::floor(ratio.min(BEST)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In hundredths, after rounds with these figures. Zero stands for a round that was not this boat's.
    fn ratio(figures: &[f64]) -> Option<f64> {
        let mut link = Link::default();
        figures.iter().for_each(|&it| link.end_round((it > 0.0).then(|| Fraction::floor(it))));
        link.ratio().map(|it| (it * 100.0).round())
    }

    #[test]
    fn a_link_counts_only_while_it_is_in_steady_use() {
        let relayed = [0.6, 0.0, 0.0, 0.64];
        assert_eq!([ratio(&relayed[..3]), ratio(&relayed)], [None, Some(62.0)]);
        assert_eq!(ratio(&[&relayed[..], &[0.0; 6]].concat()), None);
    }

    #[test]
    fn one_round_that_met_another_sender_is_left_out() {
        assert_eq!(ratio(&[0.7, 0.3]), Some(70.0));
    }

    #[test]
    fn a_poor_link_sets_the_figure_only_if_many_boats_depend_on_it() {
        let suited = |importance| to_suit([vec![(0.8, 1.0); 10], vec![(0.6, importance)]].concat());
        assert_eq!([1.0, 10.0].map(suited), [0.8, 0.6].map(|it| Some(Fraction::floor(it))));
    }

    #[test]
    fn chance_is_averaged_out_and_a_lasting_change_is_followed() {
        assert_eq!(ratio(&[0.62, 0.62, 0.58, 0.58]), Some(60.0));
        assert_eq!([ratio(&[0.7, 0.7, 0.5, 0.5]), ratio(&[0.5, 0.5, 0.7])], [Some(50.0), Some(70.0)]);
    }
}
