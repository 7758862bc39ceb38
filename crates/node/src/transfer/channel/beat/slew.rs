//! How far ballots may put the beat's clock forward. It never goes back, so one false ballot would otherwise move
//! the whole fleet for good.

/// In microseconds a round, once a boat has settled in: several times what two clocks drift apart.
const SETTLED: u64 = 3000;
/// The clock leaps only if, in one round, more than one ballot in this many were too far ahead.
const OUTVOTED: u32 = 3;
/// And only to where this many of them agree, since each altered one says something else.
const AGREEING: usize = 3;
const LEADS_KEPT: usize = 32;

pub(super) struct Slew {
    /// For each round, halving until it is settled; and what is left of this round's.
    limit: u64,
    left: u64,
    ballots: u32,
    refused: u32,
    /// The leads of the first few that were.
    leads: Vec<u64>,
}

impl Slew {
    /// A boat that joins by ear can be behind by as much as a ballot's `delay`.
    pub fn new(delay: u64) -> Self {
        let limit = delay.max(SETTLED);
        Self { limit, left: limit, ballots: 0, refused: 0, leads: Vec::new() }
    }

    /// Whether to follow a ballot that is `lead` ahead of us.
    pub fn allows(&mut self, lead: u64) -> bool {
        self.ballots += 1;
        let left = self.left.checked_sub(lead);
        match left {
            Some(left) => self.left = left,
            None => {
                self.refused += 1;
                self.leads.extend((self.leads.len() < LEADS_KEPT).then_some(lead));
            }
        }
        left.is_some()
    }

    /// Returns how far to leap, as when an island comes back with a clock that ran faster.
    pub fn end_round(&mut self, delay: u64) -> u64 {
        self.leads.sort_unstable();
        let agreed = self.leads.windows(AGREEING).find(|leads| leads[AGREEING - 1] - leads[0] <= delay);
        let leap = agreed.filter(|_| self.refused * OUTVOTED > self.ballots).map_or(0, |leads| leads[0]);
        *self = Self::new(if leap > 0 { delay } else { self.limit / 2 });
        leap
    }
}
