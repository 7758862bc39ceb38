//! Finds the listeners that are sent chunks and gain none, so that they cannot have every round.

use driftnet_base::{Progress, ProgressRule};

use crate::tdma::{Config, utility::Utility};

/// Each chunk that a listener gains makes up for this many that it wasted. With much more, a liar could keep step with
/// its neighbours and still have most of the rounds.
const CREDIT: f64 = 1.25;
/// The credit while talk is unsigned. An honest boat needs more in fades, and while others can say in its name what it
/// lacks.
const CREDIT_IF_UNSIGNED: f64 = 3.0;
/// A listener keeps up if it gains one chunk for this many that we do.
const KEEPS_UP: f64 = 3.0;

/// Whether one listener gains the chunks that it asks for.
#[derive(Default)]
pub(in crate::tdma) struct ProgressCheck {
    progress: Progress,
    pub has_spoken: bool,
    /// How many chunks the listener last said it lacks. Unsigned, a figure counts once it has been said twice running.
    said: Option<usize>,
    /// How many chunks we lacked when the listener last kept up with us. In a crowd the election would always find a
    /// sender that has yet to waste a round on it, so it is also judged by falling behind.
    kept_up_at: f64,
}

impl ProgressCheck {
    /// A boat that is busy with another stream says that it lacks nothing of this one, and has gained nothing by that.
    pub fn hear(&mut self, lacks: usize, utility: &Utility) {
        self.has_spoken = true;
        if self.progress.most_lacked().is_none() {
            self.kept_up_at = utility.first_lack.min(lacks as f64);
        }
        if lacks == 0 {
            return;
        }
        let before = self.said.replace(lacks);
        let Some(before) = (if utility.config.signed_talk { Some(lacks) } else { before }) else { return };
        let (lacks, most_lacked) = (before.max(lacks) as f64, self.most_lacked());
        let gained = self.progress.hear(utility.now, lacks, rule(utility));
        if self.most_lacked() > most_lacked {
            self.kept_up_at = utility.paced_lack;
        } else if gained > 0.0 {
            self.kept_up_at = (self.kept_up_at - KEEPS_UP * gained).max(utility.paced_lack);
        }
    }

    pub fn serve(&mut self, chunks: f64, utility: &Utility) {
        self.progress.serve(utility.now, chunks, rule(utility));
    }

    /// The most chunks that it can be believed to lack.
    pub fn most_lacked(&self) -> f64 {
        self.progress.most_lacked().unwrap_or(f64::MAX)
    }

    pub fn is_slow(&self, utility: &Utility) -> bool {
        let Config { progress_check, slow_after_chunks, left_behind_chunks, .. } = utility.config;
        progress_check
            && (self.progress.wasted() > slow_after_chunks
                || self.kept_up_at - utility.paced_lack > left_behind_chunks)
    }

    pub fn is_greedy(&self, utility: &Utility) -> bool {
        utility.config.progress_check && self.progress.is_passed_over(utility.now)
    }
}

fn rule(utility: &Utility) -> ProgressRule {
    let round = utility.params.frame_duration() * utility.params.frames.into();
    let credit = if utility.config.signed_talk { CREDIT } else { CREDIT_IF_UNSIGNED };
    ProgressRule { free: utility.config.greedy_after_chunks, credit, first_rest: round }
}

#[cfg(test)]
mod tests {
    use driftnet_base::{Time, seconds};

    use super::*;
    use crate::tdma::testing::utility;

    /// A listener that is sent a chunk before each time that it says how many it lacks.
    fn listener(lacks: &[usize]) -> ProgressCheck {
        let mut check = ProgressCheck::default();
        check.hear(lacks[0], &utility());
        check.hear(lacks[0], &utility());
        for &lacks in &lacks[1..] {
            check.serve(1.0, &utility());
            check.hear(lacks, &utility());
        }
        check
    }

    #[test]
    fn a_listener_that_gains_nothing_weighs_less_and_is_then_passed_over_for_some_rounds() {
        let verdict =
            |lacks: &[usize]| (listener(lacks).is_slow(&utility()), listener(lacks).is_greedy(&utility()));
        assert_eq!(
            [verdict(&[9; 4]), verdict(&[9; 5]), verdict(&[9; 6])],
            [(false, false), (true, false), (true, true)]
        );
        assert_eq!(verdict(&[9, 9, 8, 8, 7, 6, 6]), (false, false));
        let is_greedy_after =
            |s| listener(&[9; 6]).is_greedy(&Utility { now: Time(0) + seconds(s), ..utility() });
        assert!(is_greedy_after(2) && !is_greedy_after(10));
    }

    #[test]
    fn a_figure_that_is_said_once_or_that_is_zero_is_no_progress() {
        assert!(listener(&[9, 9, 9, 5, 9, 9]).is_greedy(&utility()));
        assert!(listener(&[9, 9, 0, 0, 9, 9]).is_greedy(&utility()));
        assert!(listener(&[0]).has_spoken && !ProgressCheck::default().has_spoken);
    }

    #[test]
    fn a_listener_that_is_left_far_behind_weighs_less_though_nothing_was_sent_to_it() {
        let is_slow = |its_lack, own_lack| {
            let (mut check, lacking) = (ProgressCheck::default(), |paced_lack| Utility {
                paced_lack,
                first_lack: 20.0,
                ..utility()
            });
            [20, 20].into_iter().for_each(|lacks| check.hear(lacks, &lacking(20.0)));
            [its_lack; 2].into_iter().for_each(|lacks| check.hear(lacks, &lacking(own_lack)));
            check.is_slow(&lacking(own_lack))
        };
        assert!(!is_slow(20, 14.0) && is_slow(20, 13.0));
        assert!(!is_slow(18, 8.0) && is_slow(18, 7.0));
    }
}
