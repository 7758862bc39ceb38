//! No link may carry a delta twice, and once through costs 1.4. The election cares only for time, and on a thin
//! fleet it can settle into a rhythm in which one relay sends every chunk twice, once to each half of its listeners.
//! So a boat that has had more than its share of turns waits for a round in which they can all hear it.

/// A chunk takes about three rounds, so a relay that sends each one once has this share of them.
const SHARE: f64 = 0.35;
/// In turns beyond that share: how many are let pass, and the most that are held against a boat.
const FREE: f64 = 1.5;
const MOST: f64 = 5.0;
/// The most of its good that other winners may then jam, even weaker ones.
const TOLERATED: f64 = 0.1;

#[derive(Default)]
pub(super) struct Thrift {
    excess: f64,
}

impl Thrift {
    /// Leaves no turns free.
    pub fn begin_ahead(&mut self) {
        self.excess = FREE + 2.0 * SHARE;
    }

    pub fn begin_round(&mut self, wins: bool) {
        self.excess = (self.excess + f64::from(wins) - SHARE).clamp(0.0, MOST);
    }

    pub fn most_jammed(&self) -> Option<f64> {
        (self.excess > FREE).then_some(TOLERATED)
    }
}
