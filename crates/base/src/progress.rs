//! Judges a peer that asks and makes no progress. It may be deaf or greedy, and either way it must not keep the
//! air to itself. So it is passed over for ever longer, until it is seen to gain something.
//!
//! This is one of the three ways to judge a peer. The others are [`Promises`](crate::Promises), and a ban on a
//! boat that has signed for wrong symbols.

use std::time::Duration;

use crate::{Time, backoff, seconds};

/// No peer is passed over for longer, since a liar can make an honest boat seem greedy.
const MAX_REST: Duration = seconds(90);
/// A peer has had a setback if it lacks more than this many chunks beyond its best.
const SETBACK: f64 = 1.0;
/// A peer whose setback lasts this long starts afresh. Either its best was forged, or it has lost chunks since.
const START_AFRESH_AFTER: Duration = seconds(45);

/// Service is counted in whatever unit suits the caller: answers, or chunks sent.
#[derive(Clone, Copy)]
pub struct ProgressRule {
    /// The service that a peer may waste before it is passed over.
    pub free: f64,
    /// The waste that each chunk of progress makes up for.
    pub credit: f64,
    /// How long a peer is passed over at first. The time doubles with each further unit of waste.
    pub first_rest: Duration,
}

#[derive(Default)]
pub struct Progress {
    /// The fewest chunks that the peer has said it lacks, and when it was last near that.
    least: Option<(f64, Time)>,
    wasted: f64,
    rests_until: Time,
}

impl Progress {
    /// The peer says that it `lacks` so many chunks. Returns how many it has gained by that.
    pub fn hear(&mut self, now: Time, lacks: f64, rule: ProgressRule) -> f64 {
        let is_current =
            |&(least, at): &(f64, Time)| lacks <= least + SETBACK || now - at < START_AFRESH_AFTER;
        let Some((least, _)) = self.least.filter(is_current) else {
            *self = Self { least: Some((lacks, now)), ..Self::default() };
            return 0.0;
        };
        if lacks <= least + SETBACK {
            self.least = Some((least.min(lacks), now));
        }
        let gained = (least - lacks).max(0.0);
        if gained > 0.0 {
            self.wasted = (self.wasted.min(rule.free) - rule.credit * gained).max(0.0);
            self.rests_until = now;
        }
        gained
    }

    /// The peer has been given this much. It counts as wasted until progress shows otherwise.
    pub fn serve(&mut self, now: Time, amount: f64, rule: ProgressRule) {
        self.wasted += amount;
        if self.wasted > rule.free {
            let rest = backoff(rule.first_rest, (self.wasted - rule.free) as u32, MAX_REST);
            self.rests_until = (self.rests_until.max(now) + rest.mul_f64(amount)).min(now + MAX_REST);
        }
    }

    pub fn wasted(&self) -> f64 {
        self.wasted
    }

    pub fn is_passed_over(&self, now: Time) -> bool {
        now < self.rests_until
    }

    /// The most chunks that it can be believed to lack. `None` until it has said.
    pub fn most_lacked(&self) -> Option<f64> {
        self.least.map(|(least, _)| least + SETBACK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RULE: ProgressRule = ProgressRule { free: 2.0, credit: 3.0, first_rest: seconds(1) };

    fn at(second: u64) -> Time {
        Time(0) + seconds(second)
    }

    fn served_in_vain(times: usize) -> Progress {
        let mut progress = Progress::default();
        progress.hear(at(0), 5.0, RULE);
        (0..times).for_each(|_| progress.serve(at(0), 1.0, RULE));
        progress
    }

    #[test]
    fn waste_earns_a_rest_that_grows_to_a_limit() {
        assert!(!served_in_vain(2).is_passed_over(at(0)));
        assert!(served_in_vain(3).is_passed_over(at(1)) && !served_in_vain(3).is_passed_over(at(2)));
        assert!(served_in_vain(99).is_passed_over(at(89)) && !served_in_vain(99).is_passed_over(at(90)));
    }

    #[test]
    fn progress_ends_the_rest() {
        let mut progress = served_in_vain(99);
        assert_eq!(progress.hear(at(1), 4.0, RULE), 1.0);
        assert!(!progress.is_passed_over(at(1)) && progress.wasted() == 0.0);
    }

    #[test]
    fn a_forged_best_is_forgotten() {
        let mut progress = served_in_vain(99);
        progress.hear(at(44), 30.0, RULE);
        assert_eq!(progress.most_lacked(), Some(6.0));
        progress.hear(at(45), 30.0, RULE);
        assert!(progress.most_lacked() == Some(31.0) && !progress.is_passed_over(at(45)));
    }
}
