//! Keeps one class of frames to its share of a neighbourhood's air.
//!
//! A boat may send on either of two grounds:
//!
//! - The *pool* has something left. It is charged for what this boat sends and overhears of the class, so a boat
//!   that is alone in having something to say can use the whole share, however large the crowd around it.
//! - Its *equal part* has come round: the share divided by the number of neighbours. So a liar that empties the
//!   pool cannot silence anyone.
//!
//! Equal parts are overheard and charged to the pool, so a neighbourhood uses about its share, and twice that at most.

use std::time::Duration;

use driftnet_base::{Time, TokenBucket};

use super::timers;

pub(super) struct Budget {
    pool: Option<TokenBucket>,
    /// The wait for the equal part is worked out from this each time, so it ends sooner if the crowd shrinks.
    pub last: Option<LastFrame>,
}

#[derive(Clone, Copy)]
pub(super) struct LastFrame {
    pub at: Time,
    pub len: usize,
    /// Multiplies the wait, so that neighbours do not fall into step.
    pub jitter: f64,
}

impl Budget {
    pub fn new(savings: Option<Duration>) -> Self {
        Self { pool: savings.map(TokenBucket::new), last: None }
    }

    pub fn pool_ready_at(&self) -> Time {
        self.pool.as_ref().map_or(Time::NEVER, TokenBucket::ready_at)
    }

    pub fn charge(&mut self, now: Time, cost: Duration) {
        if let Some(pool) = self.pool.as_mut().filter(|pool| pool.ready_at() < now + timers::MAX_POOL_DEBT) {
            pool.overdraw(now, cost);
        }
    }

    pub fn refill(&mut self) {
        self.pool.iter_mut().for_each(TokenBucket::refill);
    }
}
