//! Notices that this station's batches take far longer than the radio's nominal rate says, so that the operator can be told.
//!
//! Other senders stretch a batch too. So one slow figure shows nothing, and only the quickest of several counts.

use std::time::Duration;

use driftnet_base::{FAR_TOO_SLOW, MAX_DATAGRAM, Recent};

use super::timing::Timing;
use crate::Context;

/// A schedule's pace counts after this many rounds, in which the coordinator has had two more turns to put it right.
const ROUNDS: usize = 8;
/// So many probes in a row count if they were this many times too slow. Holders that probe together do not explain that.
const PROBES: usize = 3;
const PROBES_TOO_SLOW: f64 = 3.5;

#[derive(Default)]
pub(super) struct SlowPace {
    rounds: Recent<Duration, ROUNDS>,
    probes: Recent<Duration, PROBES>,
    /// The bits a second that the radio has been found to have.
    pub found: Option<u64>,
}

impl SlowPace {
    /// Call as each round ends.
    pub fn note_round(&mut self, cx: &Context, timing: &Timing) {
        match &timing.coordinator {
            Some(coordinator) => self.rounds.push(coordinator.frame_time()),
            None => self.rounds.clear(),
        }
        self.found = rate_if_slow(cx, &self.rounds, FAR_TOO_SLOW).or(self.found);
    }

    /// Call for each probe that listeners have timed. On a very slow radio every probe fails, and no round begins.
    pub fn note_probe(&mut self, cx: &Context, frame_time: Duration) {
        self.probes.push(frame_time);
        self.found = rate_if_slow(cx, &self.probes, PROBES_TOO_SLOW).or(self.found);
    }
}

fn rate_if_slow<const N: usize>(cx: &Context, frame_times: &Recent<Duration, N>, times: f64) -> Option<u64> {
    let quickest = *frame_times.iter().min().filter(|_| frame_times.len() == N)?;
    let is_slow = quickest > cx.radio.bare_airtime(MAX_DATAGRAM).mul_f64(times);
    is_slow.then(|| cx.radio.with_symbol_time(quickest).bits_per_second)
}
