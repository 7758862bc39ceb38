//! No link may carry a delta twice, and once through costs 1.4. The election cares only for time,
//! and on a thin fleet one relay can end up sending every chunk twice, once to each half of its listeners. So a boat
//! that has repeated too many chunks waits for a round in which they can all hear it.

use driftnet_base::BitSet;

use super::Config;

/// When the limit begins, listeners already lack about this many chunks that must be repeated.
const STILL_TO_COME: f64 = 3.3;
/// The most of its utility that other winners may then jam, even weaker ones.
const TOLERATED: f64 = 0.1;

#[derive(Default)]
pub(super) struct DutyCycle {
    sent: BitSet,
    /// Rounds spent on chunks that this boat had sent before.
    repeats: f64,
}

impl DutyCycle {
    /// This boat is about to send so much of a round of this chunk.
    pub fn sends(&mut self, chunk: u16, share: f64) {
        self.repeats += if self.sent.insert(chunk) { 0.0 } else { share };
    }

    /// The share of this boat's utility that other winners may jam, if there is a limit. The delta has so many `chunks`.
    pub fn most_jammed(&self, config: &Config, chunks: u16) -> Option<f64> {
        let allowed = (config.repeats_a_chunk * f64::from(chunks) - STILL_TO_COME).max(1.0);
        (config.duty_cycle && self.repeats > allowed).then_some(TOLERATED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_boat_may_repeat_one_chunk_in_ten_and_not_every_other() {
        for (every, is_held_back) in [(10, false), (2, true)] {
            let (mut duty, config) = (DutyCycle::default(), Config::default());
            for chunk in 0..30 {
                (0..=u16::from(chunk % every == 0)).for_each(|_| duty.sends(chunk, 1.0));
            }
            assert_eq!(duty.most_jammed(&config, 30).is_some(), is_held_back);
        }
    }
}
