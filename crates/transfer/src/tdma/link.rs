//! How well this boat's own symbols reach one neighbour, which beside other traffic differs from sender to sender.
//!
//! A listener at the edge of a sender's range hears many hosts that the sender cannot, and their frames spoil its symbols.
//! The same listener may hear a nearer sender well, so its own best figure hides the link that it depends on.

use driftnet_base::Fraction;

/// A link is in steady use if its last two figures are both from this many rounds. A relay sends in every third.
const STEADY_ROUNDS: u8 = 9;
/// Figures that differ by more than this are not both chance, and the lower is put down to a second sender.
const CHANCE: f64 = 0.1;
/// A sender's links are as bad as they are for this share of the boats that it feeds.
const UNLUCKY: f64 = 0.35;
/// A figure of one means that there is none.
const BEST: f64 = 0.998;

/// The last two figures, newest first, each with the rounds since.
#[derive(Default)]
pub(super) struct Link([Option<(Fraction, u8)>; 2]);

impl Link {
    /// Takes the neighbour's `figure`, if this boat alone was sending to it.
    pub fn end_round(&mut self, figure: Option<Fraction>) {
        self.0.iter_mut().flatten().for_each(|(_, age)| *age = age.saturating_add(1));
        if let Some(figure) = figure {
            self.0 = [Some((figure, 0)), self.0[0]];
        }
    }

    /// The delivery ratio, if the link is in steady use.
    pub fn ratio(&self) -> Option<f64> {
        let [Some((newer, _)), Some((older, ..STEADY_ROUNDS))] = self.0 else { return None };
        let (newer, older) = (newer.midpoint(), older.midpoint());
        Some(if (newer - older).abs() > CHANCE { newer.max(older) } else { newer.midpoint(older) })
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
}
