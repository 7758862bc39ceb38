//! How far ballots may put the beat's clock forward. It never goes back, so one false ballot would otherwise move
//! the whole fleet for good.

/// In microseconds a round, once a boat has settled in: several times what two clocks drift apart.
const SETTLED: u64 = 3000;
/// The clock leaps only if, in one round, more than one ballot in this many were too far ahead.
const OUTVOTED: u32 = 3;

pub(super) struct Slew {
    /// For each round, halving until it is settled; and what is left of this round's.
    limit: u64,
    left: u64,
    ballots: u32,
    refused: u32,
    least_refused: u64,
}

impl Slew {
    /// A boat that joins by ear can be behind by as much as a ballot's `delay`.
    pub fn new(delay: u64) -> Self {
        let limit = delay.max(SETTLED);
        Self { limit, left: limit, ballots: 0, refused: 0, least_refused: u64::MAX }
    }

    /// Whether to follow a ballot that is `lead` ahead of us.
    pub fn allows(&mut self, lead: u64) -> bool {
        self.ballots += 1;
        let left = self.left.checked_sub(lead);
        match left {
            Some(left) => self.left = left,
            None => (self.refused, self.least_refused) = (self.refused + 1, self.least_refused.min(lead)),
        }
        left.is_some()
    }

    /// Returns how far to leap, as when an island comes back with a clock that ran faster.
    pub fn end_round(&mut self, delay: u64) -> u64 {
        let leap = if self.refused * OUTVOTED > self.ballots { self.least_refused } else { 0 };
        *self = Self::new(if leap > 0 { delay } else { self.limit / 2 });
        leap
    }
}
