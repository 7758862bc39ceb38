//! No link may carry a delta twice, and once through costs 1.4. The election cares only for time, and on a thin
//! fleet it can settle into a rhythm in which one relay sends every chunk twice, once to each half of its listeners.
//! So a boat that has been wasting its turns waits for a round in which they can all hear it.

use driftnet_release::BitSet;

use super::plan::Plan;

/// In turns: how much waste is let pass at once, and how much more with each round. A chunk takes three rounds.
const FREE: f64 = 0.5;
const A_ROUND: f64 = 0.04;
/// A boat is not held back for long by what it did long ago.
const MOST_WASTED: f64 = 4.0;
/// Listeners that are jammed often get the chunk from someone else, so they count for only this much, and a few of
/// them for nothing. Counted in full, they slowed thin fleets by 8%.
const JAMMED_COUNTS: f64 = 0.4;
const FEW_JAMMED: f64 = 0.3;
/// The most of its good that may be jammed, for a boat that has overspent.
const TOLERATED: f64 = 0.1;

#[derive(Default)]
pub(super) struct Thrift {
    sent: BitSet,
    wasted: f64,
}

impl Thrift {
    /// This boat has won a round of `slots`, in which other winners will jam this share of the plan's good.
    pub fn spend(&mut self, plan: &Plan, slots: u32, jammed: f64) {
        let (chunk, frames) = plan.main;
        let repeated = if self.sent.insert(chunk) { 0.0 } else { f64::from(frames) / f64::from(slots) };
        self.wasted += repeated.max(if jammed > FEW_JAMMED { jammed * JAMMED_COUNTS } else { 0.0 });
    }

    pub fn end_round(&mut self) {
        self.wasted = (self.wasted - A_ROUND).clamp(0.0, MOST_WASTED);
    }

    /// The most of a plan's good that other winners may jam, even weaker ones, if there is a limit.
    pub fn limit(&self) -> Option<f64> {
        (self.wasted > FREE).then_some(TOLERATED)
    }
}
