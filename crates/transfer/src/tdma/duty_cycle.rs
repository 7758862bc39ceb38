//! No link may carry a delta twice, and sending each chunk once already costs 1.4 copies. The election cares only for
//! time, and on a thin fleet one relay can end up sending every chunk twice, once to each half of its listeners. So a
//! boat that has repeated too many chunks waits for a round in which they can all hear it.

use driftnet_base::BitSet;

use super::{Config, peer::Peer, plan::Part, utility::Utility};

/// This many repeats are always allowed. In a delta of a few chunks, one unlucky round is no reason for a limit.
const MIN_REPEATS: f64 = 2.0;

/// The frames in a round for each symbol of a chunk, at the usual loss. Shorter rounds leave room for more repeats.
const USUAL_FRAMES: f64 = 1.28;

/// Once the limit holds, other winners may jam at most this share of a plan's utility, even if they are weaker.
const TOLERATED: f64 = 0.1;

/// The handicap grows to its full size over this many copies.
const HANDICAP_RAMP: f64 = 0.2;

/// The points that a boat bids less, once it has `resent` so many copies that another of its radios had sent. It still wins where
/// no other boat can serve, since to stop it would cost a partly fitted fleet most of its gain.
pub(super) fn handicap(config: &Config, resent: f64) -> i16 {
    (config.resend_points * ((resent - config.free_resends) / HANDICAP_RAMP).clamp(0.0, 1.0)) as i16
}

#[derive(Default)]
pub(super) struct DutyCycle {
    sent: BitSet,
    /// Rounds spent on chunks that this boat had sent before.
    repeats: f64,
}

impl DutyCycle {
    /// This boat is about to send these parts, in a round of so many `slots`.
    pub fn sends(&mut self, parts: &[Part], slots: u32) {
        let repeated = parts.iter().filter(|part| part.xor.with(part.chunk).all(|it| self.sent.contains(it)));
        self.repeats += repeated.map(|part| f64::from(part.frames)).sum::<f64>() / f64::from(slots);
        self.sent.extend(parts.iter().flat_map(|part| part.xor.with(part.chunk)));
    }

    /// The share of this boat's utility that other winners may jam, if there is a limit. Chunks that it has sent, and that
    /// a neighbour missed, count as repeats already.
    pub fn most_jammed(&self, peers: &[Peer], utility: &Utility) -> Option<f64> {
        let listeners = peers.iter().filter(|peer| !peer.is_deaf(utility));
        let owed = listeners.map(|peer| peer.needs.chunks.count_common(&self.sent)).max().unwrap_or(0);
        let shorter = USUAL_FRAMES * f64::from(utility.symbols) / f64::from(utility.params.frames);
        let repeats_a_chunk = (1.0 + utility.config.repeats_a_chunk) * shorter.max(1.0) - 1.0;
        // The coming round may be jammed too, so one repeat is kept in hand for it.
        let share = peers.iter().map(|peer| peer.stripe.share()).reduce(f64::max).unwrap_or(1.0);
        let chunks = f64::from(utility.layout.chunks) * share;
        let allowed = (repeats_a_chunk * chunks - 1.0).max(MIN_REPEATS);
        (utility.config.duty_cycle && self.repeats + owed as f64 >= allowed).then_some(TOLERATED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tdma::testing::{peer, utility};

    /// Whether a boat is held back after sending these chunks, beside a neighbour that lacks those.
    fn is_held_back(sent: impl Iterator<Item = u16>, lacked: impl Iterator<Item = u16>) -> bool {
        let mut duty = DutyCycle::default();
        sent.for_each(|chunk| duty.sends(&[Part { chunk, frames: 1, ..Part::default() }], 1));
        duty.most_jammed(&[peer(1, &[], &Vec::from_iter(lacked))], &utility()).is_some()
    }

    #[test]
    fn a_boat_may_repeat_one_chunk_in_ten_and_not_every_other() {
        let all = 0..utility().layout.chunks;
        assert!(!is_held_back(all.clone().chain(all.clone().step_by(10)), 0..0));
        assert!(is_held_back(all.clone().chain(all.step_by(2)), 0..0));
    }

    #[test]
    fn a_chunk_that_a_neighbour_missed_counts_before_it_is_repeated() {
        let all = 0..utility().layout.chunks;
        assert!(is_held_back(all.clone(), all.clone().step_by(2)) && !is_held_back(0..1, all));
    }

    #[test]
    fn a_few_resent_chunks_are_free_and_the_handicap_for_many_is_bounded() {
        assert_eq!(
            [0.2, 0.401, 0.6, 9.0].map(|resent| handicap(&Config::default(), resent)),
            [0, 50, 100, 100]
        );
    }

    #[test]
    fn shorter_rounds_allow_more_repeats() {
        let (duty, mut utility) = (DutyCycle { repeats: 4.0, ..DutyCycle::default() }, utility());
        assert!(duty.most_jammed(&[], &utility).is_some());
        utility.params.frames = utility.symbols;
        assert!(duty.most_jammed(&[], &utility).is_none());
    }

    #[test]
    fn an_old_chunk_that_is_xored_with_a_new_one_is_no_repeat() {
        let (mut duty, old) = (DutyCycle::default(), Part { frames: 1, ..Part::default() });
        duty.sends(&[old], 1);
        duty.sends(&[Part { xor: vec![1].into(), ..old }], 1);
        assert_eq!(duty.repeats, 0.0);
    }

    #[test]
    fn a_longer_delta_allows_more_repeats() {
        let (mut duty, mut utility) = (DutyCycle::default(), utility());
        (0..5).for_each(|_| duty.sends(&[Part { frames: 1, ..Part::default() }], 1));
        assert!(duty.most_jammed(&[], &utility).is_some());
        utility.layout.chunks *= 4;
        assert!(duty.most_jammed(&[], &utility).is_none());
    }
}
